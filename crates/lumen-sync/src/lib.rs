//! Region index and set reconciliation state machine, without I/O, clock or runtime.
//!
//! Each side keeps its records in a [`RegionIndex`]. A [`Round`] on each side exchanges byte
//! messages with the other, and reports the records that the other side lacks.
//! `examples/reconcile.rs` runs a whole round.

mod action;
mod bits;
mod comparison;
mod containment;
mod discovery;
mod error;
mod estimation;
mod handshake;
mod histogram;
mod index;
mod lthash;
mod opening_sketches;
mod policy;
mod region;
mod round;
mod sketch;
mod snapshot;
mod tag;

pub use containment::{Containment, SetSketch, compute_tag, find_tagged_entries};
pub use error::RoundError;
pub use index::{IndexEntry, RegionIndex};
pub use lumen_core::{AddressRange, IdPrefix, Timestamp};
pub use opening_sketches::MAX_OPENING_DIFFERENCE;
pub use round::{MAX_MESSAGE_BYTES, Round, RoundInput, RoundOptions, RoundStep};
