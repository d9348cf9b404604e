//! Keeps a router from sending more than its links, and the processors at both ends, can take.
//!
//! What waits in a socket cannot be called back, and makes every report and answer behind it late.
//! The router then knows less, so its orders grow, and the queue never drains. Workers' loads show
//! none of this. So a ping follows some orders on their job link. Once most of those queue, one
//! follows every order, and the router limits the work whose pings are unanswered.
//!
//! As in BBR, the limit is the measured rate of delivery times the delay that is aimed for, and the
//! queues are drained now and then to tell their delay from distance. Work is counted in the tokens
//! that a worker must compute or copy, since the bytes follow those.
//!
//! What waits for the window is shed as an overload. So while the links are *clear*, with no delay
//! but that of distance, the window must not be what holds traffic back.

use std::collections::VecDeque;
use std::time::Duration;

use super::link::{LinkDelay, Ping, Pong, SAMPLES_A_LINK};
use super::tuning::{
    LEAST_ORDERS, LEAST_WORK, LIGHT_WORK, MEMORY, MOST_DISTANCE, NOISE_S, ROUND, SAMPLE_INTERVAL,
    SAMPLES, TARGET_S, TOKENS_PER_DELAY,
};
use quillpath_core::Time;
use quillpath_core::scheduler::Meter;
use quillpath_core::wire::TokenSources;
use quillpath_index::stream::PROBE_INTERVAL;

struct Limit {
    work: f32,
    /// The work that has arrived since `work` last changed, and when that was.
    arrived: (u32, Time),
    /// When a request last waited for it.
    needed: Time,
    /// The queues have been draining since then, and pings that left later have met these delays.
    draining: Option<(Time, Vec<Duration>)>,
    drained: Time,
    /// The median delay before that. It is not yet known at the first time.
    delay_before_s: f32,
}

/// The unanswered work of the orders that were sent in one round.
struct Flight {
    from: Time,
    work: u32,
    largest: u32,
}

/// The queueing on all of a router's job links.
#[derive(Default)]
pub(super) struct Window {
    /// When the latest samples left, and how long those that are answered queued.
    samples: VecDeque<(Time, Option<Duration>)>,
    /// Their median beyond the distance, and the shortest round trip of the latest one's link.
    delay_s: f32,
    least: Duration,
    /// Most of them show no queue.
    is_clear: bool,
    /// Delay that sending less does not shorten, such as that of a route which has grown longer.
    distance_s: f32,
    /// The mean of the delays in workers' latest reports.
    fetch_delay_s: f32,
    work_per_s: Meter,
    next_sample: Time,
    in_flight: VecDeque<Flight>,
    /// When the first ping left that no pong at all has followed, and the samples among such pings.
    silence: Option<(Time, usize)>,
    /// When a silence of pongs or of reports last ended, and when any worker last reported.
    silence_ended: Option<Time>,
    reported: Option<Time>,
    /// When a pong or a report last came.
    pub heard: Time,
    limit: Option<Limit>,
}

impl Window {
    pub fn is_limited(&self) -> bool {
        self.limit.is_some()
    }

    /// Whether the window has just been shut to let the queues drain.
    pub fn is_draining(&self, now: Time) -> bool {
        let draining = self.limit.as_ref().and_then(|it| it.draining.as_ref());
        draining.is_some_and(|&(since, _)| now - since < MEMORY)
    }

    /// Whether it is shut though no queue is known: the links are clear, or their delay may be distance.
    pub fn is_measuring(&self, now: Time) -> bool {
        let is_first = self.limit.as_ref().is_some_and(|it| it.delay_before_s == 0.0);
        self.is_draining(now) && (is_first || self.is_clear)
    }

    fn is_silent(&self, now: Time) -> bool {
        let most = self.least + Duration::from_secs_f32(2.0 * TARGET_S + self.distance_s);
        self.silence.is_some_and(|(since, samples)| {
            // Either shows that it is more than one frozen worker.
            now - since > most && (self.is_limited() || samples > SAMPLES_A_LINK)
        })
    }

