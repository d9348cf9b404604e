//! Shares a router's CPU between tenants, and keeps long computations off the sockets' threads.
//!
//! The runtime serves tasks in order, so a tenant with a thousand busy connections would get a
//! thousand turns to another's one. Its work therefore waits in lines of its own, and only a few
//! pieces at a time go on to compete with other tenants'.

use std::cell::Cell;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use parking_lot::Mutex;
use quillpath_core::DEADLINE;
use quillpath_core::{TenantTag, Time};
use quillpath_node::lateness;
use quillpath_prompt::BadRequest;
use quillpath_routing::admission::{self, Ask};
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::yield_now;
use tokio::time::Instant;

use crate::RefusalKind;
use crate::error::ApiError;

/// In an overload, a flood's request gets this long for its turn and its body. Its head may have
/// lain unseen behind other bodies for as long again.
pub const FLOOD_INTAKE: Duration = Duration::from_secs(3);
/// So many of a tenant's refusals may wait for their long bodies over HTTP/2.
const DISCARDS: usize = 100;

/// Work in steps goes on for this part of the time that it has stood aside, up to so long.
const STINTS: u32 = 8;
const LONGEST_STINT: Duration = Duration::from_millis(2);

/// Work that waits for its turn. Each kind has a line of its own, so that new text never delays a hit.
#[derive(Clone, Copy)]
pub enum WorkLine {
    /// Beginning to read a body.
    Entry,
    /// Parsing and hashing a long body, which even a prompt that is remembered needs.
    Parse,
    /// Tokenising new text in steps.
    Steps,
    /// Tokenising new text that cannot be taken in steps.
    Tokenise,
}

/// How long a request may stand in lines.
#[derive(Clone, Copy)]
pub struct Patience {
    pub since: Instant,
    /// What its tenant allows beyond the usual deadline. With any, an overload does not refuse it.
    pub extra: Duration,
    /// Its tenant's weight, and what it costs. A stream that is resumed counts as a turn.
    pub ask: Ask,
}

impl Patience {
    pub fn usual() -> Self {
        Self { since: Instant::now(), extra: Duration::ZERO, ask: Ask::default() }
    }

    /// Whether an overload may refuse it before its deadline. A resumed stream has been accepted.
    pub fn may_be_shed(&self) -> bool {
        self.extra.is_zero() && !self.ask.is_turn
    }
}

/// The turns of all tenants together: twice what one may have, so that one never takes the last.
pub struct Lines {
    cores: usize,
    opened: Instant,
    all: [Arc<Semaphore>; 4],
    waiting: [Mutex<admission::Line>; 4],
}

/// One tenant's turns.
pub struct Turns {
    lines: Arc<Lines>,
    tenant: TenantTag,
    own: [Arc<Semaphore>; 4],
    pub reading: Throttle,
    pub writing: Throttle,
    pub discards: Semaphore,
    /// When the line for entry last refused one of its requests.
    refused_at: Mutex<Option<Instant>>,
}

struct Place<'a>(&'a Mutex<admission::Line>, usize);

impl Drop for Place<'_> {
    fn drop(&mut self) {
        self.0.lock().leave(self.1);
    }
}

/// For short pieces of work on the sockets' threads.
pub struct Throttle(Semaphore);

impl Throttle {
    /// Lets other tenants' tasks run first, however many of this tenant's are ready.
    pub async fn give_way(&self) {
        let _turn = self.0.acquire().await;
        yield_now().await;
    }
}

/// Whether this thread has run out of work since it last asked.
fn has_been_idle() -> bool {
    thread_local!(static PARKS: Cell<u64> = const { Cell::new(0) });
    let parks = Handle::current().metrics().worker_park_count(0);
    PARKS.replace(parks) != parks
}

/// In the order of [`WorkLine`]. Threads get half the cores, so that cold prompts cannot starve the
/// streams in flight.
fn one_tenants_turns(cores: usize) -> [usize; 4] {
    [8 * cores, cores.div_ceil(2), 2 * cores, cores.div_ceil(2)]
}

