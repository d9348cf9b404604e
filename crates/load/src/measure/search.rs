//! Which rate to try next, in search of the sustained rate.

/// Short steps end when they have the rate between bounds this close.
const SHORT_RESOLUTION: f64 = 1.08;
const MOST_SHORT_STEPS: u32 = 10;
/// No short step exceeds the best so far by more than this factor.
const CLIMB: f64 = 1.3;
/// Chance moves a minute's load by about this much, so closer bounds would say no more.
const WHOLE_RESOLUTION: f64 = 1.03;
const MOST_WHOLE_STEPS: u32 = 6;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Trial {
    pub rate: f64,
    /// Only a whole step can show that a rate is sustained. Short ones say where to look.
    pub is_whole: bool,
}

/// Bisects with short steps, and then afresh with whole ones, since short steps are too kind: a
/// backlog has no time to grow in them.
pub struct Search {
    ceiling: f64,
    trial: Trial,
    /// Of the present length of step: how many there were, the best pass and the lowest failure.
    steps: u32,
    held: Option<f64>,
    failed: Option<f64>,
}

impl Search {
    pub fn below(ceiling: f64) -> Self {
        Self::climbing(0.8 * ceiling, ceiling)
    }

    /// Starts low, so that no step overloads the fleet by much.
    pub fn climbing(rate: f64, ceiling: f64) -> Self {
        Self::at(ceiling, Trial { rate, is_whole: false })
    }

    /// Starts with a whole step at a rate that is known to be close.
    pub fn near(rate: f64) -> Self {
        Self::at(f64::INFINITY, Trial { rate, is_whole: true })
    }

    fn at(ceiling: f64, trial: Trial) -> Self {
        Self { ceiling, trial, steps: 0, held: None, failed: None }
    }

    pub fn trial(&self) -> Trial {
        self.trial
    }

    /// Takes the result of [`Self::trial`], and returns the search unless it is over.
    pub fn after(mut self, held: bool) -> Option<Self> {
        let Trial { rate, is_whole } = self.trial;
        *(if held { &mut self.held } else { &mut self.failed }) = Some(rate);
        self.steps += 1;
        if !is_whole {
            let (low, high) = (self.held.unwrap_or(0.0), self.failed.unwrap_or(self.ceiling));
            if high <= low * SHORT_RESOLUTION || self.steps == MOST_SHORT_STEPS {
                let rate = 0.97 * self.held.unwrap_or(high / 2.0);
                return Some(Self::at(self.ceiling, Trial { rate, is_whole: true }));
            }
            self.trial.rate = low.midpoint(high).min(self.held.map_or(high, |low| low * CLIMB));
            return Some(self);
        }
        let stride = 1.0 + 0.025 * f64::from(1 << self.steps.min(4));
        self.trial.rate = match (self.held, self.failed) {
            _ if self.steps == MOST_WHOLE_STEPS => return None,
            (Some(low), Some(high)) if high <= low * WHOLE_RESOLUTION => return None,
            (Some(low), Some(high)) => low.midpoint(high),
            (Some(low), None) => (low * stride).min(self.ceiling.max(low * WHOLE_RESOLUTION)),
            (None, _) => rate / stride,
        };
        Some(self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_search_ends_just_below_the_true_rate_even_if_short_steps_flatter() {
        for limit in [30.0, 120.0, 480.0, 790.0, 900.0, 980.0] {
            for flattery in [0.9, 1.0, 1.15] {
                let (mut search, mut best, mut steps) = (Some(Search::below(1_000.0)), 0.0, 0);
                while let Some(going) = search {
                    let Trial { rate, is_whole } = going.trial();
                    let held = rate <= if is_whole { limit } else { limit * flattery };
                    if held && is_whole {
                        best = rate.max(best);
                    }
                    search = going.after(held);
                    steps += 1;
                }
                assert!(best > 0.93 * limit && steps <= 16, "{limit} × {flattery}: {best}");
            }
        }
    }
}
