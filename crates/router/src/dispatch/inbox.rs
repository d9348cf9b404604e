//! Where a job's updates wait for its client.

use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};

use parking_lot::Mutex;
use quillpath_core::wire::{Slot, UNREPORTED_TOKENS, Update};
use tokio::sync::{Semaphore, mpsc};

use quillpath_api::{Backlog, Request, UNREAD_UPDATES};

/// An engine's stream cannot begin again, so only its tenant's memory bounds what it leaves unread.
type Memory = Option<Arc<Mutex<Backlog>>>;

pub enum News {
    Update(Update),
    /// The job's bridge has linked again.
    Relinked(Slot),
    /// It has not, in the time that this takes.
    Overdue,
}

pub struct Inbox {
    sender: mpsc::Sender<News>,
    memory: Memory,
    /// The [numbered](Update::is_numbered) updates that it has been given.
    pub taken: u64,
    computed: Arc<AtomicU32>,
}

/// It ends when its inbox is dropped.
pub struct Updates(mpsc::Receiver<News>, Memory, Arc<AtomicU32>);

pub fn open(request: &Request) -> (Inbox, Updates) {
    let is_engine = request.model.is_engine();
    let memory = is_engine.then(|| Arc::new(Mutex::new(request.unread.backlog())));
    let (sender, receiver) =
        mpsc::channel(if is_engine { Semaphore::MAX_PERMITS } else { UNREAD_UPDATES });
    let updates = Updates(receiver, memory.clone(), Arc::default());
    (Inbox { sender, memory, taken: 0, computed: updates.2.clone() }, updates)
}

/// A whole response is counted when it is taken, which is at once.
fn bytes_of(update: &Update) -> usize {
    match update {
        Update::RelayBody(_) | Update::RelayTraced { .. } => size_of::<Update>() + update.weight(),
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

    /// Takes an [`Update::Computed`], which need not wake the request.
    pub fn set_computed(&mut self, tokens: u32) {
        self.taken += 1;
        // A stand-in goes on to its next report, and that may be on its way.
        let unreported = if self.memory.is_some() { 0 } else { 2 * UNREPORTED_TOKENS };
        // An engine that turns a request down is paid nothing, but may have cached its prompt.
        self.computed.fetch_max(tokens.saturating_add(unreported), Relaxed);
    }

    pub fn tell(&self, news: News) {
        _ = self.sender.try_send(news);
    }
}

impl Updates {
    /// The prompt tokens that may have been computed for the job so far.
    pub fn computed(&self) -> u32 {
        self.2.load(Relaxed)
    }

    pub fn poll_next(&mut self, task: &mut Context<'_>) -> Poll<Option<News>> {
        let news = ready!(self.0.poll_recv(task));
        if let (Some(memory), Some(News::Update(update))) = (&self.1, &news) {
            memory.lock().remove(bytes_of(update));
        }
        Poll::Ready(news)
    }
}
