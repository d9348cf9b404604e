//! Following the tenants file, and remembering what it held.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use parking_lot::{Mutex, RwLock};
use quillpath_core::ledger::{Ledger, Movement, OldRoster, Roster, Seat};
use tokio::sync::watch;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, timeout_at};
use tracing::{error, info, warn};

use super::Tenants;
use super::file::{self, Listing};
use crate::ledger::{OLD_ROSTER_FILE, is_upgraded, rest_after_saving, unix_time};
use crate::state::StateFile;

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
const ROSTER_FILE: &str = "roster.json";

pub(super) struct Freshness {
    /// When the last reading began.
    read_at: watch::Sender<Instant>,
    /// Set by the first request that has to wait for the next.
    patience: Mutex<Option<Instant>>,
}

impl Default for Freshness {
    fn default() -> Self {
        Self { read_at: watch::Sender::new(Instant::now()), patience: Mutex::default() }
    }
}

type Contents = Result<Vec<u8>, String>;

async fn read(path: &Path) -> Contents {
    tokio::fs::read(path).await.map_err(|error| error.to_string())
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

async fn parse(path: &Path, contents: Contents) -> Result<Listing> {
    let path = path.to_owned();
    tokio::task::spawn_blocking(move || file::parse(&path, contents)).await?
}

impl Tenants {
    /// Returns at once, unless the router has been paused since it last read its file.
    pub async fn fresh(&self) {
        let (Freshness { read_at, patience }, now) = (&self.freshness, Instant::now());
        let is_fresh = |at: &Instant| now < *at + LONGEST_GAP;
        if self.file.is_some() && !is_fresh(&read_at.borrow()) {
            let deadline = *patience.lock().get_or_insert(now + HUNG_DISK);
            let mut readings = read_at.subscribe();
            // Boxed, so that other requests carry no room for it.
            let _ = Box::pin(timeout_at(deadline, readings.wait_for(is_fresh))).await;
        }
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
            self.fresh().await;
            let began = Instant::now();
            self.review(&listing.read(), Duration::ZERO);
            sleep(began.elapsed() * REVIEW_SHARE).await;
            news.changed().await.expect("this router has the ledger");
        }
    }

    /// It compares contents, because neither timestamps nor file notifications survive every way
    /// of replacing a file, such as a Kubernetes secret's swap of links.
    async fn reload(&self, path: &Path, listing: &RwLock<Listing>) -> ! {
        let mut ticks = interval(READING_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut last = Ok(std::mem::take(&mut *self.first_contents.lock()));
        // A bad file says nothing of who is missing. Nor does a blank one, which is being written.
        let mut is_evidence = true;
        loop {
            ticks.tick().await;
            let (began, contents) = (Instant::now(), read(path).await);
            let gap = began - *self.freshness.read_at.borrow();
            let watched = if is_evidence { gap.min(LONGEST_GAP) } else { Duration::ZERO };
            if last != contents {
                let second = second_look(path).await;
                let parsed = parse(path, second.clone()).await;
                is_evidence = parsed.is_ok() && !is_blank(&second);
                match parsed {
                    Ok(new) => self.replace(listing, new, watched),
                    Err(error) => error!("the earlier tenants stay in force: {error:#}"),
                }
                last = second;
            } else if self.roster.lock().is_waiting() {
                self.review(&listing.read(), watched);
            }
            self.freshness.read_at.send_replace(began);
            self.freshness.patience.lock().take();
        }
    }

    pub(super) fn replace(&self, listing: &RwLock<Listing>, new: Listing, watched: Duration) {
        // Throughout, so that no request is enrolled under keys that the review has just seen go.
        let mut current = listing.write();
        self.take_in(&new, watched);
        let old = std::mem::replace(&mut *current, new);
        drop(current);
        match &*listing.read() {
            new if *new == old => {}
            new if new.tenants.is_empty() => warn!("the tenants file is empty, so no key works"),
            new => info!(keys = new.keys.len(), "reloaded the tenants file"),
        }
    }

    /// Draws the conclusions from one good reading of the file.
    fn take_in(&self, listing: &Listing, watched: Duration) {
        let file = listing.entries();
        self.act_on(|roster, ledger| roster.read(&file, watched, ledger, unix_time()));
    }

    /// The same if the file has not changed.
    fn review(&self, listing: &Listing, watched: Duration) {
        let file = || listing.entries();
        self.act_on(|roster, ledger| roster.review(file, watched, ledger, unix_time()));
    }

    fn act_on(&self, step: impl FnOnce(&mut Roster, &mut Ledger) -> Vec<(Arc<str>, Movement)>) {
        let mut roster = self.roster.lock();
        roster.is_out_of_touch = !self.ledger.is_in_touch();
        let movements = self.revise(|ledger| step(&mut roster, ledger));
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
                None => StateFile::new(folder, ROSTER_FILE).load_or_convert(Roster::resume)?,
            };
            self.roster_changed.notify_one();
        }
        self.revise(|ledger| self.roster.lock().move_to(seat, ledger));
        self.take_in(&listing, Duration::ZERO);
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
