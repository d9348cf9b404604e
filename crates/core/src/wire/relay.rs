//! How a large fleet's workers report to all routers through one of them.
//!
//! A load and reports travel as frames, which the relay does not decode. So it loses nothing that is
//! newer than its own release.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::Incarnation;
use crate::Time;

/// What a router sends each relay, several times a second.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Reading {
    /// Of its clock, for workers to echo.
    pub time: Time,
    /// The workers that it now wants, or no longer wants, to hear through this relay.
    pub changes: Vec<(Incarnation, bool)>,
}

/// One report of a worker, for all the routers that its relay has named.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Bundle {
    pub load: Bytes,
    pub parts: Vec<Part>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Part {
    pub router: Incarnation,
    pub has_load: bool,
    /// A reading that has reached the worker. It shows that the relay passes, and gives no credit.
    pub passed: Option<Time>,
    pub reports: Bytes,
}

/// A [`Part`] on its way from the relay to its router.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Parcel {
    pub node: Incarnation,
    pub load: Bytes,
    pub passed: Option<Time>,
    pub reports: Bytes,
}
