//! Keeps open connections within a limit, by closing idle ones and never by turning a new one away.
//!
//! Nobody knows whose a connection is until its first request, so a limit that refused newcomers
//! would let anyone shut out everyone.

use std::cmp::Reverse;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures_util::FutureExt;
use parking_lot::Mutex;
use quillpath_core::Tenant;
use slab::Slab;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::cores::{self, Turn};
use crate::share::{Room, Share};

/// A connection is left this long to send a request, or to take the end of a response.
const GRACE: Duration = Duration::from_millis(100);
/// Finding the idlest takes a pass over all connections, so one in this many is closed at a time.
const CLOSED_AT_ONCE: usize = 32;
/// Passes are so far apart for each connection, which gives them a few hundredths of a core.
const PASS_INTERVAL: Duration = Duration::from_micros(5);

pub(super) struct Connections {
    limit: usize,
    vacancies: Arc<Semaphore>,
    open: Mutex<Slab<Arc<Connection>>>,
    next_pass: Mutex<Instant>,
}

/// A connection's place among them, given up when dropped.
pub(super) struct Entry {
    connections: Arc<Connections>,
    key: usize,
    connection: Arc<Connection>,
    _vacancy: OwnedSemaphorePermit,
}

pub struct Connection {
    state: Mutex<State>,
    evicted: Notify,
    is_detached: bool,
}

struct State {
    /// Whose request it carried last.
    tenant: Option<Tenant>,
    claims: usize,
    deliveries: usize,
    /// Its part of the limit on claimed connections.
    seat: Option<Room>,
    used_at: Instant,
    /// When a claim last ended.
    served_at: Option<Instant>,
    /// Its latest request is wanted even if the client leaves.
    outlives_client: bool,
    /// The longest that bytes have lain in its socket since this was last taken.
    unread: Option<Duration>,
    read_at: Instant,
    /// When it last had nothing unread, if that is known.
    emptied: Option<Instant>,
    next: NextRequest,
    bytes_read: usize,
}

/// Whether an HTTP/1 connection has had a [turn](cores::turn_to_read) to read its next request.
enum NextRequest {
    NeedsTurn,
    Waits(Turn, Instant),
    HasWaited(Duration),
}

impl State {
    fn is_idle(&self) -> bool {
        self.claims + self.deliveries == 0 && !matches!(self.next, NextRequest::Waits(..))
    }

    /// A claim or a delivery has ended.
    fn note_served(&mut self) {
        self.seat.take_if(|_| self.claims + self.deliveries == 0);
        self.used_at = Instant::now();
        self.served_at = Some(self.used_at);
    }
}

tokio::task_local! {
    /// The request that is being handled was sent no sooner.
    static SENT_AFTER: Option<Instant>;
}

/// Keeps a connection open until it is dropped.
pub struct ConnectionClaim(Arc<Connection>);

/// The same for a response, whose claim ends before its last bytes have been written.
pub(super) struct Delivery(Arc<Connection>);

impl Connections {
    pub fn new(limit: usize) -> Arc<Self> {
        let (vacancies, next_pass) = (Semaphore::new(limit).into(), Instant::now().into());
        Arc::new(Self { limit, vacancies, open: Mutex::default(), next_pass })
    }

    pub fn are_full(&self) -> bool {
        self.vacancies.available_permits() == 0
    }

    pub async fn enter(self: &Arc<Self>) -> Entry {
        let vacancy = loop {
            let (now, mut until) = (Instant::now(), *self.next_pass.lock());
            if self.are_full() && now >= until {
                self.evict();
                *self.next_pass.lock() = now + PASS_INTERVAL * self.limit as u32;
                until = now + GRACE / 4;
            }
            if let Ok(vacancy) = timeout_at(until, self.vacancies.clone().acquire_owned()).await {
                break vacancy.expect("the semaphore is never closed");
            }
        };
        let connection = Connection::new(Some(Duration::ZERO));
        let key = self.open.lock().insert(connection.clone());
        Entry { connections: self.clone(), key, connection, _vacancy: vacancy }
    }

    /// Closes the longest idle connections of whoever has the most. All that have shown no valid
    /// key count as one owner's.
    fn evict(&self) {
        let mut idle = Vec::new();
        for (_, connection) in self.open.lock().iter() {
            let state = connection.state.lock();
            if state.is_idle() {
                idle.push((state.tenant.clone(), state.used_at, connection.clone()));
            }
        }
        idle.sort_unstable_by(|a, b| (&a.0, b.1).cmp(&(&b.0, a.1)));
        let mut ranked: Vec<_> =
            idle.chunk_by(|a, b| a.0 == b.0).flat_map(|own| own.iter().enumerate()).collect();
        ranked.sort_unstable_by_key(|&(rank, (_, used_at, _))| (Reverse(rank), *used_at));
        // One that is still in its grace is waited for, or a flood of new connections would close
        // the settled ones of others.
        let count = self.limit.div_ceil(CLOSED_AT_ONCE).min(idle.len().div_ceil(2));
        for (_, (_, used_at, connection)) in ranked.into_iter().take(count) {
            if used_at.elapsed() >= GRACE {
                connection.evicted.notify_one();
            }
        }
    }
}

