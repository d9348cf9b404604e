//! Sends a reply to the router that asked for it, as fast as its client takes it.
//!
//! No other cell can finish an engine's stream. So that is *kept* for a while if its link closes,
//! and goes on over the next one.

use std::collections::VecDeque;
use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashMap;
use futures_util::StreamExt;
use futures_util::stream::BoxStream;
use parking_lot::Mutex;
use quillpath_core::wire::{CallId, FromCell, FromRouter, KeptId, ReplyBytes, ReplyPart};
use quillpath_node::link::{self, Sender};
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;

use crate::link::{LONGEST_CUT, WINDOW_BYTES, is_final};
use crate::reach::Reach;

/// Replies wait while the link is this far behind, so that pulses do not queue for long.
const BACKLOG_BYTES: usize = 1 << 20;
/// A router that lives has dialled again within this time, unless the network fails.
const REDIAL_TIME: Duration = Duration::from_millis(500);

/// The router at the other end of a link, and its open requests.
pub struct Caller {
    pub sender: Sender<FromRouter>,
    calls: Mutex<HashMap<CallId, mpsc::UnboundedSender<Receipt>>>,
}

/// What a caller says of a reply.
pub enum Receipt {
    Taken(u32),
    Cancel,
}

impl Caller {
    pub fn new(sender: Sender<FromRouter>) -> Arc<Self> {
        Arc::new(Self { sender, calls: Mutex::default() })
    }

    pub fn send(&self, message: FromCell) {
        _ = self.sender.send(&FromRouter::Cell(message));
    }

    pub fn open(self: &Arc<Self>, id: CallId) -> Outlet {
        let (sender, receipts) = mpsc::unbounded_channel();
        self.calls.lock().insert(id, sender);
        Outlet { caller: self.clone(), id, receipts }
    }

    pub fn deliver(&self, id: CallId, receipt: Receipt) {
        self.calls.lock().get(&id).map(|call| call.send(receipt));
    }

    pub fn close(&self) {
        self.sender.close();
        self.calls.lock().clear();
    }
}

/// One call on one link.
pub struct Outlet {
    caller: Arc<Caller>,
    id: CallId,
    /// They end with the link.
    receipts: mpsc::UnboundedReceiver<Receipt>,
}

impl Outlet {
    fn send(&self, part: ReplyPart) {
        self.caller.send(FromCell::Reply(self.id, part));
    }
}

impl Drop for Outlet {
    fn drop(&mut self) {
        self.caller.calls.lock().remove(&self.id);
    }
}

/// Where a reply is to go on, and how many of its bytes the caller has had.
type Resumption = (Outlet, ReplyBytes);

#[derive(Default)]
pub struct KeptReplies(Mutex<HashMap<KeptId, oneshot::Sender<Resumption>>>);

impl KeptReplies {
    pub fn resume(&self, id: KeptId, resumption: Resumption) {
        let outcome = match self.0.lock().remove(&id) {
            Some(reply) => reply.send(resumption),
            None => Err(resumption),
        };
        if let Err((outlet, _)) = outcome {
            outlet.send(ReplyPart::Failed);
        }
    }

    fn expect(&self, id: KeptId) -> oneshot::Receiver<Resumption> {
        let (sender, receiver) = oneshot::channel();
        self.0.lock().insert(id, sender);
        receiver
    }
}

struct Kept<'a> {
    among: &'a KeptReplies,
    id: KeptId,
    resumption: oneshot::Receiver<Resumption>,
    /// Those that the caller may lack, each with the number of bytes before it.
    parts: VecDeque<(u64, ReplyPart)>,
}

impl<'a> Kept<'a> {
    fn new(among: &'a KeptReplies, id: KeptId) -> Self {
        Self { among, id, resumption: among.expect(id), parts: VecDeque::new() }
    }

