//! The cache events of vLLM and SGLang, in their array and map encodings.

use rmpv::ValueRef;

/// An engine's name for a block. It is opaque: a digest's last eight bytes, or an integer's bits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct EngineHash(pub u64);

/// The memories from which an engine uses a block at little cost. Others earn no credit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Medium {
    Device,
    Host,
}

/// The salt of a chain, as its first block shows it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Salt {
    Absent,
    Given(String),
    /// The engine is too old to report salts, or the event comes from a cache behind it.
    Unreported,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Stored {
    pub hashes: Vec<EngineHash>,
    /// So many of the leading blocks hold plain text for the base model.
    pub plain: usize,
    pub parent: Option<EngineHash>,
    /// Empty if the event names its blocks without describing them.
    pub tokens: Vec<u32>,
    pub block_size: usize,
    pub salt: Salt,
    pub medium: Medium,
    pub group: u64,
}

/// Blocks stored by a cache group that does not attend to the whole prompt.
#[derive(Clone, Debug, PartialEq)]
pub struct Windowed {
    pub hashes: Vec<EngineHash>,
    pub block_size: usize,
    /// In tokens, or 0 for a recurrent state.
    pub window: usize,
    pub medium: Medium,
    pub group: u64,
}

#[derive(Clone, Debug, PartialEq)]
pub enum EngineEvent {
    Stored(Stored),
    Windowed(Windowed),
    Removed { hashes: Vec<EngineHash>, medium: Medium, group: u64 },
    Cleared,
}

#[derive(Debug, PartialEq, thiserror::Error)]
#[error("the engine's events are not in a known format: {0}")]
pub struct BadBatch(&'static str);

/// The fields of each array-encoded event, in vLLM's order. SGLang's agree as far as `medium`.
const STORED_FIELDS: &[&str] = &[
    "type",
    "block_hashes",
    "parent_block_hash",
    "token_ids",
    "block_size",
    "lora_id",
    "medium",
    "lora_name",
    "extra_keys",
    "group_idx",
    "kv_cache_spec_kind",
    "kv_cache_spec_sliding_window",
];
const REMOVED_FIELDS: &[&str] = &["type", "block_hashes", "medium", "group_idx"];

/// Decodes a batch, leaving out the events that can earn no credit.
pub fn decode(mut payload: &[u8]) -> Result<Vec<EngineEvent>, BadBatch> {
    let batch = rmpv::decode::read_value_ref(&mut payload).or(Err(BadBatch("not msgpack")))?;
    let events = batch.as_array().and_then(|batch| batch.get(1)?.as_array());
    let events = events.ok_or(BadBatch("a batch has no list of events"))?;
    events.iter().filter_map(|event| decode_event(event).transpose()).collect()
}

fn decode_event(event: &ValueRef) -> Result<Option<EngineEvent>, BadBatch> {
    let fields = |order| Fields { event, order };
    match fields(&["type"]).text("type").ok_or(BadBatch("an event has no type"))? {
        "BlockStored" => decode_stored(&fields(STORED_FIELDS)),
        "BlockRemoved" => {
            let fields = fields(REMOVED_FIELDS);
            let (hashes, group) = (fields.hashes()?, fields.group());
            Ok(fields.medium().map(|medium| EngineEvent::Removed { hashes, medium, group }))
        }
        "AllBlocksCleared" => Ok(Some(EngineEvent::Cleared)),
        _ => Ok(None),
    }
}

fn decode_stored(fields: &Fields) -> Result<Option<EngineEvent>, BadBatch> {
    let Some(medium) = fields.medium() else { return Ok(None) };
    let (hashes, group) = (fields.hashes()?, fields.group());
    let block_size = fields.number("block_size") as usize;
    let kind = fields.text("kv_cache_spec_kind");
    if !matches!(kind, None | Some("full_attention" | "mla_attention" | "sink_full_attention")) {
        let window = fields.number("kv_cache_spec_sliding_window") as u32 as usize;
        let windowed = Windowed { hashes, block_size, window, medium, group };
        return Ok(Some(EngineEvent::Windowed(windowed)));
    }
    let parent = fields.get("parent_block_hash").map(hash).transpose()?;
    let tokens = fields.list("token_ids").iter().map(token).collect::<Option<Vec<_>>>();
    let tokens = tokens.filter(|tokens| Some(tokens.len()) == hashes.len().checked_mul(block_size));

    let has_adapter = fields.get("lora_id").is_some() || fields.text("lora_name").is_some();
    let mut plain = if has_adapter { 0 } else { hashes.len() };
    let mut salt = fields.salt();
    // An extra key is the salt if it stands alone on a chain's first block. Any other stands for
    // media or embeddings, which our keys do not cover.
    for (position, keys) in fields.list("extra_keys").iter().enumerate() {
        match keys.as_array().map(Vec::as_slice) {
            None | Some([]) => {}
            Some([only]) if position == 0 && parent.is_none() && text(only).is_some() => {
                salt = Salt::Given(text(only).unwrap_or_default().to_owned());
            }
            Some(_) => plain = plain.min(position),
        }
    }
    let tokens = tokens.unwrap_or_default();
    let stored = Stored { hashes, plain, parent, tokens, block_size, salt, medium, group };
    Ok(Some(EngineEvent::Stored(stored)))
}

/// One event's fields by name, whichever its encoding. Nil reads as absent.
struct Fields<'a> {
    event: &'a ValueRef<'a>,
    order: &'static [&'static str],
}

