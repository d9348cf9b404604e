use std::path::Path;

use bytes::Bytes;
use quillpath_core::TenantTag;
use quillpath_core::wire::frame;
use quillpath_core::wire::{Feature, Greeting, Release, Revision, VERSION};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::mpsc;

use super::*;

type Link = (Sender<Bytes>, Receiver<Bytes>);

const SECRET: &str = "0123456789abcdef0123456789abcdef";
/// The magic, the version and the greeting's length.
const OPENING_BYTES: usize = 9 + 4 + 4;
const PROOF_BYTES: usize = 32;
const TENANT: TenantTag = TenantTag(1);

fn file(dir: &Path, name: &str, contents: &str) -> Option<PathBuf> {
    std::fs::write(dir.join(name), contents).unwrap();
    Some(dir.join(name))
}

fn network(secret: Option<&str>, certificate: Option<&(String, String)>) -> Network {
    let dir = TempDir::new().unwrap();
    let args = LinkArgs {
        cluster_secret_file: secret.and_then(|secret| file(dir.path(), "secret", secret)),
        cluster_tls_cert: certificate.and_then(|(cert, _)| file(dir.path(), "cert", cert)),
        cluster_tls_ca: certificate.and_then(|(cert, _)| file(dir.path(), "ca", cert)),
        cluster_tls_key: certificate.and_then(|(_, key)| file(dir.path(), "key", key)),
        ..LinkArgs::default()
    };
    Network::new(&args).unwrap()
}

fn certificate() -> (String, String) {
    let made = rcgen::generate_simple_self_signed(["quillpath".to_owned()]).unwrap();
    (made.cert.pem(), made.signing_key.serialize_pem())
}

/// Listens, and returns the address and the links that are accepted.
async fn serve(network: &Network) -> (Arc<str>, mpsc::UnboundedReceiver<Link>) {
    let mut listener = network.listen().await.unwrap();
    let (accepted, links) = mpsc::unbounded_channel();
    tokio::spawn(async move { while accepted.send(listener.accept().await).is_ok() {} });
    (network.advertised(), links)
}

async fn pair(network: Network) -> (Link, Link) {
    let (address, mut links) = serve(&network).await;
    (network.dial(&address).await.unwrap(), links.recv().await.unwrap())
}

async fn refusal(dialler: Network, listener: Network) -> String {
    let (address, mut links) = serve(&listener).await;
    let error = dialler.dial::<Bytes, Bytes>(&address).await.err().unwrap();
    assert!(timeout(Duration::from_millis(100), links.recv()).await.is_err());
    format!("{error:#}")
}

#[tokio::test]
async fn messages_of_every_size_arrive_in_order_and_before_the_close() {
    for certificate in [None, Some(certificate())] {
        let ((sender, _unread), (back, mut receiver)) =
            pair(network(Some(SECRET), certificate.as_ref())).await;
        let sizes = [0, 1, 65_535, 65_536, 3, MAX_BACKLOG_BYTES / 4, 7];
        let messages = sizes.map(|size| Bytes::from(vec![size as u8; size]));
        back.send(&messages[1]).unwrap();
        messages.iter().for_each(|message| sender.send(message).unwrap());
        drop(sender);
        for message in messages {
            assert!(receiver.recv().await.unwrap() == message);
        }
        assert_eq!(receiver.recv().await, None);
        assert_eq!(back.send(&Bytes::new()), Err(Closed));
    }
}

#[tokio::test]
async fn a_receipt_comes_only_once_the_other_end_has_read_on() {
    let ((sender, mut ours), (_sender, mut theirs)) = pair(network(None, None)).await;
    tokio::spawn(async move { ours.recv().await });
    sender.send(&Bytes::from("last")).unwrap();
    let mut delivered = std::pin::pin!(sender.delivered());
    assert!(timeout(Duration::from_millis(100), &mut delivered).await.is_err());
    tokio::spawn(async move { while theirs.recv().await.is_some() {} });
    delivered.await;
    assert!(!sender.is_closed());
}

