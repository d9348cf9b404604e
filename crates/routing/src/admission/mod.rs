//! A router's door: the one place where a request waits for the fleet, and is refused for its sake.
//!
//! A request goes through at once unless the best worker's queue is long or the [`window`] on the
//! network is full. Those are guesses, so they only hold it here, where it costs nothing and can
//! still go anywhere. It is refused at its deadline, or when an overload sheds it from the [`Line`].

mod calls;
mod elsewhere;
mod holdings;
mod line;
mod link;
mod overload;
mod seats;
#[cfg(test)]
mod tests;
pub(crate) mod tuning;
mod usage;
mod window;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::Waker;

use parking_lot::Mutex;
use slab::Slab;

use self::calls::Calls;
use self::holdings::{Holdings, Since};
pub(crate) use self::line::median;
pub use self::line::{Ask, Line};
pub use self::link::{LinkDelay, Pong};
pub use self::overload::Beyond;
use self::seats::Seats;
pub use self::tuning::MOST_DISTANCE;
use self::tuning::{AMPLE_LINE, FIXED_TOKENS, READS_A_TOKEN, RENT, UNSEATED};
pub use self::window::Network;
use self::window::Window;
use quillpath_core::scheduler::{Priority, SHORT_TOKENS, Standing};
use quillpath_core::wire::Load;
use quillpath_core::{TenantTag, Time};

/// A tenant's claim on the fleet.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Share {
    /// Busy tenants of one priority are served in proportion to this.
    pub weight: f32,
    pub priority: Priority,
}

impl Default for Share {
    fn default() -> Self {
        Self { weight: 1.0, priority: Priority::default() }
    }
}

/// A prompt's tokens, by what the fleet would have to do for them.
#[derive(Clone, Copy, Debug)]
pub struct Cost {
    pub computed: u32,
    /// Those that are cached somewhere, and those of them that only the store has.
    pub cached: u32,
    pub stored: u32,
    /// The tokens that a worker computes in a second.
    pub pace: f32,
}

impl Cost {
    fn is_turn(self) -> bool {
        self.cached > 0 && self.computed < self.cached.max(SHORT_TOKENS)
    }
}

/// A request that has come to the door, until its answer ends.
#[derive(Default)]
struct Entry {
    ask: Ask,
    arrived: Time,
    began: Option<Time>,
    charged: Option<Time>,
    /// Its key in the line.
    held: Option<usize>,
    is_resumed: bool,
}

#[derive(Default)]
struct State {
    /// The latest time that any caller gave, for a request that is dropped.
    now: Time,
    entries: Slab<Entry>,
    line: Line,
    holdings: Holdings,
    window: Window,
    seats: Seats,
    calls: Calls,
    /// The entries of answers that had no worker within reach, and their deadlines.
    stranded: BTreeMap<usize, Time>,
    /// The entries of interactive requests that found no worker with room, their blocks, and when.
    awaited: BTreeMap<usize, (u64, Time)>,
    awaited_elsewhere: u64,
}

#[derive(Clone, Default)]
pub struct Door(Arc<Mutex<State>>);

/// One request's dealings with the door. It counts against its tenant until this is dropped.
pub struct Ticket {
    door: Door,
    key: usize,
}

impl Door {
    fn at<T>(&self, now: Time, act: impl FnOnce(&mut State) -> T) -> T {
        let state = &mut *self.0.lock();
        state.now = state.now.max(now);
        act(state)
    }

    /// A request `is_patient` if it is batch work, or may wait for longer than usual.
    pub fn enter(&self, now: Time, tenant: TenantTag, weight: f32, is_patient: bool) -> Ticket {
        self.at(now, |state| {
            state.holdings.begin(now, tenant, weight, Since::Arrival);
            state.line.add_waiting(now, tenant, 1);
            let ask = Ask { tenant, weight, is_patient, ..Ask::default() };
            let key = state.entries.insert(Entry { ask, arrived: now, ..Entry::default() });
            Ticket { door: self.clone(), key }
        })
    }