impl Entry {
    pub fn connection(&self) -> &Arc<Connection> {
        &self.connection
    }
}

impl Drop for Entry {
    fn drop(&mut self) {
        self.connections.open.lock().remove(self.key);
    }
}

impl Connection {
    fn new(unread: Option<Duration>) -> Arc<Self> {
        let is_detached = unread.is_none();
        let state = State {
            tenant: None,
            claims: 0,
            deliveries: 0,
            seat: None,
            used_at: Instant::now(),
            served_at: None,
            outlives_client: false,
            unread,
            read_at: Instant::now(),
            emptied: None,
            next: NextRequest::NeedsTurn,
            bytes_read: 0,
        };
        Arc::new(Connection { state: state.into(), evicted: Notify::new(), is_detached })
    }

    /// Stands for the links on which other routers' requests come.
    pub fn detached() -> Arc<Self> {
        Self::new(None)
    }

    pub fn claim(self: &Arc<Self>, tenant: &Tenant) -> ConnectionClaim {
        self.add_claim(&mut self.state.lock(), tenant)
    }

    /// The same, if one of the `seats` is free. The requests of an HTTP/2 connection share the first's.
    pub fn claim_seat(
        self: &Arc<Self>,
        tenant: &Tenant,
        seats: &Arc<Share>,
    ) -> Option<ConnectionClaim> {
        let state = &mut *self.state.lock();
        if state.seat.is_none() {
            state.seat = Some(seats.take(1).ok()?);
        }
        Some(self.add_claim(state, tenant))
    }

    fn add_claim(self: &Arc<Self>, state: &mut State, tenant: &Tenant) -> ConnectionClaim {
        state.claims += 1;
        state.tenant = Some(tenant.clone());
        ConnectionClaim(self.clone())
    }

    /// For a response that [holds a claim](super::Claimed), whose seat it keeps.
    pub(super) fn deliver(self: &Arc<Self>) -> Delivery {
        self.state.lock().deliveries += 1;
        Delivery(self.clone())
    }

    /// Says whether the latest request's body is to be read even if its client has gone.
    pub fn set_outlives_client(&self, does: bool) {
        self.state.lock().outlives_client = does;
    }

    pub(super) fn outlives_client(&self) -> bool {
        self.state.lock().outlives_client
    }

    /// How long ago the request that has just been read can have come, if that is known. The router
    /// may have stood still after the read, as well as before it.
    pub fn take_unread(&self) -> Option<Duration> {
        if self.is_detached {
            // Another router's request brings its age, which counts its time in the link.
            return Some(Duration::ZERO);
        }
        let state = &mut *self.state.lock();
        let own = state
            .unread
            .as_mut()
            .map(|it| std::mem::take(it).saturating_add(state.read_at.elapsed()));
        own.or_else(|| Some(SENT_AFTER.try_get().ok()??.elapsed()))
    }

    /// Wraps the handling of a request whose head has just been read. The connection will be emptied
    /// again before that asks how long it lay there.
    pub fn dating<F: Future>(self: Arc<Self>, handling: F) -> impl Future<Output = F::Output> {
        let emptied = self.state.lock().emptied;
        SENT_AFTER.scope(emptied, handling)
    }

    pub(super) fn note_age(&self, age: Duration) {
        self.state.lock().emptied = Instant::now().checked_sub(age);
    }

    /// Every request that was sent before this time has been read.
    pub(super) fn note_emptied(&self, at: Instant) {
        self.state.lock().emptied = Some(at);
    }

    /// Whether the bytes in its socket may be read now.
    pub(super) fn poll_turn(&self, cx: &mut Context<'_>) -> Poll<()> {
        let State { next, claims, unread, used_at, .. } = &mut *self.state.lock();
        if matches!((&*next, *claims, *unread), (NextRequest::NeedsTurn, 0, Some(_)))
            && let Some(turn) = cores::turn_to_read()
        {
            *next = NextRequest::Waits(turn, Instant::now());
        }
        if let NextRequest::Waits(turn, since) = next {
            _ = ready!(turn.poll_unpin(cx));
            (*next, *used_at) = (NextRequest::HasWaited(since.elapsed()), Instant::now());
        }
        Poll::Ready(())
    }

    /// It will bring no further request.
    pub(super) fn waive_turn(&self) {
        self.state.lock().next = NextRequest::HasWaited(Duration::ZERO);
    }

    pub(super) fn take_bytes_read(&self) -> usize {
        std::mem::take(&mut self.state.lock().bytes_read)
    }