#[tokio::test]
async fn closing_wakes_both_ends() {
    let ((sender, mut ours), (_sender, mut theirs)) = pair(network(None, None)).await;
    let waiting = tokio::spawn(async move { (ours.recv().await, ours) });
    tokio::task::yield_now().await;
    sender.close();
    let (message, _still_held) = waiting.await.unwrap();
    assert_eq!((message, theirs.recv().await), (None, None));
}

#[tokio::test]
async fn a_link_that_parts_in_the_middle_of_a_frame_leaves_nothing_on_the_next() {
    for certificate in [None, Some(certificate())] {
        let (mut near, mut far) = pair(network(Some(SECRET), certificate.as_ref())).await;
        for round in 0..6 {
            let (old, large) = (near.0.clone(), Bytes::from(vec![1; 30 << 20]));
            let waiting = match round % 3 {
                0 => old.send_in_turn(TENANT, large, 30 << 20),
                1 => old.send(&large).ok().and(None),
                _ => {
                    while old.backlog() == 0 {
                        at_once(|| old.send(&large.slice(..50_001))).unwrap();
                        tokio::task::yield_now().await;
                    }
                    None
                }
            };
            far.0.send(&Bytes::from("unread")).unwrap();
            sleep(Duration::from_millis(20)).await;
            old.part();
            if round < 3 {
                far.0.part();
            }
            let theirs = async {
                while far.1.recv().await.is_some() {}
                far.1.reopen().await.unwrap()
            };
            (near, far) = tokio::join!(async { near.1.reopen().await.unwrap() }, theirs);
            assert_eq!(old.send(&Bytes::from("stale")), Err(Closed));
            old.close();
            drop((old, waiting));
            let heavy = Bytes::from(vec![2; 2 << 20]);
            let _waiting = near.0.send_in_turn(TENANT, heavy.clone(), heavy.len());
            far.0.send(&Bytes::from("new")).unwrap();
            assert!(far.1.recv().await.unwrap() == heavy && near.1.recv().await.unwrap() == "new");
        }
        near.0.part();
        drop(far);
        assert!(near.1.reopen::<Bytes>().await.is_none());
    }
}

#[tokio::test]
async fn a_link_closes_rather_than_queue_without_bound() {
    let ((sender, _receiver), _unread) = pair(network(None, None)).await;
    let message = Bytes::from(vec![0; 1 << 20]);
    let sent = (0..1000).take_while(|_| sender.send(&message).is_ok()).count();
    assert_eq!((sent, sender.backlog()), ((MAX_BACKLOG_BYTES >> 20) - 1, 0));
}

#[tokio::test]
async fn large_messages_wait_their_turn_while_small_ones_pass() {
    let ((sender, _receiver), (_sender, mut receiver)) = pair(network(None, None)).await;
    let large = Bytes::from(vec![7; 12 << 20]);
    let count = 2 * MAX_BACKLOG_BYTES / large.len();
    let send = |message: &Bytes| sender.send_in_turn(TENANT, message.clone(), message.len());
    let _waiting = Vec::from_iter((0..count).map(|_| send(&large).unwrap()));
    assert!(receiver.recv().await.unwrap() == large);
    let _lighter = send(&large.slice(..2 << 20)).unwrap();
    sender.send(&Bytes::from("token")).unwrap();
    let mut lengths = Vec::new();
    while lengths.len() <= count {
        lengths.push(receiver.recv().await.unwrap().len());
    }
    assert!(lengths[..2].contains(&5) && lengths[..4].contains(&(2 << 20)), "{lengths:?}");
    assert!(lengths[4..].iter().all(|&length| length == large.len()));
}

