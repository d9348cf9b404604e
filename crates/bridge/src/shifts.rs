//! Keeps requests for the base model and for adapters apart in time on a vLLM that runs on a CPU.
//! Its kernels apply an adapter to every request that shares a step with one.

use std::pin::pin;
use std::time::Duration;

use anyhow::Result;
use quillpath_core::wire::Update;
use tokio::sync::{Mutex, watch};
use tokio::time::timeout;

use super::Bridge;
use super::health::PROBE;
use super::job::RelayJob;

/// A request that has been cancelled may stay in the engine for so many steps.
const LAST_STEPS: usize = 2;
/// A request that has waited so long for its shift may be better off on another engine.
const PATIENCE: Duration = Duration::from_millis(500);

/// Requests get the lock in order, so one that waits for the other kind to leave is not overtaken.
#[derive(Default)]
pub struct Shifts(Mutex<Shift>);

#[derive(Default)]
struct Shift {
    is_for_adapters: bool,
    places: watch::Sender<()>,
}

/// The shift lasts until all of these have been dropped.
pub type Place = watch::Receiver<()>;

impl Shifts {
    /// A place for the base model, unless anyone would have to wait for that.
    pub fn spare_place(&self) -> Option<Place> {
        let mut shift = self.0.try_lock().ok()?;
        shift.is_for_adapters &= !shift.places.is_closed();
        (!shift.is_for_adapters).then(|| shift.places.subscribe())
    }
}

impl Bridge {
    /// Waits until the engine has no request of the other kind, if that matters to it.
    async fn join_shift(&self, is_for_adapter: bool) -> Result<Option<Place>> {
        if !self.state.lock().is_on_cpu {
            return Ok(None);
        }
        let mut shift = self.shifts.0.lock().await;
        if shift.is_for_adapters != is_for_adapter {
            shift.places.closed().await;
            for _ in 0..LAST_STEPS {
                self.own_prefill(None, PROBE).await?;
            }
            shift.is_for_adapters = is_for_adapter;
        }
        Ok(Some(shift.places.subscribe()))
    }
}

impl RelayJob {
    /// Nobody can foresee when the other kind will have left, so all its time is at stake.
    pub(super) async fn await_shift(&self) -> Result<Option<Place>> {
        let mut joining = pin!(self.bridge.join_shift(self.relay.adapter.is_some()));
        loop {
            if let Ok(place) = timeout(PATIENCE, &mut joining).await {
                return place;
            }
            self.router.send(self.id, Update::Lagging(self.relay.time_left));
        }
    }
}
