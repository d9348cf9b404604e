//! Acts on what one router says, and notices when it says nothing.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures_util::FutureExt;
use futures_util::future::{Fuse, FusedFuture, join};
use quillpath_core::ledger::Ledger;
use quillpath_core::wire::{FromRouter, Incarnation, ToRouter};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tracing::warn;

use super::RouterId;
use super::dialler::{Dialler, SHORTEST_REDIAL, TRIAL};
use crate::clock::{self, Alarm};
use crate::link::{Receiver, Sender, Urgency, resending_time};

/// Silence is counted in checks that really ran, so a node that wakes from a pause blames nobody.
const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// The first counts for two. The next probe comes before it, so a sound link wakes nobody.
const FIRST_CHECK: Duration = Duration::from_millis(850);
/// Once a relay has been silent for so long, the links of the routers behind it are timed again.
const RELAY_SILENCE: Duration = Duration::from_secs(2);
/// A link is dead after so long a silence, if new connections pass. Until then TCP's back-off may
/// still end, and after it a stream has just the time to go on over another link. This goes by the
/// clock, as the stream's deadline does.
const DEAD_AFTER: Duration = Duration::from_millis(7500);
/// Otherwise it is given up after so long, which costs a stand-in its jobs. Its router may only be
/// paused, so the connection is kept if that host answers.
const LONGEST_SILENCE: Duration = Duration::from_secs(12);
/// After so long a silence, one link may come back long before the other.
const DOUBT_AFTER: Duration = Duration::from_millis(1500);
/// The time in which a router that wakes from a pause speaks on its old links.
const WAKING: Duration = Duration::from_millis(250);
const STOCK_PART: usize = 8192;

