//! Puts a routing decision into the request log's terms.

use quillpath_core::wire::Leg;
use quillpath_routing::Route;
use quillpath_trace::Reason;

pub fn of(route: &Route) -> Reason {
    match route.leg {
        Leg::Prefill => Reason::Prefill,
        Leg::Decode => Reason::Decode,
        Leg::Whole if route.expected > route.held.max(route.held_anywhere) => Reason::InFlight,
        Leg::Whole if route.held < route.held_anywhere => Reason::HolderPassedOver,
        Leg::Whole if route.held == 0 => Reason::NoHolder,
        Leg::Whole => Reason::HoldsMost,
    }
}
