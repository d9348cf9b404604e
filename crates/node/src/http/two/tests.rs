//! Holds the framing and the streams to the `h2` crate's, as a decoder, as a server and as a client.

use std::collections::BTreeMap;
use std::future::{pending, poll_fn};
use std::task::Waker;

use futures_util::future::join_all;
use futures_util::{FutureExt, StreamExt};
use h2::frame::Frame;
use http_body_util::{BodyExt, Full, StreamBody};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};
use tokio::time::{sleep, timeout};

use super::frames::*;
use super::heads::Head;
use super::uploads::{Uploads, WINDOW_BYTES};
use super::*;
use crate::share::{Budget, Shortfall};

/// The fewest streams that show a gateway.
const CROWD: usize = crate::http::CLIENTS_STREAMS + 1;
const PRIORITY: u8 = 2;
const MOMENT: Duration = Duration::from_millis(100);
/// A POST to `/` over HTTP.
const POST: &[u8] = b"\x83\x86\x84";

fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::new();
    write(&mut bytes, kind, flags, stream, payload);
    bytes
}

fn field(name: &str, value: impl ToString) -> Vec<u8> {
    let value = value.to_string();
    [&[0, name.len() as u8], name.as_bytes(), &[value.len() as u8], value.as_bytes()].concat()
}

fn on_paused_clock<T>(test: impl Future<Output = T>) -> T {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    builder.enable_time().start_paused(true).build().unwrap().block_on(test)
}

/// The client's end of a connection that is served by `handle`.
fn served<F, B>(
    socket_bytes: usize,
    is_busy: bool,
    handle: impl FnMut(Request<Inbound>) -> F + Send + 'static,
) -> DuplexStream
where
    F: Future<Output = Response<B>> + Send + 'static,
    B: Body<Data = Bytes, Error = Infallible> + Send + Unpin + 'static,
{
    let (near, far) = duplex(socket_bytes);
    let shared = Shared::new(Connection::detached(), Places::new().into(), Duration::from_secs(30));
    let mut protocol = Protocol::new(near, shared, handle);
    protocol.busy_at = is_busy.then(|| Instant::now() + Duration::from_secs(3600));
    tokio::spawn(poll_fn(move |cx| protocol.poll(cx)));
    far
}

async fn echo(request: Request<Inbound>) -> Response<Full<Bytes>> {
    let (head, body) = request.into_parts();
    let mut response = Response::new(Full::new(body.collect().await.unwrap().to_bytes()));
    *response.headers_mut() = head.headers;
    response.extensions_mut().insert(Claimed);
    response
}

async fn client(socket: DuplexStream, windows: [u32; 2]) -> h2::client::SendRequest<Bytes> {
    let mut builder = h2::client::Builder::new();
    builder.initial_window_size(windows[0]).initial_connection_window_size(windows[1]);
    let (sender, connection) = builder.handshake(socket).await.unwrap();
    tokio::spawn(connection);
    sender
}

fn post(length: Option<usize>) -> hyper::http::request::Builder {
    let request = Request::post("http://router/");
    length.into_iter().fold(request, |it, length| it.header("content-length", length))
}

async fn read_all(body: &mut h2::RecvStream) -> Result<Vec<u8>, h2::Error> {
    let mut bytes = Vec::new();
    while let Some(piece) = body.data().await.transpose()? {
        body.flow_control().release_capacity(piece.len())?;
        bytes.extend(piece);
    }
    Ok(bytes)
}

