//! How much of its usual share of requests a router asks its balancer for.
//!
//! It falls while this router is much [later](crate::lateness) than the others, well before anything
//! is refused. If all are late it stays whole, since a conversation that moves must be tokenised again.
//! journal/passing-load.md has the trials.

use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::lateness;

pub const WHOLE: u8 = 100;
const PERIOD: Duration = Duration::from_millis(50);
/// A router keeps its whole weight until it is this late, which is before its streams suffer,
const EASY: Duration = lateness::BUSY.checked_div(2).expect("2 is not 0");
/// and so many times as late as the middle one of the others.
const MARGIN: u32 = 2;
/// How steeply it falls from there: to a third at twice that, and to 1% at twenty times.
const POWER: f64 = 1.5;
/// A shortage is believed within the first time. Its end takes the second, which is about the length
/// of a stream, since new requests take that long to show their whole cost.
const RISE_TIME: Duration = Duration::from_secs(1);
const FALL_TIME: Duration = Duration::from_secs(4);

static SCALES: Mutex<Scales> = Mutex::new(Scales { own: Duration::ZERO, others: None });
static PERCENT: AtomicU8 = AtomicU8::new(WHOLE);

/// Latenesses over the last few seconds.
#[derive(Default)]
struct Scales {
    own: Duration,
    /// Their median, if any is serving.
    others: Option<Duration>,
}

impl Scales {
    fn note(&mut self, lateness: Duration, passed: Duration) {
        let time = if lateness > self.own { RISE_TIME } else { FALL_TIME };
        let part = passed.div_duration_f64(time).min(1.0);
        self.own = self.own.mul_f64(1.0 - part) + lateness.mul_f64(part);
    }

    fn hear(&mut self, mut others: Vec<Duration>) {
        others.sort_unstable();
        self.others = others.get(others.len().saturating_sub(1) / 2).copied();
    }

    /// Never none, since a balancer that reads weights from responses must go on getting some.
    fn percent(&self) -> u8 {
        let Some(others) = self.others else { return WHOLE };
        let borne = crate::trial::EASY.or(EASY).max(others.saturating_mul(MARGIN));
        let share = borne.div_duration_f64(self.own).powf(POWER).min(1.0);
        (share * f64::from(WHOLE)).ceil().max(1.0) as u8
    }
}

pub fn percent() -> u8 {
    PERCENT.load(Relaxed)
}

/// Takes the latenesses that the other routers have told, and gives this one's to tell them.
pub fn compare(others: Vec<Duration>) -> Duration {
    let mut scales = SCALES.lock();
    scales.hear(others);
    scales.own
}

pub async fn follow_lateness() {
    crate::trial::follow();
    let mut then = Instant::now();
    loop {
        sleep(PERIOD).await;
        let (passed, mut scales) = (then.elapsed(), SCALES.lock());
        then += passed;
        scales.note(lateness::current(), passed);
        PERCENT.store(scales.percent(), Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The weight after so many seconds at each lateness, beside others that are so late.
    fn weight(spells: &[(u32, u64)], others: &[u64]) -> u8 {
        let mut scales = Scales::default();
        scales.hear(others.iter().copied().map(Duration::from_millis).collect());
        for &(seconds, millis) in spells {
            (0..20 * seconds).for_each(|_| scales.note(Duration::from_millis(millis), PERIOD));
        }
        scales.percent()
    }

    #[test]
    fn only_a_router_that_is_much_later_than_most_passes_load_on() {
        assert!(weight(&[(1, 30)], &[0, 1, 40]) <= 5);
        assert_eq!(weight(&[(9, 2)], &[0, 0, 0]), WHOLE);
        assert_eq!(weight(&[(9, 50)], &[0, 30, 40]), WHOLE);
        assert_eq!(weight(&[(9, 50)], &[]), WHOLE);
    }

    #[test]
    fn a_weight_comes_back_slowly_but_wholly() {
        assert!(weight(&[(9, 30), (2, 0)], &[0]) <= 10);
        assert_eq!(weight(&[(9, 60), (15, 0)], &[0]), WHOLE);
    }
}