    /// Whether all the links are down, or keep going down. Congested ones would deliver something.
    pub fn is_cut_off(&self, now: Time) -> bool {
        self.is_silent(now) || self.silence_ended.is_some_and(|ended| now - ended < 2 * MEMORY)
    }

    pub fn observe(&mut self, now: Time, Pong { sent, work, least }: Pong) {
        self.silence_ended = self.is_silent(now).then_some(now).or(self.silence_ended);
        (self.silence, self.heard) = (None, now);
        if let Some(flight) = self.in_flight.iter_mut().rfind(|it| it.from <= sent) {
            flight.work = flight.work.saturating_sub(work);
            flight.largest = flight.largest.min(flight.work);
        }
        let delay = now - sent - least;
        if let Some(sample) = self.samples.iter_mut().rfind(|it| it.0 == sent) {
            (sample.1, self.least) = (Some(delay), least);
        }
        let Some(limit) = &mut self.limit else { return };
        let round_trip_s = |distance_s| crate::knob!("TARGET", TARGET_S) + least.as_secs_f32() + distance_s;
        limit
            .draining
            .iter_mut()
            .for_each(|(since, met)| met.extend((sent > *since).then_some(delay)));
        if let Some((_, met)) =
            limit.draining.take_if(|(_, met)| met.len() > LEAST_ORDERS as usize / 2)
        {
            let before_s = round_trip_s(self.distance_s);
            // These were the quicker half, so their slowest has about the median delay.
            let delay = met.into_iter().max().unwrap_or_default();
            // Workers' own traffic does not drain, so a delay that fell at all is partly a queue's.
            let has_fallen = delay.as_secs_f32() < 0.9 * limit.delay_before_s;
            // A much longer one shows only that the queues have not drained yet.
            if delay < 2 * MOST_DISTANCE {
                self.distance_s =
                    delay.min(MOST_DISTANCE).as_secs_f32() / if has_fallen { 2.0 } else { 1.0 };
            }
            limit.work *= round_trip_s(self.distance_s) / before_s;
            (limit.drained, limit.arrived) = (now, (0, now + delay));
        }
        limit.arrived.0 = limit.arrived.0.saturating_add(work);
        if limit.draining.is_none() && now - limit.arrived.1 >= ROUND {
            let rate = limit.arrived.0 as f32 / (now - limit.arrived.1).as_secs_f32();
            // It grows by half in a round at most, which bounds a burst when the queues empty.
            let fitting = (rate * round_trip_s(self.distance_s)).min(3.0 * limit.work);
            let least = if self.is_clear { limit.work.min(LIGHT_WORK) } else { LEAST_WORK };
            limit.work += (fitting.max(least).max(LEAST_WORK) - limit.work) / 4.0;
            limit.arrived = (0, now);
        }
    }

    pub fn observe_report(&mut self, now: Time, fetch_delay_s: f32) {
        // Once leases have lapsed no order leaves, and so no ping shows the cut.
        if self.reported.replace(now).is_some_and(|last| now - last > 2 * PROBE_INTERVAL) {
            self.silence_ended = Some(now);
        }
        self.heard = now;
        self.fetch_delay_s += (fetch_delay_s - self.fetch_delay_s) / 256.0;
    }

    /// Counts an order, and the ping that follows it, if any.
    pub fn sent(&mut self, now: Time, work: u32, ping: Option<Ping>) {
        self.work_per_s.add(now, work as f32);
        let Some(ping) = ping else { return };
        self.silence.get_or_insert((now, 0)).1 += usize::from(ping.is_sample);
        match self.in_flight.back_mut() {
            Some(it) if now - it.from < ROUND => {
                (it.work, it.largest) = (it.work.saturating_add(work), it.largest.max(work));
            }
            _ => self.in_flight.push_back(Flight { from: now, work, largest: work }),
        }
        if ping.is_sample && now >= self.next_sample {
            self.next_sample = now + SAMPLE_INTERVAL;
            self.samples.push_back((now, None));
        }
        self.judge(now);
    }

