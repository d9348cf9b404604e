//! The two links between a router and a node that holds blocks.
//!
//! The *job link* carries orders and updates, which a client waits for. The *stream link* carries
//! all else, which the router reads in batches. If either closes, both do.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::codec::known_items;
use super::{Bundle, JobId, Load, Mate, Order, Parcel, Reading, Update, packed};
use crate::TenantTag;
use crate::ledger::{Disk, Fingerprint, Keeper, Ledger, Membership, Outline, Witness};
use crate::model::ModelSpec;
use crate::stamp::Pedigree;
use crate::wire::FleetSize;
use crate::wire::Holdings;
use crate::wire::{Coverage, Partitions};
use crate::{ShortHash, Time, quota};

/// A node's name, and the `host:port` at which other nodes reach it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Member {
    pub name: Arc<str>,
    pub address: Arc<str>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// A stand-in worker, or a bridge to a real engine.
    Worker(ModelSpec),
    Store,
}

/// A few bits that follow from a block secret: enough to show that two differ, and no more.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SecretId(pub u32);

/// Names a chain of consecutive blocks within one worker's stream. Ids are small, and are used
/// again once their extent is gone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ExtentId(pub u32);

/// A change to what a node holds. Positions count blocks from the start of the prompt.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Event {
    /// A worker now holds these blocks, the first at position `start`.
    ///
    /// If `extent` exists, they extend it: `start` is its end, and `parent` is `extent` itself.
    /// Otherwise they open it, after block `start - 1` of `parent`, or at position 0 with no parent.
    Stored {
        extent: ExtentId,
        parent: Option<ExtentId>,
        start: u32,
        #[serde(with = "packed::chain")]
        short_hashes: Vec<ShortHash>,
    },
    /// A worker lost the blocks of `extent` from position `from` on. If that is all of them, the
    /// extent is gone.
    Evicted {
        extent: ExtentId,
        from: u32,
    },
    /// A store now holds every block of the chunks with these chunk hashes.
    ChunksStored(#[serde(with = "packed")] Vec<ShortHash>),
    /// A store no longer holds every block of the chunks with these chunk hashes.
    ChunksEvicted(#[serde(with = "packed")] Vec<ShortHash>),
    /// The node holds nothing.
    Cleared,
    /// A store now holds the chunks that end with the engines' blocks of these names. Unlike a chunk
    /// hash, a name covers the [kind](crate::chain::BlockKind).
    NamesStored(#[serde(with = "packed")] Vec<ShortHash>),
    NamesEvicted(#[serde(with = "packed")] Vec<ShortHash>),
}

impl Event {
    /// Roughly the bytes that the event takes in memory.
    pub fn weight(&self) -> usize {
        let short_hashes = match self {
            Self::Stored { short_hashes, .. }
            | Self::NamesStored(short_hashes)
            | Self::NamesEvicted(short_hashes)
            | Self::ChunksStored(short_hashes)
            | Self::ChunksEvicted(short_hashes) => short_hashes.len(),
            Self::Evicted { .. } | Self::Cleared => 0,
        };
        size_of::<Self>() + short_hashes * size_of::<ShortHash>()
    }
}

/// Names one run of a process. It is drawn at random at the start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Incarnation(pub u64);

/// Pairs a node's job link with its stream link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ticket(pub u64);

/// One message of a node's stream.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
    pub incarnation: Incarnation,
    /// A count of the batches of events for this router. It goes on from the node's earlier links.
    pub sequence: u64,
    pub body: ReportBody,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ReportBody {
    /// The events of batch `sequence`.
    Batch(#[serde(deserialize_with = "known_items")] Vec<Event>),
    /// Part of the events that rebuild, from nothing, what the node held after batch `sequence`.
    Snapshot {
        part: u32,
        last: bool,
        #[serde(deserialize_with = "known_items")]
        events: Vec<Event>,
    },
    /// Every change made before the probe with this reading arrived is in a batch up to `sequence`.
    Echo(Time),
}

impl Report {
    /// Roughly the bytes that the report takes in memory.
    pub fn weight(&self) -> usize {
        let events = match &self.body {
            ReportBody::Batch(events) | ReportBody::Snapshot { events, .. } => &events[..],
            ReportBody::Echo(_) => &[],
        };
        size_of::<Self>() + events.iter().map(Event::weight).sum::<usize>()
    }
}

/// A router's request for what it has missed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Repair {
    /// The batches from this one on.
    Replay(u64),
    Snapshot,
}

/// What one router knows of the cluster. Each replaces the one before.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Fleet {
    /// It sets how often a node reports.
    pub size: FleetSize,
    /// The addresses of the routers that other nodes have lately reached.
    pub routers: Vec<Arc<str>>,
    /// The stores that answer this router.
    pub stores: Vec<Member>,
    /// The node must forget the stores that it knows, because its block secret is outvoted.
    pub is_outvoted: bool,
    /// The stores that have told this router that they are gone.
    pub withdrawn: Vec<Member>,
}

/// Asks another router who holds a prompt.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Question {
    /// The chunk hashes of its first chunks.
    #[serde(with = "packed")]
    pub opening: Vec<ShortHash>,
    /// The short hashes of the blocks after those.
    #[serde(with = "packed")]
    pub rest: Vec<ShortHash>,
    pub wanted: Wanted,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Wanted {
    pub most_workers: u32,
    pub stores: bool,
    /// With `stores`, the names of the prompt's chunks in each kind that the asker's engines load.
    #[serde(with = "packed")]
    pub names: Vec<ShortHash>,
}

/// Questions are answered in order.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Answer {
    /// Only credited nodes are named.
    Holdings(Holdings<Incarnation>),
    /// The router knows only so many chunks of the opening.
    Knows(usize),
    /// It has just given the partition up.
    Declined,
}

/// What a node cannot erase, whatever the ledger says.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Remains {
    #[default]
    Nothing,
    /// A store's converted blocks that name no tenant.
    Unowned,
    /// The blocks of this tenant, in an engine that ignores salts.
    Cached(TenantTag),
    /// Any tenant's blocks, in such an engine that has had several.
    Anyones,
}

