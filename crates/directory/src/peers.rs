//! Asking other routers who holds a prompt, when this one's index cannot say.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use foldhash::HashMap;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use quillpath_core::PROOF_LIFE;
use quillpath_core::chain::Namer;
use quillpath_core::wire::Holdings;
use quillpath_core::wire::{Answer, FromRouter, Incarnation, Question, ToRouter, Wanted};
use quillpath_core::wire::{Coverage, Partitions};
use quillpath_core::{BlockKey, Time};
use quillpath_index::Lookup;
use quillpath_index::partition::Ownership;
use quillpath_index::stream::LEASE;
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use super::Directory;
use quillpath_node::link::{Network, Sender, Urgency, at_once};
use quillpath_node::{clock, cores};

/// Twice the holders that routing weighs, since it also looks up workers that it samples.
const ROUTING_HOLDERS: u32 = 16;
/// The next peer is asked too after this long.
const HEDGE_AFTER: Duration = Duration::from_millis(50);
/// An answer serves the requests that arrived up to the first of these after its question, until it
/// is as old as the second. So a request that waits for a worker does not keep asking, unless
/// the answer was partial.
const FRESH: [Duration; 2] = [Duration::from_millis(200), Duration::from_secs(1)];
/// It is believed for this long from the question. With the peer's lease, that is under 5 s.
const BELIEVED: Duration = Duration::from_millis(1500);
/// A bridge's own proof of its engine's cache comes on top of both. So an answer names an engine
/// only if so much of its lease is left.
pub(super) const ENGINE_LEASE_LEFT: Duration = Duration::from_millis(1100);
const _: () = {
    let longest = PROOF_LIFE.saturating_add(LEASE).saturating_add(BELIEVED);
    assert!(longest.saturating_sub(ENGINE_LEASE_LEFT).as_millis() < 5000);
};
const MAX_UNANSWERED: usize = 4096;
const REDIAL_PAUSE: Duration = Duration::from_millis(200);

/// One peer's link, and those who wait for its answers, in order, with the times of their questions.
type Line = Mutex<(Sender<ToRouter>, VecDeque<(Time, oneshot::Sender<Answer>)>)>;

#[derive(Default)]
pub struct Peers {
    /// Set once the fleet is large. Until then a router asks nobody.
    ownership: OnceLock<Mutex<Ownership>>,
    /// Every peer that has a task, and its link once that is open.
    lines: Mutex<HashMap<Arc<str>, Option<Arc<Line>>>>,
    /// By each prompt's last key, with the time of the question.
    answers: Mutex<HashMap<BlockKey, (Time, Arc<Holdings>)>>,
    pub asked: Counter,
    pub repeated: Counter,
    pub unanswered: Counter,
}

impl Peers {
    /// Returns the partitions to follow, unless the fleet is small.
    pub fn tick(&self, coverage: Coverage) -> Option<Partitions> {
        let (ownership, now) = (self.ownership.get()?, clock::now());
        self.answers.lock().retain(|_, (asked, _)| now - *asked < BELIEVED);
        Some(ownership.lock().tick(coverage))
    }

    /// Whether the router could route any prompt well. In a large fleet that needs the peers, and
    /// with them it need not have caught up with the `linked` workers and stores, once all are there.
    pub fn allow_serving(&self, has_caught_up: bool, linked: Option<(u32, u32)>) -> bool {
        let Some(ownership) = self.ownership.get().map(Mutex::lock) else { return has_caught_up };
        let has_fleet =
            linked.is_some_and(|(workers, stores)| ownership.is_whole_fleet(workers, stores));
        ownership.covers_all() && (has_caught_up || has_fleet)
    }

    /// Links to each of `routers` that has no link.
    pub fn link(self: &Arc<Self>, network: &Network, routers: Vec<Arc<str>>) {
        let own = network.advertised();
        self.ownership.get_or_init(|| Ownership::new(&own).into());
        for address in routers.into_iter().filter(|address| *address != own) {
            self.lines.lock().entry(address.clone()).or_insert_with(|| {
                // A busy thread for clients reads answers with no wake-up of their own.
                let runtime = cores::next().unwrap_or_else(Handle::current);
                runtime.spawn(self.clone().keep_link(network.clone(), address));
                None
            });
        }
    }

