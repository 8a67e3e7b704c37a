//! Durable record log, index snapshot and outbox.
//!
//! The store is synchronous and thread-safe. It has no thread, clock or RNG of its own: the peer
//! calls the methods marked "Blocks" through its executor and schedules maintenance. The other
//! methods never wait for I/O.
//!
//! The log files are the only source of truth. Every change is a frame, which the writer makes
//! durable and then applies to the in-memory catalog; recovery applies the same frames again.

mod address_log;
mod author_tag;
mod catalog;
mod compaction;
mod erasure;
mod error;
mod exemption;
mod file_system;
mod frame;
mod frame_correction;
mod group_commit;
mod headroom;
mod id_locks;
mod id_map;
mod indexing;
mod inode_reserve;
mod location;
mod log_end;
mod log_files;
mod log_reader;
mod maintenance;
mod options;
mod os_file_system;
mod own_writes;
mod parallel;
pub mod platform;
mod quota;
mod read_retry;
mod reads;
mod recovery;
mod replay_inputs;
mod replay_items;
mod reserve;
mod retraction_log;
mod scanner;
mod scrub;
mod sharded_index;
mod snapshot;
mod snapshot_check;
mod state_files;
mod store;
mod tail_ids;
mod verification;
mod withdrawal;
mod write_ids;
mod write_migration;
mod writer;
mod writes;

pub use address_log::AddressLog;
pub use author_tag::compute_author_tag;
pub use error::StoreError;
pub use file_system::{File, FileSystem};
pub use frame::{ControlEntry, LogEntry, LogFrame};
pub use inode_reserve::reserve_inodes;
pub use options::StoreOptions;
pub use os_file_system::OsFileSystem;
pub use platform::add_path_to_error;
pub use quota::{OWN_RECORD_OVERHEAD_BYTES, REPLICA_OVERHEAD_BYTES, get_record_cost};
pub use recovery::read_stored_records;
pub use reserve::{retry_with_directory_reserve, retry_with_reserve};
pub use retraction_log::{ShortId, shorten_id};
pub use scanner::{LogItem, parse_log_file};
pub use scrub::{LogCursor, ScrubReport};
pub use state_files::StateFiles;
pub use store::{Origin, Replica, Store, StoreStatistics, WriteState};
pub use withdrawal::{RetractionSet, TargetSubjects};
