//! The link on which a router asks one of another cell, or of its own, for news and for answers.
//!
//! Each router dials every other, and learns of that one only on the link that it has dialled.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{EarlierTries, Incarnation, Member};
use crate::ledger::{Ledger, Outline, TokenizerId};
use crate::model::Definition;
use crate::names::Lineup;
use crate::quota::{Limits, Replica, Scope, Used};
use crate::{KeyHash, Tenant, Time};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CellRouter {
    pub cell: Arc<str>,
    pub region: Option<Arc<str>>,
    /// The one that it advertises.
    pub address: Arc<str>,
}

/// What seldom changes about a router and its cell.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CellProfile {
    pub router: CellRouter,
    pub models: Vec<CellModel>,
    /// The routers that answer it.
    pub reaches: Vec<CellRouter>,
    /// Where other cells may put copies of blocks.
    pub stores: Vec<Member>,
    /// The models of the cells that it has lost, for routers that never heard from those.
    pub absent: Vec<(Arc<str>, Arc<[CellModel]>)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CellModel {
    pub name: Arc<str>,
    pub definition: Definition,
    pub tokenizer: Option<TokenizerId>,
    /// The names under which some worker serves it now, in order.
    pub served_as: Vec<Arc<str>>,
    /// Every name that it has had. None if the router does not describe its engines.
    pub lineups: Vec<Lineup>,
}

impl CellModel {
    pub fn lineup(&self, name: &str) -> Option<&Lineup> {
        self.lineups.iter().find(|it| it.has(name))
    }
}

/// What changes all the time.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Pulse {
    /// The router has caught up, has workers, and is not stopping.
    pub takes_requests: bool,
    pub workers: u32,
    /// It has lately had requests from clients.
    pub is_in_use: bool,
    pub course: Option<Course>,
    /// One for each model of the profile.
    pub queues: Vec<CellQueue>,
    /// The other cells to which it would pass a request on.
    pub passes_to: Vec<(Arc<str>, Course)>,
    pub load: CellLoad,
}

/// A router's view of its whole cell in the last ten seconds. It is only shown, and steers nothing.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CellLoad {
    pub has_outage: bool,
    pub requests_per_s: f32,
    /// The part of them that was refused, apart from those past a tenant's own limit.
    pub refused_share: f32,
    /// That of its fullest model.
    pub saturation: f32,
    /// Those that this one router has passed to other cells.
    pub forwarded_per_s: f32,
    /// The URL of its live page.
    pub page: Arc<str>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CellQueue {
    /// The work that waits, for each worker.
    pub seconds: f32,
    /// The tokens that all of them compute in a second.
    pub pace: f32,
}

/// How many conversations a cell is to have. Its routers all follow the latest edition.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Course {
    pub edition: u64,
    /// Its size, against other cells'.
    pub weight: Ramp,
    /// The part of its conversations that it takes, from 0 to 1.
    pub fill: Ramp,
}

/// A value that moves evenly to a target.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ramp {
    pub value: f32,
    pub target: f32,
    pub left: Duration,
}

/// What tenants have lately used in the sender's whole cell.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CellUsage {
    pub cell: Arc<str>,
    pub router: Incarnation,
    /// A later count of that router's has a higher one.
    pub serial: u64,
    pub tenants: Vec<(Arc<str>, Used)>,
    /// The cells that the sender reaches only through others.
    pub unlinked: Vec<Arc<str>>,
}

/// A hash that a conversation's requests have in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HomeKey(pub u64);

/// What a home needs in order to send a conversation elsewhere.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Conversation {
    pub key: HomeKey,
    pub is_first_turn: bool,
}

/// Names a request among those of one link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CallId(pub u64);

/// Names a reply that outlasts its link. It is drawn at random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct KeptId(pub u64);

/// How much of a reply has reached its caller, and how much of that no longer fills the window.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplyBytes {
    pub received: u64,
    pub taken: u64,
}

/// A client's request, which the first router has authenticated.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Forwarded {
    /// The cell that is to answer. A router of any other passes it straight there, or declines.
    pub cell: Arc<str>,
    pub tenant: Tenant,
    pub key: Option<KeyHash>,
    pub path: String,
    /// Those that routers use, but for the key.
    pub headers: Vec<(String, Bytes)>,
    pub answer_id: u64,
    /// The name that it asks for, after aliases.
    pub model: Option<Arc<str>>,
    pub home_key: HomeKey,
    /// `None` if it must not be sent elsewhere.
    pub conversation: Option<Conversation>,
    /// Its client has had the start of the answer from a cell that was then lost.
    pub is_accepted: bool,
    /// How much of its time has gone, counting the way there and back.
    pub age: Duration,
    pub body: Bytes,
    /// What an accepted request's client was told had come from a cache. Its usage repeats that.
    pub cached_tokens: Option<u32>,
    /// Those of the entry at the first router. They hold beside those of the answering router's.
    pub bounds: Bounds,
    pub past: Itinerary,
    /// It is not to be answered. The reply is [`ReplyPart::Lacks`].
    pub is_question: bool,
    pub person: Option<Arc<str>>,
}

/// What has become of a request at the routers that were asked before.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Itinerary {
    /// The cells that could not serve it just now. Their engines count as down.
    pub failed: Vec<Arc<str>>,
    /// Those that have no engine which suits it. Their engines do not count.
    pub unfit: Vec<Arc<str>>,
    pub spent: Spent,
    /// How often it has been sent again after a failure.
    pub retries: u32,
    /// The tokens that its client has had from earlier tries, as their homes counted them.
    pub tokens: u32,
}

