//! The [`DatagramSocket`] over UDP. iroh does not share its socket, so this one has its own port.
//!
//! Two peers derive their keys from their peer keys alone, so the first datagram needs no handshake.

use std::io;
use std::net::SocketAddr;
use std::num::NonZero;
use std::sync::{Arc, OnceLock};

use async_trait::async_trait;
use ed25519_dalek::{SigningKey, VerifyingKey};
use lru::LruCache;
use lumen_core::{PeerId, SecretKey};
use parking_lot::Mutex;
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use socket2::{Domain, SockRef, Socket, Type};
use tokio::net::UdpSocket;
use tokio::sync::watch;

use crate::header::ShortProof;
use crate::{Datagram, DatagramSocket, NetworkSecret, Traffic};

/// Changes with the ALPN, because exchanges carry the same messages as streams.
const WIRE_VERSION: u8 = 4;
/// The unencrypted version, sender ID, nonce and proof.
const HEADER_BYTES: usize = 1 + size_of::<PeerId>() + NONCE_LEN + size_of::<ShortProof>();
const KEY_CONTEXT: &str = "lumen datagram key v1";
/// The datagram port is the listen port with this bit flipped. Consecutive listen ports then do
/// not collide, and a port below the ephemeral range maps to another such port.
const PORT_BIT: u16 = 0x2000;
/// Replaces [`PORT_BIT`] where that would pair a privileged port with an unprivileged one.
const ALTERNATE_PORT_BIT: u16 = 0x200;
const FIRST_UNPRIVILEGED_PORT: u16 = 1024;
const MAX_DATAGRAM_BYTES: usize = 1472;
/// Several neighborhoods. A miss costs one X25519 operation.
const MAX_CACHED_KEYS: NonZero<usize> = NonZero::new(512).unwrap();
/// The operating system may grant less.
const RECEIVE_BUFFER_BYTES: usize = 2 << 20;

/// Converts a listen address to its datagram address, and back.
pub fn toggle_datagram_port(mut address: SocketAddr) -> SocketAddr {
    let bit = match address.port() & !PORT_BIT {
        ..FIRST_UNPRIVILEGED_PORT => ALTERNATE_PORT_BIT,
        _ => PORT_BIT,
    };
    address.set_port(address.port() ^ bit);
    address
}

pub(super) struct UdpDatagramSocket {
    /// `None` after [`Self::close`].
    socket: watch::Sender<Option<Arc<UdpSocket>>>,
    local_id: PeerId,
    secret_scalar: [u8; 32],
    /// Until it is set, every incoming datagram is dropped.
    network_secret: OnceLock<NetworkSecret>,
    keys: Mutex<LruCache<PeerId, [u8; 32]>>,
    traffic: Mutex<Traffic>,
}

impl UdpDatagramSocket {
    pub fn bind(address: SocketAddr, peer_key: &SecretKey) -> io::Result<Self> {
        let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
        if address.is_ipv6() {
            // As for the listen port, an IPv6 wildcard must not open the port on IPv4.
            socket.set_only_v6(true)?;
        }
        socket.set_nonblocking(true)?;
        socket.set_recv_buffer_size(RECEIVE_BUFFER_BYTES).ok();
        socket.bind(&address.into())?;
        let socket = UdpSocket::from_std(socket.into())?;
        Ok(Self {
            socket: watch::Sender::new(Some(Arc::new(socket))),
            local_id: peer_key.peer_id(),
            secret_scalar: SigningKey::from_bytes(&peer_key.to_bytes()).to_scalar_bytes(),
            network_secret: OnceLock::new(),
            keys: Mutex::new(LruCache::new(MAX_CACHED_KEYS)),
            traffic: Mutex::default(),
        })
    }

    pub fn get_traffic(&self) -> Traffic {
        *self.traffic.lock()
    }

    /// Releases the port.
    pub async fn close(&self) {
        self.socket.send_replace(None);
        self.socket.closed().await;
    }

    /// The key shared with `remote_id`; `None` unless that is a public key of large order.
    fn get_key(&self, remote_id: PeerId) -> Option<LessSafeKey> {
        let derive_key = || {
            let public_key = VerifyingKey::from_bytes(&remote_id.0).ok();
            let public_key = public_key.filter(|key| !key.is_weak()).ok_or(())?;
            let shared_point = public_key.to_montgomery().mul_clamped(self.secret_scalar);
            let (low_id, high_id) = (self.local_id.min(remote_id), self.local_id.max(remote_id));
            let material = [shared_point.0, low_id.0, high_id.0];
            Ok::<_, ()>(blake3::derive_key(KEY_CONTEXT, material.as_flattened()))
        };
        let key = *(self.keys.lock().try_get_or_insert(remote_id, derive_key)).ok()?;
        Some(LessSafeKey::new(
            UnboundKey::new(&CHACHA20_POLY1305, &key).ok()?,
        ))
    }

