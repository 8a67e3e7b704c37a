//! Reads and writes the contacts file, and passes its relays and public peers to the transport.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use lumen_core::{PeerId, Timestamp};
use lumen_net::{PeerAddress, PeerAddressV1};
use lumen_store::StoreError;
use serde::Deserialize;
use tokio::time::{sleep, timeout};

use crate::contacts::Contacts;
use crate::partition::{MachinePositions, Suspicion};
use crate::public_contacts::{FIRST_PUBLIC_SEEDS, PublicContact};
use crate::timing::{EVENT_LIFETIME, TICK_INTERVAL};
use crate::{Environment, Membership, Neighborhood};

const CONTACTS_FILE: &str = "contacts";
const FORMAT_VERSION: u16 = 3;

/// The value of a contacts file of version 1.
#[derive(Deserialize)]
struct ContactsV1 {
    neighbors: Vec<PeerAddressV1>,
    distant: Vec<PeerAddressV1>,
    from_tickets: Vec<PeerAddressV1>,
    reachable: Vec<PeerAddressV1>,
    lost: Vec<PeerAddressV1>,
    partitioned: Vec<PeerAddressV1>,
    relay_urls: Vec<String>,
    expected_machines: MachinePositions,
    /// The missing machines, the original number of machines, and the remaining lifetime.
    suspicion: Option<(MachinePositions, usize, Duration)>,
    updated_at: Timestamp,
}

impl From<ContactsV1> for Contacts {
    fn from(stored: ContactsV1) -> Self {
        let convert = |list: Vec<_>| Vec::from_iter(list.into_iter().map(PeerAddress::from));
        let mut contacts = Self {
            neighbors: convert(stored.neighbors),
            from_tickets: convert(stored.from_tickets),
            lost: convert(stored.lost),
            partitioned: convert(stored.partitioned),
            relay_urls: stored.relay_urls,
            expected_machines: stored.expected_machines,
            suspicion: stored.suspicion.map(
                |(missing_machines, original_machine_count, lifetime)| {
                    (
                        Suspicion {
                            missing_machines,
                            original_machine_count,
                            has_merged: false,
                        },
                        lifetime,
                    )
                },
            ),
            updated_at: stored.updated_at,
            ..Self::default()
        };
        // These 32 addresses fit in one bucket, so the own position does not matter.
        let public =
            (stored.reachable.into_iter().chain(stored.distant)).map(|address| PublicContact {
                address: address.into(),
                uptime_seconds: 0,
                seen_at: stored.updated_at,
            });
        (contacts.public).insert_contacts(public, 0, stored.updated_at);
        contacts
    }
}

/// The last value of a file, or the default if the file ends before it.
struct OptionalSuffix<T>(T);

impl<'de, T: Deserialize<'de> + Default> Deserialize<'de> for OptionalSuffix<T> {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(Self(T::deserialize(deserializer).unwrap_or_default()))
    }
}

pub(super) async fn read_contacts(environment: &Environment) -> Result<Contacts, StoreError> {
    let read = environment.run_state_file_job(move |files| {
        match files.read_value(CONTACTS_FILE, FORMAT_VERSION) {
            Err(StoreError::UnsupportedVersion { version: 1, .. }) => {
                let stored = files.read_value::<ContactsV1>(CONTACTS_FILE, 1)?;
                Ok(stored.map(Contacts::from))
            }
            Err(StoreError::UnsupportedVersion { version: 2, .. }) => {
                files.read_value(CONTACTS_FILE, 2)
            }
            result => Ok(result?.map(
                |(
                    contacts,
                    clock_errors,
                    dismissed_machines,
                    recent_losses,
                    OptionalSuffix(return_counts),
                )| Contacts {
                    return_counts,
                    recent_losses,
                    dismissed_machines,
                    clock_errors,
                    ..contacts
                },
            )),
        }
    });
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
    if contacts.is_empty() {
        // An empty file would turn a peer whose file was damaged into one that never had a contact.
        return Ok(());
    }
    let write = membership.environment.run_state_file_job(move |files| {
        let _guard = guard;
        files.write_value(
            CONTACTS_FILE,
            FORMAT_VERSION,
            &(
                &contacts,
                &contacts.clock_errors,
                &contacts.dismissed_machines,
                &contacts.recent_losses,
                &contacts.return_counts,
            ),
        )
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
            current.is_known
                && (has_changed(|_| true)
                    || has_changed(|address| address.is_public)
                    || current.is_partition_suspected != was_partition_suspected)
        };
        tokio::select! {
            biased;
            _ = timeout(EVENT_LIFETIME, changes.wait_for(differs_from_file)) => {}
            () = membership.refresh_signal.notified() => {}
        }
        let neighborhood = membership.wait_until_known().await;
        written_addresses = (neighborhood.neighbors.iter())
            .map(|peer| (peer.peer_id(), peer.address.clone()))
            .collect();
        was_partition_suspected = neighborhood.is_partition_suspected;
        write_contacts(&membership).await;
        offer_forwarders(&membership).await;
        sleep(TICK_INTERVAL).await;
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

#[cfg(test)]
mod tests {
    use super::*;

    /// Release 0.1.0 wrote the file in a network of three peers with a relay.
    #[test]
    fn contacts_of_version_1_keep_their_addresses_and_relay() {
        let file = include_bytes!("../tests/data/contacts-version-1.state");
        let (stored, _) = postcard::take_from_bytes::<ContactsV1>(&file[2..]).unwrap();
        let contacts = Contacts::from(stored);
        let seeds = contacts.list_seeds(0, usize::MAX);
        let mut ports = Vec::from_iter(seeds.iter().map(|seed| seed.socket_addresses[0].port()));
        ports.sort_unstable();
        assert_eq!(ports, [33564, 43954]);
        assert!(contacts.relay_urls[0].starts_with("https://127.0.0.1:40441/#1"));
        assert_eq!(contacts.from_tickets[0].relay_urls, contacts.relay_urls);
        assert_eq!(contacts.expected_machines.len(), 2);
        assert!(contacts.has_joined() && contacts.public.iter().count() > 0);
    }
}