/// What a request must not have or do a second time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Spent {
    /// It has passed its tenant's limits, and been counted as a request.
    pub is_admitted: bool,
    /// How many engines it may have broken.
    pub faults: u8,
    pub tries: EarlierTries,
}

/// What a home says of a request that it has yet to answer.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    /// How much of its time has gone. Its own computing takes none.
    pub waited: Duration,
    pub spent: Spent,
    /// The cells that have an engine for it, if the home refuses it for want of one.
    pub better_cells: Vec<Arc<str>>,
    /// Those that have it, or are about to be sent it.
    pub bridges: Vec<Incarnation>,
}

/// What a tenant is kept to.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Bounds {
    /// The tenant's, by the minute.
    limits: Limits,
    /// A model must be on each of these lists, which may know it by different names.
    pub models: Vec<Arc<[String]>>,
    /// In order.
    other_limits: Vec<(Scope, Limits)>,
}

impl Bounds {
    /// Those that are set, in order.
    pub fn limits(&self) -> impl Iterator<Item = (Scope, Limits)> {
        let last = (Scope::TENANTS_MINUTE, self.limits);
        self.other_limits.iter().copied().chain([last]).filter(|it| it.1 != Limits::default())
    }

    pub fn limits_mut(&mut self, scope: Scope) -> &mut Limits {
        if scope == Scope::TENANTS_MINUTE {
            return &mut self.limits;
        }
        let at = self.other_limits.binary_search_by_key(&scope, |it| it.0).unwrap_or_else(|at| {
            self.other_limits.insert(at, (scope, Limits::default()));
            at
        });
        &mut self.other_limits[at].1
    }

    /// Keeps the tenant to `other` as well.
    pub fn narrow(&mut self, other: &Self) {
        for (scope, limits) in other.limits() {
            for (own, other) in self.limits_mut(scope).0.iter_mut().zip(limits.0) {
                *own = own.iter().copied().chain(other).min();
            }
        }
        self.models.extend_from_slice(&other.models);
        self.models.dedup();
    }

    /// Whether it may use the model that has these names.
    pub fn allows(&self, names: &[Option<&str>]) -> bool {
        self.models.iter().all(|list| list.iter().any(|it| names.contains(&Some(it))))
    }
}

/// Part of the reply to a [`Forwarded`] request.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ReplyPart {
    /// Nothing more will come. Another router may be asked.
    Failed,
    /// The conversation lives in that cell.
    Elsewhere(Arc<str>),
    /// The cell is silent or has no workers. The rest may still come.
    InDoubt,
    Head {
        status: u16,
        headers: Vec<(String, Bytes)>,
        /// It is refused only for want of an engine that suits it, which another cell may have.
        is_unfit: bool,
    },
    /// A stand-in's stream can be resumed after any of these but the last.
    Body {
        bytes: Bytes,
        is_last: bool,
        /// This response's tokens up to the end of this piece.
        tokens: Option<u32>,
    },
    Progress(Box<Progress>),
    /// An engine's stream follows. The sender keeps it for a [`ToCell::Resume`], even past its end,
    /// until it is cancelled.
    Kept(KeptId),
    /// The reply to a [`ToCell::Inquire`], if it is yes.
    Alive,
    /// The tokens of the prompt that this cell would compute.
    Lacks(u32),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ToCell {
    /// The first message. A release without cells never answers it, and so is sent nothing else.
    Hello(CellRouter, Box<Outline>),
    /// Only what it says of tenants. Each cell defines its own models.
    Ledger(Box<Ledger>),
    /// A reading of the dialler's clock, for a [`FromCell::Pulse`] to echo.
    Probe(Time),
    /// Gets [`FromCell::Usage`] for the same tenants.
    Usage(Box<CellUsage>),
    /// These are too common to have one home, for so long.
    Hot(Vec<(HomeKey, Duration)>),
    /// Within a cell: one of its conversations has been sent to that one.
    Spilled(HomeKey, Arc<str>),
    /// An operator has said that this cell is gone for good.
    Forget(Arc<str>),
    /// With the dialler's clock, which shows how long the request has queued on the way.
    Open(CallId, Time, Box<Forwarded>),
    /// The client has taken so many more bytes of a stream.
    Taken(CallId, u32),
    Cancel(CallId),
    /// What a tenant has used in the dialler's cell, second by second.
    Minute(Replica),
    /// Asks for the rest of a reply whose link has closed, from where it has got to.
    Resume(CallId, KeptId, ReplyBytes),
    /// Whether all these bridges of that cell are linked, and say that their engines are up.
    Inquire(CallId, Arc<str>, Vec<Incarnation>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FromCell {
    /// The first message, with the router's cell.
    Welcome(Arc<str>, Box<Outline>),
    /// The only message, with the reason.
    TurnedAway(String),
    Ledger(Box<Ledger>),
    Profile(Arc<CellProfile>),
    /// It follows any change to the ledger or the profile.
    Pulse(Time, Box<Pulse>),
    /// With the serial number of the count that it answers, if it does.
    Usage(Option<u64>, Box<CellUsage>),
    Reply(CallId, ReplyPart),
    /// What the dialler's own cell has told of its usage, and may have lost with its routers.
    Minute(Replica),
}
