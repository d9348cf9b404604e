//! What a directory needs of other cells, whose routers are not among its own.

use std::sync::Arc;

use anyhow::{Result, bail};
use futures_util::future::BoxFuture;
use quillpath_core::ledger::Here;
use quillpath_core::stamp::ClusterId;
use quillpath_core::wire::{FromRouter, ToCell, ToRouter};

use super::Directory;
use quillpath_node::link::{Receiver, Sender};

pub trait OtherCells: Send + Sync {
    /// Serves a link whose first message was `hello`.
    fn answer(
        self: Arc<Self>,
        hello: ToCell,
        link: (Sender<FromRouter>, Receiver<ToRouter>),
    ) -> BoxFuture<'static, ()>;

    fn own(&self) -> Arc<str>;

    /// Every cell that this router knows by name, with its own.
    fn names(&self) -> Vec<Arc<str>>;

    /// Each other one's name and routers, whether or not they answer.
    fn routers(&self) -> Vec<(Arc<str>, Vec<Arc<str>>)>;
}

impl Directory {
    /// Call it before [`start`](Self::start).
    pub fn belong_to(&self, cells: Arc<dyn OtherCells>) {
        self.cells.get_or_init(|| cells);
    }

    /// Whether a link from this other cluster may begin with this message.
    pub(super) fn takes_from(&self, cluster: ClusterId, first: &ToRouter) -> bool {
        match first {
            // Another cell's ledger has none of this one's models, and must not pass for its own.
            ToRouter::Cell(_) => self.has_caught_up(),
            ToRouter::Purge(_) | ToRouter::Inquiry(_) | ToRouter::Leftovers => {
                self.has_caught_up() && self.ledger.get().members.disks.knows(cluster)
            }
            _ => false,
        }
    }

    /// Refuses a router that says it is of `cell`, unless one name stands for one cluster. It may be
    /// of a `foreign` cluster, or else is of this one.
    pub fn check_cell(&self, cell: &str, foreign: Option<ClusterId>) -> Result<()> {
        let Some((seat, purging)) = self.seat().zip(self.purging.get()) else { return Ok(()) };
        let Here { cluster: ours, cell: own } = seat.here;
        let theirs = foreign.unwrap_or(ours);
        if (theirs == ours) != (*own == *cell) {
            let who = format!("routers with --cell {cell} and the id {theirs}");
            purging.network.rivals().note(who);
            bail!(
                "one router has --cell {own} and the id {ours}, and the other has --cell {cell} and \
                 {theirs}. Give each cell its own name and its own --cluster-id"
            );
        }
        if let Some(known) =
            foreign.and_then(|it| self.ledger.get().members.disks.rival_for(cell, it))
        {
            bail!(
                "{} {known}, and not {theirs}. If the first is gone for good, run `quillpath cell \
                 forget {cell}` in another cell",
                name_is_taken(cell)
            );
        }
        Ok(())
    }

    /// Takes the `reason` for which another cell has turned this router away. If its name is taken,
    /// it has had an earlier life, whose commands only the other cells remember.
    pub fn hear_refusal(&self, reason: &str) {
        let (Some(seat), ledger) = (self.seat(), self.ledger.get()) else { return };
        let has_met_no_cell = ledger.members.disks.listed().all(|it| seat.here.has(it));
        if has_met_no_cell && reason.starts_with(&name_is_taken(&seat.here.cell)) {
            self.hearing.set_refusal(Some(reason.into()));
        }
    }

    /// Call it once another cell's ledger has been merged.
    pub fn hear_welcome(&self) {
        self.hearing.set_refusal(None);
    }

    /// A sentence for each kind of node that takes this cluster for another.
    pub fn rivalries(&self) -> Vec<String> {
        let say = |who| {
            format!(
                "There are {who}, which have this cluster's secret and are turned away. Purges and \
                 removals fail until they are stopped, or each cell has one --cluster-id of its own."
            )
        };
        self.rivals().into_iter().map(say).collect()
    }

    /// Another cell's nodes are none. They may dial an address that was once their own router's, and
    /// a command awaits their cell anyway.
    pub(super) fn rivals(&self) -> Vec<Arc<str>> {
        let Some(purging) = self.purging.get() else { return Vec::new() };
        let (ledger, own) = (self.ledger.get(), self.cell());
        let disks = &ledger.members.disks;
        purging.network.rivals().all_but(|cluster| {
            let there = Here { cluster, cell: own.clone() };
            let mut members = disks.listed().filter(|it| it.disk().is_some() && there.has(it));
            members.any(|it| disks.cell_of(it) != &*own)
        })
    }
}

/// How that refusal begins. Routers of other releases send it and read it too.
fn name_is_taken(cell: &str) -> String {
    format!("the cell {cell} is the cluster")
}
