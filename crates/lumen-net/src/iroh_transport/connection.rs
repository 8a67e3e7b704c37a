//! [`Connection`] over an iroh connection.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use async_trait::async_trait;
use futures::FutureExt;
use iroh::endpoint::{ConnectionError, RecvStream, SendStream, VarInt};
use lumen_core::PeerId;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, ReadBuf};

use super::endpoint::INITIAL_ROUND_TRIP_TIME;
use super::receive_window::{WindowBudget, WindowShare};
use crate::{ByteStream, Connection, NetError, StreamWriter, Traffic};

/// The default priority is 0.
const LOW_PRIORITY: i32 = -1;

pub(super) struct IrohConnection {
    quic: iroh::endpoint::Connection,
    window_share: Mutex<WindowShare>,
}

impl IrohConnection {
    pub fn new(quic: iroh::endpoint::Connection, budget: &WindowBudget) -> Arc<Self> {
        let window_share = WindowShare::new(budget).into();
        Arc::new(Self { quic, window_share })
    }
}

impl StreamWriter for SendStream {
    fn lower_priority(&mut self) {
        // This fails only on a closed stream, which the next write reports.
        self.set_priority(LOW_PRIORITY).ok();
    }
}

/// Reads the end of the stream on drop, if it has arrived. QUIC otherwise sends `STOP_SENDING`,
/// which adds 2 datagrams to the 4 of a request.
struct StreamReader(RecvStream);

impl AsyncRead for StreamReader {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        AsyncRead::poll_read(Pin::new(&mut self.0), context, buffer)
    }
}

impl Drop for StreamReader {
    fn drop(&mut self) {
        self.0.read(&mut [0]).now_or_never();
    }
}

fn box_stream(
    result: Result<(SendStream, RecvStream), ConnectionError>,
) -> Result<ByteStream, NetError> {
    let (writer, reader) = result.map_err(|_| NetError::Closed)?;
    Ok((Box::new(writer), Box::new(StreamReader(reader))))
}

#[async_trait]
impl Connection for IrohConnection {
    fn remote_id(&self) -> PeerId {
        PeerId(*self.quic.remote_id().as_bytes())
    }

    async fn open_stream(&self) -> Result<ByteStream, NetError> {
        box_stream(self.quic.open_bi().await)
    }

    async fn accept_stream(&self) -> Result<ByteStream, NetError> {
        box_stream(self.quic.accept_bi().await)
    }

    fn expand_receive_window(&self) {
        let mut share = self.window_share.lock();
        self.quic.set_receive_window(share.expand_window().into());
    }

    fn get_traffic(&self) -> Traffic {
        let statistics = self.quic.stats();
        Traffic {
            bytes_sent: statistics.udp_tx.bytes,
            bytes_received: statistics.udp_rx.bytes,
        }
    }

    fn get_round_trip_time(&self) -> Duration {
        let paths = self.quic.paths();
        let path = paths.iter().max_by_key(|path| path.is_selected());
        path.map_or(INITIAL_ROUND_TRIP_TIME, |path| path.rtt())
    }

    fn close(&self) {
        self.quic.close(VarInt::from_u32(0), b"");
    }
}
