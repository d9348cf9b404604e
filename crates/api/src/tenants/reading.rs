//! Following the tenants file, and remembering what it held.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use foldhash::HashSet;
use parking_lot::{Mutex, RwLock};
use quillpath_core::ledger::{Change, Ledger, Movement, OldRoster, Roster, Seat};
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, sleep_until, timeout_at};
use tracing::{error, info, warn};

use super::Tenants;
use super::file::{self, Listing, Section, hash};
use quillpath_node::ledger::{
    OLD_ROSTER_FILE, SharedLedger, is_upgraded, rest_after_saving, unix_time,
};
use quillpath_node::state::StateFile;

pub(super) const READING_INTERVAL: Duration = Duration::from_millis(250);
/// No key is checked against an older reading. A longer gap between two is a pause, which says
/// nothing of what the file held meanwhile.
const LONGEST_GAP: Duration = Duration::from_millis(500);
/// A file that has changed is read again after this, so that a quick rewrite refuses nobody's key.
const SECOND_LOOK: Duration = Duration::from_millis(20);
/// A busy disk can keep a file blank for this long between its opening and its first write.
const LONGEST_TRUNCATION: Duration = Duration::from_millis(180);
/// After this a file that does not answer counts as a bad one, and the earlier tenants stay.
const HUNG_DISK: Duration = Duration::from_secs(1);
/// News of the ledger takes no more than one part in so many of the time.
const REVIEW_SHARE: u32 = 20;
/// An edit is taken in so many names at a time, and requests get a turn in between.
const PART_NAMES: usize = 1024;
const TURN: Duration = Duration::from_millis(1);
const ROSTER_FILE: &str = "roster.json";

pub(super) struct Freshness {
    seen: watch::Sender<Seen>,
    /// Set by the first request that has to wait for the disk's next answer.
    patience: Mutex<Option<Instant>>,
    /// Only some names of an edit are in force, so a key that it moves may be under neither name.
    is_partial: watch::Sender<bool>,
}

#[derive(Clone)]
struct Seen {
    /// When the reading that is in force began.
    read_at: Instant,
    /// A large file takes seconds to parse. Meanwhile this has when it was last read, and its sections.
    glance: Option<(Instant, Arc<HashSet<Section>>)>,
    is_parsing: bool,
}

impl Default for Freshness {
    fn default() -> Self {
        let seen =
            watch::Sender::new(Seen { read_at: Instant::now(), glance: None, is_parsing: false });
        Self { seen, patience: Mutex::default(), is_partial: watch::Sender::new(false) }
    }
}

impl Freshness {
    fn note(&self, change: impl FnOnce(&mut Seen)) {
        self.patience.lock().take();
        self.seen.send_modify(change);
    }
}

/// A new reading, and the names whose keys it changes.
pub(super) struct Edit {
    new: Listing,
    names: Vec<Arc<str>>,
    is_news: bool,
}

impl Edit {
    pub(super) fn of(old: &Listing, new: Listing) -> Self {
        let names = old.changes_to(&new);
        Self { is_news: !names.is_empty() || new != *old, new, names }
    }
}

fn changes<'a>(names: &'a [Arc<str>], new: &'a Listing) -> impl Iterator<Item = Change<'a>> {
    names.iter().map(|name| (name, new.tenants.get(name).map(|settings| &settings.keys)))
}

type Contents = Result<Vec<u8>, String>;

async fn read(path: &Path) -> Contents {
    tokio::fs::read(path).await.map_err(|error| error.to_string())
}

fn is_blank(contents: &Contents) -> bool {
    contents.as_ref().is_ok_and(|bytes| bytes.trim_ascii().is_empty())
}

/// Also gives the ledger as it was just before.
async fn second_look(path: &Path, ledger: &SharedLedger) -> (Arc<Ledger>, Contents) {
    let began = Instant::now();
    loop {
        sleep(SECOND_LOOK).await;
        let (known, contents) = (ledger.get(), read(path).await);
        if !is_blank(&contents) || began.elapsed() >= LONGEST_TRUNCATION {
            return (known, contents);
        }
    }
}

