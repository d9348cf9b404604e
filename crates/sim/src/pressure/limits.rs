//! What each case measures, and the limits on it.

use std::fmt;
use std::ops::{Range, RangeInclusive};

use quillpath_load::measure::Quantiles;

use super::cases::Aim;
use super::clients::Try;
use super::{PAUSE_S, RUN_S, SHOCK_S, WORKER_PACE};

/// The time that admission has to notice a shock, or its end.
const SETTLING_S: f64 = 5.0;
const SETTLED_S: Range<f64> = SHOCK_S.start + SETTLING_S..SHOCK_S.end;

pub struct Figure {
    pub name: &'static str,
    value: f64,
    limits: RangeInclusive<f64>,
}

impl Figure {
    pub fn holds(&self) -> bool {
        self.limits.contains(&self.value)
    }
}

impl fmt::Display for Figure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {:.2}{}", self.name, self.value, if self.holds() { "" } else { "!" })
    }
}

fn at_most(name: &'static str, value: f64, most: f64) -> Figure {
    Figure { name, value, limits: f64::NEG_INFINITY..=most }
}

/// What happened in one case.
pub struct Run {
    pub tries: Vec<Try>,
    /// The whole fleet's tokens a second, and all that it computed.
    pub pace: f64,
    pub computed: f64,
    /// The time that the spare compute needs for the contexts that were lost.
    pub backlog_s: f64,
}

impl Run {
    fn sent_in(&self, span: Range<f64>, is_meant: impl Fn(&Try) -> bool) -> Vec<&Try> {
        self.tries.iter().filter(|it| span.contains(&it.sent_s) && is_meant(it)).collect()
    }

    /// The share of the fleet's compute that went into these requests' answers in the shock.
    fn used(&self, is_meant: impl Fn(&Try) -> bool) -> f64 {
        let ended = self.tries.iter().filter(|it| SETTLED_S.contains(&(it.sent_s + it.took_s)));
        computed(ended.filter(|it| is_meant(it))) / (self.pace * (SETTLED_S.end - SETTLED_S.start))
    }

    fn shedding(&self) -> [Figure; 2] {
        let refused = self.sent_in(SETTLED_S, |it| it.computed.is_none());
        let wasted = 1.0 - computed(self.tries.iter()) / self.computed;
        [
            at_most("wasted %", 100.0 * wasted, 2.0),
            at_most("refusal s", Quantiles::of(refused.iter().map(|it| it.took_s)).p50, 1.0),
        ]
    }

    /// How long after `end_s` the last request was sent that was refused.
    fn refusing(&self, end_s: f64, most_s: f64) -> Figure {
        let refused = self.sent_in(end_s..RUN_S, |it| it.computed.is_none());
        let last_s = refused.iter().map(|it| it.sent_s - end_s).fold(0.0, f64::max);
        at_most("refusing for s", last_s, most_s)
    }

    pub fn figures(&self, aim: Aim) -> Vec<Figure> {
        let turns_in = |span| sustained(&self.sent_in(span, |it| it.is_cached), 0.5);
        let recovered = |end_s| turns_in(end_s + SETTLING_S..end_s + 4.0 * SETTLING_S);
        let mut figures = Vec::new();
        match aim {
            Aim::Overload => {
                figures.extend(turns_in(SETTLED_S.start..SHOCK_S.end + 2.0 * SETTLING_S));
                let value = 100.0 * self.used(|_| true);
                figures.push(Figure { name: "used %", value, limits: 90.0..=f64::INFINITY });
                figures.extend(self.shedding());
                figures.push(self.refusing(SHOCK_S.end, SETTLING_S));
            }
            Aim::ColdRestart | Aim::HalfLost => {
                let end_s = if aim == Aim::HalfLost { SHOCK_S.end } else { SHOCK_S.start };
                figures.extend(recovered(end_s).into_iter().chain(self.shedding()));
                figures.push(self.refusing(end_s, SETTLING_S.max(1.25 * self.backlog_s)));
            }
            Aim::Flood(p90_s) => {
                figures.extend(sustained(&self.sent_in(SHOCK_S, |it| it.crowd > 0), p90_s));
                figures.push(cold(&self.sent_in(SHOCK_S, |it| it.crowd > 0)));
                figures.push(at_most("used %", 100.0 * self.used(|_| true), f64::INFINITY));
            }
            Aim::Weights => {
                let value = self.used(|it| it.crowd == 0) / self.used(|it| it.crowd == 1);
                figures.push(Figure { name: "ratio", value, limits: 2.5..=3.5 });
                figures.push(at_most("used %", 100.0 * self.used(|_| true), f64::INFINITY));
            }
            Aim::Sustained => {
                let all = self.sent_in(SHOCK_S, |_| true);
                figures.extend(sustained(&all, 0.5).into_iter().chain([cold(&all)]));
            }
            Aim::RouterPause => figures.push(self.refusing(SHOCK_S.start + PAUSE_S, 2.0)),
        }
        figures
    }
}

fn computed<'a>(tries: impl Iterator<Item = &'a Try>) -> f64 {
    tries.filter_map(|it| it.computed).map(f64::from).sum()
}

fn extra_wait_s(it: &&Try) -> f64 {
    it.computed.map_or(f64::INFINITY, |_| it.took_s - f64::from(it.new_tokens) / WORKER_PACE)
}

fn sustained(tries: &[&Try], p90_s: f64) -> [Figure; 3] {
    let Quantiles { p90, p99, .. } = Quantiles::of(tries.iter().map(extra_wait_s));
    let refused = tries.iter().filter(|it| it.computed.is_none()).count();
    let percent = 100.0 * refused as f64 / tries.len() as f64;
    [at_most("p90 s", p90, p90_s), at_most("p99 s", p99, 3.0), at_most("refused %", percent, 0.1)]
}

fn cold(tries: &[&Try]) -> Figure {
    let waits = tries.iter().filter(|it| it.new_tokens > 4_000).map(extra_wait_s);
    at_most("cold p90 s", Quantiles::of(waits).p90, 3.0)
}