/// The frames of one request, which may break a rule or two.
fn request_frames() -> impl Strategy<Value = Vec<(u8, u8, Vec<u8>)>> {
    let odd_field = prop::sample::select(vec![
        field("connection", "close"),
        field("content-length", "x"),
        field("content-length", 7),
        field("te", "gzip"),
        field(":status", 200),
        field(":authority", "a b"),
        b"\x84".to_vec(),
        b"\x40\x01a\x01b".to_vec(),
        b"\xbe".to_vec(),
    ]);
    let piece = (prop::collection::vec(any::<u8>(), 0..400), prop::option::weighted(0.3, 0..40_u8));
    let pieces = prop::collection::vec(piece, 0..4);
    let split = prop::option::weighted(0.2, 0..3_usize);
    (pieces, prop::option::weighted(0.15, odd_field), any::<bool>(), split, 0..8).prop_map(
        |(pieces, odd_field, is_declared, split, ending)| {
            let length: usize = pieces.iter().map(|it| it.0.len()).sum();
            let declared = is_declared.then(|| field("content-length", length));
            let block =
                [POST.to_vec(), odd_field.unwrap_or_default(), declared.unwrap_or_default()]
                    .concat();
            let mut frames = match split {
                None => vec![(HEADERS, END_HEADERS, block)],
                Some(at) => {
                    vec![
                        (HEADERS, 0, block[..at].into()),
                        (CONTINUATION, END_HEADERS, block[at..].into()),
                    ]
                }
            };
            let head_frames = frames.len();
            frames.extend(pieces.into_iter().map(|(data, padding)| match padding {
                None => (DATA, 0, data),
                Some(pad) => (DATA, PADDED, [vec![pad], data, vec![0; pad.into()]].concat()),
            }));
            let last = if frames.len() == head_frames { 0 } else { frames.len() - 1 };
            match ending {
                0 => frames.push((RST_STREAM, 0, vec![0, 0, 0, 8])),
                1 => frames.push((HEADERS, END_HEADERS | END_STREAM, field("trailer", 1))),
                2 => {}
                _ => frames[last].1 |= END_STREAM,
            }
            frames
        },
    )
}

/// What a client sends after its preface: interleaved requests, other frames, and perhaps a wrong byte.
fn script() -> impl Strategy<Value = Vec<u8>> {
    let other = prop::sample::select(vec![
        frame(PING, 0, 0, &[1; 8]),
        frame(SETTINGS, 0, 0, &[0, 4, 0, 0, 1, 0]),
        frame(WINDOW_UPDATE, 0, 0, &[0, 0, 1, 0]),
        frame(PRIORITY, 0, 99, &[0, 0, 0, 1, 5]),
        frame(0xfa, 0xff, 3, b"unknown"),
    ]);
    let requests = prop::collection::vec(request_frames(), 1..6);
    let turns = prop::collection::vec((any::<usize>(), prop::option::weighted(0.1, other)), 40);
    let flaw = prop::option::weighted(0.4, any::<(prop::sample::Index, usize, u8)>());
    (requests, turns, flaw).prop_map(|(mut requests, turns, flaw)| {
        let (mut frames, mut opened) = (vec![frame(SETTINGS, 0, 0, &[])], 0);
        for (turn, other) in turns {
            let at = (turn % requests.len()).min(opened);
            opened = opened.max(at + 1);
            let (own, mut count) = (&mut requests[at], 1);
            count += usize::from(own.get(1).is_some_and(|it| it.0 == CONTINUATION));
            let next = own.drain(..count.min(own.len()));
            frames.extend(next.map(|(kind, flags, it)| frame(kind, flags, 2 * at as u32 + 1, &it)));
            frames.extend(other);
        }
        if let Some((which, place, bit)) = flaw.filter(|_| frames.len() > 1) {
            let frame = which.get_mut(&mut frames[1..]);
            let place = place % frame.len().min(HEADER_BYTES + 2);
            frame[place] ^= 1 << (bit % 8);
        }
        frames.concat()
    })
}

#[derive(Debug, PartialEq)]
enum Read {
    /// Its stream, its bytes, what it takes of the windows, and whether it is the last.
    Data(u32, Vec<u8>, usize, bool),
    Head(Box<Head>),
    Other(Box<Frame>),
    Malformed(u32),
    Broken,
}

/// Adds data to that of the same stream just before it, since only the library sees whole frames.
fn push(all: &mut Vec<Read>, read: Read) {
    match (all.last_mut(), read) {
        (
            Some(Read::Data(stream, bytes, counted, is_last @ false)),
            Read::Data(next, more, count, ends),
        ) if *stream == next => {
            bytes.extend(more);
            (*counted, *is_last) = (*counted + count, ends);
        }
        (_, read) => all.push(read),
    }
}

