//! The state of an HTTP/2 connection, which its task and those of its streams share. It does no I/O.

use std::sync::Arc;
use std::task::{Poll, Waker};

use bytes::Bytes;
use foldhash::HashMap;
use h2::Reason;
use h2::frame::Frame;
use hyper::header::EXPECT;
use hyper::{Request, StatusCode};
use tokio::task::AbortHandle;

use super::frames::{ACK, Event, GOAWAY, LONGEST_READ_BYTES, PING, Piece, SETTINGS};
use super::heads::{self, Head};
use super::output::Output;
use super::uploads::{Uploads, WINDOW_BYTES};
use crate::http::connections::Delivery;
use crate::http::inbound::CutShort;
use crate::http::{BUFFER_BYTES, CLIENTS_STREAMS};
use crate::share::{Share, Shortfall};

/// Requests in flight on one connection.
pub const STREAMS: usize = 256;
/// The output has so much more room for each stream, so that a round of tokens fits in one write. No
/// stream's turn is shorter.
const ROUND_BYTES: usize = 1024;
/// What a stream may send before its body is asked for, while the router is busy. All streams together
/// then leave half of the connection's window to the bodies that are wanted.
const NARROW_BYTES: usize = WINDOW_BYTES / 2 / STREAMS;
/// What it may send afterwards. No body is longer.
const GRANT_BYTES: usize = 1 << 30;

// RFC 9113, sections 6.5.2, 6.8 and 6.9.
const MAX_CONCURRENT_STREAMS: u16 = 3;
const INITIAL_WINDOW_SIZE: u16 = 4;
const MAX_FRAME_SIZE: u16 = 5;
const MAX_HEADER_LIST_SIZE: u16 = 6;
const FIRST_WINDOW: i64 = 65_535;
const WIDEST_WINDOW: i64 = i32::MAX as i64;
const ANY_STREAM: u32 = i32::MAX as u32;
const FAREWELL_PING: [u8; 8] = *b"farewell";

pub struct Session {
    pub output: Output,
    uploads: Uploads,
    /// Those that count against [`STREAMS`].
    streams: HashMap<u32, Stream>,
    newest: u32,
    /// What the client will take, on the connection and on a new stream.
    window: i64,
    stream_window: i64,
    /// The streams that wait for a window, or for room in the output.
    blocked: Vec<u32>,
    sends: u64,
    /// The count of those when the waiting streams were last woken, and what each stream may send until
    /// they are woken again.
    round_began: u64,
    turn_bytes: usize,
    is_narrow: bool,
    /// The frames of settings that the client has yet to acknowledge.
    unheard: usize,
    farewell: Farewell,
}

#[derive(Clone, Copy, PartialEq)]
enum Farewell {
    Unsaid,
    /// Requests that cross it are still served.
    Said,
    /// No stream after this one is.
    Final(u32),
}

#[derive(Default)]
struct Stream {
    task: Option<AbortHandle>,
    /// Until the request has ended.
    arriving: Option<Arriving>,
    reply: Reply,
    window: i64,
    blocked: Option<Waker>,
    /// The count of [`Session::sends`] at its last.
    sent_at: u64,
    /// What it has sent in that round.
    sent_in_round: usize,
    /// The [place](Output::end) in the output after its last bytes.
    sent_up_to: u64,
    delivery: Option<Delivery>,
}

struct Arriving {
    /// Of the declared length.
    left: Option<u64>,
    expects_continue: bool,
    is_granted: bool,
    is_declined: bool,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Reply {
    #[default]
    Owed,
    Begun,
    /// Its task has sent all that the body gave, and waits for more.
    Waiting,
    Ended,
}

/// A request that has just come. Its body is the length that it declares.
pub struct Opened {
    pub stream: u32,
    pub request: Request<Option<u64>>,
    pub has_body: bool,
}

impl Session {
    pub fn new() -> Self {
        let mut session = Self {
            output: Output::default(),
            uploads: Uploads::new(),
            streams: HashMap::default(),
            newest: 0,
            window: FIRST_WINDOW,
            stream_window: FIRST_WINDOW,
            blocked: Vec::new(),
            sends: 0,
            round_began: 0,
            turn_bytes: usize::MAX,
            is_narrow: false,
            unheard: 0,
            farewell: Farewell::Unsaid,
        };
        session.declare(&[
            (MAX_CONCURRENT_STREAMS, STREAMS),
            (INITIAL_WINDOW_SIZE, WINDOW_BYTES),
            (MAX_FRAME_SIZE, LONGEST_READ_BYTES),
            (MAX_HEADER_LIST_SIZE, BUFFER_BYTES),
        ]);
        session.output.grant(0, WINDOW_BYTES - FIRST_WINDOW as usize);
        session
    }