#[tokio::test]
async fn a_withdrawn_message_never_follows_a_later_one() {
    let ((sender, _receiver), (_sender, mut receiver)) = pair(network(None, None)).await;
    let send =
        |byte| sender.send_in_turn(TENANT, Bytes::from(vec![byte; 30 << 20]), 30 << 20).unwrap();
    let (begun, not_begun) = (send(1), send(2));
    while begun.moved_at() == quillpath_core::Time::ZERO {
        tokio::task::yield_now().await;
    }
    drop((begun, not_begun));
    sender.send(&Bytes::from("cancel")).unwrap();
    let _next = send(3);
    assert_eq!(receiver.recv().await.unwrap(), "cancel");
    assert!(receiver.recv().await.unwrap() == vec![3; 30 << 20]);
}

#[tokio::test]
async fn a_link_to_a_peer_that_never_reads_ends() {
    let ((sender, mut receiver), _unread) = pair(network(None, None)).await;
    sender.send(&Bytes::from(vec![0; 30 << 20])).unwrap();
    assert_eq!(timeout(3 * STALL_LIMIT, receiver.recv()).await, Ok(None));
}

#[tokio::test]
async fn a_message_of_the_wrong_kind_closes_the_link() {
    let network = network(None, None);
    let (address, mut links) = serve(&network).await;
    let (sender, _receiver) = network.dial::<u8, Bytes>(&address).await.unwrap();
    sender.send(&9).unwrap();
    assert_eq!(links.recv().await.unwrap().1.recv().await, None);
}

#[tokio::test]
async fn each_mismatch_is_refused_by_name() {
    let with_secret = || network(Some(SECRET), None);
    let with_tls = || network(Some(SECRET), Some(&certificate()));
    for (dialler, listener, cause) in [
        (network(Some("another secret, just as long"), None), with_secret(), "secret"),
        (network(None, None), with_secret(), "secret"),
        (with_secret(), network(None, None), "secret"),
        (with_secret(), with_tls(), "--cluster-tls-cert"),
        (with_tls(), with_secret(), "--cluster-tls-cert"),
        (with_tls(), with_tls(), "TLS failed"),
    ] {
        let error = refusal(dialler, listener).await;
        assert!(error.contains(cause), "{error}");
    }
}

/// Dials a listener that sends `reply` and nothing else. Returns the error, and what it was sent.
async fn dial_mock(reply: Vec<u8>) -> (String, Vec<u8>) {
    let mock = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = mock.local_addr().unwrap().to_string();
    let heard = tokio::spawn(async move {
        let (mut tcp, mut heard) = (mock.accept().await.unwrap().0, Vec::new());
        tcp.write_all(&reply).await.unwrap();
        let _ = tcp.read_to_end(&mut heard).await;
        heard
    });
    let error = network(Some(SECRET), None).dial::<Bytes, Bytes>(&address).await.err().unwrap();
    (format!("{error:#}"), heard.await.unwrap())
}

fn greeting(version: u32, requires: Revision) -> Vec<u8> {
    let greeting = Greeting {
        cluster: None,
        is_abroad: false,
        sees: None,
        release: Release { number: [7, 1, 0], commit: Some(0xabc) },
        knows: Revision(u32::MAX),
        requires,
        uses_tls: false,
        is_store: false,
        urgency: Urgency::Prompt,
        challenge: [0; _],
    };
    let mut bytes = [&b"quillpath"[..], &version.to_le_bytes()].concat();
    frame::encode(&greeting, &mut bytes).unwrap();
    bytes
}

#[derive(Debug, PartialEq, serde::Deserialize)]
enum Earlier {
    Base,
}

#[derive(Serialize)]
enum Later {
    Base { added: u8 },
    Novel(Bytes),
}

