//! What each tenant is using of one router.

use std::ffi::c_long;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, LazyLock};

use foldhash::HashMap;
use mimalloc::sys::mi_option_purge_delay as PURGE_DELAY;
use parking_lot::RwLock;
use quillpath_core::Tenant;

use super::offload::{Lines, Turns};
use crate::RefusalKind;
use crate::error::ApiError;
use quillpath_node::http::{self, Connection, ConnectionClaim};
use quillpath_node::share::{Budget, Room, Share};

/// A request's tasks and state, and the buffers of its connection here and in the kernel.
const REQUEST_BYTES: usize = 2 * http::BUFFER_BYTES + http::UNSENT_BYTES;
/// The largest body must fit in one tenant's share of a router that has 1 GiB.
const MAX_MARGIN_BYTES: usize = 24 << 20;
/// A guess on the long side, so that a tenant's first burst stays within its limit.
const FIRST_ANSWER_TOKENS: u32 = 2048;

pub struct Accounts {
    memory: Arc<Budget>,
    /// The part of that for the bodies of requests whose keys have yet to be checked. It is small,
    /// since anyone can fill it.
    pub strangers: Arc<Share>,
    connections: Arc<Budget>,
    lines: Arc<Lines>,
    open: RwLock<HashMap<Tenant, Arc<Account>>>,
}

pub struct Account {
    pub turns: Turns,
    pub memory: Arc<Share>,
    connections: Arc<Share>,
    /// The recent mean length of its answers from engines.
    answer_tokens: AtomicU32,
}

/// All that the router has set aside for one request. It is kept until the response's last byte.
pub struct Reservation {
    pub account: Arc<Account>,
    memory: Room,
    pub claim: ConnectionClaim,
}

impl Accounts {
    pub fn new(memory_bytes: usize, connections: usize, cores: usize) -> Self {
        let memory = Budget::new(memory_bytes);
        Self {
            strangers: memory.capped_share(memory_bytes / 16),
            memory,
            // The rest are for new connections, whose tenant is not yet known.
            connections: Budget::new(connections - connections.div_ceil(16)),
            lines: Lines::new(cores),
            open: RwLock::default(),
        }
    }

    fn of(&self, tenant: &Tenant) -> Arc<Account> {
        if let Some(account) = self.open.read().get(tenant) {
            return account.clone();
        }
        let mut open = self.open.write();
        // Without a tenants file there is no end to their number.
        if open.len() == open.capacity() && open.len() >= 4096 {
            open.retain(|_, account| Arc::strong_count(account) > 1);
            let in_use = open.len();
            open.reserve(in_use);
        }
        let new = || Account {
            turns: self.lines.turns(tenant.tag()),
            memory: self.memory.share(),
            connections: self.connections.share(),
            answer_tokens: FIRST_ANSWER_TOKENS.into(),
        };
        open.entry(tenant.clone()).or_insert_with(|| new().into()).clone()
    }

    pub fn reserve(
        &self,
        tenant: &Tenant,
        connection: &Arc<Connection>,
    ) -> Result<Reservation, ApiError> {
        let account = self.of(tenant);
        let claim = connection.claim_seat(tenant, &account.connections);
        let claim = claim.ok_or(RefusalKind::Connections)?;
        let memory = account.memory.take(REQUEST_BYTES)?;
        Ok(Reservation { account, memory, claim })
    }
}

impl Account {
    /// Agents ask for up to 32,000 tokens and use hundreds, so `max_tokens` is no estimate.
    pub fn usual_answer_tokens(&self) -> u32 {
        self.answer_tokens.load(Relaxed).max(1)
    }

    /// An answer that was cut at the `most` that it could have would have been longer.
    pub fn note_answer(&self, tokens: u32, most: u32) {
        let usual = self.usual_answer_tokens();
        if tokens < most || tokens > usual {
            self.answer_tokens.store(usual / 4 * 3 + tokens.div_ceil(4), Relaxed);
        }
    }
}

impl Reservation {
    /// Like [`Self::keep`], for memory that is soon freed. It counts twice, since
    /// the allocator still has what the requests before it freed.
    pub fn hold(&mut self, bytes: usize) -> Result<(), ApiError> {
        give_back_at_once(self.memory.is_scarce());
        self.keep(bytes + bytes.min(MAX_MARGIN_BYTES))
    }

    /// Sets the memory that the request holds from now on, besides what every request does.
    pub fn keep(&mut self, bytes: usize) -> Result<(), ApiError> {
        Ok(self.memory.resize(REQUEST_BYTES + bytes)?)
    }

    pub fn hold_more(&mut self, bytes: usize) -> Result<(), ApiError> {
        Ok(self.memory.resize(self.memory.amount() + bytes)?)
    }
}

/// The allocator usually keeps freed memory for seconds, which spares each request its page faults.
/// Under a flood that comes to half as much again as the requests hold.
fn give_back_at_once(is_scarce: bool) {
    static USUAL: LazyLock<c_long> = LazyLock::new(|| mimalloc::option_get(PURGE_DELAY));
    let usual = *USUAL;
    let delay = if is_scarce { 0 } else { usual };
    if mimalloc::option_get(PURGE_DELAY) != delay {
        mimalloc::option_set(PURGE_DELAY, delay);
    }
}
