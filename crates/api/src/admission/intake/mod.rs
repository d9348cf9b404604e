//! Reads request bodies, plain or compressed, within bounds on their size, time and memory.

mod decoder;

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::StatusCode;
use hyper::body::Body;
use hyper::header::CONTENT_ENCODING;
use hyper::http::request::Parts;
use tokio::time::Instant;

use self::decoder::{Decoder, Encoding};
use super::account::Reservation;
use super::offload::Patience;
use crate::RefusalKind;
use crate::error::ApiError;
use quillpath_core::{DEADLINE, Time};
use quillpath_node::http::{BUFFER_BYTES, Inbound, MAX_BODY_BYTES};
use quillpath_node::lateness;
use quillpath_node::share::Share;

/// A window of 262,144 tokens holds about 190 screenshots, and agents send them all in every turn.
const MAX_MEDIA_BODY_BYTES: usize = 256 << 20;
/// Other tenants get a turn after this much copying,
const TURN_BYTES: usize = 256 * 1024;
/// or this much decompressing, whose cost for a byte varies a thousandfold.
const TURN_TIME: Duration = Duration::from_micros(200);
/// A body of unknown length is gathered in segments of one size, which the allocator can always
/// use again. Growing one buffer left it holding as much again as was counted.
const SEGMENT_BYTES: usize = 64 * 1024;
/// Larger blocks fit none of the allocator's size classes.
const POOLED_BYTES: usize = 512 * 1024;

/// A body's clocks are read no more often.
const LOOK_AGAIN: Duration = Duration::from_millis(50);

/// A request's body, yet to be read.
pub struct Upload {
    body: Inbound,
    encoding: Result<Option<Encoding>, Unsupported>,
    is_read: bool,
    most_bytes: usize,
    /// What is to be read in its place.
    pub replacement: Option<Bytes>,
    /// It has been read by the first router.
    pub received: Option<Box<Received>>,
}

/// A body that has arrived.
pub struct Received {
    pub bytes: Bytes,
    pub arrived: Time,
    pub patience: Patience,
}

#[derive(Clone, Copy)]
struct Unsupported;

impl Upload {
    pub fn new(request: &Parts, body: Inbound, may_have_media: bool) -> Self {
        let most_bytes = if may_have_media { MAX_MEDIA_BODY_BYTES } else { MAX_BODY_BYTES };
        let is_read = body.is_end_stream();
        let name =
            request.headers.get(CONTENT_ENCODING).map(|name| name.as_bytes().to_ascii_lowercase());
        let encoding = match name.as_deref() {
            None | Some(b"" | b"identity") => Ok(None),
            Some(b"gzip" | b"x-gzip") => Ok(Some(Encoding::Gzip)),
            Some(b"deflate") => Ok(Some(Encoding::Deflate)),
            Some(b"zstd") => Ok(Some(Encoding::Zstd)),
            Some(_) => Err(Unsupported),
        };
        Self { body, encoding, is_read, most_bytes, replacement: None, received: None }
    }

    pub fn of(received: Received) -> Self {
        let (body, received) = (Inbound::default(), Some(received.into()));
        Self { body, encoding: Ok(None), is_read: true, most_bytes: 0, replacement: None, received }
    }

    pub fn is_read(&self) -> bool {
        self.is_read
    }

    /// It is zero if the client has not said.
    pub fn declared_bytes(&self) -> usize {
        (self.body.size_hint().lower() as usize).min(self.most_bytes)
    }

    /// Waits for something before the body is read. What comes of it meanwhile counts against `memory`.
    pub async fn meanwhile<T>(
        &self,
        memory: &Arc<Share>,
        wait: impl Future<Output = T>,
    ) -> Result<T, ApiError> {
        Ok(self.body.meanwhile(memory, wait).await?)
    }

    /// Reads a refused body and keeps none of it, which costs less than a new connection. Over HTTP/2
    /// that takes a quarter of what an answer does, so a gateway is told not to send a long one. So is a
    /// tenant with many on other connections, if the router is busy. If not, its refusal goes first.
    pub async fn discard(&mut self, room: &Reservation, patience: Patience, limit: Duration) {
        let is_dear = self.body.is_http2() && self.declared_bytes() > BUFFER_BYTES;
        let place = is_dear.then(|| room.account.turns.discards.try_acquire()).transpose();
        if is_dear && room.claim.is_a_gateways()
            || place.is_err() && lateness::current() > lateness::BUSY
        {
            return self.body.decline();
        }
        let Ok(_place) = place else { return };
        self.body.skip();
        let discard = async {
            let mut length = 0;
            while let Some(frame) = self.body.frame().await {
                let Some(frame) = frame.ok().filter(|_| length <= self.most_bytes) else { return };
                let turns = length / TURN_BYTES;
                length += frame.data_ref().map_or(0, Bytes::len);
                if length / TURN_BYTES > turns {
                    room.account.turns.reading.give_way().await;
                }
            }
            self.is_read = true;
        };
        let discard = tokio::time::timeout(limit, discard);
        if !is_dear {
            _ = discard.await;
        } else if room.account.turns.in_time(patience, pin!(discard)).await.is_err() {
            self.body.decline();
        }
    }

