//! Sums up what this router sees and hears, for other routers and for its own requests.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use quillpath_core::ledger::Membership;
use quillpath_core::names::{Access, Names};
use quillpath_core::wire::{CellModel, CellProfile, CellRouter, Course, Incarnation, Pulse};
use quillpath_core::{DEADLINE, Time};
use quillpath_node::{clock, cores};
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::abroad::Models;
use crate::link::Link;
use crate::peers::{Contact, Peer, Peers, misfit};
use crate::policy::helm::{self, Helm, Sight};
use crate::policy::map::{Map, Site};
use crate::{CellArgs, CellState, Cells, SILENCE, SoundBridge, Survey, TICK};

/// The least time between two renewals of the view.
const VIEW_PAUSE: Duration = Duration::from_millis(20);
/// How long a router that starts or wakes waits for routers that neither answer nor refuse.
const INFORMING_TIME: Duration = Duration::from_millis(2500);
/// How long it awaits a name that only another cell served before they both stood still.
const TRIAL_TIME: Duration = DEADLINE;
/// A fleet that has had no request for this long has no conversations worth keeping in place.
const IDLE: Duration = Duration::from_secs(3600);

pub struct State {
    pub peers: Peers,
    /// The addresses that have a task, and its latest link.
    pub dialled: HashMap<Arc<str>, Option<Arc<Link>>>,
    pub helm: Helm,
    pub profile: Arc<CellProfile>,
    /// Those that the profile describes.
    pub names: Arc<Names>,
    pub pulse: Pulse,
    pub sound_bridges: HashMap<Incarnation, SoundBridge>,
    /// What each other cell last said itself. It serves while a third passes requests on.
    pub last_heard: HashMap<Arc<str>, Arc<CellProfile>>,
    pub models: Models,
    /// The cells that were listed when this router began to serve.
    pub first_cells: Option<Vec<Arc<str>>>,
    /// What the log last said of each cell.
    pub logged: HashMap<Arc<str>, CellState>,
    used_at: Option<Time>,
    pub reviewed_at: Time,
    pub awake_since: Time,
    has_stood_still: bool,
    /// Each cell with each model that it serves. A pause, and the waking after it, remove none.
    served: HashSet<(Arc<str>, Arc<str>)>,
    /// Those of the other cells that took requests, as of before any recent pause.
    before_pause: Vec<Arc<CellProfile>>,
    /// When this router started or woke, unless it has been informed since.
    woke_at: Option<Time>,
}

/// What a router keeps in its folder.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Saved {
    /// By the address that is dialled.
    routers: BTreeMap<Arc<str>, CellRouter>,
    drained: Option<Course>,
    #[serde(default)]
    edition: u64,
    #[serde(default)]
    models: Models,
}

#[derive(Default)]
pub struct View {
    pub map: Map,
    pub courses: HashMap<Arc<str>, Course>,
    pub routes: HashMap<Arc<str>, Route>,
    /// Every other cell that has had models, in order.
    pub abroad: Vec<(Arc<str>, Access, Arc<[CellModel]>)>,
    /// A cell was lost before this router came, and nobody has told it of that one's names.
    pub lacks_names: bool,
    /// This router has just woken, and a cell that takes no requests yet may be waking too.
    pub awaits_homes: bool,
    /// It has lately woken, and no cell serves these yet, though one that it hears did before.
    pub awaited_names: HashSet<Arc<str>>,
    /// The links that answer, to this cell's routers and to all others.
    pub siblings: Vec<Arc<Link>>,
    pub foreign: Vec<Arc<Link>>,
    /// How many cells the latter lead to.
    pub other_cells: u32,
    /// Cancelled while this cell has no workers.
    pub doubt: CancellationToken,
    /// The same for each of its models, by the model's own name.
    pub model_doubts: HashMap<Arc<str>, CancellationToken>,
}

impl View {
    /// The cells that are reached only through others.
    pub fn unlinked(&self) -> impl Iterator<Item = &Arc<str>> {
        self.routes.iter().filter(|(_, route)| !route.is_direct).map(|(cell, _)| cell)
    }
}

/// The routers that take a cell's requests. There is at least one.
pub struct Route {
    pub links: Vec<Arc<Link>>,
    /// Otherwise they are of other cells, and pass them on.
    pub is_direct: bool,
}