    /// A peer's coverage counts only while it can be asked.
    pub fn heard(&self, peer: &Arc<str>, coverage: Coverage) {
        if let Some(Some(_line)) = self.lines.lock().get(peer) {
            self.ownership.wait().lock().heard(peer, coverage);
        }
    }

    /// A link for questions is silent while there are none, so it goes when the peer's trunk does.
    pub fn lose(&self, peer: &str) {
        if let Some(Some(line)) = self.lines.lock().get(peer) {
            line.lock().0.close();
        }
    }

    async fn keep_link(self: Arc<Self>, network: Network, address: Arc<str>) {
        let ownership = self.ownership.wait();
        if let Ok((sender, mut receiver)) = network.dial_patiently(&address, Urgency::Prompt).await
        {
            let _ = sender.send(&ToRouter::Questions);
            let line = Arc::new(Mutex::new((sender.clone(), VecDeque::new())));
            self.lines.lock().insert(address.clone(), Some(line.clone()));
            while let Some(FromRouter::Answer(answer)) = receiver.recv().await {
                let asker = line.lock().1.pop_front();
                asker.map(|(_, asker)| asker.send(answer));
            }
            self.lines.lock().insert(address.clone(), None);
            sender.close();
            ownership.lock().lost(&address);
            line.lock().1.clear();
        }
        sleep(REDIAL_PAUSE).await;
        self.lines.lock().remove(&address);
    }

    async fn ask(
        &self,
        peer: &str,
        keys: &[BlockKey],
        wanted: &Wanted,
    ) -> Option<Holdings<Incarnation>> {
        let line = self.lines.lock().get(peer)?.clone()?;
        let mut known = usize::MAX;
        loop {
            let question = ToRouter::Question(Question::new(keys, known, wanted.clone()));
            let (asker, answer) = oneshot::channel();
            at_once(|| {
                let (sender, askers) = &mut *line.lock();
                (askers.len() < MAX_UNANSWERED).then(|| sender.send(&question))?.ok()?;
                askers.push_back((clock::now(), asker));
                Some(())
            })?;
            match answer.await.ok()? {
                Answer::Holdings(holders) => return Some(holders),
                Answer::Knows(chunks) => {
                    self.repeated.inc();
                    known = chunks
                }
                Answer::Declined => return None,
            }
        }
    }

    /// Whether it owes an answer that has had to be asked of another.
    fn is_late(&self, peer: &str) -> bool {
        let line = self.lines.lock().get(peer).cloned().flatten();
        let oldest = line.and_then(|it| Some(it.lock().1.front()?.0));
        oldest.is_some_and(|asked| clock::now() - asked >= HEDGE_AFTER)
    }

    async fn ask_any(
        &self,
        mut peers: Vec<Arc<str>>,
        keys: &[BlockKey],
        wanted: &Wanted,
    ) -> Option<Holdings<Incarnation>> {
        peers.sort_by_cached_key(|peer| self.is_late(peer));
        let mut asking = FuturesUnordered::new();
        for peer in &peers {
            asking.push(self.ask(peer, keys, wanted));
            if let Ok(Some(Some(holders))) = timeout(HEDGE_AFTER, asking.next()).await {
                return Some(holders);
            }
        }
        asking.filter_map(std::future::ready).next().await
    }

    fn answer(&self, keys: &[BlockKey], most_age: Duration) -> Option<Arc<Holdings>> {
        self.ownership.get()?;
        let (asked, holdings) = self.answers.lock().get(keys.last()?)?.clone();
        (clock::now() - asked < most_age).then_some(holdings)
    }
}

impl Directory {
    /// The longest wait for peers' answers. It is long, since a request that is placed with no answer
    /// misses the cache, and peers are slow just when the fleet is busy.
    pub const PATIENCE: Duration = Duration::from_millis(1200);

