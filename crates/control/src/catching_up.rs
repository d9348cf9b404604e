//! When a router that has started knows every command that was confirmed before.

use std::fmt;
use std::sync::Arc;

use quillpath_core::ledger::{Ledger, Member, Witness};
use quillpath_core::stamp::DiskRole;

use crate::Seat;

#[derive(Debug, PartialEq)]
pub enum Awaited {
    /// No node has given it any ledger.
    Ledger,
    /// The word of any one of these members.
    AnyOf(Vec<Arc<str>>),
}

impl fmt::Display for Awaited {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Ledger => out.write_str(
                "it has no ledger, and no node of its cluster has brought one. Start those nodes, \
                 or give it --join. If the cluster is new, or every copy is lost, stop it and run \
                 `quillpath init` with its --data and --cluster-id",
            ),
            Self::AnyOf(members) => write!(
                out,
                "it may have missed a command, and waits to hear from one of {}. If they are all \
                 gone for good, run `quillpath node forget` at this router for each",
                members.join(", ")
            ),
        }
    }
}

pub struct CatchingUp {
    /// What its folder held.
    own: Witness,
    is_copy: bool,
    /// Those whose ledgers have been merged.
    heard: Vec<Witness>,
}

impl CatchingUp {
    pub fn new(seat: &Seat, folder: &Ledger) -> Self {
        let own = folder.witness(DiskRole::Router, &seat.disk);
        Self { own, is_copy: false, heard: Vec::new() }
    }

    /// Its folder is a copy, so its disk may since have confirmed commands that it lacks.
    pub fn doubt_folder(&mut self) {
        self.is_copy = true;
    }

    /// What this router tells others until it has caught up.
    pub fn witness(&self) -> Witness {
        Witness { listed_at: self.own.listed_at.filter(|_| !self.is_copy), ..self.own.clone() }
    }

    /// Call it once that node's ledger has been merged.
    pub fn heard(&mut self, witness: Witness) {
        self.heard.retain(|it| it.disk != witness.disk);
        self.heard.extend(Some(witness).filter(|it| it.disk != self.own.disk));
    }

    /// `None` once the router may serve. Its own folder may be a backup that does not show it, so
    /// that is never enough while another member is listed, however long that is silent.
    pub fn awaited(&self, seat: &Seat, ledger: &Ledger) -> Option<Awaited> {
        if ledger.nonce().is_none() {
            return Some(Awaited::Ledger);
        }
        let disks = &ledger.members.disks;
        let is_current = |it: &Witness| disks.is_current(&seat.here, it);
        let witnesses = || self.heard.iter().chain([&self.own]);
        let members = || disks.listed().filter(|it| seat.here.has(it));
        let runs = |member: &Member| {
            witnesses().any(|it| it.role == member.role && it.disk.node == member.node)
        };
        // If a whole cluster has been moved, only copies can speak, or nodes with empty folders.
        if self.heard.iter().any(is_current) || is_current(&self.own) && members().all(runs) {
            return None;
        }
        // A router's former disk will not speak, and has nothing that its workers lack.
        let has_spoken = |member: &Member| match member.role {
            DiskRole::Router => runs(member),
            DiskRole::Store => witnesses().any(|it| member.disk().as_ref() == Some(&it.disk)),
        };
        let silent = members().filter(|it| !has_spoken(it));
        let silent = Vec::from_iter(silent.map(|it| disks.label(it)));
        (!silent.is_empty()).then_some(Awaited::AnyOf(silent))
    }
}