fn read_head(head: Box<Head>) -> Read {
    if head.is_malformed { Read::Malformed(head.stream) } else { Read::Head(head) }
}

fn head_of(frame: h2::frame::Headers) -> Box<Head> {
    let mut head = Head::new(frame.stream_id().into(), frame.is_end_stream());
    let (pseudo, fields) = frame.into_parts();
    let pseudo = [
        (":method", pseudo.method.as_ref().map(Method::as_str)),
        (":scheme", pseudo.scheme.as_deref()),
        (":authority", pseudo.authority.as_deref()),
        (":path", pseudo.path.as_deref()),
        (":status", pseudo.status.as_ref().map(|it| it.as_str())),
    ];
    let pseudo = pseudo.into_iter().filter_map(|(name, value)| Some((name, value?.as_bytes())));
    for (name, value) in pseudo.chain(fields.iter().map(|it| (it.0.as_str(), it.1.as_bytes()))) {
        head.add(Some((name.to_owned().into(), value.to_vec().into())));
    }
    head.into()
}

fn read_by_us(script: &[u8], cut: usize) -> Vec<Read> {
    let (mut reader, mut all) = (Reader::new(), Vec::new());
    for mut bytes in [PREFACE, script].concat().chunks(cut) {
        while !bytes.is_empty() {
            let read = match reader.next(&mut bytes) {
                Ok(None) => continue,
                Ok(Some(Event::Data(Piece { stream, bytes, padding, ends_stream }))) => {
                    Read::Data(stream, bytes.into(), bytes.len() + padding, ends_stream)
                }
                Ok(Some(Event::Other(frame))) => Read::Other(frame),
                Ok(Some(Event::Head(head))) => read_head(head),
                Err(_) => return all.into_iter().chain([Read::Broken]).collect(),
            };
            push(&mut all, read);
        }
    }
    all
}

/// The same, for as many whole frames as there are. Also gives their length. It stops before a head that
/// the library does not read to its end.
fn read_by_the_library(script: &[u8]) -> (Vec<Read>, usize) {
    let mut codec =
        h2::Codec::<_, Bytes>::with_max_recv_frame_size(Feed::default(), LONGEST_READ_BYTES);
    let (mut all, mut rest, mut length_read) = (Vec::new(), script, 0);
    while let Some(&[a, b, c, kind, flags, ..]) = rest.first_chunk::<HEADER_BYTES>()
        && let length = u32::from_be_bytes([0, a, b, c]) as usize
        && let Some(frame) = rest.split_off(..HEADER_BYTES + length)
    {
        codec.get_mut().0.extend_from_slice(frame);
        let Poll::Ready(read) = codec.poll_next_unpin(&mut Context::from_waker(Waker::noop()))
        else {
            continue;
        };
        let read = match read.unwrap() {
            Ok(Frame::Data(it)) => {
                Read::Data(it.stream_id().into(), it.payload().to_vec(), length, it.is_end_stream())
            }
            Ok(Frame::Headers(frame)) => read_head(head_of(frame)),
            Ok(Frame::PushPromise(_)) => Read::Broken,
            Ok(frame) => Read::Other(frame.into()),
            Err(h2::proto::Error::Reset(..)) if kind == PRIORITY => continue,
            Err(h2::proto::Error::Reset(stream, ..)) if flags & END_HEADERS != 0 => {
                Read::Malformed(stream.into())
            }
            Err(_) if matches!(kind, HEADERS | CONTINUATION) => return (all, length_read),
            Err(_) => Read::Broken,
        };
        push(&mut all, read);
        length_read = script.len() - rest.len();
        if all.last() == Some(&Read::Broken) {
            break;
        }
    }
    (all, length_read)
}