    fn declare(&mut self, settings: &[(u16, usize)]) {
        let spell = |&(name, value): &(u16, usize)| {
            name.to_be_bytes().into_iter().chain((value as u32).to_be_bytes())
        };
        self.unheard += 1;
        self.output.frame(SETTINGS, 0, 0, &Vec::from_iter(settings.iter().flat_map(spell)));
    }

    /// Has a gateway keep its bodies until they are asked for.
    ///
    /// That takes from the windows of the uploads under way, so those are granted their bodies first, and
    /// so is any that crosses the change. Its window may still be below zero for a moment, which the
    /// protocol allows and some clients do not survive. So theirs never narrow.
    pub fn narrow(&mut self) {
        if !self.is_narrow && self.streams.len() > CLIENTS_STREAMS {
            Vec::from_iter(self.streams.keys().copied())
                .into_iter()
                .for_each(|it| self.let_come(it));
            self.is_narrow = true;
            self.declare(&[(INITIAL_WINDOW_SIZE, NARROW_BYTES)]);
        }
    }

    pub fn end_narrowing(&mut self) {
        if std::mem::take(&mut self.is_narrow) {
            self.declare(&[(INITIAL_WINDOW_SIZE, WINDOW_BYTES)]);
        }
    }

    pub fn newest_stream(&self) -> u32 {
        self.newest
    }

    pub fn owes_reply(&self) -> bool {
        self.streams.values().any(|it| it.reply != Reply::Ended)
    }

    /// Whether no stream is open, and none will be.
    pub fn is_over(&self) -> bool {
        matches!(self.farewell, Farewell::Final(_)) && self.streams.is_empty()
    }

    /// Frees what a burst has left, and says whether it is idle.
    pub fn shrink_if_idle(&mut self) -> bool {
        if self.streams.is_empty() {
            (self.streams, self.blocked) = Default::default();
            self.uploads.shrink();
        }
        self.streams.is_empty()
    }

    /// Tells the client to send no more requests. Its reply to the ping shows that it has heard.
    pub fn say_farewell(&mut self) {
        if self.farewell == Farewell::Unsaid {
            self.farewell = Farewell::Said;
            self.output.frame(GOAWAY, 0, 0, &goaway(ANY_STREAM, Reason::NO_ERROR));
            self.output.frame(PING, 0, 0, &FAREWELL_PING);
        }
    }

    pub fn go_away(&mut self, reason: Reason) {
        let last = if let Farewell::Final(last) = self.farewell { last } else { self.newest };
        self.farewell = Farewell::Final(last);
        self.output.frame(GOAWAY, 0, 0, &goaway(last, reason));
    }

    /// Ends every stream, since the connection has.
    pub fn close_all(&mut self) {
        Vec::from_iter(self.streams.keys().copied()).into_iter().for_each(|it| self.cancel(it));
    }

    /// An error ends the connection.
    pub fn receive(&mut self, event: Event) -> Result<Option<Opened>, Reason> {
        let frame = match event {
            Event::Data(piece) => return self.receive_data(piece).map(|()| None),
            Event::Head(head) => return self.receive_head(*head),
            Event::Other(frame) => *frame,
        };
        match frame {
            Frame::Reset(reset) => self.cancel(self.known(reset.stream_id().into())?),
            Frame::WindowUpdate(update) => {
                self.widen(update.stream_id().into(), update.size_increment().into())?
            }
            Frame::Settings(settings) if !settings.is_ack() => {
                if let Some(window) = settings.initial_window_size().map(i64::from) {
                    let change = window - std::mem::replace(&mut self.stream_window, window);
                    for stream in self.streams.values_mut() {
                        stream.window += change;
                        (stream.window <= WIDEST_WINDOW).then_some(()).ok_or(TOO_WIDE)?;
                    }
                    self.unblock();
                }
                self.output.frame(SETTINGS, ACK, 0, &[]);
            }
            Frame::Settings(_) => self.unheard = self.unheard.saturating_sub(1),
            Frame::Ping(ping) if !ping.is_ack() => self.output.frame(PING, ACK, 0, ping.payload()),
            Frame::Ping(ping) if self.farewell == Farewell::Said => {
                if *ping.payload() == FAREWELL_PING {
                    self.go_away(Reason::NO_ERROR);
                }
            }
            Frame::PushPromise(_) | Frame::Headers(_) | Frame::Data(_) => {
                return Err(Reason::PROTOCOL_ERROR);
            }
            Frame::Ping(_) | Frame::GoAway(_) | Frame::Priority(_) => {}
        }
        Ok(None)
    }