    pub fn pong(&self, now: Time, pong: Pong) {
        self.at(now, |state| {
            state.window.observe(now, pong);
            state.call();
        });
    }

    /// Notes a worker's report. There are many, so those that would have to wait for a decision are
    /// left out.
    pub fn observe(&self, now: Time, load: &Load) {
        let Some(mut state) = self.0.try_lock() else { return };
        state.window.observe_report(now, load.fetch_delay);
    }

    /// Notes what is queued at all the workers.
    pub fn observe_backlog(&self, backlog: Beyond) {
        self.0.lock().line.beyond = backlog;
    }

    /// Notes the part of the time that the median busy worker's answers lose to other threads.
    pub fn observe_slip(&self, now: Time, slip: f32) {
        self.0.lock().seats.observe(now, slip);
    }

    /// Sheds a request before its prompt is read, if enough are in line to keep the window full.
    /// That spares the router's own processors, which may be what messages are queueing for.
    pub fn turns_away(&self, now: Time, tenant: TenantTag) -> bool {
        self.at(now, |state| {
            state.calls.ready >= AMPLE_LINE
                && state.is_in_touch()
                && state.line.turns_away(now, tenant)
        })
    }

    /// Whether there is an overload, and the tenant has had its share.
    pub fn is_shedding(&self, now: Time, tenant: TenantTag) -> bool {
        self.0.lock().line.turns_away(now, tenant)
    }

    pub fn is_cut_off(&self, now: Time) -> bool {
        self.0.lock().window.is_cut_off(now)
    }

    /// Whether to ping some workers. Requests are shed only on fresh news, and a few workers whose
    /// loads do not change send none.
    pub fn wants_news(&self, now: Time) -> bool {
        let state = self.0.lock();
        state.line.waiting() > 0 && now - state.window.heard >= Line::PATIENCE / 5
    }

    /// The requests that are being held.
    pub fn held(&self) -> usize {
        self.0.lock().line.waiting()
    }
}

impl State {
    /// A cut takes longer to notice than a request to shed, and the fleet is not called busy on old news.
    fn is_in_touch(&self) -> bool {
        self.now - self.window.heard < Line::PATIENCE
    }

    /// Wakes the first in line, for as many as the window has room.
    fn call(&mut self) {
        let room = self.window.room(self.now, self.calls.ready > 0);
        self.calls.fill_window(&self.line, room);
    }

    /// Returns the request's key in the line.
    fn join(&mut self, key: usize) -> usize {
        let Entry { ask, ref mut held, .. } = self.entries[key];
        self.line.is_congested =
            self.window.is_limited() && 2 * self.calls.ready >= self.line.waiting();
        *held.get_or_insert_with(|| self.line.join(self.now, ask))
    }

    fn release(&mut self, key: usize) {
        if let Some(held) = self.entries[key].held.take() {
            self.line.leave(held);
            self.calls.leave(held);
            self.call();
        }
    }
}

impl Ticket {
    /// Notes what the request would cost now.
    pub fn price(&self, cost: Cost) {
        let Entry { ask, is_resumed, .. } = &mut self.door.0.lock().entries[self.key];
        ask.cost = (1.0 + cost.computed as f32 + cost.stored as f32 / READS_A_TOKEN) / cost.pace;
        ask.is_turn = cost.is_turn() || *is_resumed;
        ask.awaits_grant = false;
    }

    /// Notes, until it is next priced, that it has been granted no link or no seat.
    pub fn await_grant(&self) {
        let Entry { ask, is_resumed, .. } = &mut self.door.0.lock().entries[self.key];
        ask.awaits_grant = !ask.is_patient && !*is_resumed;
    }

