//! [`Connection`] over QUIC.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use async_trait::async_trait;
use futures::FutureExt;
use lumen_core::PeerId;
use noq::{ConnectionError, PathId, RecvStream, SendStream, VarInt};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, ReadBuf};

use super::driver::RouterDriver;
use super::endpoint::INITIAL_ROUND_TRIP_TIME;
use super::receive_window::{WindowBudget, WindowShare};
use super::send_buffer::{BudgetedWriter, SendAccount, SendBudget};
use crate::{ByteStream, Connection, NetError, Traffic};

/// Counts what the router adds to the packets of one peer from now on.
pub(super) struct OverheadMeter {
    driver: Arc<RouterDriver>,
    remote_id: PeerId,
    baseline: Traffic,
}

impl OverheadMeter {
    pub fn new(driver: &Arc<RouterDriver>, remote_id: PeerId) -> Self {
        Self {
            driver: driver.clone(),
            remote_id,
            baseline: driver.with_router(|router, _| router.get_quic_overhead(remote_id)),
        }
    }
}

pub(super) struct QuicConnection {
    overhead: OverheadMeter,
    quic: noq::Connection,
    window_share: Mutex<WindowShare>,
    send_account: SendAccount,
}

impl QuicConnection {
    pub fn new(
        overhead: OverheadMeter,
        quic: noq::Connection,
        window_budget: &WindowBudget,
        send_budget: &SendBudget,
    ) -> Arc<Self> {
        Arc::new(Self {
            overhead,
            window_share: WindowShare::new(window_budget).into(),
            send_account: SendAccount::new(send_budget, &quic),
            quic,
        })
    }

    fn box_stream(
        &self,
        result: Result<(SendStream, RecvStream), ConnectionError>,
    ) -> Result<ByteStream, NetError> {
        let (writer, reader) = result.map_err(|_| NetError::Closed)?;
        let writer = BudgetedWriter::new(writer, &self.send_account);
        Ok((Box::new(writer), Box::new(StreamReader(reader))))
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

#[async_trait]
impl Connection for QuicConnection {
    fn remote_id(&self) -> PeerId {
        self.overhead.remote_id
    }

    async fn open_stream(&self) -> Result<ByteStream, NetError> {
        self.box_stream(self.quic.open_bi().await)
    }

    async fn accept_stream(&self) -> Result<ByteStream, NetError> {
        self.box_stream(self.quic.accept_bi().await)
    }

    fn expand_receive_window(&self) {
        let mut share = self.window_share.lock();
        self.quic.set_receive_window(share.expand_window().into());
    }

    fn get_traffic(&self) -> Traffic {
        let statistics = self.quic.stats();
        let driver = &self.overhead.driver;
        let overhead = driver.with_router(|router, _| router.get_quic_overhead(self.remote_id()));
        (overhead - self.overhead.baseline)
            + Traffic {
                bytes_sent: statistics.udp_tx.bytes,
                bytes_received: statistics.udp_rx.bytes,
            }
    }

    fn get_round_trip_time(&self) -> Duration {
        (self.quic.rtt(PathId::ZERO)).unwrap_or(INITIAL_ROUND_TRIP_TIME)
    }

    fn close(&self) {
        self.quic.close(VarInt::from_u32(0), b"");
    }
}
