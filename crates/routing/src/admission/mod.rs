//! A router's door: the one place where a request waits for the fleet, and is refused for its sake.
//!
//! A request goes through at once unless the best worker's queue is long or the [`window`] on the
//! network is full. Those are guesses, so they only hold it here, where it costs nothing and can
//! still go anywhere. It is refused at its deadline, or when an overload sheds it from the [`Line`].

mod holdings;
mod line;
mod link;
mod overload;
#[cfg(test)]
mod tests;
mod usage;
mod window;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::Waker;

use parking_lot::Mutex;
use slab::Slab;

use self::holdings::{Holdings, Since};
pub use self::line::{Ask, Line};
pub use self::link::{LinkDelay, Pong};
use self::window::Window;
pub use self::window::{MOST_DISTANCE, Network};
use quillpath_core::scheduler::{Priority, SHORT_TOKENS, Standing};
use quillpath_core::wire::Load;
use quillpath_core::{TenantTag, Time};

/// A request's fixed messages load the network as much as so many tokens.
const FIXED_TOKENS: u32 = 512;

/// A line this long cannot run dry before new requests are ready to join it.
const AMPLE_LINE: usize = 64;

/// An answer under way is charged as this share of a worker, which is about a seat's part of an engine.
const RENT: f32 = 1.0 / 64.0;
/// So many tokens are read from the store in the time that computing one takes.
const READS_A_TOKEN: f32 = 5.0;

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

/// The order of those that wait for the window: priority, whether an overload turns the tenant away,
/// its usage, arrival and the entry.
///
/// Usage counts only by its power of two, so that a shortage is spread over the large tenants. One that
/// bore it all would come back with all its prompts cold. The newest request goes first, so that
/// waits are short again as soon as a shortage ends.
type Place = (Priority, bool, u32, Reverse<Time>, usize);

/// A request that has come to the door, until its answer ends.
#[derive(Default)]
struct Entry {
    ask: Ask,
    arrived: Time,
    began: Option<Time>,
    charged: Option<Time>,
    /// Its key in the line.
    held: Option<usize>,
    /// The tokens that its order stands for.
    work: u32,
    place: Option<Place>,
    /// The window has room for it.
    is_called: bool,
    waker: Option<Waker>,
}

#[derive(Default)]
struct State {
    /// The latest time that any caller gave, for a request that is dropped.
    now: Time,
    entries: Slab<Entry>,
    line: Line,
    holdings: Holdings,
    window: Window,
    /// Those in the line that wait only for the window, and their work.
    ready: BTreeMap<Place, u32>,
    /// The work of the requests that are called and have not come yet.
    called: u32,
    /// The entries of answers that had no worker within reach, and their deadlines.
    stranded: BTreeMap<usize, Time>,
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

