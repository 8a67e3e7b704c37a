//! A bound on the bytes that all connections together buffer until they are acknowledged.
//!
//! QUIC has only a fixed bound per connection and does not report its use. It keeps a reference to
//! each long write until that is acknowledged, so the drop of that reference gives the count.

use std::collections::BTreeMap;
use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use noq::{Connection, SendStream, VarInt, WeakConnectionHandle};
use parking_lot::Mutex;
use tokio::io::AsyncWrite;
use tokio::runtime::Handle;
use tokio::time::Instant;

use crate::StreamWriter;

/// Exceeds the stream windows of all served rounds plus all forwarded writes.
const MAX_BUFFERED_BYTES: usize = 128 << 20;
/// Bounds the part of an allocation that a partial write leaves unused.
const MAX_WRITE_BYTES: usize = 32 << 10;
/// The default priority is 0.
const LOW_PRIORITY: i32 = -1;

/// Counts the buffered bytes of all connections.
#[derive(Clone, Default)]
pub(super) struct SendBudget(Arc<Mutex<BufferUsage>>);

#[derive(Default)]
struct BufferUsage {
    /// By sequence number.
    entries: BTreeMap<u64, BufferEntry>,
    next_sequence_number: u64,
    total_bytes: usize,
}

struct BufferEntry {
    connection: Arc<WeakConnectionHandle>,
    byte_count: usize,
    created_at: Instant,
}

impl BufferUsage {
    fn remove_entry(&mut self, sequence_number: u64) -> usize {
        let entry = self.entries.remove(&sequence_number);
        let byte_count = entry.map_or(0, |entry| entry.byte_count);
        self.total_bytes -= byte_count;
        byte_count
    }

    /// Over the limit, removes the connection with the highest sum of bytes times their age.
    fn evict_connection(&mut self) -> Option<Arc<WeakConnectionHandle>> {
        if self.total_bytes <= MAX_BUFFERED_BYTES {
            return None;
        }
        let (now, mut costs) = (Instant::now(), BTreeMap::new());
        for entry in self.entries.values() {
            let key = Arc::as_ptr(&entry.connection);
            costs.entry(key).or_insert((0, &entry.connection)).0 +=
                entry.byte_count as u128 * (now - entry.created_at).as_nanos();
        }
        let connection = costs.into_values().max_by_key(|(cost, _)| *cost)?.1.clone();
        self.entries
            .retain(|_, entry| !Arc::ptr_eq(&entry.connection, &connection));
        self.total_bytes = self.entries.values().map(|entry| entry.byte_count).sum();
        Some(connection)
    }
}

/// One connection's handle to a budget.
#[derive(Clone)]
pub(super) struct SendAccount {
    budget: SendBudget,
    /// Weak, because the connection's buffers hold accounts.
    connection: Arc<WeakConnectionHandle>,
}

impl SendAccount {
    pub fn new(budget: &SendBudget, connection: &Connection) -> Self {
        Self {
            budget: budget.clone(),
            connection: Arc::new(connection.weak_handle()),
        }
    }

    fn create_charge(&self) -> Arc<Charge> {
        let mut usage = self.budget.0.lock();
        usage.next_sequence_number += 1;
        Arc::new(Charge {
            account: self.clone(),
            sequence_number: usage.next_sequence_number,
        })
    }
}

/// Bytes that count until it is dropped or its connection is evicted.
struct Charge {
    account: SendAccount,
    sequence_number: u64,
}

impl Charge {
    /// Closes connections while the total exceeds the limit.
    fn add_bytes(&self, byte_count: usize) {
        let mut usage = self.account.budget.0.lock();
        let entry = usage.entries.entry(self.sequence_number);
        let entry = entry.or_insert_with(|| BufferEntry {
            connection: self.account.connection.clone(),
            byte_count: 0,
            created_at: Instant::now(),
        });
        entry.byte_count += byte_count;
        usage.total_bytes += byte_count;
        let handles = Vec::from_iter(std::iter::from_fn(|| usage.evict_connection()));
        // A connection holds its own lock while it drops a charge.
        drop(usage);
        for connection in handles.iter().filter_map(|handle| handle.upgrade()) {
            tracing::debug!("closing a connection: the send buffers are full");
            connection.close(VarInt::from_u32(0), b"");
        }
    }

    fn take_bytes(&self) -> usize {
        (self.account.budget.0.lock()).remove_entry(self.sequence_number)
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.take_bytes();
    }
}

struct ChargedBuffer {
    bytes: Box<[u8]>,
    _charge: Arc<Charge>,
}

impl AsRef<[u8]> for ChargedBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// A stream whose unacknowledged bytes count toward a budget.
pub(super) struct BudgetedWriter {
    stream: SendStream,
    /// The short writes since the last long one, which QUIC has copied.
    copied_charge: Arc<Charge>,
    runtime: Handle,
}

impl BudgetedWriter {
    pub fn new(stream: SendStream, account: &SendAccount) -> Self {
        Self {
            stream,
            copied_charge: account.create_charge(),
            runtime: Handle::current(),
        }
    }
}

impl AsyncWrite for BudgetedWriter {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &[u8],
    ) -> Poll<io::Result<usize>> {
        let buffer = &buffer[..buffer.len().min(MAX_WRITE_BYTES)];
        let charge = self.copied_charge.account.create_charge();
        let written_bytes = {
            let mut chunks: &mut [_] = &mut [Bytes::from_owner(ChargedBuffer {
                bytes: buffer.into(),
                _charge: charge.clone(),
            })];
            ready!(pin!(self.stream.write_many_chunks(&mut chunks)).poll(context))?
        };
        if Arc::strong_count(&charge) > 1 {
            // A stream's bytes are freed in order.
            charge.add_bytes(buffer.len() + self.copied_charge.take_bytes());
        } else {
            self.copied_charge.add_bytes(written_bytes);
        }
        Poll::Ready(Ok(written_bytes))
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

impl StreamWriter for BudgetedWriter {
    fn lower_priority(&mut self) {
        // This fails only on a closed stream, which the next write reports.
        self.stream.set_priority(LOW_PRIORITY).ok();
    }
}

impl Drop for BudgetedWriter {
    fn drop(&mut self) {
        // `finish` succeeds repeatedly on a stream that the remote side has stopped. For such a
        // stream, `stopped` would leave an entry in the connection until that closes.
        if self.stream.finish().is_err() || self.stream.finish().is_ok() {
            return;
        }
        let (completion, charge) = (self.stream.stopped(), self.copied_charge.clone());
        self.runtime.spawn(async move {
            completion.await.ok();
            drop(charge);
        });
    }
}
