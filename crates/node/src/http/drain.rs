//! When a stopping server tells an HTTP/2 client to go elsewhere.
//!
//! Python's `h2` takes no frame after a GOAWAY, so one that comes beside a running answer breaks it.
//! A client is therefore told only once its answers have ended, or when it sends another request, as a
//! gateway soon does. One that is known to be Python's is not told even then. Its new requests are
//! served for a while, and then refused until its answers have ended.

use std::future::poll_fn;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;

use hyper::header::{FORWARDED, HeaderMap, USER_AGENT, VIA};

/// Marks a request that must be refused, because it comes too late in a drain.
#[derive(Clone)]
pub struct TooLate;

/// What its requests show of the other end of a connection.
#[derive(Default)]
pub(super) struct Peer {
    python_seen: AtomicBool,
    other_seen: AtomicBool,
}

impl Peer {
    pub fn note(&self, headers: &HeaderMap) {
        let agent = headers.get(USER_AGENT).map_or(&[][..], |it| it.as_bytes());
        let names = [VIA.as_str(), FORWARDED.as_str(), "x-forwarded-for"];
        let is_python = agent.windows(6).any(|word| word.eq_ignore_ascii_case(b"python"))
            && !names.iter().any(|&name| headers.contains_key(name));
        if is_python { &self.python_seen } else { &self.other_seen }.store(true, Relaxed);
    }

    pub fn is_python(&self) -> bool {
        self.python_seen.load(Relaxed) && !self.other_seen.load(Relaxed)
    }
}

/// Waits for something that only running the connection can change, in the task that runs it.
pub(super) async fn until(holds: impl Fn() -> bool) {
    poll_fn(|_| if holds() { Poll::Ready(()) } else { Poll::Pending }).await;
}
