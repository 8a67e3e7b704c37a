//! TLS 1.3 in which each side proves its peer key, as a raw public key (RFC 7250).

use std::sync::Arc;

use lumen_core::{PeerId, SecretKey};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{CryptoProvider, WebPkiSupportedAlgorithms, ring};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::server::AlwaysResolvesServerRawPublicKeys;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::sign::CertifiedKey;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error, ServerConfig,
    SignatureScheme,
};

use crate::WIRE_VERSION;
use crate::router::ED25519_SPKI_PREFIX;

/// The DER prefix of a PKCS #8 document that ends with an Ed25519 seed (RFC 8410).
const ED25519_PKCS8_PREFIX: [u8; 16] = [
    0x30, 0x2e, 0x02, 0x01, 0x00, 0x30, 0x05, 0x06, 0x03, 0x2b, 0x65, 0x70, 0x04, 0x22, 0x04, 0x20,
];

/// The configurations accept any peer key, so a dialer must check [`get_remote_id`].
pub(super) fn create_tls_configs(
    peer_key: &SecretKey,
) -> Result<(ClientConfig, ServerConfig), Error> {
    // The hybrid post-quantum exchange adds 2.5 kB to a handshake, and P-384 doubles its CPU time.
    #[expect(deprecated, reason = "it lacks only that exchange")]
    let provider = Arc::new(CryptoProvider {
        kx_groups: vec![ring::kx_group::X25519],
        ..ring::default_provider()
    });
    let private_key = [&ED25519_PKCS8_PREFIX[..], &peer_key.to_bytes()].concat();
    let public_key = [&ED25519_SPKI_PREFIX[..], &peer_key.peer_id().0].concat();
    let signing_key = ring::sign::any_eddsa_type(&PrivatePkcs8KeyDer::from(private_key))?;
    let key = Arc::new(CertifiedKey::new(vec![public_key.into()], signing_key));
    let verifier = Arc::new(PeerKeyVerifier(provider.signature_verification_algorithms));
    let protocols = vec![format!("lumen/{WIRE_VERSION}").into_bytes()];

    let mut client = ClientConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .dangerous()
        .with_custom_certificate_verifier(verifier.clone())
        .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(
            key.clone(),
        )));
    client.alpn_protocols = protocols.clone();
    (client.enable_sni, client.resumption) = (false, Resumption::disabled());
    let mut server = ServerConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_client_cert_verifier(verifier)
        .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(key)));
    (server.alpn_protocols, server.send_tls13_tickets) = (protocols, 0);
    Ok((client, server))
}

/// The key that the remote side of an established connection has proved.
pub(super) fn get_remote_id(connection: &noq::Connection) -> Option<PeerId> {
    let keys: Box<Vec<CertificateDer>> = connection.peer_identity()?.downcast().ok()?;
    parse_peer_key(keys.first()?).ok()
}

fn parse_peer_key(key: &CertificateDer) -> Result<PeerId, Error> {
    let bytes = key.strip_prefix(&ED25519_SPKI_PREFIX);
    (bytes.and_then(|bytes| bytes.try_into().ok()).map(PeerId))
        .filter(|peer_id| !peer_id.public_key().has_small_order())
        .ok_or(CertificateError::BadEncoding.into())
}

#[derive(Debug)]
struct PeerKeyVerifier(WebPkiSupportedAlgorithms);

/// Implements the methods that the verifiers of both sides share.
macro_rules! verify_signatures {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(rustls::PeerIncompatible::Tls13RequiredForQuic.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let key = key.as_ref().into();
            rustls::crypto::verify_tls13_signature_with_raw_key(message, &key, signature, &self.0)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for PeerKeyVerifier {
    fn verify_server_cert(
        &self,
        key: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        parse_peer_key(key).map(|_| ServerCertVerified::assertion())
    }

    verify_signatures!();
}

impl ClientCertVerifier for PeerKeyVerifier {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        parse_peer_key(key).map(|_| ClientCertVerified::assertion())
    }

    verify_signatures!();
}
