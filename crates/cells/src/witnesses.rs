//! Finds out whether a request's engines have outlived the router that gave it to them.

use std::future::ready;
use std::sync::Arc;

use futures_util::StreamExt;
use futures_util::stream::select_all;
use quillpath_core::Time;
use quillpath_core::wire::{CallId, FromCell, Incarnation, ReplyPart};
use quillpath_directory::WorkerLink;
use quillpath_node::clock;
use tokio::sync::watch;
use tokio::time::timeout;

use crate::link::Link;
use crate::replying::Caller;
use crate::{Cells, SILENCE};

/// So many of a cell's routers are asked at once.
const WITNESSES: usize = 3;

#[derive(Clone)]
pub struct SoundBridge {
    pub link: WorkerLink,
    /// When the latest ping that it has answered was sent.
    pub answered: watch::Receiver<Time>,
}

impl Cells {
    /// Whether a router of that `cell` still has all these `bridges`, with their engines up.
    pub async fn are_alive(&self, cell: &Arc<str>, bridges: &[Incarnation]) -> bool {
        let route = self.view.read().routes.get(cell).map(|it| it.links.clone());
        let mut links = route.unwrap_or_default();
        fastrand::shuffle(&mut links);
        let ask = |link: &Arc<Link>| {
            link.inquire(cell, bridges)
                .filter(|it| ready(*it != ReplyPart::InDoubt))
                .take(1)
                .boxed()
        };
        let replies = select_all(links.iter().take(WITNESSES).map(ask));
        timeout(SILENCE / 2, replies.any(|it| ready(it == ReplyPart::Alive))).await == Ok(true)
    }

    /// Whether some router would take a request to that other `cell`.
    pub fn has_route(&self, cell: &str) -> bool {
        self.view.read().routes.contains_key(cell)
    }

    /// Pings them, since a bridge that has frozen keeps its link and its last report.
    async fn hears_from(&self, bridges: &[Incarnation]) -> bool {
        for bridge in bridges {
            let (bridge, now) =
                (self.state.lock().sound_bridges.get(bridge).cloned(), clock::now());
            let Some(SoundBridge { link, mut answered }) = bridge else { return false };
            if link.ping(now).is_err() || answered.wait_for(|&sent| sent >= now).await.is_err() {
                return false;
            }
        }
        true
    }

    pub(crate) async fn testify(
        self: Arc<Self>,
        (caller, id): (Arc<Caller>, CallId),
        cell: Arc<str>,
        bridges: Vec<Incarnation>,
    ) {
        let are_alive = if cell == self.me.cell {
            self.is_informed() && timeout(SILENCE / 2, self.hears_from(&bridges)).await == Ok(true)
        } else {
            self.reaches(&cell) && self.are_alive(&cell, &bridges).await
        };
        caller.send(FromCell::Reply(
            id,
            if are_alive { ReplyPart::Alive } else { ReplyPart::Failed },
        ));
    }
}
