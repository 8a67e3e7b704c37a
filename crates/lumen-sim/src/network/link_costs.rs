//! The datagrams that the frames and keep-alives of a link cost.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;

use super::endpoint::HANDSHAKE_COMPLETION_DATAGRAM_COUNT;
use super::link::{Frame, Link, LinkEvent, LinkState, Side};
use super::processor::TRANSPORT_CLASS;
use super::stream::StreamFrame;

const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(5);

impl Link {
    /// Counts and returns the datagrams of `frame` in both directions.
    pub fn count_datagrams(
        &self,
        state: &mut LinkState,
        sender: Side,
        frame: &Frame,
        packet_count: u64,
    ) -> u64 {
        let counts = &mut self.endpoints[sender].shard.message_counts.lock();
        let mut class = TRANSPORT_CLASS;
        if let Frame::Stream(stream_id, frame) = frame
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
            Frame::HandshakeDone => HANDSHAKE_COMPLETION_DATAGRAM_COUNT,
            _ => 0,
        };
        let datagram_count = packet_count + packet_count.div_ceil(2);
        counts[class].frame_count += 1;
        counts[class].datagram_count += datagram_count;
        counts[TRANSPORT_CLASS].datagram_count += transport_count;
        datagram_count + transport_count
    }

    pub fn schedule_keep_alive(self: &Arc<Self>, side: Side, idle_since: Instant) {
        self.schedule_event(
            idle_since + KEEP_ALIVE_INTERVAL,
            LinkEvent::KeepAlive { side },
        );
    }

    /// If the link is idle, charges the machine of `side` one sent and one received datagram.
    pub fn handle_keep_alive(self: &Arc<Self>, state: &LinkState, side: Side) {
        if state.sides[side].closed_at.is_some() {
            return;
        }
        let (now, endpoint) = (Instant::now(), &self.endpoints[side]);
        let last_sent_at = state
            .sides
            .iter()
            .filter_map(|side| side.last_sent_at)
            .max();
        let recently_sent_at = last_sent_at.filter(|time| now < *time + KEEP_ALIVE_INTERVAL);
        if recently_sent_at.is_none() {
            endpoint.shard.message_counts.lock()[TRANSPORT_CLASS].datagram_count += 1;
            endpoint.processor.lock().enqueue_datagrams(now, 2);
        }
        self.schedule_keep_alive(side, recently_sent_at.unwrap_or(now));
    }
}
