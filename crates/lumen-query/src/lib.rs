//! Filters and column choices for JSON payloads. This crate performs no I/O.
//!
//! Holders evaluate a [`Filter`]. [`Columns`] apply only after the signature, which covers the whole
//! payload, is verified.
//!
//! ```
//! let options = lumen_query::FilterOptions {
//!     species: vec!["Vanessa atalanta".into()],
//!     area: Some("3,50,4,51".into()),
//!     ..Default::default()
//! };
//! let filter = options.build_filter()?.expect("the options are not empty");
//! assert!(filter.matches_payload(br#"{"lon":"3,53","lat":"50,75","species":"Vanessa atalanta"}"#, 0));
//! # Ok::<(), lumen_query::QueryError>(())
//! ```

mod columns;
mod date_span;
pub mod dates;
mod decimal;
mod field;
mod filter;
mod inference;
mod members;
mod number;
mod observation;
mod options;
mod predicate;

pub use columns::{Cell, ColumnType, Columns, MAX_COLUMN_COUNT};
pub use date_span::DateSpan;
pub use filter::{
    Filter, MAX_FILTER_PATH_COUNT, MAX_FILTER_TEXT_BYTES, MAX_FILTER_VALUE_COUNT, MissingCounts,
};
pub use inference::{TypeHint, TypeInference};
pub use members::{Members, encode_object, get_cell_text};
pub use number::{parse_finite_number, parse_number};
pub use observation::ObservationFields;
pub use options::FilterOptions;

/// An invalid filter or column choice. The message names the input and its correction.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct QueryError(String);
