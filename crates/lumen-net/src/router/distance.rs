//! An estimate of how many network boundaries, at which firewalls stand, lie between two addresses.

use std::net::{IpAddr, SocketAddr};

use super::links::is_local_address;

/// The usual prefix lengths of a host, a subnet and an organization.
const IPV4_PREFIX_LENGTHS: [u32; 3] = [32, 24, 16];
/// The same, with that of a site.
const IPV6_PREFIX_LENGTHS: [u32; 4] = [128, 64, 48, 32];

/// The number of usual prefixes in which two global addresses differ.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Distance(u8);

impl Distance {
    /// The number of possible values.
    pub const COUNT: usize = IPV6_PREFIX_LENGTHS.len() + 1;
    pub const ZERO: Self = Self(0);

    /// Zero if one of the addresses is local or their IP versions differ, since that proves no boundary.
    pub fn between(first: SocketAddr, second: SocketAddr) -> Self {
        let (common_length, prefix_lengths) = match (first.ip(), second.ip()) {
            _ if is_local_address(first) || is_local_address(second) => return Self::ZERO,
            (IpAddr::V4(first), IpAddr::V4(second)) => (
                (first.to_bits() ^ second.to_bits()).leading_zeros(),
                &IPV4_PREFIX_LENGTHS[..],
            ),
            (IpAddr::V6(first), IpAddr::V6(second)) => (
                (first.to_bits() ^ second.to_bits()).leading_zeros(),
                &IPV6_PREFIX_LENGTHS[..],
            ),
            _ => return Self::ZERO,
        };
        Self(prefix_lengths.partition_point(|length| *length > common_length) as u8)
    }

    /// Less than [`Self::COUNT`].
    pub fn to_index(self) -> usize {
        self.0.into()
    }
}

#[test]
fn distance_counts_the_differing_prefixes_of_global_addresses() {
    for (first, second, expected) in [
        ("198.18.1.2", "198.18.1.2", 0),
        ("198.18.1.2", "198.18.1.130", 1),
        ("198.18.1.2", "198.18.129.2", 2),
        ("198.18.1.2", "198.19.1.2", 3),
        ("198.18.1.2", "10.0.0.1", 0),
        ("198.18.1.2", "2001:db8::1", 0),
        ("2001:db8::1", "2001:db8::2", 1),
        ("2001:db8::1", "2001:db8:0:1::1", 2),
        ("2001:db8::1", "2001:db8:1::1", 3),
        ("2001:db8::1", "2001:db9::1", 4),
    ] {
        let parse_address = |text: &str| SocketAddr::new(text.parse().unwrap(), 1);
        let distance = Distance::between(parse_address(first), parse_address(second));
        assert_eq!(distance.to_index(), expected, "{first}, {second}");
    }
}
