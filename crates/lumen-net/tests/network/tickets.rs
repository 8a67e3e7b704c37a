//! The relays in a new ticket.

use std::net::SocketAddr;

use lumen_core::PeerId;
use lumen_net::{Introducer, NetworkSecret, PeerAddress, RelayUrl, Ticket};
use serde::Deserialize;

#[test]
fn ticket_of_a_peer_that_depends_on_relays_names_two_of_them() {
    for (host, socket_address, is_public, expected_count) in [
        ("203.0.113.200", "203.0.113.9:65000", false, 2),
        (
            "relay.field-notes.example.org",
            "203.0.113.9:65000",
            false,
            2,
        ),
        ("203.0.113.200", "192.168.1.2:65000", true, 2),
        ("203.0.113.200", "203.0.113.9:65000", true, 1),
        (&"x".repeat(45), "203.0.113.9:65000", false, 1),
    ] {
        let urls = [1, 2, 3].map(|byte| {
            let url = RelayUrl::new(&format!("{host}:{byte}"), PeerId([byte; 32]), &[byte]);
            url.unwrap().to_string()
        });
        let address = PeerAddress {
            relay_urls: urls.to_vec(),
            is_public,
            ..PeerAddress::new(PeerId([9; 32]), vec![socket_address.parse().unwrap(); 4])
        };
        let ticket = Ticket::from_candidates(
            NetworkSecret([0xff; 32]),
            12,
            [address],
            Some(urls[0].clone()),
        );
        let text = ticket.to_string();
        assert!(text.len() < 300, "the length is {}", text.len());
        assert_eq!(
            ticket.contacts[0].relay_urls,
            urls[..expected_count],
            "{host}"
        );
        assert_eq!(text.parse(), Ok(ticket));
    }
}

/// The schema that release 0.2.0 decodes.
type ReleasedBody = (NetworkSecret, u8, Vec<ReleasedContact>, Vec<String>);
type ReleasedContact = (PeerId, Vec<SocketAddr>, ReleasedRoute);

#[derive(Deserialize, PartialEq)]
enum ReleasedRoute {
    Public,
    Unmeasured,
    Other(bool, Vec<Introducer>, Vec<ReleasedRelay>),
}

#[derive(Debug, Deserialize, PartialEq)]
enum ReleasedRelay {
    Listed(usize),
    Url(String),
}

fn assert_released_schema_has_first_relay(host: &str, seed: u8) {
    let urls = [7843, 7844].map(|port| {
        let url = RelayUrl::new(&format!("{host}:{port}"), PeerId([seed; 32]), &[seed]);
        url.unwrap().to_string()
    });
    let socket_addresses = vec!["203.0.113.9:65000".parse().unwrap(); 4];
    let address = PeerAddress {
        relay_urls: urls.to_vec(),
        ..PeerAddress::new(PeerId([9; 32]), socket_addresses)
    };
    let ticket = Ticket::from_candidates(NetworkSecret([0xff; 32]), 12, [address], None);
    let text = ticket.to_string();
    assert!(text.len() < 300, "the length is {}", text.len());
    assert_eq!(text.parse::<Ticket>().unwrap().contacts[0].relay_urls, urls);

    let bytes = bs58::decode(text.strip_prefix("lumen2").unwrap())
        .into_vec()
        .unwrap();
    let (_, _, contacts, _): ReleasedBody = postcard::from_bytes_exact(&bytes[..bytes.len() - 4])
        .expect("release 0.2.0 cannot decode the ticket");
    let ReleasedRoute::Other(_, _, relays) = &contacts[0].2 else {
        panic!("the first contact has no relay");
    };
    assert_eq!(relays[0], ReleasedRelay::Url(urls[0].clone()));
}

#[test]
fn release_0_2_0_decodes_a_ticket_with_two_ipv4_relays() {
    for seed in 0..32 {
        assert_released_schema_has_first_relay("198.51.100.200", seed);
    }
}

#[test]
#[should_panic(expected = "release 0.2.0 cannot decode the ticket")]
fn known_issue_release_0_2_0_decodes_a_ticket_with_two_relay_host_names() {
    assert_released_schema_has_first_relay("relay.example.org", 0);
}
