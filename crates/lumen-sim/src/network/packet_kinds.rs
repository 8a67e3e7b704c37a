//! Counts packets by the message that they carry. Simulated packets are not encrypted.

use std::collections::BTreeMap;

use super::TRAFFIC_CLASS_NAMES;

/// The columns of `PacketKinds::take_counts`. The second hop of any packet counts as `forwarded`.
pub const PACKET_ROLE_NAMES: [&str; 4] = ["first", "repeated", "reply", "forwarded"];
const FRAME_NAMES: [&str; 6] = ["", "ping", "pong", "punch", "register", "registered"];
const SEALED_HEADER_BYTES: usize = 53;
const AEAD_TAG_BYTES: usize = 16;

#[derive(Default)]
pub(super) struct PacketKinds {
    counts: BTreeMap<String, [u64; PACKET_ROLE_NAMES.len()]>,
    /// The kind of each exchange, by its ID.
    exchanges: BTreeMap<[u8; 8], String>,
}

impl PacketKinds {
    pub fn add_packet(&mut self, packet: &[u8]) {
        let (kind, role) = match packet[0] {
            0x20 => self.classify_packet(&packet[17..]),
            0x21 => self.classify_packet(&packet[9..]).map(|it| (it.0, 3)),
            _ => self.classify_packet(packet),
        }
        .unwrap_or(("other".into(), 0));
        self.counts.entry(kind).or_default()[role] += 1;
    }

    pub fn add_stream_packets(&mut self, class: usize, packet_count: u64) {
        let kind = format!("quic {}", TRAFFIC_CLASS_NAMES[class]);
        self.counts.entry(kind).or_default()[0] += packet_count;
    }

    pub fn take_counts(&mut self) -> BTreeMap<String, [u64; PACKET_ROLE_NAMES.len()]> {
        std::mem::take(&mut self.counts)
    }

    /// Returns the kind and the role. A request is named by its service and the index of its variant.
    fn classify_packet(&mut self, packet: &[u8]) -> Option<(String, usize)> {
        if packet[0] >= 0x40 {
            return Some(("quic transport".into(), 0));
        }
        let mut bytes = packet.get(SEALED_HEADER_BYTES..packet.len() - AEAD_TAG_BYTES)?;
        let mut names = Vec::new();
        while let Ok((frame, rest)) = postcard::take_from_bytes::<&[u8]>(bytes) {
            if let Ok((0u8, payload)) = postcard::from_bytes(frame) {
                return self.classify_datagram(payload);
            }
            names.push(*FRAME_NAMES.get(usize::from(frame[0])).unwrap_or(&"other"));
            bytes = rest;
        }
        Some((names.join("+"), 0))
    }

    fn classify_datagram(&mut self, payload: &[u8]) -> Option<(String, usize)> {
        let (exchange_id, rest) = payload.split_first_chunk()?;
        let (kind, is_first_fragment) = match rest.get(4..)? {
            // A notification has no timeout.
            [0, service, 0, index, _, data @ ..] | [0, service, 1, _, index, _, data @ ..] => {
                let (_, _, variant) = postcard::from_bytes::<(usize, usize, u8)>(data).ok()?;
                let name = TRAFFIC_CLASS_NAMES.get(usize::from(*service))?;
                (format!("{name}#{variant}"), *index == 0)
            }
            [3, ..] => return Some(("short stream".into(), 0)),
            _ => return Some((self.exchanges.get(exchange_id)?.clone(), 2)),
        };
        let is_repeated = is_first_fragment && self.exchanges.contains_key(exchange_id);
        let kind = self.exchanges.entry(*exchange_id).or_insert(kind);
        Some((kind.clone(), usize::from(is_repeated)))
    }
}
