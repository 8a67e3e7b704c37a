//! Reliable, ordered, flow-controlled streams on a link.

use std::collections::VecDeque;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use bytes::{Buf, Bytes};
use lumen_net::ByteStream;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::Instant;

use super::connection::SimulatedConnection;
use super::link::{LinkFrame, LinkSide, SimulatedLinkState};
use super::wake_task;

/// The bytes that a writer may have sent beyond what the reader has consumed.
const WINDOW_BYTES: usize = 1_250_000;
const CREDIT_STEP_BYTES: usize = WINDOW_BYTES / 8;
const MAX_DATA_FRAME_BYTES: usize = 32 << 10;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct StreamId {
    pub opener: LinkSide,
    pub index: u64,
}

pub(super) enum StreamFrame {
    Data(Bytes),
    Finish,
    /// The reader consumed this many more bytes.
    Credit(usize),
    /// The reader was dropped.
    Stop,
}

#[derive(Default)]
pub(super) struct StreamState {
    /// Indexed by the writing side.
    pipes: [Pipe; 2],
    dropped_half_count: u8,
    /// Known from the stream's header.
    pub traffic_class: Option<usize>,
}

/// One direction of a stream.
#[derive(Default)]
struct Pipe {
    uncredited_bytes: usize,
    last_arrival: Option<Instant>,
    is_finish_sent: bool,
    is_stop_received: bool,
    writer_waker: Option<Waker>,
    received_data: VecDeque<Bytes>,
    consumed_bytes: usize,
    is_finish_received: bool,
    reader_waker: Option<Waker>,
}

impl StreamState {
    pub fn handle_frame(&mut self, receiver: LinkSide, frame: StreamFrame) {
        let [incoming, outgoing] = self
            .pipes
            .get_disjoint_mut([1 - receiver, receiver])
            .expect("the sides differ");
        let waker = match frame {
            StreamFrame::Data(data) => {
                incoming.received_data.push_back(data);
                &mut incoming.reader_waker
            }
            StreamFrame::Finish => {
                incoming.is_finish_received = true;
                &mut incoming.reader_waker
            }
            StreamFrame::Credit(byte_count) => {
                outgoing.uncredited_bytes -= byte_count;
                &mut outgoing.writer_waker
            }
            StreamFrame::Stop => {
                outgoing.is_stop_received = true;
                &mut outgoing.writer_waker
            }
        };
        wake_task(waker);
    }

    pub fn wake_side(&mut self, side: LinkSide) {
        wake_task(&mut self.pipes[side].writer_waker);
        wake_task(&mut self.pipes[1 - side].reader_waker);
    }
}

pub(super) fn create_stream_halves(
    connection: Arc<SimulatedConnection>,
    id: StreamId,
) -> ByteStream {
    let half = StreamHalf { connection, id };
    (
        Box::new(SimulatedWriter(half.clone())),
        Box::new(Reader(half)),
    )
}

#[derive(Clone)]
struct StreamHalf {
    connection: Arc<SimulatedConnection>,
    id: StreamId,
}

