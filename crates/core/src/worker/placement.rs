pub use crate::store::Placement;