#[tokio::test]
async fn unknown_messages_are_passed_over_whole_or_in_pieces() {
    let listening = network(None, None);
    let mut listener = listening.listen::<Bytes, Earlier>().await.unwrap();
    let reading = tokio::spawn(async move {
        let (_sender, mut receiver) = listener.accept().await;
        receiver.recv().await
    });
    let address = listening.advertised();
    let (sender, _receiver) = network(None, None).dial::<Later, Bytes>(&address).await.unwrap();
    sender.send(&Later::Novel(Bytes::new())).unwrap();
    let heavy = Later::Novel(vec![0; 2 << 20].into());
    sender.send_in_turn(TENANT, heavy, 2 << 20).unwrap().left().await;
    sender.send(&Later::Base { added: 1 }).unwrap();
    assert_eq!(reading.await.unwrap(), Some(Earlier::Base));
    assert!(sender.knows(Feature::NEWEST));
}

#[tokio::test]
async fn distant_releases_and_other_servers_are_named() {
    let beyond = Revision(Revision::of(Feature::NEWEST).0 + 1);
    for (opening, named) in [
        (greeting(VERSION, beyond), "its release is 7.1.0+00000abc, which cannot work with"),
        (greeting(10, Revision(0)), "its release is earlier than this one (wire version 10)"),
        (greeting(10, Revision(0)), "run `quillpath migrate` on their folders"),
        (greeting(VERSION + 1, Revision(0)), "its release is later than this one"),
        ([&greeting(VERSION, beyond)[..13], &[0xff; 4]].concat(), "its greeting is too long"),
    ] {
        let (error, _) = dial_mock(opening).await;
        assert!(error.contains(named), "{error}");
    }
    let (error, _) = dial_mock(b"HTTP/1.1 400 Bad Request\r\n\r\n".to_vec()).await;
    assert!(error.contains("not a Quillpath node"), "{error}");
    let (error, _) = dial_mock(Vec::new()).await;
    assert!(error.contains("no answer"), "{error}");
}

#[tokio::test]
async fn a_dialler_does_not_take_its_own_words_back_as_proof() {
    let mirror = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = mirror.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        let (mut read, mut write) = mirror.accept().await.unwrap().0.into_split();
        tokio::io::copy(&mut read, &mut write).await
    });
    let error = network(Some(SECRET), None).dial::<Bytes, Bytes>(&address).await.err().unwrap();
    assert!(format!("{error:#}").contains("secret"));
}

#[tokio::test]
async fn a_proof_from_one_connection_fails_on_the_next() {
    let (address, mut links) = serve(&network(Some(SECRET), None)).await;
    let greeting_bytes = |sent: &[u8]| OPENING_BYTES + usize::from(sent[OPENING_BYTES - 4]);
    let (mut old, mut old_greeting) =
        (TcpStream::connect(&*address).await.unwrap(), vec![0; OPENING_BYTES]);
    old.read_exact(&mut old_greeting).await.unwrap();
    old_greeting.resize(greeting_bytes(&old_greeting), 0);
    old.read_exact(&mut old_greeting[OPENING_BYTES..]).await.unwrap();
    let (_, recorded) = dial_mock([old_greeting, vec![0; PROOF_BYTES]].concat()).await;
    assert_eq!(recorded.len(), greeting_bytes(&recorded) + PROOF_BYTES);

    let (mut tcp, mut reply) = (TcpStream::connect(&*address).await.unwrap(), Vec::new());
    tcp.write_all(&recorded).await.unwrap();
    tcp.read_to_end(&mut reply).await.unwrap();
    assert_eq!(reply[greeting_bytes(&reply)..], [0; PROOF_BYTES]);
    assert!(links.try_recv().is_err());
}

#[tokio::test]
async fn a_stores_secret_gives_the_clusters_block_keys_and_links_only_as_a_store() {
    let dir = TempDir::new().unwrap();
    let part = store_secret(&file(dir.path(), "whole", SECRET).unwrap()).unwrap();
    let [whole, store] = [SECRET, &part].map(|secret| move || network(Some(secret), None));
    let keyed = |network: Network| network.keyed(ModelSpec::light("m"));
    assert_eq!(keyed(whole()), keyed(network(Some(&format!("\u{feff}{part}\r\n")), None)));

    let (address, mut links) = serve(&whole()).await;
    for (dialler, is_store) in [(store(), true), (whole(), false)] {
        let _link: Link = dialler.for_routers().dial(&address).await.unwrap();
        let peer = links.recv().await.unwrap().1.peer();
        assert_eq!(peer.is_store, is_store);
    }
    let (address, _links) = serve(&store()).await;
    assert!(whole().dial::<Bytes, Bytes>(&address).await.is_ok());
    assert!(whole().for_routers().dial::<Bytes, Bytes>(&address).await.is_err());
    assert!(refusal(store(), network(Some(&SECRET[1..]), None)).await.contains("secret"));
}