    /// The sender's ID is authenticated, so a datagram cannot be reflected to its sender.
    fn encrypt_payload(&self, remote_id: PeerId, mut payload: Vec<u8>) -> Option<Vec<u8>> {
        let nonce_bytes: [u8; NONCE_LEN] = rand::random();
        let nonce = Nonce::assume_unique_for_key(nonce_bytes);
        let (proof, plaintext) = payload.split_at_mut_checked(size_of::<ShortProof>())?;
        let header = [&[WIRE_VERSION], &self.local_id.0[..], &nonce_bytes, proof].concat();
        let key = self.get_key(remote_id)?;
        let tag = key.seal_in_place_separate_tag(nonce, Aad::from(&header), plaintext);
        Some([&header[..], plaintext, tag.ok()?.as_ref()].concat())
    }

    fn decrypt_payload(&self, bytes: &mut [u8]) -> Option<(PeerId, Vec<u8>)> {
        let (header, ciphertext) = bytes.split_first_chunk_mut::<HEADER_BYTES>()?;
        let (WIRE_VERSION, sender_bytes, nonce_bytes, proof) =
            postcard::from_bytes_exact(header).ok()?
        else {
            return None;
        };
        let sender_id = PeerId(sender_bytes);
        // A host without the secret costs one hash, and evicts no key from the cache.
        if !(self.network_secret.get()?).verify_short_proof(&sender_id, &self.local_id, proof) {
            return None;
        }
        let nonce = Nonce::assume_unique_for_key(nonce_bytes);
        let key = self.get_key(sender_id)?;
        let plaintext = key
            .open_in_place(nonce, Aad::from(header), ciphertext)
            .ok()?;
        Some((sender_id, [&proof[..], plaintext].concat()))
    }

    async fn receive_valid_datagram(&self, socket: &UdpSocket) -> Datagram {
        let mut buffer = [0; MAX_DATAGRAM_BYTES];
        loop {
            // An error reports the failure of an earlier datagram, not of the socket.
            let Ok((length, source)) = socket.recv_from(&mut buffer).await else {
                continue;
            };
            self.traffic.lock().bytes_received += length as u64;
            if let Some((remote_id, payload)) = self.decrypt_payload(&mut buffer[..length]) {
                return Datagram {
                    remote_id,
                    remote_address: toggle_datagram_port(source),
                    payload,
                };
            }
        }
    }
}

#[async_trait]
impl DatagramSocket for UdpDatagramSocket {
    fn generate_random_key(&self) -> [u8; 32] {
        rand::random()
    }

    fn set_network_secret(&self, secret: NetworkSecret) {
        self.network_secret.set(secret).ok();
    }

    fn send_datagram(&self, datagram: Datagram) {
        let destination = toggle_datagram_port(datagram.remote_address).into();
        // tokio's `try_send_to` would fail until the reactor has first polled the socket.
        if let Some(bytes) = self.encrypt_payload(datagram.remote_id, datagram.payload)
            && let Some(socket) = self.socket.borrow().as_deref()
            && let Ok(length) = SockRef::from(socket).send_to(&bytes, &destination)
        {
            self.traffic.lock().bytes_sent += length as u64;
        }
    }

    async fn receive_datagram(&self) -> Option<Datagram> {
        let mut changes = self.socket.subscribe();
        let socket = changes.borrow_and_update().clone()?;
        tokio::select! {
            biased;
            datagram = self.receive_valid_datagram(&socket) => Some(datagram),
            _ = changes.changed() => None,
        }
    }
}

#[test]
fn ports_form_pairs_of_equal_privilege() {
    for port in 0..=u16::MAX {
        let address = toggle_datagram_port(([127, 0, 0, 1], port).into());
        assert_ne!(address.port(), port);
        assert_eq!(address.port() < 1024, port < 1024);
        assert_eq!(toggle_datagram_port(address).port(), port);
    }
}

#[tokio::test]
async fn sender_without_the_secret_causes_no_key_derivation() {
    let [receiver, outsider, member] = [(1, 7), (2, 8), (3, 7)].map(|(key_byte, secret_byte)| {
        let key = SecretKey::from_bytes([key_byte; 32]);
        let socket = UdpDatagramSocket::bind(([127, 0, 0, 1], 0).into(), &key).unwrap();
        socket.set_network_secret(NetworkSecret([secret_byte; 32]));
        socket
    });
    for (sender, is_member) in [(outsider, false), (member, true)] {
        let secret = sender.network_secret.get().unwrap();
        let proof = secret.compute_short_proof(&sender.local_id, &receiver.local_id);
        let mut bytes = sender
            .encrypt_payload(receiver.local_id, proof.into())
            .unwrap();
        assert_eq!(receiver.decrypt_payload(&mut bytes).is_some(), is_member);
        assert_eq!(receiver.keys.lock().contains(&sender.local_id), is_member);
    }
}

#[tokio::test]
async fn ipv6_socket_excludes_ipv4() {
    let address = (std::net::Ipv4Addr::LOCALHOST.to_ipv6_mapped(), 0).into();
    assert!(UdpDatagramSocket::bind(address, &SecretKey::from_bytes([1; 32])).is_err());
}
