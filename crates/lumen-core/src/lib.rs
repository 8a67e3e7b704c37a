//! Records, identifiers and address ranges of the lumen store. This crate performs no I/O.

mod address;
mod batch_hashing;
mod identifier;
mod key;
mod multiscalar;
mod problem;
pub mod ranges;
mod record;
mod record_stream;
mod retraction;
mod ring_map;
mod slice;
mod timestamp;
mod verification;

pub use address::{Address, AddressRange, RING_LENGTH};
pub use identifier::{IdPrefix, ParseIdentifierError, PeerId, PublicKey, RecordId};
pub use key::{SecretKey, Signature, verify_messages};
#[doc(hidden)]
pub use multiscalar::is_small_order_sum;
pub use problem::Problem;
pub use record::{
    MAX_PAYLOAD_BYTES, MAX_RECORD_BYTES, MIN_RECORD_BYTES, RECORD_VERSION, Record, RecordError,
};
pub use record_stream::{RecordStreamError, append_to_record_stream, split_record_stream};
pub use retraction::{
    RETRACTION_BYTES, RETRACTION_VERSION, RETRACTION_VERSIONS, Retraction, Subject,
    UNMATCHED_RETRACTION_VERSION,
};
pub use ring_map::RingMap;
pub use slice::{Chunk, ChunkState, Slice};
pub use timestamp::{MAX_FUTURE_OFFSET, Timestamp};
pub use verification::{VerifiedRecord, verify_batch};
