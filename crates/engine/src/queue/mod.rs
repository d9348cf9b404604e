//! The queue that a bridge keeps in front of its engine.
//!
//! Engines take requests first come first served, so whatever they are given can no longer be
//! passed. The bridge gives them enough never to run dry, in *turns*, and leaves the order of the
//! rest to the [order](scheduler::next) that workers use too. A turn is a whole request, or a
//! [slice](slicing) of a cold prompt.

mod copies;
mod effort;
mod job;
mod learning;
mod load;
#[cfg(test)]
mod oracle;
mod progress;
mod seating;
mod seats;
mod slicing;
mod speed;
#[cfg(test)]
mod tests;
mod whole;

use std::collections::BTreeMap;
use std::time::Duration;

use foldhash::{HashMap, HashSet};

use self::effort::Exertion;
pub use self::job::Entry;
use self::job::{Answer, Form, QueuedJob, Running};
pub use self::progress::{Advice, BEGUN, WHOLE_PATIENCE};
pub use self::seats::Gauges;
use self::seats::Seats;
use self::slicing::{ALIGNMENT, BRIEF_TOKENS, Slicing};
use self::speed::{Median, SharedTier, Speed};
use quillpath_core::scheduler::{self, Demand, Meter, Priority, SHORT_TOKENS, Work};
use quillpath_core::wire::TokenSources;
use quillpath_core::{ShortHash, TenantTag, Time};

/// The seconds of short jobs that the engine is given, beyond those that its latency keeps in
/// flight. It bounds how long one tenant's flood holds up another's request.
const WINDOW_S: f32 = 0.2;
/// On a slow engine one short turn fills the window. But each step is planned while the last runs,
/// so it is given up to so many, the last of them so many seconds early unless it is shared.
const PIPELINE: usize = 3;
const LEAD_S: f32 = 1.5;
/// The most tokens of long turns that wait in the engine behind the longest. It limits the harm of
/// a rate that is no longer true.
const MOST_BEHIND: u32 = 16_384;
/// A long turn is sent once the engine has no more than its latency and this many seconds to
/// compute behind the longest. More would lengthen its steps, and so the times between tokens.
const SLACK_S: f32 = 0.03;
/// A shared engine is given no more turns of tiny prompts than this. A window full of them would
/// make steps of 0.1 s, and another tenant's request waits for three.
const MOST_TINY_TURNS: usize = 20;
/// An engine counts as shared for so long after it has had requests of two tenants.
const SHARED_FOR: Duration = Duration::from_secs(3600);
/// Two long prompts may run side by side for so long.
const LASTING: Duration = Duration::from_millis(1200);
/// A sliced prompt aims to end so long before its deadline.
const SPARE: Duration = Duration::from_secs(1);
const MAX_WAITING_BYTES: usize = 256 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Turn {
    /// Have the engine compute the prompt's first `to` tokens, of which it should hold `cached`.
    Slice { cached: u32, to: u32 },
    /// Send the request itself.
    Whole { cached: u32 },
}

/// A job is [admitted](Queue::admit), made [ready](Queue::ready) and given
/// [turns](Queue::next_turn). It reports each [slice](Queue::sliced), its [first
/// token](Queue::began) if it sees that, and its [usage](Queue::finished), and always
/// [leaves](Queue::leave). Ask for turns after every change and at [`Queue::wake_at`].
#[derive(Default)]
pub struct Queue {
    jobs: BTreeMap<Ticket, QueuedJob>,
    answers: HashMap<Ticket, Answer>,
    tickets: u64,
    last_tenant: Option<TenantTag>,
    /// Until then it gives up a little throughput for quiet tenants' sake. A lone tenant loses none.
    shared_until: Time,
    /// Until then, the engine's other clients may be those of the bridge before this one.
    handover_until: Time,
    /// The compute that short jobs have lately asked for.
    short_work: Meter,
    speed: Speed,
    exertion: Exertion,
    slicing: Slicing,
    seats: Seats,
    shared: SharedTier,
    /// The seconds that an answer keeps its seat.
    answer_time: Median,
    /// When the engine is predicted to have computed all that it was given, its latency aside.
    busy_until: Time,
    /// When it should have read all that it needs from the shared tier.
    read_until: Time,
    /// When it should have computed the prompts that have no turn, such as a trial's.
    trial_until: Time,
    /// The tokens of all the turns that have ended.
    computed: u64,
    /// When jobs' own times were last brought up to date.
    accrued: Time,
    reviewed: Time,
    /// No two turns have the same time, so that their times give their order.
    last_sent: Time,
    /// When the latest turn or trial that was seen to be served had been sent.
    latest_served: Time,
    /// The same for turns alone.
    latest_computed: Time,
    /// Until then, new blocks may be those of a trial that has just ended.
    own_blocks_until: Time,
    /// The engine takes no steps. Whatever it is not yet given can still move at no risk.
    is_stalled: bool,
    /// Its whole process is silent.
    is_frozen: bool,
    /// It gets no turn until then.
    held_until: Time,
    /// It may be about to stall, and any request in it may be the cause.
    is_quiet: bool,
    /// It has been silent for longer than its work explains.
    is_overdue: bool,
    /// When it last stalled, unless it has since computed a prompt without doing so.
    stalled_at: Option<Time>,
    /// The longest step that a trial's prompt should take.
    trial_step: Duration,
}