    /// Judges the samples that have had time to return. One that has not counts at its age, since
    /// in a flood the answers come far too late to act on.
    fn judge(&mut self, now: Time) {
        while self.samples.pop_front_if(|(sent, _)| now - *sent >= MEMORY).is_some() {}
        self.forget_stuck(now);
        let standing_s = self.distance_s + TARGET_S / 2.0;
        let delay_s = |&(sent, delay): &(Time, Option<Duration>)| {
            let age = (now - sent).saturating_sub(self.least);
            (age.as_secs_f32() > standing_s).then(|| delay.unwrap_or(age).as_secs_f32())
        };
        let mut delays = [0.0; SAMPLES];
        let judged = self.samples.iter().rev().filter_map(delay_s);
        let count = judged.zip(&mut delays).map(|(delay, it)| *it = delay).count();
        // A full window lets few samples out, so this cannot wait for more.
        self.is_clear = 2 * delays[..count].iter().filter(|&&it| it < standing_s).count() > count;
        // Fewer say little of the fleet, and so little traffic needs no limit.
        if count < SAMPLES {
            return self.delay_s = 0.0;
        }
        delays.sort_unstable_by(f32::total_cmp);
        let [low, median, high] = [1, 2, 3].map(|quarters| delays[quarters * SAMPLES / 4]);
        self.delay_s = (median - self.distance_s).max(0.0);
        if self.limit.is_some() {
            self.distance_s -= (self.distance_s - high).max(0.0) * crate::knob!("FALL", 0.0);
        }
        if self.limit.is_none() {
            // Slowly, or chance would take the jitter out of it.
            self.distance_s -= (self.distance_s - high).max(0.0) / 128.0;
            // It begins at the usual traffic, so that a short hiccup of the network delays little.
            let round_trip_s = TARGET_S + self.least.as_secs_f32() + self.distance_s;
            let work = (self.work_per_s.share(now) * round_trip_s).max(LEAST_WORK);
            let (arrived, draining) = ((0, now), Some((now, Vec::new())));
            let limit =
                Limit { work, arrived, needed: now, draining, drained: now, delay_before_s: 0.0 };
            self.limit = (low > standing_s).then_some(limit);
        }
    }

    /// Work that is far later than the rest is stuck on a few links, and must not fill the window.
    fn forget_stuck(&mut self, now: Time) {
        let usual_s = TARGET_S + self.least.as_secs_f32() + self.delay_s + self.distance_s;
        let stuck = Duration::from_secs_f32(2.0 * usual_s).min(MEMORY);
        while self.in_flight.pop_front_if(|it| now - it.from >= stuck).is_some() {}
    }

    /// The work that may be sent now. `is_needed` says that a request waits to be.
    pub fn room(&mut self, now: Time, is_needed: bool) -> f32 {
        self.limit.take_if(|limit| now - limit.needed >= MEMORY && self.delay_s < TARGET_S / 2.0);
        self.forget_stuck(now);
        let Some(limit) = &mut self.limit else { return f32::INFINITY };
        let mut in_flight: f32 = self.in_flight.iter().map(|it| it.work as f32).sum();
        if self.is_clear || self.delay_s == 0.0 && limit.draining.is_none() {
            // One cold prompt can outweigh a whole round trip of a light load.
            in_flight -= self.in_flight.iter().map(|it| it.largest).max().unwrap_or(0) as f32;
        }
        if is_needed && in_flight >= limit.work || limit.draining.is_some() {
            limit.needed = now;
            if limit.draining.is_none() && now - limit.drained >= MEMORY {
                limit.draining = Some((now, Vec::new()));
                limit.delay_before_s = self.delay_s + self.distance_s;
            }
        }
        limit.draining.as_ref().map_or(limit.work, |_| LEAST_WORK) - in_flight
    }

    pub fn network(&self, now: Time) -> Network {
        let delay_s = if now - self.next_sample < MEMORY { self.delay_s } else { 0.0 };
        let least_s = if self.is_limited() { TARGET_S / 2.0 } else { 0.0 };
        Network {
            is_limited: self.is_limited(),
            must_yield: false,
            is_shedding: false,
            lacks_seat: false,
            awaited_blocks: 0,
            wants_sample: now >= self.next_sample,
            delay_s: delay_s.max(self.fetch_delay_s - self.distance_s).max(least_s),
            distance_s: self.distance_s,
        }
    }
}

