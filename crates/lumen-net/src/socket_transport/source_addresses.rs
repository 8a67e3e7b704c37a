//! Selects the source address of UDP packets on a machine with several addresses.
//!
//! Only the address that a remote socket has contacted passes its NAT. That address can stop working
//! although it stays assigned, as when another interface takes over the default route.

use std::net::{IpAddr, SocketAddr};
use std::num::NonZero;
use std::time::{Duration, Instant};

use lru::LruCache;

const MAX_REMEMBERED_REMOTES: NonZero<usize> = NonZero::new(4096).unwrap();
/// The packets of this interval count as one attempt.
const ATTEMPT_INTERVAL: Duration = Duration::from_millis(500);
/// Allows for a response that needs no answer, a later request, and its retransmission.
const MAX_UNANSWERED_ATTEMPT_COUNT: u8 = 3;

struct ContactedAddress {
    ip: IpAddr,
    /// The attempts since the remote socket's latest packet.
    attempt_count: u8,
    attempted_at: Option<Instant>,
}

pub(super) struct SourceAddresses {
    remotes: LruCache<SocketAddr, ContactedAddress>,
}

impl SourceAddresses {
    pub fn new() -> Self {
        let remotes = LruCache::sparse(MAX_REMEMBERED_REMOTES);
        Self { remotes }
    }

    pub fn record_arrival(&mut self, remote: SocketAddr, ip: IpAddr) {
        let address = ContactedAddress {
            ip,
            attempt_count: 0,
            attempted_at: None,
        };
        self.remotes.put(remote, address);
    }

    pub fn remove_remote(&mut self, remote: SocketAddr) {
        self.remotes.pop(&remote);
    }

    /// The source of a packet to `remote`; `None` leaves it to the routing table. Toward a silent socket
    /// either may be the one that works. The choice is random, because retransmissions have patterns.
    pub fn select_ip(&mut self, now: Instant, remote: SocketAddr) -> Option<IpAddr> {
        let address = self.remotes.get_mut(&remote)?;
        if (address.attempted_at).is_none_or(|time| now >= time + ATTEMPT_INTERVAL) {
            address.attempt_count = address.attempt_count.saturating_add(1);
            address.attempted_at = Some(now);
        }
        (address.attempt_count <= MAX_UNANSWERED_ATTEMPT_COUNT || rand::random())
            .then_some(address.ip)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn contacted_address_is_the_only_source_until_three_attempts_are_unanswered() {
        let (remote, ip) = (([192, 0, 2, 1], 7000).into(), [198, 51, 100, 1].into());
        let (mut addresses, start) = (SourceAddresses::new(), Instant::now());
        let select_ips = |addresses: &mut SourceAddresses, seconds| {
            let now = start + Duration::from_secs(seconds);
            BTreeSet::from_iter((0..100).map(|_| addresses.select_ip(now, remote)))
        };
        addresses.record_arrival(remote, ip);
        for seconds in [0, 20, 21] {
            assert_eq!(select_ips(&mut addresses, seconds), [Some(ip)].into());
        }
        assert_eq!(select_ips(&mut addresses, 22), [None, Some(ip)].into());

        addresses.record_arrival(remote, ip);
        assert_eq!(select_ips(&mut addresses, 23), [Some(ip)].into());
    }
}
