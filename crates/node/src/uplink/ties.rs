//! How long a bridge keeps its jobs for a router to which it has no link.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use quillpath_core::DEADLINE;
use quillpath_core::wire::Incarnation;
use tokio::time::sleep;

use super::RouterId;
use super::tie::Tie;

/// A router that says nothing may only be paused or cut off.
const PATIENCE: Duration = Duration::from_secs(20);
/// Once its address has answered without it, only another address can still lead to it.
const LAST_CHANCE: Duration = Duration::from_secs(1);
/// How often a router is looked for behind a proxy that turns links away.
const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// Those are counted in steps that really ran, so a bridge that wakes from a pause blames nobody.
const STEP: Duration = Duration::from_millis(100);

/// Where a router was reached, and where it says that it is.
#[derive(Clone)]
pub struct Whereabouts {
    pub dialled: Arc<str>,
    pub advertised: Arc<str>,
    pub is_proxied: bool,
    /// Its own address refuses connections even while it lives, as behind a tunnel.
    pub is_hidden: Arc<AtomicBool>,
}

impl Whereabouts {
    pub fn shows_behind_proxy(&self) -> bool {
        self.is_proxied && self.advertised != self.dialled && !self.is_hidden.load(Relaxed)
    }
}

struct Entry {
    id: RouterId,
    tie: Arc<Tie>,
    at: Whereabouts,
    /// While it has no link: the last one, and for how much longer it is kept.
    loose: Option<(RouterId, Duration)>,
    /// For how long it has had none.
    waited: Duration,
    next_check: Duration,
}

impl Entry {
    fn keep_for_at_most(&mut self, time: Duration) {
        self.loose.iter_mut().for_each(|(_, left)| *left = time.min(*left));
    }

    /// What a proxy does says nothing of its router, whose requests can wait until their deadline.
    fn turned_away(&mut self) {
        let until_deadline = DEADLINE.saturating_sub(self.waited);
        self.keep_for_at_most(if self.at.is_proxied { until_deadline } else { LAST_CHANCE });
    }
}

#[derive(Default)]
pub struct Ties(Mutex<HashMap<Incarnation, Entry>>);

impl Ties {
    /// The tie to this run of a router. A new one is known by the id of its first `link`.
    pub fn take_up(
        &self,
        router: Incarnation,
        link: RouterId,
        at: Whereabouts,
    ) -> (RouterId, Arc<Tie>) {
        let mut ties = self.0.lock();
        let (id, tie) = ties.remove(&router).map_or((link, Arc::default()), |it| (it.id, it.tie));
        let (loose, waited, next_check) = Default::default();
        ties.insert(router, Entry { id, tie: tie.clone(), at, loose, waited, next_check });
        (id, tie)
    }

    /// A `link` to the router has ended. The result waits for the tie to lapse, and then gives its id.
    /// It gives none if another link takes the tie up.
    pub fn loosen(
        self: &Arc<Self>,
        router: Incarnation,
        link: RouterId,
    ) -> impl Future<Output = Option<RouterId>> + use<> {
        if let Some(entry) = self.0.lock().get_mut(&router) {
            entry.tie.unlink();
            match entry.loose {
                // This link never took it up, as when the bridge is turned away.
                Some(_) => entry.turned_away(),
                None => entry.loose = Some((link, PATIENCE)),
            }
        }
        let ties = self.clone();
        async move {
            loop {
                {
                    let mut ties = ties.0.lock();
                    let Entry { tie, loose, waited, .. } = ties.get_mut(&router)?;
                    let (_, left) = loose.as_mut().filter(|it| it.0 == link)?;
                    if left.is_zero() || !tie.has_jobs() {
                        tie.end();
                        return ties.remove(&router).map(|it| it.id);
                    }
                    (*left, *waited) = (left.saturating_sub(STEP), *waited + STEP);
                }
                sleep(STEP).await;
            }
        }
    }

    /// This address has refused a connection, or closed it.
    pub fn turned_away(&self, dialled: &str) {
        let mut ties = self.0.lock();
        ties.values_mut().filter(|it| *it.at.dialled == *dialled).for_each(Entry::turned_away);
    }

    /// The routers whose jobs wait for this proxy, and their own addresses, if a check is due.
    pub fn to_check_behind(&self, proxy: &str) -> Vec<(Incarnation, Arc<str>)> {
        let mut due = Vec::new();
        for (&router, it) in self.0.lock().iter_mut().filter(|it| it.1.loose.is_some()) {
            let is_behind = *it.at.dialled == *proxy && it.at.shows_behind_proxy();
            if is_behind && it.waited >= it.next_check {
                it.next_check = it.waited + CHECK_INTERVAL;
                due.push((router, it.at.advertised.clone()));
            }
        }
        due
    }

    pub fn note_gone(&self, router: Incarnation) {
        self.0.lock().entry(router).and_modify(|it| it.keep_for_at_most(LAST_CHANCE));
    }