    /// A stream that the client has opened. It may have closed since, and its frames are then ignored.
    fn known(&self, stream: u32) -> Result<u32, Reason> {
        (stream % 2 == 1 && stream <= self.newest).then_some(stream).ok_or(Reason::PROTOCOL_ERROR)
    }

    /// Whether a head opens this stream, and is to have a reply.
    fn is_new(&mut self, stream: u32) -> Result<bool, Reason> {
        let before = self.newest;
        self.newest = before.max(stream);
        Ok(self.known(stream)? > before && !matches!(self.farewell, Farewell::Final(_)))
    }

    fn receive_head(&mut self, head: Head) -> Result<Option<Opened>, Reason> {
        let (stream, has_body) = (head.stream, !head.ends_stream);
        if !self.is_new(stream)? {
            match (has_body || head.is_malformed) && self.streams.contains_key(&stream) {
                true => self.reset(stream, Reason::PROTOCOL_ERROR),
                false => self.receive_body(stream, &[], true),
            }
            return Ok(None);
        }
        let request = match head.into_request() {
            Ok(request) if self.streams.len() < STREAMS => request,
            Ok(_) => {
                self.output.reset(stream, Reason::REFUSED_STREAM);
                return Ok(None);
            }
            // A status reaches a gateway's client, where a reset alone would become a 502.
            Err(status) => {
                self.output.head(stream, &heads::bare(status), true);
                has_body.then(|| self.output.reset(stream, Reason::NO_ERROR));
                return Ok(None);
            }
        };
        let arriving = has_body.then(|| {
            self.uploads.begin(stream, *request.body());
            let expected = request.headers().get(EXPECT).map(|it| it.as_bytes());
            Arriving {
                left: *request.body(),
                expects_continue: expected
                    .is_some_and(|it| it.eq_ignore_ascii_case(b"100-continue")),
                is_granted: false,
                is_declined: false,
            }
        });
        let opened = Stream { arriving, window: self.stream_window, ..Stream::default() };
        self.streams.insert(stream, opened);
        (self.is_narrow && self.unheard > 0).then(|| self.let_come(stream));
        Ok(Some(Opened { stream, request, has_body }))
    }

    fn receive_data(&mut self, piece: Piece) -> Result<(), Reason> {
        self.uploads.debit(piece.bytes.len() + piece.padding)?;
        self.receive_body(self.known(piece.stream)?, piece.bytes, piece.ends_stream);
        self.uploads.repay(&mut self.output);
        Ok(())
    }

    fn receive_body(&mut self, id: u32, bytes: &[u8], is_last: bool) {
        let Some(stream) = self.streams.get_mut(&id) else { return };
        let Some(arriving) = &mut stream.arriving else {
            return self.reset(id, Reason::STREAM_CLOSED);
        };
        if let Some(left) = &mut arriving.left {
            match left.checked_sub(bytes.len() as u64).filter(|&it| it == 0 || !is_last) {
                Some(less) => *left = less,
                None => return self.reset(id, Reason::PROTOCOL_ERROR),
            }
        }
        self.uploads.add(id, bytes);
        if is_last {
            self.uploads.end(id, Ok(()));
            stream.arriving = None;
            if stream.reply == Reply::Ended {
                self.cancel(id);
            }
        }
    }

    fn widen(&mut self, id: u32, bytes: i64) -> Result<(), Reason> {
        if id == 0 {
            self.window =
                Some(self.window + bytes).filter(|&it| it <= WIDEST_WINDOW).ok_or(TOO_WIDE)?;
            self.unblock();
        } else if let Some(stream) = self.streams.get_mut(&self.known(id)?) {
            stream.window += bytes;
            stream.blocked.iter().for_each(Waker::wake_by_ref);
            if stream.window > WIDEST_WINDOW {
                self.reset(id, TOO_WIDE);
            }
        }
        Ok(())
    }

