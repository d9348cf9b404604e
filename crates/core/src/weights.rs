//! What shows that two engines compute with the same weights. A path or a name does not.
//!
//! journal/bugs/same_path_other_weights.md has the measurements behind the bounds.

use serde::{Deserialize, Serialize};

use crate::wire::packed;

/// Log-probabilities are kept in so many parts of one.
const PARTS: f64 = 2048.0;
/// The mean difference that rounding may make, in those parts: from float32's to bfloat16's.
const ROUNDING: [u16; 2] = [2, 128];

/// How likely an engine finds each token of a fixed text.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Print {
    #[serde(with = "packed")]
    surprises: Vec<u16>,
    rounding: u16,
}

impl Print {
    /// Takes each token's log-probability, and that of the likeliest token in its place.
    pub fn new(tokens: &[(f64, f64)]) -> Option<Self> {
        let parts = |it: f64| (it * PARTS).round() as u16;
        // A gap between two log-probabilities is one between two logits, so it is a multiple of the
        // step in which the engine counts those.
        let gaps = tokens.iter().map(|(own, best)| parts(best - own)).filter(|&it| it > 0);
        let mut steps = Vec::from_iter(gaps.map(|it| 1_u16 << it.trailing_zeros()));
        steps.sort_unstable();
        let step = steps.get(steps.len() / 4)?;
        Some(Self {
            surprises: tokens.iter().map(|(own, _)| parts(-own)).collect(),
            rounding: step.saturating_mul(2).clamp(ROUNDING[0], ROUNDING[1]),
        })
    }

    /// Whether they differ by no more than the more exact of their engines rounds.
    pub fn matches(&self, other: &Self) -> bool {
        let (ours, theirs) = (&self.surprises, &other.surprises);
        let apart: usize = ours.iter().zip(theirs).map(|(a, &b)| usize::from(a.abs_diff(b))).sum();
        ours.len() == theirs.len()
            && apart <= ours.len() * usize::from(self.rounding.min(other.rounding))
    }

    /// It is none unless both are known.
    pub fn compare(one: &Option<Self>, other: &Option<Self>) -> Option<bool> {
        Some(one.as_ref()?.matches(other.as_ref()?))
    }
}

/// What is known of all the weights that compute one request, with its adapter's.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Weights {
    /// If their operator has given them a version, a hash of that and of any adapter's path.
    pub label: Option<u64>,
    pub print: Option<Print>,
}

impl Weights {
    /// Weights of which nothing is known are the same as no others.
    pub fn are_same_as(&self, other: &Self) -> bool {
        Print::compare(&self.print, &other.print)
            .unwrap_or(self.label.is_some() && self.label == other.label)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of an engine that counts logits in this `step`, and whose weights move them by `drift`.
    fn print(step: f64, drift: f64) -> Print {
        let token = |at: i32| {
            let gap = 3.0 + 2.0 * f64::from(at).sin() + drift * f64::from(1 - at % 2 * 2);
            (-0.7 - (gap / step).round() * step, -0.7)
        };
        Print::new(&Vec::from_iter((0..60).map(token))).unwrap()
    }

    #[test]
    fn prints_may_differ_by_as_much_as_both_engines_round() {
        let (exact, coarse) = (1e-6, 1.0 / 16.0);
        assert!(print(exact, 0.0).matches(&print(exact, 0.0001)));
        assert!(!print(exact, 0.0).matches(&print(exact, 0.005)));
        assert!(print(coarse, 0.0).matches(&print(coarse, 0.04)));
        assert!(!print(coarse, 0.0).matches(&print(coarse, 0.09)));
        assert!(!print(coarse, 0.0).matches(&print(exact, 0.0)));
    }

    #[test]
    fn only_evidence_makes_weights_the_same() {
        let of =
            |label, drift: Option<f64>| Weights { label, print: drift.map(|it| print(1e-6, it)) };
        assert!(!of(None, None).are_same_as(&of(None, None)));
        assert!(!of(None, Some(0.0)).are_same_as(&of(None, None)));
        assert!(of(Some(1), None).are_same_as(&of(Some(1), None)));
        assert!(!of(Some(1), None).are_same_as(&of(Some(2), None)));
        assert!(!of(Some(1), Some(0.0)).are_same_as(&of(Some(1), Some(1.0))));
        assert_eq!(Print::new(&[(0.0, 0.0); 60]), None);
    }
}
