//! One side of a round: the handshake, the message sequence and the final digest.

use lumen_core::{AddressRange, IdPrefix, Timestamp};

use crate::bits::{BitReader, BitWriter};
use crate::discovery::Discovery;
use crate::error::check_limit;
use crate::handshake::{Handshake, MAX_EXCLUDED_COUNT};
use crate::lthash::LtHash;
use crate::opening_sketches::OpeningSketches;
use crate::snapshot::{IndexSnapshot, to_short_id};
use crate::{IndexEntry, RegionIndex, RoundError};

const PROTOCOL_VERSION: u8 = 6;
/// No round sends or accepts a larger message.
pub const MAX_MESSAGE_BYTES: usize = 3 << 20;
const MAX_MESSAGE_COUNT: usize = 256;

/// One side's input to a round.
#[derive(Clone)]
pub struct RoundInput {
    /// The snapshot on which the round runs.
    pub index: RegionIndex,
    /// The initiator's is the range to reconcile; the responder's is what it is willing to
    /// reconcile. The round covers their whole intersection, which can be two arcs.
    pub range: AddressRange,
    /// The round covers timestamps up to the lower of the two sides' limits, inclusive.
    pub timestamp_limit: Timestamp,
    /// Records that may still be in flight to the other side. Both sides leave them out if the
    /// initiator sets [`RoundOptions::excludes_recent_arrivals`]. A side lists only those in its
    /// `index`, and none if the two lists together would exceed 250 records within the round's range.
    pub recent_arrivals: Vec<IdPrefix>,
}

/// The initiator's choices.
#[derive(Clone, Copy, Debug)]
pub struct RoundOptions {
    /// Random, and new for each round.
    pub salt: u64,
    /// Whether both sides leave out the union of their recent arrivals.
    pub excludes_recent_arrivals: bool,
}

/// What the caller must transmit.
#[derive(Debug, Default)]
pub struct RoundStep {
    /// Records that the other side lacks. The caller may send them after `message`, or
    /// interleaved with later steps, so that transfer never delays discovery.
    pub records_to_send: Vec<IndexEntry>,
    /// The input of the other side's next `handle_message`. It must be sent even if discovery has
    /// finished on this side.
    pub message: Option<Vec<u8>>,
}

enum RoundPhase {
    AwaitingRequest {
        proposed: Vec<IdPrefix>,
    },
    AwaitingResponse,
    /// The responder cannot tell whether the sets differ under the final bounds and exclusions.
    AwaitingVerdict,
    Narrowing,
    Agreed,
    /// A probe has ended. Only its initiator can reach `Agreed` instead.
    Probed,
    Failed,
}

/// What the initiator's first message asks for.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Opening {
    Digest,
    Sketches { expected_count: usize },
    Fallback,
    Probe,
}

/// One side of a round.
///
/// Call order: `initiate` or `respond`, then `handle_message` for each message until
/// `is_discovery_finished`; `handle_received_records` at any time after the first message. If
/// `is_agreed`, the round is over. Otherwise each side sends its remaining records and an end
/// marker, and after the other side's end marker it sends `compute_final_digest`. Equal digests
/// prove equal sets. On a mismatch the initiator starts a new round with `initiate_fallback`.
pub struct Round {
    phase: RoundPhase,
    own_range: AddressRange,
    snapshot: IndexSnapshot,
    discovery: Discovery,
    message_count: usize,
    remote_record_count: usize,
    /// Under the final bounds and exclusions.
    own_record_count: usize,
    is_probe: bool,
    /// The hash of the snapshot and of the received records.
    hash: Box<LtHash>,
}

impl Round {
    /// Creates the initiator and its first message.
    pub fn initiate(input: RoundInput, options: RoundOptions) -> (Self, Vec<u8>) {
        Self::create_initiator(input, options, Opening::Digest)
    }

    /// Like `initiate`, with sketches for about `expected_count` differences, and for at least 63. If they
    /// suffice, the records arrive one round trip sooner. They take 260 bytes per 40 differences.
    pub fn initiate_with_sketches(
        input: RoundInput,
        options: RoundOptions,
        expected_count: usize,
    ) -> (Self, Vec<u8>) {
        Self::create_initiator(input, options, Opening::Sketches { expected_count })
    }

