//! The queue and the engine behind it, as routers see them.

use foldhash::HashSet;

use super::Queue;
use super::job::{CHUNK_TOKENS, Entry, QueuedJob};
use quillpath_core::scheduler::{Answers, Backlog, Occupancy, RESERVE, SHORT_TOKENS, Work};
use quillpath_core::wire::{InFlightPrefix, Load, Paces};
use quillpath_core::{BLOCK_TOKENS, ShortHash, Time};

const MAX_JOBS: usize = 1024;
/// A full engine frees seats and memory as answers end, so it is not a reason to refuse at once.
/// As much again may wait for them.
const OVERBOOKING: usize = 2;
/// The wait for a seat is a guess, and so is the rest of a prompt whose end will not show. A guess
/// steers requests, and is kept short enough for routers to send them in time.
pub(super) const MOST_GUESSED_S: f32 = 4.0;

/// Answers that fill an engine are taken to last at least this long, whatever earlier ones did.
const SHORTEST_ANSWER_S: f32 = 4.0;
/// Beyond this, an engine's latency follows the prompts in its last few steps, and would only
/// drive sessions to and fro.
const MOST_LATENCY_S: f32 = 0.1;

/// Every answer slows the others in its batch. The first few cost the most, so that answers spread
/// while that is cheap: the prefill that a move costs holds up the whole batch too.
fn crowding_s(batch: f32) -> f32 {
    0.2 * (batch / 8.0).ln_1p() + 0.005 * batch
}

/// The tokens that a job has to compute, of those that are not `coming` by way of other jobs.
pub fn owed(entry: &Entry, fetch_to: u32, coming: &HashSet<ShortHash>) -> u32 {
    let shared =
        entry.ahead().iter().take_while(|chunk_hash| coming.contains(chunk_hash)).count() as u32;
    let from = (entry.cached / CHUNK_TOKENS + shared) * CHUNK_TOKENS;
    entry.prompt_tokens.saturating_sub(from.max(entry.cached).max(fetch_to))
}

impl Queue {
    /// Each job, and the tokens that it has to compute and that no earlier job will bring.
    fn owing(&self) -> impl Iterator<Item = (&QueuedJob, u32)> {
        let mut coming = HashSet::<ShortHash>::default();
        self.jobs.values().map(move |job| {
            let owed = owed(&job.entry, job.fetch_to, &coming);
            coming.extend(job.entry.ahead());
            (job, owed)
        })
    }

    /// The seconds until a seat is free for a request with so many `ahead` of it.
    pub(super) fn seat_wait(&self, now: Time, ahead: usize) -> f32 {
        let Some(limit) = self.seats.limit() else { return 0.0 };
        let lacking = (self.decoding() as usize + ahead + 1).saturating_sub(limit as usize);
        let ages = self.answers.values().map(|answer| (now - answer.began).as_secs_f32());
        let age = ages.sum::<f32>() / self.answers.len().max(1) as f32;
        let answer_time =
            self.answer_time.get().unwrap_or(0.0).max(2.0 * age).max(SHORTEST_ANSWER_S);
        (lacking as f32 * answer_time / limit.max(1) as f32).min(MOST_GUESSED_S)
    }

    pub(super) fn backlog(&self, now: Time) -> Load {
        let (rate, gauges) = (self.speed.rate(), self.seats.gauges.unwrap_or_default());
        let work = self.owing().map(|(job, owed)| {
            let done = job.turn.map_or(0, |turn| {
                let left = ((turn.due - now).as_secs_f32() * rate) as u32;
                turn.tokens.saturating_sub(left.max(turn.tokens / 4))
            });
            self.work(now, job, owed.saturating_sub(done))
        });
        let reads = self.jobs.values().map(|job| {
            let whole = self.shared.seconds(job);
            let left = job.turn.map_or(whole, |turn| whole.min((turn.due - now).as_secs_f32()));
            Work::new(job.entry.tenant, job.entry.terms.standing, left, rate)
        });
        // Nothing passes a turn that the engine has begun, unless the engine itself sees to that.
        let is_blocking = !self.slicing.lets_hits_pass()
            && self.turns().any(|turn| turn.tokens >= 4 * SHORT_TOKENS);
        let left_s = (self.free_at() - now).as_secs_f32();
        let blocked = if is_blocking { left_s } else { 0.0 };

        // The engine may have clients that do not come through the bridge.
        let seated = (self.jobs.len() + self.decoding() as usize)
            .max((gauges.running + gauges.waiting) as usize);
        let capacity = gauges.memory_tokens.unwrap_or(0) as usize / BLOCK_TOKENS;
        let pinned = (gauges.memory_share * capacity as f32) as usize;
        let held_back = self.owing().filter(|(job, _)| job.turn.is_none());
        let wanted = held_back.map(|(_, owed)| owed as usize / BLOCK_TOKENS).sum::<usize>();
        let seats = self.seats.limit().map_or(0, |limit| {
            let turnover = self.answer_time.get().map_or(0.0, |time| MOST_GUESSED_S / time);
            OVERBOOKING * (limit as f32 * turnover.clamp(1.0, 100.0)).max(8.0) as usize
        });
        let busy = self.jobs.values().filter(|job| job.answers() != Answers::Brief).count();
        let quiet = self.jobs.len() - busy;
        Load {
            paces: Paces {
                compute: rate,
                peer: self.shared.tokens_per_s(false).unwrap_or(0.0),
                store: self.shared.tokens_per_s(true).unwrap_or(0.0),
            },
            compute: Backlog::new(work, self.short_work.share(now)),
            inbound: Backlog::new(reads, 0.0),
            // An engine gives blocks out between its steps.
            outbound: self.shared.measured.map_or(0.0, |_| (self.busy_until - now).as_secs_f32()),
            memory: Occupancy::new(pinned + wanted.min(pinned), OVERBOOKING * capacity),
            // The limit falls when answers prove long, and that must not shut quiet tenants out.
            seats: Occupancy::new((seated - quiet).min(seats - seats / RESERVE as usize), seats),
            queue: Occupancy::new(self.jobs.len(), MAX_JOBS),
            engine_use: Some([
                if capacity > 0 { (pinned + wanted) as f32 / capacity as f32 } else { 0.0 },
                self.seats.limit().map_or(0.0, |limit| seated as f32 / limit.max(1) as f32),
            ]),
            latency: self.speed.latency().min(MOST_LATENCY_S) + blocked,
            seat_wait: [quiet, busy].map(|ahead| (self.seat_wait(now, ahead) - blocked).max(0.0)),
            crowding: crowding_s(seated as f32),
            ..Load::default()
        }
    }

    /// What the engine computes in the time of a step that has little else to do. Its usual latency
    /// would not serve, since that includes the steps of others' prompts.
    pub fn tokens_per_step(&self) -> u32 {
        let step_s = self.speed.quickest.unwrap_or_default().as_secs_f32();
        (self.speed.rate() * step_s.min(MOST_LATENCY_S)) as u32
    }

    pub fn load(&self, now: Time) -> Load {
        let long = self.owing().filter(|&(_, owed)| owed >= SHORT_TOKENS);
        let prefix = |(QueuedJob { entry, .. }, _): (&QueuedJob, u32)| InFlightPrefix {
            rank: entry.terms.rank,
            chunk_hashes: entry.ahead().to_vec(),
        };
        Load {
            in_flight: long.map(prefix).collect(),
            stalled: self.is_stalled,
            effort: self.exertion.effort(now),
            ..self.backlog(now)
        }
    }
}