#[tokio::test]
async fn silent_connections_do_not_hold_up_others() {
    let network = network(None, None);
    let (address, _links) = serve(&network).await;
    let mut silent = Vec::new();
    for _ in 0..2 * MAX_HANDSHAKES + 50 {
        silent.push(TcpStream::connect(&*address).await.unwrap());
    }
    network.dial::<Bytes, Bytes>(&address).await.unwrap();
}

#[test]
fn unsafe_or_unusable_settings_are_refused_before_binding() {
    let dir = TempDir::new().unwrap();
    let error = |listen: &str, secret: Option<&str>| {
        let cluster_secret_file = secret.and_then(|secret| file(dir.path(), "secret", secret));
        let args =
            LinkArgs { listen: listen.parse().unwrap(), cluster_secret_file, ..Default::default() };
        Network::new(&args).err().unwrap().to_string()
    };
    assert!(error("0.0.0.0:0", None).contains("--cluster-secret-file"));
    assert!(error("0.0.0.0:0", Some(SECRET)).contains("--advertise"));
    assert!(error("127.0.0.1:0", Some("short\n")).contains("at least 16 bytes"));
}

#[test]
fn an_advertised_host_gets_the_bound_port() {
    let of = |given| advertised(given, ([127, 0, 0, 1], 7).into());
    let given = [None, Some("host"), Some("host:9"), Some("::1"), Some("[::1]:9")];
    assert_eq!(given.map(of), ["127.0.0.1:7", "host:7", "host:9", "[::1]:7", "[::1]:9"]);
}

#[tokio::test]
async fn a_slow_connection_leaves_the_handshake_its_own_time() {
    let network = network(Some(SECRET), Some(&certificate()));
    let (target, _links) = serve(&network).await;
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let relay = socket.listen(0).unwrap();
    let address = relay.local_addr().unwrap().to_string();
    // It fills the queue, so the kernel drops the dial's first packet and sends it again after 1 s.
    let _first = TcpStream::connect(&address).await.unwrap();
    tokio::spawn(async move {
        sleep(Duration::from_millis(300)).await;
        relay.accept().await.unwrap();
        let (mut near, _) = relay.accept().await.unwrap();
        sleep(HANDSHAKE_LIMIT - Duration::from_millis(950)).await;
        let mut far = TcpStream::connect(&*target).await.unwrap();
        _ = tokio::io::copy_bidirectional(&mut near, &mut far).await;
    });
    network.dial::<Bytes, Bytes>(&address).await.unwrap();
}

#[tokio::test]
async fn messages_that_are_written_at_once_keep_their_order_as_the_socket_fills() {
    for certificate in [None, Some(certificate())] {
        let ((sender, _unread), (_back, mut receiver)) =
            pair(network(Some(SECRET), certificate.as_ref())).await;
        let message = |number: u32| Bytes::from(number.to_le_bytes().repeat(2500));
        let mut unaided = 0;
        for number in (0..3000).step_by(2) {
            tokio::task::yield_now().await;
            at_once(|| (number..number + 2).for_each(|it| sender.send(&message(it)).unwrap()));
            unaided += usize::from(sender.backlog() == 0);
        }
        assert!(sender.backlog() > 0 && (unaided > 0) == certificate.is_none());
        drop(sender);
        for number in 0..3000 {
            assert!(receiver.recv().await == Some(message(number)));
        }
        assert!(receiver.recv().await.is_none());
    }
}
