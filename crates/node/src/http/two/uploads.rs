//! The bodies that are coming on one connection, and its window for them.
//!
//! Bytes that their handler is waiting for or has counted, or that nobody wants, give their part of the
//! window back at once. Any others keep it, so it bounds what no request has counted. A handler that
//! has to wait therefore counts its body, or it would keep all other bodies out.

use std::sync::Arc;
use std::task::{Poll, Waker};

use bytes::Bytes;
use foldhash::HashMap;
use h2::Reason;

use super::output::Output;
use crate::http::inbound::CutShort;
use crate::share::{Room, Share, Shortfall};

pub const WINDOW_BYTES: usize = 1 << 20;
/// A body that is declared to be no longer is gathered whole, in a buffer of its size.
const WHOLE_BYTES: usize = 4 << 20;

pub struct Uploads {
    /// By stream, for as long as their handlers hold them.
    open: HashMap<u32, Upload>,
    /// What the client may still send.
    window: usize,
    /// What it has yet to be given back.
    owed: usize,
    /// The buffers that were set aside before their bodies were asked for.
    ahead: usize,
}

#[derive(Default)]
struct Upload {
    bytes: Vec<u8>,
    /// Its length, if it is to be gathered whole.
    whole: Option<usize>,
    /// Its parts of the window and of [`Uploads::ahead`].
    held: usize,
    ahead: usize,
    waiter: Option<Waker>,
    counted: Option<Counted>,
    is_skipped: bool,
    end: Option<Result<(), CutShort>>,
}

/// The memory of a body whose request is waiting.
struct Counted {
    /// It is kept after a shortfall, since those bytes have given their window back.
    room: Room,
    shortfall: Option<Shortfall>,
    task: Waker,
}

impl Upload {
    /// Says whether all that it holds is counted.
    fn count(&mut self) -> bool {
        let Some(Counted { room, shortfall: shortfall @ None, task }) = &mut self.counted else {
            return false;
        };
        // Only a buffer that was set aside ahead is any emptier, and those have their own bound.
        *shortfall = room.resize(self.bytes.capacity().min(2 * self.bytes.len())).err();
        shortfall.inspect(|_| task.wake_by_ref()).is_none()
    }
}

impl Uploads {
    pub fn new() -> Self {
        Self { open: HashMap::default(), window: WINDOW_BYTES, owed: 0, ahead: 0 }
    }

    pub fn begin(&mut self, stream: u32, declared: Option<u64>) {
        let whole = declared.filter(|&it| it <= WHOLE_BYTES as u64).map(|it| it as usize);
        self.open.insert(stream, Upload { whole, ..Upload::default() });
    }

    /// Counts the bytes of any frame of data.
    pub fn debit(&mut self, bytes: usize) -> Result<(), Reason> {
        self.window = self.window.checked_sub(bytes).ok_or(Reason::FLOW_CONTROL_ERROR)?;
        self.owed += bytes;
        Ok(())
    }

    /// Keeps bytes that have been [counted](Self::debit), if they are wanted.
    pub fn add(&mut self, stream: u32, bytes: &[u8]) {
        let Some(upload) = self.open.get_mut(&stream).filter(|it| !it.is_skipped) else { return };
        if let Some(whole) = upload.whole.filter(|&it| upload.bytes.capacity() < it) {
            // A length costs nothing to declare, so a waiting body earns its buffer by half filling it.
            let is_half_here = 2 * (upload.bytes.len() + bytes.len()) >= whole;
            let is_paid = upload.waiter.is_some() || upload.counted.is_some() && is_half_here;
            let ahead = if is_paid { 0 } else { whole };
            if self.ahead + ahead <= WINDOW_BYTES {
                upload.bytes.reserve_exact(whole - upload.bytes.len());
                (upload.ahead, self.ahead) = (ahead, self.ahead + ahead);
            }
        }
        upload.bytes.extend_from_slice(bytes);
        if upload.waiter.is_none() && !upload.count() {
            upload.held += bytes.len();
            self.owed -= bytes.len();
        }
        upload.waiter.take_if(|_| upload.whole.is_none()).into_iter().for_each(Waker::wake);
    }

    /// The first end counts, so a body that has come whole outlasts its stream.
    pub fn end(&mut self, stream: u32, end: Result<(), CutShort>) {
        if let Some(upload) = self.open.get_mut(&stream) {
            upload.end.get_or_insert(end);
            upload.waiter.take().into_iter().for_each(Waker::wake);
        }
    }

    pub fn poll(&mut self, stream: u32, waker: &Waker) -> Poll<Option<Result<Bytes, CutShort>>> {
        let Some(upload) = self.release(stream) else { return Poll::Ready(None) };
        let has_piece =
            !upload.bytes.is_empty() && (upload.whole.is_none() || upload.end.is_some());
        match upload.end {
            Some(Err(error)) => Poll::Ready(Some(Err(error))),
            _ if has_piece => {
                upload.whole.inspect(|_| upload.bytes.shrink_to_fit());
                Poll::Ready(Some(Ok(std::mem::take(&mut upload.bytes).into())))
            }
            Some(Ok(())) => Poll::Ready(None),
            None => {
                upload.waiter = Some(waker.clone());
                Poll::Pending
            }
        }
    }

    /// From now on its bytes count against `memory`, until it is asked for.
    pub fn count_against(&mut self, stream: u32, memory: &Arc<Share>) {
        let Some(upload) = self.open.get_mut(&stream) else { return };
        let (room, task) = (memory.empty_room(), Waker::noop().clone());
        upload.counted = Some(Counted { room, shortfall: None, task });
        if upload.count() {
            self.owed += std::mem::take(&mut upload.held);
        }
    }

    /// It is ready if they did not fit. The body stays whole, and the rest of it holds the window.
    pub fn poll_shortfall(&mut self, stream: u32, waker: &Waker) -> Poll<Shortfall> {
        match self.open.get_mut(&stream).and_then(|it| it.counted.as_mut()) {
            Some(Counted { shortfall: Some(shortfall), .. }) => return Poll::Ready(*shortfall),
            Some(Counted { task, .. }) => task.clone_from(waker),
            None => {}
        }
        Poll::Pending
    }

    /// From now on only the body's end is of interest.
    pub fn skip(&mut self, stream: u32) {
        if let Some(upload) = self.release(stream) {
            (upload.bytes, upload.is_skipped) = (Vec::new(), true);
        }
    }

    pub fn forget(&mut self, stream: u32) {
        self.release(stream);
        self.open.remove(&stream);
    }

    fn release(&mut self, stream: u32) -> Option<&mut Upload> {
        let upload = self.open.get_mut(&stream)?;
        self.owed += std::mem::take(&mut upload.held);
        self.ahead -= std::mem::take(&mut upload.ahead);
        upload.counted = None;
        Some(upload)
    }

    /// Gives the window back, once that is worth a write.
    pub fn repay(&mut self, output: &mut Output) {
        if self.owed > self.window.min(WINDOW_BYTES / 4) {
            self.window += self.owed;
            output.grant(0, std::mem::take(&mut self.owed));
        }
    }

    pub fn shrink(&mut self) {
        self.open.shrink_to_fit();
    }
}