async fn parse(path: &Path, contents: Contents, old: &Arc<RwLock<Listing>>) -> Result<Edit> {
    let (path, old) = (path.to_owned(), old.clone());
    spawn_blocking(move || file::parse(&path, contents).map(|new| Edit::of(&old.read(), new)))
        .await?
}

impl Tenants {
    /// Returns at once, unless the router has been paused since it last read its file, or is still
    /// parsing a file in which the entry of `key` may have changed.
    pub async fn fresh(&self, key: Option<&[u8]>) {
        let Some((_, listing)) = &self.file else { return };
        let (Freshness { seen, patience, .. }, now) = (&self.freshness, Instant::now());
        let is_recent = |at: Instant| now < at + LONGEST_GAP;
        if is_recent(seen.borrow().read_at) {
            return;
        }
        let (mut seen, key) = (seen.subscribe(), key.map(hash));
        loop {
            let section = key.and_then(|key| listing.read().entry(&key)?.1.section);
            let Seen { read_at, glance, is_parsing } = seen.borrow_and_update().clone();
            let found_at =
                glance.filter(|it| section.is_some_and(|own| it.1.contains(&own))).map(|it| it.0);
            if is_recent(read_at) || found_at.is_some_and(is_recent) {
                return;
            }
            // Boxed, so that other requests carry no room for it.
            let changed = Box::pin(seen.changed());
            if is_parsing && found_at.is_none() {
                _ = changed.await;
                continue;
            }
            let deadline = *patience.lock().get_or_insert(Instant::now() + HUNG_DISK);
            if Box::pin(timeout_at(deadline, changed)).await.is_err() {
                return;
            }
        }
    }

    /// Whether the file has `key`, once no edit is half taken in. Ask before refusing a key.
    pub async fn lists(&self, key: Option<&[u8]>) -> bool {
        let mut is_partial = self.freshness.is_partial.subscribe();
        // Held, so that the next edit cannot begin. Boxed, so that other requests carry no room for it.
        let _whole = Box::pin(is_partial.wait_for(|&it| !it)).await;
        self.with_entry(key, |_, _| ()).is_some()
    }

    /// Follows changes to the file and the ledger for as long as it is polled.
    pub async fn follow(&self) -> ! {
        let Some((path, listing)) = &self.file else { std::future::pending().await };
        tokio::select! {
            never = self.reload(path, listing) => never,
            never = self.remember() => never,
            never = self.answer_news(listing) => never,
        }
    }

    /// At once, so that a router has its place with a new holder before the holder's keys change,
    /// and a store's old blocks are found by the time that the router is ready.
    async fn answer_news(&self, listing: &RwLock<Listing>) -> ! {
        let mut news = self.ledger.subscribe();
        loop {
            self.fresh(None).await;
            let began = Instant::now();
            self.review(&listing.read(), None, Duration::ZERO);
            sleep(began.elapsed() * REVIEW_SHARE).await;
            news.changed().await.expect("this router has the ledger");
        }
    }

