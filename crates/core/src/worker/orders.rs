//! A worker's dealings with routers: taking jobs, showing that they are alive, and dropping them.

use std::ops::RangeInclusive;

use super::job::Job;
use super::{Caller, Kernel, Ticket, Worker};
use crate::wire::{self, JobId, Load, Order, PROGRESS_INTERVAL, Update};
use crate::{MAX_OUTPUT_TOKENS, MAX_PROMPT_TOKENS, Time};

/// The most jobs that may wait for their first token, and the most answers in progress.
const MAX_JOBS: usize = 1024;
const MAX_ANSWERS: usize = 65_536;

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
            (Order::Cancel, _) => self.abandon(now, ticket..=ticket),
            (Order::Relay(_), _) => self.fail(now, ticket),
            (Order::Run(_), _) | (Order::Tokens(_) | Order::Plan(_), None) => {}
        }
    }

    fn take_job(&mut self, now: Time, ticket: Ticket, job: wire::Job) {
        if job.prompt.token_count() > MAX_PROMPT_TOKENS || job.output.end > MAX_OUTPUT_TOKENS {
            return self.out.update(ticket, Update::Failed);
        }
        self.routers
            .retain(|&(router, heard)| router != ticket.0 && now - heard < Load::ROUTER_MEMORY);
        self.routers.push((ticket.0, now));
        for other in self.jobs.iter_mut().filter(|_| job.terms.overload.is_some()) {
            let tokens = other.tokens_to_compute() as u32;
            other.terms.follow(&job.terms, other.namespace.tenant.tag(), tokens);
        }
        let mut job = Job::new(now, ticket, self.out.counts.jobs_taken, job, &self.kernel);
        job.advance(&mut self.cache);
        let others = self.jobs.iter().filter(|other| !other.is_stuck(now));
        job.shared_to = others.map(|other| job.common_blocks(other)).max().unwrap_or(0);
        let load = self.load(now);
        let is_full = self.jobs.len() >= MAX_JOBS
            || self.decoder.len() >= MAX_ANSWERS
            || self.cache.is_over_capacity();
        let tokens = job.tokens_to_compute() as u32;
        let wait = load.wait_s(tokens, job.terms.over_share);
        if self.is_draining || is_full || wait > job.terms.max_wait.as_secs_f32() {
            self.cache.release(job.pin);
            self.out.counts.jobs_refused += 1;
            return self.out.update(ticket, Update::Refused(Box::new(load)));
        }
        let is_short = tokens < Load::SHORT_TOKENS && !job.terms.over_share;
        self.meter.job(now, tokens as f32 / load.paces.compute, is_short);
        self.out.counts.jobs_taken += 1;
        self.load_changed = true;
        self.is_urgent |= job.claim().is_some();
        if self.jobs.is_empty() {
            self.progress_at = now + PROGRESS_INTERVAL;
        }
        let place = self.jobs.partition_point(|other| other.terms.rank <= job.terms.rank);
        self.jobs.insert(place, job);
    }

    fn fail(&mut self, now: Time, ticket: Ticket) {
        self.out.update(ticket, Update::Failed);
        self.abandon(now, ticket..=ticket);
    }

    fn abandon(&mut self, now: Time, tickets: RangeInclusive<Ticket>) {
        let is_meant = |job: &mut Job| tickets.contains(&job.ticket);
        for mut job in self.jobs.extract_if(.., is_meant).collect::<Vec<_>>() {
            self.wind_up(now, &mut job);
            self.cache.release(job.pin);
            self.out.counts.jobs_abandoned += 1;
        }
        self.decoder.cancel(tickets, &mut self.cache);
    }

    /// A router's connection closed, so nobody waits for its jobs.
    pub fn router_lost(&mut self, now: Time, router: Caller) {
        // Its clients go to the other routers, which must not take that for an overload.
        self.routers.retain(|&(other, _)| other != router);
        self.load_changed = true;
        self.abandon(now, (router, JobId(0))..=(router, JobId(u64::MAX)));
    }

    /// Shows routers that waiting jobs are alive, and drops those that they have given up on. A
    /// stuck job falls silent, so that its router takes it elsewhere.
    pub(super) fn report_progress(&mut self, now: Time) -> Option<Time> {
        if self.progress_at <= now {
            self.progress_at = now + PROGRESS_INTERVAL;
            let (pace, mut late) = (self.compute_pace(now), Vec::new());
            for job in &self.jobs {
                if job.waited(now, pace) > job.terms.deadline {
                    late.push(job.ticket);
                } else if !job.is_stuck(now) {
                    self.out.update(job.ticket, Update::Progress);
                }
            }
            late.into_iter().for_each(|ticket| self.fail(now, ticket));
        }
        Some(self.progress_at)
    }
}
