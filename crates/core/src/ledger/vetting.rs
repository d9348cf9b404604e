//! Which workers a router may use, and which ones an operator should hear about.
//!
//! A worker is used only if the ledger says that its model's name means what it offers. No stand-in's
//! word defines a name, since routers that are cut off from each other could each meet another first.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use super::Ledger;
use crate::Time;
use crate::model::ModelSpec;
use crate::wire::SecretId;
use crate::wire::Slot;

/// Nodes redial twice a second or more, so by then all that are alive have had their say.
const HEARING: Duration = Duration::from_secs(1);
/// A worker that was turned away, and has not tried again for this long, is gone.
const REFUSAL_LIFE: Duration = Duration::from_secs(3);

/// What a worker says of itself.
#[derive(Clone, Debug)]
pub struct Applicant {
    pub name: Arc<str>,
    pub spec: ModelSpec,
    /// A bridge that moves no blocks has none.
    pub block_secret: Option<SecretId>,
}

/// Something that a router must do, after a review.
#[derive(Debug, PartialEq)]
pub enum Verdict {
    /// Put this definition in the ledger, with a tokeniser if it lacks one.
    Propose(ModelSpec),
    /// The worker's model has been defined otherwise since it joined.
    TurnAway(Slot, String),
    /// A worker has a problem that it did not have before. It has no slot if it was turned away.
    Report { name: Arc<str>, slot: Option<Slot>, problem: String },
}

#[derive(Default)]
pub struct Vetting {
    /// What the stand-ins of each name must offer, until the ledger says.
    expected: Vec<ModelSpec>,
    /// With the time at which each joined.
    linked: BTreeMap<Slot, (Applicant, Time)>,
    /// How many of the stand-ins among them have each block secret.
    secrets: BTreeMap<Option<SecretId>, usize>,
    /// With the time at which each last tried.
    refused: BTreeMap<Arc<str>, (Applicant, Time)>,
    problems: BTreeMap<Arc<str>, String>,
    review_at: Option<Time>,
}

impl Vetting {
    pub fn expect(&mut self, specs: Vec<ModelSpec>) {
        self.expected = specs;
    }

    /// An error turns the worker away with that reason.
    pub fn check(&mut self, worker: &Applicant, ledger: &Ledger, now: Time) -> Result<(), String> {
        self.review_by(now + HEARING);
        let Some(reason) = self.misfit(&worker.spec, ledger) else {
            self.refused.remove(&worker.name);
            return Ok(());
        };
        self.refused.insert(worker.name.clone(), (worker.clone(), now));
        Err(reason)
    }

    pub fn joined(&mut self, slot: Slot, worker: Applicant, now: Time) {
        self.left(slot, now);
        if !worker.spec.is_engine() {
            *self.secrets.entry(worker.block_secret).or_default() += 1;
        }
        self.linked.insert(slot, (worker, now));
    }

    pub fn left(&mut self, slot: Slot, now: Time) {
        if let Some((worker, _)) = self.linked.remove(&slot).filter(|it| !it.0.spec.is_engine()) {
            self.secrets.entry(worker.block_secret).and_modify(|count| *count -= 1);
            self.secrets.retain(|_, count| *count > 0);
        }
        self.review_by(now + HEARING);
    }

    /// Call it with the present time when the ledger has changed.
    pub fn review_by(&mut self, time: Time) {
        self.review_at = Some(self.review_at.map_or(time, |due| due.min(time)));
    }

    /// What is wrong with each worker, by name, as of the last review.
    pub fn problems(&self) -> &BTreeMap<Arc<str>, String> {
        &self.problems
    }

    /// The stand-in workers whose block secret is not their model's most common one. They would take
    /// the others' stored blocks for damaged, and write over them.
    pub fn outvoted(&self) -> BTreeSet<Slot> {
        if self.secrets.len() < 2 {
            return BTreeSet::new();
        }
        let mut models: BTreeMap<&str, Vec<_>> = BTreeMap::new();
        for (&slot, (worker, _)) in self.linked.iter().filter(|(_, it)| !it.0.spec.is_engine()) {
            models.entry(&worker.spec.name).or_default().push((slot, worker.block_secret));
        }
        let odd = |workers: Vec<(Slot, _)>| {
            minority(workers.iter().map(|it| it.1)).into_iter().map(move |(at, _)| workers[at].0)
        };
        models.into_values().flat_map(odd).collect()
    }

    /// What the worker of this name offers, even if it was turned away.
    pub fn offer_of(&self, name: &str) -> Option<&ModelSpec> {
        let mut workers = self.linked.values().chain(self.refused.values());
        workers.find(|(worker, _)| *worker.name == *name).map(|(worker, _)| &worker.spec)
    }

