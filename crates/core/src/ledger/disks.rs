//! The routers' and stores' disks, each of which has every command that was confirmed while it was
//! listed. Workers are not listed. They keep nothing, and hear the ledger before a router uses them.

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::table::{self, Entry, Table};
use super::{Ledger, NO_CELL};
use crate::stamp::{ClusterId, DiskId, DiskRole, Pedigree};

/// A disk, under the name of the node that runs on it. A copy that runs under another name is
/// another member, so it does not confirm for its original.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Disk {
    pub node: Arc<str>,
    pub id: DiskId,
}

impl fmt::Display for Disk {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{}:{}", self.node, self.id)
    }
}

/// Where a router last ran.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Post {
    pub cell: Arc<str>,
    pub address: Arc<str>,
    /// In Unix milliseconds.
    pub since: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Home {
    /// With its post, if it is a router's.
    Stamped(ClusterId, DiskId, Option<Post>),
    /// A release without stamps listed the node in this cell, and its disk has not joined since.
    /// If that release knew its folder, only the disk with this id takes its place.
    Unmigrated(Arc<str>, Option<DiskId>),
}

/// Each listing and strike counts the `edition` up, so no clock is asked, and a strike ends only the
/// listings that it knew of. Whatever still runs after it is struck off is listed again.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Member {
    edition: u64,
    is_listed: bool,
    pub role: DiskRole,
    pub node: Arc<str>,
    home: Home,
    /// How many starts of a store routers have seen, and the last one's id. It merges by itself.
    start: Option<(u64, DiskId)>,
}

impl Entry for Member {
    fn merge(&mut self, other: &Self) {
        let start = self.start.max(other.start);
        if other > self {
            self.clone_from(other);
        }
        self.start = start;
    }
}

impl Member {
    pub fn disk(&self) -> Option<Disk> {
        let Home::Stamped(_, id, _) = self.home else { return None };
        Some(Disk { node: self.node.clone(), id })
    }

    fn awaits(&self, disk: &Disk) -> bool {
        let Home::Unmigrated(_, heir) = self.home else { return false };
        self.node == disk.node && heir.is_none_or(|it| it == disk.id)
    }

    pub fn post(&self) -> Option<&Post> {
        if let Home::Stamped(.., post) = &self.home { post.as_ref() } else { None }
    }

    /// What operators know it by, if its node's name is not enough.
    pub fn full_name(&self) -> String {
        match &self.home {
            Home::Stamped(_, id, _) => Disk { node: self.node.clone(), id: *id }.to_string(),
            Home::Unmigrated(cell, heir) => {
                let cell = Some(cell).filter(|it| ***it != *NO_CELL).map(|it| format!("-{it}"));
                let heir = heir.map(|it| format!("-{:.8}", it.to_string()));
                format!(
                    "{}:unmigrated{}",
                    self.node,
                    String::from_iter(cell.into_iter().chain(heir))
                )
            }
        }
    }
}

/// A node's word on how complete its ledger is.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Witness {
    pub role: DiskRole,
    pub disk: Disk,
    pub has_ledger: bool,
    /// The edition under which its own copy lists it.
    pub listed_at: Option<u64>,
    /// It is a router that serves.
    pub has_caught_up: bool,
    /// It is such a router, and has not begun to take itself off the list.
    pub is_staying: bool,
}

impl Ledger {
    /// For the node that has this copy on that disk.
    pub fn witness(&self, role: DiskRole, disk: &Disk) -> Witness {
        let listed_at = self.members.disks.listed_at(disk);
        let has_ledger = self.nonce().is_some();
        Witness {
            role,
            disk: disk.clone(),
            has_ledger,
            listed_at,
            has_caught_up: false,
            is_staying: false,
        }
    }
}

/// The cluster from which members are looked at, and its name as a cell.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Here {
    pub cluster: ClusterId,
    pub cell: Arc<str>,
}

impl Here {
    pub fn has(&self, member: &Member) -> bool {
        match &member.home {
            Home::Stamped(cluster, ..) => *cluster == self.cluster,
            Home::Unmigrated(cell, _) => *cell == self.cell || **cell == *NO_CELL,
        }
    }
}