    /// Like `initiate`, with salted fingerprints only, so crafted records cannot hide a difference.
    pub fn initiate_fallback(input: RoundInput, options: RoundOptions) -> (Self, Vec<u8>) {
        Self::create_initiator(input, options, Opening::Fallback)
    }

    /// Like `initiate`, but the round ends with the response, without discovery. `is_agreed` then
    /// tells whether the other side has exactly the own records.
    pub fn initiate_probe(input: RoundInput, options: RoundOptions) -> (Self, Vec<u8>) {
        Self::create_initiator(input, options, Opening::Probe)
    }

    /// Creates the responder, whose first `handle_message` takes the initiator's first message.
    pub fn respond(mut input: RoundInput) -> Self {
        let proposed = std::mem::take(&mut input.recent_arrivals);
        Self::new(input, RoundPhase::AwaitingRequest { proposed })
    }

    /// May scan the snapshot, so an asynchronous caller runs it on a compute thread.
    pub fn handle_message(&mut self, message: &[u8]) -> Result<RoundStep, RoundError> {
        if self.is_discovery_finished() {
            return Err(RoundError::UnexpectedMessage);
        }
        let phase = std::mem::replace(&mut self.phase, RoundPhase::Failed);
        self.message_count += 1;
        check_limit("message count", self.message_count, MAX_MESSAGE_COUNT)?;
        check_limit("message size", message.len(), MAX_MESSAGE_BYTES)?;
        let (mut reader, mut writer) = (BitReader::new(message), BitWriter::default());
        let phase = match phase {
            RoundPhase::AwaitingRequest { proposed } => {
                self.handle_request(&mut reader, &mut writer, &proposed)?
            }
            RoundPhase::AwaitingResponse => self.handle_response(&mut reader, &mut writer)?,
            RoundPhase::AwaitingVerdict => self.handle_verdict(&mut reader)?,
            RoundPhase::Narrowing => self.handle_actions(&mut reader)?,
            RoundPhase::Agreed | RoundPhase::Probed | RoundPhase::Failed => {
                return Err(RoundError::UnexpectedMessage);
            }
        };
        reader.check_end()?;
        if !self.discovery.is_finished() {
            self.discovery.write_actions(&mut writer);
        }
        self.phase = phase;
        if self.is_discovery_finished() {
            self.snapshot.release_records();
        }
        Ok(RoundStep {
            records_to_send: std::mem::take(&mut self.discovery.records_to_send),
            message: Some(writer.into_bytes()).filter(|bytes| !bytes.is_empty()),
        })
    }

    /// Adds records of the other side's `records_to_send` that are now stored. Each must be added
    /// once, or the final digests differ. Records that the round does not cover are ignored.
    pub fn handle_received_records(&mut self, records: &[(IdPrefix, Timestamp)]) {
        for (id, timestamp) in records {
            if self.snapshot.covers_record(id, *timestamp) {
                self.hash.add_id(id);
            }
        }
    }

    /// Leaves entries of [`RoundStep::records_to_send`] that the caller will not send out of the
    /// final digest.
    pub fn withhold_records(&mut self, entries: &[IndexEntry]) {
        for entry in entries {
            self.hash.subtract(&LtHash::from_id(&entry.id));
        }
    }

    /// Whether this side expects no further message.
    pub fn is_discovery_finished(&self) -> bool {
        matches!(
            self.phase,
            RoundPhase::Agreed | RoundPhase::Probed | RoundPhase::Narrowing
        ) && self.discovery.is_finished()
    }

    /// Whether the root digests were equal, so that no final digest is needed.
    pub fn is_agreed(&self) -> bool {
        matches!(self.phase, RoundPhase::Agreed)
    }

    /// The addresses that the round covers, known after the first `handle_message`.
    pub fn covered_ranges(&self) -> &[AddressRange] {
        &self.snapshot.ranges
    }

    /// The upper time bound of the round, known after the first `handle_message`.
    pub fn time_bound(&self) -> Timestamp {
        self.snapshot.time_bound
    }

    /// The size that the other side declared for its snapshot, known after the first
    /// `handle_message`. It sends at most this many records.
    pub fn remote_record_count(&self) -> usize {
        self.remote_record_count
    }

    /// By how many records the two snapshots' sizes differ, known to the initiator after the response.
    pub fn count_difference(&self) -> usize {
        self.remote_record_count.abs_diff(self.own_record_count)
    }