impl Queue {
    /// Takes a job, unless it would wait longer than its terms allow or there is no room.
    pub fn admit(&mut self, now: Time, mut entry: Entry) -> Option<Ticket> {
        let coming: HashSet<_> =
            self.jobs.values().flat_map(|it| it.entry.ahead()).copied().collect();
        // A hit on what another job is bringing would look like one in a shared tier.
        if entry.ahead().first().is_some_and(|chunk_hash| coming.contains(chunk_hash)) {
            entry.cached_anywhere = 0;
        }
        // The last token is always computed.
        let reach = entry.cached_anywhere.min(entry.prompt_tokens.saturating_sub(1));
        let fetch_to = self.shared.tokens_per_s(entry.is_evicted).map_or(0, |_| reach);
        let Entry { tenant, terms, .. } = entry;
        let computed = load::owed(&entry, fetch_to, &coming);
        let read = fetch_to.saturating_sub(entry.cached);
        let (peer, store) = if entry.is_evicted { (0, read) } else { (read, 0) };
        let tokens = TokenSources { peer, store, computed, ..TokenSources::default() };
        let estimate =
            self.backlog(now).estimate(&Demand { tenant, standing: terms.standing, tokens });
        let bytes: usize = self.jobs.values().map(|job| job.entry.body_bytes).sum();
        // A stream that has been moved here has nowhere better to wait.
        let is_welcome = terms.standing.priority == Priority::Accepted
            || estimate.is_within(terms.max_wait.as_secs_f32());
        if !is_welcome || bytes >= MAX_WAITING_BYTES {
            return None;
        }
        self.accrue(now);
        self.short_work.add_short(now, &estimate.compute);
        self.slicing.arrived(now, computed);
        if self.last_tenant.replace(tenant).is_some_and(|last| last != tenant) {
            self.shared_until = now + SHARED_FOR;
        }
        let remaining = entry.prompt_tokens.saturating_sub(entry.cached.max(fetch_to));
        let size = (remaining, self.speed.seconds_with(entry.adapter, remaining));
        let (own, proven, starved, form, had_slice, turn) = Default::default();
        let job = QueuedJob {
            entry,
            arrived: now,
            size,
            sure_seconds: self.speed.sure_seconds(remaining),
            seats: 1,
            block_tokens: None,
            own,
            proven,
            starved,
            form,
            had_slice,
            is_withheld: false,
            fetch_to,
            turn,
            whole: None,
        };
        self.tickets += 1;
        self.jobs.insert(Ticket(self.tickets), job);
        Some(Ticket(self.tickets))
    }

    /// Whether the job would be computed in slices if its tokens were at hand.
    pub fn would_slice(&self, now: Time, ticket: Ticket) -> bool {
        let is_long = |job: &QueuedJob| Slicing::second_slice(job.remaining()).is_some();
        match self.slicing.lets_hits_pass() {
            // Whether it will run beside the other is not known yet.
            true => {
                self.jobs.get(&ticket).is_some_and(is_long)
                    && self.jobs.values().filter(|job| is_long(job)).count() > 1
            }
            false => self.slice(now, ticket, 1).is_some(),
        }
    }

    /// Slices leave no gaps while another cold prompt is there to fill them. So a shared engine then
    /// has them short before any hit has come.
    fn slice(&self, now: Time, ticket: Ticket, waiters: usize) -> Option<u32> {
        let job = self.jobs.get(&ticket)?;
        if self.slicing.lets_hits_pass() {
            let is_second = self.free_at() - now > LASTING && self.turns().any(|it| it.is_long);
            return Slicing::second_slice(job.remaining()).filter(|_| is_second);
        }
        let cold = self.jobs.values().filter(|job| job.remaining() >= SHORT_TOKENS);
        let expects_hits = now < self.shared_until && cold.count() > waiters;
        self.slicing.slice(now, job, waiters, expects_hits, &self.speed)
    }

