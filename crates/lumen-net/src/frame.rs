//! Length-prefixed frames over a byte stream.

use std::future::Future;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::{BufMut, Bytes};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::time::{Instant, timeout_at};

use crate::exchange::MAX_RESPONSE_BYTES;
use crate::header::{PROOF_BYTES, Proof};
use crate::pooled_connection::StreamLease;
use crate::rate_limit::Throttle;
use crate::stream_activity::StreamActivity;
use crate::{NetError, Stream, StreamWriter, TransferProgress, decode_message, encode_message};

/// The largest frame.
pub const MAX_FRAME_BYTES: usize = 4 << 20;

/// A read or write fails after this long without progress.
pub(crate) const STALL_TIMEOUT: Duration = Duration::from_secs(60);
/// The length of [`MAX_FRAME_BYTES`] as a LEB128 varint.
const MAX_LENGTH_PREFIX_BYTES: usize = 4;
/// This much of a frame is copied behind its prefix, so that the prefix never takes its own packet.
const COALESCED_BYTES: usize = 4096;
/// The first allocation for a frame, which then doubles as bytes arrive.
const INITIAL_BUFFER_BYTES: usize = 16 << 10;
/// The most consecutive messages of unknown kinds that a receiver skips.
const MAX_SKIPPED_MESSAGES: usize = 16;
/// The longest time for which the upload limit may hide an urgent response from its requester.
const MAX_URGENT_RESPONSE_DELAY: Duration = Duration::from_millis(100);

fn get_activity(lease: &Option<Arc<StreamLease>>) -> Option<Arc<StreamActivity>> {
    lease.as_ref()?.activity.clone()
}

async fn await_progress(
    activity: &Option<Arc<StreamActivity>>,
    stall_timeout: Duration,
    operation: impl Future<Output = io::Result<usize>>,
) -> Result<usize, NetError> {
    let transfer = pin!(async {
        match tokio::time::timeout(stall_timeout, operation).await {
            Ok(Ok(0) | Err(_)) => Err(NetError::Closed),
            Ok(Ok(byte_count)) => Ok(byte_count),
            Err(_) => Err(NetError::Timeout),
        }
    });
    match activity {
        Some(activity) => activity.run_transfer(transfer).await,
        None => transfer.await,
    }
}

fn check_frame_length(length: usize, max_bytes: usize) -> Result<(), NetError> {
    if length > max_bytes {
        return Err(NetError::Protocol(format!(
            "the frame has {length} bytes, but the maximum is {max_bytes}"
        )));
    }
    Ok(())
}

/// The sending half of a stream. Dropping it ends the stream after the frames already sent.
pub struct FrameSender {
    pub(crate) writer: Box<dyn StreamWriter>,
    pub(crate) throttle: Throttle,
    /// When the requester of an exchange stops waiting.
    pub(crate) deadline: Option<Instant>,
    /// The stream header or proof, which is sent with the first frame.
    preamble: Vec<u8>,
    /// Set during a write, so it stays set if the write is canceled or fails.
    has_partial_write: bool,
    /// `None` without a connection.
    lease: Option<Arc<StreamLease>>,
    /// `None` if the stream cannot be preempted.
    pub(crate) activity: Option<Arc<StreamActivity>>,
}

impl FrameSender {
    pub(crate) fn new(
        writer: Box<dyn StreamWriter>,
        preamble: Vec<u8>,
        lease: impl Into<Option<Arc<StreamLease>>>,
    ) -> Self {
        let lease = lease.into();
        Self {
            writer,
            throttle: Throttle::default(),
            deadline: None,
            preamble,
            has_partial_write: false,
            activity: get_activity(&lease),
            lease,
        }
    }

    /// Reports the further bytes to `progress`, with which the caller applies the timeout. Flow
    /// control can block a write for minutes while the remote side reads.
    pub fn set_progress(&mut self, progress: &TransferProgress) {
        self.throttle.progress = Some(progress.clone());
    }

