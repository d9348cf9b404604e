//! How long peers and stores take to reply, which shows when the network is congested.

use std::time::Duration;

use quillpath_core::Time;
use quillpath_core::wire::Paces;

/// Up to this delay, a fetch's window of requests keeps the inbound link busy.
const HARMLESS: Duration = Duration::from_millis(100);
/// A source gets this many times its usual delay before it counts as silent, up to a limit.
const PATIENCE: u32 = 4;
const MOST_PATIENCE: Duration = Duration::from_secs(2);
/// Without news a delay fades with this time constant, so that a slow source is tried again.
const MEMORY: Duration = Duration::from_secs(3);
/// Delays never make a copy look dearer than computing again, which would turn a shortage of
/// network into one of compute. A source that is really so slow loses its race.
const LEAST_SHARE: f32 = 0.4;
/// The weight of each new sample.
const GAIN: f32 = 0.125;

/// A smoothed round trip, from a request to each of its replies. Only replies count, so one dead source does not
/// make a worker patient with the rest.
#[derive(Clone, Copy, Default)]
pub struct Delay {
    seconds: f32,
    at: Time,
    /// The least patience, whatever the network.
    pub floor: Duration,
}

impl Delay {
    pub fn sample(&mut self, now: Time, delay: Duration) {
        let old = self.get(now).as_secs_f32();
        *self = Self { seconds: old + GAIN * (delay.as_secs_f32() - old), at: now, ..*self };
    }

    pub fn get(&self, now: Time) -> Duration {
        Duration::from_secs_f32(self.seconds * (-(now - self.at).div_duration_f32(MEMORY)).exp())
    }

    /// How long to wait for a reply, where `least` would do on a sound network.
    pub fn patience(&self, now: Time, least: Duration) -> Duration {
        (self.get(now) * PATIENCE).min(MOST_PATIENCE).max(least).max(self.floor)
    }

    /// The share of its pace that a fetch achieves.
    fn share(&self, now: Time) -> f32 {
        HARMLESS.div_duration_f32(self.get(now).max(HARMLESS)).max(LEAST_SHARE)
    }
}

#[derive(Clone, Copy, Default)]
pub struct Delays {
    pub peer: Delay,
    pub store: Delay,
}

impl Delays {
    /// What is left of `paces` on this network.
    pub fn slow(&self, now: Time, paces: Paces) -> Paces {
        let (peer, store) = (self.peer.share(now), self.store.share(now));
        Paces { peer: paces.peer * peer, store: paces.store * store, ..paces }
    }

    /// Relays double a block's bytes on the network, so they stop well before fetches slow down.
    pub fn is_congested(&self, now: Time) -> bool {
        self.peer.get(now).max(self.store.get(now)) > HARMLESS / 2
    }
}
