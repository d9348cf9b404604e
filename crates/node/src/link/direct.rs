//! Lets whoever has messages for an idle link write them, which spares waking its writer.

use std::cell::{Cell, RefCell};
use std::sync::Arc;

use tokio_util::either::Either;

use super::channel::Shared;

/// More is left to the writer, since the link is locked meanwhile.
const MOST_BYTES: usize = 64 << 10;

thread_local! {
    static IS_GATHERING: Cell<bool> = const { Cell::new(false) };
    static LINKS: RefCell<Vec<Arc<Shared>>> = const { RefCell::new(Vec::new()) };
}

/// What `send` queues leaves when it returns, in one write for each link.
pub fn at_once<T>(send: impl FnOnce() -> T) -> T {
    IS_GATHERING.set(true);
    let outcome = send();
    IS_GATHERING.set(false);
    LINKS.with_borrow_mut(|links| links.drain(..).for_each(|link| write(&link)));
    outcome
}

/// Says whether an idle link's queue will be written without a word to its writer. Whoever queued its
/// first message has seen to that.
pub(super) fn takes_over(link: &Arc<Shared>, is_first: bool) -> bool {
    if IS_GATHERING.get() && is_first {
        LINKS.with_borrow_mut(|links| links.push(link.clone()));
    }
    IS_GATHERING.get()
}

fn write(link: &Shared) {
    let outbox = &mut *link.outbox.lock();
    if let Some((Either::Left(tcp), limit)) = &mut outbox.idle
        && outbox.deferred.is_empty()
        && (1..=MOST_BYTES).contains(&outbox.queued.len())
    {
        limit.renew();
        // The writer will meet any error again.
        let written = tcp.try_write(&outbox.queued).unwrap_or(0);
        if written == outbox.queued.len() {
            outbox.queued = Vec::new();
            return link.drained.notify_waiters();
        }
        outbox.queued.drain(..written);
    }
    link.writer.wake();
}