/// Those of all cells, by their full names.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Disks(Table<Member>);

impl Disks {
    pub(super) fn merge(&mut self, other: &Self) {
        table::merge(&mut self.0, &other.0);
    }

    pub(super) fn news_for(&self, known: &Self) -> Self {
        Self(table::news(&self.0, &known.0))
    }

    pub fn listed(&self) -> impl Iterator<Item = &Member> + Clone {
        self.0.values().filter(|it| it.is_listed)
    }

    /// The names under which that cluster's stores are listed.
    pub fn stores_of(&self, cluster: Option<ClusterId>) -> impl Iterator<Item = &Arc<str>> {
        self.listed().filter_map(move |it| match it.home {
            Home::Stamped(its, _, None) if Some(its) == cluster => Some(&it.node),
            Home::Unmigrated(..) if it.role == DiskRole::Store => {
                let cluster = cluster?;
                let here = Here { cluster, cell: self.cell_of_cluster(cluster).into() };
                here.has(it).then_some(&it.node)
            }
            _ => None,
        })
    }

    pub fn lists(&self, disk: &Disk) -> bool {
        self.listed_at(disk).is_some()
    }

    fn listed_at(&self, disk: &Disk) -> Option<u64> {
        self.0.get(&*disk.to_string()).filter(|it| it.is_listed).map(|it| it.edition)
    }

    /// The edition of the strike that keeps it off the list.
    pub fn struck_at(&self, disk: &Disk) -> Option<u64> {
        self.0.get(&*disk.to_string()).filter(|it| !it.is_listed).map(|it| it.edition)
    }

    /// Whether that node has every confirmed command: it serves, or its disk has been listed ever
    /// since it saved its copy.
    pub fn is_current(&self, here: &Here, witness: &Witness) -> bool {
        let Witness { disk, has_ledger, listed_at, has_caught_up, .. } = witness;
        *has_caught_up
            || listed_at.is_some() && *listed_at == self.listed_at(disk)
            || *has_ledger && self.is_heir(here, disk)
    }

    /// Whether a router of this cluster has ever been listed.
    pub fn knows(&self, cluster: ClusterId) -> bool {
        self.0.values().any(|it| matches!(it.home, Home::Stamped(its, ..) if its == cluster))
    }

    /// The cell in which the routers of a member's cluster last ran.
    pub fn cell_of<'a>(&'a self, member: &'a Member) -> &'a str {
        match &member.home {
            Home::Stamped(cluster, ..) => self.cell_of_cluster(*cluster),
            Home::Unmigrated(cell, _) => cell,
        }
    }

    pub(super) fn cell_of_cluster(&self, cluster: ClusterId) -> &str {
        let posts = self.0.values().filter_map(|it| match &it.home {
            Home::Stamped(its, _, Some(post)) if *its == cluster => Some((post.since, &*post.cell)),
            _ => None,
        });
        posts.max().map_or(NO_CELL, |it| it.1)
    }

    /// A cluster that still has this cell's name, and is not `cluster`.
    pub fn rival_for(&self, cell: &str, cluster: ClusterId) -> Option<ClusterId> {
        let mut clusters = self.listed().filter_map(|it| match &it.home {
            Home::Stamped(its, _, Some(post))
                if *post.cell == *cell && self.cell_of(it) == cell =>
            {
                Some(*its)
            }
            _ => None,
        });
        // Two that both have it would otherwise turn each other away from everywhere.
        clusters.clone().all(|it| it != cluster).then(|| clusters.next()).flatten()
    }

    /// The name of a member's node, or its full name if that node has several disks.
    pub fn label(&self, member: &Member) -> Arc<str> {
        let mut namesakes = self.listed().filter(|it| it.node == member.node && *it != member);
        match namesakes.any(|it| self.cell_of(it) == self.cell_of(member)) {
            true => member.full_name().into(),
            false => member.node.clone(),
        }
    }

