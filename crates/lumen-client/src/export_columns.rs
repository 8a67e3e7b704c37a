//! The names that an export adds to a payload's fields, and that an import therefore recognizes.

/// The first members of each JSON line.
pub const JSON_METADATA_NAMES: [&str; 3] = ["id", "author", "timestamp_us"];
/// The first columns of every table.
pub const METADATA_COLUMNS: [&str; 3] = ["record_id", "record_author", "record_timestamp"];
/// Unless columns are chosen, these follow, for a payload that does not fit the other columns.
pub const OPAQUE_COLUMNS: [&str; 2] = ["record_payload_text", "record_payload_base64"];
