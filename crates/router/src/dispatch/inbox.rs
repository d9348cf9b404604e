//! Where a job's updates wait for its client.

use std::sync::Arc;
use std::task::{Context, Poll, ready};

use parking_lot::Mutex;
use quillpath_core::wire::Update;
use tokio::sync::{Semaphore, mpsc};

use quillpath_api::{Backlog, Request, UNREAD_UPDATES};

/// An engine's stream cannot begin again, so only its tenant's memory bounds what it leaves unread.
type Memory = Option<Arc<Mutex<Backlog>>>;

pub struct Inbox(mpsc::Sender<Update>, Memory);

/// It ends when its inbox is dropped.
pub struct Updates(mpsc::Receiver<Update>, Memory);

pub fn open(request: &Request) -> (Inbox, Updates) {
    let is_engine = request.model.is_engine();
    let memory = is_engine.then(|| Arc::new(Mutex::new(request.unread.backlog())));
    let (sender, receiver) =
        mpsc::channel(if is_engine { Semaphore::MAX_PERMITS } else { UNREAD_UPDATES });
    (Inbox(sender, memory.clone()), Updates(receiver, memory))
}

/// A whole response is counted when it is taken, which is at once.
fn bytes_of(update: &Update) -> usize {
    match update {
        Update::RelayBody(_) => size_of::<Update>() + update.weight(),
        _ => 0,
    }
}

impl Inbox {
    /// Returns false if the client has left too much unread.
    pub fn put(&self, update: Update) -> bool {
        self.1.as_ref().is_none_or(|memory| memory.lock().add(bytes_of(&update)))
            && self.0.try_send(update).is_ok()
    }
}

impl Updates {
    pub fn poll_next(&mut self, task: &mut Context<'_>) -> Poll<Option<Update>> {
        let update = ready!(self.0.poll_recv(task));
        if let Some((memory, update)) = self.1.as_ref().zip(update.as_ref()) {
            memory.lock().remove(bytes_of(update));
        }
        Poll::Ready(update)
    }
}
