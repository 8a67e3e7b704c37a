//! Tells later imports whether the author may have records that are not the peer's own records.

use std::path::Path;
use std::time::Duration;

use futures::FutureExt;
use lumen_net::get_next_tick;
use lumen_peer::Peer;
use tokio::time::{Instant, timeout_at};

use crate::import::{invalidate_stamp, is_stamp_valid, renew_stamp};

/// An import checks for damage itself. The stamp preserves that finding across restarts.
const DAMAGE_CHECK_INTERVAL: Duration = Duration::from_secs(10);

/// Declares that the author has no other records. Blocks.
pub(super) fn try_renew_stamp(data_directory: &Path) {
    if let Err(error) = renew_stamp(data_directory) {
        tracing::warn!(%error, "cannot write the import stamp");
    }
}

/// Invalidates the stamp after damage to the store, and after a replica with the author key.
pub(super) async fn watch_own_records(peer: &Peer, data_directory: &Path) {
    let mut has_author_replica = false;
    loop {
        if has_author_replica || has_damage(peer) {
            let directory = data_directory.to_owned();
            let job = move || try_invalidate_stamp(&directory);
            tokio::task::spawn_blocking(job).await.ok();
        }
        let deadline = get_next_tick(Instant::now(), DAMAGE_CHECK_INTERVAL);
        let signal = timeout_at(deadline, peer.wait_for_author_replica());
        has_author_replica = signal.await.is_ok();
    }
}

/// Applies the last findings of the stopped `peer`, or else makes the stamp differ from that of
/// every earlier backup. Blocks.
pub(super) fn finalize_stamp(peer: &Peer, data_directory: &Path) {
    if peer.wait_for_author_replica().now_or_never().is_some() || has_damage(peer) {
        try_invalidate_stamp(data_directory);
    } else if is_stamp_valid(data_directory) {
        try_renew_stamp(data_directory);
    }
}

fn has_damage(peer: &Peer) -> bool {
    peer.store().get_statistics().damaged_record_count > 0
}

fn try_invalidate_stamp(data_directory: &Path) {
    if let Err(error) = invalidate_stamp(data_directory) {
        tracing::warn!(%error, "cannot invalidate the import stamp: import with --duplicate-check network");
    }
}