    /// Sends one length-prefixed frame under backpressure. Without [`Self::set_progress`], it fails
    /// with `Timeout` if the remote side stalls for 60 s. After a canceled or failed call, every
    /// later call fails with `Closed`.
    pub async fn send_frame(&mut self, frame: &[u8]) -> Result<(), NetError> {
        check_frame_length(frame.len(), MAX_FRAME_BYTES)?;
        if std::mem::replace(&mut self.has_partial_write, true) {
            return Err(NetError::Closed);
        }
        let (head, tail) = frame.split_at(frame.len().min(COALESCED_BYTES));
        let mut prefixed_head = std::mem::take(&mut self.preamble);
        prefixed_head.reserve(MAX_LENGTH_PREFIX_BYTES + head.len());
        postcard::to_extend(&frame.len(), &mut prefixed_head)?;
        prefixed_head.extend_from_slice(head);
        if let Some(deadline) = self.deadline.take() {
            prefixed_head.extend_from_slice(tail);
            return self.send_response(&prefixed_head, deadline).await;
        }
        let grant_bytes = self.throttle.get_grant_bytes();
        let stall_timeout = match self.throttle.progress {
            Some(_) => Duration::MAX,
            None => STALL_TIMEOUT,
        };
        for mut chunk in prefixed_head
            .chunks(grant_bytes)
            .chain(tail.chunks(grant_bytes))
        {
            self.throttle.charge_bytes(chunk.len()).await;
            while !chunk.is_empty() {
                let byte_count =
                    await_progress(&self.activity, stall_timeout, self.writer.write(chunk)).await?;
                chunk = &chunk[byte_count..];
                if let Some(lease) = &self.lease {
                    lease.record_write(byte_count);
                }
                if let Some(progress) = &self.throttle.progress {
                    progress.add_bytes(byte_count);
                }
            }
        }
        self.has_partial_write = false;
        Ok(())
    }

    /// Sends the response of an exchange, unless the upload limit holds it back until `deadline`.
    async fn send_response(&mut self, message: &[u8], deadline: Instant) -> Result<(), NetError> {
        if message.len() > MAX_RESPONSE_BYTES {
            self.writer.require_stream();
            return Err(NetError::Closed);
        }
        // The rest of the time is for the response's own bytes.
        let start_deadline = deadline - (deadline - Instant::now()) / 2;
        let charging = self.throttle.charge_message(message.len(), start_deadline);
        if !matches!(timeout_at(deadline, charging).await, Ok(Ok(()))) {
            self.writer.report_busy();
            return Err(NetError::Overloaded("upload bytes"));
        }
        (self.writer.write_all(message).await).map_err(|_| NetError::Closed)?;
        self.has_partial_write = false;
        Ok(())
    }

    /// Sends `message` as one frame.
    pub async fn send_message<T: Serialize + Sync>(&mut self, message: &T) -> Result<(), NetError> {
        self.send_frame(&encode_message(message)?).await
    }

    /// Sends a response whose delay the requester must not take for silence. If the upload limit
    /// holds it back in an exchange, the requester is told at once to fetch it on a stream.
    pub async fn send_urgent_response<T: Serialize + Sync>(
        &mut self,
        message: &T,
    ) -> Result<(), NetError> {
        if !self.writer.is_exchange() {
            return self.send_message(message).await;
        }
        let result = tokio::time::timeout(MAX_URGENT_RESPONSE_DELAY, self.send_message(message));
        result.await.unwrap_or_else(|_| {
            self.writer.require_stream();
            Ok(())
        })
    }
}

/// The element of the stream that a receiver reads next.
#[derive(Clone, Copy)]
enum Element {
    Proof,
    LengthPrefix,
    Frame { length: usize },
}

/// The receiving half of a stream.
pub struct FrameReceiver {
    reader: Box<dyn AsyncRead + Send + Unpin>,
    pub(crate) throttle: Throttle,
    element: Element,
    /// The received part of `element`.
    buffer: Vec<u8>,
    /// Bytes that were read but not yet charged to `throttle`.
    uncharged_bytes: usize,
    /// `None` without a connection.
    lease: Option<Arc<StreamLease>>,
    /// `None` if the stream cannot be preempted.
    pub(crate) activity: Option<Arc<StreamActivity>>,
}

impl FrameReceiver {
    pub(crate) fn new(
        reader: Box<dyn AsyncRead + Send + Unpin>,
        expects_proof: bool,
        lease: impl Into<Option<Arc<StreamLease>>>,
    ) -> Self {
        let lease = lease.into();
        Self {
            reader,
            throttle: Throttle::default(),
            element: if expects_proof {
                Element::Proof
            } else {
                Element::LengthPrefix
            },
            buffer: Vec::new(),
            uncharged_bytes: 0,
            activity: get_activity(&lease),
            lease,
        }
    }

    /// Makes `frame` precede the bytes of the reader.
    pub(crate) fn with_frame(mut self, frame: Vec<u8>) -> Self {
        self.element = Element::Frame {
            length: frame.len(),
        };
        (self.uncharged_bytes, self.buffer) = (frame.len(), frame);
        self
    }

    /// Reports the further bytes to `progress`.
    pub fn set_progress(&mut self, progress: &TransferProgress) {
        self.throttle.progress = Some(progress.clone());
    }

