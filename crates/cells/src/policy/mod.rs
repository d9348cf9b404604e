//! Every decision about cells. Nothing here has a socket or a clock.

pub mod heat;
pub mod helm;
pub mod map;
pub mod opening;
pub mod places;
pub mod shares;
#[cfg(test)]
mod tests;