#[test]
fn a_head_that_cannot_be_decoded_ends_the_connection() {
    for script in [
        frame(HEADERS, END_HEADERS, 0, POST),
        frame(CONTINUATION, END_HEADERS, 1, POST),
        frame(HEADERS, END_HEADERS | PADDED, 1, b"\x09\x83"),
        frame(HEADERS, END_HEADERS, 1, b"\x80"),
        frame(HEADERS, END_HEADERS, 1, b"\xbe"),
        frame(HEADERS, END_HEADERS, 1, b"\x00\x05a"),
        [frame(HEADERS, 0, 1, POST), frame(HEADERS, END_HEADERS, 3, POST)].concat(),
    ] {
        for cut in [1, 1000] {
            assert_eq!(read_by_us(&script, cut), [Read::Broken], "{script:?}");
        }
    }
}

/// The heads and bodies of the requests that came whole, and how many there were of each.
type Requests = Arc<Mutex<BTreeMap<(String, Vec<u8>), usize>>>;

fn note<B>(requests: &Requests, request: &Request<B>, body: Vec<u8>) {
    let head = format!("{} {} {:?}", request.method(), request.uri(), request.headers());
    *requests.lock().entry((head, body)).or_default() += 1;
}

/// Sends a script a few bytes at a time, and says whether the server then still replies to a ping.
async fn survives(mut socket: DuplexStream, script: &[u8]) -> bool {
    let ping = frame(PING, 0, 0, b"survived");
    for bytes in [PREFACE, script, &ping].concat().chunks(HEADER_BYTES) {
        _ = socket.write_all(bytes).await;
        sleep(MOMENT).await;
    }
    let mut replies = Vec::new();
    let is_open = timeout(MOMENT, socket.read_to_end(&mut replies)).await.is_err();
    is_open && replies.ends_with(b"survived")
}

async fn served_by_us(script: &[u8]) -> (bool, Requests) {
    let requests = Requests::default();
    let seen = requests.clone();
    let socket = served(1 << 20, false, move |mut request| {
        let seen = seen.clone();
        // As a notice of a turn is read, whatever becomes of its stream.
        tokio::spawn(async move {
            if let Ok(body) = request.body_mut().collect().await {
                note(&seen, &request, body.to_bytes().into());
            }
        });
        pending::<Response<Full<Bytes>>>()
    });
    (survives(socket, script).await, requests)
}

async fn served_by_the_library(script: &[u8]) -> (bool, Requests) {
    let ((near, far), requests) = (duplex(1 << 20), Requests::default());
    let seen = requests.clone();
    tokio::spawn(async move {
        let mut builder = h2::server::Builder::new();
        builder.max_frame_size(LONGEST_READ_BYTES as u32);
        let mut connection = builder.handshake::<_, Bytes>(near).await.unwrap();
        while let Some(Ok((mut request, responder))) = connection.accept().await {
            let seen = seen.clone();
            tokio::spawn(async move {
                // Only the library lets a request without a path pass.
                if !request.uri().to_string().is_empty()
                    && let Ok(body) = read_all(request.body_mut()).await
                    && request.body_mut().trailers().await.is_ok()
                {
                    note(&seen, &request, body);
                }
                pending::<()>().await;
                drop(responder);
            });
        }
    });
    (survives(far, script).await, requests)
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(82), failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn frames_are_read_as_the_library_reads_them_however_they_are_cut(
        script in script(),
        cut in prop_oneof![1..12_usize, 1..2000_usize],
    ) {
        let (expected, length) = read_by_the_library(&script);
        prop_assert_eq!(read_by_us(&script[..length], cut), expected);
    }

    #[test]
    fn whatever_the_librarys_server_survives_brings_the_same_requests(script in script()) {
        let (read, length) = read_by_the_library(&script);
        let is_cut_short = length < script.len() || matches!(read.last(), Some(Read::Malformed(_)));
        let (ours, theirs) =
            on_paused_clock(async { (served_by_us(&script).await, served_by_the_library(&script).await) });
        // The library overlooks a stream that only a server may open, if its head is malformed too.
        let is_overlooked = read.iter().any(|it| matches!(it, Read::Malformed(stream) if stream % 2 == 0));
        if theirs.0 && !is_cut_short && !is_overlooked {
            prop_assert!(ours.0, "{read:?}");
            prop_assert_eq!(&*ours.1.lock(), &*theirs.1.lock(), "{:?}", read);
        }
    }

    #[test]
    fn the_librarys_client_gets_back_what_it_sent_through_any_windows(
        requests in prop::collection::vec(
            (prop_oneof![0..3_usize, 0..40_000_usize, 0..400_000_usize], any::<bool>(), 0..25_000_usize),
            1..8,
        ),
        window in prop_oneof![2000..70_000_u32, Just(1 << 22)],
        socket_bytes in 1000..100_000_usize,
        is_busy: bool,
    ) {
        on_paused_clock(async {
            let socket = served(socket_bytes, is_busy, echo);
            let sender = client(socket, [window, window.max(65_535)]).await;
            let exchange = async |(number, &(length, is_declared, field)): (usize, &(_, bool, _))| {
                let (mut sent, field) = (vec![0; length], "f".repeat(field));
                fastrand::Rng::with_seed(number as u64).fill(&mut sent);
                let request = post(is_declared.then_some(length)).header("field", &field);
                let mut sender = sender.clone().ready().await.unwrap();
                let (response, mut body) = sender.send_request(request.body(()).unwrap(), false).unwrap();
                body.send_data(sent.clone().into(), true).unwrap();
                let mut response = response.await.unwrap();
                assert_eq!(response.headers()["field"], field);
                assert!(read_all(response.body_mut()).await.unwrap() == sent);
            };
            timeout(MOMENT, join_all(requests.iter().enumerate().map(exchange))).await.unwrap();
        });
    }
}