impl State {
    pub fn new(args: &CellArgs, me: &CellRouter, saved: &Saved) -> Self {
        let (mut peers, now) = (Peers::default(), clock::now());
        for (address, router) in saved.routers.clone() {
            peers.0.insert(address, Peer { router: Some(router), seen_at: now, ..Peer::default() });
        }
        for address in &args.cell_peers {
            peers.0.entry(address.as_str().into()).or_default().is_given = true;
        }
        let mut helm = Helm::new(Duration::from_secs(args.cell_ramp_s.into()));
        helm.edition = saved.edition;
        saved.drained.into_iter().for_each(|course| helm.hear(now, course));
        let profile = CellProfile {
            router: me.clone(),
            models: vec![],
            reaches: vec![],
            stores: vec![],
            absent: vec![],
        }
        .into();
        let (dialled, pulse, last_heard, logged, used_at) = Default::default();
        let (reviewed_at, woke_at) = (now, Some(now));
        Self {
            peers,
            dialled,
            helm,
            profile,
            names: Arc::default(),
            pulse,
            sound_bridges: HashMap::default(),
            last_heard,
            models: saved.models.clone(),
            first_cells: None,
            awake_since: now,
            has_stood_still: false,
            served: HashSet::default(),
            before_pause: Vec::new(),
            logged,
            used_at,
            reviewed_at,
            woke_at,
        }
    }

    /// Whether a cell that is heard is not yet back from this router's pause. Its bridges may have
    /// stood still too, and then show no workers until they have tried their engines again.
    fn is_any_waking(&mut self, view: &View, now: Time) -> bool {
        let served = HashSet::from_iter(view.map.sites.iter().flat_map(|site| {
            let models = site.profile.models.iter().filter(|it| !it.served_as.is_empty());
            models.map(|it| (site.profile.router.cell.clone(), it.name.clone()))
        }));
        if now - self.reviewed_at < SILENCE && now - self.awake_since >= INFORMING_TIME {
            self.served = served;
            return false;
        }
        self.served.extend(served.iter().cloned());
        let others = self.peers.live().map(|it| (it.cell(), &it.pulse));
        self.has_stood_still
            && others.chain([(&self.profile.router.cell, &self.pulse)]).any(|(cell, pulse)| {
                pulse.workers > 0 && !pulse.takes_requests && !view.courses.contains_key(cell)
                    || self.served.difference(&served).any(|it| it.0 == *cell)
            })
    }

    fn awaited_names(&mut self, view: &View, now: Time) -> HashSet<Arc<str>> {
        let profiles = view.map.sites.iter().map(|it| &it.profile);
        let has_just_woken = self.has_stood_still && now - self.awake_since < TRIAL_TIME;
        if now - self.reviewed_at < SILENCE && !has_just_woken {
            let others = profiles.filter(|it| it.router.cell != self.profile.router.cell);
            self.before_pause = others.cloned().collect();
            return HashSet::default();
        }
        let is_heard = |cell| self.peers.live().any(|it| it.cell() == cell);
        let heard = self.before_pause.iter().filter(|it| is_heard(&it.router.cell));
        let served = HashSet::from_iter(profiles.flat_map(|it| served_names(it)));
        heard.flat_map(|it| served_names(it)).filter(|it| !served.contains(it)).cloned().collect()
    }
}

fn served_names(profile: &CellProfile) -> impl Iterator<Item = &Arc<str>> {
    profile.models.iter().flat_map(|it| &it.served_as)
}

/// The token that follows `old`. It is cancelled for as long as something `is_lost`.
fn doubt_after(old: Option<&CancellationToken>, is_lost: bool) -> CancellationToken {
    let doubt = old.filter(|it| !it.is_cancelled()).cloned().unwrap_or_default();
    if is_lost {
        doubt.cancel();
    }
    doubt
}

impl Cells {
    pub(crate) async fn keep_reviewing(self: Arc<Self>, survey: impl Fn() -> Survey) {
        loop {
            self.review(survey(), self.directory.routers());
            self.changed.notify_one();
            self.enrol();
            self.record_lots();
            self.log_changes();
            sleep(TICK).await;
        }
    }