    /// Begins a round, in which the streams that wait for the connection share its room evenly. Those
    /// that have gone longest without sending are woken first.
    pub fn unblock(&mut self) {
        let (room, streams) = (self.common_room(), &mut self.streams);
        let has_window = |id: &mut u32| streams[&*id].window > 0;
        let mut woken = Vec::from_iter(self.blocked.extract_if(.., has_window));
        woken.sort_by_key(|it| streams[it].sent_at);
        self.round_began = self.sends;
        self.turn_bytes = room.checked_div(woken.len()).unwrap_or(usize::MAX).max(ROUND_BYTES);
        woken.iter().filter_map(|it| streams.get_mut(it)?.blocked.take()).for_each(Waker::wake);
    }

    fn reset(&mut self, stream: u32, reason: Reason) {
        self.output.reset(stream, reason);
        self.cancel(stream);
    }

    /// Closes a stream, and ends its task.
    fn cancel(&mut self, stream: u32) {
        self.close(stream).and_then(|it| it.task).inspect(|task| task.abort());
    }

    fn close(&mut self, id: u32) -> Option<Stream> {
        let stream = self.streams.remove(&id)?;
        stream.blocked.is_some().then(|| self.blocked.retain(|&it| it != id));
        stream.arriving.is_some().then(|| self.uploads.end(id, Err(CutShort)));
        Some(stream)
    }

    /// Notes the task that serves a stream, which is to end if the stream is reset.
    pub fn adopt(&mut self, stream: u32, task: AbortHandle) {
        self.streams.entry(stream).and_modify(|it| it.task = Some(task));
    }

    /// A stream's task has ended. What is left of the stream in either direction is unwanted.
    pub fn leave(&mut self, id: u32) {
        if let Some(stream) = self.close(id) {
            let reason =
                if stream.reply == Reply::Ended { Reason::NO_ERROR } else { Reason::CANCEL };
            self.output.reset(id, reason);
        }
    }

    pub fn poll_body(&mut self, id: u32, waker: &Waker) -> Poll<Option<Result<Bytes, CutShort>>> {
        if let Some(Stream { arriving: Some(arriving), reply: Reply::Owed, .. }) =
            self.streams.get_mut(&id)
            && std::mem::take(&mut arriving.expects_continue)
        {
            self.output.head(id, &heads::bare(StatusCode::CONTINUE), false);
        }
        let polled = self.uploads.poll(id, waker);
        self.let_come(id);
        polled
    }

    pub fn count_body(&mut self, stream: u32, memory: &Arc<Share>) {
        self.uploads.count_against(stream, memory);
        self.uploads.repay(&mut self.output);
    }

    pub fn poll_shortfall(&mut self, stream: u32, waker: &Waker) -> Poll<Shortfall> {
        self.uploads.poll_shortfall(stream, waker)
    }

    pub fn skip_body(&mut self, stream: u32) {
        self.uploads.skip(stream);
    }

    /// Its handler has no more use for a body. Unless it `is_declined`, the client may finish it.
    pub fn drop_body(&mut self, id: u32, is_declined: bool) {
        if let Some(Stream { arriving: Some(arriving), .. }) = self.streams.get_mut(&id) {
            arriving.is_declined = is_declined;
        }
        self.uploads.forget(id);
        self.let_come(id);
    }

    fn let_come(&mut self, id: u32) {
        if let Some(Stream { arriving: Some(arriving), .. }) = self.streams.get_mut(&id)
            && !arriving.is_declined
            && !std::mem::replace(&mut arriving.is_granted, true)
        {
            self.output.grant(id, GRANT_BYTES);
        }
        self.uploads.repay(&mut self.output);
    }

    /// Whether the client is still sending a body that has not been declined.
    pub fn is_arriving(&self, stream: u32) -> bool {
        self.streams
            .get(&stream)
            .and_then(|it| it.arriving.as_ref())
            .is_some_and(|it| !it.is_declined)
    }

    /// The `delivery` lasts until the response's last byte has been written.
    pub fn send_head(&mut self, id: u32, block: &[u8], is_last: bool, delivery: Option<Delivery>) {
        let Some(stream) = self.streams.get_mut(&id) else { return };
        (stream.reply, stream.delivery) = (Reply::Begun, delivery);
        self.output.head(id, block, is_last);
        is_last.then(|| self.end_reply(id));
    }

