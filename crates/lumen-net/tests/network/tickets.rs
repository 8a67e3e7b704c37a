//! The relays in a new ticket.

use lumen_core::PeerId;
use lumen_net::{NetworkSecret, PeerAddress, RelayUrl, Ticket};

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

fn assert_ticket_has_both_relays(host: &str, seed: u8) {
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
}

#[test]
fn ticket_has_two_relays() {
    for seed in 0..32 {
        assert_ticket_has_both_relays("198.51.100.200", seed);
        assert_ticket_has_both_relays("relay.example.org", seed);
    }
}
