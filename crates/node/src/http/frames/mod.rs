//! Watches and paces the frames of an HTTP/2 connection, which hyper tells nothing about.
//!
//! The `h2` crate reads all that has come before it hands over any request, and never shrinks the
//! tables in which it keeps streams and frames.

mod paced;
mod pieces;

use std::collections::VecDeque;

use foldhash::HashSet;
use parking_lot::Mutex;
use tokio::sync::Notify;

pub use self::paced::Paced;

/// What a connection may read before its requests are handed over and other connections served.
const TURN_BYTES: usize = 16 * 1024;
/// More requests than a turn can hold that their client cancels at once, so none is one too many.
pub const RESETS_IN_A_TURN: usize = TURN_BYTES / (HEADER_BYTES + 4) + 1;
/// Past this many, reading waits until all has been written, since `h2` would queue any number.
const OWED_REPLIES: usize = 1024;
/// With this many frames of requests between two idle moments, the tables stay under 50 KiB.
const FEW_FRAMES: usize = 64;

// RFC 9113, sections 3.4, 4.1 and 6.
const PREFACE_BYTES: usize = 24;
const HEADER_BYTES: usize = 9;
const DATA: u8 = 0;
const HEADERS: u8 = 1;
const RST_STREAM: u8 = 3;
const SETTINGS: u8 = 4;
const GOAWAY: u8 = 7;
const WINDOW_UPDATE: u8 = 8;
const ACK: u8 = 1;
const END_STREAM: u8 = 1;
const END_HEADERS: u8 = 4;
const SETTING_BYTES: usize = 6;
// RFC 7541, sections 4.2, 5.1 and 6.
const TABLE_BYTES: u32 = 4096;
/// `:status: 100`, in a form that leaves the client's table of headers as it is.
const CONTINUE: &[u8] = b"\x08\x03100";

/// What has passed on one connection.
#[derive(Default)]
pub struct Traffic {
    state: Mutex<State>,
    /// Signalled when the connection has come to hold much more memory than a new one.
    pub grown: Notify,
}

#[derive(Default)]
struct State {
    may_read: usize,
    newest_stream: u32,
    /// The streams whose response has been neither written to its end nor reset.
    unanswered: HashSet<u32>,
    /// The frames that may each be owed a response or a reset, since all was last written.
    owed_replies: usize,
    is_unflushed: bool,
    /// The latest flush was put off.
    is_gathering: bool,
    frames_since_idle: usize,
    /// The streams that have a body to come, and on which nothing else has passed.
    bodiless: HashSet<u32>,
    /// The size of the client's table of headers, if the next head must begin by lowering it to that.
    lowered_table: Option<u32>,
    /// The size in each frame of settings that `h2` has yet to acknowledge, and so to apply.
    table_sizes: VecDeque<Option<u32>>,
    /// The streams that are owed a 100.
    to_continue: Vec<u32>,
}

impl Traffic {
    pub fn begin_turn(&self) {
        let mut state = self.state.lock();
        state.may_read = TURN_BYTES;
        if !state.is_unflushed {
            state.owed_replies = 0;
        }
        if state.unanswered.is_empty() {
            state.frames_since_idle = 0;
        }
    }

    /// Whether reading has stopped for this turn, perhaps with bytes that TLS has yet to hand over.
    pub fn is_turn_over(&self) -> bool {
        let state = self.state.lock();
        state.may_read == 0 || state.owes_too_much()
    }

    /// Whether closing the connection would lose part of a response.
    pub fn owes_client(&self) -> bool {
        let state = self.state.lock();
        state.is_unflushed || !state.unanswered.is_empty()
    }

    /// Whether the connection must be run again for what it has written to leave.
    pub fn is_gathering(&self) -> bool {
        self.state.lock().is_gathering
    }

    pub fn newest_stream(&self) -> u32 {
        self.state.lock().newest_stream
    }

    /// The frame that ends a connection whose requests have all been answered.
    pub fn goaway(&self) -> Vec<u8> {
        frame(GOAWAY, 0, 0, &[self.newest_stream().to_be_bytes(), [0; 4]].concat())
    }

    /// Sends `100 Continue`, which hyper cannot. A request does not tell its stream, so it goes to all
    /// whose bodies have yet to begin. Any client must take one unasked (RFC 9110, section 15.2).
    pub fn ask_for_bodies(&self) {
        let state = &mut *self.state.lock();
        state.to_continue.extend(&state.bodiless);
        state.to_continue.sort_unstable();
        state.to_continue.dedup();
    }

    fn received(&self, state: &mut State, frame: Frame) {
        let may_get_reply = frame.stream != 0 && !matches!(frame.kind, RST_STREAM | WINDOW_UPDATE);
        if may_get_reply && !state.unanswered.contains(&frame.stream) {
            state.owed_replies += 1;
        }
        if matches!(frame.kind, DATA | HEADERS | RST_STREAM) {
            state.bodiless.remove(&frame.stream);
        }
        if frame.kind == SETTINGS && frame.flags & ACK == 0 {
            state.table_sizes.push_back(frame.table.filter(|&it| it < TABLE_BYTES));
        }
        if frame.kind == HEADERS && frame.stream > state.newest_stream {
            state.newest_stream = frame.stream;
            // Streams that come after a GOAWAY are ignored, and nothing else limits those.
            if state.unanswered.len() < super::STREAMS as usize + RESETS_IN_A_TURN {
                state.unanswered.insert(frame.stream);
                state.bodiless.extend((frame.flags & END_STREAM == 0).then_some(frame.stream));
            }
        } else if frame.kind == RST_STREAM {
            state.unanswered.remove(&frame.stream);
        }
        state.frames_since_idle += usize::from(matches!(frame.kind, DATA | HEADERS));
        if state.frames_since_idle > FEW_FRAMES {
            self.grown.notify_one();
        }
    }
}

