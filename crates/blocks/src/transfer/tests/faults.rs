//! Every fault must give fewer blocks, and never wrong ones. The reads here check all that they get.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};
use std::{fs, io};

use quillpath_core::chain::{Chain, Layout};
use quillpath_core::ledger::Ledger;
use quillpath_core::wire::{Member, ToBulk};

use super::rig::*;
use crate::transfer::{Holder, STREAM_BYTES};
use quillpath_node::link::{Bulk, STALL_LIMIT};

/// Ends the calls that meet a frozen node.
const DEADLINE: Duration = Duration::from_millis(500);

#[test]
fn a_spoilt_file_ends_the_read_there_and_the_next_write_replaces_it() {
    fn edit(path: &PathBuf, change: impl FnOnce(&mut Vec<u8>)) {
        let mut bytes = fs::read(path).unwrap();
        change(&mut bytes);
        fs::write(path, bytes).unwrap();
    }
    // Each is given the file to spoil, its neighbour, and another tenant's.
    let spoilers: [fn([&PathBuf; 3]); 9] = [
        |[file, ..]| edit(file, |bytes| bytes[0] ^= 1),
        |[file, ..]| edit(file, |bytes| bytes[BLOCK_BYTES - 1] ^= 128),
        |[file, ..]| edit(file, |bytes| bytes[BLOCK_BYTES + 15] ^= 1),
        |[file, ..]| edit(file, |bytes| bytes[..BLOCK_BYTES].rotate_left(256 << 10)),
        |[file, ..]| edit(file, |bytes| bytes.fill(0)),
        |[file, ..]| edit(file, |bytes| bytes.truncate(1_000)),
        |[file, ..]| fs::remove_file(file).unwrap(),
        |[file, next, _]| {
            let bytes = fs::read(next).unwrap();
            fs::copy(file, next).and_then(|_| fs::write(file, bytes)).unwrap();
        },
        |[file, _, foreign]| _ = fs::copy(foreign, file).unwrap(),
    ];
    let rig = Rig::new();
    let (store, client) = (rig.store("a", 100), rig.client());
    let (foreign, blocks) = (chain("u", 2, 2, 1), chain("t", 1, 1, 8));
    assert_eq!((write(&client, &foreign), write(&client, &blocks)), (1, 8));
    for spoil in spoilers {
        wait_until(|| store.is_settled() && rig.files("a").len() == 9);
        let keys = [blocks.keys[5], blocks.keys[6], foreign.keys[0]];
        spoil(keys.map(|key| rig.file_of("a", key)).each_ref());
        assert_eq!(read(&client, &blocks), 5);
        assert_eq!(store.ranges(&prompt(1, 1, 8)), std::slice::from_ref(&(0..40)));
        assert!(store.holder().snapshot().1.is_empty());
        assert_eq!((write(&client, &blocks), read(&client, &blocks)), (8, 8));
    }
    assert_eq!(read(&client, &foreign), 1);
}

#[test]
fn a_restart_drops_runs_without_files_and_a_purge_erases_files_without_runs() {
    let (rig, blocks) = (Rig::new(), chain("t", 1, 1, 8));
    let (store, client) = (rig.store("a", 100), rig.client());
    write(&client, &blocks);
    drop(store);
    let files = rig.files("a");
    let missing = fs::read(&files[5]).unwrap();
    let number: u64 = files[5].file_name().unwrap().to_str().unwrap().parse().unwrap();
    fs::rename(&files[5], files[5].with_file_name((number + 64).to_string())).unwrap();
    let store = rig.store("a", 100);
    assert!(store.holder().snapshot().1.is_empty());
    assert_eq!((client.held(&blocks, 0, 0, patiently()), read(&client, &blocks)), (5, 5));
    // The later blocks' files stay until their room is needed, so a repair brings them back.
    drop(store);
    fs::write(&files[5], &missing).unwrap();
    let store = rig.store("a", 100);
    assert_eq!(read(&client, &blocks), 8);

    drop(store);
    fs::remove_file(&files[5]).unwrap();
    let (store, mut ledger) = (rig.store("a", 100), Ledger::default());
    ledger.purge("t");
    store.holder().retire(&ledger.retired());
    wait_until(|| !store.holder().is_retiring());
    assert!(rig.files("a").is_empty());
}

