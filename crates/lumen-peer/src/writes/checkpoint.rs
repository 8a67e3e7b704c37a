//! The stored checkpoint: a network time before which no saved record needs a recheck.

use std::time::Duration;

use lumen_core::Timestamp;
use lumen_store::StateFiles;

use crate::node::Node;

const CHECKPOINT_FILE: &str = "recheck";
const CHECKPOINT_FORMAT_VERSION: u16 = 1;
/// Network time can move back by minutes, so a checkpoint lies this far before its pass.
pub(super) const NETWORK_TIME_MARGIN: Duration = Duration::from_secs(600);
/// A smaller advance of the checkpoint is not stored.
const MIN_CHECKPOINT_ADVANCE: Duration = Duration::from_secs(300);

pub(super) async fn read_checkpoint(node: &Node) -> Timestamp {
    let read_file =
        move |files: StateFiles| files.read_value(CHECKPOINT_FILE, CHECKPOINT_FORMAT_VERSION);
    (node.environment.run_state_file_job(read_file).await)
        .inspect_err(|error| tracing::warn!(%error, "the recheck checkpoint is unreadable"))
        .unwrap_or_default()
        .unwrap_or(Timestamp::MIN)
}

/// `Timestamp::MIN` resets the checkpoint.
/// Call it when no record that was scheduled before `pass_started_at` needs a recheck.
pub(super) async fn set_checkpoint(
    node: &Node,
    checkpoint: &mut Timestamp,
    pass_started_at: Timestamp,
) {
    let time = pass_started_at.saturating_sub(NETWORK_TIME_MARGIN);
    if (*checkpoint..checkpoint.saturating_add(MIN_CHECKPOINT_ADVANCE)).contains(&time) {
        return;
    }
    *checkpoint = time;
    let write_file = move |files: StateFiles| {
        files.write_value(CHECKPOINT_FILE, CHECKPOINT_FORMAT_VERSION, &time)
    };
    if let Err(error) = node.environment.run_state_file_job(write_file).await {
        tracing::warn!(%error, "the recheck checkpoint was not stored");
    }
}
