mod edits;
mod faults;
mod lags;
mod lookalike;
mod oracle;
mod races;
mod rivals;
mod upgrade;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use proptest::prelude::*;

use super::*;
use crate::{Namespace, Tenant};

const START: Duration = Duration::from_secs(1_800_000_000);
const READING: Duration = Duration::from_millis(250);

type File = BTreeMap<Arc<str>, Keys>;

/// Its short id is `number`.
fn key(number: u32) -> KeyId {
    KeyId(1 << 63 | u64::from(number))
}

/// `a12 b` has tenant `a` with keys 1 and 2, and tenant `b` with none.
fn file(text: &str) -> File {
    let keys = |digits: &str| digits.bytes().map(|digit| key(digit.into())).collect();
    text.split_whitespace().map(|entry| (entry[..1].into(), keys(&entry[1..]))).collect()
}

/// A router, or a store if it reads no file.
#[derive(Clone, Default)]
struct Node {
    ledger: Ledger,
    roster: Roster,
    file: File,
    clock: Duration,
    /// Stands for how long it has been running.
    weight: u64,
}

impl Node {
    fn new(nonce: u64, clock: Duration) -> Self {
        let mut node = Self { clock, ..Self::default() };
        node.ledger.found(nonce);
        node.roster.move_to(Some(Seat::at(&nonce.to_string())), &mut node.ledger);
        node
    }

    fn listing(text: &str) -> Self {
        let mut node = Self::new(fastrand::u64(..), START);
        node.read(text);
        node
    }

    fn saved(&self) -> Saved {
        serde_json::from_str(&serde_json::to_string(&self.ledger).unwrap()).unwrap()
    }

    fn restart(&mut self, nonce: u64, cluster: ClusterId) {
        self.ledger = self.saved().in_cluster(cluster);
        self.roster = serde_json::from_str(&serde_json::to_string(&self.roster).unwrap()).unwrap();
        self.ledger.found(nonce);
    }

    fn read(&mut self, text: &str) -> Vec<Movement> {
        self.file = file(text);
        self.wait(READING)
    }

    fn wait(&mut self, time: Duration) -> Vec<Movement> {
        self.watch(time).into_iter().map(|it| it.1).collect()
    }

    fn watch(&mut self, time: Duration) -> Vec<(Arc<str>, Movement)> {
        let mut movements = Vec::new();
        for reading in 0..time.div_duration_f32(READING) as u32 {
            self.clock += READING;
            self.weight += 1;
            let file = || self.file.iter().collect();
            movements.extend(match reading {
                0 => self.roster.read(&file(), READING, &mut self.ledger, self.clock),
                _ => self.roster.review(file, READING, &mut self.ledger, self.clock),
            });
            while self.roster.is_behind() {
                let (file, ledger) = (|| self.file.iter().collect(), &mut self.ledger);
                movements.extend(self.roster.review(file, Duration::ZERO, ledger, self.clock));
            }
        }
        movements
    }

    fn review(&mut self) {
        if !self.file.is_empty() {
            let file = || self.file.iter().collect();
            self.roster.review(file, Duration::ZERO, &mut self.ledger, self.clock);
        }
    }

    /// Its file is as before when it next reads it.
    fn hear(&mut self, other: &Ledger) {
        self.hear_only(other);
        self.review();
    }

    fn hear_only(&mut self, other: &Ledger) {
        let news = postcard::to_stdvec(&other.news_for(&self.ledger)).unwrap();
        self.ledger.learn(&postcard::from_bytes(&news).unwrap(), self.weight);
        assert!(other.news_for(&self.ledger).is_empty(), "the news would go round for ever");
        self.roster.is_reading_old = true;
        self.review();
        self.roster.is_reading_old = false;
    }

    fn meet(&mut self, other: &mut Self) {
        self.hear(&other.ledger);
        other.hear(&self.ledger);
    }

    fn serve(&mut self, name: &str) -> Tenant {
        let keys = self.file.get(name).cloned().unwrap_or_default();
        self.roster.follow(name, &mut self.ledger, self.clock);
        let foreseen = self.ledger.tenant(name.into(), &keys);
        self.ledger.enrol(name, &keys, self.clock);
        let tenant = self.ledger.tenant(name.into(), &keys);
        assert!(tenant == foreseen && !self.erases(&tenant));
        assert!(self.ledger.tenants(name).contains(&tenant));
        self.roster.follow(name, &mut self.ledger, self.clock);
        tenant
    }

    fn erases(&self, tenant: &Tenant) -> bool {
        self.ledger.retired().covers(tenant.owner())
    }
}

/// What decides whether two requests share blocks.
fn root(tenant: &Tenant) -> crate::BlockKey {
    Namespace { tenant: tenant.clone(), salt: String::new() }.root(&ModelSpec::light("m"))
}

fn ledgers() -> impl Strategy<Value = Ledger> {
    let steps = prop::collection::vec((0..6, "[ab]", "[123]{1,2}", any::<bool>(), 0..3u64), 0..8);
    (0..3u64, steps).prop_map(|(nonce, steps)| {
        let mut node = Node::new(nonce, START);
        for (step, name, keys, is_light, millis) in steps {
            let spec = if is_light { ModelSpec::light(&name) } else { ModelSpec::full(&name) };
            match (step, Duration::from_millis(millis)) {
                (0, time) => node.ledger.purge(&name, time),
                (1, time) => node.ledger.propose(&spec, time),
                (2, time) => node.ledger.define(&spec, time),
                (3, _) => _ = node.wait(TIME_TO_REMOVE),
                _ => _ = (node.read(&format!("{name}{keys}")), node.serve(&name)),
            }
        }
        Ledger { writer: 0, ..node.ledger }
    })
}

proptest! {
    #[test]
    fn copies_that_trade_news_agree_in_any_order(a in ledgers(), b in ledgers(), c in ledgers()) {
        let hear = |mut ours: Ledger, others: [&Ledger; 2]| {
            others.into_iter().for_each(|other| ours.merge(&other.news_for(&ours)));
            ours
        };
        let merged = hear(a.clone(), [&b, &c]);
        prop_assert_eq!(&merged, &hear(c.clone(), [&b, &a]));
        prop_assert_eq!(&merged, &hear(b.clone(), [&a, &c]));
        prop_assert!([a, b, c].iter().all(|old| old.news_for(&merged).is_empty()));
    }
}