impl StreamHalf {
    fn get_stream<'a>(&self, state: &'a mut SimulatedLinkState) -> &'a mut StreamState {
        state
            .streams
            .get_mut(&self.id)
            .expect("a stream outlives its halves")
    }

    fn get_outgoing_pipe<'a>(&self, state: &'a mut SimulatedLinkState) -> &'a mut Pipe {
        &mut self.get_stream(state).pipes[self.connection.side]
    }

    fn get_incoming_pipe<'a>(&self, state: &'a mut SimulatedLinkState) -> &'a mut Pipe {
        &mut self.get_stream(state).pipes[1 - self.connection.side]
    }

    fn is_closed(&self, state: &SimulatedLinkState) -> bool {
        state.sides[self.connection.side].closed_at.is_some()
    }

    fn send_frame(&self, state: &mut SimulatedLinkState, frame: StreamFrame) {
        if self.is_closed(state) {
            return;
        }
        let is_ordered = matches!(frame, StreamFrame::Data(_) | StreamFrame::Finish);
        let earliest_arrival = self
            .get_outgoing_pipe(state)
            .last_arrival
            .filter(|_| is_ordered);
        let SimulatedConnection { link, side, .. } = &*self.connection;
        let arrival = link.send_frame(
            state,
            *side,
            LinkFrame::Stream(self.id, frame),
            earliest_arrival,
        );
        if is_ordered {
            self.get_outgoing_pipe(state).last_arrival = Some(arrival);
        }
    }

    fn send_finish(&self, state: &mut SimulatedLinkState) {
        if !std::mem::replace(&mut self.get_outgoing_pipe(state).is_finish_sent, true) {
            self.send_frame(state, StreamFrame::Finish);
        }
    }

    fn release_stream(&self, state: &mut SimulatedLinkState) {
        let stream = self.get_stream(state);
        stream.dropped_half_count += 1;
        if stream.dropped_half_count == 4 {
            state.streams.remove(&self.id);
        }
    }
}

struct SimulatedWriter(StreamHalf);

impl lumen_net::StreamWriter for SimulatedWriter {}

impl AsyncWrite for SimulatedWriter {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        data: &[u8],
    ) -> Poll<io::Result<usize>> {
        let state = &mut *self.0.connection.link.state.lock();
        if self.0.is_closed(state) {
            return Poll::Ready(Err(io::ErrorKind::NotConnected.into()));
        }
        let pipe = self.0.get_outgoing_pipe(state);
        if pipe.is_stop_received || pipe.is_finish_sent {
            return Poll::Ready(Err(io::ErrorKind::ConnectionReset.into()));
        }
        if pipe.uncredited_bytes == WINDOW_BYTES {
            pipe.writer_waker = Some(context.waker().clone());
            return Poll::Pending;
        }
        let byte_count = data
            .len()
            .min(MAX_DATA_FRAME_BYTES)
            .min((self.0.connection.link).get_max_frame_bytes(self.0.connection.side))
            .min(WINDOW_BYTES - pipe.uncredited_bytes);
        if byte_count > 0 {
            pipe.uncredited_bytes += byte_count;
            self.0.send_frame(
                state,
                StreamFrame::Data(Bytes::copy_from_slice(&data[..byte_count])),
            );
        }
        Poll::Ready(Ok(byte_count))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.0.send_finish(&mut self.0.connection.link.state.lock());
        Poll::Ready(Ok(()))
    }
}

impl Drop for SimulatedWriter {
    fn drop(&mut self) {
        let state = &mut *self.0.connection.link.state.lock();
        self.0.send_finish(state);
        self.0.release_stream(state);
    }
}

struct Reader(StreamHalf);

impl AsyncRead for Reader {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let state = &mut *self.0.connection.link.state.lock();
        let is_closed = self.0.is_closed(state);
        let pipe = self.0.get_incoming_pipe(state);
        if pipe.received_data.is_empty() && !pipe.is_finish_received {
            if is_closed {
                return Poll::Ready(Err(io::ErrorKind::NotConnected.into()));
            }
            pipe.reader_waker = Some(context.waker().clone());
            return Poll::Pending;
        }
        while buffer.remaining() > 0
            && let Some(data) = pipe.received_data.front_mut()
        {
            let byte_count = data.len().min(buffer.remaining());
            buffer.put_slice(&data[..byte_count]);
            data.advance(byte_count);
            pipe.consumed_bytes += byte_count;
            if data.is_empty() {
                pipe.received_data.pop_front();
            }
        }
        if pipe.consumed_bytes >= CREDIT_STEP_BYTES {
            let credit = StreamFrame::Credit(std::mem::take(&mut pipe.consumed_bytes));
            self.0.send_frame(state, credit);
        }
        Poll::Ready(Ok(()))
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        let state = &mut *self.0.connection.link.state.lock();
        if !self.0.get_incoming_pipe(state).is_finish_sent {
            self.0.send_frame(state, StreamFrame::Stop);
        }
        self.0.release_stream(state);
    }
}