    /// Notes that the engine's events show a request's prompt, in blocks of so many tokens.
    pub fn set_block_tokens(&mut self, ticket: Ticket, tokens: Option<u32>) {
        self.jobs.entry(ticket).and_modify(|job| job.block_tokens = tokens);
    }

    /// Lets a job take turns, or take another after a slice that failed.
    pub fn ready(&mut self, ticket: Ticket, is_sliceable: bool, is_streamed: bool) {
        if let Some(job) = self.jobs.get_mut(&ticket) {
            (job.form, job.turn) = (Some(Form { is_sliceable, is_streamed }), None);
        }
    }

    /// The next turn to send, if the engine has room. `holds` says which blocks it has now.
    pub fn next_turn(
        &mut self,
        now: Time,
        holds: impl Fn(ShortHash) -> bool,
    ) -> Option<(Ticket, Turn)> {
        self.follow(now, holds);
        self.end_unseen_turns(now);
        let ticket = self.choose(now)?;
        self.accrue(now);
        let next_chunk_hash = |job: &QueuedJob| job.entry.ahead().first().copied();
        let chunk_hash = self.jobs.get(&ticket).and_then(next_chunk_hash);
        let waiters = self
            .jobs
            .values()
            .filter(|job| chunk_hash.is_some() && next_chunk_hash(job) == chunk_hash);
        let waiters = waiters.count().max(1);
        let done = self.given().saturating_sub(self.busy_until - now).as_secs_f32();
        let longs = self.turns().filter(|turn| turn.is_long).count();
        let done_before = (done * self.speed.rate()) as u32;
        let slice = self.slice(now, ticket, waiters);
        let has_seat = self.seats.limit().is_none_or(|limit| self.decoding() < limit);
        let is_timed = has_seat && now >= self.trial_until;
        let job = self.jobs.get_mut(&ticket)?;
        let (cached, remaining) = (job.entry.cached, job.remaining());
        let block_tokens = job.block_tokens.max(self.seats.gauges.and_then(|it| it.block_tokens));
        let slice = slice.filter(|_| job.form.is_some_and(|form| form.is_sliceable));
        let end = slice.map(|tokens| Slicing::end(job.start(), tokens, block_tokens));
        let (to, turn) = match end.filter(|&to| to < job.entry.prompt_tokens) {
            Some(to) => (to, Turn::Slice { cached, to }),
            None => (job.entry.prompt_tokens, Turn::Whole { cached }),
        };
        let tokens = to.saturating_sub(job.start());
        self.busy_until = self.busy_until.max(now) + seconds(self.speed.seconds(tokens));
        let reading = self.shared.seconds(job);
        self.read_until = self.read_until.max(now) + seconds(reading);
        let read = if reading > 0.0 { self.read_until } else { now };
        self.last_sent = now.max(self.last_sent + Duration::from_nanos(1));
        job.turn = Some(Running {
            sent: self.last_sent,
            due: self.busy_until.max(read) + seconds(self.speed.latency()),
            to,
            tokens,
            ended_before: self.computed,
            done_before,
            is_long: remaining >= SHORT_TOKENS,
            is_unsent: true,
            longs,
            reached: cached,
            first_seen: None,
            ends: Time::ZERO,
            may_read: SharedTier::may_add(cached, job.entry.cached_anywhere)
                && self.shared.is_hitting(job.entry.is_evicted) != Some(false),
            is_aside: false,
            runs: false,
            ran: false,
            has_waited: false,
            step: seconds(self.speed.step_seconds(tokens)),
            is_under_way: false,
            is_timed,
        });
        if !job.is_withheld {
            self.release(now, ticket);
        }
        Some((ticket, turn))
    }

    /// When the next turn may be due even if nothing happens.
    pub fn wake_at(&self, now: Time) -> Option<Time> {
        let unseen = self.jobs.values().filter_map(QueuedJob::unseen_turn).map(|turn| turn.due);
        let is_held = self.jobs.values().any(|job| job.turn.is_none());
        unseen.chain(is_held.then(|| self.dry_at())).filter(|&time| time > now).min()
    }

    /// When the engine should have computed all that it was given, by prediction or by its pace.
    fn free_at(&self) -> Time {
        self.turns().map(|turn| turn.ends).fold(self.busy_until, Time::max)
    }

    /// When a long turn must be sent for the engine not to run dry.
    fn dry_at(&self) -> Time {
        Time::ZERO + (self.free_at() - (Time::ZERO + seconds(self.speed.latency() * 0.5)))
    }

