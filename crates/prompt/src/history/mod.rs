//! Spares an agent's turn the reading, checking and rendering of the history that its last turn had.
//!
//! The middle of a conversation is cut out of the body's bytes. What is left takes the usual path,
//! and the opening of each result is then replaced by the one that the whole body gave. That is exact
//! while the conversation only gains steps, on a template whose [`Locality`] is proved. Any doubt
//! or error sends the whole body down the usual path.

mod items;
mod locality;

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use memchr::{memchr, memmem};
use minijinja::Value;
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use quick_cache::{OptionsBuilder, Weighter};
use quillpath_core::ledger::{Retired, TokenizerId};
use quillpath_core::offer::Reasoning;
use quillpath_core::{BlockKey, Owner, Tenant};

pub(crate) use self::items::{Items, list_name};
pub(crate) use self::locality::Locality;
use crate::body::{Content, Input};
use crate::chat::Chat;
use crate::cost::{self, Effort, MAX_STRUCTURE_BYTES};
use crate::json::{self, Record, read};
use crate::naming::{Namer, PageName};
use crate::rendering::Reader;
use crate::rope::{Opening, Rope};
use crate::{Body, Day, Dialect, Kind, Tokenizer};

const PAGE_BYTES: usize = 4096;
/// How far from a body's end its salt is looked for. The whole would take another pass.
const SALT_REACH: usize = 4096;
/// Naming and copying more than this would hold up an I/O thread.
const MAX_BODY_BYTES: usize = 4 << 20;
/// Learning costs about as much as reading so many items once more at each of a few turns.
const FEWEST_ITEMS: usize = 16;

/// What the middles of recent conversations came to, bounded in bytes.
pub struct Histories {
    /// By the name of the last whole page before the end of the middle.
    known: Cache<(Owner, PageName), Arc<History>, Footprint>,
    /// Their first pages, so that other requests name only one.
    openings: Cache<(Owner, PageName), ()>,
    namer: Namer,
}

struct History {
    key: (Owner, PageName),
    /// From the start of the list.
    middle: Range<usize>,
    /// That of all the list's bytes up to the middle's end.
    name: PageName,
    structure_bytes: usize,
    /// The name of the other fields.
    settings: PageName,
    circumstances: Circumstances,
    /// The items that were left, and the count and name of the messages that they became.
    items: usize,
    messages: (usize, PageName),
    text: Change,
    wordings: Vec<(Manner, Change)>,
}

/// All that a rendering depends on besides its body.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Circumstances {
    /// It covers the model, the tenant and the salt.
    pub root: BlockKey,
    pub tokenizer: TokenizerId,
    pub reader: Reader,
    pub manner: Manner,
    pub day: Day,
}

type Manner = (Dialect, Reasoning);

/// How a result for the short body differs from that for the whole one.
struct Change {
    short: (usize, PageName),
    whole: Arc<Opening>,
}

/// What a template was given, and what it had left in its variables at the end.
#[derive(Default)]
pub(crate) struct Sight {
    pub variables: Record,
    /// Filled in, if it is set.
    pub leavings: Option<String>,
}

/// A body's dealings with the histories.
pub(crate) struct Trail {
    histories: Arc<Histories>,
    owner: Owner,
    kind: Kind,
    whole: Bytes,
    /// It stands for the middle, if that has been cut out.
    recalled: Option<Arc<History>>,
    /// What engines are to be sent. It is none if the history did not have one of those.
    written: Mutex<Option<Vec<(Manner, Bytes)>>>,
}

/// Where the list of items seems to begin. A wrong guess only finds no history.
fn list_start(kind: Kind, body: &[u8]) -> Option<usize> {
    value_start(body, list_name(kind)?, b'[')
}

/// What seems to be the salt, of a body whose list begins at `start`. Histories are filed by it, so that
/// not even the time that a search takes tells of another salt's. None is kept for a body that this
/// misreads, as it does if much follows a salt that comes after the list.
fn salt(body: &[u8], start: usize) -> &[u8] {
    let ends = [&body[..start], &body[body.len().saturating_sub(if *TRIAL_SALT { usize::MAX } else { SALT_REACH })..]];
    let rest = ends.iter().find_map(|it| Some(&it[value_start(it, "cache_salt", b'"')?..]));
    rest.and_then(|rest| rest.get(..memchr(b'"', rest)?)).unwrap_or_default()
}

