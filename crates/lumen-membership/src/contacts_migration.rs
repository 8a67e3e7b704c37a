//! The earlier versions of the contacts file.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use lumen_core::{Address, Timestamp};
use lumen_net::{PeerAddress, PeerAddressV1};
use serde::Deserialize;

use crate::MachineHash;
use crate::contacts::Contacts;
use crate::public_contacts::{PublicContact, PublicContacts};

/// A part of the state of a suspected partition, which is skipped.
type MachinePositions = BTreeMap<MachineHash, Address>;

/// Version 1.
#[derive(Deserialize)]
pub(super) struct ContactsV1 {
    neighbors: Vec<PeerAddressV1>,
    distant: Vec<PeerAddressV1>,
    from_tickets: Vec<PeerAddressV1>,
    reachable: Vec<PeerAddressV1>,
    lost: Vec<PeerAddressV1>,
    partitioned: Vec<PeerAddressV1>,
    relay_urls: Vec<String>,
    _expected_machines: MachinePositions,
    _suspicion: Option<(MachinePositions, usize, Duration)>,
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

/// Version 2, and the start of version 3, whose further fields are all about suspected partitions.
#[derive(Deserialize)]
pub(super) struct ContactsV2 {
    neighbors: Vec<PeerAddress>,
    public: PublicContacts,
    from_tickets: Vec<PeerAddress>,
    lost: Vec<PeerAddress>,
    partitioned: Vec<PeerAddress>,
    relay_urls: Vec<String>,
    _expected_machines: MachinePositions,
    _suspicion: Option<(MachinePositions, usize, bool, Duration)>,
    updated_at: Timestamp,
    own_socket_address: Option<SocketAddr>,
    own_uptime_seconds: u32,
}

impl From<ContactsV2> for Contacts {
    fn from(stored: ContactsV2) -> Self {
        Self {
            neighbors: stored.neighbors,
            public: stored.public,
            from_tickets: stored.from_tickets,
            lost: stored.lost,
            partitioned: stored.partitioned,
            relay_urls: stored.relay_urls,
            updated_at: stored.updated_at,
            own_socket_address: stored.own_socket_address,
            own_uptime_seconds: stored.own_uptime_seconds,
        }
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
        assert!(contacts.has_joined() && contacts.public.iter().count() > 0);
    }

    #[test]
    fn contacts_of_versions_2_and_3_keep_their_neighbors() {
        let files: [&[u8]; 2] = [
            include_bytes!("../../lumen/tests/data/release-0.2.0/contacts.state"),
            include_bytes!("../../lumen/tests/data/after-release-0.2.0/contacts.state"),
        ];
        for (version, file) in (2..).zip(files) {
            assert_eq!(file[..2], u16::to_le_bytes(version));
            let contacts = Contacts::from(postcard::from_bytes::<ContactsV2>(&file[2..]).unwrap());
            assert!(contacts.neighbors.len() >= 3 && contacts.public.iter().count() > 0);
            assert!(contacts.updated_at > Timestamp(1_790_000_000_000_000));
            assert!(contacts.own_socket_address.is_some());
        }
    }
}
