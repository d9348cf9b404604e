//! A timer for a time that nearly every update puts off.

use std::pin::Pin;
use std::task::{Context, Poll, ready};

use quillpath_core::Time;
use quillpath_node::clock;
use tokio::time::{Sleep, sleep};

/// It is set again only once it has rung too early, so an update need not touch the runtime's timers.
#[derive(Default)]
pub struct Alarm(Option<(Time, Pin<Box<Sleep>>)>);

impl Alarm {
    pub fn poll_at(&mut self, due: Time, task: &mut Context<'_>) -> Poll<()> {
        loop {
            self.0.take_if(|(set_for, _)| {
                *set_for > due || quillpath_node::is_without!("alarm") && *set_for != due
            });
            let (set_for, timer) =
                self.0.get_or_insert_with(|| (due, Box::pin(sleep(due - clock::now()))));
            ready!(timer.as_mut().poll(task));
            let is_due = *set_for == due || clock::now() >= due;
            self.0 = None;
            if is_due {
                return Poll::Ready(());
            }
        }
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
