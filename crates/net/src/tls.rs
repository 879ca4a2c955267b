//! TLS 1.3 with raw public keys (RFC 7250). A server is whoever holds the key that the charter lists.
//!
//! The configurations are plain `rustls` ones, so they serve blocking sockets as well. Sessions are
//! never resumed, so every connection proves its keys afresh.

use std::sync::Arc;

use gridlock_protocol::{Charter, PublicKey, SecretKey, ServerId, Session};
use rustls::{
    CertificateError, ClientConfig, CommonState, ConnectionCommon, DigitallySignedStruct, DistinguishedName,
    Error, ServerConfig, SignatureScheme,
    client::{
        AlwaysResolvesClientRawPublicKeys, Resumption,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    },
    crypto::{CryptoProvider, WebPkiSupportedAlgorithms, verify_tls13_signature_with_raw_key},
    pki_types::{CertificateDer, PrivateKeyDer, ServerName, SubjectPublicKeyInfoDer, UnixTime},
    server::{
        AlwaysResolvesServerRawPublicKeys,
        danger::{ClientCertVerified, ClientCertVerifier},
    },
    sign::CertifiedKey,
};

#[cfg(not(target_family = "wasm"))]
use rustls::crypto::aws_lc_rs as library;

#[cfg(target_family = "wasm")]
use crate::browser_crypto as library;

/// The DER that stands before an Ed25519 public key (RFC 8410).
const PUBLIC_KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
/// The DER that stands before an Ed25519 secret key.
const SECRET_KEY_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// For connecting to `server`: as another server if an `identity` is given, and anonymously otherwise.
pub fn client_config(charter: &Charter, server: ServerId, identity: Option<&SecretKey>) -> Arc<ClientConfig> {
    let builder = ClientConfig::builder_with_provider(provider())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the provider speaks TLS 1.3")
        .dangerous()
        .with_custom_certificate_verifier(Pinned::new(vec![charter.operator(server).key]));
    let mut config = match identity {
        Some(key) => {
            builder.with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(raw(key))))
        }
        None => builder.with_no_client_auth(),
    };
    config.resumption = Resumption::disabled();
    config.enable_sni = false;
    Arc::new(config)
}

/// Who may connect to a listener.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Audience {
    /// Anyone. Requests prove for themselves who makes them.
    Public,
    /// Only the charter's servers.
    Peers,
}

/// For accepting connections as the holder of `identity`.
pub fn server_config(charter: &Charter, identity: &SecretKey, audience: Audience) -> Arc<ServerConfig> {
    let builder = ServerConfig::builder_with_provider(provider())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the provider speaks TLS 1.3");
    let builder = match audience {
        Audience::Public => builder.with_no_client_auth(),
        Audience::Peers => {
            let keys = charter.terms().operators.iter().map(|operator| operator.key).collect();
            builder.with_client_cert_verifier(Pinned::new(keys))
        }
    };
    let mut config =
        builder.with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(raw(identity))));
    config.send_tls13_tickets = 0;
    Arc::new(config)
}

/// The name that `rustls` wants for a connection. It is neither sent nor checked.
pub fn server_name() -> ServerName<'static> {
    ServerName::try_from("gridlock").expect("a valid DNS name")
}

/// The server at the other end of a finished handshake, if it is one.
pub fn peer(charter: &Charter, connection: &CommonState) -> Option<ServerId> {
    charter.server_with(&key_in(connection.peer_certificates()?.first()?)?)
}

/// What both ends of a finished handshake, and nobody else, can call this connection.
pub fn session<Side>(connection: &ConnectionCommon<Side>) -> std::io::Result<Session> {
    let binding = connection.export_keying_material([0; 32], b"EXPORTER-Channel-Binding", None);
    binding.map(Session).map_err(std::io::Error::other)
}

fn provider() -> Arc<CryptoProvider> {
    use library::cipher_suite::{TLS13_AES_128_GCM_SHA256, TLS13_CHACHA20_POLY1305_SHA256};
    let mut cipher_suites = vec![TLS13_AES_128_GCM_SHA256, TLS13_CHACHA20_POLY1305_SHA256];
    // WebAssembly has no instructions for AES.
    if cfg!(target_family = "wasm") {
        cipher_suites.reverse();
    }
    // By default the library also takes exchanges that a quantum computer could break from a recording.
    let kx_groups = vec![library::kx_group::X25519MLKEM768];
    Arc::new(CryptoProvider { cipher_suites, kx_groups, ..library::default_provider() })
}

fn raw(key: &SecretKey) -> Arc<CertifiedKey> {
    let secret = PrivateKeyDer::Pkcs8([SECRET_KEY_PREFIX, key.expose_bytes()].concat().into());
    let signer = provider().key_provider.load_private_key(secret).expect("any 32 bytes are an Ed25519 key");
    Arc::new(CertifiedKey::new(vec![[PUBLIC_KEY_PREFIX, &key.public().0].concat().into()], signer))
}

fn key_in(der: &[u8]) -> Option<PublicKey> {
    der.strip_prefix(PUBLIC_KEY_PREFIX)?.try_into().ok().map(PublicKey)
}

/// Accepts the holders of certain keys.
#[derive(Debug)]
struct Pinned {
    keys: Vec<PublicKey>,
    algorithms: WebPkiSupportedAlgorithms,
}

impl Pinned {
    fn new(keys: Vec<PublicKey>) -> Arc<Self> {
        Arc::new(Self { keys, algorithms: provider().signature_verification_algorithms })
    }

    fn check_key(&self, der: &[u8]) -> Result<(), Error> {
        let is_listed = key_in(der).is_some_and(|key| self.keys.contains(&key));
        if is_listed { Ok(()) } else { Err(CertificateError::UnknownIssuer.into()) }
    }
}

/// The part that `rustls`'s two verifier traits have in common.
macro_rules! verify_handshake_signatures {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(rustls::PeerIncompatible::Tls12NotOfferedOrEnabled.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let key = SubjectPublicKeyInfoDer::from(key.as_ref());
            verify_tls13_signature_with_raw_key(message, &key, signature, &self.algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for Pinned {
    fn verify_server_cert(
        &self,
        key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.check_key(key).map(|()| ServerCertVerified::assertion())
    }

    verify_handshake_signatures!();
}

impl ClientCertVerifier for Pinned {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.check_key(key).map(|()| ClientCertVerified::assertion())
    }

    verify_handshake_signatures!();
}
