//! The frames of HTTP/2 (RFC 9113, sections 3.4, 4.1 and 6).
//!
//! Frames of data are read here, so that their bytes are copied once, to their body. So are heads, so
//! that an odd one harms only its own stream. The `h2` crate decodes and checks all others.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, Waker};

use bytes::{Buf, BytesMut};
use futures_util::StreamExt;
use h2::frame::Frame;
use h2::proto::Error;
use h2::{Codec, Reason};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::heads::Head;
use super::hpack::Decoder;

pub const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
pub const HEADER_BYTES: usize = 9;
/// What a client may send in one frame. Most write each by itself, which wakes the router each time.
pub const LONGEST_READ_BYTES: usize = 128 * 1024;
/// Every client takes a frame of this length.
pub const LONGEST_WRITTEN_BYTES: usize = 16 * 1024;

pub const DATA: u8 = 0;
pub const HEADERS: u8 = 1;
pub const RST_STREAM: u8 = 3;
pub const SETTINGS: u8 = 4;
pub const PUSH_PROMISE: u8 = 5;
pub const PING: u8 = 6;
pub const GOAWAY: u8 = 7;
pub const WINDOW_UPDATE: u8 = 8;
pub const CONTINUATION: u8 = 9;

pub const ACK: u8 = 1;
pub const END_STREAM: u8 = 1;
pub const END_HEADERS: u8 = 4;
pub const PADDED: u8 = 8;
pub const HAS_PRIORITY: u8 = 0x20;

pub fn write(out: &mut Vec<u8>, kind: u8, flags: u8, stream: u32, payload: &[u8]) {
    let ([_, a, b, c], [d, e, f, g]) = ((payload.len() as u32).to_be_bytes(), stream.to_be_bytes());
    out.extend_from_slice(&[a, b, c, kind, flags, d, e, f, g]);
    out.extend_from_slice(payload);
}

#[derive(Debug, PartialEq)]
pub enum Event<'a> {
    Data(Piece<'a>),
    Head(Box<Head>),
    Other(Box<Frame>),
}

/// As much of a frame of data as has come.
#[derive(Debug, PartialEq)]
pub struct Piece<'a> {
    pub stream: u32,
    pub bytes: &'a [u8],
    /// What it has taken of the windows besides.
    pub padding: usize,
    pub ends_stream: bool,
}

#[derive(Clone, Copy)]
struct Header {
    length: usize,
    kind: u8,
    flags: u8,
    stream: u32,
}

enum Place {
    /// With the part that is still to come.
    Preface(&'static [u8]),
    Header([u8; HEADER_BYTES], usize),
    PadLength(Header),
    /// What is left of the data, and of the padding after it.
    Data(Header, usize, usize),
    Other(Header, usize),
}

pub struct Reader {
    place: Place,
    /// One that has begun, which only its continuations may follow.
    head: Option<Box<Head>>,
    /// What has come of its latest frame.
    payload: Vec<u8>,
    decoder: Decoder,
    codec: Codec<Feed, &'static [u8]>,
}

impl Reader {
    pub fn new() -> Self {
        let codec = Codec::with_max_recv_frame_size(Feed::default(), LONGEST_READ_BYTES);
        let (place, decoder) = (Place::Preface(PREFACE), Decoder::new());
        Self { place, head: None, payload: Vec::new(), decoder, codec }
    }

