//! The plug-in's side of the protocol with a bridge, with the rules and the patience of
//! `plugins/vllm`. It connects once, so it does not outlast its bridge.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, BufRead, BufReader, IoSlice, Write};
use std::mem::MaybeUninit;
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use quillpath_core::ShortHash;
use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, memfd_create};
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg};
use serde::Deserialize;
use serde_json::json;

use super::{Connector, PAGE_BLOCKS, PAGE_TOKENS, Pool, Request};

/// A million tokens, which for the modelled engine would be 170 GB of its host's memory.
const SLOTS: usize = 4096;
const PATIENCE: Duration = Duration::from_millis(6500);
const MAX_ASKS: u32 = 2;
const HOLD: Duration = Duration::from_secs(1);
const LINGER: Duration = Duration::from_millis(50);

/// What a bridge puts in a request's `kv_transfer_params`.
#[derive(Deserialize)]
struct Terms {
    permit: String,
    fewest_tokens: usize,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum FromBridge {
    Welcome {},
    Offer { request: String, lease: u64, first: usize, slots: Vec<usize>, more: bool },
    Export { lease: u64, hashes: Vec<String>, slots: Vec<usize> },
    Saved {},
}

#[derive(Default)]
struct Open {
    fewest_tokens: usize,
    asks: u32,
    asked_at: Option<Instant>,
    /// The pages that have been offered, from `first` on.
    loaded: Vec<u8>,
    first: usize,
    has_begun: bool,
}

pub struct Bridge {
    memory: File,
    page_bytes: usize,
    outbox: mpsc::Sender<String>,
    inbox: mpsc::Receiver<FromBridge>,
    open: HashMap<String, Open>,
    open_saves: usize,
    last_save: Instant,
    last_lease: Instant,
}

impl Bridge {
    pub fn new(socket: PathBuf, page_bytes: usize, pages: usize) -> io::Result<Self> {
        let memory = File::from(memfd_create("staging", MemfdFlags::ALLOW_SEALING)?);
        memory.set_len((SLOTS * page_bytes) as u64)?;
        fcntl_add_seals(&memory, SealFlags::SHRINK)?;
        let ((outbox, unsent), (heard, inbox)) = (mpsc::channel(), mpsc::channel());
        let shared = memory.try_clone()?;
        std::thread::spawn(move || {
            carry(&socket, &shared, unsent, &heard).expect("the link to the bridge failed");
        });
        let hello = json!({"hello": {"protocol": 3, "identity": "batching", "weights": "stand-in",
            "block_tokens": PAGE_TOKENS, "block_bytes": page_bytes, "slots": SLOTS,
            "engine_blocks": pages}});
        _ = outbox.send(hello.to_string());
        let (open, last_save, last_lease) = (HashMap::new(), Instant::now(), Instant::now());
        Ok(Self { memory, page_bytes, outbox, inbox, open, open_saves: 0, last_save, last_lease })
    }

    fn send(&self, message: impl ToString) {
        _ = self.outbox.send(message.to_string());
    }

    fn end_lease(&mut self, lease: u64, blocks: usize) {
        self.send(json!({"done": {"lease": lease, "blocks": blocks}}));
        self.last_lease = Instant::now();
    }

    fn place(&self, slot: usize) -> u64 {
        (slot * self.page_bytes) as u64
    }

    fn read(&self, slot: usize) -> Vec<u8> {
        let mut page = vec![0; self.page_bytes];
        self.memory.read_exact_at(&mut page, self.place(slot)).expect("a slot is in the memory");
        page
    }

    /// Tells the bridge of a request that carries its permit.
    fn introduce(&self, name: &str, request: &Request) -> Option<Open> {
        let terms = Terms::deserialize(&request.transfer["quillpath"]).ok()?;
        self.send(json!({"open": {"request": name, "permit": terms.permit}}));
        let hashes = json!(Vec::from_iter(request.page_ends().map(|end| end.0.to_string())));
        // A `Value` for each token would take longer than a step.
        let tokens = &request.tokens[..request.page_ends().len() * PAGE_TOKENS];
        let tokens = serde_json::to_string(tokens).ok()?;
        self.send(format!(
            r#"{{"blocks":{{"request":"{name}","tokens":{tokens},"hashes":{hashes}}}}}"#
        ));
        Some(Open { fewest_tokens: terms.fewest_tokens, ..Open::default() })
    }

