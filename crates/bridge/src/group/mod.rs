//! Dividing the engines between the bridges of a `--group`.
//!
//! Bridges hear of each other over their [`links`] to the routers, and each works the [`division`]
//! out for itself. They need not agree: two on one engine use the same salts, and the ledger says
//! whose an engine is that ignores those.

mod division;
mod links;
mod lookout;

use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use quillpath_core::ledger::Users;
use quillpath_core::offer::EngineKind;
use quillpath_core::wire::{Past, Tending};
use quillpath_engine::SaltCheck;
use quillpath_node::link::Network;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use self::division::{Division, Reports};
use self::links::Links;
use self::lookout::Lookout;
use super::Args;
use super::crew::Crew;
use super::post::Post;
use super::sources::{Duty, Roll, Rolls};
use super::state::Bridge;
use super::timing::ROUND;

/// A bridge that is asked to stop serves for at most so long while the others take over.
const HAND_OVER: Duration = Duration::from_secs(5);
/// Sessions wait so long for the trial of an engine that has been taken over.
const BRIEF_TRIAL: Duration = Duration::from_secs(2);

/// Tells the group that this bridge is about to stop.
#[derive(Clone, Default)]
pub struct Notice {
    given: CancellationToken,
    served: CancellationToken,
}

impl Notice {
    /// Returns once other bridges serve this one's engines, or there are none to do so.
    pub async fn give(&self) {
        self.given.cancel();
        _ = timeout(HAND_OVER, self.served.cancelled()).await;
    }
}

struct Member {
    crew: Arc<Crew>,
    links: Links,
    division: Division,
    lookout: Lookout,
    notice: Notice,
}

/// Turns the engines of the whole group into this bridge's duties, once in each round.
pub fn divide(
    args: &Args,
    group: &str,
    (network, crew): (Network, Arc<Crew>),
    rolls: Rolls,
    notice: Notice,
) -> Rolls {
    let links = Links::new(network.for_routers(), args.holder.routers.clone(), group.into());
    let (division, lookout) = (Division::new(args.holder.name()), Lookout::default());
    let member = Member { crew, links, division, lookout, notice };
    let start = (member, rolls, None);
    let duties = stream::unfold(start, async |(mut member, mut rolls, mut latest)| {
        let roll = next_round(&mut rolls, &mut latest).await;
        Some((roll.map(|it| member.duties(it)), (member, rolls, latest)))
    });
    duties.boxed()
}

/// Waits for a round to pass, and for the first roll. Each engine comes with its digest.
async fn next_round<'a>(
    rolls: &mut Rolls,
    latest: &'a mut Option<(Roll, Vec<u64>)>,
) -> anyhow::Result<&'a (Roll, Vec<u64>)> {
    let mut pause = std::pin::pin!(sleep(ROUND));
    loop {
        tokio::select! {
            Some(roll) = rolls.next() => {
                let roll = roll?;
                let digests = roll.keys().map(|it| it.digest()).collect();
                *latest = Some((roll, digests));
            }
            () = &mut pause, if latest.is_some() => return Ok(latest.as_ref().expect("checked")),
        }
    }
}

impl Member {
    fn duties(&mut self, (roll, digests): &(Roll, Vec<u64>)) -> Roll {
        let Self { crew, links, division, lookout, notice } = self;
        division.is_leaving = notice.given.is_cancelled();
        links.take_heard().into_iter().for_each(|mates| division.hear(mates));
        let posts = crew.posts();
        let own = Reports::from_iter(posts.iter().filter_map(|it| Some((it.digest, it.report()?))));
        division.recall(digests.iter().copied(), &own);
        crew.pasts.lock().clone_from(&division.pasts);
        // Two bridges can have one engine for a while, and either may learn something of it.
        for post in &posts {
            if let Some(&past) = division.pasts.get(&post.digest)
                && own
                    .get(&post.digest)
                    .is_some_and(|(_, own)| past.users.and(own.users) != own.users)
            {
                post.ranks().iter().for_each(|rank| rank.inherit_users(past.users));
            }
        }
        let unreached = posts.iter().filter(|it| it.is_unreached()).map(|it| it.digest);
        links.tell(division.describe(&own, unreached.collect()));
        let engines = roll.keys().zip(digests.iter().copied());
        division.sight(lookout.watch(engines.filter(|it| division.is_neglected(it.1))));
        let duties = roll.iter().zip(digests).map(|((target, &duty), &digest)| {
            (target.clone(), if division.is_own(digest, &own) { duty } else { Duty::Yield })
        });
        let duties = Roll::from_iter(duties);
        if division.is_leaving && duties.values().all(|&it| it == Duty::Yield) {
            notice.served.cancel();
        }
        duties
    }
}

impl Post {
    fn is_unreached(&self) -> bool {
        self.ranks().iter().map(|rank| *rank.is_up.borrow()).max() == Some(false)
    }

    /// It is none until the engine has joined.
    fn report(&self) -> Option<(Tending, Past)> {
        let (ranks, is_serving) = (self.ranks(), self.is_serving());
        let pasts = ranks.iter().map(|rank| {
            let state = rank.state.lock();
            let lets_hits_pass = state.queue.passing().or(state.inherited_passing);
            let (era, seats) = (state.mirror.drawn_era(), state.queue.known_seats());
            // Any other engine tells them, so nothing would correct an old number.
            let seats = seats.filter(|_| state.facts.listing.kind == EngineKind::Vllm);
            Past { era, lets_hits_pass, seats, users: state.facts.isolation.passed() }
        });
        let past = pasts.reduce(Past::and)?;
        Some((if is_serving { Tending::Serving } else { Tending::Joined }, past))
    }
}

impl Bridge {
    /// Goes on from where another bridge was. Call it before the rank starts.
    pub(super) fn succeed(&self, past: Past) {
        self.state.lock().mirror.succeed(past.era);
        self.state.lock().inherited_passing = past.lets_hits_pass;
        self.state.lock().keeps_sessions_until = quillpath_node::clock::now() + BRIEF_TRIAL;
        self.state.lock().set_seats(past.seats);
        if past.users == Users::Several {
            let drain = Duration::from_secs(self.args.drain_s.into());
            self.state.lock().queue.inherit_shared(quillpath_node::clock::now(), drain);
        }
        self.inherit_users(past.users);
    }

    fn inherit_users(&self, users: Users) {
        self.change(|state| {
            state.facts.isolation.add_users(users);
            // As if it had passed here: a trial that proves nothing must not turn its tenants away.
            state.is_retried |= state.facts.isolation.is_shared()
                && state.facts.isolation.check() == SaltCheck::Pending;
        });
        self.renew_record();
    }
}
