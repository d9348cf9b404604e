//! A node's slot and stream outlast its link, so that its next link needs a replay and no snapshot.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use quillpath_core::Time;
use quillpath_core::wire::{Incarnation, Role, Slot};
use tokio::time::sleep;

use super::Directory;
use super::indexer::{Input, Queue};
use super::members::Node;
use quillpath_node::clock;

/// A dead node's blocks take room in the index for so long, and get no credit. One that has hung up
/// is in reach, and dials twice a second if it lives.
const KEPT_FOR: Duration = Duration::from_secs(10);
const KEPT_AFTER_HANG_UP: Duration = Duration::from_secs(3);

/// One run of a node's place in the index. Dropping it frees that.
pub struct Berth {
    directory: Arc<Directory>,
    pub slot: Slot,
    queue: usize,
    owner: (Incarnation, Role),
}

impl Berth {
    pub fn new(directory: Arc<Directory>, slot: Slot, owner: (Incarnation, Role)) -> Self {
        Self { queue: directory.choose_queue(slot, &owner.1), directory, slot, owner }
    }

    pub fn queue(&self) -> &Queue {
        &self.directory.queues[self.queue]
    }
}

impl Drop for Berth {
    fn drop(&mut self) {
        self.queue().push(self.slot, Input::Left);
    }
}

/// Those of nodes that have no link, by name, with the time since when.
#[derive(Default)]
pub struct Berths(Mutex<HashMap<Arc<str>, (Berth, Time)>>);

impl Berths {
    /// Await the result once the node could link again. It frees the berth unless that happens.
    pub fn keep(
        &self,
        name: Arc<str>,
        berth: Berth,
        has_hung_up: bool,
    ) -> impl Future<Output = ()> {
        let since = clock::now();
        berth.queue().push(berth.slot, Input::Unlinked);
        self.0.lock().insert(name.clone(), (berth, since));
        async move {
            sleep(if has_hung_up { KEPT_AFTER_HANG_UP } else { KEPT_FOR }).await;
            let kept = &mut *self.0.lock();
            if kept.get(&name).is_some_and(|it| it.1 == since) {
                kept.remove(&name);
            }
        }
    }

    /// One that an earlier run of the node had is freed.
    pub fn take(&self, node: &Node) -> Option<Berth> {
        let (berth, _) = self.0.lock().remove(&node.member.name)?;
        (berth.owner.0 == node.incarnation && berth.owner.1 == node.role).then_some(berth)
    }
}