    /// This address has led to the router `found`. Returns the own addresses of other routers whose
    /// jobs wait for it.
    pub fn answered(&self, dialled: &str, found: Incarnation) -> Vec<Arc<str>> {
        let mut ties = self.0.lock();
        let missed = ties.iter_mut().filter(|it| *it.1.at.dialled == *dialled && *it.0 != found);
        let shorten = |(_, entry): (_, &mut Entry)| {
            entry.keep_for_at_most(LAST_CHANCE);
            entry.loose.map(|_| entry.at.advertised.clone())
        };
        missed.filter_map(shorten).collect()
    }

    /// Whether any jobs wait for a link to this address.
    pub fn wait_for(&self, dialled: &str) -> bool {
        self.0.lock().values().any(|it| it.loose.is_some() && *it.at.dialled == *dialled)
    }

    pub fn has_jobs(&self, router: Incarnation) -> bool {
        self.0.lock().get(&router).is_some_and(|it| it.tie.has_jobs())
    }

    /// Waits until routers have taken every job's last update, or have been given up.
    pub async fn settle(&self) {
        loop {
            let ties = Vec::from_iter(self.0.lock().values().map(|it| it.tie.clone()));
            if !ties.iter().any(|tie| tie.has_jobs()) {
                return;
            }
            ties.iter().for_each(|tie| tie.ask_for_receipt());
            sleep(STEP / 5).await;
        }
    }

    pub fn end_all(&self) {
        self.0.lock().drain().for_each(|(_, it)| it.tie.end());
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use quillpath_core::TenantTag;
    use quillpath_core::wire::{JobId, Update};
    use tokio::time::{Instant, timeout};

    use super::*;

    const ROUTER: Incarnation = Incarnation(1);

    fn take_up(ties: &Ties, router: Incarnation, link: u64) -> (RouterId, Arc<Tie>) {
        let at = Whereabouts {
            dialled: "balancer".into(),
            advertised: "own".into(),
            is_proxied: true,
            is_hidden: Arc::default(),
        };
        ties.take_up(router, RouterId(link), at)
    }

    fn with_a_job() -> (Arc<Ties>, Arc<Tie>) {
        let ties = Arc::<Ties>::default();
        let (_, tie) = take_up(&ties, ROUTER, 0);
        tie.open(JobId(0), TenantTag(0));
        (ties, tie)
    }

    #[tokio::test(start_paused = true)]
    async fn a_silent_routers_jobs_keep_a_bounded_amount_for_a_bounded_time() {
        let ((ties, tie), began) = (with_a_job(), Instant::now());
        let lapse = tokio::spawn(ties.loosen(ROUTER, RouterId(0)));
        let send = || tie.send_in_turn(JobId(0), Update::RelayBody(Bytes::from(vec![0; 1 << 20])));
        for has_room in [true, true, false] {
            assert_eq!(timeout(STEP, send()).await.is_ok(), has_room);
        }
        send().await;
        assert_eq!((lapse.await.unwrap(), began.elapsed()), (Some(RouterId(0)), PATIENCE));
        assert!(!tie.has_jobs() && take_up(&ties, ROUTER, 1).0 == RouterId(1));
    }

    #[tokio::test(start_paused = true)]
    async fn jobs_wait_until_their_deadline_for_a_proxy_that_turns_links_away() {
        let ((ties, _), began) = (with_a_job(), Instant::now());
        let lapse = tokio::spawn(ties.loosen(ROUTER, RouterId(0)));
        while !lapse.is_finished() {
            ties.turned_away("balancer");
            sleep(STEP / 3).await;
        }
        assert_eq!(began.elapsed().as_secs(), DEADLINE.as_secs());
    }

    #[tokio::test(start_paused = true)]
    async fn only_the_same_run_of_a_router_takes_its_jobs_up() {
        let (ties, tie) = with_a_job();
        let lapse = ties.loosen(ROUTER, RouterId(0));
        assert!(!take_up(&ties, Incarnation(2), 1).1.has_jobs());
        assert_eq!(take_up(&ties, ROUTER, 2).0, RouterId(0));
        assert!(lapse.await.is_none() && tie.has_jobs());
    }

    #[tokio::test(start_paused = true)]
    async fn jobs_lapse_soon_once_their_routers_address_has_answered_without_it() {
        let ((ties, _), began, found) = (with_a_job(), Instant::now(), Incarnation(2));
        let lapse = ties.loosen(ROUTER, RouterId(0));
        assert!(ties.answered("elsewhere", found).is_empty());
        assert!(ties.answered("balancer", ROUTER).is_empty());
        assert_eq!(ties.answered("balancer", found), ["own".into()]);
        assert_eq!((lapse.await, began.elapsed()), (Some(RouterId(0)), LAST_CHANCE));
    }

    #[tokio::test(start_paused = true)]
    async fn jobs_lapse_soon_once_their_router_is_gone_from_behind_its_proxy() {
        let ((ties, _), began) = (with_a_job(), Instant::now());
        assert!(ties.to_check_behind("balancer").is_empty());
        let lapse = ties.loosen(ROUTER, RouterId(0));
        assert_eq!(ties.to_check_behind("balancer"), [(ROUTER, "own".into())]);
        assert!(ties.to_check_behind("balancer").is_empty());
        ties.note_gone(ROUTER);
        ties.turned_away("balancer");
        assert_eq!((lapse.await, began.elapsed()), (Some(RouterId(0)), LAST_CHANCE));
    }
}
