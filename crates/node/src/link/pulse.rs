//! Shows that a silent link still passes, by TCP's keep-alives. They wake neither process.

use std::os::fd::RawFd;
use std::time::Duration;

use quillpath_core::Time;

use super::backoff::{KEEP_ALIVE_AFTER, KEEP_ALIVE_INTERVAL, info, set_option};
use crate::clock;

/// The kernel asks again after so long if a keep-alive is lost.
const RETRY: Duration = Duration::from_secs(1);
/// The kernel counts ages in ticks, and is never out by as much as this.
const ROUNDING: Duration = Duration::from_millis(50);

/// It must not outlive its socket.
pub(super) struct Pulse {
    socket: RawFd,
    period: Option<Duration>,
    /// How many packets had brought data, new or repeated, and a time by which all had come.
    data: (u32, Time),
}

impl Pulse {
    pub fn of(socket: RawFd) -> Self {
        Self { socket, period: None, data: (0, Time::ZERO) }
    }

    fn ask(&self, after: Duration, retry: Duration) {
        set_option(self.socket, libc::TCP_KEEPIDLE, after.as_secs().into());
        set_option(self.socket, libc::TCP_KEEPINTVL, retry.as_secs().into());
    }

    pub fn stop(&mut self) {
        if self.period.take().is_some() {
            self.ask(KEEP_ALIVE_AFTER, KEEP_ALIVE_INTERVAL);
        }
    }

    pub fn is_resending(&self) -> bool {
        info(self.socket).tcpi_retransmits > 0
    }

    fn watch(&mut self, period: Duration) -> libc::tcp_info {
        if self.period.replace(period) != Some(period) {
            self.ask(period, RETRY);
        }
        info(self.socket)
    }

    /// Data prove nothing, since the other host sends and repeats them even if it hears nothing.
    pub fn reached(&mut self, period: Duration) -> Option<Time> {
        let (now, info) = (clock::now(), self.watch(period));
        if self.data.0 != info.tcpi_data_segs_in {
            self.data = (info.tcpi_data_segs_in, clock::now() + ROUNDING);
        }
        let ago = |millis: u32| now - Duration::from_millis(millis.into());
        let bare_ack = Some(ago(info.tcpi_last_ack_recv)).filter(|&it| it > self.data.1);
        let is_delivered = info.tcpi_unacked == 0 && info.tcpi_notsent_bytes == 0;
        let delivery = is_delivered.then(|| ago(info.tcpi_last_data_sent));
        // Every link has had data, so a count of none means that the kernel does not tell.
        bare_ack.max(delivery).filter(|_| self.data.0 != 0)
    }

    pub fn silence(&mut self, period: Duration) -> Duration {
        let info = self.watch(period);
        // A kernel that tells nothing leaves the state at zero.
        let millis =
            (info.tcpi_state != 0).then(|| info.tcpi_last_ack_recv.min(info.tcpi_last_data_recv));
        millis.map_or(Duration::MAX, |it| Duration::from_millis(it.into()))
    }
}
