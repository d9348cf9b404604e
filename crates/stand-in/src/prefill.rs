//! Getting the blocks that jobs lack: which job has the lane and the inbound link, and what
//! happens when it has them all.

use std::collections::hash_map::Entry;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use smallvec::SmallVec;

use super::cache::{Chunk, Doomed, Origin};
use super::decode::{Answer, LAGGING_AFTER, Timing};
use super::fetch::{Fetch, Source, Sources};
use super::inbound::Transfer;
use super::job::{LaneNeed, PrefillJob};
use super::kernel::{After, Kernel, Verified};
use super::pace::time_for;
use super::restore::Haste;
use super::staging::Piece;
use super::{Discipline, Worker};
use quillpath_core::model::Seed;
use quillpath_core::scheduler::{self, Work};
use quillpath_core::wire::{TokenSources, UNREPORTED_TOKENS, Update};
use quillpath_core::{BLOCK_TOKENS, BlockKey, Time};

/// The lane looks for more urgent work this often.
const SLICE: Duration = Duration::from_millis(8);
/// A long job's blocks go to the store so many at a time, a quarter of a second's worth. If its worker is
/// lost, there would be no time to compute a whole large prompt again.
const UNSAVED_BLOCKS: usize = 256;

/// What the lane is computing.
pub struct Slice {
    /// The serial number of its job.
    job: u64,
    piece: Piece,
    pays_rest: bool,
}

/// The jobs and peers that wait for one block.
struct Waiters {
    /// The job that gets it for all: the one of lowest rank.
    leader: usize,
    count: u32,
    /// The first position at which one of the others can use the blocks before it.
    parts_at: usize,
}

impl<K: Kernel> Worker<K> {
    /// Runs the lane and the inbound link, and returns when to call again.
    pub(super) fn poll_prefill(&mut self, now: Time) -> Option<Time> {
        let mut may_compute = true;
        loop {
            let lane_was_busy = !self.lane.is_free();
            if let Some(Slice { job, piece, pays_rest }) = self.lane.finish(now) {
                self.deliver(now, job, piece, pays_rest);
            }
            let overdue = self.inbound.overdue(now);
            match self.inbound.finish(now) {
                Some(Transfer::Own(job, piece)) => {
                    // A busy lane counts the same loss.
                    if let Some(source) = piece.source.filter(|_| !lane_was_busy) {
                        let tokens = piece.blocks.range().len() * BLOCK_TOKENS;
                        self.note_pace(now, time_for(tokens, source.pace(&self.paces)), overdue);
                    }
                    self.deliver(now, job, piece, false);
                }
                Some(Transfer::Relayed(chunk)) => self.outbound.relay.passing.push_back(chunk),
                None => {}
            }
            self.append_staged(now);
            self.answer_complete_jobs(now);
            let (waiters, wake) = self.steer_jobs(now);
            let mut began = self.inbound.is_free() && self.begin_copy(now);
            if self.lane.is_free() {
                self.lane_is_eager |= lane_was_busy;
                let Some(next) = self.next_for_lane(now, &waiters) else {
                    self.lane_is_eager = false;
                    if began {
                        continue;
                    }
                    return wake.into_iter().chain(self.inbound.due()).min();
                };
                // One slice a call: it costs real CPU, and messages are waiting.
                if !std::mem::take(&mut may_compute) {
                    return Some(now);
                }
                self.begin_compute(now, next);
                began = true;
            }
            if !began {
                return wake.into_iter().chain(self.inbound.due()).chain(self.lane.due()).min();
            }
        }
    }