#[test]
fn heads_that_a_crash_leaves_twice_or_brings_back_cost_no_later_block() {
    let rig = Rig::new();
    let (old, new) = (chain("t", 1, 1, 8), chain("t", 2, 2, 8));
    let (store, client) = (rig.store("a", 8), rig.client());
    write(&client, &old);
    drop(store);
    let segment = |number, kind| rig.data("a").join(format!("blocks-v2-0000000{number}.{kind}"));
    let before = ["heads", "records"].map(|kind| (kind, fs::read(segment(0, kind)).unwrap()));
    let store = rig.store("a", 8);
    write(&client, &new);
    drop(store);
    for (kind, bytes) in before {
        // The evictions were not yet noted, and the new heads were being moved.
        fs::write(segment(0, kind), bytes).unwrap();
        fs::copy(segment(1, kind), segment(2, kind)).unwrap();
    }
    let store = rig.store("a", 8);
    wait_until(|| store.is_settled());
    assert_eq!((client.held(&old, 0, 0, patiently()), read(&client, &new)), (0, 8));
}

#[test]
fn a_read_ends_by_its_deadline_when_a_store_or_a_peer_fails_midway() {
    let (rig, blocks) = (Rig::new(), chain("t", 1, 1, 16));
    let (store, client) = (rig.store("a", 100), rig.client());
    let peer = rig.peer(Engine::holding(&blocks));
    for fault in [Fault::Cut, Fault::Freeze] {
        for bytes in [0, 1_000, 5 * BLOCK_BYTES, 15 * BLOCK_BYTES] {
            rig.list(store.member.clone());
            assert_eq!(write(&client, &blocks), 16);
            rig.list(rig.wire(&store.member, bytes, fault));
            for holder in [Holder::Stores, Holder::Peer(&rig.wire(&peer, bytes, fault))] {
                let (reader, began) = (rig.client(), Instant::now());
                let good = read_by(&reader, holder, &blocks, 0, began + DEADLINE);
                assert!(good <= bytes / BLOCK_BYTES, "{good} blocks after {fault:?} at {bytes}");
                // Nothing but the deadline could have ended it this soon.
                assert!(began.elapsed() < STALL_LIMIT / 4);
            }
        }
    }
    rig.list(store.member.clone());
    assert_eq!(read(&client, &blocks), 16);
}

#[test]
fn a_read_outlasts_the_silence_only_while_blocks_keep_coming() {
    let (rig, blocks) = (Rig::new(), chain("t", 1, 1, 8));
    let (store, client, slow) = (rig.store("a", 100), rig.client(), rig.client());
    write(&client, &blocks);
    // The eight blocks then take over twice the silence.
    slow.set_speed(0.005);
    std::thread::scope(|scope| {
        let reading = scope.spawn(|| read(&slow, &blocks));
        wait_until(|| slow.reads() == 1);
        assert_eq!((reading.join().unwrap(), slow.reads()), (8, 0));
    });
    rig.list(rig.wire(&store.member, 3 * BLOCK_BYTES, Fault::Freeze));
    let began = Instant::now();
    assert!(read(&client, &blocks) < 8 && began.elapsed() < PATIENCE / 4);
}

