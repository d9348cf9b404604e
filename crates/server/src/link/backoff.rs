//! Keeps TCP from sleeping through the end of a cut.
//!
//! It doubles its pause before each resending, so after a cut of 7 s it would be silent until 13 s.

use std::os::fd::AsRawFd;
use std::sync::LazyLock;
use std::time::Duration;

use socket2::{Domain, Socket, Type};

/// Linux has this from 6.15 on.
const TCP_RTO_MAX_MS: libc::c_int = 44;
/// The least that it takes.
const LONGEST_PAUSE: Duration = Duration::from_secs(1);

/// Returns whether the kernel can.
#[expect(unsafe_code, reason = "TCP_RTO_MAX_MS has no safe interface")]
pub(super) fn limit(socket: &Socket) -> bool {
    let millis = LONGEST_PAUSE.as_millis() as libc::c_int;
    let (value, length) = ((&raw const millis).cast(), size_of_val(&millis) as libc::socklen_t);
    // SAFETY: the kernel reads `length` bytes of a live integer.
    unsafe {
        libc::setsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, TCP_RTO_MAX_MS, value, length) == 0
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
