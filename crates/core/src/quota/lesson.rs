//! What one router sends another, a page at a time, so that the other has all the counts.
//!
//! The pupil's greetings say what it [wants](Wants). So one that was paused, cut off or restarted
//! gets only what has changed meanwhile. journal/passing-counts.md has the options.

use std::collections::BTreeMap;

use super::arbiter::{Router, Touch};
use super::counts::PAGE;
use super::{Arbiter, Call, Span, Usage, Version, Wants};
use crate::Time;
use crate::wire::Incarnation;

/// It lasts as long as one link.
pub struct Lesson {
    teacher: Incarnation,
    /// Where the next page of the teacher's own counts begins, until they have all been sent. The
    /// link carries each later change.
    own: Option<Version>,
    /// Where the last page of each other router's counts ended.
    sent: BTreeMap<Incarnation, Version>,
    has_taught_all: bool,
}

impl Lesson {
    /// `wants` are those of the link's first greeting. Every change from now on must be sent too.
    pub fn new(arbiter: &Arbiter, teacher: Incarnation, wants: Option<&Wants>) -> Self {
        let wanted = wants.map(|it| it.of(teacher)).unwrap_or_default();
        // The pupil has closed all requests of an earlier link.
        let open = arbiter.routers.get(&teacher).and_then(|it| it.counts.first_open());
        Self {
            teacher,
            own: Some(open.map_or(wanted, |it| it.min(wanted))),
            sent: BTreeMap::new(),
            has_taught_all: false,
        }
    }

    /// About one page in all, and whether the pupil then lacks nothing. It must have handled the
    /// earlier pages before it said what it `wants`.
    pub fn next(
        &mut self,
        now: Time,
        arbiter: &Arbiter,
        wants: Option<&Wants>,
    ) -> (Vec<Call>, bool) {
        let mut calls = Vec::new();
        let own = arbiter.routers.get_key_value(&self.teacher);
        let others = arbiter.routers.iter().filter(|it| *it.0 != self.teacher);
        for (&name, router) in own.into_iter().chain(others) {
            let Some(from) = self.start(name, router, wants) else { continue };
            let mut next = from;
            if let Some(replica) = arbiter.page(now, name, &mut next) {
                calls.push(Call::Replica(replica, Span { from, to: next.min(router.whole_to) }));
            }
            let has_more = router.counts.has_any_from(next);
            if name == self.teacher {
                self.own = has_more.then_some(next);
            } else if next > from {
                self.sent.insert(name, next);
            }
            if has_more || weight(&calls) >= PAGE {
                return (calls, false);
            }
        }
        self.has_taught_all = true;
        (calls, true)
    }

    fn start(&self, name: Incarnation, router: &Router, wants: Option<&Wants>) -> Option<Version> {
        let sent = self.sent.get(&name).copied().unwrap_or_default();
        match wants.map(|it| it.of(name)) {
            _ if name == self.teacher => self.own,
            Some(wanted) if wanted < router.whole_to => Some(wanted),
            // What is not known to be whole can never satisfy it, and is sent once.
            Some(wanted) => Some(wanted.max(sent)),
            // A pupil that does not say gets everything once, and then what departed routers left.
            None => (!self.has_taught_all || router.touch == Touch::Lost).then_some(sent),
        }
    }
}

fn weight(calls: &[Call]) -> usize {
    let of = |call: &Call| match call {
        Call::Replica(replica, _) => replica.tenants.values().map(Usage::weight).sum(),
        _ => 0,
    };
    calls.iter().map(of).sum()
}
