//! The datagrams that the frames of a link cost.

use super::link::{LinkFrame, LinkSide, SimulatedLink, SimulatedLinkState};
use super::processor::TRANSPORT_CLASS;
use super::stream::StreamFrame;

/// The datagrams of a handshake, besides the one in each direction that the routers carry.
const HANDSHAKE_COMPLETION_DATAGRAM_COUNT: u64 = 4;

impl SimulatedLink {
    /// Counts and returns the datagrams of `frame` in both directions.
    pub fn count_datagrams(
        &self,
        state: &mut SimulatedLinkState,
        sender: LinkSide,
        frame: &LinkFrame,
        packet_count: u64,
    ) -> u64 {
        let counts = &mut self.endpoints[sender].shard.message_counts.lock();
        let mut class = TRANSPORT_CLASS;
        if let LinkFrame::Stream(stream_id, frame) = frame
            && let Some(stream) = state.streams.get_mut(stream_id)
        {
            if let (None, StreamFrame::Data(header)) = (stream.traffic_class, frame) {
                stream.traffic_class = header
                    .get(1)
                    .map(|code| usize::from(code & 0x7f).min(TRANSPORT_CLASS));
            }
            class = stream.traffic_class.unwrap_or(TRANSPORT_CLASS);
            counts[class].handshake_count +=
                u64::from(!std::mem::replace(&mut state.has_carried_stream, true));
        }
        let transport_count = match frame {
            LinkFrame::HandshakeDone => HANDSHAKE_COMPLETION_DATAGRAM_COUNT,
            _ => 0,
        };
        let datagram_count = packet_count + packet_count.div_ceil(2);
        counts[class].frame_count += 1;
        counts[class].datagram_count += datagram_count;
        counts[TRANSPORT_CLASS].datagram_count += transport_count;
        if let Some(kinds) = self.endpoints[sender].network.packet_kinds.get() {
            (kinds.lock()).add_stream_packets(class, datagram_count + transport_count);
        }
        datagram_count + transport_count
    }
}
