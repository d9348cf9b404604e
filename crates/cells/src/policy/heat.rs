//! Finds the openings that too many requests share for one cell to be their home.
//!
//! Such a request's home follows from its first key that is not hot. Each router counts its own
//! clients' requests, and tells the others what it finds, so that all choose alike.

use std::time::Duration;

use foldhash::HashMap;
use quillpath_core::Time;
use quillpath_core::wire::HomeKey;

const SLOTS: usize = 1 << 14;
const HALF_LIFE: Duration = Duration::from_secs(10);
/// A key is hot with one part in so many of a cell's requests.
const PARTS: u32 = 8;
/// A request counts this much, or 1 if it may only repeat or continue the last one of its key. One
/// quick conversation gains nothing from being spread.
const POINTS: u32 = 8;
const FEWEST_POINTS: u32 = 32 * POINTS;
/// Conversations move when a key cools, so it does so only long after it was last hot.
const HOT_LIFE: Duration = Duration::from_secs(3600);
const MOST_HOT: usize = 1 << 16;

#[derive(Clone, Copy, Default)]
struct Slot {
    points: u32,
    extent: (u32, u32),
}

pub struct Heat {
    slots: Vec<Slot>,
    total: u32,
    halved_at: Time,
    hot_until: HashMap<HomeKey, Time>,
    /// What other routers have yet to be told.
    news: Vec<(HomeKey, Duration)>,
}

/// A request whose first key is so common that its deeper ones must be counted.
#[derive(Clone, Copy)]
pub struct Warm {
    points: u32,
    threshold: u32,
}

impl Heat {
    pub fn new(now: Time) -> Self {
        let (total, hot_until, news) = Default::default();
        Self { slots: vec![Slot::default(); SLOTS], total, halved_at: now, hot_until, news }
    }

    /// Counts a request by its first key, which is its home's unless this gives something.
    pub fn count(
        &mut self,
        now: Time,
        key: HomeKey,
        extent: (u32, u32),
        cells: usize,
    ) -> Option<Warm> {
        self.fade(now);
        let slot = &mut self.slots[key.0 as usize % SLOTS];
        let points = if extent.0 > slot.extent.0 || extent == slot.extent { 1 } else { POINTS };
        slot.extent = extent;
        self.total += POINTS / 2;
        let threshold = FEWEST_POINTS.max(self.total / PARTS / cells.max(1) as u32);
        let sum = self.add(key, points);
        let is_hot = self.judge(now, key, sum >= threshold);
        (is_hot || sum >= threshold / 4).then_some(Warm { points, threshold })
    }

    /// Counts all but the first of a request's keys, and gives the first that is not hot.
    pub fn deepen(&mut self, now: Time, warm: Warm, keys: &[HomeKey]) -> Option<HomeKey> {
        let mut home = Some(keys[0]).filter(|&it| !self.judge(now, it, false));
        for &key in &keys[1..] {
            // They were counted from later on, and must turn hot together with the first.
            let is_over = self.add(key, warm.points) >= warm.threshold / 2;
            home = home.or_else(|| (!self.judge(now, key, is_over)).then_some(key));
        }
        home
    }

    fn add(&mut self, key: HomeKey, points: u32) -> u32 {
        let slot = &mut self.slots[key.0 as usize % SLOTS];
        slot.points += points;
        slot.points
    }

    fn judge(&mut self, now: Time, key: HomeKey, is_over: bool) -> bool {
        let left = self.hot_until.get(&key).map_or(Duration::ZERO, |&until| until - now);
        if is_over && left < HOT_LIFE / 2 && self.hear(now, key, HOT_LIFE) {
            self.news.push((key, HOT_LIFE));
        }
        is_over || !left.is_zero()
    }

    /// Says whether there was room for it.
    pub fn hear(&mut self, now: Time, key: HomeKey, life: Duration) -> bool {
        let fits = self.hot_until.len() < MOST_HOT || self.hot_until.contains_key(&key);
        if fits {
            let until = self.hot_until.entry(key).or_default();
            *until = (now + life).max(*until);
        }
        fits
    }

    pub fn take_news(&mut self) -> Vec<(HomeKey, Duration)> {
        std::mem::take(&mut self.news)
    }

    pub fn all(&self, now: Time) -> Vec<(HomeKey, Duration)> {
        self.hot_until.iter().map(|(&key, &until)| (key, until - now)).collect()
    }

    fn fade(&mut self, now: Time) {
        let halvings = ((now - self.halved_at).as_secs() / HALF_LIFE.as_secs()).min(31);
        if halvings > 0 {
            self.halved_at = now;
            self.total >>= halvings;
            self.slots.iter_mut().for_each(|it| it.points >>= halvings);
            self.hot_until.retain(|_, until| *until > now);
        }
    }
}
