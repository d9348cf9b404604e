//! What lies in a client's socket and for how long, which only the kernel can say.

use std::convert::Infallible;
use std::os::fd::AsRawFd;
use std::time::Duration;

use tokio::net::TcpStream;
use tokio::time::{Instant, sleep};

use super::Connection;
use super::socket::Ending;
use super::two::Shared;

/// The pause between looks at a socket that had nothing to read. It is about as long as a stall that
/// ages requests, so a look is due as soon as the router wakes.
const LOOK_AGAIN: Duration = Duration::from_millis(400);
/// More may wait in the client's kernel while the window is full. It comes within this time and two
/// round trips.
const QUIET: Duration = Duration::from_millis(100);
const MOST_ROUND_TRIP: Duration = Duration::from_secs(5);

/// Keeps noting when an HTTP/2 connection is empty. The kernel dates only the newest bytes, which says
/// nothing of the other requests among them.
pub(super) async fn watch(socket: &Ending, shared: &Shared, connection: &Connection) -> Infallible {
    let is_empty = || shared.is_emptied() && socket.is_drained();
    loop {
        let (looked, was_empty) = (Instant::now(), is_empty());
        sleep(QUIET + 2 * time(socket.tcp(), |info| info.tcpi_rtt / 1000).min(MOST_ROUND_TRIP))
            .await;
        let now = Instant::now();
        if was_empty && is_empty() && unread_for(socket.tcp()) >= now - looked {
            connection.note_emptied(now);
            sleep(LOOK_AGAIN).await;
        }
    }
}

/// The time since bytes last came, or the longest possible if that is unknown.
pub(super) fn unread_for(tcp: &TcpStream) -> Duration {
    time(tcp, |info| info.tcpi_last_data_recv)
}

/// The same since a connection was opened, on which nothing has been sent yet. That may be long
/// before it was accepted.
pub(super) fn age(tcp: &TcpStream) -> Duration {
    time(tcp, |info| info.tcpi_last_data_sent)
}

pub(super) fn has_unsent(tcp: &TcpStream) -> bool {
    info(tcp).is_some_and(|it| it.tcpi_notsent_bytes > 0)
}

fn time(tcp: &TcpStream, millis: fn(&libc::tcp_info) -> u32) -> Duration {
    info(tcp).map_or(Duration::MAX, |it| Duration::from_millis(millis(&it).into()))
}

#[expect(unsafe_code, reason = "TCP_INFO has no safe interface")]
fn info(tcp: &TcpStream) -> Option<libc::tcp_info> {
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: the structure holds only integers, and the kernel writes at most `length` bytes to it.
    let (status, info) = unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let (socket, place) = (tcp.as_raw_fd(), (&raw mut info).cast());
        (libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, place, &mut length), info)
    };
    (status == 0).then_some(info)
}