    pub fn list_router(&mut self, cluster: ClusterId, disk: &Disk, at: Post) {
        let home = Home::Stamped(cluster, disk.id, Some(at));
        self.list(DiskRole::Router, &disk.node, home);
    }

    pub fn list_store(&mut self, cluster: ClusterId, disk: &Disk) {
        self.list(DiskRole::Store, &disk.node, Home::Stamped(cluster, disk.id, None));
    }

    /// The disk that a store runs on: the one whose last start its folder remembers. A folder that
    /// remembers none is a copy if its stamp's disk is listed, and is named after its own start.
    pub fn recognise(&self, node: &Arc<str>, folder: &Pedigree) -> Disk {
        let own = || self.0.values().filter(|it| it.node == *node);
        let ended_with = |start| own().find(|it| it.start.is_some_and(|it| it.1 == start))?.disk();
        folder.starts.iter().copied().find_map(ended_with).unwrap_or_else(|| {
            let stamped = Disk { node: node.clone(), id: folder.disk };
            let found = self.0.get(&*stamped.to_string());
            match folder.starts.first() {
                Some(&id) if found.is_some_and(|it| it.is_listed && it.start.is_some()) => {
                    Disk { id, ..stamped }
                }
                _ => stamped,
            }
        })
    }

    /// Call it for a listed disk that has been [recognised](Self::recognise) by `folder`.
    pub fn note_start(&mut self, disk: &Disk, folder: &Pedigree) {
        if let Some((member, &id)) = self.0.get_mut(&*disk.to_string()).zip(folder.starts.first())
            && member.start.is_none_or(|it| it.1 != id)
        {
            member.start = Some((member.start.map_or(0, |it| it.0) + 1, id));
        }
    }

    fn list(&mut self, role: DiskRole, node: &Arc<str>, home: Home) {
        let mut member =
            Member { edition: 0, is_listed: true, role, node: node.clone(), home, start: None };
        let name: Arc<str> = member.full_name().into();
        (member.edition, member.start) =
            self.0.get(&name).map_or((1, None), |it| (it.edition + 1, it.start));
        self.0.insert(name, member);
    }

    /// Whether `disk`, if it has a ledger, is one that was listed before it had a stamp.
    fn is_heir(&self, here: &Here, disk: &Disk) -> bool {
        let is_awaited = |it: &Member| it.awaits(disk) && here.has(it);
        !self.0.contains_key(&*disk.to_string()) && self.listed().any(is_awaited)
    }

    /// Strikes off the unmigrated member whose heir `disk` is. List that next.
    pub fn claim(&mut self, here: &Here, disk: &Disk) {
        if self.is_heir(here, disk) {
            self.strike(|it| it.awaits(disk) && here.has(it));
        }
    }

    pub fn strike_disk(&mut self, disk: &Disk) {
        self.strike(|it| it.disk().as_ref() == Some(disk));
    }

    /// Strikes off the disk with this full name, or those of the node with this name in `cell`,
    /// but none that is `in_use`. Says whether there were any.
    pub fn forget(&mut self, (here, cell): (&Here, &str), name: &str, in_use: &[Disk]) -> bool {
        let before = self.clone();
        let is_in_cell = |it: &Member| {
            if here.has(it) { *here.cell == *cell } else { before.cell_of(it) == cell }
        };
        let is_meant = |it: &Member| it.full_name() == name || *it.node == *name && is_in_cell(it);
        let is_idle = |it: &Member| it.disk().is_none_or(|disk| !in_use.contains(&disk));
        self.strike(|it| is_meant(it) && is_idle(it));
        *self != before
    }

    pub(super) fn strike_cell(&mut self, cell: &str) {
        let before = self.clone();
        self.strike(|it| before.cell_of(it) == cell);
    }

    fn strike(&mut self, is_meant: impl Fn(&Member) -> bool) {
        for member in self.0.values_mut().filter(|it| it.is_listed && is_meant(it)) {
            (member.edition, member.is_listed) = (member.edition + 1, false);
        }
    }
}
