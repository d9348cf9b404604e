//! Keeps TCP from sleeping through the end of a cut.
//!
//! It doubles its pause before each resending, so after a cut of 7 s it would be silent until 13 s.

use std::os::fd::{AsRawFd, RawFd};
use std::sync::LazyLock;
use std::time::Duration;

use quillpath_core::Time;
use socket2::{Domain, Socket, Type};
use tokio_util::either::Either;

use super::handshake::Stream;
use crate::clock;

/// Linux has this from 6.15 on.
const TCP_RTO_MAX_MS: libc::c_int = 44;
/// The least that it takes.
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
/// The most that it takes, and its default.
const UNLIMITED_PAUSE: Duration = Duration::from_secs(120);

/// Returns whether the kernel can.
pub(super) fn limit(socket: &Socket) -> bool {
    limit_to(socket.as_raw_fd(), LONGEST_PAUSE)
}

#[expect(unsafe_code, reason = "TCP_RTO_MAX_MS has no safe interface")]
fn limit_to(socket: RawFd, pause: Duration) -> bool {
    let millis = pause.as_millis() as libc::c_int;
    let (value, length) = ((&raw const millis).cast(), size_of_val(&millis) as libc::socklen_t);
    // SAFETY: the kernel reads `length` bytes of a live integer.
    unsafe { libc::setsockopt(socket, libc::IPPROTO_TCP, TCP_RTO_MAX_MS, value, length) == 0 }
}

/// The smoothed round trip and four times its deviation, which is TCP's first pause with no limit.
#[expect(unsafe_code, reason = "TCP_INFO has no safe interface")]
fn longest_round_trip(socket: RawFd) -> Duration {
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: the structure holds only integers, and the kernel writes at most `length` bytes to it.
    let info = unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let place = (&raw mut info).cast();
        libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, place, &mut length);
        info
    };
    Duration::from_micros(u64::from(info.tcpi_rtt) + 4 * u64::from(info.tcpi_rttvar))
}

/// Keeps a link's limit above its round trip. The limit holds for the first pause too, so TCP would
/// otherwise resend everything, and after ten seconds of that give the link up.
pub(super) struct Limit {
    socket: RawFd,
    pause: Duration,
    renewed: Time,
}

impl Limit {
    /// It must not outlive `stream`.
    pub fn of(stream: &Stream) -> Self {
        let socket = match stream {
            Either::Left(tcp) => tcp.as_raw_fd(),
            Either::Right(tls) => tls.get_ref().0.as_raw_fd(),
        };
        Self { socket, pause: LONGEST_PAUSE, renewed: Time::ZERO }
    }

    /// Call before each write.
    pub fn renew(&mut self) {
        let now = clock::now();
        if now - self.renewed >= LONGEST_PAUSE {
            self.renewed = now;
            let pause = (2 * longest_round_trip(self.socket)).clamp(LONGEST_PAUSE, UNLIMITED_PAUSE);
            if std::mem::replace(&mut self.pause, pause) != pause {
                limit_to(self.socket, pause);
            }
        }
    }
}

/// How long it is worth waiting for a link to resend, once the network is back.
pub fn resending_time() -> Duration {
    static IS_LIMITED: LazyLock<bool> =
        LazyLock::new(|| Socket::new(Domain::IPV4, Type::STREAM, None).is_ok_and(|it| limit(&it)));
    if *IS_LIMITED { LONGEST_PAUSE } else { Duration::ZERO }
}

#[cfg(test)]
mod tests {
    use socket2::{SockFilter, SockRef};
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::{TcpListener, TcpStream};
    use tokio::time::sleep;

    use super::*;

    #[tokio::test]
    async fn a_link_outlasts_a_cut_of_seven_and_a_half_seconds() {
        if resending_time().is_zero() {
            return eprintln!("skipped: this kernel cannot limit the back-off");
        }
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut near = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (mut far, _) = listener.accept().await.unwrap();
        crate::link::tune(&near).unwrap();
        let drop_all = SockFilter::new((libc::BPF_RET | libc::BPF_K) as u16, 0, 0, 0);
        SockRef::from(&far).attach_filter(&[drop_all]).unwrap();
        near.write_u8(7).await.unwrap();
        sleep(Duration::from_millis(7500)).await;
        SockRef::from(&far).detach_filter().unwrap();
        let read = tokio::time::timeout(Duration::from_secs(3), far.read_u8()).await;
        assert_eq!(read.expect("nothing was sent again").unwrap(), 7);
    }
}
