//! A plug-in that is connected: the slots that are leased to it, and the blocks that it can export.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use parking_lot::Mutex;
use quillpath_core::BlockKey;
use quillpath_core::chain::{Chain, Layout, UnsupportedLayout};
use tokio::sync::{Notify, mpsc};

use super::protocol::{EngineHash, Hello, ToEngine};
use super::staging::{Slot, Staging};
use crate::transfer::{Speed, halfway_to};

/// How often an engine that owes an export is woken.
const WAKE_INTERVAL: Duration = Duration::from_millis(20);

pub struct Plugin {
    pub hello: Hello,
    pub layout: Layout,
    /// The name that releases up to 0.2.0 give the same blocks, if that is another.
    pub former_layout: Option<Layout>,
    pub staging: Arc<Staging>,
    /// The requests that the engine has open. It takes steps for as long as there are any.
    pub requests: AtomicUsize,
    /// An export is waiting for a step.
    pub needs_step: Notify,
    /// Each message answers one of the engine's or holds slots, which bounds their number.
    outbox: mpsc::UnboundedSender<ToEngine>,
    last_lease: AtomicU64,
    copies: Speed,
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
        version: Option<&str>,
        staging: Arc<Staging>,
        outbox: mpsc::UnboundedSender<ToEngine>,
    ) -> Result<Self, UnsupportedLayout> {
        let Hello { identity, lasting_identity, weights, block_tokens, block_bytes, .. } = &hello;
        let layout_of = |identity: &String| {
            // Another number here would put every stored block out of reach.
            let identity = serde_json::json!([2, identity, weights, version]).to_string();
            Layout::new(identity.as_bytes(), *block_tokens, *block_bytes)
        };
        let layout = layout_of(lasting_identity.as_ref().unwrap_or(identity))?;
        let former_layout = Some(layout_of(identity)?).filter(|&it| it != layout);
        let (requests, needs_step, last_lease, copies, hashes) = Default::default();
        let leases = Mutex::new(Some(HashMap::default()));
        Ok(Self {
            hello,
            layout,
            former_layout,
            staging,
            requests,
            needs_step,
            outbox,
            last_lease,
            copies,
            leases,
            hashes,
        })
    }

    /// Lets peers ask for these blocks, which the engine has just used.
    pub fn remember(&self, chain: &Chain, hashes: &[EngineHash]) {
        let [young, old] = &mut *self.hashes.lock();
        for (&key, hash) in chain.keys.iter().zip(hashes) {
            // Engines evict in order of use, so one full generation covers all that is not in use.
            if young.len() >= self.hello.engine_blocks {
                *old = std::mem::take(young);
            }
            young.entry((chain.layout, key)).or_insert_with(|| hash.clone());
        }
    }

    /// The engine's hashes of as many leading `keys` as are remembered.
    pub fn hashes_of(&self, layout: Layout, keys: &[BlockKey]) -> Vec<EngineHash> {
        let layout = if Some(layout) == self.former_layout { self.layout } else { layout };
        let known = self.hashes.lock();
        let hash = |&key| known.iter().find_map(|it| it.get(&(layout, key))).cloned();
        keys.iter().map_while(hash).collect()
    }

    pub fn end_load(&self, request: String, first: usize) {
        let (group, more) = (0, false);
        let offer = |lease, slots| ToEngine::Offer { request, lease, group, first, slots, more };
        self.lease(Lease { slots: Vec::new(), exported: None }, offer);
    }

    pub fn offer(&self, request: String, (group, first): (usize, usize), slots: Vec<Slot>) {
        let offer =
            |lease, slots| ToEngine::Offer { request, lease, group, first, slots, more: true };
        self.lease(Lease { slots, exported: None }, offer);
    }

    /// The bytes a second at which the engine has lately copied blocks in.
    pub fn copy_speed(&self) -> Option<f64> {
        self.copies.get()
    }

    pub fn time_to_copy(&self, blocks: usize) -> Duration {
        let bytes = (blocks * self.hello.block_bytes) as f64;
        let seconds = self.copy_speed().map_or(0.0, |speed| bytes / speed);
        Duration::try_from_secs_f64(seconds).unwrap_or_default()
    }

    pub fn saved(&self, request: String) {
        _ = self.outbox.send(ToEngine::Saved { request });
    }

    /// Blocks until the engine has copied out as many leading blocks of these as it holds. An idle
    /// engine is woken at `wake_at`.
    pub fn export(
        &self,
        (hashes, group): (&[EngineHash], usize),
        mut wake_at: Instant,
        deadline: Instant,
    ) -> Vec<Slot> {
        let slots = self.staging.take(hashes.len(), halfway_to(deadline));
        if slots.is_empty() {
            return slots;
        }
        let hashes = hashes[..slots.len()].to_vec();
        let (sender, exported) = flume::bounded(1);
        let lease = Lease { slots, exported: Some(sender) };
        self.lease(lease, |lease, slots| ToEngine::Export { lease, group, hashes, slots });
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

    pub fn end_lease(&self, id: u64, copied: usize, took: Option<Duration>) {
        let lease = self.leases.lock().as_mut().and_then(|leases| leases.remove(&id));
        if let Some(Lease { mut slots, exported: Some(exported) }) = lease {
            slots.truncate(copied);
            _ = exported.send(slots);
        } else if let Some((lease, took)) = lease.zip(took) {
            self.copies.note(lease.slots.len() * self.hello.block_bytes, took);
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

    use quillpath_core::wire::Label;
    use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, memfd_create};
    use serde_json::{from_value, json};

    use super::*;

    fn plugin(slots: usize) -> (Plugin, mpsc::UnboundedReceiver<ToEngine>) {
        let memory = File::from(memfd_create("test", MemfdFlags::ALLOW_SEALING).unwrap());
        memory.set_len(slots as u64 * 100).unwrap();
        assert!(Staging::map(&memory, slots, 100).is_err(), "it could still be cut short");
        fcntl_add_seals(&memory, SealFlags::SHRINK).unwrap();
        assert!(Staging::map(&memory, slots + 1, 100).is_err());
        let hello = json!({"protocol": 3, "identity": "", "weights": "", "block_tokens": 16, "block_bytes": 100,
            "slots": slots, "engine_blocks": 8});
        let (staging, (outbox, sent)) =
            (Staging::map(&memory, slots, 100).unwrap(), mpsc::unbounded_channel());
        (Plugin::new(from_value(hello).unwrap(), None, staging, outbox).unwrap(), sent)
    }

    fn one_hash() -> [EngineHash; 1] {
        [from_value(json!("ab")).unwrap()]
    }

    #[test]
    fn a_slot_is_not_used_again_while_a_late_engine_may_yet_write_to_it() {
        let ((plugin, mut sent), now) = (plugin(2), Instant::now());
        assert!(plugin.export((&one_hash(), 0), now, now).is_empty());
        let Ok(ToEngine::Export { lease, slots, .. }) = sent.try_recv() else { panic!() };
        let others = plugin.staging.take(2, now);
        assert!(matches!(&others[..], [other] if [other.index] != slots[..]));
        plugin.end_lease(lease, 1, None);
        assert_eq!(plugin.staging.take(2, now).len(), 1);
    }

    #[test]
    fn no_slot_is_given_out_once_the_link_has_ended() {
        let ((plugin, _), now) = (plugin(2), Instant::now());
        plugin.offer("request".into(), (0, 0), plugin.staging.take(2, now));
        plugin.close();
        assert_eq!((plugin.staging.in_use(), plugin.staging.take(1, now).len()), (0, 0));
    }

    #[test]
    fn loads_leave_slots_for_the_save_that_they_may_be_waiting_for() {
        let ((plugin, _), now) = (plugin(16), Instant::now());
        let loads = [10, 10, 10].map(|blocks| plugin.staging.take_for_load(blocks, now));
        assert_eq!(loads.each_ref().map(Vec::len), [10, 4, 0]);
        assert_eq!(plugin.staging.take(10, now).len(), 2);
    }

    #[test]
    fn a_block_is_not_lent_under_the_name_that_an_earlier_release_gave_it() {
        let (plugin, _) = plugin(2);
        let base = plugin.layout;
        // An earlier release's identity, and today's without the plug-in's version.
        let others = [r#"["","",null,""]"#, r#"["","",null]"#];
        let [old, bare] = others.map(|it| Layout::new(it.as_bytes(), 16, 100).unwrap());
        let (label, keys) = (Label { owner: None, reused: false }, vec![BlockKey([1; 16])]);
        plugin.remember(
            &Chain { keys: keys.clone(), ..Chain::of_prompt(base, label, &[]) },
            &one_hash(),
        );
        assert_eq!([base, old, bare].map(|it| plugin.hashes_of(it, &keys).len()), [1, 0, 0]);
    }

    #[tokio::test]
    async fn a_scrub_zeroes_every_used_slot_once_the_engine_has_let_go_of_it() {
        let ((plugin, _sent), now) = (plugin(3), Instant::now());
        let mut slots = plugin.staging.take(3, now);
        slots.iter_mut().for_each(|slot| slot.bytes_mut().fill(7));
        slots.truncate(1);
        plugin.staging.scrub();
        assert!(plugin.staging.is_scrubbing() && slots[0].bytes() == [7; 100]);
        drop(slots);
        while plugin.staging.is_scrubbing() {
            tokio::task::yield_now().await;
        }
        let slots = plugin.staging.take(3, now);
        assert!(slots.len() == 3 && slots.iter().all(|slot| slot.bytes() == [0; 100]));
    }
}
