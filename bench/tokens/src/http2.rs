//! As much of an HTTP/2 client (RFC 9113) as a router's responses need. A library's would take more
//! CPU than the router does.

use std::collections::{HashMap, VecDeque};
use std::time::Instant;

use bytes::{Buf, Bytes};

use crate::client::{Outbox, Protocol, Tally};
use crate::stream::Stream;

const DATA: u8 = 0;
const HEADERS: u8 = 1;
const RST_STREAM: u8 = 3;
const SETTINGS: u8 = 4;
const PING: u8 = 6;
const GOAWAY: u8 = 7;
const WINDOW_UPDATE: u8 = 8;
const ACK: u8 = 1;
const END_STREAM: u8 = 1;
const END_HEADERS: u8 = 4;
const FRAME_BYTES: usize = 16_384;
// From the static table of RFC 7541.
const POST_OVER_HTTP: [u8; 2] = [0x83, 0x86];
/// A head opens with the table's entry, or empties the client's own table and spells the status out.
const STATUS_200: [&[u8]; 2] = [b"\x88", b"\x20\x08\x03200"];

pub struct Http2 {
    streams: HashMap<u32, Stream>,
    next_id: u32,
    /// The connection's. A stream's own is larger than any body here.
    window: usize,
    /// Each frame's stream, flags and payload.
    unsent: VecDeque<(u32, u8, Bytes)>,
}

fn frame(kind: u8, flags: u8, id: u32, payload: impl Into<Bytes>) -> [Bytes; 2] {
    let payload = payload.into();
    let length = (payload.len() as u32).to_be_bytes();
    [[&length[1..], &[kind, flags], &id.to_be_bytes()].concat().into(), payload]
}

impl Http2 {
    /// Its windows are too large for a run to use up.
    pub fn new(out: &mut Outbox) -> Self {
        out.push_back("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".into());
        out.extend(frame(SETTINGS, 0, 0, vec![0, 4, 1, 0, 0, 0]));
        out.extend(frame(WINDOW_UPDATE, 0, 0, vec![0x7f, 0, 0, 0]));
        Self { streams: HashMap::new(), next_id: 1, window: 65_535, unsent: VecDeque::new() }
    }

    fn send_data(&mut self, out: &mut Outbox) {
        while let Some((id, flags, data)) = self.unsent.pop_front_if(|it| it.2.len() <= self.window)
        {
            self.window -= data.len();
            out.extend(frame(DATA, flags, id, data));
        }
    }
}

impl Protocol for Http2 {
    fn begin(&mut self, stream: Stream, body: Vec<Bytes>, out: &mut Outbox) {
        let (id, mut left) = (self.next_id, body.iter().map(Bytes::len).sum::<usize>());
        self.next_id += 2;
        let path = stream.format.path();
        self.streams.insert(id, stream);
        let mut block = POST_OVER_HTTP.to_vec();
        for field in [
            [":path", path],
            [":authority", "localhost"],
            ["content-type", "application/json"],
            ["content-length", &left.to_string()],
        ] {
            block.push(0);
            block
                .extend(field.iter().flat_map(|it| [it.len() as u8].into_iter().chain(it.bytes())));
        }
        out.extend(frame(HEADERS, END_HEADERS, id, block));
        for mut piece in body {
            while !piece.is_empty() {
                let data = piece.split_to(piece.len().min(FRAME_BYTES));
                left -= data.len();
                self.unsent.push_back((id, if left == 0 { END_STREAM } else { 0 }, data));
            }
        }
        self.send_data(out);
    }

    fn take(&mut self, input: &[u8], now: Instant, tally: &mut Tally, out: &mut Outbox) -> usize {
        let mut rest = input;
        while let Some(&[a, b, c, kind, flags, id @ ..]) = rest.first_chunk::<9>() {
            let (length, id) = (u32::from_be_bytes([0, a, b, c]) as usize, u32::from_be_bytes(id));
            let Some((mut payload, after)) = rest[9..].split_at_checked(length) else { break };
            rest = after;
            match (kind, self.streams.get_mut(&id)) {
                (DATA, Some(stream)) => stream.take(payload, now, &mut tally.seen),
                (HEADERS, Some(stream)) if STATUS_200.iter().any(|it| payload.starts_with(it)) => {
                    tally.accept(stream)
                }
                (RST_STREAM, _) => self.unsent.retain(|it| it.0 != id),
                (GOAWAY, _) if payload[4..8] != [0; 4] => {
                    eprintln!("told to go away: {}", payload.escape_ascii())
                }
                (SETTINGS, _) if flags != ACK => out.extend(frame(SETTINGS, ACK, 0, "")),
                (PING, _) if flags != ACK => out.extend(frame(PING, ACK, 0, payload.to_vec())),
                (WINDOW_UPDATE, _) if id == 0 => self.window += payload.get_u32() as usize,
                _ => {}
            }
            if kind == RST_STREAM || matches!(kind, DATA | HEADERS) && flags & END_STREAM != 0 {
                self.streams.remove(&id).into_iter().for_each(|it| tally.end(it));
            }
        }
        self.send_data(out);
        input.len() - rest.len()
    }

    fn close(&mut self, tally: &mut Tally) {
        self.streams.drain().for_each(|(_, it)| tally.end(it));
    }
}
