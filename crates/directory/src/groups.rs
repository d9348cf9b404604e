//! Tells the bridges of a group of each other. A router decides nothing for them, and saves nothing.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use quillpath_core::Time;
use quillpath_core::wire::{FromRouter, Mate, ToRouter};
use quillpath_node::clock;
use quillpath_node::link::{Receiver, STALL_LIMIT, Sender};
use tokio::time::timeout;

/// A bridge is listed for so long after it last spoke, which it does four times a second.
const LISTING: Duration = Duration::from_secs(1);

/// A group's name and a bridge's.
type Key = (Arc<str>, Arc<str>);

#[derive(Default)]
pub struct Groups(Mutex<BTreeMap<Key, (Mate, Time)>>);

impl Groups {
    /// Answers each of a bridge's messages with the others of its group.
    pub async fn answer(
        &self,
        (group, mut mate): (Arc<str>, Mate),
        (sender, mut receiver): (Sender<FromRouter>, Receiver<ToRouter>),
    ) {
        let key = (group, mate.name.clone());
        loop {
            let _ = sender.send(&FromRouter::Mates(self.meet(&key, mate, clock::now())));
            match timeout(STALL_LIMIT, receiver.recv()).await {
                Ok(Some(ToRouter::Mate { mate: next, .. })) => mate = next,
                _ => break,
            }
        }
        self.0.lock().remove(&key);
    }

    fn meet(&self, key: &Key, mate: Mate, now: Time) -> Vec<Mate> {
        let mut all = self.0.lock();
        all.insert(key.clone(), (mate, now));
        let group = all.range((key.0.clone(), "".into())..).take_while(|it| it.0.0 == key.0);
        let others = group.filter(|(other, (_, heard))| *other != key && now - *heard < LISTING);
        others.map(|(_, (mate, _))| mate.clone()).collect()
    }
}
