//! Reads and writes the contacts file, and passes the relays that it lists to the transport.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use lumen_core::PeerId;
use lumen_net::PeerAddress;
use lumen_store::StoreError;
use tokio::time::{sleep, timeout};

use super::contacts::Contacts;
use super::{Membership, Neighborhood};
use crate::Environment;

const CONTACTS_FILE: &str = "contacts";
const FORMAT_VERSION: u16 = 1;
const MIN_WRITE_INTERVAL: Duration = Duration::from_secs(2);
const MAX_WRITE_INTERVAL: Duration = Duration::from_secs(300);

pub(super) async fn read_contacts(environment: &Environment) -> Result<Contacts, StoreError> {
    let read = environment
        .run_state_file_job(move |files| files.read_value(CONTACTS_FILE, FORMAT_VERSION));
    Ok(read.await?.unwrap_or_default())
}

/// Calls [`try_write_contacts`] and logs a failure.
pub(super) async fn write_contacts(membership: &Membership) {
    if let Err(error) = try_write_contacts(membership).await {
        tracing::warn!(%error, "the contacts file cannot be written");
    }
}

/// Writes the current contacts. After a failure the earlier file remains.
pub async fn try_write_contacts(membership: &Membership) -> Result<(), StoreError> {
    let guard = membership.contacts_file_lock.clone().lock_owned().await;
    let contacts = membership.update_state(|state| {
        state.update_contacts();
        state.contacts.clone()
    });
    if contacts.list_seeds().is_empty() {
        // An empty file would turn a peer whose file was damaged into one that never had a contact.
        return Ok(());
    }
    let write = membership.environment.run_state_file_job(move |files| {
        let _guard = guard;
        files.write_value(CONTACTS_FILE, FORMAT_VERSION, &contacts)
    });
    write.await
}

/// Rewrites the file if it has become unreadable. A peer that reaches nobody writes no periodic
/// update, and the file may be its only way back into the network.
pub(super) async fn repair_contacts(membership: &Membership) {
    if read_contacts(&membership.environment).await.is_err() {
        write_contacts(membership).await;
    }
}

/// Writes the contacts periodically, and as soon as the file differs from the view in over a fifth of
/// the neighbors. After a restart, their addresses are the way back, and their absence is a loss.
pub(super) async fn run_persistence_loop(membership: Arc<Membership>, has_new_ticket: bool) {
    let mut changes = membership.watch_neighborhood();
    let mut written_addresses: BTreeMap<PeerId, PeerAddress> = BTreeMap::new();
    let mut was_partition_suspected = false;
    if has_new_ticket {
        write_contacts(&membership).await;
    }
    loop {
        let differs_from_file = |current: &Arc<Neighborhood>| {
            let neighbors = current.neighbors.iter();
            let unwritten_count = neighbors
                .filter(|peer| written_addresses.get(&peer.peer_id()) != Some(&peer.address))
                .count();
            let outdated_count =
                written_addresses.len() + unwritten_count - current.neighbors.len();
            current.is_known
                && (unwritten_count.max(outdated_count) * 5 > current.neighbors.len()
                    || current.is_partition_suspected != was_partition_suspected)
        };
        let _ = timeout(MAX_WRITE_INTERVAL, changes.wait_for(differs_from_file)).await;
        let neighborhood = membership.wait_until_known().await;
        written_addresses = neighborhood
            .neighbors
            .iter()
            .map(|peer| (peer.peer_id(), peer.address.clone()))
            .collect();
        was_partition_suspected = neighborhood.is_partition_suspected;
        write_contacts(&membership).await;
        offer_relays(&membership).await;
        sleep(MIN_WRITE_INTERVAL).await;
    }
}

pub(super) async fn offer_relays(membership: &Membership) {
    let relay_urls = membership.update_state(|state| state.contacts.relay_urls.clone());
    if !relay_urls.is_empty() {
        membership.network.transport().add_relays(&relay_urls).await;
    }
}
