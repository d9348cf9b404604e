//! The cells and disks that must confirm an operator's command, even while they are down.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::disks::{Disks, Here};
use super::keepers::Keeper;
use super::roster::Roster;
use super::table::{self, Entry, Table};
use super::{Ledger, after};

/// What stands for the cell of a router without `--cell`.
pub const NO_CELL: &str = "";

/// The later one wins. Whatever runs is listed again as soon as it is seen to be struck off.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Enrolment {
    edition: u64,
    is_listed: bool,
}

impl Entry for Enrolment {
    fn merge(&mut self, other: &Self) {
        if other > self {
            self.clone_from(other);
        }
    }
}

impl Enrolment {
    fn set(&mut self, is_listed: bool, unix_time: Duration) {
        (self.edition, self.is_listed) = (after(self.edition, unix_time), is_listed);
    }
}

/// An operator's last word on a cell. The later one wins.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Order {
    edition: u64,
    /// `None` once a drained cell is forgotten. That neither drains a namesake nor fills the cell.
    is_drain: Option<bool>,
}

impl Entry for Order {
    fn merge(&mut self, other: &Self) {
        if other > self {
            self.clone_from(other);
        }
    }
}

impl Order {
    fn set(&mut self, is_drain: Option<bool>, unix_time: Duration) {
        *self = Self { edition: after(self.edition, unix_time), is_drain };
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    cells: Table<Enrolment>,
    /// The cells and [workers](super::Drainee) that an operator has drained or filled.
    drained: Table<Order>,
    pub disks: Disks,
    pub(super) keepers: Roster<Keeper>,
}

impl Membership {
    pub(super) fn merge(&mut self, other: &Self) {
        table::merge(&mut self.cells, &other.cells);
        table::merge(&mut self.drained, &other.drained);
        self.disks.merge(&other.disks);
        self.keepers.merge(&other.keepers);
    }

    pub(super) fn news_for(&self, known: &Self) -> Self {
        Self {
            cells: table::news(&self.cells, &known.cells),
            drained: table::news(&self.drained, &known.drained),
            disks: self.disks.news_for(&known.disks),
            keepers: self.keepers.news_for(&known.keepers),
        }
    }

    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    pub fn cells(&self) -> impl Iterator<Item = &Arc<str>> {
        self.cells.iter().filter(|it| it.1.is_listed).map(|it| it.0)
    }

    /// `None` if it has never been listed.
    pub fn lists_cell(&self, cell: &str) -> Option<bool> {
        self.cells.get(cell).map(|it| it.is_listed)
    }

    /// The date of the last order to drain or fill a cell, and whether it was to drain.
    pub fn order_to(&self, cell: &str) -> Option<(u64, bool)> {
        self.drained.get(cell).and_then(|it| Some((it.edition, it.is_drain?)))
    }

    /// The date under which to record the order that a cell has followed since `date`, if that
    /// reverses the last one. No order is as good as a fill.
    pub fn missing_order(&self, cell: &str, date: u64, is_drain: bool) -> Option<u64> {
        let last = self.drained.get(cell).cloned().unwrap_or_default();
        match last.is_drain {
            None => is_drain.then_some(date.max(last.edition)),
            Some(was_drain) => (was_drain != is_drain && last.edition < date).then_some(date),
        }
    }

    pub fn order(&mut self, cell: &str, is_drain: bool, unix_time: Duration) {
        self.drained.entry(cell.into()).or_default().set(Some(is_drain), unix_time);
    }

    pub fn list_cell(&mut self, cell: &str, unix_time: Duration) {
        self.cells.entry(cell.into()).or_default().set(true, unix_time);
    }

    /// If this cluster is only now becoming a cell, gives that the engines which have none.
    pub fn bring_engines_into(&mut self, here: &Here) {
        if *here.cell != *NO_CELL && self.disks.cell_of_cluster(here.cluster) == NO_CELL {
            let engines = Vec::from_iter(self.unplaced_keepers().map(|it| it.0));
            engines.into_iter().for_each(|it| self.place_keeper(it, &here.cell));
        }
    }

    /// With all of its nodes.
    pub fn strike_cell(&mut self, cell: &str, unix_time: Duration) {
        self.cells.entry(cell.into()).or_default().set(false, unix_time);
        if let Some(order) = self.drained.get_mut(cell).filter(|it| it.is_drain != Some(false)) {
            // A drain that returns takes this date, and must yield to any fill that has followed it.
            order.set(None, Duration::ZERO);
        }
        self.strike_keepers_of(cell, unix_time);
        self.disks.strike_cell(cell);
    }
}

impl From<Membership> for Ledger {
    fn from(members: Membership) -> Self {
        Self { members, ..Self::default() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_forgotten_drain_that_returns_yields_to_a_fill_or_a_forgetting_that_it_missed() {
        let at = Duration::from_millis;
        let mut forgotten = Membership::default();
        forgotten.order("b", true, at(1_000));
        let mut filled = forgotten.clone();
        filled.order("b", false, at(2_000));
        forgotten.strike_cell("b", at(3_000));
        let mut returned = Membership::default();
        returned.order("b", true, at(forgotten.missing_order("b", 1_000, true).unwrap()));
        let is_drained_beside = |other: &Membership| {
            let mut both = returned.clone();
            both.merge(other);
            both.order_to("b").map(|it| it.1)
        };
        assert_eq!([&forgotten, &filled].map(is_drained_beside), [Some(true), Some(false)]);
        forgotten.strike_cell("b", at(4_000));
        assert_eq!(is_drained_beside(&forgotten), None);
    }
}