    fn review(&self, survey: Survey, siblings: Vec<Arc<str>>) {
        let stores = self.directory.stores();
        let (state, now) = (&mut *self.state.lock(), clock::now());
        if now - std::mem::replace(&mut state.reviewed_at, now) >= SILENCE {
            (state.woke_at, state.awake_since, state.has_stood_still) = (Some(now), now, true);
        }
        for address in siblings.into_iter().filter(|it| *it != self.me.address) {
            state.peers.learn(now, &CellRouter { address, ..self.me.clone() });
        }
        state.dialled.values().flatten().for_each(|link| link.probe(now));
        if self.was_used.swap(false, Relaxed) {
            state.used_at = Some(now);
        }

        let (models, queues) = survey.models.into_iter().unzip();
        let reaches = state.peers.live().map(|it| it.profile.router.clone()).collect();
        let absent =
            state.models.iter().filter(|it| state.peers.live().all(|live| live.cell() != it.0));
        let absent = absent.map(|(cell, models)| (cell.clone(), models.clone())).collect();
        let profile = CellProfile { router: self.me.clone(), models, reaches, stores, absent };
        if *state.profile != profile {
            state.profile = profile.into();
        }
        (state.names, state.sound_bridges) = (survey.names, survey.sound_bridges);
        let Survey { is_ready, workers, is_warm, .. } = survey;
        let takes_requests = is_ready && workers > 0 && state.woke_at.is_none();
        let is_in_use = state.used_at.is_some_and(|at| now - at < IDLE);
        let view = self.view.read();
        let direct = view.routes.iter().filter(|(_, route)| route.is_direct);
        let passes_to = direct.map(|(cell, _)| (cell.clone(), view.courses[cell])).collect();
        let load = self.gauge.lock().load.clone();
        state.pulse =
            Pulse { takes_requests, workers, is_in_use, course: None, queues, passes_to, load };

        // Of two cells, neither can tell which is the one that is cut off.
        let is_cut_off = view.other_cells == 0 && state.last_heard.len() > 1;
        let siblings = state.peers.live().filter(|it| *it.cell() == self.me.cell);
        let workers = siblings.clone().map(|it| it.pulse.workers).fold(workers, u32::max);
        let mut in_use = state.peers.live().filter(|it| it.pulse.is_in_use);
        let sight = Sight {
            size: self.weight.unwrap_or(workers as f32),
            is_in: takes_requests && !is_cut_off,
            is_fleet_in_use: is_in_use || in_use.clone().next().is_some(),
            are_others_in_use: in_use.any(|it| *it.cell() != self.me.cell),
            is_warm,
        };
        if let Some((date, is_drain)) =
            self.directory.ledger().get().members.order_to(&self.me.cell)
        {
            state.helm.catch_up(now, date, is_drain);
        }
        state.helm.review(now, sight, helm::latest(siblings.filter_map(|it| it.course(now))));
        self.record_heading(state.helm.heading(now));
    }

    /// Release 0.2.0 keeps the orders that it takes only in the course, and so does a cell that
    /// was forgotten.
    fn record_heading(&self, (date, is_drain): (u64, bool)) {
        let (ledger, cell) = (self.directory.ledger(), &self.me.cell);
        if let Some(date) = ledger.get().members.missing_order(cell, date, is_drain) {
            let mut news = Membership::default();
            news.order(cell, is_drain, Duration::from_millis(date));
            ledger.merge(&news.into());
        }
    }

    /// What another router's probe is told.
    pub(crate) fn report(&self) -> (Arc<CellProfile>, Pulse) {
        let state = self.state.lock();
        let mut pulse = Pulse { course: state.helm.course(clock::now()), ..state.pulse.clone() };
        pulse.takes_requests &= self.is_informed();
        if self.guests.is_closed() {
            (pulse.takes_requests, pulse.passes_to) = (false, Vec::new());
        }
        (state.profile.clone(), pulse)
    }

    pub(crate) async fn keep_view(self: Arc<Self>) {
        loop {
            self.changed.notified().await;
            self.renew_view();
            sleep(VIEW_PAUSE).await;
        }
    }

    pub(crate) fn renew_view(self: &Arc<Self>) {
        let (state, now) = (&mut *self.state.lock(), clock::now());
        state.peers.prune(now, &self.me);
        for address in state.peers.0.keys() {
            state.dialled.entry(address.clone()).or_insert_with(|| {
                let runtime = cores::next().unwrap_or_else(Handle::current);
                runtime.spawn(self.clone().keep_dialling(address.clone()));
                None
            });
        }
        let mut view = self.draw(state, now);
        view.map.drop_disputed();
        self.remember(state, &mut view);
        let own = state.helm.course(now).filter(helm::is_draining);
        let are_all_drained = (own.is_some() || !view.courses.is_empty())
            && view.courses.values().all(helm::is_draining);
        let is_any_waking = state.is_any_waking(&view, now);
        view.awaited_names = state.awaited_names(&view, now);
        view.awaits_homes = now - state.awake_since < INFORMING_TIME
            && view.other_cells > 0
            && (are_all_drained || is_any_waking);
        {
            let old = self.view.read();
            view.doubt = doubt_after(Some(&old.doubt), state.pulse.workers == 0);
            for model in &state.profile.models {
                let doubt =
                    doubt_after(old.model_doubts.get(&model.name), model.served_as.is_empty());
                view.model_doubts.insert(model.name.clone(), doubt);
            }
        }
        *self.view.write() = view;

        let checked = |since| state.peers.0.values().all(|it| it.checked_at >= Some(since));
        state.woke_at.take_if(|&mut at| checked(at) || now - at >= INFORMING_TIME);
        let until = if state.woke_at.is_none() { state.reviewed_at + SILENCE } else { Time::ZERO };
        self.informed_until.store(until.as_nanos(), Relaxed);
    }