#[tokio::test(start_paused = true)]
async fn bodies_that_nobody_has_asked_for_hold_up_no_other_at_a_busy_router() {
    for is_busy in [false, true] {
        let socket = served(1 << 16, is_busy, async |request| {
            if request.headers().contains_key("in-line") {
                pending::<()>().await;
            }
            echo(request).await
        });
        let mut sender = client(socket, [1 << 20; 2]).await;
        let mut send = async |request: hyper::http::request::Builder, bytes| {
            let (response, mut body) =
                sender.send_request(request.body(()).unwrap(), false).unwrap();
            body.send_data(vec![7; bytes].into(), true).unwrap();
            sleep(MOMENT).await;
            (response, body)
        };
        let mut waiting = Vec::new();
        for _ in 0..CROWD {
            waiting.push(send(post(None).header("in-line", "yes"), 0).await);
        }
        for _ in CROWD + 1..STREAMS {
            waiting.push(send(post(Some(131_000)).header("in-line", "yes"), 131_000).await);
        }
        let (response, _body) = send(post(Some(131_000)), 131_000).await;
        assert_eq!(timeout(MOMENT, response).await.is_ok(), is_busy);
    }
}

#[tokio::test(start_paused = true)]
async fn a_waiting_body_holds_memory_and_no_window_and_stays_whole_if_it_does_not_fit() {
    const BYTES: usize = 700_000;
    for length in [Some(BYTES), None] {
        let (budget, shortfalls) = (Budget::new(8 << 20), Arc::new(Mutex::new(Vec::new())));
        let (memory, seen) = (budget.share(), shortfalls.clone());
        let socket = served(1 << 16, false, move |request: Request<Inbound>| {
            let (memory, seen) = (memory.clone(), seen.clone());
            async move {
                if request.headers().contains_key("in-line") {
                    let waited = request.body().meanwhile(&memory, sleep(50 * MOMENT)).await;
                    seen.lock().extend(waited.err());
                }
                echo(request).await
            }
        });
        let mut sender = client(socket, [1 << 20, 1 << 30]).await;
        let mut send = |request: hyper::http::request::Builder| {
            let (response, mut body) =
                sender.send_request(request.body(()).unwrap(), false).unwrap();
            body.send_data(vec![7; BYTES].into(), true).unwrap();
            async {
                assert!(read_all(response.await.unwrap().body_mut()).await.unwrap() == [7; BYTES])
            }
        };
        let waiting = Vec::from_iter((0..16).map(|_| send(post(length).header("in-line", "yes"))));
        sleep(MOMENT).await;
        timeout(MOMENT, send(post(length))).await.unwrap();
        assert!(budget.share().take(4 << 20).is_err());
        join_all(waiting).await;
        let shortfalls = shortfalls.lock();
        assert!((6..16).contains(&shortfalls.len()), "{shortfalls:?}");
        assert!(shortfalls.iter().all(|&it| it == Shortfall::ForNow));
        assert!(budget.share().take(7 << 20).is_ok());
    }
}

