//! The IP addresses for which an address-restricted NAT or firewall may have a mapping to the listen port.

use std::net::IpAddr;
use std::time::Duration;

use tokio::time::Instant;

/// An idle mapping is assumed to end within this time.
const MAX_MAPPING_LIFETIME: Duration = Duration::from_secs(300);
const INDEX_BITS: u32 = 11;
const WORD_COUNT: usize = (1 << INDEX_BITS) / u64::BITS as usize;

/// A set of hashes in two generations. It can contain any address, but lacks no recent contact.
pub(super) struct ContactedIps {
    current: [u64; WORD_COUNT],
    previous: [u64; WORD_COUNT],
    rotated_at: Instant,
}

/// The index of the word for `ip`, and the mask of its bit.
fn locate_bit(ip: IpAddr) -> (usize, u64) {
    let value = match ip {
        IpAddr::V4(ip) => ip.to_bits().into(),
        IpAddr::V6(ip) => (ip.to_bits() >> 64) as u64 ^ ip.to_bits() as u64,
    };
    let index = value.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - INDEX_BITS);
    (index as usize / 64, 1 << (index % 64))
}

impl ContactedIps {
    /// The set starts full, because the contacts of the previous process are unknown.
    pub fn new(now: Instant) -> Self {
        Self {
            current: [0; WORD_COUNT],
            previous: [u64::MAX; WORD_COUNT],
            rotated_at: now,
        }
    }

    pub fn insert_ip(&mut self, ip: IpAddr) {
        let (index, mask) = locate_bit(ip);
        self.current[index] |= mask;
    }

    /// Inserts the source of a packet, since QUIC answers it without the router. Returns whether it is new.
    pub fn insert_source(&mut self, now: Instant, ip: IpAddr) -> bool {
        if now - self.rotated_at >= MAX_MAPPING_LIFETIME {
            self.previous = std::mem::replace(&mut self.current, [0; WORD_COUNT]);
            self.rotated_at = now;
        }
        let (index, mask) = locate_bit(ip);
        let is_new = (self.current[index] | self.previous[index]) & mask == 0;
        self.insert_ip(ip);
        is_new
    }
}
