//! The ways in which a round fails.

/// The other side violated the protocol or a limit. The round cannot continue.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RoundError {
    /// The message is truncated, has trailing bytes or has a field outside its range.
    #[error("malformed reconciliation message")]
    Malformed,
    /// The initiator uses this other protocol version.
    #[error("unsupported reconciliation protocol version {0}")]
    UnsupportedVersion(u8),
    /// A message arrived after discovery had finished or failed.
    #[error("reconciliation message after the end of discovery")]
    UnexpectedMessage,
    /// The named quantity exceeds its limit.
    #[error("the reconciliation round exceeds the limit on its {0}")]
    LimitExceeded(&'static str),
}

pub(crate) fn check_limit(
    name: &'static str,
    value: usize,
    limit: usize,
) -> Result<(), RoundError> {
    (value <= limit)
        .then_some(())
        .ok_or(RoundError::LimitExceeded(name))
}
