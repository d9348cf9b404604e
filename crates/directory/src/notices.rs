//! What routers tell each other on their trunks: coverage, traffic, summaries and ledgers' fingerprints.
//!
//! Each notice replaces the last of its kind. It is encoded once for all routers, and leaves with
//! their next write, so one that is slow or new gets only the latest.

use std::mem::{Discriminant, discriminant};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashMap;
use futures_util::future::join_all;
use quillpath_core::Time;
use quillpath_core::ledger::Fingerprint;
use quillpath_core::wire::{Coverage, FromRouter, Traffic};
use tokio::time::timeout;

use super::Directory;
use quillpath_node::clock;
use quillpath_node::link::{Frame, Sender};

/// A router's word stands for this long after its trunk was last heard.
const SILENCE: Duration = Duration::from_secs(2);
const UNREAD_SUMMARIES: usize = 2048;
const FAREWELL_TIME: Duration = Duration::from_millis(500);

/// By the models' names.
type AllTraffic = Arc<[(String, Traffic)]>;

struct Notice {
    edition: u64,
    message: FromRouter,
    frame: Frame<FromRouter>,
}

/// This router's notices.
#[derive(Default)]
pub struct Board {
    notices: HashMap<Discriminant<FromRouter>, Notice>,
    edition: u64,
}

impl Board {
    /// Returns whether it is news.
    pub fn post(&mut self, message: FromRouter) -> bool {
        let kind = discriminant(&message);
        if self.notices.get(&kind).is_some_and(|old| old.message == message) {
            return false;
        }
        let Ok(frame) = Frame::new(&message) else { return false };
        self.edition += 1;
        self.notices.insert(kind, Notice { edition: self.edition, message, frame });
        true
    }

    /// Sends what is newer than the edition that a router was `told`.
    pub fn tell(&self, router: &Sender<FromRouter>, told: &mut u64) {
        let news = self.notices.values().filter(|it| it.edition > *told);
        news.for_each(|it| _ = router.send_frame(&it.frame));
        *told = self.edition;
    }
}

/// The other routers' notices.
#[derive(Default)]
pub struct Heard {
    routers: HashMap<Arc<str>, Word>,
    summaries: Vec<Bytes>,
}

#[derive(Default)]
struct Word {
    heard: Time,
    coverage: Option<Coverage>,
    traffic: AllTraffic,
    ledger: Option<Fingerprint>,
}

impl Word {
    fn stands(&self) -> bool {
        clock::now() - self.heard < SILENCE
    }
}

impl Directory {
    /// Takes a message from the trunk to another router. Any shows that its notices still stand.
    pub(super) fn hear(&self, router: &Arc<str>, message: &FromRouter) {
        let Heard { routers, summaries } = &mut *self.heard.lock();
        let word = routers.entry(router.clone()).or_default();
        word.heard = clock::now();
        match message {
            FromRouter::Coverage(coverage) => word.coverage = Some(*coverage),
            FromRouter::Traffic(traffic) => word.traffic = traffic[..].into(),
            FromRouter::Fingerprint(ledger) => word.ledger = Some(*ledger),
            FromRouter::Summary(json) if summaries.len() < UNREAD_SUMMARIES => {
                summaries.push(json.clone())
            }
            _ => {}
        }
        self.peers.heard(router, word.coverage);
    }

    /// The trunk to another router has closed.
    pub(super) fn lose(&self, router: &str) {
        self.heard.lock().routers.remove(router);
        self.peers.lose(router);
    }

    /// Whether that router is heard, and has the same ledger as this one.
    pub(super) fn agrees_with(&self, router: &str) -> bool {
        let ours = Some(self.ledger.fingerprinted().1);
        self.heard.lock().routers.get(router).is_some_and(|it| it.stands() && it.ledger == ours)
    }

    /// Tells the other routers of this one's traffic for each model, and gives what each last told.
    pub fn exchange_traffic(&self, own: Vec<(String, Traffic)>) -> Vec<AllTraffic> {
        self.trunks.post_promptly(FromRouter::Traffic(own));
        let heard = self.heard.lock();
        heard.routers.values().filter(|it| it.stands()).map(|it| it.traffic.clone()).collect()
    }

    /// Tells the other routers this one's figures for operators, as JSON.
    pub fn share_summary(&self, json: Bytes) {
        self.trunks.post(FromRouter::Summary(json));
    }

    /// Those that other routers have sent since the last call.
    pub fn take_summaries(&self) -> Vec<Bytes> {
        std::mem::take(&mut self.heard.lock().summaries)
    }

    /// Gives the last notices a moment to be sent.
    pub async fn say_farewell(&self) {
        let routers = self.trunks.flush_now();
        _ = timeout(FAREWELL_TIME, join_all(routers.iter().map(|it| it.drain_to(0)))).await;
    }
}
