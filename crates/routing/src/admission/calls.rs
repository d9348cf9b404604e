//! Gives whatever comes free to the request that is first in [line](Line).
//!
//! The window knows its room, and calls as many as fit. Room at a worker is found only by a request
//! that looks, and may suit no other. So in an overload the finder *offers* it to the first in line,
//! and looks again once that has tried.

use std::task::Waker;

use foldhash::HashMap;

use super::Line;
use super::tuning::{MOST_IN_VAIN, OFFER_LASTS};
use quillpath_core::Time;

#[derive(Clone, Copy)]
enum Call {
    /// The window keeps room for so much work.
    Window(u32),
    /// The finder's key and cost.
    Offer { from: usize, cost: f32, until: Time },
    /// The request's own offer has been tried.
    Again,
}

#[derive(Default)]
struct Waiter {
    waker: Option<Waker>,
    call: Option<Call>,
    /// The work of its order, if that waits only for the window.
    ready: Option<u32>,
    no_offer_until: Time,
    offers_in_vain: u32,
}

impl Waiter {
    fn wake(&mut self, call: Call) {
        self.call.get_or_insert(call);
        self.waker.take().into_iter().for_each(Waker::wake);
    }
}

/// Keys are those of the line.
#[derive(Default)]
pub(super) struct Calls {
    waiters: HashMap<usize, Waiter>,
    /// How many wait only for the window.
    pub ready: usize,
    /// The work of those that it has called, and that have not come yet.
    pub called: u32,
}

impl Calls {
    fn waiter(&mut self, key: usize) -> &mut Waiter {
        self.waiters.entry(key).or_default()
    }

    /// If it is not, `waker` is woken once it is.
    pub fn is_called(&mut self, key: usize, waker: &Waker) -> bool {
        let waiter = self.waiter(key);
        waiter.waker = Some(waker.clone());
        waiter.call.is_some()
    }

    pub fn has_window(&mut self, key: usize) -> bool {
        matches!(self.waiter(key).call, Some(Call::Window(_)))
    }

    /// The cost of the request whose room this one is offered.
    pub fn offered(&mut self, key: usize) -> Option<f32> {
        let Some(Call::Offer { cost, .. }) = self.waiter(key).call else { return None };
        Some(cost)
    }

    pub fn await_window(&mut self, key: usize, work: u32) {
        self.end(key);
        self.waiter(key).ready = Some(work);
        self.ready += 1;
    }

    pub fn fill_window(&mut self, line: &Line, room: f32) {
        let mut order = line.order();
        while self.ready > 0
            && room > self.called as f32
            && let Some(key) = order.next()
        {
            if let Some(work) = self.waiter(key).ready.take() {
                self.waiter(key).call = None;
                self.waiter(key).wake(Call::Window(work));
                (self.ready, self.called) = (self.ready - 1, self.called + work);
            }
        }
    }

    /// Whether a request that has found room at a worker must leave it to one before it.
    pub fn gives_way(&mut self, now: Time, line: &Line, from: usize, cost: f32) -> bool {
        let Waiter { call, offers_in_vain, .. } = *self.waiter(from);
        if !matches!(call, None | Some(Call::Again)) || offers_in_vain >= MOST_IN_VAIN {
            return false;
        }
        let mut is_spoken_for = false;
        for key in line.order().take_while(|&key| key != from) {
            let waiter = self.waiter(key);
            match waiter.call {
                Some(Call::Offer { until, .. }) => is_spoken_for |= now < until,
                None if waiter.ready.is_none() && now >= waiter.no_offer_until => {
                    waiter.wake(Call::Offer { from, cost, until: now + OFFER_LASTS });
                    return true;
                }
                _ => {}
            }
        }
        is_spoken_for
    }

    /// The request has looked for a worker in vain.
    pub fn decline(&mut self, now: Time, key: usize) {
        if let Some(Call::Offer { from, .. }) = self.waiter(key).call {
            self.waiter(key).no_offer_until = now + OFFER_LASTS;
            self.waiters.entry(from).and_modify(|it| it.offers_in_vain += 1);
        }
        self.end(key);
    }

    pub fn leave(&mut self, key: usize) {
        self.end(key);
        self.waiters.remove(&key);
    }

    fn end(&mut self, key: usize) {
        self.ready -= usize::from(self.waiter(key).ready.take().is_some());
        match self.waiter(key).call.take() {
            Some(Call::Window(work)) => self.called -= work,
            Some(Call::Offer { from, .. }) => {
                self.waiters.entry(from).and_modify(|it| it.wake(Call::Again));
            }
            Some(Call::Again) | None => {}
        }
    }
}
