//! The workers that have lately joined a model's fleet, and which of them wants
//! [a prefix to fetch](Pool::introduce).

use std::future::poll_fn;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use quillpath_core::Time;
use quillpath_core::wire::{Slot, Update};
use quillpath_routing::Pool;

use super::inbox::News;
use super::workers::OpenJob;

/// Those that link so soon after the first are the fleet itself, as a router meets it.
const GATHERING: Duration = Duration::from_secs(3);
const NEW_FOR: Duration = Duration::from_secs(60);
/// So many are looked at in one tick, in turn.
const AT_ONCE: usize = 16;
const LONGEST_FETCH: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Newcomers {
    /// All that a request reads while there are none.
    is_any_waiting: AtomicBool,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    first_joined: Option<Time>,
    joined: Vec<(Slot, Time)>,
    waiting: Vec<Slot>,
}

impl Newcomers {
    pub fn join(&self, now: Time, slot: Slot) {
        let mut state = self.state.lock();
        if now - *state.first_joined.get_or_insert(now) > GATHERING {
            state.joined.retain(|it| it.0 != slot);
            state.joined.push((slot, now));
        }
    }

    /// Call at every tick.
    pub fn review(&self, now: Time, pool: &Pool) {
        let State { joined, waiting, .. } = &mut *self.state.lock();
        joined.retain(|&(_, at)| now - at < NEW_FOR);
        let turn = AT_ONCE.min(joined.len());
        *waiting = joined[..turn].iter().map(|it| it.0).filter(|&it| pool.lacks_work(it)).collect();
        joined.rotate_left(turn);
        self.is_any_waiting.store(!waiting.is_empty(), Relaxed);
    }

    /// No request waits for this.
    pub fn take_one(&self) -> Option<Slot> {
        let mut state = self.is_any_waiting.load(Relaxed).then(|| self.state.try_lock())??;
        self.is_any_waiting.store(state.waiting.len() > 1, Relaxed);
        state.waiting.pop()
    }
}

/// Keeps a newcomer's notice open until it has its blocks. One that would compute them is cancelled.
pub async fn see_through(mut job: OpenJob) {
    let is_done = async {
        loop {
            match poll_fn(|task| job.updates.poll_next(task)).await {
                Some(News::Update(Update::Progress(_))) => {}
                Some(News::Update(Update::Began { .. } | Update::Refused(_))) => return true,
                _ => return false,
            }
        }
    };
    if tokio::time::timeout(LONGEST_FETCH, is_done).await == Ok(true) {
        job.forget();
    }
}