    /// Settles what each job needs, and returns who waits for which block and when to look again.
    fn steer_jobs(&mut self, now: Time) -> (HashMap<BlockKey, Waiters>, Option<Time>) {
        let mut waiters = HashMap::<BlockKey, Waiters>::default();
        let mut leaders = SmallVec::<[usize; 8]>::new();
        let sources = Sources {
            placement: &self.placement,
            record_bytes: self.kernel.record_bytes(),
            paces: self.paces,
            delays: &self.delays,
            is_link_shared: self.jobs.iter().filter(|job| job.next_arrival().is_some()).count() > 1,
        };
        // A router that owes one job its tokens may be frozen. Its other jobs would get stuck one
        // after another, so other routers' jobs do not wait for those that lack theirs.
        let stuck = self.jobs.iter().filter(|job| job.is_stuck(now));
        let late_routers: HashSet<_> = stuck.map(|job| job.ticket.0).collect();
        let is_doubtful = |job: &PrefillJob| {
            job.position() < job.tokens_from && late_routers.contains(&job.ticket.0)
        };
        for leader in 0..self.jobs.len() {
            let (earlier, [job, ..]) = self.jobs.split_at_mut(leader) else { break };
            job.priority = job.own_priority(now, &self.paces);
            let key = job.next_key().filter(|_| !job.is_stuck(now));
            match key.map(|key| waiters.entry(key)) {
                Some(Entry::Occupied(mut entry))
                    if is_doubtful(&earlier[entry.get().leader]) && !is_doubtful(job) =>
                {
                    job.priority = job.priority.min(earlier[entry.get().leader].priority);
                    entry.get_mut().leader = leader;
                }
                Some(Entry::Occupied(entry)) => {
                    let Waiters { leader, count, parts_at } = entry.into_mut();
                    *count += 1;
                    // A job of lower rank may have come later, and taken over.
                    if job.shared_to <= job.position() {
                        job.shared_to = job.common_blocks(&earlier[*leader]);
                    }
                    *parts_at = job.shared_to.min(*parts_at);
                    job.lane = None;
                    job.share_peer_lag(now, &mut earlier[*leader]);
                    // One job gets the block for all, so it must not wait at a lower priority.
                    earlier[*leader].priority = earlier[*leader].priority.min(job.priority);
                    // A turn may have caught up with its notice.
                    earlier[*leader].target = earlier[*leader].target.min(job.target);
                    continue;
                }
                Some(Entry::Vacant(entry)) => {
                    _ = entry.insert(Waiters { leader, count: 1, parts_at: usize::MAX })
                }
                None => {}
            }
            leaders.push(leader);
        }
        for (position, key) in self.outbound.feeds.iter().filter_map(|feed| feed.wanted()) {
            waiters.entry(key).and_modify(|it| (it.count, it.parts_at) = (it.count + 1, position));
        }
        let steer = |leader: usize| {
            let job = &mut self.jobs[leader];
            let waiting = job.next_key().and_then(|key| waiters.get(&key));
            job.awaited_to = waiting.map_or(usize::MAX, |it| it.parts_at);
            job.steer(now, &sources, &mut self.out)
        };
        let wake = leaders.into_iter().filter_map(steer).min();
        (waiters, wake)
    }

    fn next_for_lane(&self, now: Time, waiters: &HashMap<BlockKey, Waiters>) -> Option<usize> {
        let jobs = || self.jobs.iter().enumerate();
        let mut ready = jobs().filter(|(_, job)| job.lane.is_some_and(|it| it != LaneNeed::Spare));
        if self.tactics.discipline == Discipline::FirstCome {
            return ready.next().map(|(index, _)| index);
        }
        let work = |(index, job): (usize, &PrefillJob)| {
            let waiting = job.next_key().and_then(|key| waiters.get(&key));
            let waiters = waiting.filter(|w| w.leader == index).map_or(1, |w| w.count);
            (index, Work { waiters, ..job.lane_work(now, &self.paces) })
        };
        let spare = || {
            jobs()
                .filter(|(_, job)| job.lane.is_some())
                .min_by_key(|(_, job)| job.haste == Haste::Late)
        };
        scheduler::next(ready.map(work)).or_else(|| Some(spare()?.0))
    }

    fn begin_compute(&mut self, now: Time, index: usize) {
        let job = &self.jobs[index];
        let tail = job.staging.last().filter(|_| job.lane == Some(LaneNeed::Tail));
        let start = tail.map_or(job.position(), |staged| staged.range().end);
        let ahead = job.keys_from(start);
        let next_staged = job.staging.ranges().next().filter(|it| start < it.start);
        let slice = (SLICE.as_secs_f32() * self.paces.compute) as usize / BLOCK_TOKENS + 1;
        let most = slice.min(self.kernel.slice_blocks());
        let count = next_staged.map_or(ahead.len(), |it| it.start - start).min(most);
        let staged = tail.and_then(|it| Some((job.key_at(start - 1)?, Some(it.last_record()))));
        let (parent, previous) = match staged.map_or_else(|| self.last_block(job), Ok) {
            Ok(last) => last,
            Err(position) => return self.discard_damaged(now, index, position),
        };
        let after = After { namespace: &job.namespace, parent, previous };
        let tokens = job.tokens_from(start).expect("a job needs the lane only once it has tokens");
        let blocks = Verified::compute(&self.kernel, start, after, &ahead[..count], tokens);
        let pays_rest = count == ahead.len() && !job.rest_paid;
        let tokens = count * BLOCK_TOKENS + if pays_rest { job.rest().len() } else { 0 };
        let piece = Piece { blocks, source: None, is_new: job.lane != Some(LaneNeed::Spare) };
        let slice = Slice { job: job.serial, piece, pays_rest };
        let unused = self.lane.begin(now, tokens, self.paces.compute, slice);
        let lost = if self.lane_is_eager { unused } else { Duration::ZERO };
        self.note_pace(now, time_for(tokens, self.paces.compute), lost);
        let (serial, priority) = (self.jobs[index].serial, self.jobs[index].priority);
        let others = self.jobs.iter_mut().filter(|job| job.serial != serial);
        others.for_each(|job| job.note_passed(priority, tokens));
        self.out.counts.tokens_computed += tokens as u64;
    }