    /// Receives a frame of at most `max_bytes`. Cancel-safe. `Closed` at the end of the stream,
    /// `Timeout` after 60 s without a byte; callers apply shorter timeouts. A lost connection also
    /// gives `Closed`, so a protocol must mark the successful end of a sequence with a message.
    pub async fn receive_frame(&mut self, max_bytes: usize) -> Result<Bytes, NetError> {
        loop {
            let target_length = match self.element {
                Element::Proof => match Proof::from_slice(&self.buffer) {
                    Ok(proof) => {
                        if let Some(lease) = &self.lease {
                            lease.connection.verify_response_proof(proof)?;
                        }
                        self.start_element(Element::LengthPrefix);
                        continue;
                    }
                    Err(_) => PROOF_BYTES,
                },
                Element::LengthPrefix => {
                    let is_complete = self.buffer.last().is_some_and(|byte| byte & 0x80 == 0);
                    if is_complete || self.buffer.len() == MAX_LENGTH_PREFIX_BYTES {
                        let length = postcard::from_bytes_exact(&self.buffer)?;
                        self.start_element(Element::Frame { length });
                        continue;
                    }
                    self.buffer.len() + 1
                }
                Element::Frame { length } => {
                    check_frame_length(length, max_bytes.min(MAX_FRAME_BYTES))?;
                    if self.buffer.len() == length
                        || self.uncharged_bytes >= self.throttle.get_grant_bytes()
                    {
                        self.throttle.charge_bytes(self.uncharged_bytes).await;
                        self.uncharged_bytes = 0;
                    }
                    if self.buffer.len() == length {
                        if let Some(lease) = &self.lease {
                            lease.release_buffer();
                        }
                        return Ok(self.start_element(Element::LengthPrefix).into());
                    }
                    length
                }
            };
            self.read_bytes(target_length - self.buffer.len()).await?;
        }
    }

    /// Receives one message of at most `max_bytes`, skipping variants of `T` that this build does
    /// not know. Fails with `Unsupported` if the remote side refuses the request. Cancel-safe.
    pub async fn receive_message<T: DeserializeOwned>(
        &mut self,
        max_bytes: usize,
    ) -> Result<T, NetError> {
        for _ in 0..=MAX_SKIPPED_MESSAGES {
            let frame = self.receive_frame(max_bytes).await?;
            match decode_message(&frame) {
                Err(NetError::Unsupported) if !frame.is_empty() => {}
                result => return result,
            }
        }
        Err(NetError::Protocol(format!(
            "over {MAX_SKIPPED_MESSAGES} consecutive messages are of unknown kinds"
        )))
    }

    pub(crate) fn get_activity(&self) -> Option<&Arc<StreamActivity>> {
        self.activity.as_ref()
    }

    /// Returns the bytes of the completed element.
    fn start_element(&mut self, element: Element) -> Vec<u8> {
        self.element = element;
        std::mem::take(&mut self.buffer)
    }

    /// Appends between 1 and `max_bytes` bytes to the buffer.
    async fn read_bytes(&mut self, max_bytes: usize) -> Result<(), NetError> {
        if self.buffer.len() == self.buffer.capacity() {
            let growth_bytes = max_bytes.min(self.buffer.len().max(INITIAL_BUFFER_BYTES));
            if self.buffer.len() >= INITIAL_BUFFER_BYTES
                && let Some(lease) = &self.lease
            {
                lease.reserve_buffer(growth_bytes)?;
            }
            self.buffer.reserve_exact(growth_bytes);
        }
        let mut destination =
            (&mut self.buffer).limit(max_bytes.min(self.throttle.get_grant_bytes()));
        let byte_count = await_progress(
            &self.activity,
            STALL_TIMEOUT,
            self.reader.read_buf(&mut destination),
        )
        .await?;
        self.uncharged_bytes += byte_count;
        if let Some(lease) = &self.lease {
            lease.record_read(byte_count);
        }
        if let Some(progress) = &self.throttle.progress {
            progress.record_response();
            progress.add_bytes(byte_count);
        }
        Ok(())
    }
}

impl Stream {
    /// Receives the first message of an incoming stream. If this build cannot decode it, the opener
    /// gets `Unsupported` and the connection stays open.
    pub async fn receive_request<T: DeserializeOwned>(
        &mut self,
        max_bytes: usize,
    ) -> Result<T, NetError> {
        let frame = self.receiver.receive_frame(max_bytes).await?;
        let result = decode_message(&frame);
        // An empty frame only establishes the connection, and its sender reads no response.
        if result.is_err() && !frame.is_empty() {
            self.refuse_request().await?;
        }
        result
    }

    /// Makes the opener's request fail with `Unsupported`.
    pub async fn refuse_request(&mut self) -> Result<(), NetError> {
        self.sender.send_frame(&[]).await
    }
}