    /// The body, and how long the router has held it back.
    ///
    /// It also gives up a flood's body that is stuck behind others on its connection. Over HTTP/1 none
    /// is, and giving up would cost a new connection.
    pub async fn read_in_time(
        &mut self,
        room: &mut Reservation,
        patience: Patience,
        limit: Duration,
    ) -> Result<(Bytes, Duration), ApiError> {
        let (account, is_http2, held) =
            (room.account.clone(), self.body.is_http2(), self.body.held_back());
        let read = async {
            tokio::select! {
                biased;
                read = self.read(room) => Ok(read),
                refusal = overdue(&held, patience, limit) => Err(refusal),
            }
        };
        let read = match is_http2 {
            true => account.turns.in_time(patience, pin!(read)).await.flatten(),
            false => read.await,
        };
        // Other refusals leave the client time to finish, so that it sees them.
        let is_overloaded = read.as_ref().is_err_and(|it| it.refusal.is_some());
        (is_http2 && is_overloaded).then(|| self.body.decline());
        Ok((read??, held()))
    }

    async fn read(&mut self, room: &mut Reservation) -> Result<Bytes, ApiError> {
        if let Some(body) = self.replacement.take() {
            return room.hold(footprint(body.len())).map(|()| body);
        }
        let encoding = self.encoding.map_err(|Unsupported| unsupported())?;
        let sent = self.collect(room).await?;
        match encoding {
            // Boxed, so that other requests carry no room for it.
            Some(encoding) => Box::pin(decompress(encoding, sent, self.most_bytes, room)).await,
            None => Ok(sent),
        }
    }

    async fn collect(&mut self, room: &mut Reservation) -> Result<Bytes, ApiError> {
        let declared = self.body.size_hint().exact().map(|bytes| bytes as usize);
        if declared.is_some_and(|bytes| bytes > self.most_bytes) {
            return Err(too_large(self.most_bytes));
        }
        let mut gathered = Gathered { most_bytes: self.most_bytes, ..Gathered::default() };
        let first_bytes = declared.unwrap_or(SEGMENT_BYTES);
        room.hold(footprint(first_bytes))?;
        while let Some(frame) = self.body.frame().await {
            let frame = frame.map_err(|error| ApiError::bad_request(error.to_string()))?;
            let (turns, piece) =
                (gathered.length / TURN_BYTES, frame.into_data().unwrap_or_default());
            if self.body.is_http2() && declared == Some(piece.len()) {
                (self.body, self.is_read) = (Inbound::default(), true);
                return Ok(piece);
            }
            if gathered.capacity == 0 {
                gathered.open(first_bytes, room)?;
            }
            gathered.push(&piece, room)?;
            if gathered.length / TURN_BYTES > turns {
                room.account.turns.reading.give_way().await;
            }
        }
        self.is_read = true;
        gathered.join(room).await
    }
}

/// The refusal of a body that is late. Time for which the router has `held` it back is on the request's
/// clock, and all other time counts towards its client's `limit`.
async fn overdue(held: impl Fn() -> Duration, patience: Patience, limit: Duration) -> ApiError {
    let began = Instant::now();
    let left = (DEADLINE + patience.extra).saturating_sub(began - patience.since);
    loop {
        let held = held();
        let Some(routers) = left.checked_sub(held) else { return RefusalKind::Tokenising.into() };
        let Some(clients) = (limit + held).checked_sub(began.elapsed()) else {
            let message = format!("the request body could not be read within {limit:?}");
            return ApiError::new(StatusCode::REQUEST_TIMEOUT, "request_timeout", message);
        };
        tokio::time::sleep(routers.min(clients).max(LOOK_AGAIN)).await;
    }
}