    /// How many records the initiator lacks at least, known to it after the response.
    /// For the responder it is an estimate, because the request can count a wider range.
    pub fn min_missing_count(&self) -> usize {
        self.remote_record_count
            .saturating_sub(self.own_record_count)
    }

    /// The salted root digest of the snapshot plus the received records.
    pub fn compute_final_digest(&self) -> [u8; 16] {
        self.hash.compute_digest(self.snapshot.salt)
    }

    fn new(input: RoundInput, phase: RoundPhase) -> Self {
        Self {
            phase,
            own_range: input.range,
            snapshot: IndexSnapshot::new(input.index, input.range, input.timestamp_limit),
            discovery: Discovery::default(),
            message_count: 0,
            remote_record_count: 0,
            own_record_count: 0,
            is_probe: false,
            hash: Box::new(LtHash::EMPTY),
        }
    }

    fn create_initiator(
        mut input: RoundInput,
        options: RoundOptions,
        opening: Opening,
    ) -> (Self, Vec<u8>) {
        let proposed = std::mem::take(&mut input.recent_arrivals);
        let mut round = Self::new(input, RoundPhase::AwaitingResponse);
        round.snapshot.salt = options.salt;
        round.snapshot.is_fallback = opening == Opening::Fallback;
        round
            .snapshot
            .restrict_ranges(round.own_range, AddressRange::FULL);
        round.is_probe = opening == Opening::Probe;
        round.update_hash();
        let max_count = if options.excludes_recent_arrivals {
            MAX_EXCLUDED_COUNT
        } else {
            0
        };
        let excluded = round.exclude_own_arrivals(&proposed, max_count);
        let mut writer = BitWriter::default();
        writer.write_bits(PROTOCOL_VERSION.into(), 8);
        writer.write_bits(options.salt, 64);
        writer.write_flag(round.snapshot.is_fallback);
        writer.write_flag(round.is_probe);
        writer.write_flag(options.excludes_recent_arrivals);
        round.create_handshake(excluded).write_to(&mut writer);
        let sketches = match opening {
            Opening::Sketches { expected_count } => {
                OpeningSketches::compute(&mut round.snapshot, expected_count)
            }
            _ => OpeningSketches::default(),
        };
        sketches.write_to(&mut writer);
        (round, writer.into_bytes())
    }

    fn handle_request(
        &mut self,
        reader: &mut BitReader,
        writer: &mut BitWriter,
        proposed: &[IdPrefix],
    ) -> Result<RoundPhase, RoundError> {
        let version = reader.read_bits(8)? as u8;
        if version != PROTOCOL_VERSION {
            return Err(RoundError::UnsupportedVersion(version));
        }
        self.snapshot.salt = reader.read_bits(64)?;
        self.snapshot.is_fallback = reader.read_flag()?;
        self.is_probe = reader.read_flag()?;
        let max_count = if reader.read_flag()? {
            MAX_EXCLUDED_COUNT
        } else {
            0
        };
        let request = Handshake::read_from(reader)?;
        let mut sketches = OpeningSketches::read_from(reader)?;
        check_limit("excluded records", request.excluded.len(), max_count)?;
        self.snapshot.restrict_ranges(request.range, self.own_range);
        self.apply_handshake(&request);
        let is_equal = self.has_digest_of(&request);
        let excluded = self.exclude_own_arrivals(
            if is_equal { &[] } else { proposed },
            max_count - request.excluded.len(),
        );
        let mut response = self.create_handshake(excluded);
        self.own_record_count = response.count;
        let is_agreed = self.has_digest_of(&request) || self.snapshot.ranges.is_empty();
        let is_range_unchanged = self.own_range.contains_range(request.range);
        if is_range_unchanged {
            response.range = AddressRange::FULL;
        } else {
            sketches.parts.clear();
        }
        let is_time_bound_unchanged = response.time_bound == request.time_bound;
        if is_time_bound_unchanged {
            response.time_bound = Timestamp::MAX;
        }
        let is_scope_unchanged =
            is_range_unchanged && is_time_bound_unchanged && response.excluded.is_empty();
        if is_scope_unchanged && !is_agreed {
            response.digest = None;
        }
        response.write_to(writer);
        if self.is_probe {
            return Ok(RoundPhase::Probed);
        }
        // A narrower scope can only remove records from the initiator's set.
        let has_verdict = is_agreed || is_scope_unchanged || response.count >= request.count;
        writer.write_flag(has_verdict);
        if has_verdict {
            self.write_verdict(writer, is_agreed, request.count, sketches)
        } else {
            Ok(RoundPhase::AwaitingVerdict)
        }
    }