#[test]
fn a_waiting_body_counts_for_what_has_come_and_still_does_after_a_shortfall() {
    for declared in [Some(500_000), Some(4_000_000), None] {
        let (memory, mut uploads) = (Budget::new(1 << 30).capped_share(100_000), Uploads::new());
        uploads.begin(1, declared);
        uploads.count_against(1, &memory);
        let mut fits = |bytes| {
            uploads.debit(bytes).unwrap();
            uploads.add(1, &vec![0; bytes]);
            uploads.poll_shortfall(1, Waker::noop()).is_pending()
        };
        assert!(fits(4000) && memory.take(92_000).is_ok());
        assert!(fits(40_000) && !fits(60_000));
        assert!(memory.take(57_000).is_err());
        uploads.forget(1);
        assert!(memory.take(100_000).is_ok());
    }
}

#[tokio::test(start_paused = true)]
async fn a_body_is_held_back_while_its_connection_waits_for_a_turn_and_not_while_its_client_pauses()
{
    let ((near, mut far), (clocks, mut clock)) =
        (duplex(2 << 20), tokio::sync::mpsc::unbounded_channel());
    let shared = Shared::new(Connection::detached(), Places::new().into(), 300 * MOMENT);
    let mut protocol = Protocol::new(near, shared, move |request: Request<Inbound>| {
        _ = clocks.send(request.body().held_back());
        echo(request)
    });
    let mut turn = async |bytes: &[u8]| {
        far.write_all(bytes).await.unwrap();
        _ = protocol.poll(&mut Context::from_waker(Waker::noop()));
        sleep(MOMENT).await;
    };
    turn(&[PREFACE, &frame(HEADERS, END_HEADERS, 1, POST)].concat()).await;
    let held_back = clock.recv().await.unwrap();
    turn(&frame(DATA, 0, 1, &[0; 1000])).await;
    assert_eq!(held_back(), Duration::ZERO);
    turn(&frame(DATA, 0, 1, &vec![0; TURN_BYTES / 4]).repeat(10)).await;
    for _ in 0..5 {
        turn(&[]).await;
    }
    assert_eq!(held_back(), 2 * MOMENT);
}

#[tokio::test(start_paused = true)]
async fn a_client_that_passes_the_connections_window_is_sent_away() {
    for (bytes, is_within) in [(WINDOW_BYTES, true), (WINDOW_BYTES + 1, false)] {
        let mut socket = served(4 << 20, false, async |request| {
            sleep(2 * MOMENT).await;
            echo(request).await
        });
        let head = [PREFACE, &frame(HEADERS, END_HEADERS, 1, POST)].concat();
        let data = vec![0; bytes].chunks(1 << 14).flat_map(|it| frame(DATA, 0, 1, it)).collect();
        socket.write_all(&[head, data].concat()).await.unwrap();
        let is_open = timeout(MOMENT, socket.read_to_end(&mut Vec::new())).await.is_err();
        assert_eq!(is_open, is_within);
    }
}

