//! The date that a template may print.

use std::time::SystemTime;

use jiff::Timestamp;
use jiff::tz::TimeZone;
use minijinja::{Error, ErrorKind, State};

/// The variable that holds a request's day.
pub(crate) const VARIABLE: &str = "__day";
pub(crate) const FUNCTION: &str = "strftime_now";
const DAY_SECONDS: u64 = 24 * 60 * 60;

/// Days since 1970 in UTC. A template sees the day's start, so all routers render alike all day.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Day(pub u16);

impl Day {
    pub fn today() -> Self {
        Self((SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() / DAY_SECONDS) as u16)
    }
}

pub(crate) fn strftime_now(state: &State, format: &str) -> Result<String, Error> {
    let day = state.lookup(VARIABLE).and_then(|day| day.as_i64()).unwrap_or(0);
    Timestamp::from_second(day * DAY_SECONDS as i64)
        .and_then(|start| jiff::fmt::strtime::format(format, &start.to_zoned(TimeZone::UTC)))
        .map_err(|error| Error::new(ErrorKind::InvalidOperation, error.to_string()))
}