/// The place after `opener` in the first field of this name, at any depth, whose value has one.
fn value_start(body: &[u8], name: &str, opener: u8) -> Option<usize> {
    memmem::find_iter(body, name).find_map(|at| {
        let after = |rest: &'_ [u8], sign| {
            Some(body.len() - rest.strip_prefix(&[sign])?.trim_ascii_start().len())
        };
        [b'"', b':', opener].iter().try_fold(at + name.len(), |at, &sign| after(&body[at..], sign))
    })
}

impl Histories {
    pub fn new(bytes: usize) -> Arc<Self> {
        let options = (OptionsBuilder::new().shards((bytes >> 27).clamp(1, 16)))
            .weight_capacity(bytes as u64)
            .build()
            .expect("the capacity is set");
        let known = Cache::with_options(options, Footprint, Default::default(), Default::default());
        Arc::new(Self { known, openings: Cache::new(bytes >> 14), namer: Namer::new() })
    }

    pub fn bytes(&self) -> usize {
        self.known.weight() as usize
    }

    pub fn retire(&self, retired: &Retired) {
        self.known.retain(|&(owner, _), _| !retired.covers(owner));
    }

    /// The body, read without a middle that is known. If anything fails for it, up to and including
    /// [`Encoder::begin`](crate::Encoder::begin), the request must be parsed afresh.
    pub fn recall(self: &Arc<Self>, kind: Kind, tenant: &Tenant, whole: &Bytes) -> Option<Body> {
        let fits = (PAGE_BYTES..MAX_BODY_BYTES).contains(&whole.len());
        let start = fits.then(|| list_start(kind, whole))??;
        let history =
            self.find(self.origin(kind, salt(whole, start)), tenant.owner(), &whole[start..])?;
        let middle = start + history.middle.start..start + history.middle.end;
        let mut body = Self::shortened(kind, whole, middle.clone())?;
        let items = body.content.items.as_ref()?;
        let is_sequel = items.outline.items[items.steps_from()] <= middle.start
            && self.name_settings(kind, &body)? == history.settings
            && history.structure_bytes < MAX_STRUCTURE_BYTES / 2;
        body.bytes = whole.clone();
        is_sequel.then(|| self.attach(kind, tenant, body, Some(history)))
    }

    /// Has a body's history kept for its next turn, once its prompt has been rendered.
    pub fn watch(self: &Arc<Self>, kind: Kind, tenant: &Tenant, body: Body) -> Body {
        self.attach(kind, tenant, body, None)
    }

    fn attach(
        self: &Arc<Self>,
        kind: Kind,
        tenant: &Tenant,
        mut body: Body,
        recalled: Option<Arc<History>>,
    ) -> Body {
        let content = Arc::get_mut(&mut body.content).expect("the body has just been parsed");
        if content.items.is_some() && body.bytes.len() < MAX_BODY_BYTES {
            let (histories, owner, whole) = (self.clone(), tenant.owner(), body.bytes.clone());
            content.trail = Some(Trail {
                histories,
                owner,
                kind,
                whole,
                recalled,
                written: Some(Vec::new()).into(),
            });
        }
        body
    }

    /// The middle is whole items, so if it lay between two items, the whole body is valid too.
    fn shortened(kind: Kind, whole: &[u8], middle: Range<usize>) -> Option<Body> {
        let short = Bytes::from([&whole[..middle.start], &whole[middle.end..]].concat());
        let body = Body::parse_if_light(kind, &short).ok()??;
        body.content.items.as_ref()?.outline.items.binary_search(&middle.start).ok()?;
        body.content.plain_chat()?;
        // Otherwise it has been repaired.
        std::ptr::eq(&*body.bytes, &*short).then_some(body)
    }

    /// The name of the start of a body's list.
    fn origin(&self, kind: Kind, salt: &[u8]) -> PageName {
        self.namer.name(PageName::start(BlockKey([0; 16]), &[kind as u8]), salt)
    }

    /// The names of a list's start, and of each whole page.
    fn pages(&self, origin: PageName, list: &[u8]) -> impl Iterator<Item = PageName> {
        let mut pages = list.chunks_exact(PAGE_BYTES);
        std::iter::successors(Some(origin), move |&before| {
            Some(self.namer.name(before, pages.next()?))
        })
    }

    fn find(&self, origin: PageName, owner: Owner, list: &[u8]) -> Option<Arc<History>> {
        self.openings.get(&(owner, self.pages(origin, list.get(..PAGE_BYTES)?).last()?))?;
        let names = Vec::from_iter(self.pages(origin, list));
        names.into_iter().enumerate().rev().find_map(|(pages, name)| {
            let history = self.known.get(&(owner, name))?;
            let rest = list.get(pages * PAGE_BYTES..history.middle.end)?;
            (self.namer.name(name, rest) == history.name).then_some(history)
        })
    }

