//! Tokens' ages: how much later each came than its stream's first token and the pace say it should.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Quantiles;
use super::summary::AGE_LIMIT;

/// One stream's ages in milliseconds, rounded up, in the order of its tokens.
#[derive(Default)]
pub struct StreamAges(Vec<u16>);

impl StreamAges {
    /// Notes that the stream has `tokens` tokens, so long after its first.
    pub fn reach(&mut self, tokens: usize, after_first: Duration, tokens_per_s: f64) {
        let (now_ms, gap_ms) = (1e3 * after_first.as_secs_f64(), 1e3 / tokens_per_s);
        let new = self.0.len()..tokens;
        self.0.extend(new.map(|index| (now_ms - gap_ms * index as f64).ceil() as u16));
    }
}

/// Tokens, those that were past the limit on ages, and those of them that were only so because their
/// stream had fallen behind for good. A worker's stall does that, and a router's does not.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Tally {
    tokens: u64,
    old: u64,
    behind: u64,
}

impl Tally {
    fn add(&mut self, stream: &StreamAges) {
        let (limit, mut lag) = ((1e3 * AGE_LIMIT) as u16, u16::MAX);
        for &age in stream.0.iter().rev() {
            lag = lag.min(age);
            self.tokens += 1;
            self.old += u64::from(age > limit);
            self.behind += u64::from(age > limit && age - lag <= limit);
        }
    }
}

/// Where the old tokens came from, by host.
#[derive(Debug, Default, Serialize)]
pub struct Origins {
    routers: BTreeMap<String, Tally>,
    workers: BTreeMap<String, Tally>,
}

impl Origins {
    pub fn add(&mut self, [router, worker]: [String; 2], stream: &StreamAges) {
        self.routers.entry(router).or_default().add(stream);
        self.workers.entry(worker).or_default().add(stream);
    }
}

/// How many tokens had each age, by the millisecond.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Ages(Vec<u64>);

impl Ages {
    pub fn add(&mut self, stream: &StreamAges) {
        stream.0.iter().for_each(|&ms| self.count(ms.into(), 1));
    }

    pub fn merge(&mut self, other: &Self) {
        other.0.iter().enumerate().for_each(|(ms, &tokens)| self.count(ms, tokens));
    }

    /// Absent if no token was counted.
    pub fn quantiles(&self) -> Option<Quantiles> {
        let total: u64 = self.0.iter().sum();
        let at = |percent: u64| {
            let (rank, mut seen) = ((total * percent).div_ceil(100), 0);
            let ms = self.0.iter().position(|tokens| {
                seen += tokens;
                seen >= rank
            });
            Some(ms? as f64 / 1e3)
        };
        Some(Quantiles { p50: at(50)?, p90: at(90)?, p99: at(99)?, max: at(100)? })
    }

    fn count(&mut self, ms: usize, tokens: u64) {
        if self.0.len() <= ms {
            self.0.resize(ms + 1, 0);
        }
        self.0[ms] += tokens;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_token_of_a_batch_has_its_own_age() {
        let (mut stream, mut ages) = (StreamAges::default(), Ages::default());
        assert!(ages.quantiles().is_none());
        stream.reach(1, Duration::ZERO, 50.0);
        stream.reach(6, Duration::from_millis(125), 50.0);
        assert_eq!(stream.0, [0, 105, 85, 65, 45, 25]);
        ages.add(&stream);
        ages.merge(&ages.clone());
        let Quantiles { p50, p99, .. } = ages.quantiles().unwrap();
        assert_eq!((p50, p99), (0.045, 0.105));
    }

    #[test]
    fn a_stream_that_never_catches_up_is_told_from_one_that_does() {
        let tally = |ages: &[u16]| {
            let mut tally = Tally::default();
            tally.add(&StreamAges(ages.into()));
            tally
        };
        assert_eq!(tally(&[0, 300, 280, 90, 10]), Tally { tokens: 5, old: 2, behind: 0 });
        assert_eq!(tally(&[0, 300, 280, 290, 210]), Tally { tokens: 5, old: 3, behind: 3 });
    }
}