impl<'a> Fields<'a> {
    fn get(&self, name: &str) -> Option<&'a ValueRef<'a>> {
        let value = match self.event {
            ValueRef::Map(fields) => &fields.iter().find(|(key, _)| text(key) == Some(name))?.1,
            ValueRef::Array(values) => values.get(self.order.iter().position(|&n| n == name)?)?,
            _ => return None,
        };
        (*value != ValueRef::Nil).then_some(value)
    }

    fn text(&self, name: &str) -> Option<&'a str> {
        text(self.get(name)?)
    }

    fn list(&self, name: &str) -> &'a [ValueRef<'a>] {
        self.get(name).and_then(ValueRef::as_array).map_or(&[], Vec::as_slice)
    }

    fn hashes(&self) -> Result<Vec<EngineHash>, BadBatch> {
        let hashes = self.get("block_hashes").and_then(ValueRef::as_array);
        hashes.ok_or(BadBatch("an event has no block hashes"))?.iter().map(hash).collect()
    }

    fn number(&self, name: &str) -> u64 {
        self.get(name).and_then(ValueRef::as_u64).unwrap_or(0)
    }

    fn group(&self) -> u64 {
        self.number("group_idx")
    }

    fn medium(&self) -> Option<Medium> {
        if self.get("ownership").is_some() || self.text("locality") == Some("REMOTE") {
            return None;
        }
        match self.text("medium") {
            None | Some("GPU") => Some(Medium::Device),
            // Not `cpu`: vLLM's connectors that say so report stores and never removals.
            Some("CPU" | "CPU_PINNED") => Some(Medium::Host),
            Some(_) => None,
        }
    }

    /// SGLang's salt, or what the lack of one means.
    fn salt(&self) -> Salt {
        // SGLang 0.5.18 and 0.5.19 end the array with a map, where vLLM has the adapter's name.
        let trailer = self.get("lora_name").map(|event| Fields { event, order: &[] });
        let salt = self.text("request_cache_salt").or_else(|| self.text("cache_salt"));
        // Every release that writes maps names the medium of its own events.
        let is_own_map = self.event.as_array().is_none() && self.text("medium").is_some();
        match salt.or_else(|| trailer?.text("cache_salt")) {
            Some(salt) => Salt::Given(salt.to_owned()),
            None if is_own_map || self.get("extra_keys").is_some() => Salt::Absent,
            None => Salt::Unreported,
        }
    }
}

fn text<'a>(value: &'a ValueRef) -> Option<&'a str> {
    match value {
        ValueRef::String(string) => string.as_str(),
        _ => None,
    }
}

fn hash(value: &ValueRef) -> Result<EngineHash, BadBatch> {
    let bits = match value {
        ValueRef::Integer(n) => n.as_u64().or(n.as_i64().map(i64::cast_unsigned)),
        ValueRef::Binary(digest) => digest.last_chunk().copied().map(u64::from_be_bytes),
        _ => None,
    };
    bits.map(EngineHash).ok_or(BadBatch("a block hash is neither an integer nor a digest"))
}

fn token(value: &ValueRef) -> Option<u32> {
    // Under EAGLE decoding SGLang pairs each token with the next.
    let value = value.as_array().map_or(Some(value), |pair| pair.first())?;
    value.as_u64()?.try_into().ok()
}