    /// It compares contents, because neither timestamps nor file notifications survive every way
    /// of replacing a file, such as a Kubernetes secret's swap of links.
    async fn reload(&self, path: &Path, listing: &Arc<RwLock<Listing>>) -> ! {
        let mut ticks = interval(READING_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut last = Ok(std::mem::take(&mut *self.first_contents.lock()));
        // A bad file says nothing of who is missing. Nor does a blank one, which is being written.
        let mut is_evidence = true;
        loop {
            ticks.tick().await;
            let (began, known) = (Instant::now(), self.ledger.get());
            let contents = read(path).await;
            let gap = began - self.freshness.seen.borrow().read_at;
            let watched = if is_evidence { gap.min(LONGEST_GAP) } else { Duration::ZERO };
            if last != contents {
                let (known, second) = second_look(path, &self.ledger).await;
                let taking = async {
                    let edit = parse(path, second.clone(), listing).await?;
                    self.replace(listing, edit, known, watched).await;
                    anyhow::Ok(())
                };
                let taken = tokio::select! {
                    taken = taking => taken,
                    never = self.glance(path) => never,
                };
                is_evidence = taken.is_ok() && !is_blank(&second);
                if let Err(error) = taken {
                    error!("the earlier tenants stay in force: {error:#}");
                }
                last = second;
            } else {
                self.review(&listing.read(), is_evidence.then_some(known), watched);
                self.freshness.note(|seen| seen.glance = None);
            }
            self.freshness.note(|seen| (seen.read_at, seen.is_parsing) = (began, false));
            if self.roster.lock().is_behind() {
                ticks.reset_after(TURN);
            }
        }
    }

    /// Goes on reading the file while an edit is taken in, for the tenants that it leaves alone.
    async fn glance(&self, path: &Path) -> ! {
        let (mut last, mut sections) = (Arc::default(), Arc::<HashSet<_>>::default());
        loop {
            let (began, bytes) = (Instant::now(), read(path).await.unwrap_or_default());
            if bytes != *last {
                last = Arc::new(bytes);
                let bytes = last.clone();
                let found = spawn_blocking(move || file::sections(&bytes).map(|it| it.1).collect());
                sections = Arc::new(found.await.unwrap_or_default());
            }
            self.freshness.note(|seen| {
                (seen.glance, seen.is_parsing) = (Some((began, sections.clone())), true)
            });
            sleep_until(began + READING_INTERVAL).await;
        }
    }

    /// Each name changes in the listing and the roster under one lock, so that no request is
    /// enrolled under keys that the roster has just seen go.
    ///
    /// The reading follows what was `known` when it was made. Set after a later one that another
    /// router has told of since, it would revoke the keys which that adds.
    pub(super) async fn replace(
        &self,
        listing: &RwLock<Listing>,
        edit: Edit,
        known: Arc<Ledger>,
        watched: Duration,
    ) {
        let Edit { new, names, is_news } = edit;
        let mut parts = names.chunks(PART_NAMES);
        let rest = parts.next_back().unwrap_or_default();
        let mut known = Some(known);
        self.freshness.is_partial.send_replace(true);
        for part in parts {
            // Going back past the parts would take as long as all of them.
            known = None;
            self.replace_part(&mut listing.write(), part, &new);
            sleep(TURN).await;
        }
        let (has_tenants, keys) = (!new.tenants.is_empty(), new.keys.len());
        let mut current = listing.write();
        self.act_from(known, |roster, ledger| {
            roster.read_rest(changes(rest, &new), has_tenants, watched, ledger, unix_time())
        });
        let old = std::mem::replace(&mut *current, new);
        self.review(&current, None, Duration::ZERO);
        drop(current);
        self.freshness.is_partial.send_replace(false);
        // Freeing a large one takes long too.
        spawn_blocking(move || drop((old, names)));
        match (is_news, has_tenants) {
            (false, _) => {}
            (true, false) => warn!("the tenants file is empty, so no key works"),
            (true, true) => info!(keys, "reloaded the tenants file"),
        }
    }

    fn replace_part(&self, current: &mut Listing, names: &[Arc<str>], new: &Listing) {
        self.act_from(None, |roster, ledger| {
            roster.read_part(changes(names, new), ledger, unix_time())
        });
        for name in names {
            match new.tenants.get(name) {
                Some(settings) => current.tenants.insert(name.clone(), settings.clone()),
                None => current.tenants.remove(name),
            };
        }
    }

    /// Draws the conclusions from the first reading of the file, before anything has been heard.
    fn take_in(&self, listing: &Listing) {
        let file = listing.entries();
        self.act_from(Some(self.ledger.get()), |roster, ledger| {
            roster.read(&file, Duration::ZERO, ledger, unix_time())
        });
    }

    /// The same if the file has not changed, or has not been read again.
    fn review(&self, listing: &Listing, known: Option<Arc<Ledger>>, watched: Duration) {
        let file = || listing.entries();
        self.act_from(known, |roster, ledger| roster.review(file, watched, ledger, unix_time()));
    }

    /// Only a reading that was made after all of an `earlier` ledger was known can contradict it.
    fn act_from(
        &self,
        earlier: Option<Arc<Ledger>>,
        step: impl FnOnce(&mut Roster, &mut Ledger) -> Vec<(Arc<str>, Movement)>,
    ) {
        let mut roster = self.roster.lock();
        roster.is_reading_old = earlier.is_none();
        roster.is_out_of_touch = !self.ledger.is_in_touch();
        let mut ledger = Arc::unwrap_or_clone(earlier.unwrap_or_else(|| self.ledger.get()));
        let movements = step(&mut roster, &mut ledger);
        self.ledger.merge(&ledger);
        if !movements.is_empty() {
            self.roster_changed.notify_one();
        }
        let edited =
            movements.iter().filter(|it| matches!(it.1, Movement::Rotated | Movement::Returned));
        let edited = Vec::from_iter(edited.map(|it| it.0.clone()));
        if !edited.is_empty() {
            let mut names = self.edited.lock();
            if self.rounds.are_over() {
                names.clear();
            }
            let round = self.rounds.ask();
            names.extend(edited.into_iter().map(|name| (name, round)));
        }
        for (movement, what) in [
            (Movement::Vanished, "tenants are missing, and will be removed"),
            (Movement::Returned, "missing tenants are back, with their caches"),
            (Movement::Replaced, "tenants have none of their keys left, and start with no cache"),
            (Movement::Removed, "tenants were removed, with their caches"),
        ] {
            let names: Vec<_> = movements.iter().filter(|it| it.1 == movement).collect();
            if !names.is_empty() {
                let first: Vec<_> = names.iter().take(100).map(|it| &it.0).collect();
                info!(count = names.len(), ?first, "{what}");
            }
        }
        let ended =
            movements.iter().filter(|it| matches!(it.1, Movement::Overdue | Movement::Removed));
        let ended: BTreeSet<_> = ended.map(|it| &*it.0).collect();
        if !ended.is_empty() {
            self.cancel_watches(|tenant| ended.contains(tenant.as_str()));
        }
    }

    /// Compares the file with what it held when the router last ran.
    pub(super) fn recall(&self, seat: Option<Seat>) -> Result<()> {
        let Some(listing) = self.file.as_ref().map(|(_, it)| it.read()) else { return Ok(()) };
        if let Some(folder) = &self.folder {
            let old: Option<OldRoster> = match is_upgraded(folder) {
                true => None,
                false => StateFile::new(folder, OLD_ROSTER_FILE).load()?,
            };
            *self.roster.lock() = match old {
                Some(old) => self.revise(|ledger| Roster::upgrade(old, &listing.entries(), ledger)),
                None => StateFile::new(folder, ROSTER_FILE).load()?,
            };
            self.roster_changed.notify_one();
        }
        self.revise(|ledger| self.roster.lock().move_to(seat, ledger));
        self.take_in(&listing);
        Ok(())
    }

    /// Apart from reloading, so that a disk that hangs cannot keep a key from being revoked.
    async fn remember(&self) -> ! {
        let Some(folder) = &self.folder else { std::future::pending().await };
        let file = StateFile::new(folder, ROSTER_FILE);
        loop {
            self.roster_changed.notified().await;
            let roster = self.roster.lock().clone();
            let tenants = roster.name_count();
            // First, or a crash between the two would forget a removal.
            self.ledger.saved().await;
            match file.save_in_background(roster).await {
                // Both fail once it is a folder.
                Ok(()) => {
                    _ = tokio::fs::remove_file(folder.join(OLD_ROSTER_FILE)).await;
                    _ = tokio::fs::create_dir(folder.join(OLD_ROSTER_FILE)).await;
                }
                Err(error) => error!("{error:#}"),
            }
            rest_after_saving(tenants).await;
        }
    }
}