    fn name<'a>(&self, pieces: impl IntoIterator<Item = &'a [u8]>) -> PageName {
        let start = PageName::start(BlockKey([0; 16]), &[u8::MAX]);
        pieces.into_iter().fold(start, |before, piece| self.namer.name(before, piece))
    }

    /// Claude Code changes a line of `system` in every turn. The rest of it is among the messages.
    fn name_settings(&self, kind: Kind, body: &Body) -> Option<PageName> {
        let fields = body.content.items.as_ref()?.outline.fields.iter();
        let named = fields.filter(|(name, _)| kind != Kind::Messages || &**name != "system");
        Some(
            self.name(
                named.flat_map(|(name, place)| [name.as_bytes(), &body.bytes[place.clone()]]),
            ),
        )
    }

    fn name_messages(&self, messages: &[Value]) -> PageName {
        self.name([&*json::compact_with(16 << 10, None, |out| {
            out.list(messages, |out, it| out.value(it))
        })])
    }

    fn change(&self, short: &[u8], whole: &[u8]) -> Change {
        let shared = short.iter().rev().zip(whole.iter().rev()).take_while(|(a, b)| a == b).count();
        let [short, whole] = [short, whole].map(|it| &it[..it.len() - shared]);
        let whole = Opening { text: Bytes::copy_from_slice(whole), names: OnceLock::new() };
        Change { short: (short.len(), self.name([short])), whole: whole.into() }
    }

    fn splice(&self, change: &Change, short: &Rope) -> Option<Rope> {
        let (length, name) = change.short;
        (length <= short.len() && self.name([&*short.get(0..length)]) == name).then(|| {
            let mut whole = Rope::from(change.whole.clone());
            whole.extend(short, length..short.len());
 if *crate::printing::TRIAL_COPY { return Bytes::from(whole.whole().into_owned()).into(); }
            whole
        })
    }
}

impl Content {
    /// Its chat, unless it is continued, or some part of it has to be reported.
    fn plain_chat(&self) -> Option<&Chat> {
        let Input::Chat(chat) = &self.input else { return None };
        let is_plain =
            self.objection.is_none() && self.loss.is_none() && !chat.continue_final_message;
        is_plain.then_some(chat)
    }
}

impl Sight {
    fn messages(&self) -> Option<&[Value]> {
        read::items(self.variables.get("messages")?).ok()
    }
}

fn are_steps(messages: &[Value]) -> bool {
    let role = |it| Record::of(it)?.get("role")?.as_str();
    messages.iter().all(|it| matches!(role(it), Some("assistant" | "tool")))
}

impl Trail {
    pub fn is_shortened(&self) -> bool {
        self.recalled.is_some()
    }

    /// What the whole body would have been written as.
    pub fn complete_json(&self, manner: Manner, json: Bytes) -> Bytes {
        let whole = self.recalled.as_ref().map_or(Some(json.clone()), |history| {
            let (_, change) = history.wordings.iter().find(|it| it.0 == manner)?;
            Some(self.histories.splice(change, &json.into())?.whole().into_owned().into())
        });
        let written = &mut *self.written.lock();
        match &whole {
            Some(whole) => written.iter_mut().for_each(|all| all.push((manner, whole.clone()))),
            None => *written = None,
        }
        whole.unwrap_or_default()
    }

    /// What the whole body would have been rendered as, if that is certain.
    pub fn complete_text(
        &self,
        content: &Content,
        circumstances: Circumstances,
        sight: &Sight,
        text: Rope,
    ) -> Option<Rope> {
        let Some(history) = &self.recalled else { return Some(text) };
        let (chat, (known, name)) = (content.plain_chat()?, history.messages);
        let (earlier, added) = sight.messages()?.split_at_checked(known)?;
        // No item comes to more than one answer.
        let mut answers = content.items.as_ref()?.len().checked_sub(history.items)?;
        let mut newest = chat.messages.iter().rev().take_while(|it| {
            let is_new = answers > 0;
            answers = answers.saturating_sub(it.is("assistant").into());
            is_new
        });
        let is_sequel = circumstances == history.circumstances
            && self.written.lock().is_some()
            && are_steps(added)
            && !chat.has_stray_results
            && !newest.any(|it| it.has_references())
            && self.histories.name_messages(earlier) == name;
        let most = cost::rendered_bytes(
            self.whole.len(),
            content.structure_bytes + history.structure_bytes,
        );
        is_sequel
            .then(|| self.histories.splice(&history.text, &text))?
            .filter(|it| it.len() <= most)
    }

