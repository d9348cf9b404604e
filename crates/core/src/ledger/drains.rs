//! The workers that an operator has taken out of service. Each reads its own order, and refuses work.

use std::time::Duration;

use super::Membership;
use crate::stamp::ClusterId;

/// Whom an order to drain is for.
#[derive(Clone, Copy, Debug)]
pub struct Drainee<'a> {
    /// Each cell has its own, and its workers may have the names of another's.
    pub cluster: ClusterId,
    pub name: &'a str,
    /// An engine of a group goes by this, since its name changes with its bridge.
    pub shared_id: Option<u32>,
}

impl Drainee<'_> {
    /// Its place among the orders to cells, whose names have no slash.
    fn key(self) -> String {
        match self.shared_id {
            Some(id) => format!("{}/#{id:08x}", self.cluster),
            None => format!("{}/{}", self.cluster, self.name),
        }
    }
}

impl Membership {
    pub fn is_drained(&self, worker: Drainee<'_>) -> bool {
        self.order_to(&worker.key()).is_some_and(|(_, is_drain)| is_drain)
    }

    pub fn order_worker(&mut self, worker: Drainee<'_>, is_drain: bool, unix_time: Duration) {
        self.order(&worker.key(), is_drain, unix_time);
    }
}
