//! The versions of a model's weights, as operators and testers see them.

use std::collections::BTreeMap;

use super::{Needs, Reach, Served, Wish, lots};
use crate::Namespace;

impl Served {
    /// Each with its percentage of the sessions, unless it is among those that take the rest.
    pub fn versions(&self) -> BTreeMap<&str, Option<u8>> {
        let all = self.workers.iter();
        let named = all.clone().filter_map(|(it, _)| Some((it.weights.as_deref()?, None)));
        let shares =
            all.filter_map(|(it, reach)| Some((it.share.as_ref()?, *reach > Reach::Closed)));
        let percents = lots::percentages(shares).into_iter();
        let mut versions = BTreeMap::from_iter(named);
        versions.extend(percents.map(|(name, percent)| (name, Some(percent as u8))));
        versions
    }

    /// As [`needs`](Self::needs), for a request that only this `version` may answer, whatever its
    /// share. The error has the versions that its tenant could have asked for.
    pub fn needs_of_version(
        &self,
        version: &str,
        wish: Wish,
        namespace: &Namespace,
    ) -> Result<Needs, Vec<&str>> {
        let serves = |name: &&str| {
            self.workers_for(&namespace.tenant).any(|(it, _)| it.weights.as_deref() == Some(name))
        };
        match serves(&version) {
            true => Ok(self.needs_within(Some(version.into()), wish, namespace)),
            false => Err(self.versions().into_keys().filter(serves).collect()),
        }
    }
}
