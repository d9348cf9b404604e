//! A worker's dealings with routers: taking jobs, showing that they are alive, and dropping them.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use super::decode::LAGGING_AFTER;
use super::job::PrefillJob;
use super::pace::time_for;
use super::{Caller, Kernel, Ticket, Worker};
use quillpath_core::DEADLINE;
use quillpath_core::scheduler::{Occupancy, Priority, SMALL_PROMPT_TOKENS};
use quillpath_core::wire::{self, JobId, Order, PROGRESS_INTERVAL, Paces, Update};
use quillpath_core::{BLOCK_TOKENS, MAX_OUTPUT_TOKENS, MAX_PROMPT_TOKENS, Time};

/// A job with this much more urgent work before it may do better elsewhere.
const OVERTAKEN_FROM: Duration = Duration::from_secs(2);

impl<K: Kernel> Worker<K> {
    pub fn handle_order(&mut self, now: Time, ticket: Ticket, order: Order) {
        let job = self.jobs.iter_mut().find(|job| job.ticket == ticket);
        match (order, job) {
            (Order::Run(job), None) if !self.decoder.has(ticket) => {
                self.take_job(now, ticket, *job)
            }
            (Order::Tokens(tokens), Some(job)) => {
                if job.learn_tokens(tokens, &self.kernel) {
                    job.advance(&mut self.cache);
                } else {
                    self.fail(now, ticket);
                }
            }
            (Order::Plan(plan), Some(job)) => job.replan(plan, &mut self.out),
            (Order::Claim(claim), _) => self.load_changed |= self.claim.make(now, claim),
            (Order::Cancel, job) => {
                let computed = job.map_or(0, |job| job.got.computed);
                self.out.update(ticket, Update::Cancelled { computed });
                self.abandon(now, ticket..=ticket);
            }
            (Order::Relay(_), _) => self.fail(now, ticket),
            (Order::Run(_) | Order::Ticket(_), _) | (Order::Tokens(_) | Order::Plan(_), None) => {}
        }
    }

    fn take_job(&mut self, now: Time, ticket: Ticket, job: wire::Job) {
        if job.prompt.token_count() > MAX_PROMPT_TOKENS || job.output.end > MAX_OUTPUT_TOKENS {
            return self.out.update(ticket, Update::Failed);
        }
        let mut job = PrefillJob::new(now, ticket, self.out.counts.jobs_taken, job, &self.kernel);
        // Before its own pin counts, so that a prompt which fills the memory can run alone.
        let mut load = self.load(now);
        let pinned = self.cache.pinned();
        job.advance(&mut self.cache);
        if !job.is_located() && self.jobs.iter().any(|other| job.follow(other)) {
            job.advance(&mut self.cache);
        }
        let others = self.jobs.iter().filter(|other| !other.is_stuck(now));
        job.shared_to = others.map(|other| job.common_blocks(other)).max().unwrap_or(0);
        let may_displace = job.terms.may_displace && self.has_room_without_streams(&job);
        if may_displace {
            load.memory = Occupancy::default();
        }
        let estimate = load.estimate_pinning(&job.demand(), (self.cache.pinned() - pinned) as u64);
        if self.is_draining || !estimate.is_within(job.terms.max_wait.as_secs_f32()) {
            self.cache.release(job.pin);
            self.out.counts.jobs_refused += 1;
            return self.out.update(ticket, Update::Refused(Box::new(self.load(now))));
        }
        self.stragglers.extend(self.retired.covers(job.owner).then_some(ticket));
        self.claim.end(now, Some(job.terms.rank));
        self.short_work.add_short(now, &estimate.compute);
        self.reading.add(now, (job.end() * BLOCK_TOKENS) as f32 / self.paces.compute);
        self.out.counts.jobs_taken += 1;
        self.load_changed = true;
        self.is_urgent |= job.in_flight().is_some();
        if self.jobs.is_empty() {
            self.progress_at = now + PROGRESS_INTERVAL;
        }
        let place = self.jobs.partition_point(|other| other.terms.rank <= job.terms.rank);
        self.jobs.insert(place, job);
        if may_displace {
            self.displace_answers(now);
        }
    }

    fn has_room_without_streams(&self, job: &PrefillJob) -> bool {
        let prompts = self.jobs.iter().map(PrefillJob::end).chain(self.decoder.staying());
        let largest = prompts.clone().max().unwrap_or(0) as u64;
        let used = (prompts.sum::<usize>() as u64).min(self.memory().used);
        let memory = Occupancy { used, largest, limit: self.cache.capacity() as u64 };
        memory.has_room(Priority::Accepted, false, job.end() as u64)
    }