#[tokio::test(start_paused = true)]
async fn long_responses_take_turns_at_the_connections_window() {
    let socket = served(1 << 20, false, async |_| Response::new(Full::from(vec![0; 1 << 20])));
    let mut sender = client(socket, [1 << 22, 65_535]).await;
    let ask = |_| sender.send_request(post(None).body(()).unwrap(), true).unwrap().0;
    let responses = join_all(Vec::from_iter((0..4).map(ask))).await;
    let bodies = responses.into_iter().enumerate().map(|(number, response)| {
        futures_util::stream::unfold(response.unwrap().into_body(), move |mut body| {
            Box::pin(async move {
                let length = body.data().await?.unwrap().len();
                body.flow_control().release_capacity(length).unwrap();
                Some(((number, length), body))
            })
        })
    });
    let (mut pieces, mut got) = (futures_util::stream::select_all(bodies), [0; 4]);
    while got.iter().all(|&it| it < 1 << 20) {
        let (number, length) = pieces.next().await.unwrap();
        got[number] += length;
    }
    assert!(got.iter().all(|&it| it > 1 << 19), "{got:?}");
}

/// A link that carries so many bytes a second to its client.
fn slow(socket: DuplexStream, bytes_a_second: u32) -> DuplexStream {
    let (near, far) = duplex(4096);
    let ((mut from_router, mut to_router), (mut from_client, mut to_client)) =
        (tokio::io::split(socket), tokio::io::split(near));
    tokio::spawn(async move { tokio::io::copy(&mut from_client, &mut to_router).await });
    tokio::spawn(async move {
        let mut piece = [0; 4096];
        while let Ok(bytes @ 1..) = from_router.read(&mut piece).await {
            sleep(Duration::from_secs(bytes as u64) / bytes_a_second).await;
            _ = to_client.write_all(&piece[..bytes]).await;
        }
    });
    far
}

async fn long_answer(_: Request<Inbound>) -> Response<Full<Bytes>> {
    let mut response = Response::new(Full::from(vec![0; 36_000]));
    response.extensions_mut().insert(Claimed);
    response
}

