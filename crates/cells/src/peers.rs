//! The other routers that this one knows of, in any cell.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use quillpath_core::Time;
use quillpath_core::wire::{CellModel, CellProfile, CellRouter, Course, Pulse};

use crate::link::Link;
use crate::policy::helm;

/// An address that was only learnt is given up after this long, unless it may be its cell's last.
const MOURNING: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Peer {
    /// It is one of `--cell-peers`.
    pub is_given: bool,
    /// Who last answered there, or is said to.
    pub router: Option<CellRouter>,
    pub contact: Option<Contact>,
    /// Why the last dial failed.
    pub failure: Option<String>,
    /// When it was learnt of, or last answered.
    pub seen_at: Time,
    /// All that it knew at this time has been heard, or it was out of reach then.
    pub checked_at: Option<Time>,
}

/// An open link, and what was last heard on it.
pub struct Contact {
    pub link: Arc<Link>,
    pub profile: Arc<CellProfile>,
    pub pulse: Pulse,
    pub heard_at: Time,
}

impl Contact {
    pub fn cell(&self) -> &Arc<str> {
        &self.profile.router.cell
    }

    pub fn course(&self, now: Time) -> Option<Course> {
        self.pulse.course.map(|it| helm::after(it, now - self.heard_at))
    }
}

impl Peer {
    pub fn live(&self) -> Option<&Contact> {
        self.contact.as_ref().filter(|it| !it.link.is_silent())
    }

    pub fn is_in(&self, cell: &str) -> bool {
        self.router.as_ref().is_some_and(|it| *it.cell == *cell)
    }
}

/// By the address that is dialled.
#[derive(Default)]
pub struct Peers(pub BTreeMap<Arc<str>, Peer>);

impl Peers {
    pub fn live(&self) -> impl Iterator<Item = &Contact> + Clone {
        self.0.values().filter_map(Peer::live)
    }

    pub fn learn(&mut self, now: Time, router: &CellRouter) {
        let new = || Peer { seen_at: now, ..Peer::default() };
        let peer = self.0.entry(router.address.clone()).or_insert_with(new);
        peer.router.get_or_insert_with(|| router.clone());
    }

    /// Drops the learnt addresses that are dead, or that a given one stands for.
    pub fn prune(&mut self, now: Time, me: &CellRouter) {
        let given = self.0.values().filter(|it| it.is_given).filter_map(|it| it.router.as_ref());
        let given = foldhash::HashSet::from_iter(given.chain([me]).map(|it| it.address.clone()));
        let alive = self.live().map(Contact::cell).chain([&me.cell]);
        let alive = foldhash::HashSet::from_iter(alive.cloned());
        self.0.retain(|address, peer| {
            let is_spare = peer.router.as_ref().is_none_or(|it| alive.contains(&it.cell));
            let is_dead = peer.failure.is_some() && now - peer.seen_at > MOURNING;
            peer.is_given || !(given.contains(address) || is_spare && is_dead)
        });
    }

    pub fn forget(&mut self, cell: &str) {
        self.0.retain(|_, peer| !peer.is_in(cell) || peer.live().is_some());
    }
}

/// Why a cell with `theirs` would give other answers than one with `ours`.
pub fn misfit(ours: &[CellModel], theirs: &[CellModel]) -> Option<String> {
    theirs.iter().find_map(|CellModel { name, definition, tokenizer, .. }| {
        let own = ours.iter().find(|it| it.name == *name)?;
        if own.definition != *definition {
            let ours = own.definition;
            return Some(format!("its definition of `{name}` is {definition}, and ours is {ours}"));
        }
        let differs = own.tokenizer.zip(*tokenizer).is_some_and(|(ours, theirs)| ours != theirs);
        differs.then(|| format!("its definition of `{name}` has another tokeniser"))
    })
}
