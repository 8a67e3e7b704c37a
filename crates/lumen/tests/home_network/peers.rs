//! Starting peers, saving records and checking that they arrive.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use lumen::api::WriteStatus;
use lumen::client::retry_while_overloaded;
use lumen::cluster::{PeerProcess, PeerSpec, poll_until};
use lumen::workload::Workload;
use lumen_core::{RecordId, Timestamp};

pub const BINARY: &str = env!("CARGO_BIN_EXE_lumen");
pub const TIMEOUT: Duration = Duration::from_secs(120);
const RECORDS_PER_REQUEST: usize = 4000;
const ARRIVALS: Range<Timestamp> =
    Timestamp(1_700_000_000_000_000)..Timestamp(1_700_604_800_000_000);

/// The first peer founds a network, and the others join it with nothing but its ticket.
pub async fn start_network(specs: impl IntoIterator<Item = PeerSpec>) -> Result<Vec<PeerProcess>> {
    let mut peers: Vec<PeerProcess> = Vec::new();
    for mut spec in specs {
        match peers.first() {
            Some(founder) => spec.ticket = Some(founder.client().create_ticket().await?),
            None => spec.new_network_replication = Some(12),
        }
        peers.push(PeerProcess::start(spec).await?);
    }
    for peer in &peers {
        peer.wait_until_complete(TIMEOUT).await?;
    }
    Ok(peers)
}

pub async fn save_records(author: &PeerProcess, indexes: Range<u64>) -> Result<BTreeSet<RecordId>> {
    let records = Workload::new(1).generate_records(indexes, ARRIVALS);
    for batch in records.chunks(RECORDS_PER_REQUEST) {
        let batch: Vec<_> = batch.iter().map(|record| record.bytes().clone()).collect();
        let write = retry_while_overloaded(|| author.client().write_records(&batch, TIMEOUT));
        for result in tokio::time::timeout(TIMEOUT, write).await?? {
            ensure!(result.status == WriteStatus::Saved, "{result:?}");
        }
    }
    Ok(records.iter().map(|record| record.id()).collect())
}

pub async fn wait_for_records(peer: &PeerProcess, expected: &BTreeSet<RecordId>) -> Result<()> {
    peer.wait_for_status(TIMEOUT, |status| {
        status.record_count >= expected.len() as u64
    })
    .await?;
    poll_until("the saved records", TIMEOUT, || async {
        let stored = BTreeSet::from_iter(peer.client().list_local_ids().await?);
        Ok(stored.is_superset(expected).then_some(()))
    })
    .await
    .with_context(|| peer.spec.read_log_tail())
}
