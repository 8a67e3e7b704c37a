//! Peer transport, connection pool, framing, rate limits and relay.
//!
//! [`Network`] turns a [`Transport`] into authenticated, framed [`Stream`]s. Everything above the
//! transport is deterministic, so it runs unchanged in the simulator. The wire format is specified
//! in `docs/protocol/transport.md`.

mod address;
mod batch;
mod codec;
mod connection_task;
mod error;
mod exchange;
mod executor;
mod fair_quota;
mod frame;
mod header;
mod load;
mod network;
mod network_state;
mod pool;
mod pooled_connection;
mod rate_limit;
mod router;
mod stream;
mod stream_activity;
mod tick;
mod ticket;
mod traffic_meter;
mod transfer_progress;
mod transport;
mod write_backoff;

pub use address::{Introducer, PeerAddress, Reachability};
pub use batch::{BatchDecoder, BatchEncoder, MAX_BATCH_BYTES, decode_batch, encode_batch};
pub use codec::{Compressed, Encoded, WIRE_REVISION, decode_message, encode_message};
pub use error::NetError;
pub use exchange::Delivery;
pub use executor::{Executor, Job, Task};
pub use fair_quota::{FairQuota, Reservation};
pub use frame::{FrameReceiver, FrameSender, MAX_FRAME_BYTES};
pub use header::{NetworkSecret, Service};
pub use load::{Backoff, Load, LoadPermit, Priority, RetryBudget, RetryClass};
pub use network::{Network, NetworkOptions};
pub use router::{
    Cipher, CipherContext, ForwardingLimits, Link, MAX_DATAGRAM_BYTES, MAX_PACKET_BYTES,
    NullCipher, PacketNonce, Received, RelayUrl, Route, Router, RouterOptions, ShortPeerId,
    Transmit, WIRE_VERSION, is_local_address,
};
pub use stream::Stream;
pub use tick::{
    TICK, align_deadline, get_next_tick, set_tick_origin, sleep_aligned, sleep_until_tick,
};
pub use ticket::{PeerAddressV1, Ticket, TicketError};
pub use traffic_meter::TrafficMeter;
pub use transfer_progress::{TransferProgress, TransferTotals};
pub use transport::{
    ByteStream, Connection, Datagram, DatagramSocket, MAX_PACKET_AGE, StreamWriter, Traffic,
    Transport,
};
pub use write_backoff::{BackoffNotice, WriteBackoffs};

#[cfg(feature = "sockets")]
mod socket_transport;
#[cfg(feature = "sockets")]
pub use socket_transport::{
    PeerCipher, RelayOptions, RelayServer, SocketOptions, bind_socket_transport,
};
