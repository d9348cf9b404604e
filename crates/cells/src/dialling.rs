//! Keeps a link to one other router, and reads what comes back on it.

use std::sync::Arc;

use anyhow::{Result, bail};
use quillpath_core::Time;
use quillpath_core::wire::{FromCell, FromRouter, ToCell, ToRouter};
use quillpath_node::clock;
use quillpath_node::link::{Receiver, STALL_LIMIT};
use tokio::time::{sleep, timeout};

use crate::link::Link;
use crate::peers::Contact;
use crate::policy::helm;
use crate::{Cells, TICK};

impl Cells {
    /// Ends once the address is no longer a peer's.
    pub(crate) async fn keep_dialling(self: Arc<Self>, address: Arc<str>) {
        loop {
            let began = clock::now();
            let outcome = self.dial(&address).await;
            {
                let mut state = self.state.lock();
                let Some(peer) = state.peers.0.get_mut(&address) else {
                    state.dialled.remove(&address);
                    return;
                };
                peer.contact = None;
                if let Err(error) = outcome {
                    (peer.failure, peer.checked_at) = (Some(format!("{error:#}")), Some(began));
                }
            }
            self.changed.notify_one();
            sleep(TICK).await;
        }
    }

    async fn dial(self: &Arc<Self>, address: &Arc<str>) -> Result<()> {
        self.network.expect_abroad(address);
        let (sender, mut receiver) = self.network.dial(address).await?;
        let ledger = self.directory.ledger();
        let hello = ToCell::Hello(self.me.clone(), ledger.get().outline().into());
        sender.send(&ToRouter::Cell(hello))?;
        let (cell, outline) = match timeout(STALL_LIMIT, receiver.recv()).await {
            Ok(Some(FromRouter::Cell(FromCell::Welcome(cell, outline)))) => (cell, outline),
            Ok(Some(FromRouter::Cell(FromCell::TurnedAway(reason)))) => {
                self.directory.hear_refusal(&reason);
                bail!(reason)
            }
            _ => bail!(
                "{address} did not answer: is it the --listen address of a router with --cell?"
            ),
        };
        self.directory.check_cell(&cell, receiver.peer().foreign)?;
        let link = Link::new(sender, ledger, &outline);
        link.send(ToCell::Hot(self.heat.lock().all(clock::now())));
        let minutes = self.directory.quotas.replicas().into_iter();
        link.sender.send_parts(minutes.map(|it| ToRouter::Cell(ToCell::Minute(it))));
        link.probe(clock::now());
        self.state.lock().dialled.insert(address.clone(), Some(link.clone()));
        self.read(address, &link, receiver).await;
        link.close();
        tokio::spawn(link.hand_over(self.clone()));
        Ok(())
    }

    async fn read(&self, address: &str, link: &Arc<Link>, mut receiver: Receiver<FromRouter>) {
        let mut profile = None;
        while let Some(FromRouter::Cell(message)) = receiver.recv().await {
            match (message, &profile) {
                (FromCell::Reply(id, part), _) => link.deliver(id, part),
                (FromCell::Ledger(part), _) => {
                    let ledger = self.directory.ledger();
                    ledger.merge(&part.applied_to(&ledger.get()));
                }
                (FromCell::Usage(answered, usage), _) => {
                    self.hear_usage(&usage);
                    link.acknowledged.send_modify(|it| *it = answered.unwrap_or(0).max(*it));
                }
                (FromCell::Minute(replica), _) => {
                    self.directory.quotas.with_usage(|it, _| it.take_in(clock::now(), replica))
                }
                (FromCell::Profile(new), old) => {
                    // It may have restarted.
                    if old.is_none() && new.router.cell == self.me.cell {
                        let spilled = self.places.lock().spilled();
                        spilled.into_iter().for_each(|it| link.send(ToCell::Spilled(it.0, it.1)));
                    }
                    // Its ledger has come before this.
                    if old.is_none() && new.router.cell != self.me.cell {
                        self.directory.hear_welcome();
                    }
                    let peers = &mut self.state.lock().peers;
                    new.reaches.iter().for_each(|router| peers.learn(clock::now(), router));
                    link.router.get_or_init(|| new.router.clone());
                    profile = Some(new);
                }
                (FromCell::Pulse(probed, mut pulse), Some(profile)) => {
                    pulse.course.take_if(|it| !helm::is_plausible(it));
                    pulse.passes_to.retain(|it| helm::is_plausible(&it.1));
                    let (link, profile, heard_at) = (link.clone(), profile.clone(), clock::now());
                    link.answered(heard_at - probed);
                    let lost = profile.models.iter().filter(|it| it.served_as.is_empty());
                    let lost = Vec::from_iter(lost.map(|it| Some(&it.name)));
                    if pulse.workers == 0 || !lost.is_empty() {
                        let mut doubted = link.models();
                        doubted.retain(|model| {
                            (pulse.workers == 0 || lost.contains(&model.as_ref()))
                                && !self.hands_back(&profile.models, model.as_deref())
                        });
                        link.doubt(|model| doubted.contains(&model.cloned()));
                    }
                    self.note(address, probed, Contact { link, profile, pulse: *pulse, heard_at });
                }
                (FromCell::Welcome(..) | FromCell::TurnedAway(_) | FromCell::Pulse(..), _) => {
                    return;
                }
            }
        }
    }

    fn note(&self, address: &str, probed: Time, contact: Contact) {
        let (peers, now) = (&mut self.state.lock().peers, contact.heard_at);
        let Some(peer) = peers.0.get_mut(address) else {
            // Another address leads to the same router.
            if contact.link.open_calls() == 0 {
                contact.link.close();
            }
            return;
        };
        let router = contact.profile.router.clone();
        (peer.failure, peer.seen_at, peer.checked_at) = (None, now, Some(probed));
        peer.contact = (router != self.me).then_some(contact);
        // A name may stand for many routers, and the last one that it led to still counts.
        if let Some(earlier) = peer.router.replace(router.clone()).filter(|it| *it != router) {
            peers.learn(now, &earlier);
        }
        self.changed.notify_one();
    }
}
