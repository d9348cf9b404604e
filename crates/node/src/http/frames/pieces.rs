//! Joins the small pieces of requests' bodies before `h2` sees them.
//!
//! `h2` ends a connection that has brought too many small frames of data which nobody has read. That
//! includes those which it throws away itself, so one tenant could end a gateway's other answers. It
//! does not count a stream's last frame. Nothing here uses a body before its end, so pieces can wait.

use std::io;
use std::mem::take;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::{Bytes, BytesMut};
use foldhash::HashMap;
use tokio::io::{AsyncRead, ReadBuf};

use super::{
    DATA, END_STREAM, HEADER_BYTES, HEADERS, Header, PREFACE_BYTES, RST_STREAM, WINDOW_UPDATE,
    frame,
};

/// The least that `h2` does not count.
const FAIR_BYTES: usize = 256;
/// It refuses longer frames.
const LONGEST_BYTES: usize = 16 * 1024;
/// More than can be open or owed a reset. Only streams that come after a GOAWAY, and are ignored, get there.
const MOST_UPLOADS: usize = 8192;
const PADDED: u8 = 8;

#[derive(Default)]
pub struct Pieces {
    /// The streams whose bodies are still wanted.
    uploads: HashMap<u32, Upload>,
    /// What is left of the preface, or of a frame that goes on as it is.
    passing: usize,
    unsorted: BytesMut,
    sorted: Bytes,
    /// The bytes of the connection's window that `h2` will never see, and so cannot give back.
    dropped: u32,
    has_paused: bool,
}

#[derive(Default)]
struct Upload {
    held: Vec<u8>,
    /// As [`Pieces::dropped`], for the stream's window.
    padding: u32,
}

impl Pieces {
    pub fn new() -> Self {
        Self { passing: PREFACE_BYTES, ..Self::default() }
    }

    /// Reads `socket` at most once, and copies nothing unless a frame has to change.
    pub fn poll_read(
        &mut self,
        socket: impl AsyncRead + Unpin,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let (mut socket, start) = (Some(socket), buffer.filled().len());
        while self.sorted.is_empty() {
            if ready!(self.poll_sort(cx)) {
                continue;
            }
            let Some(mut socket) = socket.take() else {
                cx.waker().wake_by_ref();
                return Poll::Pending;
            };
            if self.unsorted.is_empty() {
                self.unsorted = BytesMut::new();
            }
            ready!(Pin::new(&mut socket).poll_read(cx, buffer))?;
            let fresh = &buffer.filled()[start..];
            let passed = if self.unsorted.is_empty() { self.skim(fresh) } else { 0 };
            self.unsorted.extend_from_slice(&fresh[passed..]);
            let has_ended = fresh.is_empty();
            buffer.set_filled(start + passed);
            if passed > 0 || has_ended {
                return Poll::Ready(Ok(()));
            }
        }
        buffer.put_slice(&self.sorted.split_to(self.sorted.len().min(buffer.remaining())));
        Poll::Ready(Ok(()))
    }

    /// Either end has reset the stream.
    pub fn forget(&mut self, stream: u32) {
        let held = self.uploads.remove(&stream).map_or(0, |it| it.held.len());
        self.dropped = self.dropped.saturating_add(held as u32);
    }

    /// The frames that give the client back what was dropped.
    pub fn take_refunds(&mut self) -> Vec<u8> {
        if self.dropped == 0 {
            return Vec::new();
        }
        let streams = self.uploads.iter_mut().map(|(&stream, it)| (stream, take(&mut it.padding)));
        let owed = streams.chain([(0, take(&mut self.dropped))]).filter(|&(_, bytes)| bytes > 0);
        owed.flat_map(|(stream, bytes)| frame(WINDOW_UPDATE, 0, stream, &bytes.to_be_bytes()))
            .collect()
    }

    /// How many of the first `bytes` go on as they are.
    fn skim(&mut self, bytes: &[u8]) -> usize {
        let mut end = self.passing;
        while let Some(header) = bytes.get(end..).and_then(Header::read)
            && self.lets_pass(header)
        {
            end += HEADER_BYTES + header.length;
        }
        self.passing = end.saturating_sub(bytes.len());
        end - self.passing
    }

    fn lets_pass(&mut self, Header { length, kind, flags, stream }: Header) -> bool {
        let is_last = flags & END_STREAM != 0;
        let holds_some = || self.uploads.get(&stream).is_some_and(|it| !it.held.is_empty());
        match kind {
            _ if length > LONGEST_BYTES => {}
            DATA | HEADERS if holds_some() => return false,
            DATA | HEADERS if is_last => self.forget(stream),
            DATA => return length >= FAIR_BYTES * if flags & PADDED == 0 { 1 } else { 2 },
            HEADERS if self.uploads.len() < MOST_UPLOADS => {
                self.uploads.entry(stream).or_default();
            }
            RST_STREAM => self.forget(stream),
            _ => {}
        }
        true
    }