    /// Work that should have taken so long has also `lost` time for want of CPU.
    fn note_pace(&mut self, now: Time, worked: Duration, lost: Duration) {
        self.efficiency.add(now, worked, lost);
        self.jobs.iter_mut().for_each(|job| job.lag += lost);
        // The next pause may come before the next report is due. Routers need the new pace first.
        if lost >= LAGGING_AFTER {
            self.progress_at = self.progress_at.min(now + Duration::from_millis(40));
        }
    }

    /// The key and the checked record of the block before a job's pin, or that block's position if
    /// it is damaged.
    fn last_block(&self, job: &PrefillJob) -> Result<(BlockKey, Option<&[u8]>), usize> {
        let mut keys = self.cache.before(&job.pin).flat_map(|run| run.keys.iter().rev().copied());
        let (Some(key), Some(run)) = (keys.next(), self.cache.before(&job.pin).next()) else {
            return Ok((job.root, None));
        };
        let record = &run.records[run.records.len() - self.kernel.record_bytes()..];
        match self.kernel.count_genuine(keys.next().unwrap_or(job.root), &[key], record) {
            0 => Err(job.position() - 1),
            _ => Ok((key, Some(record))),
        }
    }

    fn deliver(&mut self, now: Time, serial: u64, piece: Piece, pays_rest: bool) {
        if let Some(job) = self.jobs.iter_mut().find(|job| job.serial == serial) {
            job.rest_paid |= pays_rest;
            job.stage(piece);
            self.cache.note_demand(job.owner);
            self.append_staged(now);
            self.make_room(now);
        }
    }

    /// Moves into the cache the blocks that their jobs have reached.
    fn append_staged(&mut self, now: Time) {
        let take = |(index, job): (usize, &mut PrefillJob)| {
            Some((index, job.staging.take(job.position())?))
        };
        while let Some((index, piece)) = self.jobs.iter_mut().enumerate().find_map(take) {
            let before: SmallVec<[_; 8]> = self.jobs.iter().map(PrefillJob::position).collect();
            self.append(now, index, &piece);
            // Blocks that were computed just now are the own compute of every job that they move on.
            let job = &self.jobs[index];
            let from = match (piece.source, &job.fetch) {
                (None, _) => 0,
                (Some(Source::Peer), Some(Fetch::Peer(fetch))) => fetch.computing_from,
                _ => usize::MAX,
            };
            // What the lane computes only to help the link is not worth a peer's wait.
            if piece.is_new || piece.source.is_some() {
                for feed in &mut self.outbound.feeds {
                    feed.note_computed(job, before[index].max(from), &mut self.out);
                }
            }
            for (job, before) in self.jobs.iter_mut().zip(before) {
                job.own_tokens += job.position().saturating_sub(before.max(from)) * BLOCK_TOKENS;
            }
        }
    }

    fn append(&mut self, now: Time, index: usize, piece: &Piece) {
        let job = &mut self.jobs[index];
        let start = job.position();
        let is_known = piece.source.is_some() || start < job.plan.store_to as usize;
        let origin = if is_known { Origin::Fetched } else { Origin::Computed };
        let added = self.cache.append(&mut job.pin, &piece.blocks, job.owner, origin);
        let tokens = (added * BLOCK_TOKENS) as u64;
        match piece.source {
            Some(Source::Peer) => self.out.counts.tokens_peer += tokens,
            Some(Source::Store) => self.out.counts.tokens_store += tokens,
            None => {}
        }
        let reports = job.got.computed / UNREPORTED_TOKENS;
        job.note_blocks(start, piece);
        job.fetched_at = piece.source.map(|_| now).or(job.fetched_at);
        if job.got.computed / UNREPORTED_TOKENS > reports {
            self.out.update(job.ticket, Update::Computed(job.got.computed));
        }
        if job.unsaved_from.is_some_and(|from| job.position() >= from + UNSAVED_BLOCKS) {
            let (chunks, is_repair) = (job.take_unsaved(&self.cache), job.store_is_damaged);
            self.save(now, chunks, is_repair);
        }
        // Before eviction, so that a job that shares the new blocks has them pinned.
        self.jobs.iter_mut().for_each(|job| job.advance(&mut self.cache));
    }