    /// It costs nothing unless something has changed.
    pub fn review(&mut self, ledger: &Ledger, now: Time) -> Vec<Verdict> {
        if self.review_at.take_if(|due| *due <= now).is_none() {
            return Vec::new();
        }
        self.refused.retain(|_, (_, tried)| now - *tried < REFUSAL_LIFE);
        let mut again = (!self.refused.is_empty()).then_some(now + HEARING);
        let (mut verdicts, mut problems) = (Vec::new(), BTreeMap::new());
        for (worker, _) in self.refused.values() {
            let problem = self.misfit(&worker.spec, ledger);
            problems.extend(problem.map(|problem| (worker.name.clone(), (None, problem))));
        }

        let mut models: BTreeMap<&str, Vec<_>> = BTreeMap::new();
        for (&slot, (worker, joined)) in &self.linked {
            match self.misfit(&worker.spec, ledger) {
                Some(reason) => {
                    problems.insert(worker.name.clone(), (Some(slot), reason.clone()));
                    verdicts.push(Verdict::TurnAway(slot, reason));
                }
                None => models.entry(&worker.spec.name).or_default().push((slot, worker, *joined)),
            }
        }
        for (model, workers) in &models {
            let mut blame = |odd: Vec<(usize, usize)>, problem: &dyn Fn(&ModelSpec, usize) -> _| {
                for (index, others) in odd {
                    let (slot, worker, _) = workers[index];
                    problems
                        .insert(worker.name.clone(), (Some(slot), problem(&worker.spec, others)));
                }
            };
            let (places, secrets): (Vec<_>, Vec<_>) = (workers.iter().enumerate())
                .filter_map(|(index, (_, worker, _))| Some((index, worker.block_secret?)))
                .unzip();
            let odd = minority(secrets.into_iter()).into_iter();
            blame(odd.map(|(at, others)| (places[at], others)).collect(), &|_, others| {
                format!(
                    "its --block-secret-file differs from that of {others} other worker(s), so it \
                     can use none of their blocks"
                )
            });

            if let Some(owner) = ledger.earlier_lister(model) {
                blame((0..workers.len()).map(|index| (index, 0)).collect(), &|_, _| {
                    format!(
                        "`{model}` is already a name of the model `{owner}`, so it gets no request \
                         while that is served. Give it another --model"
                    )
                });
            }

            let rivals = minority(workers.iter().map(|(_, worker, _)| worker.spec.definition()));
            let (_, first, _) = workers[0];
            let heard_by = workers.iter().map(|(.., joined)| *joined + HEARING).min();
            if ledger.definition(model).is_some()
                && (first.spec.is_engine() || ledger.tokenizer(model).is_some())
            {
                continue;
            }
            let is_declared =
                |it: &ModelSpec| ledger.serves(it) || self.expectation(model).is_some();
            if rivals.is_empty() && !first.spec.is_engine() && !is_declared(&first.spec) {
                blame((0..workers.len()).map(|index| (index, 0)).collect(), &|_, _| {
                    format!(
                        "nothing says what `{model}` stands for. Give routers --expect-model \
                         {model}=PROFILE, or run `quillpath redefine --like WORKER`"
                    )
                });
            } else if !rivals.is_empty() {
                blame(rivals, &|spec, others| {
                    format!(
                        "it offers `{model}` as {}, unlike {others} other worker(s), so that model \
                         is not served until they agree",
                        spec.definition()
                    )
                });
            } else if heard_by <= Some(now) {
                verdicts.push(Verdict::Propose(first.spec.clone()));
            } else {
                again = again.into_iter().chain(heard_by).min();
            }
        }

        self.review_at = again;
        let known = std::mem::take(&mut self.problems);
        for (name, (slot, problem)) in problems {
            // Counts change with every worker that joins, and that is no news.
            let gist = |text: &str| text.replace(|c: char| c.is_ascii_digit(), "");
            if known.get(&name).is_none_or(|old| gist(old) != gist(&problem)) {
                verdicts.push(Verdict::Report {
                    name: name.clone(),
                    slot,
                    problem: problem.clone(),
                });
            }
            self.problems.insert(name, problem);
        }
        verdicts
    }

    fn expectation(&self, model: &str) -> Option<&ModelSpec> {
        self.expected.iter().rfind(|it| it.name == model)
    }

    /// Why `spec` cannot be served, if its name stands for something else.
    fn misfit(&self, spec: &ModelSpec, ledger: &Ledger) -> Option<String> {
        let expected = self.expectation(&spec.name).filter(|_| !spec.is_engine());
        let defined = ledger.definition(&spec.name).or(expected.map(ModelSpec::definition))?;
        (defined != spec.definition()).then(|| {
        format!(
            "it offers `{}` as {}, but that name stands for {defined}, which gives other answers. \
             Correct the worker, or run `quillpath redefine`",
            spec.name,
            spec.definition()
        )
    })
    }
}