    /// Hands answers back, until the worker is past its memory by no more than its longest prompt.
    fn displace_answers(&mut self, now: Time) {
        let is_past = |it: Occupancy| it.used.saturating_sub(it.largest) >= it.limit;
        while is_past(self.memory())
            && let Some(ticket) = self.decoder.eldest()
        {
            self.abandon(now, ticket..=ticket);
            self.out.update(ticket, Update::Refused(Box::new(self.load(now))));
        }
    }

    pub(super) fn fail(&mut self, now: Time, ticket: Ticket) {
        self.out.update(ticket, Update::Failed);
        self.abandon(now, ticket..=ticket);
    }

    fn abandon(&mut self, now: Time, tickets: RangeInclusive<Ticket>) {
        let is_meant = |job: &mut PrefillJob| tickets.contains(&job.ticket);
        for mut job in self.jobs.extract_if(.., is_meant).collect::<Vec<_>>() {
            self.wind_up(now, &mut job);
            self.cache.release(job.pin);
            self.out.counts.jobs_abandoned += 1;
        }
        self.decoder.cancel(tickets.clone(), &mut self.cache);
        if self.stragglers.extract_if(tickets, |_| true).count() > 0 {
            self.drop_retired();
        }
        self.load_changed = true;
    }

    /// A router's connection closed, so nobody waits for its jobs.
    pub fn router_lost(&mut self, now: Time, router: Caller) {
        self.abandon(now, (router, JobId(0))..=(router, JobId(u64::MAX)));
    }

    /// The time that does not count against a job's deadline.
    pub(super) fn own_time(&self, job: &PrefillJob) -> Duration {
        let speed = self.paces.compute / Paces::stand_in(1.0).compute;
        let small = SMALL_PROMPT_TOKENS as f32 * speed.min(1.0);
        let is_large = (job.end() * BLOCK_TOKENS + job.rest().len()) as f32 > small;
        let counts = is_large || job.terms.standing.priority == Priority::Accepted;
        time_for(if counts { job.own_tokens } else { 0 }, self.paces.compute)
    }

    /// Shows routers that waiting jobs are alive. A stuck job falls silent, so that its router takes
    /// it elsewhere. Returns whether that was due.
    pub(super) fn report_progress(&mut self, now: Time) -> bool {
        let is_due = self.progress_at <= now;
        if is_due {
            self.progress_at = now + PROGRESS_INTERVAL;
            let pace = self.measured_paces(now).compute;
            let mut queued = BTreeMap::<Priority, usize>::new();
            // By their own classes, since a priority that is lent may end with the next block.
            for job in self.jobs.iter().filter(|job| !job.is_stuck(now)) {
                *queued.entry(job.terms.standing.priority).or_default() += job.tokens_to_compute();
            }
            for job in self.jobs.iter().filter(|job| !job.is_stuck(now)) {
                self.out.update(job.ticket, Update::Progress(self.own_time(job)));
                let ahead_of =
                    |class| queued.range(..class).map(|(_, tokens)| tokens).sum::<usize>();
                let ahead = match job.priority {
                    // Turns that come one at a time never make a long queue.
                    class if ahead_of(class) > 0 || job.got.computed == 0 => {
                        ahead_of(class).max(job.passed_by)
                    }
                    _ => 0,
                };
                let wait = time_for(ahead, pace);
                if job.lane.is_some() && wait >= OVERTAKEN_FROM {
                    self.out.update(job.ticket, Update::Overtaken(wait));
                }
            }
            // Its router has long given up on such a job, but may be unable to say so.
            let pace = self.paces.compute;
            let is_orphan = |job: &&PrefillJob| {
                job.is_stuck(now) && now - job.arrived > DEADLINE + time_for(job.own_tokens, pace)
            };
            while let Some(job) = self.jobs.iter().find(is_orphan) {
                self.fail(now, job.ticket);
            }
        }
        is_due
    }

    /// Call after the lane has run. Only then is a pause that has just ended known.
    pub(super) fn report_lag(&mut self, now: Time) {
        let feared = self.paces.compute * self.efficiency.feared_share(now);
        let pace = self.measured_paces(now).compute.min(feared);
        for job in self.jobs.iter().filter(|job| job.lag >= LAGGING_AFTER) {
            // Routers compare this worker's pace with others' before they move a job.
            self.is_urgent = true;
            if !job.is_stuck(now) {
                let copying_s = job.link_work(now, &self.paces).seconds;
                let copying = Duration::from_secs_f32(copying_s * self.paces.compute / pace);
                let left = time_for(job.tokens_to_compute(), pace) + copying;
                self.out.update(job.ticket, Update::Lagging(left));
            }
        }
    }
}