    fn handle_response(
        &mut self,
        reader: &mut BitReader,
        writer: &mut BitWriter,
    ) -> Result<RoundPhase, RoundError> {
        let response = Handshake::read_from(reader)?;
        self.snapshot
            .restrict_ranges(self.own_range, response.range);
        self.apply_handshake(&response);
        let is_agreed = self.has_digest_of(&response);
        if self.snapshot.ranges.is_empty() && !is_agreed {
            return Err(RoundError::Malformed);
        }
        self.own_record_count = self.snapshot.create_root_region().count();
        if self.is_probe {
            return Ok(if is_agreed {
                RoundPhase::Agreed
            } else {
                RoundPhase::Probed
            });
        }
        if !reader.read_flag()? {
            return self.write_verdict(
                writer,
                is_agreed,
                response.count,
                OpeningSketches::default(),
            );
        }
        match (reader.read_flag()?, is_agreed) {
            (true, true) => Ok(RoundPhase::Agreed),
            (false, false) => self.handle_root_actions(reader),
            _ => Err(RoundError::Malformed),
        }
    }

    fn write_verdict(
        &mut self,
        writer: &mut BitWriter,
        is_agreed: bool,
        remote_count: usize,
        sketches: OpeningSketches,
    ) -> Result<RoundPhase, RoundError> {
        writer.write_flag(is_agreed);
        if is_agreed {
            return Ok(RoundPhase::Agreed);
        }
        self.discovery
            .resolve_root(&mut self.snapshot, remote_count, sketches)?;
        Ok(RoundPhase::Narrowing)
    }

    fn handle_verdict(&mut self, reader: &mut BitReader) -> Result<RoundPhase, RoundError> {
        if reader.read_flag()? {
            Ok(RoundPhase::Agreed)
        } else {
            self.handle_root_actions(reader)
        }
    }

    fn handle_root_actions(&mut self, reader: &mut BitReader) -> Result<RoundPhase, RoundError> {
        self.discovery.expect_root(&self.snapshot);
        self.handle_actions(reader)
    }

    fn handle_actions(&mut self, reader: &mut BitReader) -> Result<RoundPhase, RoundError> {
        self.discovery.read_actions(&mut self.snapshot, reader)?;
        Ok(RoundPhase::Narrowing)
    }

    fn apply_handshake(&mut self, remote: &Handshake) {
        self.remote_record_count = remote.count;
        self.snapshot.time_bound = self.snapshot.time_bound.min(remote.time_bound);
        self.snapshot.exclude_records(&remote.excluded);
        self.update_hash();
    }

    fn update_hash(&mut self) {
        *self.hash = self.snapshot.compute_hash();
    }

    /// Excludes the snapshot's records in `proposed` if they are at most `max_count`, and returns
    /// their short IDs. A partial list could not make the digests equal. An arrival outside the
    /// snapshot stays in the round, because its append can fail or finish after the round.
    fn exclude_own_arrivals(&mut self, proposed: &[IdPrefix], max_count: usize) -> Vec<u64> {
        let covered = proposed
            .iter()
            .filter(|id| self.snapshot.covers_record(id, Timestamp::MIN));
        let stored = covered.filter(|id| self.snapshot.contains_record(id));
        let short_ids: Vec<_> = stored.map(to_short_id).take(max_count + 1).collect();
        if short_ids.len() > max_count {
            return Vec::new();
        }
        for entry in self.snapshot.exclude_records(&short_ids) {
            self.hash.subtract(&LtHash::from_id(&entry.id));
        }
        short_ids
    }

    fn create_handshake(&self, excluded: Vec<u64>) -> Handshake {
        let count = self.snapshot.create_root_region().count();
        Handshake {
            range: self.own_range,
            time_bound: self.snapshot.time_bound,
            excluded,
            count,
            digest: (count > 0).then(|| self.compute_final_digest()),
        }
    }

    fn has_digest_of(&self, remote: &Handshake) -> bool {
        let compute_empty_digest = || LtHash::EMPTY.compute_digest(self.snapshot.salt);
        let digest = (remote.digest).or_else(|| (remote.count == 0).then(compute_empty_digest));
        digest == Some(self.compute_final_digest())
    }
}