#[test]
fn a_frozen_store_costs_only_the_blocks_from_its_first_chunk_on() {
    let (rig, blocks) = (Rig::new(), chain("t", 1, 1, 48));
    let stores = ["a", "b"].map(|name| rig.store(name, 100));
    write(&rig.client(), &blocks);
    let holds_start =
        |it: &&quillpath_store::testing::Node| !it.ranges(&prompt(1, 1, 1)).is_empty();
    let (first, other): (Vec<_>, Vec<_>) = stores.iter().partition(holds_start);
    let leading = first[0].ranges(&prompt(1, 1, 48))[0].end / 8;
    assert!(leading < 48);
    rig.list(rig.wire(&other[0].member, 0, Fault::Freeze));
    let deadline = Instant::now() + 10 * DEADLINE;
    assert_eq!(read_by(&rig.client(), Holder::Stores, &blocks, 0, deadline), leading);
}

#[test]
fn a_write_that_fails_midway_ends_by_its_deadline_and_leaves_only_good_blocks_readable() {
    let rig = Rig::new();
    let (store, client) = (rig.store("a", 100), rig.client());
    for (family, fault) in (1..).zip([Fault::Cut, Fault::Freeze, Fault::Flip]) {
        let (blocks, began) = (chain("t", family, family, 8), Instant::now());
        rig.list(rig.wire(&store.member, 7 * BLOCK_BYTES / 2, fault));
        let stored = write_by(&client, &blocks, 0, began + DEADLINE);
        assert!(began.elapsed() < STALL_LIMIT / 4 && (stored == 0 || fault == Fault::Flip));
        rig.list(store.member.clone());
        assert!(read(&client, &blocks) <= 3);
        // A damaged block may still be on its way, and then it takes one more read to find it.
        wait_until(|| write(&client, &blocks) == 8 && read(&client, &blocks) == 8);
    }
}

fn large_block() -> (Chain, Vec<u8>) {
    let layout = Layout::new(b"", 128, STREAM_BYTES).unwrap();
    (Chain { layout, ..chain("t", 1, 1, 1) }, vec![7; STREAM_BYTES])
}

#[test]
fn a_store_that_reads_lent_memory_after_the_call_has_ended_gets_no_digest() {
    let (rig, (blocks, bytes)) = (Rig::new(), large_block());
    let (client, network) = (rig.client(), rig.client().network.clone());
    let ((thaw, thawed), (tell, told)) = (flume::bounded(1), flume::bounded(1));
    let frozen_store = move |link: &mut Bulk, request| match request {
        ToBulk::Offer(chunks) => link.send(&vec![0_u8; chunks.len()]),
        _ => {
            link.receive_bytes(&mut vec![0; STREAM_BYTES - 1])?;
            thawed.recv().unwrap();
            let reads = [(); 2].map(|()| link.receive_bytes(&mut [0]).is_ok());
            tell.send(reads).map_err(io::Error::other)
        }
    };
    let mut listener = rig.runtime.block_on(network.listen::<(), ()>()).unwrap();
    listener.serve_bulk_links_with(Arc::new(frozen_store));
    rig.list(Member { name: "a".into(), address: network.advertised() });
    rig.runtime.spawn(async move { listener.accept().await });
    assert_eq!(client.write(&blocks, 0, &[&bytes], Instant::now() + 4 * DEADLINE), 0);
    thaw.send(()).unwrap();
    assert_eq!(told.recv_timeout(PATIENCE), Ok([true, false]));
}

#[test]
fn what_came_of_an_unfinished_write_is_erased() {
    let (rig, wires, (blocks, bytes)) = (Rig::new(), Rig::new(), large_block());
    let (store, client) = (rig.store("a", 100), rig.client());
    rig.list(wires.wire(&store.member, STREAM_BYTES - 1_000, Fault::Freeze));
    wait_until(|| {
        client.write(&blocks, 0, &[&bytes], Instant::now() + DEADLINE);
        rig.files("a").first().is_some_and(|it| fs::read(it).unwrap().contains(&7))
    });
    let opened = fs::File::open(&rig.files("a")[0]).unwrap();
    drop(wires);
    wait_until(|| rig.files("a").is_empty());
    assert!(io::read_to_string(opened).unwrap().bytes().all(|byte| byte == 0));
}

