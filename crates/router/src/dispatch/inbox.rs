//! Where a job's updates wait for its client.

use std::sync::Arc;
use std::task::{Context, Poll, ready};

use parking_lot::Mutex;
use quillpath_core::wire::{Slot, Update};
use tokio::sync::{Semaphore, mpsc};

use quillpath_api::{Backlog, Request, UNREAD_UPDATES};

/// An engine's stream cannot begin again, so only its tenant's memory bounds what it leaves unread.
type Memory = Option<Arc<Mutex<Backlog>>>;

pub enum News {
    Update(Update),
    /// The job's bridge has linked again.
    Relinked(Slot),
}

pub struct Inbox {
    sender: mpsc::Sender<News>,
    memory: Memory,
    /// The [numbered](Update::is_numbered) updates that it has been given.
    pub taken: u64,
}

/// It ends when its inbox is dropped.
pub struct Updates(mpsc::Receiver<News>, Memory);

pub fn open(request: &Request) -> (Inbox, Updates) {
    let is_engine = request.model.is_engine();
    let memory = is_engine.then(|| Arc::new(Mutex::new(request.unread.backlog())));
    let (sender, receiver) =
        mpsc::channel(if is_engine { Semaphore::MAX_PERMITS } else { UNREAD_UPDATES });
    (Inbox { sender, memory: memory.clone(), taken: 0 }, Updates(receiver, memory))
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
    pub fn put(&mut self, update: Update) -> bool {
        self.taken += u64::from(update.is_numbered());
        self.memory.as_ref().is_none_or(|memory| memory.lock().add(bytes_of(&update)))
            && self.sender.try_send(News::Update(update)).is_ok()
    }

    pub fn relinked(&self, slot: Slot) {
        _ = self.sender.try_send(News::Relinked(slot));
    }
}

impl Updates {
    pub fn poll_next(&mut self, task: &mut Context<'_>) -> Poll<Option<News>> {
        let news = ready!(self.0.poll_recv(task));
        if let (Some(memory), Some(News::Update(update))) = (&self.1, &news) {
            memory.lock().remove(bytes_of(update));
        }
        Poll::Ready(news)
    }
}