#[tokio::test(start_paused = true)]
async fn a_client_that_reads_steadily_loses_no_answer_however_many_share_its_link() {
    let wide = 1 << 30;
    for (bytes_a_second, windows) in
        [(150_000, [wide; 2]), (2000, [wide; 2]), (2000, [1000, wide]), (8000, [65_535; 2])]
    {
        let socket = slow(served(1 << 15, false, long_answer), bytes_a_second);
        let mut sender = client(socket, windows).await;
        let ask = |_| sender.send_request(post(None).body(()).unwrap(), true).unwrap().0;
        let read = async |response: h2::client::ResponseFuture| {
            read_all(response.await?.body_mut()).await.map(|it| it.len())
        };
        for length in join_all(Vec::from_iter((0..STREAMS).map(ask).map(read))).await {
            assert_eq!(length.unwrap(), 36_000, "{bytes_a_second} a second through {windows:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_short_answer_does_not_wait_for_each_long_one_to_fill_the_output() {
    let socket = served(1 << 15, false, async |request: Request<Inbound>| {
        let bytes = if request.headers().contains_key("short") { 100 } else { 1 << 20 };
        let mut response = Response::new(Full::from(vec![0; bytes]));
        response.extensions_mut().insert(Claimed);
        response
    });
    let mut sender = client(slow(socket, 100_000), [1 << 30; 2]).await;
    let mut ask = |request: hyper::http::request::Builder| {
        sender.send_request(request.body(()).unwrap(), true).unwrap().0
    };
    let _long = Vec::from_iter((0..100).map(|_| ask(post(None))));
    sleep(MOMENT).await;
    let (began, short) = (Instant::now(), ask(post(None).header("short", "yes")));
    read_all(short.await.unwrap().body_mut()).await.unwrap();
    assert!(began.elapsed() < Duration::from_secs(8), "{:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn pings_do_not_keep_an_answer_whose_client_takes_none_of_it() {
    for windows in [[1000, 1 << 30], [1 << 30, 65_535]] {
        let socket = served(1 << 20, false, async |_| Response::new(Full::from(vec![0; 1 << 20])));
        let mut builder = h2::client::Builder::new();
        builder.initial_window_size(windows[0]).initial_connection_window_size(windows[1]);
        let (mut sender, mut connection) = builder.handshake::<_, Bytes>(socket).await.unwrap();
        let mut pings = connection.ping_pong().unwrap();
        tokio::spawn(connection);
        let (response, mut stream) =
            sender.send_request(post(None).body(()).unwrap(), true).unwrap();
        let (_unread, began) = (response.await.unwrap(), Instant::now());
        tokio::spawn(async move {
            while pings.ping(h2::Ping::opaque()).await.is_ok() {
                sleep(Duration::from_millis(5)).await;
            }
        });
        let reset = timeout(Duration::from_secs(33), poll_fn(|cx| stream.poll_reset(cx))).await;
        assert_eq!(reset.unwrap().unwrap(), Reason::CANCEL);
        assert!(began.elapsed() >= Duration::from_secs(30));
    }
}

#[tokio::test(start_paused = true)]
async fn an_outlet_sends_only_after_what_the_body_gave_and_within_the_window() {
    let (outlets, mut outlet) = tokio::sync::mpsc::unbounded_channel();
    let (pieces, given) = tokio::sync::mpsc::unbounded_channel::<&'static str>();
    let mut given = Some(given);
    let socket = served(1 << 20, false, move |request| {
        outlets.send(request.extensions().get::<Outlet>().cloned().unwrap()).unwrap();
        let mut given = given.take().unwrap();
        let frames = futures_util::stream::poll_fn(move |cx| given.poll_recv(cx))
            .map(|it| Ok(hyper::body::Frame::data(it.into())));
        sleep(MOMENT).map(|()| Response::new(StreamBody::new(frames)))
    });
    let mut sender = client(socket, [8, 65_535]).await;
    sleep(MOMENT).await;
    let (response, _) = sender.send_request(post(None).body(()).unwrap(), true).unwrap();
    let outlet = outlet.recv().await.unwrap();
    assert!(!outlet.try_send(b"early"));
    pieces.send("one ").unwrap();
    let mut body = response.await.unwrap().into_body();
    assert!(!outlet.try_send(b"too long") && outlet.try_send(b"two "));
    pieces.send("three").unwrap();
    drop(pieces);
    sleep(MOMENT).await;
    assert!(!outlet.try_send(b"!"));
    assert_eq!(read_all(&mut body).await.unwrap(), b"one two three");
    assert!(!outlet.try_send(b"late"));
}

/// The frames that a busy router sends, by kind and stream, when it has been sent these heads in turn.
async fn replies_to_heads(turns: &[usize]) -> Vec<Vec<(u8, u32)>> {
    let mut socket = served(1 << 20, true, |request| sleep(MOMENT * 99).then(|()| echo(request)));
    let mut streams = (1..).step_by(2);
    let (mut all, mut sent) = (Vec::new(), [PREFACE, &frame(SETTINGS, ACK, 0, &[])].concat());
    for &heads in [0].iter().chain(turns) {
        sent.extend(
            streams.by_ref().take(heads).flat_map(|it| frame(HEADERS, END_HEADERS, it, POST)),
        );
        socket.write_all(&std::mem::take(&mut sent)).await.unwrap();
        let (mut bytes, mut frames) = (Vec::new(), Vec::new());
        _ = timeout(MOMENT, socket.read_to_end(&mut bytes)).await;
        while let Some(&[_, _, length, kind, _, a, b, c, d]) = bytes.first_chunk() {
            frames.push((kind, u32::from_be_bytes([a, b, c, d])));
            bytes.drain(..HEADER_BYTES + usize::from(length));
        }
        all.push(frames);
    }
    all.split_off(1)
}

#[tokio::test(start_paused = true)]
async fn only_a_gateways_windows_narrow_and_its_uploads_under_way_are_granted_first() {
    let grants =
        |streams: std::ops::Range<usize>| streams.map(|it| (WINDOW_UPDATE, 2 * it as u32 + 1));
    let mut replies = replies_to_heads(&[CROWD - 1, 1, 1]).await;
    assert_eq!(replies[1].pop(), Some((SETTINGS, 0)));
    replies[1].sort_unstable();
    assert_eq!(replies, [0..0, 0..CROWD, CROWD..CROWD + 1].map(|it| Vec::from_iter(grants(it))));
}