/// The places of the values that are not the one most common, each with how many others differ
/// from it. In a tie nobody is right.
fn minority<T: Ord + Copy>(values: impl Iterator<Item = T> + Clone) -> Vec<(usize, usize)> {
    let mut counts = BTreeMap::<T, usize>::new();
    values.clone().for_each(|value| *counts.entry(value).or_default() += 1);
    let total: usize = counts.values().sum();
    let most = counts.values().max();
    let mut leaders = counts.iter().filter(|(_, count)| Some(*count) == most);
    let winner = leaders.next().filter(|_| leaders.next().is_none()).map(|(value, _)| *value);
    let odd = values.enumerate().filter(|(_, value)| Some(*value) != winner);
    odd.map(|(index, value)| (index, total - counts[&value])).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Default)]
    struct Router {
        vetting: Vetting,
        ledger: Ledger,
        now: Time,
        turned_away: Vec<Slot>,
    }

    impl Router {
        fn arrive(&mut self, number: u32, spec: &ModelSpec, secret: u32) -> Result<(), String> {
            let (name, spec) = (format!("w{number}").into(), spec.clone());
            let worker = Applicant { name, spec, block_secret: Some(SecretId(secret)) };
            self.vetting.check(&worker, &self.ledger, self.now)?;
            self.vetting.joined(Slot(number), worker, self.now);
            Ok(())
        }

        fn wait(&mut self, millis: u64) {
            for _ in 0..millis / 50 {
                self.now += Duration::from_millis(50);
                for verdict in self.vetting.review(&self.ledger, self.now) {
                    match verdict {
                        Verdict::Propose(spec) => self.ledger.propose(&spec, Duration::ZERO),
                        Verdict::TurnAway(slot, _) => self.turned_away.push(slot),
                        Verdict::Report { .. } => {}
                    }
                }
            }
        }

        fn blamed(&self) -> Vec<&str> {
            self.vetting.problems().keys().map(|name| &**name).collect()
        }
    }

    #[test]
    fn a_new_name_is_not_served_while_an_engine_and_a_stand_in_offer_it_in_whatever_order() {
        let (engine, full) = (ModelSpec::engine("m"), ModelSpec::full("m"));
        for odd in 0..3 {
            let mut router = Router::default();
            for number in 0..3 {
                router.arrive(number, if number == odd { &full } else { &engine }, 0).unwrap();
                router.wait(300);
            }
            router.wait(5000);
            assert!(router.ledger.is_empty());
            assert_eq!(router.blamed(), [format!("w{odd}")]);
            router.vetting.left(Slot(odd), router.now);
            router.wait(1000);
            assert!(router.ledger.serves(&engine) && router.blamed().is_empty());
        }
    }

    #[test]
    fn a_defined_name_holds_against_any_number_of_workers_until_it_is_redefined() {
        let (light, full) = (ModelSpec::light("m"), ModelSpec::full("m"));
        let mut router = Router::default();
        router.vetting.expect(vec![light.clone()]);
        router.arrive(0, &light, 0).unwrap();
        router.wait(1000);
        assert!((1..4).all(|number| router.arrive(number, &full, 0).is_err()));
        router.wait(1000);
        assert_eq!(router.blamed(), ["w1", "w2", "w3"]);

        router.ledger.define(router.vetting.offer_of("w1").unwrap(), Duration::ZERO);
        router.vetting.review_by(router.now);
        router.wait(50);
        assert_eq!(router.turned_away, [Slot(0)]);
        assert!(router.arrive(1, &full, 0).is_ok());
        assert_eq!(router.blamed(), ["w0"]);
    }

    #[test]
    fn no_stand_ins_word_defines_a_name() {
        let (mut router, light) = (Router::default(), ModelSpec::light("m"));
        router.arrive(0, &light, 0).unwrap();
        router.arrive(1, &ModelSpec::engine("e"), 0).unwrap();
        (0..2).for_each(|_| {
            router.vetting.review_by(router.now);
            router.wait(2000);
        });
        assert!(router.ledger.serves(&ModelSpec::engine("e")) && !router.ledger.serves(&light));
        assert_eq!(router.blamed(), ["w0"]);
        router.ledger.define(&light, Duration::ZERO);
        router.vetting.review_by(router.now);
        router.wait(50);
        assert!(router.ledger.serves(&light) && router.blamed().is_empty());
    }

    #[test]
    fn only_what_is_expected_defines_a_name() {
        let (mut router, light) = (Router::default(), ModelSpec::light("m"));
        router.vetting.expect(vec![light.clone()]);
        assert!(router.arrive(0, &ModelSpec::full("m"), 0).is_err());
        router.wait(2000);
        assert!(router.ledger.is_empty() && router.blamed() == ["w0"]);
        router.arrive(1, &light, 0).unwrap();
        router.wait(1000);
        assert!(router.ledger.serves(&light));
    }

    #[test]
    fn a_worker_with_another_block_secret_is_used_and_named() {
        let (mut router, spec) = (Router::default(), ModelSpec::light("m"));
        router.vetting.expect(vec![spec.clone()]);
        for (number, secret, blamed) in [(0, 7, &[][..]), (1, 8, &["w0", "w1"]), (2, 8, &["w0"])] {
            router.arrive(number, &spec, secret).unwrap();
            router.wait(1000);
            assert_eq!(router.blamed(), blamed);
        }
        assert!(router.ledger.serves(&spec));
    }
}