impl Lines {
    pub fn new(cores: usize) -> Arc<Self> {
        let all = one_tenants_turns(cores).map(|turns| Semaphore::new(2 * turns).into());
        Arc::new(Self { cores, opened: Instant::now(), all, waiting: Default::default() })
    }

    fn now(&self) -> Time {
        Time::ZERO + self.opened.elapsed()
    }

    pub fn turns(self: &Arc<Self>, tenant: TenantTag) -> Turns {
        Turns {
            lines: self.clone(),
            tenant,
            own: one_tenants_turns(self.cores).map(|turns| Semaphore::new(turns).into()),
            reading: Throttle(Semaphore::new(2 * self.cores)),
            writing: Throttle(Semaphore::new(2 * self.cores)),
            discards: Semaphore::new(DISCARDS),
            refused_at: Mutex::default(),
        }
    }
}

impl Turns {
    pub(crate) async fn take(
        &self,
        line: WorkLine,
        patience: Patience,
    ) -> Result<[OwnedSemaphorePermit; 2], ApiError> {
        let mut turn = pin!(async {
            let own = self.own[line as usize].clone().acquire_owned().await;
            let any = self.lines.all[line as usize].clone().acquire_owned().await;
            [own, any].map(|turn| turn.expect("no line is ever closed"))
        });
        let waiting = &self.lines.waiting[line as usize];
        let ask =
            Ask { tenant: self.tenant, is_patient: !patience.extra.is_zero(), ..patience.ask };
        if let Some(turn) = turn.as_mut().now_or_never() {
            waiting.lock().serve(self.lines.now(), &ask);
            return Ok(turn);
        }
        if waiting.lock().sheds_at_once(self.lines.now(), &ask) {
            return Err(self.refuse(line));
        }
        // It waits on the same terms as at the router's door.
        let place = Place(waiting, waiting.lock().join(self.lines.now(), ask));
        loop {
            if let Ok(turn) = tokio::time::timeout(admission::Line::PATIENCE, &mut turn).await {
                waiting.lock().serve(self.lines.now(), &ask);
                return Ok(turn);
            }
            let Patience { since, extra, .. } = patience;
            let is_late = since.elapsed() + admission::Line::PATIENCE >= DEADLINE + extra;
            if is_late
                || patience.may_be_shed() && waiting.lock().is_shed(self.lines.now(), place.1)
            {
                return Err(self.refuse(line));
            }
        }
    }

    /// Lets only so many requests begin in each round of the run queue. A router that is short of
    /// CPU then has its backlog in a line, unread and ready to be refused, and not in front of every
    /// answer.
    pub async fn enter(&self, patience: Patience) -> Result<(), ApiError> {
        let _turn = self.in_time(patience, pin!(self.take(WorkLine::Entry, patience))).await??;
        if !has_been_idle() {
            self.reading.give_way().await;
            // Its stream will cost far more than its start, so a late router lets in fewer still.
            let late = lateness::current();
            if late > lateness::SHORT_OF_CPU {
                tokio::time::sleep(late.min(admission::Line::PATIENCE / 4)).await;
            }
        }
        Ok(())
    }

    /// Whether the tenant is sending more than the router can let in, and this request is not spared.
    pub fn is_in_flood(&self, patience: Patience) -> bool {
        let is_shed = self.refused_at.lock().is_some_and(|at| at.elapsed() < FLOOD_INTAKE);
        is_shed && patience.may_be_shed()
    }

    fn refuse(&self, line: WorkLine) -> ApiError {
        if let WorkLine::Entry = line {
            *self.refused_at.lock() = Some(Instant::now());
        }
        RefusalKind::Tokenising.into()
    }

