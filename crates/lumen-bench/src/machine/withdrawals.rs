//! Saves and withdraws records beside the planned ones, and then reads and lists them.
//!
//! The history has these records only in [`Entry::WithdrawalChecked`], so no other check expects them.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use lumen::api::{ListParameters, WriteStatus};
use lumen::client::{Client, ClientError};
use lumen_core::{IdPrefix, RecordId, Retraction, SecretKey, Timestamp, VerifiedRecord};
use lumen_sim::checker::Observation;
use rand::{Rng, RngExt};
use tokio::time::{sleep, timeout};

use super::Machine;
use crate::history::{Entry, WithdrawalAnswer};
use crate::plan::{Plan, get_true_time, sleep_until};

/// Between two withdrawals of the whole network.
const WITHDRAWAL_INTERVAL: Duration = Duration::from_millis(500);
const WRITE_TIMEOUT: Duration = Duration::from_secs(30);
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(35);
/// The pause before each check of a saved withdrawal. Holders lag most at the first.
const CHECK_DELAYS: [Duration; 2] = [Duration::ZERO, Duration::from_secs(5)];

/// The time at which each withdrawn record is submitted.
fn iter_submission_times(plan: &Plan) -> impl Iterator<Item = Timestamp> {
    let get_next = |time: &Timestamp| Some(time.saturating_add(WITHDRAWAL_INTERVAL));
    std::iter::successors(Some(plan.get_load_start()), get_next)
        .take_while(|time| *time < plan.get_load_end())
}

/// The record that is submitted at `time`, and its retraction.
fn sign_pair(plan: &Plan, time: Timestamp) -> [VerifiedRecord; 2] {
    let key = SecretKey::from_bytes(plan.create_rng("withdrawal key").random());
    let max_offset = Duration::from_secs(plan.max_clock_offset_seconds.into());
    let timestamp = time.saturating_sub(max_offset);
    let record = VerifiedRecord::sign(&key, timestamp, b"withdrawn").expect("the payload is short");
    let retraction = Retraction {
        target: record.id(),
        successor: None,
    };
    let retraction = VerifiedRecord::sign_retraction(&key, timestamp, retraction);
    [record, retraction]
}

/// The IDs of all machines' withdrawn records, and of their retractions in both forms.
pub(super) struct WithdrawalIds(BTreeSet<RecordId>);

impl WithdrawalIds {
    pub fn generate(plan: &Plan) -> Self {
        let ids = iter_submission_times(plan).flat_map(|time| {
            let [record_id, retraction_id] = sign_pair(plan, time).map(|it| it.id());
            [record_id, retraction_id, retraction_id.to_other_form()]
        });
        Self(ids.collect())
    }

    /// Removes these IDs from an inspection, a listing or an export.
    pub fn remove_from_entry(&self, entry: &mut Entry) {
        let is_kept = |id: &RecordId| !self.0.contains(id);
        match entry {
            Entry::Inspected { inventory, .. } => inventory.valid_ids.retain(is_kept),
            Entry::Exported { ids, .. } | Entry::Observed(Observation::Listing { ids, .. }) => {
                ids.retain(is_kept)
            }
            _ => {}
        }
    }
}

/// Withdraws nothing beside an archive, whose checks compare the digests of whole stores.
pub(super) async fn send_withdrawals(machine: &Machine) -> anyhow::Result<()> {
    if machine.loader.is_some() {
        return Ok(());
    }
    let (plan, started_at) = (&machine.arguments.plan, get_true_time());
    let times = (iter_submission_times(plan).skip(machine.arguments.machine_index as usize))
        .step_by(plan.machine_count as usize)
        .filter(|time| *time >= started_at);
    let withdraw_record = async |time: Timestamp| {
        let rng = machine.create_rng(&format!("withdrawal {}", time.0));
        withdraw_and_check(machine, sign_pair(plan, time), rng).await
    };
    let wait_until_due = async |time| {
        sleep_until(time).await;
        time
    };
    let due_times = stream::iter(times).then(wait_until_due).map(Ok);
    (due_times.try_for_each_concurrent(None, withdraw_record)).await
}

async fn withdraw_and_check(
    machine: &Machine,
    pair: [VerifiedRecord; 2],
    mut rng: impl Rng,
) -> anyhow::Result<()> {
    let mut choose_peer = || machine.choose_peer(|count| rng.random_range(0..count));
    for record in &pair {
        let Some((_, client)) = choose_peer() else {
            return Ok(());
        };
        let records = [record.bytes().clone()];
        let writing = timeout(
            RESPONSE_TIMEOUT,
            client.write_records(&records, WRITE_TIMEOUT),
        );
        if !matches!(writing.await, Ok(Ok(results)) if results[0].status == WriteStatus::Saved) {
            return Ok(());
        }
    }
    let (id, saved_at) = (pair[0].id(), get_true_time());
    for delay in CHECK_DELAYS {
        sleep(delay).await;
        let Some((peer_id, client)) = choose_peer() else {
            continue;
        };
        let (read, listing) = tokio::join!(
            timeout(RESPONSE_TIMEOUT, read_record(&client, id)),
            timeout(RESPONSE_TIMEOUT, list_address(&client, id)),
        );
        machine.record_entry(Entry::WithdrawalChecked {
            peer_id,
            id,
            saved_at,
            read: read.unwrap_or(WithdrawalAnswer::Unconfirmed),
            listing: listing.unwrap_or(WithdrawalAnswer::Unconfirmed),
        })?;
    }
    Ok(())
}

async fn read_record(client: &Client, id: RecordId) -> WithdrawalAnswer {
    match client.find_record(id).await {
        Err(ClientError::Withdrawn(_)) => WithdrawalAnswer::Retraction,
        Ok(Some(found)) if found.is_confirmed => WithdrawalAnswer::Record,
        Ok(None) => WithdrawalAnswer::Neither,
        _ => WithdrawalAnswer::Unconfirmed,
    }
}

async fn list_address(client: &Client, id: RecordId) -> WithdrawalAnswer {
    let parameters = ListParameters {
        cursor: Some(IdPrefix::from_u128(u128::from(id.address()) << 96)),
        limit: Some(1),
        retractions: Some(true),
        ..ListParameters::default()
    };
    let is_covered = |page: &lumen::client::types::RecordPage<_>| {
        !(page.uncovered_ranges.iter()).any(|range| range.contains(id.address()))
    };
    match client
        .list_records(&parameters)
        .await
        .ok()
        .filter(is_covered)
    {
        None => WithdrawalAnswer::Unconfirmed,
        Some(page) if page.records.iter().any(|it| it.id() == id) => WithdrawalAnswer::Record,
        Some(page) if page.records.iter().any(|it| it.subject().0 == id) => {
            WithdrawalAnswer::Retraction
        }
        Some(_) => WithdrawalAnswer::Neither,
    }
}