impl Remains {
    pub fn has_any_of(&self, tags: &[TenantTag]) -> bool {
        tags.iter().any(|&tag| [Self::Anyones, Self::Cached(tag)].contains(self))
    }
}

/// What a store holds for the name with this tag. A block counts as a stand-in's does.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stock {
    pub tag: TenantTag,
    pub blocks: u64,
    pub bytes: u64,
}

/// What stores hold for names that their routers' tenants file lacks.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Leftovers {
    /// The largest first.
    pub names: Vec<Stock>,
    /// The stores that did not answer.
    pub pending: Vec<Arc<str>>,
}

/// How far one router has got with a change to the ledger.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Confirmations {
    pub confirmed: Vec<(Arc<str>, Remains)>,
    pub pending: Vec<Arc<str>>,
    /// Whether it is on the router's disk, and whether a store has confirmed it.
    pub is_saved: bool,
    pub has_store: bool,
    /// The cells that it knows of, all of which must confirm a purge.
    pub cells: Vec<Arc<str>>,
    /// The router's cell, if one has answered.
    pub by: Option<Arc<str>>,
    /// Those who must confirm, as far as it knows.
    pub members: Membership,
    /// Those of the router and its stores that have saved it.
    pub disks: Vec<Disk>,
}

/// What one router asks the others for a command.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Inquiry {
    /// Whether it or its stores can tell that one of these is, or was, a tenant's name.
    Knows(Vec<Arc<str>>),
    /// Whether its tenants file gives this name a key that works.
    Serves(Arc<str>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ToRouter {
    /// The first message on a job link: the ticket from the stream link's welcome.
    Jobs(Ticket),
    /// The first message on a stream link, after any parts of the ledger but the last.
    Hello {
        member: Member,
        role: Role,
        incarnation: Incarnation,
        /// Only a stand-in worker has one.
        block_secret: Option<SecretId>,
        /// What the welcome's outline lacks, so that a router knows all that the node does before it
        /// uses it.
        ledger: Box<Ledger>,
        outline: Box<Outline>,
        /// Only a store has one.
        folder: Option<Pedigree>,
    },
    /// What the node has learnt from other routers.
    Ledger(Box<Ledger>),
    /// The node has acted on [`FromRouter::News`] that wants this, and a store has it on disk.
    Noted(Remains),
    /// From another router, which waits for [`FromRouter::Purged`] to confirm this news.
    Purge(Box<Ledger>),
    /// From another router, which waits for [`FromRouter::Affirmed`].
    Inquiry(Inquiry),
    /// These addresses are live routers'. A router that joins sends only this, about itself, and
    /// gets [`FromRouter::Met`] in return.
    Routers(Vec<Arc<str>>),
    Report(Report),
    Load(Load),
    Job(JobId, Update),
    /// From another router, on a link that carries nothing else.
    Quota(Box<quota::Call>),
    /// Answers a ping as soon as it is read.
    Pong(Time),
    /// On a job link: the node is stopping on purpose.
    Leaving,
    /// The first message on a link that carries only another router's questions.
    Questions,
    Question(Question),
    /// On a job link: the stores that this node cannot dial. Each replaces the one before.
    Unreached(Vec<Arc<str>>),
    /// On a job link: the store is to be listed no more. It stays linked, and so hears of purges.
    Withdrawn,
    /// From another router, which gets what it may lack, and then [`FromRouter::Outline`].
    Outline(Box<Outline>),
    /// Part of the answer to [`FromRouter::TakeStock`]. An empty one ends it.
    Stock(Vec<Stock>),
    /// From a bridge, on a link that carries nothing else: an engine's key and record, to be saved.
    Keeper(u64, Box<Keeper>),
    /// From a bridge of a group, on a link that carries nothing else. Each gets [`FromRouter::Mates`].
    Mate {
        group: Arc<str>,
        mate: Mate,
    },
    /// From a router with a cell, on a link that carries nothing else.
    Cell(super::ToCell),
    /// From another cell's router, which waits for [`FromRouter::Leftovers`].
    Leftovers,
    /// On a job link: whether the disk of this store's engine blocks is away.
    LacksDisk(bool),
    /// From a worker, for the routers that this one has named in [`FromRouter::Probes`].
    Bundle(Bundle),
    /// From another router, with its address, on a trunk. It then sends only readings.
    Subscribe(Incarnation, Arc<str>),
    Reading(Reading),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FromRouter {
    /// The first message on a stream link. It shows when two addresses lead to one router.
    Welcome {
        incarnation: Incarnation,
        address: Arc<str>,
        ticket: Ticket,
        outline: Box<Outline>,
    },
    /// The last message, with the reason.
    TurnedAway(String),
    /// Something for the node's log, about how it is set up.
    Warning(String),
    Fleet(Fleet),
    /// Entries that the other end may lack. To a node, it is a part that [`News`](Self::News) follows.
    Ledger(Box<Ledger>),
    /// The last or only part of what the node may lack.
    News {
        ledger: Box<Ledger>,
        /// Of the router's whole ledger. A node that has the same need tell it nothing.
        fingerprint: Fingerprint,
        /// The router waits for [`ToRouter::Noted`].
        wants_note: bool,
    },
    Purged(Box<Confirmations>),
    /// A reading of the router's clock, for the node to echo.
    Probe(Time),
    Repair(Repair),
    /// The router has caught up with the node's stream for the first time on this link.
    CaughtUp,
    Job(JobId, Order),
    Quota(quota::Reply),
    /// A reading of the router's clock, which shows how long orders queue on the job link.
    Ping(Time),
    /// The partitions to report from now on. The change arrives as events, before any later echo.
    Follow(Partitions),
    /// On a trunk: what the router can be asked about.
    Coverage(Coverage),
    Answer(Answer),
    /// To a router that joins this one.
    Met {
        address: Arc<str>,
    },
    /// With the router's word on the ledger that it has just sent.
    Outline(Box<Outline>, Option<Box<Witness>>),
    /// Asks a store what it holds for each name.
    TakeStock,
    /// The first message on a bridge's job link: the jobs from earlier links that this run of the
    /// router still wants, and how many [numbered](Update::is_numbered) updates it has taken of each.
    /// All others are cancelled.
    Resume(Vec<(JobId, u64)>),
    /// The router's record of that engine, and whether it would outlast a restart.
    Keeper {
        keeper: Box<Keeper>,
        is_saved: bool,
    },
    /// The other bridges of the group that have lately spoken to this router.
    Mates(Vec<Mate>),
    Cell(super::FromCell),
    /// Has a store copy the chunks that end with these blocks to a store of another cell.
    Copy {
        to: Member,
        #[serde(with = "packed")]
        chunks: Vec<ShortHash>,
    },
    /// To a store, before any of the ledger: no router has sealed its nonce and members.
    Disbelieved,
    /// Answers [`ToRouter::Inquiry`].
    Affirmed(bool),
    /// Part of what the stores of `cell` hold for unlisted names. One without names ends it.
    Leftovers {
        cell: Arc<str>,
        part: Leftovers,
    },
    /// The routers that want to hear this worker through this one, each with its newest reading.
    Probes(Vec<(Incarnation, Time)>),
    /// A last probe. After its echo the worker reports through its relay, until this router probes it
    /// or asks for anything.
    Hush(Time),
    /// The first message on a trunk.
    Relay(Incarnation),
    /// On a trunk. One comes at every beat, even if it is empty.
    Parcels(Vec<Parcel>),
    /// On a trunk: the router's requests, by the models' names.
    Traffic(Vec<(String, super::Traffic)>),
    /// On a trunk: its figures for operators, as JSON.
    Summary(Bytes),
    /// On a trunk: that of its ledger, once it has caught up.
    Fingerprint(Fingerprint),
}