    /// A read that began `at` that time has brought bytes, which had lain there for so long.
    pub(super) fn note_read(&self, at: Instant, bytes: usize, unread: Duration) {
        let mut state = self.state.lock();
        state.bytes_read += bytes;
        state.read_at = at;
        state.unread.iter_mut().for_each(|it| *it = unread.max(*it));
    }

    /// It carries many requests at once, and the kernel dates only the last one's bytes.
    pub(super) fn note_shared(&self) {
        self.state.lock().unread = None;
    }

    pub(super) fn touch(&self) {
        self.state.lock().used_at = Instant::now();
    }

    pub(super) fn has_served_within(&self, time: Duration) -> bool {
        self.state.lock().served_at.is_some_and(|at| at.elapsed() < time)
    }

    /// Resolves when the connection has been idle for `limit`, or is idle and must make way.
    pub(super) async fn expired(&self, limit: Duration) {
        let idle_since = || {
            let state = self.state.lock();
            if state.is_idle() { state.used_at } else { Instant::now() }
        };
        loop {
            let allowed = tokio::select! {
                () = sleep_until(idle_since() + limit) => limit,
                () = self.evicted.notified() => GRACE,
            };
            if idle_since().elapsed() >= allowed {
                return;
            }
        }
    }
}

impl ConnectionClaim {
    /// How long its request has lain in the socket. That is unknown over HTTP/2.
    pub fn unread(&self) -> Option<Duration> {
        self.0.state.lock().unread
    }

    /// The part of that for which it waited for its turn to be read.
    pub fn waited(&self) -> Duration {
        match *self.0.state.lock() {
            State { next: NextRequest::HasWaited(time), unread: Some(unread), .. } => {
                time.min(unread)
            }
            _ => Duration::ZERO,
        }
    }

    pub fn is_a_gateways(&self) -> bool {
        self.0.state.lock().claims > super::CLIENTS_STREAMS
    }
}

impl Drop for ConnectionClaim {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        state.claims -= 1;
        if state.claims == 0 {
            state.next = NextRequest::NeedsTurn;
        }
        state.note_served();
    }
}

impl Drop for Delivery {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        state.deliveries -= 1;
        state.note_served();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_stall_just_after_a_request_was_read_counts_as_its_wait() {
        let entry = Connections::new(1).enter().await;
        let (unread, stall) = (Duration::from_millis(5), Duration::from_millis(780));
        entry.connection().note_read(Instant::now(), 1, unread);
        tokio::time::advance(stall).await;
        assert_eq!(entry.connection().take_unread(), Some(unread + stall));
    }

    #[tokio::test(start_paused = true)]
    async fn a_request_that_awaits_its_turn_keeps_its_connection_and_counts_the_wait() {
        let (connections, (call, turn)) = (Connections::new(1), tokio::sync::oneshot::channel());
        let (entry, wait) = (connections.enter().await, Duration::from_secs(3));
        let connection = entry.connection();
        connection.state.lock().next = NextRequest::Waits(turn, Instant::now());
        tokio::spawn(async move { connections.enter().await });
        assert!(timeout_at(Instant::now() + wait, connection.expired(2 * wait)).await.is_err());
        drop(call);
        std::future::poll_fn(|cx| connection.poll_turn(cx)).await;
        connection.note_read(Instant::now(), 1, 2 * wait);
        assert_eq!(connection.claim(&Tenant::new("acme")).waited(), wait);
    }

    #[tokio::test]
    async fn a_connections_requests_share_one_seat_until_the_last_has_ended() {
        let (connections, seats) = (Connections::new(16), crate::share::Budget::new(8).share());
        let (tenant, _others) = (Tenant::new("gateway"), seats.take(6).unwrap());
        let (first, second) = (connections.enter().await, connections.enter().await);
        let claim = |entry: &Entry| entry.connection().claim_seat(&tenant, &seats);
        let mut claims = Vec::from_iter((0..100).map(|_| claim(&first).unwrap()));
        claims.drain(..99);
        assert!(claim(&second).is_none());
        claims.clear();
        assert!(claim(&second).is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_closes_its_own_connections_and_no_quiet_or_busy_one() {
        let connections = Connections::new(16);
        let open = async || {
            let entry = connections.enter().await;
            let connection = entry.connection().clone();
            let hour = Duration::from_secs(3600);
            (connection, tokio::spawn(async move { entry.connection().expired(hour).await }))
        };
        let (quiet, busy) = (open().await, open().await);
        drop(quiet.0.claim(&Tenant::new("quiet")));
        let _claim = busy.0.claim(&Tenant::new("noisy"));
        for turn in 0..200 {
            let (connection, _) = open().await;
            if turn % 2 == 0 {
                drop(connection.claim(&Tenant::new("noisy")));
            }
        }
        assert!(!quiet.1.is_finished() && !busy.1.is_finished());
        assert!(connections.open.lock().len() <= 16);
    }
}
