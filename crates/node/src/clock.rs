//! The clock that the servers feed to the state machines.

use std::io;
use std::os::fd::OwnedFd;
use std::time::Duration;

use quillpath_core::Time;
use rustix::time::{
    ClockId, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, clock_gettime,
    timerfd_create, timerfd_settime,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

/// Reads a monotonic clock that keeps running through a suspend, so that a lease taken before one
/// has expired after it.
pub fn now() -> Time {
    let reading = clock_gettime(ClockId::Boottime);
    Time::ZERO + Duration::new(reading.tv_sec as u64, reading.tv_nsec as u32)
}

/// A timer that wakes its thread once. Tokio's also wakes it on the way, at the last multiple of
/// 64 ms, and waking is most of what a lightly loaded node pays for.
pub struct Alarm {
    timer: AsyncFd<OwnedFd>,
    set_for: Option<Time>,
}

impl Alarm {
    #[expect(unsafe_code, reason = "Tokio has no safe way to watch a timer's descriptor")]
    pub fn new() -> io::Result<Self> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let timer = timerfd_create(TimerfdClockId::Boottime, flags)?;
        // SAFETY: an `OwnedFd` is one descriptor, which stays open for as long as it is held.
        let timer = unsafe { AsyncFd::register_with_interest(timer, Interest::READABLE) }?;
        Ok(Self { timer, set_for: None })
    }

    /// Waits for as long as the process can open no file.
    pub async fn patiently() -> Self {
        loop {
            match Self::new() {
                Ok(alarm) => return alarm,
                Err(_) => tokio::time::sleep(Duration::from_millis(20)).await,
            }
        }
    }

    /// Cancel-safe.
    pub async fn at(&mut self, due: Time) {
        while let Some(pause) = Some(due - now()).filter(|pause| !pause.is_zero()) {
            if self.set_for.replace(due) != Some(due) {
                let it_value = pause.try_into().expect("a pause is under 600 years");
                let setting = Itimerspec { it_interval: Default::default(), it_value };
                timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &setting)
                    .expect("the timer and its setting are valid");
            }
            // Setting the timer empties it, so it need not be read.
            match self.timer.readable().await {
                Ok(mut ringing) => ringing.clear_ready(),
                Err(_runtime_is_ending) => std::future::pending().await,
            }
            self.set_for = None;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn an_alarm_rings_for_its_last_setting_and_never_early() {
        let (mut alarm, ms) = (Alarm::new().unwrap(), Duration::from_millis);
        for given_up in [ms(1), ms(3_600_000), ms(1)] {
            alarm.at(now() + given_up).now_or_never();
            tokio::time::sleep(ms(3)).await;
            let due = now() + ms(20);
            tokio::time::timeout(ms(30_000), alarm.at(due)).await.unwrap();
            assert!(now() >= due);
        }
    }
}
