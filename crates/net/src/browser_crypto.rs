//! TLS's cryptography in a browser, where AWS-LC does not compile. It is that of `ring`, which lacks ML-KEM, so the
//! client's half of the hybrid key exchange X25519MLKEM768 (draft-ietf-tls-ecdhe-mlkem) is put together here.
//! No other exchange is offered.

use ml_kem::{Decapsulate, DecapsulationKey, Kem, KeyExport, MlKem768};
use rustls::{
    Error, NamedGroup, PeerMisbehaved,
    crypto::{ActiveKeyExchange, CryptoProvider, SharedSecret, SupportedKxGroup, ring},
};

pub use rustls::crypto::ring::cipher_suite;

pub mod kx_group {
    pub static X25519MLKEM768: &dyn super::SupportedKxGroup = &super::Hybrid;
}

const X25519_BYTES: usize = 32;

#[expect(deprecated, reason = "it lacks a post-quantum exchange, which this module adds")]
pub fn default_provider() -> CryptoProvider {
    CryptoProvider { kx_groups: vec![&Hybrid], ..ring::default_provider() }
}

#[derive(Debug)]
struct Hybrid;

/// In both shares, and in the secret, ML-KEM's part comes first.
struct Started {
    ml_kem: DecapsulationKey<MlKem768>,
    x25519: Box<dyn ActiveKeyExchange>,
    share: Vec<u8>,
}

impl SupportedKxGroup for Hybrid {
    fn start(&self) -> Result<Box<dyn ActiveKeyExchange>, Error> {
        let ((ml_kem, public), x25519) = (MlKem768::generate_keypair(), ring::kx_group::X25519.start()?);
        let share = [&public.to_bytes()[..], x25519.pub_key()].concat();
        Ok(Box::new(Started { ml_kem, x25519, share }))
    }

    fn name(&self) -> NamedGroup {
        NamedGroup::X25519MLKEM768
    }
}

impl ActiveKeyExchange for Started {
    fn complete(self: Box<Self>, share: &[u8]) -> Result<SharedSecret, Error> {
        let invalid = || Error::from(PeerMisbehaved::InvalidKeyShare);
        let (ciphertext, point) = share.split_last_chunk::<X25519_BYTES>().ok_or_else(invalid)?;
        let secret = self.ml_kem.decapsulate_slice(ciphertext).map_err(|_| invalid())?;
        Ok([&secret[..], self.x25519.complete(point)?.secret_bytes()].concat().into())
    }

    fn pub_key(&self) -> &[u8] {
        &self.share
    }

    fn group(&self) -> NamedGroup {
        NamedGroup::X25519MLKEM768
    }
}
