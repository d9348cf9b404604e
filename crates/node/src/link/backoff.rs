//! TCP's timers: when it resends, and when it gives a link up.
//!
//! It doubles its pause before each resending, so after a cut of 7 s it would be silent until 13 s.
//!
//! Linux has one limit both for bytes that get no acknowledgement and for keep-alives, and counts
//! the latter from the last packet that came. A limit of ten seconds would let one lost keep-alive
//! end an idle link. So a link has a long limit, and the short one only while it is resending.

use std::io;
use std::os::fd::{AsRawFd, RawFd};
use std::sync::LazyLock;
use std::time::Duration;

use quillpath_core::Time;
use socket2::{Domain, Socket, TcpKeepalive, Type};
use tokio_util::either::Either;

use super::handshake::Stream;
use super::{PATIENCE, STALL_LIMIT};
use crate::clock;

/// Linux has this from 6.15 on.
const TCP_RTO_MAX_MS: libc::c_int = 44;
/// The least that it takes.
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
/// The most that it takes, and its default.
const UNLIMITED_PAUSE: Duration = Duration::from_secs(120);

/// Keep-alives begin after so long, and have the rest of [`PATIENCE`] for one to be answered.
pub(super) const KEEP_ALIVE_AFTER: Duration = Duration::from_secs(40);
pub(super) const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(4);

pub(super) fn set_timers(socket: &Socket) -> io::Result<()> {
    let keepalive = TcpKeepalive::new().with_time(KEEP_ALIVE_AFTER);
    socket.set_tcp_keepalive(&keepalive.with_interval(KEEP_ALIVE_INTERVAL))?;
    socket.set_tcp_user_timeout(Some(PATIENCE))?;
    limit(socket);
    Ok(())
}

/// Has the kernel keep a connection from a listener until it has said something, for about so long.
pub(super) fn defer_accepting(listener: &impl AsRawFd, longest: Duration) {
    set_option(listener.as_raw_fd(), libc::TCP_DEFER_ACCEPT, longest.as_secs().into());
}

/// Returns whether the kernel can.
fn limit(socket: &Socket) -> bool {
    set_option(socket.as_raw_fd(), TCP_RTO_MAX_MS, LONGEST_PAUSE.as_millis())
}

#[expect(unsafe_code, reason = "these options have no safe interface")]
pub(super) fn set_option(socket: RawFd, option: libc::c_int, value: u128) -> bool {
    let value = value as libc::c_int;
    let (value, length) = ((&raw const value).cast(), size_of_val(&value) as libc::socklen_t);
    // SAFETY: the kernel reads `length` bytes of a live integer.
    unsafe { libc::setsockopt(socket, libc::IPPROTO_TCP, option, value, length) == 0 }
}

/// How long a connection has been silent, if the kernel awaits an answer to a probe or a resend.
pub fn unanswered_for(socket: RawFd) -> Option<Duration> {
    let info = info(socket);
    let silence = info.tcpi_last_ack_recv.min(info.tcpi_last_data_recv);
    (info.tcpi_probes > 0 || info.tcpi_retransmits > 0)
        .then(|| Duration::from_millis(silence.into()))
}

#[expect(unsafe_code, reason = "TCP_INFO has no safe interface")]
pub(super) fn info(socket: RawFd) -> libc::tcp_info {
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: the structure holds only integers, and the kernel writes at most `length` bytes to it.
    unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let place = (&raw mut info).cast();
        libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, place, &mut length);
        info
    }
}

/// Keeps a link's timers suited to its state.
pub(super) struct Limit {
    pub socket: RawFd,
    pause: Duration,
    timeout: Duration,
    renewed: Time,
}

impl Limit {
    /// It must not outlive `stream`.
    pub fn of(stream: &Stream) -> Self {
        let socket = match stream {
            Either::Left(tcp) => tcp.as_raw_fd(),
            Either::Right(tls) => tls.get_ref().0.as_raw_fd(),
        };
        Self { socket, pause: LONGEST_PAUSE, timeout: PATIENCE, renewed: Time::ZERO }
    }

    /// Call before each write.
    pub fn renew(&mut self) {
        let now = clock::now();
        if now - self.renewed >= LONGEST_PAUSE {
            self.renewed = now;
            let info = info(self.socket);
            // The limit holds for the first pause too. Below the round trip, all would be resent.
            let round_trip = u64::from(info.tcpi_rtt) + 4 * u64::from(info.tcpi_rttvar);
            let pause = Duration::from_micros(2 * round_trip).clamp(LONGEST_PAUSE, UNLIMITED_PAUSE);
            if std::mem::replace(&mut self.pause, pause) != pause {
                set_option(self.socket, TCP_RTO_MAX_MS, pause.as_millis());
            }
            let timeout = if info.tcpi_retransmits > 0 { STALL_LIMIT } else { PATIENCE };
            if std::mem::replace(&mut self.timeout, timeout) != timeout {
                set_option(self.socket, libc::TCP_USER_TIMEOUT, timeout.as_millis());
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

    /// The far end loses all that comes while it is [`cut`].
    async fn pair() -> (TcpStream, TcpStream) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let near = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        crate::link::tune(&near).unwrap();
        (near, listener.accept().await.unwrap().0)
    }

    fn cut(far: &TcpStream) {
        let drop_all = SockFilter::new((libc::BPF_RET | libc::BPF_K) as u16, 0, 0, 0);
        SockRef::from(far).attach_filter(&[drop_all]).unwrap();
    }

    #[tokio::test]
    async fn a_stall_of_four_seconds_over_its_first_keep_alive_resets_no_idle_link() {
        let (mut near, mut far) = pair().await;
        sleep(SockRef::from(&near).tcp_keepalive_time().unwrap() - Duration::from_secs(1)).await;
        cut(&far);
        sleep(Duration::from_secs(4)).await;
        SockRef::from(&far).detach_filter().unwrap();
        near.write_u8(7).await.unwrap();
        assert_eq!(far.read_u8().await.unwrap(), 7);
    }

    #[tokio::test]
    async fn a_link_in_use_whose_other_host_is_gone_ends_long_before_an_idle_one() {
        let (near, far) = pair().await;
        let (mut near, began) = (Either::Left(near), clock::now());
        let mut limit = Limit::of(&near);
        cut(&far);
        while near.write_u8(7).await.is_ok() {
            sleep(Duration::from_millis(300)).await;
            limit.renew();
        }
        assert!((STALL_LIMIT..PATIENCE / 2).contains(&(clock::now() - began)));
    }

    #[tokio::test]
    async fn a_link_outlasts_a_cut_of_seven_and_a_half_seconds() {
        if resending_time().is_zero() {
            return eprintln!("skipped: this kernel cannot limit the back-off");
        }
        let (mut near, mut far) = pair().await;
        cut(&far);
        near.write_u8(7).await.unwrap();
        sleep(Duration::from_millis(7500)).await;
        SockRef::from(&far).detach_filter().unwrap();
        let read = tokio::time::timeout(Duration::from_secs(3), far.read_u8()).await;
        assert_eq!(read.expect("nothing was sent again").unwrap(), 7);
    }
}