/// What one decision is to go by.
#[derive(Clone, Copy, Default)]
pub struct Network {
    pub is_limited: bool,
    /// The router was cut off, and its links come back one at a time. Until the answers that were
    /// stranded go on, new requests leave them those links.
    pub must_yield: bool,
    /// There is an overload, and the request is not spared by it.
    pub is_shedding: bool,
    /// Workers are short of CPU, and another answer would make them all late.
    pub lacks_seat: bool,
    /// The memory that it must leave to more urgent requests, at any router.
    pub awaited_blocks: u64,
    pub(super) wants_sample: bool,
    pub(super) delay_s: f32,
    pub(super) distance_s: f32,
}

impl Network {
    /// The seconds that the network adds to a candidate's score.
    ///
    /// A link counts only if it is much slower than the rest, or chance would move sessions about.
    /// A copy slows everything else down, so it is made only for a large gain.
    pub fn penalty_s(&self, now: Time, link: &LinkDelay, tokens: TokenSources) -> f32 {
        (link.seconds(now) - self.distance_s - TARGET_S / 2.0 - 2.0 * self.delay_s).max(0.0)
            + self.copy_penalty_s(tokens.peer + tokens.store)
    }

    pub fn copy_penalty_s(&self, tokens: u32) -> f32 {
        (self.delay_s - NOISE_S).max(0.0) * tokens as f32 / TOKENS_PER_DELAY
    }
}

#[cfg(test)]
mod tests {
    use std::task::Waker;

    use super::*;
    use crate::admission::{Door, Line, Ticket};
    use quillpath_core::TenantTag;
    use quillpath_core::scheduler::Priority;

    /// Whether any of 35 requests a second is shed, on links that never queue. Their round trip
    /// changes every 4 s, and TCP needs two or three for some orders.
    fn sheds_a_light_load(seed: u64) -> bool {
        let (door, mut rng) = (Door::default(), fastrand::Rng::with_seed(seed));
        let mut links: [LinkDelay; 20] = Default::default();
        let (mut now, mut pings) = (Time::ZERO, Vec::<(Time, Time, usize)>::new());
        let mut held = Vec::<(Ticket, u32, Time)>::new();
        let phases = [(0, 0), (160, 160), (400, 400), (0, 400)];
        for (least, most) in phases.into_iter().flat_map(|it| [it; 400]) {
            now += Duration::from_millis(10);
            for (_, sent, link) in pings.extract_if(.., |it| it.0 <= now) {
                door.pong(now, links[link].pong(now, sent));
            }
            if rng.u8(..100) < 35 {
                let tokens = if rng.u8(..200) == 0 { 30_000 } else { rng.u32(1..1700) };
                held.push((door.enter(now, TenantTag(0), 1.0, false), tokens, now));
            }
            for (ticket, tokens, looks_at) in std::mem::take(&mut held) {
                if now < looks_at && !ticket.is_called(Waker::noop()) {
                    held.push((ticket, tokens, looks_at));
                    continue;
                }
                let (standing, network) = ticket.look(now, Priority::Interactive);
                if !ticket.pass(now, standing, tokens) {
                    if ticket.hold(now) {
                        return true;
                    }
                    held.push((ticket, tokens, now + Line::PATIENCE));
                    continue;
                }
                let link = rng.usize(..links.len());
                let ping = links[link].ping(now, tokens, &network);
                ticket.sent(now, tokens, ping);
                let trips = if tokens > 2000 { 3 } else { 1 + u32::from(rng.u8(..5) == 0) };
                let due = now + trips * Duration::from_millis(rng.u64(least..=most));
                pings.extend(ping.map(|_| (due, now, link)));
            }
        }
        false
    }

    #[test]
    fn a_route_that_grows_longer_in_steps_sheds_no_light_load() {
        assert_eq!(Vec::from_iter((0..200).filter(|&it| sheds_a_light_load(it))), [0; 0]);
    }
}
