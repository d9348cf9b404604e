//! A timer for a time that nearly every update puts off.

use std::pin::{Pin, pin};
use std::task::{Context, Poll, Waker};

use quillpath_core::Time;
use quillpath_node::clock;
use tokio::task::unconstrained;
use tokio::time::{Sleep, sleep};

/// It is set again only once it has rung too early, so an update need not touch the runtime's timers.
#[derive(Default)]
pub struct Alarm(Option<Setting>);

struct Setting {
    rings_at: Time,
    waker: Waker,
    timer: Pin<Box<Sleep>>,
}

impl Alarm {
    pub fn poll_at(&mut self, due: Time, task: &mut Context<'_>) -> Poll<()> {
        let now = clock::now();
        let is_outdated = |it: &mut Setting| it.rings_at > due || (it.rings_at..due).contains(&now);
        self.0.take_if(|it| is_outdated(it) || !it.waker.will_wake(task.waker()));
        if self.0.as_ref().is_some_and(|it| now < it.rings_at) {
            return Poll::Pending;
        }
        let mut setting = self.0.take().unwrap_or_else(|| Setting {
            rings_at: due,
            waker: task.waker().clone(),
            timer: Box::pin(sleep(due - now)),
        });
        // A task that had used up its turn would otherwise leave the timer unstarted.
        let rung = pin!(unconstrained(setting.timer.as_mut())).poll(task);
        self.0 = rung.is_pending().then_some(setting);
        rung
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;
    use std::time::Duration;

    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn it_rings_at_the_latest_time_given_whether_that_is_earlier_or_later() {
        for first_ms in [5, 3_600_000] {
            let (mut alarm, now) = (Alarm::default(), clock::now());
            let [first, last] = [first_ms, 40].map(|ms| now + Duration::from_millis(ms));
            poll_fn(|task| alarm.poll_at(first, task)).now_or_never();
            poll_fn(|task| alarm.poll_at(last, task)).await;
            assert!(clock::now() >= last);
        }
    }
}
