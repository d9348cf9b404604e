//! A bridge's links to the routers, for word of the others in its group.

use crate::timing::ROUND;
use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use parking_lot::Mutex;
use quillpath_core::wire::{FromRouter, Mate, ToRouter};
use quillpath_node::link::Network;
use tokio::net::lookup_host;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

const RESOLVE_INTERVAL: Duration = Duration::from_secs(1);
/// A router that is silent for so long is dialled again.
const PATIENCE: Duration = Duration::from_secs(3);

pub struct Links {
    shared: Arc<Shared>,
    _task: AbortOnDropHandle<()>,
}

struct Shared {
    network: Network,
    group: Arc<str>,
    /// A bridge says nothing until it knows its engines, since it could take none.
    own: watch::Sender<Option<Mate>>,
    heard: Mutex<Option<Vec<Mate>>>,
}

impl Links {
    pub fn new(network: Network, routers: Vec<String>, group: Arc<str>) -> Self {
        let (own, heard) = Default::default();
        let shared = Arc::new(Shared { network, group, own, heard });
        let keeper = shared.clone();
        let task = tokio::spawn(async move {
            join_all(routers.iter().map(|seed| keeper.keep_linked(seed))).await;
        });
        Self { shared, _task: AbortOnDropHandle::new(task) }
    }

    pub fn tell(&self, own: Mate) {
        self.shared.own.send_replace(Some(own));
    }

    /// Those that routers have listed since the last call. It is none if no router has answered.
    pub fn take_heard(&self) -> Option<Vec<Mate>> {
        self.shared.heard.lock().take()
    }
}

impl Shared {
    /// Keeps a link to each address of one entry of `--routers`.
    async fn keep_linked(self: &Arc<Self>, seed: &str) {
        let addresses = Mutex::new(Vec::new());
        let resolve = async {
            loop {
                if let Ok(found) = lookup_host(seed).await {
                    *addresses.lock() = found.collect();
                }
                sleep(RESOLVE_INTERVAL).await;
            }
        };
        let dial = async {
            let (mut linked, mut tasks) = (BTreeSet::new(), JoinSet::new());
            loop {
                while let Some(Ok(ended)) = tasks.try_join_next() {
                    linked.remove(&ended);
                }
                for &address in addresses.lock().iter().filter(|&&it| linked.insert(it)) {
                    tasks.spawn(self.clone().link(address));
                }
                sleep(ROUND / 2).await;
            }
        };
        tokio::join!(resolve, dial);
    }

    /// Runs one link to its end. The engines' own links log why a router cannot be reached.
    async fn link(self: Arc<Self>, router: SocketAddr) -> SocketAddr {
        let (mut own, address) = (self.own.subscribe(), router.to_string());
        _ = own.wait_for(Option::is_some).await;
        let Ok(Ok((sender, mut receiver))) = timeout(PATIENCE, self.network.dial(&address)).await
        else {
            return router;
        };
        let tell = async {
            while let Some(mate) = { own.borrow_and_update().clone() } {
                _ = sender.send(&ToRouter::Mate { group: self.group.clone(), mate });
                _ = own.changed().await;
            }
        };
        let listen = async {
            while let Ok(Some(FromRouter::Mates(mates))) = timeout(PATIENCE, receiver.recv()).await
            {
                self.heard.lock().get_or_insert_default().extend(mates);
            }
        };
        tokio::select! {
            () = tell => {}
            () = listen => {}
        }
        sender.close();
        router
    }
}