    /// Takes the next event off the front of `bytes`. It is none once they are used up, and an error
    /// ends the connection.
    pub fn next<'a>(&mut self, bytes: &mut &'a [u8]) -> Result<Option<Event<'a>>, Reason> {
        let mut padding = 0;
        loop {
            let is_used_up = bytes.is_empty();
            let mut take =
                |most: usize| bytes.split_off(..most.min(bytes.len())).unwrap_or_default();
            self.place = match self.place {
                Place::Preface([]) => Place::Header([0; HEADER_BYTES], 0),
                Place::Header(header, HEADER_BYTES) => self.begin(header)?,
                Place::Other(header, 0) => {
                    self.place = Place::Header([0; HEADER_BYTES], 0);
                    let event = match self.head.take() {
                        Some(head) => self.continue_head(head, header)?,
                        None => self.decode()?,
                    };
                    match event {
                        Some(event) => return Ok(Some(event)),
                        None => continue,
                    }
                }
                Place::Data(header, data, pad) if !is_used_up || data + pad == 0 || padding > 0 => {
                    let (piece, skipped) = (take(data), take(pad).len());
                    let (data, pad) = (data - piece.len(), pad - skipped);
                    self.place = match data + pad {
                        0 => Place::Header([0; HEADER_BYTES], 0),
                        _ => Place::Data(header, data, pad),
                    };
                    return Ok(Some(Event::Data(Piece {
                        stream: header.stream,
                        bytes: piece,
                        padding: padding + skipped,
                        ends_stream: data + pad == 0 && header.flags & END_STREAM != 0,
                    })));
                }
                Place::Preface(rest) if !is_used_up => Place::Preface(
                    rest.strip_prefix(take(rest.len())).ok_or(Reason::PROTOCOL_ERROR)?,
                ),
                Place::Header(mut header, filled) if !is_used_up => {
                    let more = take(HEADER_BYTES - filled);
                    header[filled..][..more.len()].copy_from_slice(more);
                    Place::Header(header, filled + more.len())
                }
                Place::PadLength(header) if !is_used_up => {
                    let pad = usize::from(take(1)[0]);
                    padding = 1;
                    let data = header.length.checked_sub(pad + 1).ok_or(Reason::PROTOCOL_ERROR)?;
                    Place::Data(header, data, pad)
                }
                Place::Other(header, left) if !is_used_up => {
                    let more = take(left);
                    match self.head {
                        Some(_) => self.payload.extend_from_slice(more),
                        None => self.codec.get_mut().0.extend_from_slice(more),
                    }
                    Place::Other(header, left - more.len())
                }
                _ => return Ok(None),
            };
        }
    }

    fn begin(&mut self, bytes: [u8; HEADER_BYTES]) -> Result<Place, Reason> {
        let [a, b, c, kind, flags, stream @ ..] = bytes;
        let length = u32::from_be_bytes([0, a, b, c]) as usize;
        let stream = stream_of(stream);
        let (header, is_padded) = (Header { length, kind, flags, stream }, flags & PADDED != 0);
        match kind {
            _ if length > LONGEST_READ_BYTES => Err(Reason::FRAME_SIZE_ERROR),
            CONTINUATION if self.head.as_ref().is_some_and(|it| it.stream == stream) => {
                Ok(Place::Other(header, length))
            }
            _ if self.head.is_some() => Err(Reason::PROTOCOL_ERROR),
            HEADERS if stream != 0 => {
                self.head = Some(Head::new(stream, flags & END_STREAM != 0).into());
                Ok(Place::Other(header, length))
            }
            HEADERS | CONTINUATION | PUSH_PROMISE => Err(Reason::PROTOCOL_ERROR),
            DATA if stream == 0 || is_padded && length == 0 => Err(Reason::PROTOCOL_ERROR),
            DATA if is_padded => Ok(Place::PadLength(header)),
            DATA => Ok(Place::Data(header, length, 0)),
            _ => {
                self.codec.get_mut().0.extend_from_slice(&bytes);
                Ok(Place::Other(header, length))
            }
        }
    }

    fn continue_head(
        &mut self,
        mut head: Box<Head>,
        Header { kind, flags, stream, .. }: Header,
    ) -> Result<Option<Event<'static>>, Reason> {
        let payload = std::mem::take(&mut self.payload);
        let mut piece = &payload[..];
        if kind == HEADERS && flags & PADDED != 0 {
            let (&pad, rest) = piece.split_first().ok_or(Reason::PROTOCOL_ERROR)?;
            piece = &rest[..rest.len().checked_sub(pad.into()).ok_or(Reason::PROTOCOL_ERROR)?];
        }
        if kind == HEADERS && flags & HAS_PRIORITY != 0 {
            let (&[parent @ .., _], rest) =
                piece.split_first_chunk::<5>().ok_or(Reason::FRAME_SIZE_ERROR)?;
            (piece, head.is_malformed) = (rest, stream_of(parent) == stream);
        }
        let is_last = flags & END_HEADERS != 0;
        self.decoder.decode(piece, is_last, |field| head.add(field))?;
        self.head = Some(head);
        Ok(self.head.take_if(|_| is_last).map(Event::Head))
    }

    fn decode(&mut self) -> Result<Option<Event<'static>>, Reason> {
        match self.codec.poll_next_unpin(&mut Context::from_waker(Waker::noop())) {
            Poll::Ready(Some(Ok(frame))) => Ok(Some(Event::Other(frame.into()))),
            // Priorities are ignored, and so are their faults.
            Poll::Pending | Poll::Ready(Some(Err(Error::Reset(..)))) => Ok(None),
            Poll::Ready(Some(Err(Error::GoAway(_, reason, _)))) => Err(reason),
            Poll::Ready(Some(Err(Error::Io(..))) | None) => Err(Reason::INTERNAL_ERROR),
        }
    }
}

fn stream_of(bytes: [u8; 4]) -> u32 {
    u32::from_be_bytes(bytes) & (u32::MAX >> 1)
}

/// The bytes that the codec has yet to read. It is never given anything to write.
#[derive(Default)]
pub struct Feed(pub BytesMut);

impl AsyncRead for Feed {
    fn poll_read(
        mut self: Pin<&mut Self>,
        _: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let length = self.0.len().min(buffer.remaining());
        buffer.put_slice(&self.0[..length]);
        self.0.advance(length);
        if length == 0 { Poll::Pending } else { Poll::Ready(Ok(())) }
    }
}

impl AsyncWrite for Feed {
    fn poll_write(self: Pin<&mut Self>, _: &mut Context<'_>, _: &[u8]) -> Poll<io::Result<usize>> {
        Poll::Ready(Ok(0))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}
