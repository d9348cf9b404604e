//! A router's door: the one place where a request waits for the fleet, and is refused for its sake.
//!
//! A request goes through at once unless the best worker's queue is long or the [`window`] on the
//! network is full. Those are guesses, so they only hold it here, where it costs nothing and can
//! still go anywhere. It is refused at its deadline, or when the door's queue has been growing for
//! two seconds and its tenant has a large part in that.

mod link;
mod overload;
mod shares;
#[cfg(test)]
mod tests;
mod window;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use parking_lot::Mutex;
use slab::Slab;

pub use self::link::{LinkDelay, Pong};
pub use self::overload::Overload;
use self::shares::{Shares, Since};
use self::window::Window;
pub use self::window::{MOST_DISTANCE, Network};
use quillpath_core::PROMISED_WAIT;
use quillpath_core::scheduler::{Priority, SHORT_TOKENS, Standing};
use quillpath_core::wire::Load;
use quillpath_core::{TenantTag, Time};

/// A request's fixed messages load the network as much as so many tokens.
const FIXED_TOKENS: u32 = 512;

/// A line this long cannot run dry before new requests are ready to join it.
const AMPLE_LINE: usize = 64;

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

/// The order of the line for the window: priority, whether the tenant is blamed for an overload, its
/// usage, arrival and the entry.
///
/// Only those that are blamed are shed, so the others must not be left to wait behind them. Usage
/// counts only by its power of two, so that a shortage is spread over the large tenants. One that
/// bore it all would come back with all its prompts cold. The newest request goes first, so that
/// waits are short again as soon as a shortage ends.
type Place = (Priority, bool, u32, Reverse<Time>, usize);

/// A request that has come to the door, until its answer ends.
struct Entry {
    tenant: TenantTag,
    arrived: Time,
    began: Option<Time>,
    /// Whether it is a long job, for as long as it has no first token.
    waits_as: Option<bool>,
    has_asked: bool,
    is_charged: bool,
    /// Whether it came as batch work, once it has looked for a worker.
    is_batch: Option<bool>,
    /// Since when, and whether as a long job.
    held: Option<(Time, bool)>,
    /// The work with which it counts towards an overload while it is held.
    excess: Option<u32>,
    /// The tokens that its order stands for.
    work: u32,
    place: Option<Place>,
    /// The window has room for it.
    is_called: bool,
    waker: Option<Waker>,
}

impl Entry {
    fn overload<'a>(&self, overloads: &'a mut [Overload; 2]) -> &'a mut Overload {
        &mut overloads[usize::from(self.is_batch == Some(true))]
    }
}

#[derive(Default)]
struct State {
    /// The latest time that any caller gave, for a request that is dropped.
    now: Time,
    entries: Slab<Entry>,
    shares: Shares,
    /// Of interactive work and of batch work, whose backlog holds nothing else up.
    overloads: [Overload; 2],
    window: Window,
    line: BTreeMap<Place, u32>,
    /// The work of the requests that are called and have not come yet.
    called: u32,
    held: usize,
    /// The entries of answers that had no worker within reach, and their deadlines.
    stranded: BTreeMap<usize, Time>,
}

#[derive(Clone, Default)]
pub struct Door(Arc<Mutex<State>>);

/// One request's dealings with the door. It counts against its tenant until this is dropped.
pub struct Ticket {
    door: Door,
    key: usize,
    weight: f32,
}

impl Door {
    fn at<T>(&self, now: Time, act: impl FnOnce(&mut State) -> T) -> T {
        let state = &mut *self.0.lock();
        state.now = state.now.max(now);
        act(state)
    }

