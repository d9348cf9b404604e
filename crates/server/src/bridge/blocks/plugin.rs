//! A plug-in that is connected: the slots that are leased to it, and the blocks that it can export.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use parking_lot::Mutex;
use quillpath_core::BlockKey;
use quillpath_core::store::{Layout, UnsupportedLayout};
use tokio::sync::{Notify, mpsc};

use super::protocol::{EngineHash, Hello, ToEngine};
use super::staging::{Slot, Staging};
use crate::transfer::halfway_to;

/// How often an engine that owes an export is woken.
const WAKE_INTERVAL: Duration = Duration::from_millis(20);

pub struct Plugin {
    pub hello: Hello,
    pub staging: Arc<Staging>,
    /// The requests that the engine has open. It takes steps for as long as there are any.
    pub requests: AtomicUsize,
    /// An export is waiting for a step.
    pub needs_step: Notify,
    version: Option<String>,
    /// Each message answers one of the engine's or holds slots, which bounds their number.
    outbox: mpsc::UnboundedSender<ToEngine>,
    last_lease: AtomicU64,
    /// `None` once the link has ended.
    leases: Mutex<Option<HashMap<u64, Lease>>>,
    /// The engine's hashes of the blocks that it used lately, and of the ones before those.
    hashes: Mutex<[HashMap<(Layout, BlockKey), EngineHash>; 2]>,
}

/// It lasts until the engine ends it, however late that is, since the engine may yet use the slots.
struct Lease {
    slots: Vec<Slot>,
    exported: Option<flume::Sender<Vec<Slot>>>,
}

impl Plugin {
    pub fn new(
        hello: Hello,
        version: Option<String>,
        staging: Arc<Staging>,
        outbox: mpsc::UnboundedSender<ToEngine>,
    ) -> Self {
        let (requests, needs_step, last_lease, hashes) = Default::default();
        let leases = Mutex::new(Some(HashMap::default()));
        Self { hello, staging, requests, needs_step, version, outbox, last_lease, leases, hashes }
    }

    pub fn layout(&self, adapter: &str) -> Result<Layout, UnsupportedLayout> {
        let Hello { identity, weights, block_tokens, block_bytes, .. } = &self.hello;
        let identity = serde_json::json!([identity, weights, self.version, adapter]);
        Layout::new(identity.to_string().as_bytes(), *block_tokens, *block_bytes)
    }

    pub fn remember(&self, layout: Layout, key: BlockKey, hash: EngineHash) {
        let [young, old] = &mut *self.hashes.lock();
        // Engines evict in order of use, so one full generation covers all that they hold.
        if young.len() >= self.hello.engine_blocks {
            *old = std::mem::take(young);
        }
        young.insert((layout, key), hash);
    }

    pub fn offer(&self, request: String, first: usize, slots: Vec<Slot>) {
        self.lease(Lease { slots, exported: None }, |lease, slots| ToEngine::Offer {
            request,
            lease,
            first,
            slots,
        });
    }

    pub fn saved(&self, request: String) {
        _ = self.outbox.send(ToEngine::Saved { request });
    }

    /// Blocks until the engine has copied out as many leading blocks of `keys` as it holds. An idle
    /// engine is woken at `wake_at`.
    pub fn export(
        &self,
        (layout, keys): (Layout, &[BlockKey]),
        mut wake_at: Instant,
        deadline: Instant,
    ) -> Vec<Slot> {
        let mut hashes: Vec<_> = {
            let known = self.hashes.lock();
            let hash = |&key| known.iter().find_map(|it| it.get(&(layout, key))).cloned();
            keys.iter().map_while(hash).collect()
        };
        let slots = self.staging.take(hashes.len(), halfway_to(deadline));
        if slots.is_empty() {
            return slots;
        }
        hashes.truncate(slots.len());
        let (sender, exported) = flume::bounded(1);
        let lease = Lease { slots, exported: Some(sender) };
        self.lease(lease, |lease, slots| ToEngine::Export { lease, hashes, slots });
        while wake_at < deadline {
            match exported.recv_deadline(wake_at) {
                Err(flume::RecvTimeoutError::Timeout) => self.needs_step.notify_one(),
                outcome => return outcome.unwrap_or_default(),
            }
            wake_at = Instant::now() + WAKE_INTERVAL;
        }
        Vec::new()
    }