    fn answer_complete_jobs(&mut self, now: Time) {
        while let Some(index) = self.jobs.iter().position(PrefillJob::is_complete) {
            match self.read(&self.jobs[index]) {
                Ok(seed) => self.answer(now, index, seed),
                Err(position) => self.discard_damaged(now, index, position),
            }
        }
    }

    /// Checks and reads every block of a job, from a root that this worker derived itself. Fails
    /// with the position of the first damaged one.
    fn read(&self, job: &PrefillJob) -> Result<Seed, usize> {
        let runs: Vec<_> = self.cache.before(&job.pin).collect();
        let mut parent = job.root;
        let mut checked = Vec::with_capacity(runs.len());
        for run in runs.into_iter().rev() {
            let genuine = self.kernel.count_genuine(parent, run.keys, run.records);
            if genuine < run.keys.len() {
                return Err(run.start + genuine);
            }
            parent = run.keys[genuine - 1];
            checked.push(run.records);
        }
        Ok(self.kernel.read(&job.namespace, &checked, job.rest()))
    }

    fn answer(&mut self, now: Time, index: usize, seed: Seed) {
        let mut job = self.jobs.remove(index);
        self.wind_up(now, &mut job);
        let TokenSources { peer, store, computed, .. } = job.got;
        let fast = (job.end() * BLOCK_TOKENS) as u32 - peer - store - computed;
        self.out.counts.tokens_fast += u64::from(fast);
        let sources =
            TokenSources { fast, computed: computed + job.rest().len() as u32, ..job.got };
        let own = self.own_time(&job);
        let timing = Timing::new(now, self.decode_pace, job.batch);
        let takes_turns = job.terms.takes_turns;
        let mut answer = Answer { seed, unsent: job.output, pin: job.pin, timing, takes_turns };
        let tokens = answer.take_due(now);
        let token_time = answer.timing.gap();
        if let Some(at) = job.fetched_at {
            self.out.update(job.ticket, Update::Fetched(now - at));
        }
        self.out.update(job.ticket, Update::Began { sources, tokens, token_time, own });
        self.decoder.carry_on(now, job.ticket, answer, &mut self.cache);
    }

    /// Ends a job's fetch, and sends what it computed on its way to the store, where it outlives
    /// this worker.
    pub(super) fn wind_up(&mut self, now: Time, job: &mut PrefillJob) {
        job.drop_fetch(&mut self.out);
        self.cache.tick(now);
        self.cache.note_use(&job.pin, job.output.end);
        // Until routers hear that a long job is over, they steer its next turn away from here.
        self.is_urgent |= job.got.computed + job.got.cached() >= scheduler::SHORT_TOKENS;
        self.load_changed = true;
        self.save(now, job.take_unsaved(&self.cache), job.store_is_damaged);
    }

    fn save(&mut self, now: Time, chunks: Vec<Chunk>, is_repair: bool) {
        if is_repair {
            self.spill.overwrite(chunks, &self.placement, &mut self.out);
        } else if self.tactics.write_early {
            chunks.into_iter().for_each(|chunk| self.spill.offer(now, chunk, &mut self.out));
        }
    }

    /// Drops a damaged block before a job's pin. Damage is seldom single, so the search goes back
    /// to the first damaged block rather than finding them one slice at a time.
    fn discard_damaged(&mut self, now: Time, index: usize, position: usize) {
        let first = self.read(&self.jobs[index]).err().unwrap_or(position);
        let job = &mut self.jobs[index];
        // A false outline fails every time, and would cost the blocks' true users them.
        if std::mem::replace(&mut job.was_unreadable, true) && first == 0 && job.tokens_from > 0 {
            let ticket = job.ticket;
            return self.fail(now, ticket);
        }
        self.out.counts.checks_failed += 1;
        let doomed = self.cache.begin_discard(&job.pin, first);
        self.discard(doomed);
    }

    pub(super) fn discard(&mut self, doomed: Doomed) {
        for job in &mut self.jobs {
            let before = job.position();
            self.cache.rescue(&doomed, &mut job.pin);
            if job.position() < before {
                job.fall_back(&mut self.out);
            }
        }
        let feeds = self.outbound.feeds.iter_mut().map(|feed| &mut feed.pin);
        for pin in feeds.chain(self.decoder.pins()) {
            self.cache.rescue(&doomed, pin);
        }
        self.cache.finish_discard(doomed);
    }
}