    fn choose(&self, now: Time) -> Option<Ticket> {
        if self.is_stalled || self.is_frozen || now < self.held_until {
            return None;
        }
        let tokens = |is_long| {
            let turns = self.turns().filter(move |turn| turn.is_long == is_long && !turn.is_aside);
            // The seats bound those that wait in a full engine.
            let waits = move |turn: &Running| self.seats.is_full() && turn.is_overdue(now);
            turns.filter(move |turn| is_long || !waits(turn)).map(|turn| turn.tokens)
        };
        let window = WINDOW_S + 2.0 * self.speed.latency();
        let lead = if now < self.shared_until { 0.0 } else { LEAD_S };
        let may_run_dry = tokens(false).count() < PIPELINE
            && tokens(false).any(|it| self.speed.seconds(it) >= WINDOW_S)
            && self.free_at() - now < seconds(window + lead);
        if self.speed.seconds(tokens(false).sum()) >= window && !may_run_dry {
            return None;
        }
        // Of the jobs that need the same chunk next, only the earliest takes turns.
        let mut crowds: HashMap<ShortHash, (Ticket, u32)> = HashMap::default();
        for (&ticket, job) in &self.jobs {
            if let Some(&chunk_hash) = job.entry.ahead().first() {
                crowds.entry(chunk_hash).or_insert((ticket, 0)).1 += 1;
            }
        }
        let waiting = self.jobs.iter().filter(|(_, job)| job.turn.is_none() && job.form.is_some());
        let has_seat = self.seatable(now);
        let waiting = waiting.filter(|(_, job)| has_seat(job));
        let ready = waiting.filter_map(|(&ticket, job)| {
            let (first, waiters) = job.entry.ahead().first().map_or((ticket, 1), |it| crowds[it]);
            let work = Work { waiters, ..self.work(now, job, job.remaining()) };
            (first == ticket).then_some(((ticket, work), work))
        });
        let (first, work) = scheduler::next(ready.clone())?;
        // Short jobs would otherwise fill the window behind each of its slices, and take most of the
        // engine's time from a prompt that is before them in the order.
        let hurried = self.jobs.iter().filter(|(_, job)| self.is_hurried(now, job));
        let hurried = hurried.map(|(&ticket, job)| (ticket, self.work(now, job, job.remaining())));
        let may_go = |&(ticket, work): &(Ticket, Work)| {
            let rivals = hurried.clone().filter(|it| it.0 < ticket);
            work.is_long || scheduler::next(rivals.chain([(ticket, work)])) == Some(ticket)
        };
        let is_tiny = work.seconds * (MOST_TINY_TURNS as f32) < WINDOW_S;
        if is_tiny && now < self.shared_until && tokens(false).count() >= MOST_TINY_TURNS {
            return None;
        }
        // The clock may run ahead of the engine, so the turns that it has yet to end count too.
        let behind =
            tokens(true).chain(tokens(false)).sum::<u32>() - tokens(true).max().unwrap_or(0);
        let has_room =
            self.speed.seconds(behind) <= SLACK_S + self.speed.latency() && behind < MOST_BEHIND;
        let passes = self.slicing.lets_hits_pass();
        let is_brief = self.jobs[&first].remaining() <= BRIEF_TOKENS;
        let overtakes =
            passes && (is_brief || 2.0 * work.seconds < (self.free_at() - now).as_secs_f32());
        if !work.is_long || has_room && (now >= self.dry_at() || overtakes) {
            return may_go(&(first, work)).then_some(first);
        }
        // Short jobs may pass it while it waits for another long one, but not to keep it waiting.
        tokens(true).next()?;
        scheduler::next(ready.filter(|(_, work)| !work.is_long)).filter(may_go).map(|it| it.0)
    }

    /// Whether a small prompt with a slice in the engine can still keep its deadline, but not at a
    /// third of the engine's rate.
    fn is_hurried(&self, now: Time, job: &QueuedJob) -> bool {
        let needed = || self.time_for(job.remaining());
        job.turn.is_some()
            && !job.is_in_engine()
            && job.most_allowed().is_zero()
            && (needed()..3 * needed() + SPARE).contains(&(job.deadline() - now))
    }

    fn work(&self, now: Time, job: &QueuedJob, tokens: u32) -> Work {
        let Entry { tenant, terms, .. } = job.entry;
        let work = Work::new(tenant, terms.standing, self.speed.seconds(tokens), self.speed.rate());
        // A hit that has waited for another job's blocks must not then be passed by newer ones.
        let served = if work.is_long || job.turn.is_some() { job.own } else { Duration::ZERO };
        Work { waited: (now - job.arrived).saturating_sub(served), ..work }
    }

