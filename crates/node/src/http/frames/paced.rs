//! The socket beneath an HTTP/2 connection.
//!
//! `h2` writes and flushes each frame of data by itself, which would cost a system call and a packet
//! for every few tokens. So frames are gathered until it flushes with no more data to write.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};

use super::pieces::Pieces;
use super::{
    ACK, DATA, END_STREAM, Frame, HEADER_BYTES, HEADERS, PREFACE_BYTES, RST_STREAM, SETTINGS,
    Scanner, TURN_BYTES, Traffic,
};
use crate::http::BUFFER_BYTES;

const LONG_FRAME_BYTES: usize = 2048;

/// A socket that reads only as much as its [`Traffic`] has been allowed.
pub struct Paced<'a, S> {
    socket: S,
    traffic: &'a Traffic,
    pieces: Pieces,
    inbound: Scanner,
    outbound: Scanner,
    /// It has no memory while it is empty.
    gathered: Vec<u8>,
    /// The last frame was of data, and no flush has followed it.
    may_have_more: bool,
}

impl<'a, S> Paced<'a, S> {
    pub fn new(socket: S, traffic: &'a Traffic) -> Self {
        let inbound = Scanner { to_skip: PREFACE_BYTES, ..Scanner::default() };
        let (outbound, gathered, may_have_more) = Default::default();
        Self { socket, traffic, pieces: Pieces::new(), inbound, outbound, gathered, may_have_more }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Paced<'_, S> {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { socket, traffic, pieces, inbound, .. } = self.get_mut();
        let state = &mut *traffic.state.lock();
        // The flush wakes it.
        if state.owes_too_much() {
            return Poll::Pending;
        }
        if state.may_read == 0 {
            cx.waker().wake_by_ref();
            return Poll::Pending;
        }
        let start = buffer.filled().len();
        // `h2` would copy whatever it has read of the next frame. And a long frame is little work.
        let (limit, discount) = match inbound.data_to_come() {
            bytes @ LONG_FRAME_BYTES.. => (bytes + HEADER_BYTES, 4),
            _ => (state.may_read, 1),
        };
        let read = ready!(pieces.poll_read(socket.take(limit as u64), cx, buffer));
        // The connection's end waits for a turn of its own, so that a last notice is handed over.
        if buffer.filled().len() == start && state.may_read < TURN_BYTES {
            cx.waker().wake_by_ref();
            return Poll::Pending;
        }
        read?;
        state.may_read =
            state.may_read.saturating_sub((buffer.filled().len() - start).div_ceil(discount));
        inbound.scan(&buffer.filled()[start..], |frame| traffic.received(state, frame));
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> Paced<'_, S> {
    fn poll_gathered(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        while !self.gathered.is_empty() {
            let written = Pin::new(&mut self.socket).poll_write(cx, &self.gathered);
            let state = &mut *self.traffic.state.lock();
            (state.is_unflushed, state.is_gathering) = (true, false);
            match ready!(written) {
                // A failed write ends the connection too, so it also waits for a turn of its own.
                Err(_) if state.may_read < TURN_BYTES => {
                    cx.waker().wake_by_ref();
                    return Poll::Pending;
                }
                Ok(0) => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                written => drop(self.gathered.drain(..written?)),
            }
        }
        self.gathered = Vec::new();
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Paced<'_, S> {
    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        if self.gathered.len() >= BUFFER_BYTES {
            ready!(self.poll_gathered(cx))?;
        }
        if self.gathered.is_empty() {
            self.gathered.reserve(BUFFER_BYTES / 4);
        }
        let Self { traffic, pieces, outbound, gathered, may_have_more, .. } = self.get_mut();
        let (mut state, before) = (traffic.state.lock(), gathered.len());
        state.is_unflushed = true;
        for slice in slices {
            gathered.extend_from_slice(slice);
            outbound.scan(slice, |Frame { kind, flags, stream, .. }| {
                *may_have_more = kind == DATA;
                if matches!(kind, HEADERS | RST_STREAM) {
                    state.bodiless.remove(&stream);
                }
                if kind == RST_STREAM {
                    pieces.forget(stream);
                }
                if kind == SETTINGS && flags & ACK != 0 {
                    let size = state.table_sizes.pop_front().flatten();
                    state.lowered_table = size.into_iter().chain(state.lowered_table).min();
                }
                state.lowered_table.take_if(|_| kind == HEADERS);
                if kind == RST_STREAM || matches!(kind, DATA | HEADERS) && flags & END_STREAM != 0 {
                    state.note_answered(stream);
                }
            });
        }
        Poll::Ready(Ok(gathered.len() - before))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        {
            let state = &mut *self.traffic.state.lock();
            state.is_gathering = std::mem::take(&mut self.may_have_more);
            if state.is_gathering {
                return Poll::Ready(Ok(()));
            }
            // `h2` flushes only between whole frames and heads.
            self.gathered.extend(state.take_continues());
        }
        ready!(self.poll_gathered(cx))?;
        self.gathered = self.pieces.take_refunds();
        ready!(self.poll_gathered(cx))?;
        ready!(Pin::new(&mut self.socket).poll_flush(cx))?;
        let mut state = self.traffic.state.lock();
        state.is_unflushed = false;
        if state.owes_too_much() {
            cx.waker().wake_by_ref();
        }
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_gathered(cx))?;
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}
