//! All that nodes say to each other, and to their later selves.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use quillpath_core::Time;
use quillpath_core::model::OutputToken;
use quillpath_core::wire::{
    Fleet, FromPeer, FromStore, Incarnation, JobId, Member, Order, Repair, ToPeer, ToRouter,
    ToStore, TokenSources, Traffic, Update,
};
use quillpath_load::Request;

use crate::model::{Prompt, RECORD_BYTES};

/// A node's number. Workers come first and then stores, and the number of each is also its slot.
pub type NodeId = usize;

/// Names one sending of a request: the request's number, and how often it was sent before.
pub type AskId = (usize, u32);

pub enum Message {
    /// The receiver's process starts.
    Start,
    /// The sender's process has ended, and all its connections with it.
    Gone,
    /// The receiver looks at the time, or at what the simulation has just done to it.
    Wake,

    // From a worker or store to a router.
    Hello {
        member: Member,
        incarnation: Incarnation,
        is_store: bool,
    },
    Reports(Incarnation, Vec<Arc<ToRouter>>),
    Update(JobId, Update),
    Pong(usize, Time),

    // From a router to a worker or store.
    Welcome {
        incarnation: Incarnation,
        pools: usize,
        follows: bool,
    },
    Close,
    Fleet(Fleet),
    Probe(Time),
    /// From the pool of this number.
    Ping(usize, Time),
    Repair(Repair),
    Order {
        pool: usize,
        job: JobId,
        order: Order,
    },

    // Between routers, with one report for each pool.
    Traffic(Arc<[Traffic]>),

    // Between workers and stores.
    ToPeer(ToPeer),
    FromPeer(FromPeer),
    ToStore(ToStore),
    FromStore(Vec<FromStore>),

    // Between clients and routers.
    Ask(AskId, Arc<Prompt>, Range<u32>),
    Leave(AskId),
    Began {
        ask: AskId,
        sources: TokenSources,
        attempts: u32,
    },
    Tokens(AskId, Vec<OutputToken>),
    /// A refusal, or after the first token an error.
    Refusal(AskId),

    // From the simulation to a client.
    Send(usize, Request),
    Abandon(usize),

    // Timers.
    Dial(NodeId),
    ReportDue,
    ProbeDue(NodeId),
    StallTick,
    TrafficDue,
    Place(AskId),
    Resend(usize),
    /// A connection has had its turn at one of this host's resources.
    TurnOver(usize),
}

/// The size of a light worker's record.
const REAL_RECORD_BYTES: usize = 80;

impl Message {
    /// About what the message would take on a real link.
    pub fn bytes(&self) -> u64 {
        fn framed(message: &impl serde::Serialize) -> usize {
            let mut bytes = Vec::new();
            _ = quillpath_core::wire::frame::encode(message, &mut bytes);
            bytes.len()
        }
        let real = |records: &Bytes| records.len() * (REAL_RECORD_BYTES / RECORD_BYTES - 1);
        let stored = |reply: &FromStore| match reply {
            FromStore::Records { records, .. } => framed(reply) + real(records),
            _ => framed(reply),
        };
        let bytes = match self {
            Self::Reports(_, frames) => frames.iter().map(framed).sum(),
            Self::Traffic(reports) => reports.iter().map(framed).sum(),
            Self::Update(_, update) => framed(update),
            Self::Order { order, .. } => framed(order),
            Self::ToPeer(request) => framed(request),
            Self::FromPeer(
                reply @ (FromPeer::Records { records, .. } | FromPeer::Relayed { records, .. }),
            ) => framed(reply) + real(records),
            Self::ToStore(request @ ToStore::Write { chunk, .. }) => {
                framed(request) + real(&chunk.records)
            }
            Self::ToStore(request) => framed(request),
            Self::FromStore(replies) => replies.iter().map(stored).sum(),
            _ => 16,
        };
        bytes as u64
    }
}
