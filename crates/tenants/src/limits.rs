//! The limits in an entry: the tenant's, each person's, and those of people who have their own.

use std::collections::BTreeMap;

use quillpath_core::quota::{Holder, Measure, Period, Scope};
use quillpath_core::wire::Bounds;
use toml::Spanned;
use toml::de::DeValue;

use crate::file::{Fault, Settings, fault, whole};

pub const EACH_PERSON: &str = "each_person";
pub const PEOPLE: &str = "people";

pub type People = BTreeMap<String, Bounds>;

fn settings() -> impl Iterator<Item = (&'static str, Period, Measure)> {
    let all = Period::ALL.into_iter().flat_map(|period| Measure::ALL.map(|it| (period, it)));
    all.filter_map(|(period, measure)| Some((measure.setting(period)?, period, measure)))
}

pub fn names() -> String {
    Vec::from_iter(settings().map(|it| it.0)).join(", ")
}

/// Says whether `name` is that of a limit.
pub fn read(
    name: &str,
    value: &Spanned<DeValue<'_>>,
    holder: Holder,
    bounds: &mut Bounds,
) -> Result<bool, Fault> {
    let Some((_, period, measure)) = settings().find(|it| it.0 == name) else { return Ok(false) };
    let limit = whole(value.get_ref()).filter(|&limit| limit > 0);
    let wrong = || fault(value, "a limit must be a whole number from 1 to 4294967295");
    bounds.limits_mut(Scope(holder, period)).0[measure as usize] = Some(limit.ok_or_else(wrong)?);
    Ok(true)
}

pub fn read_personal(table: &Spanned<DeValue<'_>>, bounds: &mut Bounds) -> Result<(), Fault> {
    let wrong = || fault(table, "expected a person's limits, as in { requests_per_day = 500 }");
    for (name, value) in table.get_ref().as_table().ok_or_else(wrong)? {
        if !read(name.get_ref(), value, Holder::Person, bounds)? {
            let problem = "unknown setting; a name with a dot needs quotes, and a person has";
            return Err(fault(name, &format!("{problem} {}", names())));
        }
    }
    Ok(())
}

pub fn read_people(table: &Spanned<DeValue<'_>>) -> Result<People, Fault> {
    let wrong = || fault(table, r#"expected people."NAME" = { requests_per_day = 500 }"#);
    let mut people = People::new();
    for (name, limits) in table.get_ref().as_table().ok_or_else(wrong)? {
        read_personal(limits, people.entry(name.get_ref().to_string()).or_default())?;
    }
    Ok(people)
}

impl Settings {
    /// Each of a person's own limits replaces that of `each_person`.
    pub(super) fn bounds_of(&self, person: Option<&str>) -> Bounds {
        let mut bounds = self.bounds.clone();
        let own = person.and_then(|it| self.people.get(it));
        for (scope, limits) in own.into_iter().flat_map(Bounds::limits) {
            for (usual, own) in bounds.limits_mut(scope).0.iter_mut().zip(limits.0) {
                *usual = own.or(*usual);
            }
        }
        bounds
    }
}
