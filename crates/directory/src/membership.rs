//! Keeps the ledger's list of those who must confirm a command.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::future::{join_all, join3};
use quillpath_control::Seat;
use quillpath_core::ledger::{Here, Ledger, NO_CELL};
use quillpath_core::wire::ToRouter;
use tokio::time::timeout;
use tracing::warn;

use super::Directory;
use super::members::{Members, Node};
use super::names::CONFIRMATION_TIME;
use super::purging::{Purging, confirmations_of};
use quillpath_node::clock;
use quillpath_node::ledger::unix_time;
use quillpath_node::link::Network;

/// How long a router that stops waits for others to hear of that.
const SIGNING_OFF: Duration = Duration::from_millis(500);

impl Directory {
    pub(super) fn cell(&self) -> Arc<str> {
        self.cells.get().map_or(NO_CELL.into(), |it| it.own())
    }

    /// `None` for a directory without a folder, which takes no commands.
    pub(super) fn seat(&self) -> Option<Seat> {
        let Purging { cluster, disk, network, .. } = self.purging.get()?;
        let here = Here { cluster: *cluster, cell: self.cell() };
        Some(Seat { here, disk: disk.clone(), address: network.advertised() })
    }

    pub(super) fn enrol_self(&self) {
        self.seat().inspect(|seat| self.ledger.change(|it| seat.take(it, unix_time())));
    }

    /// Call it before the store is given any of the ledger.
    pub(super) fn enrol_newcomer(&self, node: &mut Node, had_ledger: bool) {
        node.recognise_disk(&self.ledger.get());
        self.enrol_store(node, had_ledger);
    }

    fn enrol_store(&self, store: &Node, had_ledger: bool) {
        if let (Some(seat), Some(disk), Some(folder)) = (self.seat(), &store.disk, &store.folder) {
            let mut ledger = Ledger::from(self.ledger.get().members.clone());
            seat.enrol_store(&mut ledger, disk, had_ledger);
            ledger.members.disks.note_start(disk, folder);
            self.ledger.merge(&ledger);
        }
    }

    /// Lists this router and its live stores again if they have been struck off.
    pub(super) fn enrol(&self, members: &mut Members) {
        let Some(Seat { here, disk, .. }) = self.seat() else { return };
        let ledger = self.ledger.get();
        if !(ledger.members.disks.lists(&disk) || members.is_signing_off) {
            self.enrol_self();
        }
        let unplaced = ledger.members.unplaced_keepers();
        for (engine, name, run) in unplaced.take_while(|_| *here.cell != *NO_CELL) {
            if members.named(name).is_some_and(|(_, it)| Some(it.incarnation) == run) {
                self.ledger.change(|it| it.members.place_keeper(engine, &here.cell));
            }
        }
        for store in members.unlisted_stores(&ledger.members.disks, &self.leases, clock::now()) {
            self.enrol_store(store, false);
        }
    }

    /// Call it once the router has ended its last request. Commands then no longer wait for it,
    /// unless it is its cluster's last.
    pub async fn sign_off(&self) {
        let Some((seat, Purging { network, .. })) = self.seat().zip(self.purging.get()) else {
            return;
        };
        if self.has_caught_up() {
            self.members.lock().is_signing_off = true;
            let heard = self.trade_with_all(network, SIGNING_OFF).await;
            let mut news = Ledger::from(self.ledger.get().members.clone());
            if seat.leave(&mut news, &heard) {
                // Otherwise its folder would still pass for one that has every command.
                match timeout(CONFIRMATION_TIME, self.ledger.merge_once_saved(&news)).await {
                    Ok(()) => self.tell_members(network).await,
                    Err(_) => warn!("this router cannot save that it leaves, so it stays listed"),
                }
            }
        }
        _ = timeout(SIGNING_OFF, self.ledger.saved()).await;
    }

    async fn tell_members(&self, network: &Network) {
        let telling = self.trade_with_all(network, SIGNING_OFF);
        // A trade would give other cells this one's models.
        let news = Ledger::from(self.ledger.get().members.clone()).into();
        let order = ToRouter::Purge(news);
        let abroad = self.cells.get().into_iter().flat_map(|it| it.routers()).flat_map(|it| it.1);
        let ordering = join_all(abroad.map(|it| confirmations_of(network, it, &order)));
        _ = timeout(SIGNING_OFF, join3(telling, ordering, self.confirmations())).await;
    }

    /// Gives up the disks of a store or a router that are gone for good, or the record of an engine
    /// that has been emptied. Its cell is by default this router's.
    pub async fn forget(&self, cell: Option<&str>, name: &str) -> Result<()> {
        let Seat { here, disk, .. } = self.seat().expect("it takes commands");
        let cell = cell.unwrap_or(&here.cell);
        let linked = Vec::from_iter(self.members.lock().iter().flat_map(|it| it.1.disk.clone()));
        let in_use = [linked, vec![disk]].concat();
        let mut was_known = *cell == *here.cell && self.hearing.drop_store(name);
        self.ledger.change(|it| {
            // A bridge lists its engine again if the same run has had a prompt.
            was_known |= it.members.strike_keeper(cell, name, unix_time());
            was_known |= it.members.disks.forget((&here, cell), name, &in_use);
        });
        let is_here = in_use.iter().any(|it| *it.node == *name || it.to_string() == name);
        ensure!(was_known || !is_here, "that node is still linked: stop it first");
        ensure!(was_known, "no store, router or engine named {name:.128?} is listed in that cell");
        self.save_members().await
    }

    pub async fn forget_cell(&self, cell: &str) -> Result<()> {
        self.ledger.change(|it| it.members.strike_cell(cell, unix_time()));
        self.save_members().await
    }

    async fn save_members(&self) -> Result<()> {
        let saving = timeout(CONFIRMATION_TIME, self.ledger.saved()).await;
        ensure!(saving.is_ok(), "it is forgotten, but this router cannot save its ledger");
        Ok(())
    }
}