    /// Deals with the next frame that has been read, or says that more is needed.
    fn poll_sort(&mut self, cx: &mut Context<'_>) -> Poll<bool> {
        if self.passing > 0 {
            self.sorted = self.unsorted.split_to(self.passing.min(self.unsorted.len())).freeze();
            self.passing -= self.sorted.len();
            return Poll::Ready(!self.sorted.is_empty());
        }
        let Some(header) = Header::read(&self.unsorted) else { return Poll::Ready(false) };
        let bytes = HEADER_BYTES + header.length;
        if self.lets_pass(header) {
            self.passing = bytes;
        } else if header.kind == HEADERS {
            // The piece before trailers stays small, so `h2` first has a turn in which to reset it.
            if !std::mem::replace(&mut self.has_paused, true) {
                cx.waker().wake_by_ref();
                return Poll::Pending;
            }
            let upload = self.uploads.remove(&header.stream).unwrap_or_default();
            self.sorted = frame(DATA, 0, header.stream, &upload.held).into();
        } else if self.unsorted.len() >= bytes {
            let whole = self.unsorted.split_to(bytes);
            self.sorted = self.join(header, &whole[HEADER_BYTES..]).into();
        } else {
            return Poll::Ready(false);
        }
        self.has_paused = false;
        Poll::Ready(true)
    }

    /// What `h2` gets in place of a frame of data.
    fn join(&mut self, Header { flags, stream, .. }: Header, payload: &[u8]) -> Vec<u8> {
        let (Some(upload), Some(data)) = (self.uploads.get_mut(&stream), unpadded(flags, payload))
        else {
            // It drops or refuses this one, whether it is the last or not.
            return frame(DATA, flags | END_STREAM, stream, payload);
        };
        for count in [&mut upload.padding, &mut self.dropped] {
            *count = count.saturating_add((payload.len() - data.len()) as u32);
        }
        upload.held.extend_from_slice(data);
        let ending = flags & END_STREAM;
        if ending == 0 && upload.held.len() < FAIR_BYTES {
            return Vec::new();
        }
        let data = take(&mut upload.held);
        if ending != 0 {
            self.forget(stream);
        }
        if data.len() <= LONGEST_BYTES {
            return frame(DATA, ending, stream, &data);
        }
        let (first, second) = data.split_at(data.len() / 2);
        [frame(DATA, 0, stream, first), frame(DATA, ending, stream, second)].concat()
    }
}

fn unpadded(flags: u8, payload: &[u8]) -> Option<&[u8]> {
    if flags & PADDED == 0 {
        return Some(payload);
    }
    let (&padding, rest) = payload.split_first()?;
    rest.get(..rest.len().checked_sub(padding.into())?)
}

#[cfg(test)]
mod tests {
    use std::task::Waker;

    use proptest::prelude::*;
    use tokio::io::AsyncReadExt;

    use super::*;

    fn frames(mut bytes: &[u8]) -> impl Iterator<Item = (Header, &[u8])> {
        std::iter::from_fn(move || {
            let header = Header::read(bytes)?;
            Some((header, &bytes.split_off(..HEADER_BYTES + header.length)?[HEADER_BYTES..]))
        })
    }

    fn body(bytes: &[u8], stream: u32) -> Vec<u8> {
        let data = frames(bytes).filter(|(it, _)| it.kind == DATA && it.stream == stream);
        data.flat_map(|(it, payload)| unpadded(it.flags, payload).unwrap()).copied().collect()
    }

    fn window_used(bytes: &[u8]) -> usize {
        frames(bytes).filter(|(it, _)| it.kind == DATA).map(|(it, _)| it.length).sum()
    }

    proptest! {
        #[test]
        fn bodies_and_windows_are_kept_and_only_a_last_piece_is_small(
            sizes in prop::collection::vec(
                (0..3_u32, prop_oneof![0..4_usize, 0..600_usize, Just(16_128)], any::<Option<u8>>()),
                0..40,
            ),
            read in prop_oneof![1..30_u64, 1..40_000_u64],
        ) {
            let mut sent = [1, 3, 5].map(|stream| frame(HEADERS, 0, stream, b"head")).concat();
            for (index, (stream, size, padding)) in sizes.into_iter().enumerate() {
                let mut payload = Vec::from_iter(padding);
                payload.resize(payload.len() + size + padding.unwrap_or(0) as usize, index as u8);
                sent.extend(frame(DATA, padding.map_or(0, |_| PADDED), 2 * stream + 1, &payload));
            }
            sent.extend(frame(DATA, END_STREAM, 1, &[7; LONGEST_BYTES]));
            sent.extend(frame(RST_STREAM, 0, 3, &[0; 4]));
            sent.extend(frame(HEADERS, END_STREAM, 5, b"trailers"));

            let (mut pieces, mut rest, mut seen) = (Pieces::default(), &sent[..], Vec::new());
            let (mut room, cx) = ([0; 5000], &mut Context::from_waker(Waker::noop()));
            loop {
                let mut buffer = ReadBuf::new(&mut room);
                let polled = pieces.poll_read((&mut rest).take(read), cx, &mut buffer);
                if polled.is_ready() && buffer.filled().is_empty() {
                    break;
                }
                seen.extend(buffer.filled());
            }

            prop_assert!([1, 5].iter().all(|&stream| body(&seen, stream) == body(&sent, stream)));
            prop_assert_eq!(window_used(&seen) + pieces.dropped as usize, window_used(&sent));
            prop_assert!(pieces.uploads.is_empty());
            let seen = Vec::from_iter(frames(&seen));
            prop_assert_eq!(seen.iter().filter(|it| it.0.flags & END_STREAM != 0).count(), 2);
            for &(Header { length, kind, flags, .. }, payload) in &seen[..seen.len() - 2] {
                let is_counted = kind == DATA && flags & END_STREAM == 0;
                prop_assert!(!is_counted || unpadded(flags, payload).unwrap().len() >= FAIR_BYTES);
                prop_assert!(length <= LONGEST_BYTES);
            }
        }
    }
}