    pub fn enter(&self, now: Time, tenant: TenantTag, weight: f32) -> Ticket {
        self.at(now, |state| {
            state.shares.open(now, tenant, weight);
            let (waits_as, is_charged, held, excess, work, place, is_called, waker) =
                Default::default();
            let arrived = now;
            let entry = Entry {
                tenant,
                arrived,
                began: None,
                waits_as,
                has_asked: false,
                is_charged,
                is_batch: None,
                held,
                excess,
                work,
                place,
                is_called,
                waker,
            };
            Ticket { door: self.clone(), key: state.entries.insert(entry), weight }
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
        for overload in &mut state.overloads {
            load.compute.blamed().for_each(|tenant| overload.hear_blame(now, tenant));
            if load.compute.is_belated {
                overload.excuse(now);
            }
        }
    }

    /// Sheds a request before its prompt is read, if enough are in line to keep the window full.
    /// That spares the router's own processors, which may be what messages are queueing for.
    pub fn turns_away(&self, now: Time, tenant: TenantTag) -> bool {
        self.at(now, |state| {
            let is_shed =
                state.line.len() >= AMPLE_LINE && state.is_in_touch() && state.blames(tenant);
            if is_shed {
                let blaming = state.overloads.iter_mut().position(|it| it.blames(now, tenant));
                state.overloads[blaming.unwrap_or(0)].held(now, tenant, FIXED_TOKENS);
            }
            is_shed
        })
    }

    pub fn is_cut_off(&self, now: Time) -> bool {
        self.0.lock().window.is_cut_off(now)
    }

    /// Whether to ping some workers. Requests are shed only on fresh news, and a few workers whose
    /// loads do not change send none.
    pub fn wants_news(&self, now: Time) -> bool {
        let state = self.0.lock();
        state.held > 0 && now - state.window.heard >= Overload::PATIENCE / 5
    }

    /// The requests that are being held.
    pub fn held(&self) -> usize {
        self.0.lock().held
    }
}

impl State {
    /// The line lets a quiet tenant go first. But on engines even its hits wait for workers, so
    /// there it must also be heavy. One long prompt can outweigh the mild flood that holds it up, and
    /// grow heavy by waiting, so that is not enough.
    fn blames(&mut self, tenant: TenantTag) -> bool {
        self.overloads.iter_mut().any(|it| it.blames(self.now, tenant))
            && (!self.line.is_empty()
                || self.stands_out(tenant) && !self.shares.is_sparing(self.now, tenant))
    }

    /// Beside many old streams nobody else is heavy. If their tenant has no part in the queue, shedding
    /// it would end no overload, so the work that the others ask for decides.
    fn stands_out(&mut self, tenant: TenantTag) -> bool {
        let rivals = self.overloads.iter().flat_map(Overload::queueing);
        self.shares.standing(self.now, tenant, false).is_heavy
            || self.shares.asks_most(self.now, tenant, rivals)
    }

    /// A cut takes longer to notice than a request to shed, and the fleet is not called busy on old news.
    fn is_in_touch(&self) -> bool {
        self.now - self.window.heard < Overload::PATIENCE
    }

    /// Wakes the first in line, for as many as the window has room.
    fn call(&mut self) {
        let room = self.window.room(self.now, !self.line.is_empty());
        while room > self.called as f32
            && let Some(((.., key), work)) = self.line.pop_first()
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
        entry.place.take().inspect(|place| _ = self.line.remove(place));
        self.called -= if entry.is_called { entry.work } else { 0 };
        std::mem::take(&mut entry.is_called)
    }

    fn ask(&mut self, key: usize, tokens: u32) {
        let entry = &mut self.entries[key];
        if !std::mem::replace(&mut entry.has_asked, true) {
            self.shares.ask(self.now, entry.tenant, tokens);
        }
    }

    fn release(&mut self, key: usize) {
        let entry = &mut self.entries[key];
        if let Some((_, is_long)) = entry.held.take() {
            self.held -= 1;
            self.shares.hold_long(self.now, entry.tenant, -i32::from(is_long));
        }
    }

    fn end_wait(&mut self, key: usize) {
        let entry = &mut self.entries[key];
        if let Some(is_long) = entry.waits_as.take() {
            self.shares.end_wait(self.now, entry.tenant, is_long);
        }
    }
}

impl Ticket {
    /// What a decision is to go by: where a request that has so many tokens to compute stands, and
    /// the state of the network.
    pub fn look(&self, now: Time, priority: Priority, tokens: u32) -> (Standing, Network) {
        let is_long = tokens >= SHORT_TOKENS;
        self.door.at(now, |state| {
            let Entry { tenant, ref mut waits_as, ref mut is_batch, .. } = state.entries[self.key];
            is_batch.get_or_insert(priority == Priority::Batch);
            if waits_as.is_none() {
                *waits_as = Some(is_long);
                state.shares.begin_wait(now, tenant, is_long);
            }
            let is_blamed = priority != Priority::Accepted && state.blames(tenant);
            let is_excess = is_long && priority < Priority::Excess && is_blamed;
            let priority = if is_excess { Priority::Excess } else { priority };
            // Routers that passed on what they had only heard would keep one another shedding. And
            // the backlog of one that was cut off is its own affair.
            let is_told = is_blamed
                && state.overloads.iter().any(|it| it.has_found(tenant))
                && !state.window.is_cut_off(now);
            let standing = state.shares.standing(now, tenant, is_long);
            let standing = Standing { priority, is_blamed: is_told, ..standing };
            let stranded = || state.stranded.values().any(|&deadline| now < deadline);
            let must_yield = priority != Priority::Accepted && stranded();
            (standing, Network { must_yield, is_blamed, ..state.window.network(now) })
        })
    }

    /// The label of a job that will be served for so long.
    pub fn label(&self, standing: Standing, service_s: f32) -> Standing {
        Standing { usage: standing.usage + service_s / self.weight, ..standing }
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
                let is_blamed = entry.overload(&mut state.overloads).blames(now, entry.tenant);
                let place = (standing.priority, is_blamed, level, Reverse(entry.arrived), self.key);
                state.line.insert(*entry.place.insert(place), FIXED_TOKENS + tokens);
            }
            state.call();
            state.entries[self.key].is_called && state.leave_line(self.key)
        })
    }

    /// Counts an order for so many tokens and seconds of service, and the ping that follows it.
    pub fn sent(&self, now: Time, tokens: u32, service_s: f32, ping: Option<link::Ping>) {
        self.door.at(now, |state| {
            state.release(self.key);
            state.ask(self.key, tokens);
            let (work, entry) = (FIXED_TOKENS + tokens, &mut state.entries[self.key]);
            entry.work = work;
            if let Some(is_long) = entry.waits_as.filter(|_| !entry.is_charged) {
                entry.is_charged = true;
                state.shares.charge(now, entry.tenant, is_long, service_s);
            }
            state.window.sent(now, work, ping);
            let excess = entry.excess.take();
            entry.overload(&mut state.overloads).passed(
                now,
                entry.tenant,
                excess.unwrap_or(work),
                excess.is_some(),
            );
        });
    }

    /// Notes that a request of so many tokens has to wait. Returns for how long it has.
    pub fn hold(&self, now: Time, tokens: u32) -> Duration {
        self.door.at(now, |state| {
            state.ask(self.key, tokens);
            let State { entries, shares, overloads, window, held, .. } = state;
            let entry = &mut entries[self.key];
            let overload = entry.overload(overloads);
            let (since, _) = *entry.held.get_or_insert_with(|| {
                let is_long = entry.waits_as == Some(true);
                shares.hold_long(now, entry.tenant, is_long.into());
                *held += 1;
                if !entry.is_charged {
                    overload.held_new(now);
                }
                if !window.is_measuring(now) {
                    overload.held(now, entry.tenant, *entry.excess.insert(FIXED_TOKENS + tokens));
                }
                (now, is_long)
            });
            now - since
        })
    }

    /// Whether its tenant is overloading the fleet.
    pub fn is_blamed(&self, now: Time) -> bool {
        self.door.at(now, |state| state.blames(state.entries[self.key].tenant))
    }

    /// Whether some worker has been heard from just now.
    pub fn is_in_touch(&self, now: Time) -> bool {
        self.door.at(now, |state| state.is_in_touch())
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
        self.door.at(now, |State { entries, shares, .. }| {
            let Entry { tenant, began, .. } = &mut entries[self.key];
            if began.is_none() {
                shares.begin(*began.insert(now), *tenant, self.weight, Since::FirstToken);
            }
        });
    }

    /// The request's first token has come. It would have needed `unavoidable` with no queue at all,
    /// and that says nothing of its tenant.
    pub fn served(&self, now: Time, unavoidable: Duration) {
        self.door.at(now, |state| {
            let Entry { tenant, arrived, waits_as, .. } = state.entries[self.key];
            if let Some(is_long) = waits_as {
                let seconds = unavoidable.min(now - arrived).as_secs_f32();
                state.shares.excuse(now, tenant, is_long, seconds);
            }
            state.end_wait(self.key);
        });
        self.seated(now);
    }

    /// Notes for how long the request queued, at the door and at its worker together.
    ///
    /// A queue that has stopped growing may stay close to the deadline for minutes. So a very long
    /// wait counts as growth, unless the tenant has stopped sending, as it does after a burst.
    pub fn queued(&self, now: Time, wait: Duration) {
        if wait >= PROMISED_WAIT / 2 {
            self.door.at(now, |State { entries, shares, overloads, .. }| {
                let overload = entries[self.key].overload(overloads);
                let Entry { tenant, work, .. } = entries[self.key];
                if now - shares.latest_arrival(tenant) < Overload::PATIENCE {
                    // A few cold prompts wait this long in a healthy fleet that is nearly full.
                    overload.held(now, tenant, work.min(SHORT_TOKENS));
                }
            });
        }
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        let state = &mut *self.door.0.lock();
        state.end_wait(self.key);
        state.stranded.remove(&self.key);
        if state.leave_line(self.key) {
            state.call();
        }
        state.release(self.key);
        let Entry { tenant, arrived, began, .. } = state.entries.remove(self.key);
        began
            .inspect(|&it| state.shares.end(state.now, tenant, self.weight, Since::FirstToken, it));
        state.shares.end(state.now, tenant, self.weight, Since::Arrival, arrived);
    }
}