impl Dialler {
    pub(super) async fn serve(
        self: &Arc<Self>,
        dialled: &str,
        (router, incarnation): (RouterId, Incarnation),
        [sender, jobs]: [&Sender<ToRouter>; 2],
        receiver: &mut Receiver<FromRouter>,
        mut is_vouched_for: watch::Receiver<bool>,
    ) -> Result<Infallible> {
        let (mut alarm, mut next_check) = (Alarm::new()?, clock::now() + FIRST_CHECK);
        let (mut silence, mut new_path) = (Duration::ZERO, pin!(Fuse::terminated()));
        // Since both links were last known to pass. With jobs at stake, each must deliver what it
        // was given: hearing the router does not end TCP's back-off in the other direction.
        let (mut doubt, mut receipt) = (Duration::ZERO, pin!(Fuse::terminated()));
        let mut is_relay = false;
        loop {
            // A relay's own silence speaks for the routers behind it. A bridge may get jobs to lose.
            let is_hushed = *is_vouched_for.borrow_and_update() && !is_relay;
            let is_watched = !is_hushed || self.is_bridge();
            let message = tokio::select! {
                biased;
                message = receiver.recv() => message.context("it closed the link")?,
                Ok(()) = is_vouched_for.changed() => {
                    let has_jobs = self.shared.ties.has_jobs(incarnation);
                    if *is_vouched_for.borrow() && !has_jobs {
                        (silence, doubt) = (Duration::ZERO, Duration::ZERO);
                        receiver.stop_asking();
                        new_path.set(Fuse::terminated());
                    }
                    next_check = next_check.max(clock::now());
                    continue;
                }
                () = alarm.at(next_check), if is_watched => {
                    let lateness = clock::now() - next_check;
                    next_check = next_check + lateness + CHECK_INTERVAL;
                    // A relay that is only late still has its kernel answer, so this feeds no overload.
                    if is_relay && receiver.is_resending() {
                        self.reporter.bypass(router);
                    }
                    let has_jobs = self.shared.ties.has_jobs(incarnation);
                    if is_hushed && !has_jobs && receipt.is_terminated() {
                        (silence, doubt) = (Duration::ZERO, Duration::ZERO);
                        continue;
                    }
                    if doubt.is_zero() {
                        (silence, doubt) = (CHECK_INTERVAL, FIRST_CHECK);
                    }
                    doubt += lateness;
                    if is_hushed {
                        silence = Duration::ZERO;
                    }
                    let is_only_slow = silence >= DOUBT_AFTER && receiver.is_host_answering();
                    if silence >= LONGEST_SILENCE {
                        is_only_slow.then(|| sender.part());
                        bail!("it went silent");
                    }
                    if silence >= RELAY_SILENCE && std::mem::take(&mut is_relay) {
                        self.reporter.doubt(router);
                    }
                    let is_in_doubt = silence == DOUBT_AFTER || is_hushed && doubt >= DOUBT_AFTER;
                    if has_jobs && is_in_doubt && receipt.is_terminated() {
                        receipt.set(join(jobs.delivered(), sender.delivered()).map(drop).fuse());
                    }
                    let left = DEAD_AFTER.saturating_sub(doubt);
                    let may_be_dead = has_jobs || silence >= DOUBT_AFTER && !is_only_slow;
                    if may_be_dead && left <= resending_time() + WAKING && new_path.is_terminated() {
                        // A bridge's jobs lose nothing by a new link.
                        let least = if has_jobs { Duration::ZERO } else { left };
                        new_path.set(self.await_new_path(dialled, incarnation, least).fuse());
                    }
                    (silence, doubt) = (silence + CHECK_INTERVAL, doubt + CHECK_INTERVAL);
                    continue;
                }
                () = &mut receipt => {
                    doubt = silence;
                    new_path.set(Fuse::terminated());
                    continue;
                }
                () = &mut new_path => bail!("it went silent, though new connections pass"),
            };
            silence = Duration::ZERO;
            receiver.stop_asking();
            if receipt.is_terminated() {
                (doubt, next_check) = (Duration::ZERO, clock::now() + FIRST_CHECK);
                new_path.set(Fuse::terminated());
            }
            match message {
                FromRouter::Probe(_) | FromRouter::Hush(_) | FromRouter::Probes(_) => {
                    let mut alive = vec![incarnation];
                    match message {
                        FromRouter::Probe(sent) => self.reporter.probed(router, sent, false),
                        FromRouter::Hush(sent) => self.reporter.probed(router, sent, true),
                        FromRouter::Probes(readings) => {
                            is_relay = !readings.is_empty();
                            alive.extend(self.reporter.probed_through(router, &readings));
                        }
                        _ => {}
                    }
                    let now = clock::now();
                    self.update_roster(|roster| alive.iter().for_each(|&it| roster.heard(it, now)));
                }
                FromRouter::Repair(repair) => self.reporter.repair(router, sender, repair),
                FromRouter::Follow(partitions) => self.reporter.follow(router, partitions),
                FromRouter::Fleet(fleet) => self.learn(incarnation, fleet),
                FromRouter::Ledger(part) => self.merge(*part),
                FromRouter::News { ledger, fingerprint, wants_note } => self.take_news(
                    incarnation,
                    (*ledger, fingerprint),
                    wants_note.then_some(sender),
                ),
                FromRouter::Disbelieved => self.shared.ledger.change(Ledger::drop_unsealed),
                FromRouter::Copy { to, chunks } => {
                    self.shared.network.expect_abroad(&to.address);
                    self.holder.copy(to, &chunks)
                }
                FromRouter::TakeStock => {
                    let stock = self.holder.stock();
                    let parts = Vec::from_iter(stock.chunks(STOCK_PART).map(<[_]>::to_vec));
                    sender.send_parts(parts.into_iter().chain([Vec::new()]).map(ToRouter::Stock));
                }
                FromRouter::Warning(problem) => warn!("this node is misconfigured: {problem}"),
                FromRouter::CaughtUp => self.shared.links.send_modify(|links| {
                    let this = links.iter_mut().filter(|link| link.incarnation == incarnation);
                    this.for_each(|link| link.caught_up = true);
                }),
                FromRouter::TurnedAway(reason) => bail!("it turned this node away: {reason}"),
                _ => bail!("it spoke out of turn"),
            }
        }
    }

    /// Ends once `router` has welcomed a new connection, its old link has had time to speak too,
    /// and the `least` has passed. A balancer may lead to another router, whose welcome proves nothing.
    async fn await_new_path(&self, dialled: &str, router: Incarnation, least: Duration) {
        let earliest = clock::now() + least;
        let welcome = || async {
            let dialling =
                self.shared.network.dial_with::<ToRouter, FromRouter>(dialled, Urgency::Patient);
            let (_sender, mut receiver) = dialling.await.ok()?;
            receiver.recv().await
        };
        while !matches!(timeout(TRIAL, welcome()).await, Ok(Some(FromRouter::Welcome { incarnation, .. })) if incarnation == router)
        {
            sleep(SHORTEST_REDIAL).await;
        }
        sleep(WAKING.max(earliest - clock::now())).await;
    }
}