    fn add(&mut self, offset: u64, mut part: ReplyPart) {
        // A slice would keep its whole buffer.
        if let ReplyPart::Body { bytes, .. } = &mut part {
            *bytes = Bytes::copy_from_slice(bytes);
        }
        self.parts.push_back((offset, part));
    }

    fn forget(&mut self, taken: u64) {
        self.parts.retain(|it| it.0 >= taken);
    }

    /// Waits for the caller's next link, and sends there what was lost with the last.
    async fn resumed(&mut self) -> Option<(Outlet, u64)> {
        let (outlet, ReplyBytes { received, taken }) = (&mut self.resumption).await.ok()?;
        self.resumption = self.among.expect(self.id);
        self.forget(received);
        self.parts.iter().for_each(|(_, part)| outlet.send(part.clone()));
        Some((outlet, taken))
    }

    /// The same once the last link has closed. The caller may be dead, and its client sending again.
    async fn outlast_cut(&mut self, reach: &Reach) -> Option<(Outlet, u64)> {
        if let Ok(resumed) = timeout(REDIAL_TIME, self.resumed()).await {
            return resumed;
        }
        reach.places().iter().for_each(|it| it.vacate());
        let resumed = timeout(LONGEST_CUT - REDIAL_TIME, self.resumed()).await.ok()??;
        reach.places().iter().for_each(|it| it.retake());
        Some(resumed)
    }
}

impl Drop for Kept<'_> {
    fn drop(&mut self) {
        self.among.0.lock().remove(&self.id);
    }
}

struct Delivery<'a> {
    outlet: Outlet,
    kept: Option<Kept<'a>>,
    sent: u64,
    taken: u64,
}

impl<'a> Delivery<'a> {
    fn send(&mut self, part: ReplyPart, all: &'a KeptReplies) {
        self.kept.iter_mut().for_each(|kept| kept.add(self.sent, part.clone()));
        match &part {
            ReplyPart::Body { bytes, .. } => self.sent += bytes.len() as u64,
            ReplyPart::Kept(id) => self.kept = Some(Kept::new(all, *id)),
            // The engine may take this router's host down.
            ReplyPart::Progress(it) if !it.bridges.is_empty() => {
                return link::at_once(|| self.outlet.send(part));
            }
            _ => {}
        }
        self.outlet.send(part);
    }
}

/// Ends once the caller has the whole reply, or has cancelled it. `None` if it is lost.
pub async fn pass_on(
    reply: &mut BoxStream<'_, ReplyPart>,
    outlet: Outlet,
    all: &KeptReplies,
    reach: &Reach,
) -> Option<()> {
    let mut delivery = Delivery { outlet, kept: None, sent: 0, taken: 0 };
    let (mut next, mut is_over) = (None, false);
    while !is_over || delivery.kept.is_some() {
        let Delivery { outlet, kept, sent, taken } = &mut delivery;
        let has_room = *sent < *taken + WINDOW_BYTES as u64;
        tokio::select! {
            biased;
            resumption = async {
                let Some(kept) = kept.as_mut() else { return pending().await };
                kept.resumed().await
            } => (*outlet, *taken) = resumption?,
            receipt = outlet.receipts.recv() => match receipt {
                Some(Receipt::Taken(bytes)) => {
                    *taken += u64::from(bytes);
                    kept.iter_mut().for_each(|kept| kept.forget(*taken));
                }
                Some(Receipt::Cancel) => break,
                None => (*outlet, *taken) = Box::pin(kept.as_mut()?.outlast_cut(reach)).await?,
            },
            () = async {
                if next.is_none() {
                    next = Some(reply.next().await.unwrap_or(ReplyPart::Failed));
                }
                if let Some(ReplyPart::Body { .. }) = next {
                    outlet.caller.sender.drain_to(BACKLOG_BYTES).await;
                }
            }, if has_room && !is_over => {
                let part = next.take()?;
                is_over = is_final(&part);
                delivery.send(part, all);
            }
        }
    }
    Some(())
}
