//! A bridge's jobs for one run of one router, over any number of links.
//!
//! Both ends count each job's [numbered](Update::is_numbered) updates, which leave in order. The
//! bridge keeps them until a receipt shows that the router has taken them. A new link begins with the
//! router's counts, and the bridge goes on from there.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use parking_lot::Mutex;
use quillpath_core::TenantTag;
use quillpath_core::wire::{JobId, MAX_SENT_WEIGHT, PROGRESS_INTERVAL, ToRouter, Update};
use tokio::sync::Notify;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use crate::link::{InLine, Sender};

/// A job that has kept so much waits, and its engine's response is not read meanwhile. It is over a
/// minute of a stream of 100 tokens a second.
const MOST_KEPT_BYTES: usize = 2 << 20;
/// A receipt is asked for this often, or once a job has kept so much.
const RECEIPT_INTERVAL: Duration = Duration::from_millis(500);
const RECEIPT_BYTES: usize = MOST_KEPT_BYTES / 4;

#[derive(Default)]
pub struct Tie {
    state: Mutex<State>,
    /// A job may have room again, or its update may have left the link's line.
    moved: Notify,
    receipt_due: Notify,
}

#[derive(Default)]
struct State {
    link: Option<Sender<ToRouter>>,
    /// How often that has changed.
    era: u64,
    logs: HashMap<JobId, Log>,
}

/// One job's updates, from its order until it is cancelled or the router has taken the last.
struct Log {
    tenant: TenantTag,
    /// How many the router has taken, and how many the link has.
    taken: usize,
    sent: usize,
    /// All after those that were taken.
    kept: VecDeque<Update>,
    bytes: usize,
    /// What its latest [`Update::Progress`] said.
    own: Duration,
    /// Waits while the next is in the link's line. Dropping it withdraws that.
    in_line: Option<AbortOnDropHandle<()>>,
}

fn weight(update: &Update) -> usize {
    size_of::<Update>() + update.weight()
}

impl Log {
    /// Drops what the router has taken, and says whether that was the job's last.
    fn confirm(&mut self, taken: usize) -> bool {
        let mut is_over = false;
        for update in self.kept.drain(..taken.saturating_sub(self.taken)) {
            self.bytes -= weight(&update);
            is_over |= update.is_last();
        }
        self.taken = self.taken.max(taken);
        is_over
    }
}

impl Tie {
    pub fn open(&self, id: JobId, tenant: TenantTag) {
        let (taken, sent, kept, bytes, own, in_line) = Default::default();
        self.state.lock().logs.insert(id, Log { tenant, taken, sent, kept, bytes, own, in_line });
    }

    pub fn cancel(&self, id: JobId) {
        self.state.lock().logs.remove(&id);
    }

    pub fn has_jobs(&self) -> bool {
        !self.state.lock().logs.is_empty()
    }

    pub fn send(self: &Arc<Self>, id: JobId, update: Update) {
        self.keep(&mut self.state.lock(), id, update);
    }

    /// Waits until the job has room, and then while its update is in the link's line.
    pub async fn send_in_turn(self: &Arc<Self>, id: JobId, update: Update) {
        let mut update = Some(update);
        let mut advance = || {
            let state = &mut *self.state.lock();
            let Some(log) = state.logs.get(&id) else { return true };
            match update.take_if(|_| log.bytes < MOST_KEPT_BYTES) {
                Some(update) => self.keep(state, id, update),
                None => update.is_none() && log.in_line.is_none(),
            }
        };
        // Most need no place among the waiters.
        while !advance() {
            let moved = pin!(self.moved.notified());
            if advance() {
                return;
            }
            moved.await;
        }
    }

    /// Returns false if the job has an update in the link's line.
    fn keep(self: &Arc<Self>, state: &mut State, id: JobId, update: Update) -> bool {
        let update = if update.weight() > MAX_SENT_WEIGHT { Update::Failed } else { update };
        if let Update::Progress(own) = update {
            state.logs.entry(id).and_modify(|log| log.own = own);
        }
        let Some(log) = state.logs.get_mut(&id).filter(|_| update.is_numbered()) else {
            _ = state.link.as_ref().map(|link| link.send(&ToRouter::Job(id, update)));
            return true;
        };
        log.bytes += weight(&update);
        log.kept.push_back(update);
        state.link.iter().for_each(|link| self.pump(link, state.era, id, log));
        log.in_line.is_none()
    }

