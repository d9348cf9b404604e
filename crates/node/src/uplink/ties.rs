//! How long a bridge keeps its jobs for a router to which it has no link.

use std::sync::Arc;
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
/// Those are counted in steps that really ran, so a bridge that wakes from a pause blames nobody.
const STEP: Duration = Duration::from_millis(100);

/// Where a router was reached, and where it says that it is.
#[derive(Clone)]
pub struct Whereabouts {
    pub dialled: Arc<str>,
    pub advertised: Arc<str>,
    pub is_proxied: bool,
}

struct Entry {
    id: RouterId,
    tie: Arc<Tie>,
    at: Whereabouts,
    /// While it has no link: the last one, and for how much longer it is kept.
    loose: Option<(RouterId, Duration)>,
    /// For how long it has had none.
    waited: Duration,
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
        ties.insert(
            router,
            Entry { id, tie: tie.clone(), at, loose: None, waited: Duration::ZERO },
        );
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
            match &mut entry.loose {
                // This link never took it up, as when the bridge is turned away.
                Some((_, left)) => *left = LAST_CHANCE.min(*left),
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

    /// Nothing listens at this address. If it is a proxy's, that says nothing of the router, whose
    /// requests can wait until their deadline.
    pub fn refused(&self, dialled: &str) {
        for entry in self.0.lock().values_mut().filter(|it| *it.at.dialled == *dialled) {
            let Some((_, left)) = &mut entry.loose else { continue };
            *left = match entry.at.is_proxied {
                true => DEADLINE.saturating_sub(entry.waited),
                false => LAST_CHANCE.min(*left),
            };
        }
    }

    /// This address closed a connection, or led to the router `found`. Returns the own
    /// addresses of other routers whose jobs wait for it.
    pub fn answered(&self, dialled: &str, found: Option<Incarnation>) -> Vec<Arc<str>> {
        let mut ties = self.0.lock();
        let missed =
            ties.iter_mut().filter(|it| *it.1.at.dialled == *dialled && Some(*it.0) != found);
        let shorten = |(_, entry): (_, &mut Entry)| {
            let (_, left) = entry.loose.as_mut()?;
            *left = LAST_CHANCE.min(*left);
            Some(entry.at.advertised.clone())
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
        let at =
            Whereabouts { dialled: "balancer".into(), advertised: "own".into(), is_proxied: true };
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
    async fn jobs_wait_until_their_deadline_for_a_proxy_that_is_down() {
        let ((ties, _), began) = (with_a_job(), Instant::now());
        let lapse = tokio::spawn(ties.loosen(ROUTER, RouterId(0)));
        ties.answered("balancer", None);
        while !lapse.is_finished() {
            ties.refused("balancer");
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
        for found in [None, Some(Incarnation(2))] {
            let ((ties, _), began) = (with_a_job(), Instant::now());
            let lapse = ties.loosen(ROUTER, RouterId(0));
            assert!(ties.answered("elsewhere", found).is_empty());
            assert!(ties.answered("balancer", Some(ROUTER)).is_empty());
            assert_eq!(ties.answered("balancer", found), ["own".into()]);
            assert_eq!((lapse.await, began.elapsed()), (Some(RouterId(0)), LAST_CHANCE));
        }
    }
}