impl State {
    fn owes_too_much(&self) -> bool {
        self.owed_replies > OWED_REPLIES
    }

    fn note_answered(&mut self, stream: u32) {
        if self.unanswered.remove(&stream) && !self.owes_too_much() {
            self.owed_replies = self.owed_replies.saturating_sub(1);
        }
    }

    fn take_continues(&mut self) -> Vec<u8> {
        let mut frames = Vec::new();
        for stream in self.to_continue.drain(..).filter(|it| self.bodiless.remove(it)) {
            let mut block = self.lowered_table.take().map_or_else(Vec::new, table_update);
            block.extend(CONTINUE);
            frames.extend(frame(HEADERS, END_HEADERS, stream, &block));
        }
        frames
    }
}

fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    let length = (payload.len() as u32).to_be_bytes();
    [&length[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

/// For a size below [`TABLE_BYTES`].
fn table_update(size: u32) -> Vec<u8> {
    match size.checked_sub(31) {
        None => vec![0x20 | size as u8],
        Some(rest @ ..128) => vec![0x3f, rest as u8],
        Some(rest) => vec![0x3f, 0x80 | rest as u8, (rest >> 7) as u8],
    }
}

#[derive(Clone, Copy)]
struct Header {
    length: usize,
    kind: u8,
    flags: u8,
    stream: u32,
}

impl Header {
    fn read(bytes: &[u8]) -> Option<Self> {
        let [a, b, c, kind, flags, stream @ ..] = *bytes.first_chunk::<HEADER_BYTES>()?;
        let length = u32::from_be_bytes([0, a, b, c]) as usize;
        Some(Self { length, kind, flags, stream: u32::from_be_bytes(stream) & (u32::MAX >> 1) })
    }
}

struct Frame {
    kind: u8,
    flags: u8,
    stream: u32,
    /// The least size that its settings give the table of headers.
    table: Option<u32>,
}

/// Finds the frames in the bytes of one direction.
#[derive(Default)]
struct Scanner {
    header: [u8; HEADER_BYTES],
    filled: usize,
    /// What is left of a payload, or of the preface.
    to_skip: usize,
    /// The latest bytes of a frame of settings.
    setting: [u8; SETTING_BYTES],
    table: Option<u32>,
}

impl Scanner {
    /// Calls `found` for each frame that ends in `bytes`.
    fn scan(&mut self, mut bytes: &[u8], mut found: impl FnMut(Frame)) {
        while !bytes.is_empty() {
            let taken = match self.to_skip {
                0 => {
                    let taken = bytes.len().min(HEADER_BYTES - self.filled);
                    self.header[self.filled..][..taken].copy_from_slice(&bytes[..taken]);
                    self.filled += taken;
                    self.to_skip = self.whole_header().map_or(0, |it| it.length);
                    taken
                }
                _ if self.filled == HEADER_BYTES && self.header[3] == SETTINGS => {
                    self.read_setting(bytes[0]);
                    1
                }
                to_skip => {
                    self.to_skip = to_skip.saturating_sub(bytes.len());
                    to_skip - self.to_skip
                }
            };
            bytes = &bytes[taken..];
            if let (0, Some(Header { kind, flags, stream, .. })) =
                (self.to_skip, self.whole_header())
            {
                self.filled = 0;
                found(Frame { kind, flags, stream, table: self.table.take() });
            }
        }
    }

    fn whole_header(&self) -> Option<Header> {
        Header::read(&self.header[..self.filled])
    }

    /// What is left of the frame, if it is one of data.
    fn data_to_come(&self) -> usize {
        if self.filled == HEADER_BYTES && self.header[3] == DATA { self.to_skip } else { 0 }
    }

    fn read_setting(&mut self, byte: u8) {
        self.setting.rotate_left(1);
        self.setting[SETTING_BYTES - 1] = byte;
        self.to_skip -= 1;
        if let (0, [0, 1, size @ ..]) = (self.to_skip % SETTING_BYTES, self.setting) {
            self.table = Some(u32::from_be_bytes(size).min(self.table.unwrap_or(u32::MAX)));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frames_are_found_however_the_bytes_are_cut() {
        let bytes =
            b"pre\0\0\x02\x01\x04\0\0\0\x01ab\0\0\0\0\x01\x80\0\0\x03\0\0\x01\x03\0\0\0\0\x05";
        for size in 1..=bytes.len() {
            let (mut scanner, mut found) = (Scanner { to_skip: 3, ..Scanner::default() }, vec![]);
            for piece in bytes.chunks(size) {
                scanner.scan(piece, |frame| found.push((frame.kind, frame.flags, frame.stream)));
            }
            assert_eq!(found, [(HEADERS, 4, 1), (DATA, END_STREAM, 3)]);
        }
    }
}