    /// A stream that its client resumes is a turn, however little of it is cached. Only the client
    /// vouches for that, so it ranks no higher than any conversation would, within its tenant's share.
    pub fn resuming(self, is_resumed: bool) -> Self {
        if is_resumed {
            self.door.0.lock().entries[self.key].is_resumed = true;
        }
        self
    }

    /// What a decision is to go by: where the request stands, and the state of the network.
    pub fn look(&self, now: Time, priority: Priority) -> (Standing, Network) {
        self.door.at(now, |state| {
            let Entry { ref mut ask, charged, held, .. } = state.entries[self.key];
            ask.priority = priority;
            let ask = Ask { cost: charged.map_or(ask.cost, |_| 0.0), ..*ask };
            let (is_heavy, answers) = state.holdings.judge(now, ask.tenant, ask.weight);
            let standing = Standing { is_heavy, answers, ..state.line.standing(now, &ask) };
            let stranded = || state.stranded.values().any(|&deadline| now < deadline);
            let must_yield = priority != Priority::Accepted && stranded();
            let is_shedding = standing.is_overloaded && state.line.may_refuse(now, &ask, held);
            let awaited = state.awaited.values().map(|it| it.0);
            let awaited_blocks = match priority {
                Priority::Batch => awaited.fold(state.awaited_elsewhere, u64::saturating_add),
                _ => 0,
            };
            let lacks_seat = charged.is_none() && !state.seats.has_one_for(&standing);
            let network = state.window.network(now);
            (standing, Network { must_yield, is_shedding, lacks_seat, awaited_blocks, ..network })
        })
    }

    /// Notes that no worker has room for the request's prompt of so many blocks.
    pub fn await_memory(&self, now: Time, blocks: u64) {
        let State { entries, awaited, .. } = &mut *self.door.0.lock();
        if entries[self.key].ask.priority != Priority::Batch {
            awaited.insert(self.key, (blocks, now));
        }
    }

    /// The seconds of service for which another request has found room, and offers it to this one.
    pub fn offered_s(&self) -> f32 {
        let State { entries, calls, .. } = &mut *self.door.0.lock();
        entries[self.key].held.and_then(|held| calls.offered(held)).unwrap_or(0.0)
    }

    /// Whether the request has to leave the room that it has found to one before it in line.
    pub fn gives_way(&self, now: Time) -> bool {
        self.door.at(now, |state| {
            state.line.waiting() > 0 && {
                let held = state.join(self.key);
                state.calls.gives_way(now, &state.line, held, state.entries[self.key].ask.cost)
            }
        })
    }

    /// Whether an order that stands for so many tokens may leave. If not, the request is in line.
    pub fn pass(&self, now: Time, standing: Standing, tokens: u32) -> bool {
        self.door.at(now, |state| {
            // An answer that has begun goes first, and has no other hope.
            if !state.window.is_limited() || standing.priority == Priority::Accepted {
                return true;
            }
            if state.calls.ready == 0 && state.window.room(now, true) > state.calls.called as f32 {
                return true;
            }
            let held = state.join(self.key);
            if !state.calls.has_window(held) {
                state.calls.await_window(held, FIXED_TOKENS + tokens);
                state.call();
            }
            state.calls.has_window(held)
        })
    }

    /// Counts an order for so many tokens, and the ping that follows it.
    pub fn sent(&self, now: Time, tokens: u32, ping: Option<link::Ping>) {
        self.door.at(now, |state| {
            state.window.sent(now, FIXED_TOKENS + tokens, ping);
            let entry = &mut state.entries[self.key];
            if entry.charged.is_none() {
                entry.charged = Some(now);
                state.seats.taken += 1;
                state.line.serve(now, &entry.ask);
                state.line.note_unheld(now, &entry.ask);
            }
            state.release(self.key);
        });
    }

    /// Takes back the charge for a request that was let in and then got nothing.
    pub fn refund(&self, now: Time) {
        self.door.at(now, |State { entries, line, seats, .. }| {
            let Entry { ask, ref mut charged, .. } = entries[self.key];
            seats.taken -= usize::from(charged.is_some());
            charged.take().inspect(|&then| line.refund(now, then, &ask));
        });
    }