    /// Sends as much of `bytes` as it may, and takes that off them. It is ready once all have gone.
    pub fn poll_send(
        &mut self,
        id: u32,
        bytes: &mut &[u8],
        is_last: bool,
        waker: &Waker,
    ) -> Poll<()> {
        // Its task is about to be dropped.
        let Some(room) = self.room(id, Reply::Begun) else { return Poll::Pending };
        let part = bytes.split_off(..room.min(bytes.len())).unwrap_or_default();
        let ends = is_last && bytes.is_empty();
        if ends || !part.is_empty() {
            self.send(id, part, ends);
            self.output.rouse();
        }
        if bytes.is_empty() {
            ends.then(|| self.end_reply(id));
            return Poll::Ready(());
        }
        let stream = self.streams.get_mut(&id).expect("it has a room");
        self.blocked.extend(stream.blocked.replace(waker.clone()).is_none().then_some(id));
        Poll::Pending
    }

    /// Whether a stream waits for its own window, which all that it has sent should have reopened.
    pub fn is_left_unread(&self, id: u32) -> bool {
        let stream = self.streams.get(&id);
        stream.is_some_and(|it| it.window <= 0 && self.output.has_written(it.sent_up_to))
    }

    /// It is ready once all that a stream has sent has been written.
    pub fn poll_written(&mut self, id: u32, waker: &Waker) -> Poll<()> {
        // Its task is about to be dropped.
        let Some(stream) = self.streams.get(&id) else { return Poll::Pending };
        self.output.poll_written(stream.sent_up_to, waker)
    }

    /// Says whether a stream's task is waiting for its response's body.
    pub fn set_waiting(&mut self, id: u32, is_waiting: bool) {
        let reply = if is_waiting { Reply::Waiting } else { Reply::Begun };
        self.streams.entry(id).and_modify(|it| it.reply = reply);
    }

    /// Sends all of `bytes` or none, and leaves it to the caller to wake the connection.
    pub fn try_send(&mut self, id: u32, bytes: &[u8]) -> bool {
        let fits = self.room(id, Reply::Waiting).is_some_and(|room| room >= bytes.len());
        fits.then(|| self.send(id, bytes, false)).is_some()
    }

    /// How much a stream may send now, if its reply is at this stage.
    fn room(&self, id: u32, stage: Reply) -> Option<usize> {
        let stream = self.streams.get(&id).filter(|it| it.reply == stage)?;
        let turn = self.turn_bytes - stream.sent_since(self.round_began);
        Some(self.common_room().min(stream.window.max(0) as usize).min(turn))
    }

    /// How much all streams together may send now.
    fn common_room(&self) -> usize {
        let most = BUFFER_BYTES + ROUND_BYTES * self.streams.len();
        most.saturating_sub(self.output.len()).min(self.window.max(0) as usize)
    }

    fn send(&mut self, id: u32, bytes: &[u8], is_last: bool) {
        let stream = self.streams.get_mut(&id).expect("it has a room");
        self.sends += 1;
        self.window -= bytes.len() as i64;
        stream.sent_in_round = stream.sent_since(self.round_began) + bytes.len();
        (stream.window, stream.sent_at) = (stream.window - bytes.len() as i64, self.sends);
        self.output.data(id, bytes, is_last);
        stream.sent_up_to = self.output.end();
    }

    /// The client may open another stream as soon as it has seen this one's end.
    fn end_reply(&mut self, id: u32) {
        if let Some(delivery) = self.streams.get_mut(&id).and_then(|it| it.delivery.take()) {
            self.output.keep_until_written(delivery);
        }
        match self.streams.get_mut(&id) {
            Some(Stream { arriving: Some(_), reply, .. }) => *reply = Reply::Ended,
            _ => drop(self.close(id)),
        }
    }
}

impl Stream {
    fn sent_since(&self, round_began: u64) -> usize {
        if self.sent_at > round_began { self.sent_in_round } else { 0 }
    }
}

const TOO_WIDE: Reason = Reason::FLOW_CONTROL_ERROR;

pub fn goaway(last_stream: u32, reason: Reason) -> Vec<u8> {
    [last_stream, reason.into()].map(u32::to_be_bytes).concat()
}
