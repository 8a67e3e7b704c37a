//! Conditions that a peer reports in its status.

use serde::{Deserialize, Serialize};

/// A condition that needs the operator's attention.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Problem {
    /// A stable name for scripts.
    pub code: String,
    /// What is wrong and what to do.
    pub message: String,
}

impl Problem {
    /// The log reports a problem once per `code`, so `message` may contain changing values.
    pub fn new(code: &str, message: impl Into<String>) -> Self {
        Self {
            code: code.into(),
            message: message.into(),
        }
    }
}