    /// Gives the link a job's updates, up to the first that has to wait in its line.
    fn pump(self: &Arc<Self>, link: &Sender<ToRouter>, era: u64, id: JobId, log: &mut Log) {
        while log.in_line.is_none()
            && let Some(update) = log.kept.get(log.sent - log.taken)
        {
            let message = ToRouter::Job(id, update.clone());
            if update.weight() == 0 {
                _ = link.send(&message);
            } else if let Some(waiting) = link.send_in_turn(log.tenant, message, weight(update)) {
                let task = tokio::spawn(self.clone().await_turn(waiting, era, id));
                log.in_line = Some(AbortOnDropHandle::new(task));
                return;
            }
            log.sent += 1;
        }
        if log.bytes >= RECEIPT_BYTES {
            self.ask_for_receipt();
        }
    }

    async fn await_turn(self: Arc<Self>, waiting: InLine, era: u64, id: JobId) {
        let mut left = pin!(waiting.left());
        while timeout(PROGRESS_INTERVAL, &mut left).await.is_err() {
            // A job that has ended reports no more, and its router would take the wait for silence.
            let state = self.state.lock();
            let ended =
                state.logs.get(&id).filter(|it| it.kept.back().is_some_and(Update::is_last));
            if let Some((link, log)) = state.link.as_ref().zip(ended) {
                _ = link.send(&ToRouter::Job(id, Update::Progress(log.own)));
            }
        }
        let state = &mut *self.state.lock();
        if state.era == era
            && let Some((link, log)) = state.link.as_ref().zip(state.logs.get_mut(&id))
        {
            (log.in_line, log.sent) = (None, log.sent + 1);
            self.pump(link, era, id, log);
            self.moved.notify_waiters();
        }
    }

    /// Goes on over a new link, whose router has `taken` so many updates of each job that it still
    /// wants. Returns the other jobs, which are to be cancelled.
    pub fn resume(self: &Arc<Self>, link: Sender<ToRouter>, taken: &[(JobId, u64)]) -> Vec<JobId> {
        let state = &mut *self.state.lock();
        state.era += 1;
        let mut wanted = HashSet::default();
        for &(id, taken) in taken {
            let taken = taken as usize;
            let can_go_on =
                |log: &&mut Log| (log.taken..=log.taken + log.kept.len()).contains(&taken);
            let Some(log) = state.logs.get_mut(&id).filter(can_go_on) else {
                _ = link.send(&ToRouter::Job(id, Update::Lost));
                continue;
            };
            if !log.confirm(taken) {
                (log.sent, log.in_line) = (taken, None);
                self.pump(&link, state.era, id, log);
                wanted.insert(id);
            }
        }
        state.link = Some(link);
        self.moved.notify_waiters();
        state.logs.extract_if(|id, _| !wanted.contains(id)).map(|(id, _)| id).collect()
    }

    pub fn unlink(&self) {
        let state = &mut *self.state.lock();
        (state.link, state.era) = (None, state.era + 1);
        state.logs.values_mut().for_each(|log| log.in_line = None);
        self.moved.notify_waiters();
    }

    /// Drops all that is kept, and whatever its jobs send later.
    pub fn end(&self) {
        *self.state.lock() = State::default();
        self.moved.notify_waiters();
    }

    pub fn ask_for_receipt(&self) {
        self.receipt_due.notify_one();
    }

    /// Drops updates as the router takes them from `link`. Only one may run at a time.
    pub async fn take_receipts(&self, link: &Sender<ToRouter>) -> Infallible {
        loop {
            _ = timeout(RECEIPT_INTERVAL, self.receipt_due.notified()).await;
            let sent = {
                let logs = &self.state.lock().logs;
                let unconfirmed = logs.iter().filter(|(_, log)| log.sent > log.taken);
                Vec::from_iter(unconfirmed.map(|(&id, log)| (id, log.sent)))
            };
            if sent.is_empty() {
                continue;
            }
            link.delivered().await;
            if link.is_closed() {
                return std::future::pending().await;
            }
            let logs = &mut self.state.lock().logs;
            for (id, sent) in sent {
                if logs.get_mut(&id).is_some_and(|log| log.confirm(sent)) {
                    logs.remove(&id);
                }
            }
            self.moved.notify_waiters();
        }
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use quillpath_core::wire::frame::MAX_FRAME_BYTES;

    use super::*;

    #[test]
    fn an_update_that_no_frame_can_hold_fails_its_job() {
        let half = Bytes::from(vec![0; MAX_FRAME_BYTES / 2]);
        let traced = Update::RelayTraced { events: half.clone(), kept: 0, trail: half };
        for update in [Update::RelayEnd(vec![0; MAX_FRAME_BYTES].into()), traced] {
            let tie = Arc::<Tie>::default();
            tie.open(JobId(0), TenantTag(0));
            tie.send(JobId(0), update);
            assert!(tie.state.lock().logs[&JobId(0)].kept == [Update::Failed]);
        }
    }
}