    /// Makes sure that [`lookup`](Self::lookup) knows who holds the prompt of a request that `arrived`
    /// then. Call it shortly before. It returns at once unless another router has to be asked.
    /// `kinds` gives those of the blocks that its engines can load.
    pub async fn locate(
        &self,
        keys: &[BlockKey],
        kinds: impl FnOnce() -> Vec<Namer>,
        arrived: Time,
    ) {
        let most_age = FRESH[1].min(clock::now() - arrived + FRESH[0]);
        let is_recent = || self.peers.answer(keys, FRESH[0]).is_some();
        if self.peers.answer(keys, most_age).is_none_or(|it| it.is_partial && !is_recent()) {
            self.ask_peers(keys, kinds, ROUTING_HOLDERS).await;
        }
    }

    /// Who holds a prompt. Believe it only of the nodes that the leases say it `credits`.
    pub fn lookup<'a>(&'a self, keys: &'a [BlockKey]) -> Lookup<'a> {
        let told = self.peers.answer(keys, BELIEVED);
        if told.is_none() && self.peers.ownership.get().is_some() && !self.followed.covers(keys) {
            return self.index.lookup(keys).unfollowed();
        }
        self.index.lookup_as_told(keys, told)
    }

    /// A lookup that leaves out no holder.
    pub async fn lookup_all<'a>(&'a self, keys: &'a [BlockKey], kinds: &[Namer]) -> Lookup<'a> {
        self.index.lookup_as_told(keys, self.ask_peers(keys, || kinds.to_vec(), u32::MAX).await)
    }

    async fn ask_peers(
        &self,
        keys: &[BlockKey],
        kinds: impl FnOnce() -> Vec<Namer>,
        most_workers: u32,
    ) -> Option<Arc<Holdings>> {
        let (peers, last) = (&self.peers, *keys.last()?);
        let sources = peers.ownership.get()?.lock().sources(keys);
        if sources.is_empty() {
            peers.answers.lock().remove(&last);
            return None;
        }
        peers.asked.inc();
        let stores = self.followed.coverage().partitions == Partitions::NONE;
        let names = stores.then(kinds).into_iter().flatten().flat_map(|it| it.of_chunks(keys));
        let (wanted, asked) =
            (&Wanted { most_workers, stores, names: names.collect() }, clock::now());
        let holders =
            timeout(Self::PATIENCE, peers.ask_any(sources, keys, wanted)).await.ok().flatten();
        // A router that wakes from a pause may find an old answer waiting.
        let Some(holders) = holders.filter(|_| clock::now() - asked < BELIEVED) else {
            peers.unanswered.inc();
            return None;
        };
        let holdings = Arc::new(self.followed.in_slots(holders));
        peers.answers.lock().insert(last, (asked, holdings.clone()));
        Some(holdings)
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use quillpath_node::link::LinkArgs;

    use super::*;

    #[tokio::test]
    async fn a_peer_that_owes_a_late_answer_is_asked_last() {
        let (network, peers) = (Network::new(&LinkArgs::default()).unwrap(), Peers::default());
        let mut listener = network.listen::<FromRouter, ToRouter>().await.unwrap();
        let (names, address) = (["first", "second"].map(Arc::<str>::from), network.advertised());
        let mut kept = Vec::new();
        for name in &names {
            let dialling = network.dial::<ToRouter, FromRouter>(&address);
            let (near, far) = tokio::join!(dialling, listener.accept());
            let (sender, receiver) = near.unwrap();
            peers.lines.lock().insert(name.clone(), Some(Mutex::new((sender, [].into())).into()));
            kept.push((receiver, far));
        }
        let owed_after_asking = || {
            peers.ask_any(names.to_vec(), &[BlockKey([0; 16])], &Wanted::default()).now_or_never();
            names.each_ref().map(|it| peers.lines.lock()[it].as_ref().unwrap().lock().1.len())
        };
        assert_eq!(owed_after_asking(), [1, 0]);
        sleep(2 * HEDGE_AFTER).await;
        assert_eq!(owed_after_asking(), [1, 1]);
    }
}