    /// Gives up the `intake` of a flood's request that takes too long. Its body may be stuck behind
    /// the others on its connection, and only a part of that wait is on its clock.
    pub async fn in_time<T>(
        &self,
        patience: Patience,
        mut intake: Pin<&mut impl Future<Output = T>>,
    ) -> Result<T, ApiError> {
        let mut due = patience.since + FLOOD_INTAKE;
        loop {
            match tokio::time::timeout_at(due, &mut intake).await {
                Ok(done) => return Ok(done),
                Err(_) if self.is_in_flood(patience) => return Err(RefusalKind::Tokenising.into()),
                Err(_) => due = Instant::now() + admission::Line::PATIENCE,
            }
        }
    }

    /// Runs `work` on another thread.
    pub async fn on_thread<T: Send + 'static>(
        &self,
        line: WorkLine,
        patience: Patience,
        work: impl FnOnce() -> Result<T, ApiError> + Send + 'static,
    ) -> Result<T, ApiError> {
        let turn = self.take(line, patience).await?;
        let done = tokio::task::spawn_blocking(move || {
            let _turn = turn;
            work()
        });
        done.await.map_err(|_| ApiError::unavailable("the router is stopping"))?
    }

    /// Repeats `step` in place until it returns false, and serves the sockets in between.
    ///
    /// Another thread would have to share a core with an I/O thread, and the kernel would then let
    /// it run for milliseconds at a time. With one step in each round of a busy thread, this line would
    /// be the first to shed, although its requests have been read and parsed.
    pub async fn in_steps(
        &self,
        patience: Patience,
        mut step: impl FnMut() -> Result<bool, BadRequest>,
    ) -> Result<(), ApiError> {
        let _turn = self.take(WorkLine::Steps, patience).await?;
        let mut stint_ends = Instant::now();
        while step()? {
            let stopped = Instant::now();
            if stopped >= stint_ends {
                yield_now().await;
                stint_ends = Instant::now() + (stopped.elapsed() / STINTS).min(LONGEST_STINT);
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The refusals of 60 requests a second for 4 s, in a line that passes 40.
    async fn refusals(extra: Duration, is_resumed: bool) -> usize {
        let turns = &Lines::new(1).turns(TenantTag(1));
        let request = |number| async move {
            tokio::time::sleep(Duration::from_secs(number) / 60).await;
            let ask = Ask { is_turn: is_resumed, ..Ask::default() };
            let _turn =
                turns.take(WorkLine::Entry, Patience { extra, ask, ..Patience::usual() }).await?;
            tokio::time::sleep(Duration::from_millis(200)).await;
            Ok::<_, ApiError>(())
        };
        let outcomes = futures_util::future::join_all((0..240).map(request)).await;
        outcomes.iter().filter(|it| it.is_err()).count()
    }

    #[tokio::test(start_paused = true)]
    async fn a_line_that_keeps_growing_refuses_all_but_patient_tenants_and_resumed_streams() {
        assert!((40..=80).contains(&refusals(Duration::ZERO, false).await));
        assert_eq!(refusals(Duration::from_secs(1), false).await, 0);
        assert_eq!(refusals(Duration::ZERO, true).await, 0);
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_is_refused_at_once_but_no_quiet_tenant_or_resumed_stream_is() {
        let lines = Lines::new(1);
        let (noisy, quiet) = (&lines.turns(TenantTag(1)), &lines.turns(TenantTag(2)));
        // Each tenant's line passes 400 a second.
        let request = |number: u32| async move {
            tokio::time::sleep(Duration::from_secs(number.into()) / 1000).await;
            let ask = Ask { is_turn: number % 100 == 1, ..Ask::default() };
            let patience = Patience { ask, ..Patience::usual() };
            let turns = if number.is_multiple_of(100) { quiet } else { noisy };
            let Ok(_turn) = turns.take(WorkLine::Entry, patience).await else {
                return Some((number, patience.since.elapsed()));
            };
            tokio::time::sleep(Duration::from_millis(20)).await;
            None
        };
        let outcomes = futures_util::future::join_all((0..12_000).map(request)).await;
        assert!(outcomes.iter().flatten().all(|(number, _)| number % 100 > 1));
        let settled = Vec::from_iter(outcomes[8000..].iter().flatten());
        let at_once = settled.iter().filter(|(_, wait)| wait.is_zero()).count();
        assert!(settled.len() < 2500 && at_once > 2000, "{at_once} of {}", settled.len());
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_body_is_given_up_only_if_its_tenant_overloads_the_router() {
        let lines = Lines::new(1);
        let (noisy, quiet) = (&lines.turns(TenantTag(1)), &lines.turns(TenantTag(2)));
        let upload = async |turns: &Turns, after_s| {
            tokio::time::sleep(Duration::from_secs(after_s)).await;
            let (patience, body) = (Patience::usual(), pin!(tokio::time::sleep(2 * DEADLINE)));
            turns.in_time(patience, body).await.map_err(|_| patience.since.elapsed())
        };
        assert_eq!(upload(noisy, 0).await, Ok(()));
        let request = |number| async move {
            tokio::time::sleep(Duration::from_millis(number)).await;
            let _turn = noisy.take(WorkLine::Entry, Patience::usual()).await;
            tokio::time::sleep(Duration::from_millis(20)).await;
        };
        let flood = futures_util::future::join_all((0..12_000).map(request));
        let (_, own, others) = tokio::join!(flood, upload(noisy, 8), upload(quiet, 8));
        assert_eq!((own, others), (Err(FLOOD_INTAKE), Ok(())));
    }

    #[tokio::test(start_paused = true)]
    async fn work_in_steps_takes_more_than_one_in_each_round_of_a_busy_thread() {
        let (turns, began) = (Lines::new(1).turns(TenantTag(1)), Instant::now());
        let round = Duration::from_millis(20);
        let others = async {
            loop {
                tokio::time::advance(round).await;
            }
        };
        let mut steps = 0..13;
        tokio::select! {
            biased;
            _ = turns.in_steps(Patience::usual(), || Ok(steps.next().is_some())) => {}
            () = others => {}
        }
        assert!(began.elapsed() <= 2 * round);
    }

    #[tokio::test]
    async fn a_tenant_whose_work_never_ends_takes_no_turn_from_another() {
        let lines = Lines::new(2);
        let (noisy, quiet) = (lines.turns(TenantTag(1)), lines.turns(TenantTag(2)));
        for line in [WorkLine::Entry, WorkLine::Parse, WorkLine::Steps, WorkLine::Tokenise] {
            let take = |turns: &Turns| turns.take(line, Patience::usual()).now_or_never();
            let taken: Vec<_> = std::iter::from_fn(|| take(&noisy)).collect();
            assert!(!taken.is_empty() && take(&quiet).is_some());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_burst_waits_for_its_turns_until_its_deadline() {
        let (turns, patience) = (Lines::new(1).turns(TenantTag(1)), Patience::usual());
        let work = |_| async {
            let _turn = turns.take(WorkLine::Tokenise, patience).await?;
            tokio::time::sleep(DEADLINE / 10).await;
            Ok::<_, ApiError>(())
        };
        let outcomes = futures_util::future::join_all((0..12).map(work)).await;
        assert_eq!(outcomes.iter().filter(|it| it.is_ok()).count(), 10);
    }

    #[tokio::test]
    async fn a_tenant_passes_another_tenants_backlog_on_the_sockets_threads() {
        let (lines, order) = (Lines::new(1), Arc::new(Mutex::new(Vec::new())));
        let mut tasks = tokio::task::JoinSet::new();
        for (name, count) in [("noisy", 40), ("quiet", 1)] {
            for turns in std::iter::repeat_n(Arc::new(lines.turns(TenantTag::of(name))), count) {
                let order = order.clone();
                tasks.spawn(async move {
                    turns.reading.give_way().await;
                    order.lock().push(name);
                });
            }
        }
        tasks.join_all().await;
        assert!(order.lock()[..5].contains(&"quiet"), "{order:?}");
    }
}
