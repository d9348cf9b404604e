//! The budget for second tries at jobs whose workers still live, which follows the fleet's real pace.
//!
//! Each such try reads a whole prompt again. Where workers share too few processors, that slows more
//! jobs, which would all try again in turn.

use std::time::Duration;

use super::Pool;
use super::starvation::FEWEST_WORKERS;
use crate::admission::median;
use quillpath_core::wire::{Load, Slot};
use quillpath_core::{DEADLINE, Time};
use quillpath_index::stream::Leases;

/// One router's second tries may take this share of the fleet's time, and so many seconds of one
/// worker's at once.
const SHARE: f32 = 0.05;
const BURST_S: f32 = 60.0;
/// So much more is kept for requests with less than [`PRESSING`] left. A stream is only slowed.
const RESERVE_S: f32 = 60.0;
pub(super) const PRESSING: Duration = DEADLINE.checked_div(2).unwrap();
/// A worker with less than this part of its pace is starved.
const STARVED: f32 = 0.5;

#[derive(Default)]
pub(super) struct Retries {
    /// The seconds of service that they had had beyond their share, and when.
    spent_s: f32,
    at: Time,
    /// The part of its pace that the median busy worker loses. An idle one cannot tell.
    loss: f32,
    /// The part of the time that the median worker's answers lose.
    pub usual_slip: f32,
}

impl Pool {
    /// Measures the fleet's pace at a `sample` of its `workers`. Those that miss their probes may be
    /// dead, and do not count, or the loss of many would keep their jobs from moving.
    pub(super) fn observe_pace(&self, now: Time, leases: &Leases, sample: &[Slot], workers: usize) {
        let live = Vec::from_iter(sample.iter().filter(|&&it| leases.is_responsive(it, now)));
        let share_if_busy = |&&slot: &&Slot| {
            self.endpoints.read(slot, |it| (it.load.seats.used > 0).then(|| it.load.share()))
        };
        let shares = Vec::from_iter(live.iter().filter_map(share_if_busy));
        let counts = shares.len() * workers >= FEWEST_WORKERS * sample.len().max(1);
        let loss = if counts { 1.0 - median(shares) } else { 0.0 };
        let median_slip = |least_seats| {
            let slip = |load: &Load| (load.seats.used >= least_seats).then(|| load.slip());
            let slips = live.iter().filter_map(|&&it| self.endpoints.read(it, |it| slip(&it.load)));
            // Of two workers, the better one counts.
            -median(slips.map(|it| -it).collect())
        };
        self.door.observe_slip(now, median_slip(1));
        let usual_slip = median_slip(0);
        let retries = &mut self.common.lock().retries;
        (retries.loss, retries.usual_slip) = (loss, usual_slip);
    }

    /// Whether most busy workers are starved. A job's silence is then no sign that its own has failed.
    pub(super) fn is_starved(&self) -> bool {
        1.0 - self.common.lock().retries.loss < STARVED
    }

    /// Whether a request with so much time `left` may begin a second try.
    pub(super) fn may_retry(&self, now: Time, left: Duration) -> bool {
        let common = &mut *self.common.lock();
        let Retries { spent_s, at, .. } = &mut common.retries;
        let passed_s = (now - std::mem::replace(at, now.max(*at))).as_secs_f32();
        *spent_s = (*spent_s - SHARE * common.slots.len() as f32 * passed_s).max(0.0);
        *spent_s < BURST_S + if left < PRESSING { RESERVE_S } else { 0.0 }
    }

    /// Charges for one. Its worker is likely to be as slow as the busy ones, at both ends of a copy.
    pub(super) fn spend_on_retry(&self, service_s: f32) {
        let Retries { spent_s, loss, .. } = &mut self.common.lock().retries;
        *spent_s += (service_s / (1.0 - *loss).powi(2)).min(service_s + BURST_S);
    }
}
