//! What one router has seen in its tenants file, and when it takes a tenant for removed.
//!
//! A file that is being rewritten may parse and yet lack tenants, and a removal cannot be undone.
//! So a tenant that vanishes is only in doubt. Its requests end after a short absence, which costs
//! it a retry. It is removed after a longer one, or once its name has other keys.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Keys, Ledger};

/// How often a router reads its file. An absence is counted in good readings rather than in time,
/// because a bad file or a paused router is no evidence.
pub const READING_INTERVAL: Duration = Duration::from_millis(250);
pub const READINGS_TO_END_REQUESTS: u32 = 10;
pub const READINGS_TO_REMOVE: u32 = 30;

/// A router keeps it on disk, to notice what changed while it was down.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Roster {
    names: BTreeMap<Arc<str>, Sighting>,
    #[serde(skip)]
    readings: u64,
}

/// The keys are the last that the tenant had, so an empty list does not replace them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged)]
enum Sighting {
    Listed(Keys),
    Missing {
        keys: Keys,
        /// The first reading that lacked it.
        #[serde(skip)]
        since: u64,
        #[serde(skip)]
        readings: u32,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Movement {
    Added,
    Rotated,
    Vanished,
    /// Its requests must end.
    Overdue,
    Returned,
    Removed,
}

impl Roster {
    /// If not, a reading of an unchanged file has no effect.
    pub fn has_missing(&self) -> bool {
        self.names.values().any(|sighting| matches!(sighting, Sighting::Missing { .. }))
    }

    /// Takes in one good reading of `router`'s file, and tells the ledger what follows from it.
    pub fn read(
        &mut self,
        router: &str,
        file: &BTreeMap<&Arc<str>, &Keys>,
        ledger: &mut Ledger,
        unix_time: Duration,
    ) -> Vec<(Arc<str>, Movement)> {
        self.readings += 1;
        let (reading, refilled_from) = (self.readings, self.refilled_from(file));
        let mut movements = Vec::new();
        self.names.retain(|name, sighting| {
            let listed = file.get(name).copied();
            let movement = match (&mut *sighting, listed) {
                (Sighting::Listed(keys), Some(new)) if new == keys || new.is_empty() => {
                    return true;
                }
                (Sighting::Listed(keys), Some(new)) => {
                    match ledger.tenants.get_mut(name) {
                        Some(tenure) if keys.is_empty() => tenure.reappear(router, new, unix_time),
                        Some(tenure) => tenure.rotate(keys, new),
                        None => {}
                    }
                    *keys = new.clone();
                    Movement::Rotated
                }
                (Sighting::Listed(keys), None) => {
                    ledger.tenure(name).doubt(router, keys, unix_time);
                    *sighting =
                        Sighting::Missing { keys: keys.clone(), since: reading, readings: 1 };
                    Movement::Vanished
                }
                (Sighting::Missing { .. }, _) if ledger.tenure(name).is_removed() => {
                    Movement::Removed
                }
                (Sighting::Missing { keys, .. }, Some(new)) if !new.is_disjoint(keys) => {
                    ledger.tenure(name).reappear(router, keys, unix_time);
                    ledger.tenure(name).rotate(keys, new);
                    *sighting = Sighting::Listed(new.clone());
                    Movement::Returned
                }
                (Sighting::Missing { keys, since, readings }, _) => {
                    // Again, since a router that had not heard may have begun a later absence.
                    ledger.tenure(name).doubt(router, keys, unix_time);
                    if refilled_from.is_some_and(|from| from <= *since) {
                        *readings = 0;
                    }
                    *readings += u32::from(listed.is_none());
                    match (listed, *readings) {
                        (Some(new), _) if new.is_empty() => return true,
                        (Some(_), _) | (None, READINGS_TO_REMOVE..) => {
                            ledger.tenure(name).remove();
                            Movement::Removed
                        }
                        (None, READINGS_TO_END_REQUESTS) => Movement::Overdue,
                        (None, _) => return true,
                    }
                }
            };
            movements.push((name.clone(), movement));
            movement != Movement::Removed
        });
        for (&name, &keys) in file {
            if !self.names.contains_key(name) {
                if let Some(tenure) = ledger.tenants.get_mut(name) {
                    tenure.reappear(router, keys, unix_time);
                }
                self.names.insert(name.clone(), Sighting::Listed(keys.clone()));
                movements.push((name.clone(), Movement::Added));
            }
        }
        movements
    }

    /// The earliest reading that lost a tenant which `file` has again. The file is then still being
    /// written, so the count starts afresh for those that vanished with it or later. Those that
    /// vanished before are not held up, or repeated rewrites could put off a removal for ever.
    fn refilled_from(&self, file: &BTreeMap<&Arc<str>, &Keys>) -> Option<u64> {
        let has_keys = |name| file.get(name).is_some_and(|keys| !keys.is_empty());
        let returned = self.names.iter().filter_map(|(name, sighting)| match sighting {
            Sighting::Missing { since, .. } if has_keys(name) => Some(*since),
            _ => None,
        });
        returned.min()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::Tenant;
    use crate::ledger::KeyId;

    /// Routers that hear of each other's changes at once.
    #[derive(Default)]
    struct Cluster {
        ledger: Ledger,
        rosters: [Roster; 2],
        now: Duration,
    }

    fn keys(digits: &str) -> Keys {
        digits.bytes().map(|digit| KeyId(digit.into())).collect()
    }

    impl Cluster {
        fn listing(file: &str) -> Self {
            let mut cluster = Self::default();
            (0..2).for_each(|router| cluster.read(router, file, 1));
            cluster
        }

        /// `a12 b` has tenant `a` with keys 1 and 2, and tenant `b` with none.
        fn read(&mut self, router: usize, file: &str, times: u32) {
            let entries = file.split_whitespace().map(|it| (it[..1].into(), keys(&it[1..])));
            let file: Vec<(Arc<str>, Keys)> = entries.collect();
            let file = file.iter().map(|(name, keys)| (name, keys)).collect();
            for _ in 0..times {
                self.now += Duration::from_secs(1);
                self.rosters[router].read(&router.to_string(), &file, &mut self.ledger, self.now);
            }
        }

        fn restart(&mut self, router: usize) {
            let saved = serde_json::to_string(&self.rosters[router]).unwrap();
            self.rosters[router] = serde_json::from_str(&saved).unwrap();
        }

        fn tenant(&self, entry: &str) -> Tenant {
            self.ledger.tenant(entry[..1].into(), &keys(&entry[1..]))
        }

        fn is_untouched(&self, entry: &str) -> bool {
            let first = Tenant::new(&entry[..1]);
            self.tenant(entry) == first && !self.ledger.is_retired(&first)
        }
    }

    const ALMOST: u32 = READINGS_TO_REMOVE - 1;

    #[test]
    fn a_rewrite_deletes_nothing_for_as_long_as_it_goes_on_filling_the_file() {
        let mut cluster = Cluster::listing("a1 b2 c3 d4");
        for file in ["a1", "a1 b2", "a1 b2 c38"] {
            cluster.read(0, file, ALMOST);
        }
        cluster.restart(0);
        cluster.read(0, "a1 b2 c38 d", 3 * ALMOST);
        cluster.read(0, "a1 b2 c38 d4", 3 * ALMOST);
        assert!(["a1", "b2", "c8", "d4", "d9"].iter().all(|it| cluster.is_untouched(it)));
        assert!(!cluster.ledger.has_retirements());
    }

    #[test]
    fn other_edits_and_rewrites_do_not_put_off_a_removal() {
        let mut cluster = Cluster::listing("a1 b2 c3");
        let files = ["a1 b2", "a1", "a1 b2 d4", "a1 b2 e5"].into_iter().cycle();
        for file in files.take(READINGS_TO_REMOVE as usize) {
            assert!(cluster.is_untouched("c3"));
            cluster.read(0, file, 1);
        }
        assert!(cluster.ledger.is_retired(&Tenant::new("c")) && cluster.is_untouched("b2"));
    }

    #[test]
    fn a_newcomer_inherits_nothing_however_soon_it_comes_and_whichever_router_sees_it() {
        for (router, files) in [(0, &["a2"][..]), (0, &["a", "a2"]), (1, &["a2", "", "a2"])] {
            let mut cluster = Cluster::listing("a1");
            cluster.read(0, "", 1);
            cluster.restart(0);
            for file in files {
                cluster.read(router, file, 1);
                assert!(![Tenant::new("a"), cluster.tenant("a1")].contains(&cluster.tenant("a2")));
            }
            assert!(cluster.ledger.is_retired(&Tenant::new("a")));
        }
    }

    #[test]
    fn a_rewrite_at_a_router_that_lags_does_not_undo_a_removal() {
        let mut cluster = Cluster::listing("a1");
        cluster.read(0, "", 1);
        cluster.read(1, "", 1);
        cluster.read(1, "a1", 1);
        cluster.read(0, "", ALMOST);
        assert!(cluster.ledger.is_retired(&Tenant::new("a")));
        cluster.restart(1);
        cluster.read(1, "a1", 1);
        cluster.read(1, "a2", 1);
        assert_ne!(cluster.tenant("a1"), cluster.tenant("a2"));
    }

    #[test]
    fn a_return_at_a_router_that_lags_does_not_make_the_newcomer_a_rotation() {
        // How far the router with the current file has got when the other sees the return.
        for ahead in [&[][..], &[""; READINGS_TO_REMOVE as usize], &["a2"], &["a2", "", "a2"]] {
            let mut cluster = Cluster::listing("a1");
            cluster.read(0, "", 1);
            ahead.iter().for_each(|file| cluster.read(0, file, 1));
            cluster.restart(0);
            cluster.read(1, "", 1);
            cluster.read(1, "a1", 1);
            let old_holder = [Tenant::new("a"), cluster.tenant("a1")];
            for router in [1, 0] {
                cluster.read(router, "a2", 1);
                let newcomer = cluster.tenant("a2");
                assert!(!old_holder.contains(&newcomer) && newcomer != cluster.tenant("a1"));
            }
        }
    }

    #[test]
    fn a_rotation_keeps_the_cache_once_every_router_has_seen_the_return() {
        for readings in [1, READINGS_TO_REMOVE] {
            let mut cluster = Cluster::listing("a1");
            (0..2).for_each(|router| cluster.read(router, "", readings));
            (0..2).for_each(|router| cluster.read(router, "a1", 1));
            let put_back = cluster.tenant("a1");
            (0..2).for_each(|router| cluster.read(router, "a2", 1));
            assert!(cluster.tenant("a2") == put_back && !cluster.ledger.is_retired(&put_back));
        }
    }

    #[test]
    fn former_holders_of_a_name_share_nothing() {
        let mut cluster = Cluster::listing("a1");
        for file in ["", "a2", "", "a3", "", "a4"] {
            cluster.read(0, file, 1);
        }
        let holders = ["a1", "a2", "a3", "a4"].map(|entry| cluster.tenant(entry));
        assert_eq!(BTreeSet::from_iter(holders.iter().map(Tenant::generation)).len(), 4);
        assert!(holders.iter().all(|holder| cluster.ledger.tenants("a").contains(holder)));
        cluster.ledger.purge("a", Duration::ZERO);
        assert!(holders.iter().all(|holder| cluster.ledger.is_retired(holder)));
    }

    #[test]
    fn routers_that_see_one_removal_count_it_once() {
        let mut cluster = Cluster::listing("a1");
        cluster.read(0, "", 1);
        cluster.read(1, "", 1);
        cluster.read(0, "a2", 1);
        let newcomer = cluster.tenant("a2");
        cluster.read(1, "", 3 * ALMOST);
        assert_eq!(cluster.tenant("a2"), newcomer);
    }

    #[test]
    fn a_tenant_that_was_put_back_keeps_its_cache_through_any_rotation() {
        for files in [&["a12", "a2"][..], &["a2"], &["a", "a3", "a2"], &["", "a13", "a2"]] {
            let mut cluster = Cluster::listing("a1");
            cluster.read(0, "", READINGS_TO_REMOVE);
            cluster.read(0, "a1", 1);
            let put_back = cluster.tenant("a1");
            files.iter().for_each(|file| cluster.read(0, file, 1));
            assert!(cluster.tenant("a2") == put_back && !cluster.ledger.is_retired(&put_back));
        }
    }

    #[test]
    fn a_purge_does_not_wait_and_keeps_the_old_keys_from_the_newcomer() {
        let mut cluster = Cluster::listing("a1");
        cluster.read(0, "", 1);
        cluster.ledger.purge("a", cluster.now);
        assert!(cluster.ledger.is_retired(&Tenant::new("a")));
        assert_ne!(cluster.tenant("a1"), cluster.tenant("a2"));
    }

    #[test]
    fn files_without_absences_open_whole() {
        let ledger =
            r#"{"tenants":{"a":{"generation":8,"removed_keys":[49],"purged":true}},"models":{}}"#;
        let mut cluster =
            Cluster { ledger: serde_json::from_str(ledger).unwrap(), ..Cluster::default() };
        cluster.rosters[0] = serde_json::from_str(r#"{"a":[50,49],"b":[51]}"#).unwrap();
        assert_eq!(["a1", "a3"].map(|it| cluster.tenant(it).generation().0), [9, 8]);
        cluster.read(0, "a2", READINGS_TO_REMOVE);
        assert_eq!(cluster.tenant("a2").generation().0, 9);
        assert!(
            cluster.ledger.is_retired(&Tenant::new("b")) && cluster.ledger.retired().has_purge()
        );
    }
}
