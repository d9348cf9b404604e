//! vLLM's cache events, made from the worker's own.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::SystemTime;

use bytes::Bytes;
use parking_lot::Mutex;
use quillpath_core::wire::{Event, ExtentId, JobId};
use quillpath_core::{BLOCK_TOKENS, BlockKey};
use serde::{Serialize, Serializer};
use sha2::{Digest, Sha256};

/// vLLM's default `buffer_steps`.
const BUFFERED_BATCHES: usize = 10_000;
const TOPIC: &[u8] = b"kv";

pub struct Prompt {
    pub keys: Vec<BlockKey>,
    pub tokens: Vec<u32>,
    pub salt: String,
}

/// A block's name in events.
#[derive(Clone, Copy)]
pub enum Hash {
    Short(u64),
    /// What vLLM sends with `sha256_cbor` and whole hashes, which other programs can work out.
    Portable([u8; 32]),
}

impl Hash {
    pub fn portable(parent: Option<Self>, tokens: &[u32]) -> Self {
        fn of(value: impl Serialize) -> Hash {
            let mut cbor = Vec::new();
            ciborium::into_writer(&value, &mut cbor).expect("it is plain data");
            Hash::Portable(Sha256::digest(cbor).into())
        }
        of((parent.unwrap_or_else(|| of("vllm-none-hash")), tokens, ()))
    }
}

impl Serialize for Hash {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::Short(number) => serializer.serialize_u64(*number),
            Self::Portable(digest) => serializer.serialize_bytes(digest),
        }
    }
}

#[derive(Serialize)]
#[serde(tag = "type")]
pub enum EngineEvent<'a> {
    BlockStored {
        block_hashes: Vec<Hash>,
        parent_block_hash: Option<Hash>,
        token_ids: &'a [u32],
        block_size: usize,
        lora_id: (),
        lora_name: (),
        group_idx: u8,
        kv_cache_spec_kind: &'static str,
        medium: &'static str,
        #[serde(skip_serializing_if = "Vec::is_empty")]
        extra_keys: Vec<Option<[&'a str; 1]>>,
    },
    BlockRemoved {
        block_hashes: Vec<Hash>,
        medium: &'static str,
        group_idx: u8,
    },
    AllBlocksCleared,
}

impl<'a> EngineEvent<'a> {
    pub fn stored(
        parent: Option<Hash>,
        hashes: Vec<Hash>,
        tokens: &'a [u32],
        salt: &'a str,
    ) -> Self {
        let mut extra_keys = Vec::new();
        if parent.is_none() && !salt.is_empty() {
            extra_keys.push(Some([salt]));
            extra_keys.resize(hashes.len(), None);
        }
        Self::BlockStored {
            block_hashes: hashes,
            parent_block_hash: parent,
            token_ids: tokens,
            block_size: BLOCK_TOKENS,
            lora_id: (),
            lora_name: (),
            medium: "GPU",
            group_idx: 0,
            kv_cache_spec_kind: "full_attention",
            extra_keys,
        }
    }

    pub fn removed(block_hashes: Vec<Hash>) -> Self {
        Self::BlockRemoved { block_hashes, medium: "GPU", group_idx: 0 }
    }
}

/// One batch's payload, unless there is nothing to say.
pub fn encode(events: &[EngineEvent]) -> Option<Bytes> {
    let time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64();
    let encode = || rmp_serde::to_vec_named(&(time, events, 0)).expect("events are plain data");
    (!events.is_empty()).then(|| encode().into())
}

/// Remembers each extent's first position and hashes, since vLLM names every evicted block.
#[derive(Default)]
pub struct Translator(HashMap<ExtentId, (u32, Vec<Hash>)>);

impl Translator {
    pub fn translate(
        &mut self,
        events: Vec<Event>,
        prompts: &HashMap<JobId, Prompt>,
    ) -> Option<Bytes> {
        let events: Vec<_> = events.into_iter().filter_map(|e| self.event(e, prompts)).collect();
        encode(&events)
    }