    fn lease(&self, lease: Lease, message: impl FnOnce(u64, Vec<usize>) -> ToEngine) {
        let id = self.last_lease.fetch_add(1, Relaxed);
        let message = message(id, lease.slots.iter().map(|slot| slot.index).collect());
        if let Some(leases) = &mut *self.leases.lock() {
            leases.insert(id, lease);
            _ = self.outbox.send(message);
        }
    }

    pub fn end_lease(&self, id: u64, filled: usize) {
        let lease = self.leases.lock().as_mut().and_then(|leases| leases.remove(&id));
        if let Some(Lease { mut slots, exported: Some(exported) }) = lease {
            slots.truncate(filled);
            _ = exported.send(slots);
        }
    }

    pub fn owes_export(&self) -> bool {
        let leases = self.leases.lock();
        leases.iter().flatten().any(|(_, lease)| lease.exported.is_some())
    }

    /// The engine may still be copying under its leases, so their slots must not be used again.
    pub fn close(&self) {
        self.staging.close();
        self.leases.lock().take();
    }
}

#[cfg(test)]
mod tests {
    use std::fs::File;

    use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, memfd_create};
    use serde_json::{from_value, json};

    use super::*;

    /// A plug-in with two slots, which holds the one block that is returned.
    fn plugin() -> (Plugin, mpsc::UnboundedReceiver<ToEngine>, Layout, [BlockKey; 1]) {
        let memory = File::from(memfd_create("test", MemfdFlags::ALLOW_SEALING).unwrap());
        memory.set_len(200).unwrap();
        assert!(Staging::map(&memory, 2, 100).is_err(), "it could still be cut short");
        fcntl_add_seals(&memory, SealFlags::SHRINK).unwrap();
        assert!(Staging::map(&memory, 3, 100).is_err());
        let hello = json!({"protocol": 1, "identity": "", "block_tokens": 16, "block_bytes": 100,
            "slots": 2, "engine_blocks": 8});
        let (staging, (outbox, sent)) =
            (Staging::map(&memory, 2, 100).unwrap(), mpsc::unbounded_channel());
        let plugin = Plugin::new(from_value(hello).unwrap(), None, staging, outbox);
        let (layout, key) = (plugin.layout("").unwrap(), BlockKey([1; 16]));
        plugin.remember(layout, key, from_value(json!("ab")).unwrap());
        (plugin, sent, layout, [key])
    }

    #[test]
    fn a_slot_is_not_used_again_while_a_late_engine_may_yet_write_to_it() {
        let ((plugin, mut sent, layout, keys), now) = (plugin(), Instant::now());
        assert!(plugin.export((layout, &keys), now, now).is_empty());
        let Ok(ToEngine::Export { lease, slots, .. }) = sent.try_recv() else { panic!() };
        let others = plugin.staging.take(2, now);
        assert!(matches!(&others[..], [other] if [other.index] != slots[..]));
        plugin.end_lease(lease, 1);
        assert_eq!(plugin.staging.take(2, now).len(), 1);
    }

    #[test]
    fn no_slot_is_given_out_once_the_link_has_ended() {
        let ((plugin, ..), now) = (plugin(), Instant::now());
        plugin.offer("request".into(), 0, plugin.staging.take(2, now));
        plugin.close();
        assert_eq!((plugin.staging.in_use(), plugin.staging.take(1, now).len()), (0, 0));
    }

    #[test]
    fn a_block_is_not_exported_for_another_adapter() {
        let ((plugin, mut sent, _, keys), now) = (plugin(), Instant::now());
        assert!(plugin.export((plugin.layout("tuned").unwrap(), &keys), now, now).is_empty());
        assert!(sent.try_recv().is_err());
    }
}
