//! Shows that a silent link still passes, by TCP's keep-alives. They wake neither process.

use std::os::fd::RawFd;
use std::time::Duration;

use super::backoff::{KEEP_ALIVE_AFTER, KEEP_ALIVE_INTERVAL, info, set_option};

/// The kernel asks again after so long if a keep-alive is lost.
const RETRY: Duration = Duration::from_secs(1);

/// It must not outlive its socket.
pub(super) struct Pulse {
    socket: RawFd,
    period: Option<Duration>,
}

impl Pulse {
    pub fn of(socket: RawFd) -> Self {
        Self { socket, period: None }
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

    pub fn silence(&mut self, period: Duration) -> Duration {
        if self.period.replace(period) != Some(period) {
            self.ask(period, RETRY);
        }
        let info = info(self.socket);
        // A kernel that tells nothing leaves the state at zero.
        let millis =
            (info.tcpi_state != 0).then(|| info.tcpi_last_ack_recv.min(info.tcpi_last_data_recv));
        millis.map_or(Duration::MAX, |it| Duration::from_millis(it.into()))
    }
}
