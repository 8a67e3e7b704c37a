//! Reads and writes the contacts file, and passes its relays and public peers to the transport.

use std::collections::BTreeMap;
use std::sync::Arc;

use lumen_core::PeerId;
use lumen_net::PeerAddress;
use lumen_store::{StateFiles, StoreError};
use tokio::time::{Instant, sleep, timeout};

use crate::contacts::Contacts;
use crate::contacts_migration::{ContactsV1, ContactsV2};
use crate::public_contacts::FIRST_PUBLIC_SEEDS;
use crate::state::Neighborhood;
use crate::timing::{EVENT_LIFETIME, SUSPICION_TIMEOUT, TICK_INTERVAL};
use crate::{Environment, Membership};

const CONTACTS_FILE: &str = "contacts";
const FORMAT_VERSION: u16 = 4;

pub(super) async fn read_contacts(environment: &Environment) -> Result<Contacts, StoreError> {
    let read_file = |files: StateFiles| match files.read_value(CONTACTS_FILE, FORMAT_VERSION) {
        Err(StoreError::UnsupportedVersion { version: 1, .. }) => {
            Ok((files.read_value::<ContactsV1>(CONTACTS_FILE, 1)?).map(Contacts::from))
        }
        Err(StoreError::UnsupportedVersion {
            version: version @ (2 | 3),
            ..
        }) => Ok((files.read_value::<ContactsV2>(CONTACTS_FILE, version)?).map(Contacts::from)),
        result => result,
    };
    Ok(environment
        .run_state_file_job(read_file)
        .await?
        .unwrap_or_default())
}

/// Blocks until the contacts file is durably removed.
pub fn remove_contacts(files: &StateFiles) -> Result<(), StoreError> {
    files.remove_value(CONTACTS_FILE)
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
    if contacts.is_empty() {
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
/// the neighbors. After a restart, their addresses are the way back.
pub(super) async fn run_persistence_loop(membership: Arc<Membership>, has_new_ticket: bool) {
    let mut changes = membership.watch_neighborhood();
    let mut written_addresses: BTreeMap<PeerId, PeerAddress> = BTreeMap::new();
    if has_new_ticket {
        write_contacts(&membership).await;
    }
    let mut pause = TICK_INTERVAL;
    loop {
        let idle_since = Instant::now();
        let differs_from_file = |current: &Arc<Neighborhood>| {
            let has_changed = |is_counted: fn(&PeerAddress) -> bool| {
                let addresses = current
                    .neighbors
                    .iter()
                    .map(|peer| &peer.address)
                    .filter(|it| is_counted(it));
                let count = addresses.clone().count();
                let unwritten_count = addresses
                    .filter(|it| written_addresses.get(&it.peer_id) != Some(it))
                    .count();
                let written_count = written_addresses
                    .values()
                    .filter(|it| is_counted(it))
                    .count();
                unwritten_count.max((written_count + unwritten_count).saturating_sub(count)) * 5
                    > count
            };
            // After an outage, only the public ones can be contacted.
            current.is_known && (has_changed(|_| true) || has_changed(|address| address.is_public))
        };
        tokio::select! {
            biased;
            _ = timeout(EVENT_LIFETIME, changes.wait_for(differs_from_file)) => {}
            () = membership.refresh_signal.notified() => {}
        }
        // Each write costs an fsync, and a burst of changes lasts for many seconds.
        pause = match idle_since.elapsed() < pause && !written_addresses.is_empty() {
            true => (2 * pause).min(SUSPICION_TIMEOUT),
            false => TICK_INTERVAL,
        };
        let neighborhood = membership.wait_until_known().await;
        written_addresses = (neighborhood.neighbors.iter())
            .map(|peer| (peer.peer_id(), peer.address.clone()))
            .collect();
        write_contacts(&membership).await;
        offer_forwarders(&membership).await;
        sleep(pause).await;
    }
}

/// Offers the known relays, and public peers as introducers.
pub(super) async fn offer_forwarders(membership: &Membership) {
    let (relay_urls, candidates) = membership.update_state(|state| {
        // Neighbors come first: their load does not grow with the network, and their failure is known.
        let online = (state.view.iter_online()).map(|member| member.signed.record.address.clone());
        let stored = (state.contacts).list_seeds(state.own.position, FIRST_PUBLIC_SEEDS);
        let mut candidates = if state.is_discovered {
            online.collect()
        } else {
            stored
        };
        candidates.retain(|address| address.is_public);
        (state.contacts.relay_urls.clone(), candidates)
    });
    let transport = membership.network.transport();
    transport.offer_introducers(&candidates);
    if !relay_urls.is_empty() {
        transport.add_relays(&relay_urls).await;
    }
}
