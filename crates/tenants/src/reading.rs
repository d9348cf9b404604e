//! Following the tenants file.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use foldhash::HashSet;
use parking_lot::{Mutex, RwLock, RwLockWriteGuard};
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, sleep_until, timeout_at};
use tracing::{error, info, warn};

use super::absence::Absences;
use super::file::{self, Listing, Section, hash};
use super::{Tenants, presence, words};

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
/// For so long the earlier keys work without their file. It may have revoked any of them.
pub(super) const LONGEST_LOSS: Duration = Duration::from_secs(30);

/// The file is missing or forbidden.
pub(super) struct Loss {
    pub since: Instant,
    pub cause: String,
}

pub(super) struct Freshness {
    seen: watch::Sender<Seen>,
    /// Set by the first request that has to wait for the disk's next answer.
    patience: Mutex<Option<Instant>>,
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
        Self { seen, patience: Mutex::default() }
    }
}

impl Freshness {
    fn note(&self, change: impl FnOnce(&mut Seen)) {
        self.patience.lock().take();
        self.seen.send_modify(change);
    }
}

/// A new reading, and the names that it lacks.
pub(super) struct Edit {
    new: Listing,
    gone: Vec<Arc<str>>,
    /// Those with a new `requests_ended`.
    ended: HashSet<Arc<str>>,
    is_news: bool,
}

impl Edit {
    pub(super) fn of(old: &Listing, new: Listing) -> Self {
        let gone = old.tenants.keys().filter(|&name| !new.tenants.contains_key(name));
        let ended = new.tenants.iter().filter(|(name, now)| {
            let before = || old.tenants.get(*name)?.requests_ended;
            now.requests_ended.is_some() && now.requests_ended != before()
        });
        let ended = ended.map(|(name, _)| name.clone()).collect();
        Self { gone: gone.cloned().collect(), ended, is_news: new != *old, new }
    }
}

type Contents = Result<Vec<u8>, String>;

async fn read(path: &Path) -> Contents {
    let path = path.to_owned();
    spawn_blocking(move || file::read(&path)).await.map_err(|error| error.to_string())?
}

fn is_blank(contents: &Contents) -> bool {
    contents.as_ref().is_ok_and(|bytes| bytes.trim_ascii().is_empty())
}

async fn second_look(path: &Path) -> Contents {
    let began = Instant::now();
    loop {
        sleep(SECOND_LOOK).await;
        let contents = read(path).await;
        if !is_blank(&contents) || began.elapsed() >= LONGEST_TRUNCATION {
            return contents;
        }
    }
}

async fn parse(path: &Path, contents: Contents, old: &Arc<RwLock<Listing>>) -> Result<Edit> {
    let (path, old) = (path.to_owned(), old.clone());
    spawn_blocking(move || file::parse(&path, contents).map(|new| Edit::of(&old.read(), new)))
        .await?
}

/// Parses the `contents` of the file. A bad one may be half written, so it is read once more.
async fn parse_patiently(
    path: &Path,
    contents: &mut Contents,
    old: &Arc<RwLock<Listing>>,
) -> Result<Edit> {
    let first = parse(path, contents.clone(), old).await;
    if first.is_ok() {
        return first;
    }
    sleep(LONGEST_TRUNCATION - SECOND_LOOK).await;
    let earlier = std::mem::replace(contents, second_look(path).await);
    if earlier == *contents { first } else { parse(path, contents.clone(), old).await }
}

