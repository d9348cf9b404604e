//! Whether a large fleet's machines are short of CPU, judged by the paces of prompts' holders.
//!
//! An idle worker cannot tell that it is short too, and so draws sessions away from busy ones. Their
//! copies take more CPU, until nearly every turn moves. So a copy is priced at the fleet's real pace.

use quillpath_core::wire::Slot;

use super::Candidate;
use super::score::MOVING;

/// In a smaller fleet, a few slow workers could pass for all.
pub(super) const FEWEST_WORKERS: usize = 100;
/// The mean is taken over about this many requests.
const REQUESTS: f32 = 256.0;
/// A holder counts once in so many requests, or that of a hot prefix could pass for the fleet.
const RECENT: usize = 16;

#[derive(Clone, Copy, Default)]
pub(super) struct Starvation {
    /// The part of their pace that holders lose.
    loss: f32,
    /// The last requests' holders.
    recent: [Option<Slot>; RECENT],
}

impl Starvation {
    /// Notes the candidates of a request's first look at so many workers.
    pub fn observe(&mut self, candidates: &[Candidate], workers: usize) {
        let holder = candidates.iter().filter(|it| it.held > 0).max_by_key(|it| it.held);
        if let Some(holder) = holder {
            let counts = workers >= FEWEST_WORKERS && !self.recent.contains(&Some(holder.slot));
            self.recent.rotate_right(1);
            self.recent[0] = Some(holder.slot);
            let loss = if counts { 1.0 - holder.share } else { 0.0 };
            self.loss += (loss.clamp(0.0, 0.99) - self.loss) / REQUESTS;
        }
    }

    /// What to add to a candidate's score. Both ends of a copy are slow.
    pub fn penalty_s(self, candidate: &Candidate) -> f32 {
        MOVING * candidate.estimate.copy.seconds * ((1.0 - self.loss).powi(-2) - 1.0)
    }
}

#[cfg(test)]
mod tests {
    use quillpath_core::TenantTag;
    use quillpath_core::scheduler::{Demand, Standing};
    use quillpath_core::wire::{Load, Paces, TokenSources};

    use super::*;

    #[test]
    fn a_copy_is_dear_only_while_much_of_a_large_fleet_is_slow() {
        let tokens = TokenSources { peer: 30_000, ..TokenSources::default() };
        let demand = Demand { tenant: TenantTag(0), standing: Standing::default(), tokens };
        let load = Load { paces: Paces::stand_in(1.0), ..Load::default() };
        let idle = Candidate::new(Slot(0), 0, &demand, &load, false);
        let mut starvation = Starvation::default();
        let mut price = |workers, slow_one_in| {
            for turn in 0..5000 {
                let share = if turn % slow_one_in == 0 { 0.2 } else { 1.0 };
                let holder = Candidate { slot: Slot(turn % 2400), held: 1875, share, ..idle };
                starvation.observe(&[idle, holder], workers);
            }
            starvation.penalty_s(&idle)
        };
        assert_eq!(price(3, 1), 0.0);
        assert!(price(2400, 1) > 10.0);
        assert!(price(2400, 50) < 0.03);
    }
}
