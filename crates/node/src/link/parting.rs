//! Ends a link, and keeps its connection for the next.
//!
//! A peer that is silent for long must lose its jobs and its place, and so its link. But if its host
//! still answers, it is only slow or paused, and a new connection would add to its work. So each end
//! writes [`PARTING`] after its last whole frame, and passes over all that it reads before the
//! other's. Both then begin again, as after a handshake.

use std::future::poll_fn;
use std::time::Duration;

use quillpath_core::wire::frame::PARTING;
use serde::de::DeserializeOwned;
use tokio::time::timeout;

use super::PATIENCE;
use super::channel::{Outbox, Receiver, Sender, Shared, start_writer};

/// The kernel asks a silent host this often, and one that has not answered for the second is gone.
const PULSE: Duration = Duration::from_secs(3);
const HOST_SILENCE: Duration = Duration::from_secs(5);

impl Shared {
    pub(super) fn part(&self) {
        self.end(|outbox| {
            // These bytes may begin inside a frame.
            let last_bytes = Some([&outbox.take_next().0[..], &PARTING].concat());
            *outbox = Outbox::parted(outbox.idle.take(), last_bytes);
        });
    }
}

impl<T> Sender<T> {
    /// Like [`close`](Self::close), but each end may [`reopen`](Receiver::reopen) the connection.
    pub fn part(&self) {
        self.shared().part();
    }

    /// Whether either end has parted.
    pub fn is_parted(&self) -> bool {
        self.shared().is_parted()
    }

    /// Ends the link in the way that the `other` of a pair has ended.
    pub fn end_like<U>(&self, other: &Sender<U>) {
        if other.is_parted() { self.part() } else { self.close() }
    }
}

impl<T: DeserializeOwned> Receiver<T> {
    /// Whether the other host's kernel answers. On an idle link, first ask a few seconds earlier. The
    /// kernel then keeps asking, until [`stop_asking`](Self::stop_asking).
    pub fn is_host_answering(&mut self) -> bool {
        self.silence(PULSE) < HOST_SILENCE
    }

    pub fn stop_asking(&mut self) {
        self.pulse.stop();
    }

    /// A new link on the connection of one that has parted, once the other end has parted too.
    pub async fn reopen<Out>(mut self) -> Option<(Sender<Out>, Self)> {
        self.shared.is_parted().then_some(())?;
        let reopening = async {
            self.is_host_answering();
            while !self.has_read_parting {
                match timeout(HOST_SILENCE, poll_fn(|cx| self.poll_message(cx))).await {
                    Ok(None) if !self.has_read_parting => return None,
                    Err(_) if !self.is_host_answering() => return None,
                    _ => {}
                }
            }
            (&mut self.outlet).await.ok()
        };
        let outlet = timeout(PATIENCE, reopening).await.ok()??;
        self.stop_asking();
        let sender;
        (sender, self.shared, self.outlet) = start_writer(outlet, self.runtime(), self.peer());
        (self.frames, self.has_read_parting) = Default::default();
        Some((sender, self))
    }
}