#[test]
fn a_purge_waits_for_a_block_that_is_still_arriving() {
    let (rig, wires) = (Rig::new(), Rig::new());
    let store = rig.store("a", 100);
    rig.list(wires.wire(&store.member, BLOCK_BYTES - 1_000, Fault::Freeze));
    let client = rig.client();
    wait_until(|| {
        write_by(&client, &chain("gone", 1, 1, 1), 0, Instant::now() + DEADLINE);
        !rig.files("a").is_empty()
    });
    let mut ledger = Ledger::default();
    ledger.purge("gone");
    store.holder().retire(&ledger.retired());
    std::thread::sleep(Duration::from_millis(200));
    assert!(store.holder().is_retiring() || rig.files("a").is_empty());
    drop(wires);
    wait_until(|| !store.holder().is_retiring());
    assert!(rig.files("a").is_empty());
}

#[test]
fn a_peers_block_is_refused_if_the_wire_or_the_engine_changed_it() {
    let (rig, blocks) = (Rig::new(), chain("t", 1, 1, 3));
    let (engine, client) = (Engine::holding(&blocks), rig.client());
    let peer = rig.peer(engine.clone());
    let flipping = rig.wire(&peer, 3 * BLOCK_BYTES / 2, Fault::Flip);
    assert_eq!(read_by(&client, Holder::Peer(&flipping), &blocks, 0, patiently()), 1);
    engine.reuses_last.store(true, SeqCst);
    assert_eq!(read_by(&client, Holder::Peer(&peer), &blocks, 0, patiently()), 2);
}

#[test]
fn many_clients_get_only_right_blocks_from_small_stores_that_restart() {
    let rig = Rig::new();
    let mut stores = vec![rig.store("a", 30), rig.store("b", 30)];
    let work = |seed: u64| {
        let (client, mut random, mut good) = (rig.client(), fastrand::Rng::with_seed(seed), 0);
        for _ in 0..40 {
            let (family, member, length) =
                (random.u32(0..4), random.u32(4..6), random.usize(1..20));
            let blocks = chain(["t", "u"][family as usize % 2], family, member, length);
            write(&client, &blocks);
            good += read(&client, &blocks);
        }
        good
    };
    std::thread::scope(|scope| {
        let clients = [1, 2, 3, 4].map(|seed| scope.spawn(move || work(seed)));
        while !clients.iter().all(|client| client.is_finished()) {
            std::thread::sleep(Duration::from_millis(100));
            let name = stores.remove(0).member.name.clone();
            stores.push(rig.store(&name, 30));
        }
        assert!(clients.into_iter().all(|client| client.join().unwrap() > 0));
    });
    wait_until(|| rig.files("a").len() <= 30 && rig.files("b").len() <= 30);
}

#[test]
fn a_store_whose_disk_hangs_still_answers_questions() {
    let rig = Rig::new();
    let (store, blocks) = (rig.store("a", 100), chain("t", 1, 1, 1));
    assert_eq!(write(&rig.client(), &blocks), 1);
    wait_until(|| store.is_settled());
    // Opening a pipe waits until it has a writer.
    let pipe = rig.file_of("a", blocks.keys[0]);
    fs::remove_file(&pipe).unwrap();
    rustix::fs::mkfifoat(rustix::fs::CWD, &pipe, rustix::fs::Mode::RWXU).unwrap();
    std::thread::scope(|scope| {
        for client in (0..280).map(|_| rig.client()) {
            let blocks = &blocks;
            scope.spawn(move || {
                read_by(&client, Holder::Stores, blocks, 0, Instant::now() + 4 * DEADLINE)
            });
        }
    });
    let network = quillpath_node::link::Network::new(&<_>::default()).unwrap();
    let pool = rig.runtime.block_on(async { quillpath_node::link::BulkPool::new(&network) });
    let answered = pool.with_link(&store.member.address, Instant::now() + STALL_LIMIT, Bulk::flush);
    let _writer = fs::File::options().read(true).write(true).open(&pipe).unwrap();
    drop(store);
    answered.unwrap();
}