    /// Sheds a request before its prompt is read, if enough are in line to keep the window full.
    /// That spares the router's own processors, which may be what messages are queueing for.
    pub fn turns_away(&self, now: Time, tenant: TenantTag) -> bool {
        self.at(now, |state| {
            state.ready.len() >= AMPLE_LINE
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
        let room = self.window.room(self.now, !self.ready.is_empty());
        while room > self.called as f32
            && let Some(((.., key), work)) = self.ready.pop_first()
        {
            let entry = &mut self.entries[key];
            (entry.place, entry.is_called, entry.work) = (None, true, work);
            self.called += work;
            entry.waker.take().into_iter().for_each(Waker::wake);
        }
    }

    /// Takes a request out of the line, and returns whether it had been called.
    fn leave_line(&mut self, key: usize) -> bool {
        let entry = &mut self.entries[key];
        entry.place.take().inspect(|place| _ = self.ready.remove(place));
        self.called -= if entry.is_called { entry.work } else { 0 };
        std::mem::take(&mut entry.is_called)
    }

    fn release(&mut self, key: usize) {
        self.entries[key].held.take().inspect(|&held| self.line.leave(held));
    }
}

impl Ticket {
    /// Notes what the request would cost now.
    pub fn price(&self, cost: Cost) {
        let ask = &mut self.door.0.lock().entries[self.key].ask;
        ask.cost = (1.0 + cost.computed as f32 + cost.stored as f32 / READS_A_TOKEN) / cost.pace;
        ask.is_turn = cost.is_turn();
    }

    /// What a decision is to go by: where the request stands, and the state of the network.
    pub fn look(&self, now: Time, priority: Priority) -> (Standing, Network) {
        self.door.at(now, |state| {
            let Entry { ref mut ask, charged, .. } = state.entries[self.key];
            ask.priority = priority;
            let ask = Ask { cost: charged.map_or(ask.cost, |_| 0.0), ..*ask };
            let (is_heavy, answers) = state.holdings.judge(now, ask.tenant, ask.weight);
            let standing = Standing { is_heavy, answers, ..state.line.standing(now, &ask) };
            let stranded = || state.stranded.values().any(|&deadline| now < deadline);
            let must_yield = priority != Priority::Accepted && stranded();
            (standing, Network { must_yield, ..state.window.network(now) })
        })
    }

    /// Whether an order that stands for so many tokens may leave. If not, the request is in line.
    pub fn pass(&self, now: Time, standing: Standing, tokens: u32) -> bool {
        self.door.at(now, |state| {
            // An answer that has begun goes first, and has no other hope.
            if !state.window.is_limited() || standing.priority == Priority::Accepted {
                state.leave_line(self.key);
                return true;
            }
            let entry = &mut state.entries[self.key];
            if entry.place.is_none() && !entry.is_called {
                let level = (1.0 + standing.usage).log2() as u32;
                let is_over = state.line.turns_away(now, entry.ask.tenant);
                let place = (standing.priority, is_over, level, Reverse(entry.arrived), self.key);
                state.ready.insert(*entry.place.insert(place), FIXED_TOKENS + tokens);
            }
            state.call();
            state.entries[self.key].is_called && state.leave_line(self.key)
        })
    }

    /// Counts an order for so many tokens, and the ping that follows it.
    pub fn sent(&self, now: Time, tokens: u32, ping: Option<link::Ping>) {
        self.door.at(now, |state| {
            state.release(self.key);
            let entry = &mut state.entries[self.key];
            if entry.charged.is_none() {
                entry.charged = Some(now);
                state.line.serve(now, &entry.ask);
            }
            state.window.sent(now, FIXED_TOKENS + tokens, ping);
        });
    }

    /// Takes back the charge for a request that was let in and then got nothing.
    pub fn refund(&self, now: Time) {
        self.door.at(now, |State { entries, line, .. }| {
            let Entry { ask, ref mut charged, .. } = entries[self.key];
            charged.take().inspect(|&then| line.refund(now, then, &ask));
        });
    }

    /// Notes that the request has to wait. Returns whether an overload sheds it.
    pub fn hold(&self, now: Time) -> bool {
        self.door.at(now, |state| {
            let Entry { ask, ref mut held, .. } = state.entries[self.key];
            state.line.is_stopped = state.window.is_draining(now);
            let key = *held.get_or_insert_with(|| state.line.join(now, ask));
            state.line.revise(key, ask);
            if state.window.is_measuring(now) {
                state.line.forget_growth();
            }
            state.is_in_touch() && state.line.is_shed(now, key)
        })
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

    /// Gives up the request's place in line, or its call.
    pub fn step_aside(&self, now: Time) {
        self.door.at(now, |state| {
            state.leave_line(self.key);
            state.call();
        });
    }

    /// Whether the window has room for the request now. If not, `waker` is woken when it has.
    pub fn is_called(&self, waker: &Waker) -> bool {
        let entry = &mut self.door.0.lock().entries[self.key];
        entry.waker = Some(waker.clone());
        entry.is_called
    }

    /// Notes that the request has a seat, and keeps it until it ends.
    pub fn seated(&self, now: Time) {
        self.door.at(now, |State { entries, holdings, line, .. }| {
            let Entry { ask: Ask { tenant, weight, .. }, ref mut began, .. } = entries[self.key];
            if began.is_none() {
                let seats = holdings.begin(*began.insert(now), tenant, weight, Since::FirstToken);
                line.set_rent(now, tenant, RENT * seats as f32 / weight);
            }
        });
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        let state = &mut *self.door.0.lock();
        state.stranded.remove(&self.key);
        if state.leave_line(self.key) {
            state.call();
        }
        state.release(self.key);
        let Entry { ask: Ask { tenant, weight, .. }, arrived, began, .. } =
            state.entries.remove(self.key);
        if let Some(began) = began {
            let seats = state.holdings.end(state.now, tenant, weight, Since::FirstToken, began);
            state.line.set_rent(state.now, tenant, RENT * seats as f32 / weight);
        }
        state.holdings.end(state.now, tenant, weight, Since::Arrival, arrived);
    }
}
