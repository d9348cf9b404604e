//! Keeps requests for the base model and for adapters apart in time on a vLLM that runs on a CPU.
//! Its kernels apply an adapter to every request that shares a step with one.

use std::pin::pin;
use std::time::Duration;

use anyhow::Result;
use quillpath_core::wire::Update;
use quillpath_node::clock::now;
use tokio::sync::{Mutex, watch};
use tokio::time::timeout;

use super::Bridge;
use super::health::PROBE;
use super::job::RelayJob;

/// A request that has been cancelled may stay in the engine for so many steps.
const LAST_STEPS: usize = 2;
/// A request that has waited so long for its shift may be better off on another engine.
const PATIENCE: Duration = Duration::from_millis(500);
/// A moved stream that comes with so little time has found no other engine. It waits for as long as
/// the shift lasts, since it would otherwise end in an error.
const LAST_CHANCE: Duration = Duration::from_secs(5);
const STEP_PATIENCE: Duration = Duration::from_secs(30);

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
            self.await_last_steps().await?;
            shift.is_for_adapters = is_for_adapter;
        }
        Ok(Some(shift.places.subscribe()))
    }

    async fn await_last_steps(&self) -> Result<()> {
        for _ in 0..LAST_STEPS {
            timeout(STEP_PATIENCE, self.own_prefill(None, PROBE)).await??;
        }
        Ok(())
    }
}

impl RelayJob {
    /// Returns false if the job had better try another engine in the rest of its time.
    pub(super) async fn await_shift(&self) -> Result<bool> {
        let left = self.relay.time_left;
        let stays = !self.relay.trail.is_empty() && left < LAST_CHANCE;
        let leaves_at = (!stays).then(|| now() + left * 3 / 4);
        let mut joining = pin!(self.bridge.join_shift(self.relay.adapter.is_some()));
        loop {
            let patience = leaves_at.map_or(PATIENCE, |at| PATIENCE.min(at - now()));
            if let Ok(place) = timeout(patience, &mut joining).await {
                place?.and_then(|it| self.shift.set(it).ok());
                return Ok(true);
            }
            match leaves_at {
                Some(at) if now() >= at => return Ok(false),
                // Nobody can foresee when the other kind will have left, so all its time is at stake.
                Some(_) => self.router.send(self.id, Update::Lagging(left)),
                None => self.keep_alive().await,
            }
        }
    }
}