    /// Notes that the request has to wait. Returns whether an overload sheds it.
    pub fn hold(&self, now: Time) -> bool {
        self.door.at(now, |state| {
            let key = state.join(self.key);
            state.line.revise(key, state.entries[self.key].ask);
            if state.window.is_measuring(now) {
                state.line.note_stopped(now, state.window.is_cut_off(now));
            }
            state.is_in_touch() && state.line.is_shed(now, key)
        })
    }

    /// How many of its tenant's requests are before it in line.
    pub fn own_ahead(&self) -> usize {
        let State { entries, line, .. } = &*self.door.0.lock();
        entries[self.key].held.map_or(0, |held| line.own_ahead(held))
    }

    /// Whether an overload sheds a request that has left the door, and still waits for a seat.
    pub fn is_shed_unseated(&self, now: Time) -> bool {
        let State { entries, line, .. } = &*self.door.0.lock();
        let Entry { ask, charged, .. } = entries[self.key];
        let is_new = !ask.is_turn && !ask.is_patient && ask.priority == Priority::Interactive;
        is_new && charged.is_some_and(|it| now - it >= UNSEATED) && line.is_over_share(now, &ask)
    }

    /// Notes that an accepted answer can reach no worker, until its `deadline`, or else that
    /// it is being served again.
    pub fn set_stranded(&self, deadline: Option<Time>) {
        let stranded = &mut self.door.0.lock().stranded;
        match deadline {
            Some(deadline) => stranded.insert(self.key, deadline),
            None => stranded.remove(&self.key),
        };
    }

    /// Calls those in line for whom time alone has made room.
    pub fn keep_line_moving(&self, now: Time) {
        self.door.at(now, State::call);
    }

    /// The request stays with the worker that it has, so it leaves the line.
    pub fn step_aside(&self, now: Time) {
        self.door.at(now, |state| state.release(self.key));
    }

    /// The request has no worker to go to, so it gives up any call.
    pub fn decline(&self, now: Time) {
        self.door.at(now, |state| {
            state.entries[self.key].held.inspect(|&held| state.calls.decline(now, held));
            state.call();
        });
    }

    /// Whether it is the request's turn to look for a worker. If not, `waker` is woken when it is.
    pub fn is_called(&self, waker: &Waker) -> bool {
        let State { entries, calls, .. } = &mut *self.door.0.lock();
        entries[self.key].held.is_some_and(|held| calls.is_called(held, waker))
    }

    /// Notes that the request has a seat, and keeps it until it ends.
    pub fn seated(&self, now: Time) {
        self.door.at(now, |state| {
            let State { entries, holdings, line, .. } = state;
            let Entry { ask: Ask { tenant, weight, .. }, ref mut began, .. } = entries[self.key];
            if began.is_none() {
                let seats = holdings.begin(*began.insert(now), tenant, weight, Since::FirstToken);
                line.set_rent(now, tenant, RENT * seats as f32 / weight);
                line.add_waiting(now, tenant, -1);
                state.release(self.key);
            }
        });
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        let state = &mut *self.door.0.lock();
        state.stranded.remove(&self.key);
        state.release(self.key);
        let Entry { ask: Ask { tenant, weight, .. }, arrived, began, charged, .. } =
            state.entries.remove(self.key);
        state.seats.taken -= usize::from(charged.is_some());
        if let Some(began) = began {
            let seats = state.holdings.end(state.now, tenant, weight, Since::FirstToken, began);
            state.line.set_rent(state.now, tenant, RENT * seats as f32 / weight);
        } else {
            state.line.add_waiting(state.now, tenant, -1);
        }
        state.holdings.end(state.now, tenant, weight, Since::Arrival, arrived);
    }
}