/// A bad file only takes away. One that cannot be read says nothing.
async fn take_fault(listing: &Arc<RwLock<Listing>>, contents: Contents, fault: anyhow::Error) {
    let known = listing.clone();
    let search = move || Some(words::missing_keys(&known.read(), &contents.ok()?));
    let missing = spawn_blocking(search).await.ok().flatten();
    let mut listing = listing.write();
    listing.fault = Some(format!("{fault:#}"));
    listing.revoked = missing.unwrap_or_else(|| std::mem::take(&mut listing.revoked));
    let revoked = RwLockWriteGuard::downgrade(listing).revoked.len();
    error!(revoked, "the earlier tenants stay in force, less the keys that have left: {fault:#}");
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

    /// Waits for a reading that begins after this call, unless that takes too long.
    pub async fn next_reading(&self) {
        let (mut seen, now) = (self.freshness.seen.subscribe(), Instant::now());
        _ = timeout_at(now + LONGEST_GAP + HUNG_DISK, seen.wait_for(|it| it.read_at >= now)).await;
    }

    /// Follows changes to the file for as long as it is polled.
    pub async fn follow(&self) -> ! {
        let Some((path, listing)) = &self.file else { std::future::pending().await };
        if let Some(fault) = &listing.read().fault {
            error!("no key is served until this is mended: {fault}");
        }
        tokio::select! {
            never = self.reload(path, listing) => never,
            never = self.tokens.follow(listing) => never,
        }
    }

    /// Whether the router has been without its file for so long that it serves no key.
    pub(super) fn has_lost_file(&self) -> bool {
        self.loss.read().as_ref().is_some_and(|it| it.since.elapsed() >= LONGEST_LOSS)
    }

    async fn note_loss(&self, path: &Path) {
        let own = path.to_owned();
        let Ok(Ok(cause)) = spawn_blocking(move || presence::loss(&own)).await else { return };
        let mut loss = self.loss.write();
        *loss = cause.map(|cause| {
            let cause = format!("cannot use the tenants file {}: {cause}", path.display());
            if loss.is_none() {
                warn!("no key is served if this lasts for {LONGEST_LOSS:?}: {cause}");
            }
            Loss { since: loss.as_ref().map_or_else(Instant::now, |it| it.since), cause }
        });
    }

    /// It compares contents, because neither timestamps nor file notifications survive every way
    /// of replacing a file, such as a Kubernetes secret's swap of links.
    async fn reload(&self, path: &Path, listing: &Arc<RwLock<Listing>>) -> ! {
        let mut ticks = interval(READING_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut last = Ok(std::mem::take(&mut *self.first_contents.lock()));
        // A bad file says nothing of who is missing. Nor does a blank one, which is being written.
        let (mut is_evidence, mut absences) = (true, Absences::default());
        let mut ended = HashSet::default();
        loop {
            ticks.tick().await;
            // Again, for a request that was just between its key's check and its watch.
            self.end_revoked(listing, &std::mem::take(&mut ended));
            let (began, contents) = (Instant::now(), read(path).await);
            self.note_loss(path).await;
            let gap = began - self.freshness.seen.borrow().read_at;
            let watched = if is_evidence { gap.min(LONGEST_GAP) } else { Duration::ZERO };
            if last != contents {
                let mut second = second_look(path).await;
                let taking = async {
                    let mut edit = match parse_patiently(path, &mut second, listing).await {
                        Ok(edit) => edit,
                        Err(fault) => {
                            take_fault(listing, second.clone(), fault).await;
                            return false;
                        }
                    };
                    ended = std::mem::take(&mut edit.ended);
                    self.note_absent(&listing.read(), &edit);
                    let gone = replace(listing, edit);
                    self.tokens.forget();
                    self.end_revoked(listing, &ended);
                    self.edited.notify_one();
                    let listed = listing.read();
                    absences.edit(gone, |name| listed.tenants.contains_key(name), watched);
                    true
                };
                let is_valid = tokio::select! {
                    is_valid = taking => is_valid,
                    never = self.glance(path) => never,
                };
                is_evidence = is_valid && !is_blank(&second);
                last = second;
            } else {
                absences.extend(watched);
                self.freshness.note(|seen| seen.glance = None);
            }
            self.freshness.note(|seen| (seen.read_at, seen.is_parsing) = (began, false));
            let overdue = absences.take_overdue();
            if !overdue.is_empty() {
                let (count, first) = (overdue.len(), Vec::from_iter(overdue.iter().take(100)));
                info!(count, ?first, "tenants have left the file; their blocks stay until pruned");
                self.watches.cancel(|it| overdue.contains(it.tenant.as_str()));
                self.absent.lock().retain(|name, _| !overdue.contains(name));
            }
        }
    }

    fn note_absent(&self, old: &Listing, edit: &Edit) {
        let mut absent = self.absent.lock();
        // A name that is back is dropped at the next edit, so that it is always found in one place.
        absent.retain(|name, _| !old.tenants.contains_key(name));
        let with_id = |name: &Arc<str>| Some((name.clone(), old.tenants.get(name)?.id));
        absent.extend(edit.gone.iter().filter_map(with_id));
    }

    /// Ends those requests of `names` whose keys are no longer theirs.
    fn end_revoked(&self, listing: &RwLock<Listing>, names: &HashSet<Arc<str>>) {
        if !names.is_empty() {
            self.watches.cancel(|it| {
                let name = it.tenant.as_str();
                let is_own = |key| listing.read().entry(&key).is_some_and(|it| **it.0 == *name);
                names.contains(name) && !it.key.is_some_and(is_own)
            });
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
}

/// Puts an edit in force, and returns the names that it lacks.
pub(super) fn replace(
    listing: &RwLock<Listing>,
    Edit { new, gone, is_news, .. }: Edit,
) -> Vec<Arc<str>> {
    let (has_tenants, keys) = (!new.tenants.is_empty(), new.keys.len());
    let old = std::mem::replace(&mut *listing.write(), new);
    // Freeing a large one takes long.
    spawn_blocking(move || drop(old));
    match (is_news, has_tenants) {
        (false, _) => {}
        (true, false) => warn!("the tenants file is empty, so no key works"),
        (true, true) => info!(keys, "reloaded the tenants file"),
    }
    gone
}