    /// The items that are worth cutting out, beyond any that have been.
    pub fn middle(content: &Content, locality: &Locality) -> Option<Range<usize>> {
        content.plain_chat()?;
        content.items.as_ref()?.middle(locality.reach).filter(|it| it.len() >= FEWEST_ITEMS)
    }

    /// Renders the body without its middle, and keeps what that lacks if further steps could not tell.
    pub fn learn(
        &self,
        tokenizer: &Tokenizer,
        content: &Content,
        locality: &Locality,
        circumstances: Circumstances,
        sight: &Sight,
        text: &Rope,
    ) -> Option<()> {
        let Self { histories, owner, kind, whole, recalled, written } = self;
        let (items, starts) =
            (Self::middle(content, locality)?, &content.items.as_ref()?.outline.items);
        let list = list_start(*kind, whole).filter(|&it| it == starts[0])?;
        let earlier = recalled.as_ref().map_or(0..0, |it| it.middle.clone());
        let middle = starts[items.start] - list..starts[items.end] - list + earlier.len();
        (earlier.is_empty() || earlier.start == middle.start).then_some(())?;

        let mut short = Histories::shortened(*kind, whole, list + middle.start..list + middle.end)?;
        let salt = Some(salt(whole, list)).filter(|it| *it == short.cache_salt.as_bytes())?;
        let Circumstances { reader, manner: (dialect, reasoning), day, .. } = circumstances;
        let wordings = Vec::from_iter(written.lock().take()?.into_iter().map(|(manner, json)| {
            short.dialect = manner.0;
            short.set_reasoning(manner.1);
            (manner, histories.change(&tokenizer.engine_json(&short, reader), &json))
        }));
        short.set_reasoning(reasoning);
        let mut seen = Sight { leavings: Some(String::new()), ..Sight::default() };
        let (chat, own) = (short.content.plain_chat()?, content.plain_chat()?);
        let how = (reader, dialect, Effort::Light, day);
        let short_text = tokenizer.render_chat(&short.content, chat, how, &mut seen).ok()??.ok()?;

        let (all, left, reach) = (sight.messages()?, seen.messages()?, locality.reach);
        let ends = |messages: &[Value]| {
            let last = &messages[messages.len().checked_sub(2 * reach + 2)?..];
            are_steps(last)
                .then(|| [&messages[..reach], last].map(|it| histories.name_messages(it)))
        };
        let others = |it: &Sight| json::compact(&it.variables.without(&["messages"]).into());
        let is_alike = ends(all)? == ends(left)?
            && others(sight) == others(&seen)
            && sight.leavings == seen.leavings
            && chat.first_question() == own.first_question();
        is_alike.then_some(())?;

        let covered = &whole[list..list + middle.end];
        let pages = Vec::from_iter(histories.pages(histories.origin(*kind, salt), covered));
        let (first, key) = (*pages.get(1)?, (*owner, *pages.last()?));
        let cut_structure = content.structure_bytes.saturating_sub(short.content.structure_bytes);
        let history = History {
            key,
            name: histories.namer.name(key.1, covered.chunks_exact(PAGE_BYTES).remainder()),
            middle,
            structure_bytes: cut_structure + recalled.as_ref().map_or(0, |it| it.structure_bytes),
            settings: histories.name_settings(*kind, &short)?,
            circumstances,
            items: short.content.items.as_ref()?.len(),
            messages: (left.len(), histories.name_messages(left)),
            text: histories.change(&short_text.whole(), &text.whole()),
            wordings,
        };
        recalled.iter().for_each(|it| _ = histories.known.remove(&it.key));
        histories.known.insert(key, history.into());
        histories.openings.insert((*owner, first), ());
        Some(())
    }
}

#[derive(Clone)]
struct Footprint;

impl Weighter<(Owner, PageName), Arc<History>> for Footprint {
    fn weight(&self, _: &(Owner, PageName), history: &Arc<History>) -> u64 {
        let openings = history.wordings.iter().map(|it| &it.1).chain([&history.text]);
        (openings.map(|it| it.whole.text.len() * 9 / 8).sum::<usize>() + 1024) as u64
    }
}

static TRIAL_SALT: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| std::env::var_os("TRIAL_SALT").is_some());