    fn export(&self, pool: &Pool, hash: &str, slot: usize) -> Option<()> {
        let page = pool.bytes(ShortHash(hash.parse().ok()?), PAGE_BLOCKS)?;
        self.memory.write_all_at(&page, self.place(slot)).ok()
    }
}

/// Waits for the bridge, hands it the memory, and then carries lines both ways.
fn carry(
    socket: &Path,
    memory: &File,
    unsent: mpsc::Receiver<String>,
    heard: &mpsc::Sender<FromBridge>,
) -> io::Result<()> {
    let stream = loop {
        match UnixStream::connect(socket) {
            Ok(stream) => break stream,
            Err(_) => std::thread::sleep(Duration::from_millis(100)),
        }
    };
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let (mut control, files) = (SendAncillaryBuffer::new(&mut space), [memory.as_fd()]);
    control.push(SendAncillaryMessage::ScmRights(&files));
    sendmsg(&stream, &[IoSlice::new(b"\n")], &mut control, SendFlags::empty())?;
    let mut writer = stream.try_clone()?;
    std::thread::spawn(move || unsent.iter().try_for_each(|line| writeln!(writer, "{line}")));
    for line in BufReader::new(stream).lines() {
        _ = heard.send(serde_json::from_str(&line?)?);
    }
    Ok(())
}

impl Connector for Bridge {
    fn is_loading(&mut self, request: &Request) -> bool {
        let it = self.open.get(&request.id.to_string());
        it.and_then(|it| it.asked_at).is_some_and(|at| at.elapsed() < PATIENCE)
    }

    fn ask(&mut self, request: &Request, held: usize) -> bool {
        let name = request.id.to_string();
        let Some(mut it) = self.open.remove(&name).or_else(|| self.introduce(&name, request))
        else {
            return false;
        };
        // The engine may have evicted the start of the prompt while its rest was fetched.
        if it.first > held {
            it.loaded.clear();
        }
        let end = request.loadable_pages();
        let is_worthwhile = end.saturating_sub(held) * PAGE_TOKENS > it.fewest_tokens;
        let is_due = it.loaded.is_empty() && it.asked_at.is_none() && !it.has_begun;
        let asks = is_worthwhile && is_due && it.asks < MAX_ASKS;
        if asks {
            (it.asks, it.asked_at, it.first) = (it.asks + 1, Some(Instant::now()), held);
            self.send(json!({"ask": {"request": name, "first": held, "end": end}}));
        }
        self.open.insert(name, it);
        asks
    }

    fn begin(&mut self, request: &Request, held: usize) -> Vec<u8> {
        let name = request.id.to_string();
        let Some(it) = self.open.get_mut(&name).filter(|it| !it.has_begun) else { return vec![] };
        (it.has_begun, it.asked_at) = (true, None);
        let pages = std::mem::take(&mut it.loaded);
        let rest = held.checked_sub(it.first).and_then(|had| pages.get(had * self.page_bytes..));
        let bytes = rest.unwrap_or_default().to_vec();
        let loaded = bytes.len() / self.page_bytes;
        self.send(json!({"began": {"request": name, "held": held, "loaded": loaded}}));
        bytes
    }

    fn save(&mut self, request: &Request, _: &Pool) {
        let name = request.id.to_string();
        if self.open.contains_key(&name) {
            self.send(json!({"computed": {"request": name}}));
            (self.open_saves, self.last_save) = (self.open_saves + 1, Instant::now());
        }
    }

    fn close(&mut self, request: &Request) {
        let name = request.id.to_string();
        if self.open.remove(&name).is_some() {
            self.send(json!({"close": {"request": name}}));
        }
    }

    fn step(&mut self, pool: &Pool) -> bool {
        while let Ok(message) = self.inbox.try_recv() {
            match message {
                FromBridge::Welcome {} => {}
                FromBridge::Offer { request, lease, first, slots, more } => {
                    let pages = Vec::from_iter(slots.iter().flat_map(|&slot| self.read(slot)));
                    if let Some(it) = self.open.get_mut(&request).filter(|it| !it.has_begun) {
                        it.asked_at = more.then(Instant::now);
                        if first == it.first + it.loaded.len() / self.page_bytes {
                            it.loaded.extend(pages);
                        }
                    }
                    self.end_lease(lease, 0);
                }
                FromBridge::Export { lease, hashes, slots } => {
                    let pages = hashes.iter().zip(slots);
                    let filled = pages.map_while(|(hash, slot)| self.export(pool, hash, slot));
                    self.end_lease(lease, filled.count());
                }
                FromBridge::Saved {} => self.open_saves -= 1,
            }
        }
        self.open_saves > 0 && self.last_save.elapsed() < HOLD || self.last_lease.elapsed() < LINGER
    }
}