    fn event<'a>(
        &mut self,
        event: Event,
        prompts: &'a HashMap<JobId, Prompt>,
    ) -> Option<EngineEvent<'a>> {
        match event {
            Event::Stored { extent, start, short_hashes, .. } => {
                let block_hashes: Vec<_> =
                    short_hashes.iter().map(|short_hash| Hash::Short(short_hash.0)).collect();
                self.0.entry(extent).or_insert((start, Vec::new())).1.extend(&block_hashes);
                let (start, end) = (start as usize, start as usize + short_hashes.len());
                let has_them = |prompt: &&Prompt| {
                    prompt.keys.get(end - 1).map(|key| key.short_hash())
                        == short_hashes.last().copied()
                };
                let prompt = prompts.values().find(has_them).expect("blocks come from prompts");
                let parent = prompt.keys[..start].last().map(|key| Hash::Short(key.short_hash().0));
                let tokens = &prompt.tokens[start * BLOCK_TOKENS..end * BLOCK_TOKENS];
                Some(EngineEvent::stored(parent, block_hashes, tokens, &prompt.salt))
            }
            Event::Evicted { extent, from } => {
                let (start, hashes) = self.0.get_mut(&extent)?;
                let block_hashes = hashes.drain((from - *start) as usize..).rev().collect();
                if hashes.is_empty() {
                    self.0.remove(&extent);
                }
                Some(EngineEvent::removed(block_hashes))
            }
            Event::Cleared => {
                self.0.clear();
                Some(EngineEvent::AllBlocksCleared)
            }
            Event::ChunksStored(_) | Event::ChunksEvicted(_) => None,
            Event::NamesStored(_) | Event::NamesEvicted(_) => None,
        }
    }
}

type Buffer = Mutex<VecDeque<(u64, Bytes)>>;

pub struct Publisher {
    socket: Mutex<zmq::Socket>,
    buffer: Arc<Buffer>,
    /// So many of the next batches reach only the replay buffer.
    pub to_drop: AtomicU64,
}

impl Publisher {
    pub fn bind(events: &str, replay: &str) -> zmq::Result<Self> {
        let context = zmq::Context::new();
        let bind = |kind, endpoint| {
            let socket = context.socket(kind)?;
            socket.set_sndhwm(100_000)?;
            socket.bind(endpoint).map(|()| socket)
        };
        let (socket, router) = (bind(zmq::PUB, events)?, bind(zmq::ROUTER, replay)?);
        let buffer = Arc::<Buffer>::default();
        let batches = buffer.clone();
        std::thread::spawn(move || serve_replay(&router, &batches));
        Ok(Self { socket: socket.into(), buffer, to_drop: AtomicU64::new(0) })
    }

    pub fn publish(&self, payload: Bytes) {
        let mut buffer = self.buffer.lock();
        let sequence = buffer.back().map_or(0, |(last, _)| last + 1);
        if buffer.len() == BUFFERED_BATCHES {
            buffer.pop_front();
        }
        buffer.push_back((sequence, payload.clone()));
        if self.to_drop.fetch_update(Relaxed, Relaxed, |count| count.checked_sub(1)).is_err() {
            let frames = [TOPIC, &sequence.to_be_bytes(), &payload];
            let _ = self.socket.lock().send_multipart(frames, 0);
        }
    }
}

fn serve_replay(socket: &zmq::Socket, buffer: &Buffer) {
    loop {
        let request = socket.recv_multipart(0).unwrap_or_default();
        let [caller, _, from] = &request[..] else { continue };
        let Ok(from) = <[u8; 8]>::try_from(&from[..]).map(u64::from_be_bytes) else { continue };
        let batches: Vec<_> = {
            let buffer = buffer.lock();
            buffer.range(buffer.partition_point(|batch| batch.0 < from)..).cloned().collect()
        };
        for (sequence, payload) in batches.into_iter().chain([(u64::MAX, Bytes::new())]) {
            let topic = if payload.is_empty() { b"" } else { TOPIC };
            let frames = [&caller[..], b"", topic, &sequence.to_be_bytes(), &payload];
            let _ = socket.send_multipart(frames, 0);
        }
    }
}
