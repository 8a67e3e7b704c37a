//! One side's handle of a link.

use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;
use lumen_core::PeerId;
use lumen_net::{ByteStream, Connection, NetError, Traffic};

use super::link::{LinkSide, SimulatedLink};
use super::stream::{StreamId, create_stream_halves};

/// The connection closes when this handle and all of its streams are dropped.
pub(super) struct SimulatedConnection {
    pub link: Arc<SimulatedLink>,
    pub side: LinkSide,
    this: Weak<Self>,
}

impl SimulatedConnection {
    pub fn create(link: Arc<SimulatedLink>, side: LinkSide) -> Arc<dyn Connection> {
        Arc::<Self>::new_cyclic(|this| Self {
            link,
            side,
            this: this.clone(),
        })
    }

    fn create_stream(&self, opener: LinkSide, index: u64) -> ByteStream {
        let connection = self.this.upgrade().expect("the caller holds a reference");
        create_stream_halves(connection, StreamId { opener, index })
    }
}

#[async_trait]
impl Connection for SimulatedConnection {
    fn remote_id(&self) -> PeerId {
        self.link.endpoints[1 - self.side].peer_id
    }

    async fn open_stream(&self) -> Result<ByteStream, NetError> {
        let mut state = self.link.state.lock();
        let side = &mut state.sides[self.side];
        if side.closed_at.is_some() {
            return Err(NetError::Closed);
        }
        let (opener, index) = (self.side, side.opened_stream_count);
        side.opened_stream_count += 1;
        state
            .streams
            .insert(StreamId { opener, index }, Box::default());
        Ok(self.create_stream(opener, index))
    }

    async fn accept_stream(&self) -> Result<ByteStream, NetError> {
        loop {
            {
                let side = &mut self.link.state.lock().sides[self.side];
                if side.closed_at.is_some() {
                    return Err(NetError::Closed);
                }
                if side.accepted_stream_count < side.announced_stream_count {
                    side.accepted_stream_count += 1;
                    return Ok(self.create_stream(1 - self.side, side.accepted_stream_count - 1));
                }
            }
            self.link.accept_notifies[self.side].notified().await;
        }
    }

    fn get_traffic(&self) -> Traffic {
        self.link.state.lock().sides[self.side].traffic
    }

    fn get_round_trip_time(&self) -> Duration {
        self.link.state.lock().get_round_trip_time() + 2 * self.link.get_backlog()
    }

    fn close(&self) {
        self.link.close(self.side);
    }
}

impl Drop for SimulatedConnection {
    fn drop(&mut self) {
        self.close();
    }
}
