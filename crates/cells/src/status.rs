//! What operators see of cells, and what they can order.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use quillpath_core::wire::{CellLoad, Course, ToCell};
use quillpath_node::clock;
use quillpath_node::ledger::unix_time;
use quillpath_node::link::WRONG_SECRET;
use serde::{Deserialize, Serialize};
use tracing::{info, warn};

use crate::Cells;
use crate::peers::{Peer, misfit};
use crate::policy::helm;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CellState {
    Live,
    Filling,
    Draining,
    Drained,
    /// Its routers answer, but have no workers, or are starting or stopping.
    Down,
    /// It is reached only through another cell.
    Indirect,
    Lost,
    /// It has another secret, or another definition of a model.
    TurnedAway,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CellStatus {
    /// An address of `--cell-peers` stands in, until a router has answered there.
    pub name: Arc<str>,
    pub region: Option<Arc<str>>,
    /// It is the cell of the router that says this.
    pub own: bool,
    pub state: CellState,
    pub routers: Vec<Arc<str>>,
    pub workers: u32,
    pub weight: f32,
    /// The part of its conversations that it takes now, from 0 to 1.
    pub fill: f32,
    pub problem: Option<String>,
    /// It gets requests, although its own health is an outage.
    #[serde(default)]
    pub has_outage: bool,
    /// As its busiest router sees it, with what all of them forward. `None` if none is heard.
    #[serde(default)]
    pub load: Option<CellLoad>,
    /// What the router's own cell still answers once drained, since no other could.
    #[serde(default)]
    pub still_serves: Vec<String>,
}

impl CellStatus {
    /// Whether it is another cell, and answers what the router forwards to it.
    pub fn serves_others(&self) -> bool {
        use CellState::{Draining, Filling, Indirect, Live};
        !self.own && !self.has_outage && matches!(self.state, Live | Filling | Draining | Indirect)
    }

    /// A sentence, if something is wrong.
    pub fn trouble(&self) -> Option<String> {
        let predicate = match self.state {
            CellState::Down if !self.own => "takes no requests",
            CellState::Indirect => "is reached only through another",
            CellState::Lost => "is out of reach",
            CellState::TurnedAway => "is turned away",
            _ if self.has_outage && !self.own => "has an outage, and its own status says why",
            _ => return None,
        };
        let cause = self.problem.as_ref().map_or(String::new(), |it| format!(": {it}"));
        Some(format!("The cell {} {predicate}{cause}.", self.name))
    }
}

fn state_on(course: Option<Course>, takes_requests: bool) -> CellState {
    match course {
        Some(it) if helm::is_draining(&it) && it.fill.value == 0.0 => CellState::Drained,
        Some(it) if takes_requests && helm::is_draining(&it) => CellState::Draining,
        Some(it) if takes_requests && it.fill.value < 1.0 => CellState::Filling,
        _ if takes_requests => CellState::Live,
        _ => CellState::Down,
    }
}

impl Cells {
    /// Every cell that this router knows of, in order of name.
    pub fn status(&self) -> Vec<CellStatus> {
        let (state, now) = (self.state.lock(), clock::now());
        let (view, ledger) = (self.view.read(), self.directory.ledger().get());
        let mut cells = BTreeMap::<_, Vec<(&Arc<str>, &Peer)>>::from([(&self.me.cell, vec![])]);
        cells.extend(ledger.members.cells().map(|cell| (cell, vec![])));
        for (address, peer) in &state.peers.0 {
            if peer.router.as_ref().map_or(address, |it| &it.address) != &self.me.address {
                let name = peer.router.as_ref().map_or(address, |it| &it.cell);
                cells.entry(name).or_default().push((address, peer));
            }
        }
        let describe = |(name, peers): (&Arc<str>, Vec<(&Arc<str>, &Peer)>)| {
            let own = (*name == self.me.cell).then_some(&self.me);
            let live = peers.iter().filter_map(|it| it.1.live());
            let courses = live.clone().filter_map(|it| it.course(now));
            let course = helm::latest(courses.chain(own.and(state.helm.course(now))));
            let course = view.courses.get(name).copied().or(course);
            let site = view.map.sites.iter().find(|it| it.name() == name);
            let odd = live.clone().find_map(|it| misfit(&state.profile.models, &it.profile.models));
            let failures = peers.iter().filter_map(|it| it.1.failure.as_ref());
            let failure = failures.max_by_key(|it| it.contains(WRONG_SECRET));
            let (condition, problem) = match (site, failure) {
                (None, _) if own.is_none() && odd.is_some() => (CellState::TurnedAway, odd),
                _ if own.is_some() || live.clone().next().is_some() => (
                    state_on(
                        course,
                        site.is_some()
                            || own.is_some() && view.other_cells == 0 && state.pulse.takes_requests,
                    ),
                    None,
                ),
                (Some(_), _) => (CellState::Indirect, failure.cloned()),
                (_, Some(it)) if it.contains(WRONG_SECRET) => {
                    (CellState::TurnedAway, failure.cloned())
                }
                _ => (CellState::Lost, failure.cloned()),
            };
            let router = own.or_else(|| peers.iter().find_map(|it| it.1.router.as_ref()));
            let addresses =
                own.map(|it| &it.address).into_iter().chain(peers.iter().map(|it| it.0));
            let pulses = live.map(|it| &it.pulse).chain(own.and(Some(&state.pulse)));
            let loads = pulses.clone().map(|it| &it.load);
            let forwarded_per_s = loads.clone().map(|it| it.forwarded_per_s).sum();
            let load = loads.max_by(|a, b| a.requests_per_s.total_cmp(&b.requests_per_s));
            // A drained cell still gets the requests for a model that no other serves.
            let is_used = site.is_some_and(|it| it.fill > 0.0)
                || load.is_some_and(|it| it.requests_per_s > 0.0);
            let has_outage =
                is_used && pulses.clone().any(|it| it.takes_requests && it.load.has_outage);
            CellStatus {
                name: name.clone(),
                region: router.and_then(|it| it.region.clone()),
                own: own.is_some(),
                state: condition,
                routers: addresses.cloned().collect(),
                workers: pulses.map(|it| it.workers).max().unwrap_or(0),
                weight: site.map_or(0.0, |it| it.weight),
                fill: site.map_or((condition == CellState::Live).into(), |it| it.fill),
                problem,
                has_outage,
                load: load.map(|it| CellLoad { forwarded_per_s, ..it.clone() }),
                still_serves: match own.is_some() && condition == CellState::Drained {
                    true => view.served_only_by(name, &state.names, &state.profile.models),
                    false => Vec::new(),
                },
            }
        };
        cells.into_iter().map(describe).collect()
    }

    pub(crate) fn log_changes(&self) {
        let cells = self.status();
        let states = cells.iter().map(|it| (it.name.clone(), it.state)).collect();
        let before = std::mem::replace(&mut self.state.lock().logged, states);
        for cell in cells {
            // No dial has ended yet.
            let usual = Some(&CellState::Lost).filter(|_| cell.problem.is_none());
            match cell.trouble() {
                _ if before.get(&cell.name).or(usual) == Some(&cell.state) => {}
                Some(trouble) => warn!("{trouble}"),
                None => info!(state = ?cell.state, "the cell {} has changed", cell.name),
            }
        }
    }

    /// Has this cell drain to 0 or fill to 1, in `time` or at the pace of `--cell-ramp-s`.
    pub async fn steer(self: &Arc<Self>, fill: f32, time: Option<Duration>) -> Result<()> {
        let (ledger, cell) = (self.directory.ledger(), &self.me.cell);
        {
            let helm = &mut self.state.lock().helm;
            let date = unix_time().max(Duration::from_millis(helm.edition + 2));
            ledger.change(|it| it.members.order(cell, fill == 0.0, date));
            let (date, _) = ledger.get().members.order_to(cell).unwrap_or_default();
            helm.steer(clock::now(), Duration::from_millis(date), fill, time);
        }
        self.renew_view();
        self.save().await
    }

    /// Puts the cells that this router knows on the ledger's list, and gives up those struck off it.
    pub(crate) fn enrol(&self) {
        let (peers, ledger) = (&mut self.state.lock().peers, self.directory.ledger());
        let is_listed = |cell: &str| ledger.get().members.lists_cell(cell);
        peers.0.retain(|_, peer| {
            let cell = peer.router.as_ref().filter(|_| peer.failure.is_some()).map(|it| &it.cell);
            cell.is_none_or(|it| is_listed(it) != Some(false))
        });
        let known =
            peers.0.values().filter_map(|it| Some((it.router.as_ref()?, it.live().is_some())));
        for (router, is_live) in known.chain([(&self.me, true)]) {
            if is_listed(&router.cell).is_none_or(|is_listed| is_live && !is_listed) {
                ledger.change(|it| it.members.list_cell(&router.cell, unix_time()));
            }
        }
    }

    /// Has every router in reach stop dialling a cell that is gone.
    pub fn forget(&self, cell: &str) -> Result<()> {
        match self.status().iter().find(|it| *it.name == *cell).map(|it| it.state) {
            None => bail!("this router knows no cell named {cell:.128?}"),
            Some(CellState::Lost) => {}
            Some(_) => bail!("that cell still answers: drain it and stop it first"),
        }
        let peers = &mut self.state.lock().peers;
        peers.forget(cell);
        peers.live().for_each(|it| it.link.send(ToCell::Forget(cell.into())));
        Ok(())
    }
}
