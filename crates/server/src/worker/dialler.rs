pub use crate::link::Dialler;