    fn draw(&self, state: &mut State, now: Time) -> View {
        let (mut view, mut cells) = (View::default(), BTreeMap::<_, Vec<&Contact>>::new());
        for contact in state.peers.live() {
            if *contact.cell() == self.me.cell {
                view.siblings.push(contact.link.clone());
                continue;
            }
            view.foreign.push(contact.link.clone());
            let fits = misfit(&state.profile.models, &contact.profile.models).is_none();
            cells.entry(contact.cell()).or_default().extend(fits.then_some(contact));
        }
        (view.map.region, view.other_cells) = (self.me.region.clone(), cells.len() as u32);
        let mut add = |profile: &Arc<CellProfile>, course: Course, queues, route: Option<Route>| {
            let (weight, fill) = (course.weight.value, course.fill.value);
            view.map.sites.push(Site { profile: profile.clone(), queues, weight, fill });
            view.courses.insert(profile.router.cell.clone(), course);
            view.routes.extend(route.map(|it| (profile.router.cell.clone(), it)));
        };
        if let Some(course) = state.helm.course(now).filter(|_| state.pulse.takes_requests) {
            add(&state.profile, course, state.pulse.queues.clone(), None);
        }
        for (&cell, contacts) in &cells {
            let open = contacts.iter().filter(|it| it.pulse.takes_requests);
            let course = helm::latest(contacts.iter().filter_map(|it| it.course(now)));
            let best = open.clone().max_by_key(|it| (it.pulse.workers, it.heard_at));
            let Some((best, course)) = best.zip(course) else { continue };
            let route = Route { links: open.map(|it| it.link.clone()).collect(), is_direct: true };
            add(&best.profile, course, best.pulse.queues.clone(), Some(route));
            state.last_heard.insert(cell.clone(), best.profile.clone());
        }
        let known = state.peers.0.values().filter_map(|it| Some(&it.router.as_ref()?.cell));
        let known = HashSet::from_iter(known);
        state.last_heard.retain(|cell, _| known.contains(cell));
        for (cell, profile) in state.last_heard.iter().filter(|it| !cells.contains_key(it.0)) {
            let helpers = cells.values().flatten().filter_map(|helper| {
                let (_, course) = helper.pulse.passes_to.iter().find(|it| it.0 == *cell)?;
                Some((helper.link.clone(), *course))
            });
            let (links, courses): (Vec<_>, Vec<_>) = helpers.unzip();
            if let Some(course) = helm::latest(courses.into_iter())
                && misfit(&state.profile.models, &profile.models).is_none()
            {
                add(profile, course, Vec::new(), Some(Route { links, is_direct: false }));
            }
        }
        view
    }

    pub(crate) async fn keep_saved(self: Arc<Self>) {
        loop {
            let failure = self.save().await.inspect_err(|error| tracing::error!("{error:#}"));
            sleep(if failure.is_ok() { TICK } else { Duration::from_secs(60) }).await;
        }
    }

    pub(crate) async fn save(&self) -> anyhow::Result<()> {
        let (file, saved) = &mut *self.file.lock().await;
        let current = {
            let state = self.state.lock();
            let peers = state.peers.0.iter();
            let routers = peers.filter_map(|(at, it)| Some((at.clone(), it.router.clone()?)));
            let drained = state.helm.course(clock::now()).filter(helm::is_draining);
            let drained = drained.map(|it| helm::after(it, Duration::MAX));
            Saved {
                routers: routers.collect(),
                drained,
                edition: state.helm.edition,
                models: state.models.clone(),
            }
        };
        if current != *saved {
            file.save_in_background(current.clone()).await?;
            *saved = current;
        }
        Ok(())
    }
}
