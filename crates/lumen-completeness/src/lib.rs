//! Owns the statement "this store has every saved record of this range". It performs no I/O.
//!
//! [`Completeness`] is one peer's state machine. It decides the state of each chunk, and what the
//! lack of a record means there. A reader combines the [`Answer`]s of all holders in a [`Tally`].
//! [`Miss::is_exempt`] states when the result may still be wrong. `docs/completeness.md` has the
//! invariants, and `tests/model` checks them exhaustively.

mod absence;
mod announcements;
mod claim;
mod clock;
mod evidence;
mod exception;
mod gossip_failures;
mod holders;
mod log_extents;
mod lost_holders;
mod machine;
mod merge;
mod partial_history;
mod quorum;
mod recent_rounds;
mod separation;
mod statuses;
mod view;

pub use absence::{Answer, Referral, Tally, Verdict, Veto};
pub use announcements::{ANNOUNCEMENT_LIFETIME, Announcement};
pub use claim::{Claim, Gap, Holder, HolderSet, Lineage, OpenClaim, TIME_RESOLUTION};
pub use evidence::{Duties, Obstacle};
pub use exception::{MassLoss, Miss, Outage};
pub use log_extents::{LogExtent, LogPosition};
pub use machine::{Action, Completeness, Event, Round};
pub use merge::MergeLevel;
pub use partial_history::PartialHistory;
pub use quorum::{WRITE_QUORUM, intersects_every_quorum};
pub use statuses::Version;
pub use view::{Neighbor, View};