    fn turns(&self) -> impl Iterator<Item = Running> + Clone {
        self.jobs.values().filter_map(|job| job.turn)
    }

    /// The engine has begun on a job's turn with so many of its own tokens cached. A load that fell
    /// short leaves more to compute, which is the job's own time.
    pub fn starts_from(&mut self, now: Time, ticket: Ticket, cached: u32) {
        let cached = (cached as f32 / self.speed.scale()) as u32;
        let Some(job) = self.jobs.get_mut(&ticket) else { return };
        let lacking = job.start().saturating_sub(cached);
        let Some(turn) = job.turn.as_mut().filter(|_| lacking > ALIGNMENT) else { return };
        let longer = seconds(self.speed.seconds(lacking));
        self.busy_until = self.busy_until.max(now) + longer;
        (turn.tokens, turn.due) = (turn.tokens + lacking, turn.due.max(now) + longer);
        (turn.is_long, turn.is_timed) = (turn.is_long || turn.tokens >= SHORT_TOKENS, false);
        (job.entry.cached, job.fetch_to) = (job.entry.cached.min(cached), cached);
        job.size = (job.remaining(), self.speed.seconds_with(job.entry.adapter, job.remaining()));
        job.sure_seconds = self.speed.sure_seconds(job.remaining());
    }

    /// Ends a slice, of which the engine says that `hit` tokens were cached.
    pub fn sliced(&mut self, now: Time, ticket: Ticket, hit: Option<u32>) {
        let timing = self.end_turn(now, ticket, true);
        let Some(job) = self.jobs.get_mut(&ticket) else { return };
        let Some((turn, timing)) = timing else { return };
        let expected = std::mem::replace(&mut job.entry.cached, turn.to);
        // An engine that has not kept the last slice whole would compute its end, or all of it, again
        // each time.
        if let Some(hit) = hit.filter(|&hit| job.had_slice && hit + ALIGNMENT < expected) {
            job.entry.cached = hit;
            job.form.iter_mut().for_each(|form| form.is_sliceable = false);
        }
        (job.had_slice, job.proven, job.entry.cached_anywhere) = (true, job.own, 0);
        timing.into_iter().for_each(|timing| self.learn(now, timing, hit));
    }

    /// A stream's first token has come.
    pub fn began(&mut self, now: Time, ticket: Ticket) {
        self.begin_answer(now, ticket, true);
    }

    fn begin_answer(&mut self, now: Time, ticket: Ticket, was_seen: bool) {
        let Some((_, timing)) = self.end_turn(now, ticket, was_seen) else { return };
        let Some(job) = self.jobs.remove(&ticket) else { return };
        let (own, tokens, seats) = (job.allowance(), job.entry.prompt_tokens, job.seats);
        let answer =
            Answer { began: now, heard: now, own, tokens, seats, timing, whole: job.whole };
        self.answers.insert(ticket, answer);
    }

    pub fn leave(&mut self, now: Time, ticket: Ticket) {
        self.accrue(now);
        if let Some(answer) = self.answers.remove(&ticket) {
            self.answer_time.add(now, (now - answer.began).as_secs_f32(), 1.0);
        }
        if self.jobs.remove(&ticket).is_some() {
            self.busy_until = self.busy_until.min(now + self.given());
        }
    }

    /// How long the engine should need for all that it has been given.
    fn given(&self) -> Duration {
        self.time_for(self.turns().map(|turn| turn.tokens).sum())
    }

    pub fn time_for(&self, tokens: u32) -> Duration {
        seconds(self.speed.seconds(tokens))
    }

    /// The engine's speed in uncached tokens a second, as measured so far.
    pub fn rate(&self) -> f32 {
        self.speed.rate()
    }

    /// Sets the tokens a second at which the bridge loads blocks from peers and from the store, if
    /// it does.
    pub fn set_load_speeds(&mut self, speeds: Option<[f32; 2]>) {
        self.shared.measured = speeds;
    }

    pub fn moves_blocks(&self) -> bool {
        self.shared.measured.is_some()
    }

    pub fn latency(&self) -> f32 {
        self.speed.latency()
    }

    /// Whether the rate rests on one slow sample, which a pause may have caused.
    pub fn doubts_rate(&self) -> bool {
        self.speed.is_in_doubt()
    }

    pub fn gauges(&self) -> Option<Gauges> {
        self.seats.gauges
    }
}

fn seconds(seconds: f32) -> Duration {
    Duration::try_from_secs_f32(seconds).unwrap_or_default()
}