/// It begins once all of the body has come, so that a slow client holds no decoder.
async fn decompress(
    encoding: Encoding,
    sent: Bytes,
    most_bytes: usize,
    room: &mut Reservation,
) -> Result<Bytes, ApiError> {
    let fault = |error| {
        ApiError::bad_request(format!(
            "the body cannot be decompressed as its Content-Encoding says: {error}"
        ))
    };
    let mut decoder = Decoder::new(encoding, &sent);
    let mut gathered = Gathered { most_bytes, ..Gathered::default() };
    let mut turn_began = Instant::now();
    while let Some(piece) = decoder.step().map_err(fault)? {
        gathered.push(piece, room)?;
        gathered.count_beside(footprint(sent.len()) + footprint(decoder.held_bytes()), room)?;
        if turn_began.elapsed() >= TURN_TIME {
            room.account.turns.reading.give_way().await;
            turn_began = Instant::now();
        }
    }
    drop(decoder);
    drop(sent);
    gathered.join(room).await
}

/// The bytes of a body so far, all of whose memory is counted before it is taken.
#[derive(Default)]
struct Gathered {
    full: Vec<Vec<u8>>,
    last: Vec<u8>,
    length: usize,
    capacity: usize,
    most_bytes: usize,
    /// What else the request holds meanwhile.
    beside: usize,
}

impl Gathered {
    fn open(&mut self, bytes: usize, room: &mut Reservation) -> Result<(), ApiError> {
        self.capacity += bytes;
        room.hold(self.beside + self.capacity - bytes + footprint(bytes))?;
        let full = std::mem::replace(&mut self.last, Vec::with_capacity(bytes));
        self.full.extend(Some(full).filter(|full| !full.is_empty()));
        Ok(())
    }

    fn count_beside(&mut self, bytes: usize, room: &mut Reservation) -> Result<(), ApiError> {
        match std::mem::replace(&mut self.beside, bytes) == bytes {
            true => Ok(()),
            false => room.hold(bytes + self.capacity),
        }
    }

    fn push(&mut self, mut piece: &[u8], room: &mut Reservation) -> Result<(), ApiError> {
        if self.length + piece.len() > self.most_bytes {
            return Err(too_large(self.most_bytes));
        }
        while !piece.is_empty() {
            if self.length == self.capacity {
                self.open(SEGMENT_BYTES, room)?;
            }
            let fitting;
            (fitting, piece) = piece.split_at(piece.len().min(self.capacity - self.length));
            self.last.extend_from_slice(fitting);
            self.length += fitting.len();
        }
        Ok(())
    }

    async fn join(self, room: &mut Reservation) -> Result<Bytes, ApiError> {
        if self.full.is_empty() && self.length == self.capacity {
            return Ok(self.last.into());
        }
        room.hold(self.capacity + footprint(self.length))?;
        let mut whole = Vec::with_capacity(self.length);
        for segment in self.full.into_iter().chain([self.last]) {
            whole.extend_from_slice(&segment);
            if whole.len() % TURN_BYTES == 0 {
                room.account.turns.reading.give_way().await;
            }
        }
        room.hold(footprint(whole.len()))?;
        Ok(whole.into())
    }
}

/// Large blocks of many sizes leave holes, which the allocator takes seconds to give back.
fn footprint(bytes: usize) -> usize {
    if bytes > POOLED_BYTES { 2 * bytes } else { bytes }
}

fn unsupported() -> ApiError {
    let message = "this Content-Encoding is not supported; use gzip, deflate or zstd";
    ApiError::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, "unsupported_encoding", message)
}

pub fn too_large(most_bytes: usize) -> ApiError {
    let mib = most_bytes >> 20;
    ApiError::too_large(format!(
        "the request body is over the limit of {mib} MiB ({most_bytes} bytes)"
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The status and the seconds after which a body is given up, if the router holds it back for this
    /// part of the time, once it has stood in line for 2 s.
    async fn given_up(part: f64, extra_s: u64) -> (u16, u64) {
        let patience = Patience { extra: Duration::from_secs(extra_s), ..Patience::usual() };
        tokio::time::sleep(Duration::from_secs(2)).await;
        let began = Instant::now();
        let held = || began.elapsed().mul_f64(part);
        let error = overdue(held, patience, Duration::from_secs(60)).await;
        (
            error.response(crate::error::Dialect::OpenAi).status().as_u16(),
            patience.since.elapsed().as_secs(),
        )
    }

    #[tokio::test(start_paused = true)]
    async fn the_routers_delay_ends_in_a_429_at_the_deadline_and_only_the_clients_in_a_408() {
        assert_eq!(given_up(1.0, 0).await, (429, 9));
        assert_eq!(given_up(1.0, 590).await, (429, 599));
        assert_eq!(given_up(0.0, 0).await, (408, 62));
        assert_eq!(given_up(0.5, 590).await, (408, 122));
    }
}
