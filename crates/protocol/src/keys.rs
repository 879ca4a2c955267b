//! Identity keys and signatures. Every signature covers a namespace and the charter's id, so none can
//! be passed off as another kind of message, or carried to another cooperative.

use std::{fmt, fs, io, io::Write, path::Path};

use ed25519_dalek::{Signer, SigningKey, VerifyingKey};
use gridlock_sharing::ServerId;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::{Charter, CharterId, Digest, Invalid, Terms, encoding::fixed_bytes};

/// A message that somebody signs.
pub trait Signable: Serialize {
    /// Names this kind of message, and no other.
    const NAMESPACE: &'static str;

    /// What is actually signed.
    fn digest(&self, charter: CharterId) -> Digest {
        Digest::of(Self::NAMESPACE, &(charter, self))
    }
}

/// The Ed25519 key of an operator, a firm or the auditor. It is zeroed when dropped.
#[derive(Clone)]
pub struct SecretKey(SigningKey);

const KEY_FILE_PREFIX: &str = "gridlock-secret-key-v1:";

impl SecretKey {
    /// Makes a key from the operating system's randomness.
    pub fn generate() -> Self {
        let mut bytes = Zeroizing::new([0; 32]);
        getrandom::fill(&mut *bytes).expect("the operating system provides randomness");
        Self::from_bytes(&bytes)
    }

    /// The key with exactly these bytes, which must be uniformly random and secret.
    pub fn from_bytes(bytes: &[u8; 32]) -> Self {
        Self(SigningKey::from_bytes(bytes))
    }

    /// The key's bytes, for libraries that sign by themselves.
    pub fn expose_bytes(&self) -> &[u8; 32] {
        self.0.as_bytes()
    }

    /// The half that others know.
    pub fn public(&self) -> PublicKey {
        PublicKey(self.0.verifying_key().to_bytes())
    }

    /// Signs a message for one cooperative.
    pub fn sign<T: Signable>(&self, charter: CharterId, message: &T) -> Signature {
        Signature(self.0.sign(&message.digest(charter).0).to_bytes())
    }

    /// Derives a secret that only this key's holder can derive again.
    pub fn derive(&self, purpose: &str, input: &[u8]) -> Zeroizing<[u8; 32]> {
        let key = Zeroizing::new(blake3::derive_key(purpose, self.0.as_bytes()));
        Zeroizing::new(blake3::keyed_hash(&key, input).into())
    }

    /// Writes the key to a new file that only its owner can read. It never overwrites a file.
    pub fn save(&self, path: &Path) -> io::Result<()> {
        let mut options = fs::File::options();
        #[cfg(unix)]
        std::os::unix::fs::OpenOptionsExt::mode(&mut options, 0o600);
        let mut file = options.write(true).create_new(true).open(path)?;
        file.write_all(self.to_text().as_bytes())?;
        file.sync_all()
    }

    /// Reads what [`Self::save`] wrote.
    pub fn load(path: &Path) -> io::Result<Self> {
        Self::from_text(&Zeroizing::new(fs::read(path)?))
    }

    /// The contents of a key's file.
    pub fn to_text(&self) -> Zeroizing<String> {
        Zeroizing::new([KEY_FILE_PREFIX, &Zeroizing::new(hex::encode(self.0.as_bytes())), "\n"].concat())
    }

    /// Reads the contents of a key's file, or a recovery code.
    pub fn from_text(text: &[u8]) -> io::Result<Self> {
        let (text, mut bytes) = (str::from_utf8(text).unwrap_or_default().trim(), Zeroizing::new([0; 32]));
        let key = match text.strip_prefix(KEY_FILE_PREFIX) {
            Some(digits) => hex::decode_to_slice(digits, &mut *bytes).ok().map(|()| Self::from_bytes(&bytes)),
            None => Self::from_recovery_code(text),
        };
        key.ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, "not a Gridlock secret key"))
    }

    /// The key as it is printed on paper: 17 groups of four hexadecimal digits, of which the last is a checksum.
    pub fn recovery_code(&self) -> String {
        let bytes = Zeroizing::new(
            [&self.0.as_bytes()[..], &self.derive("gridlock v1 recovery code", &[])[..2]].concat(),
        );
        bytes.chunks(2).map(hex::encode_upper).collect::<Vec<_>>().join(" ")
    }

    /// Reads one, whatever its case and spacing, unless it has a typing mistake. A title in brackets may follow it.
    pub fn from_recovery_code(code: &str) -> Option<Self> {
        let code = code.split_once('(').map_or(code, |(code, _)| code);
        let digits =
            |code: &str| Zeroizing::new(code.replace(|it: char| !it.is_alphanumeric(), "").to_uppercase());
        let key = Self::from_bytes(Zeroizing::new(hex::decode(&*digits(code)).ok()?).first_chunk()?);
        (digits(&key.recovery_code()) == digits(code)).then_some(key)
    }
}

impl fmt::Debug for SecretKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "SecretKey(of {:?})", self.public())
    }
}

fixed_bytes! {
    /// An Ed25519 public key.
    PublicKey
}

impl PublicKey {
    /// Checks that this key signed this message for this cooperative.
    pub fn verify<T: Signable>(
        &self,
        charter: CharterId,
        message: &T,
        signature: &Signature,
    ) -> Result<(), Invalid> {
        let signature = ed25519_dalek::Signature::from_bytes(&signature.0);
        VerifyingKey::from_bytes(&self.0)
            .and_then(|key| key.verify_strict(&message.digest(charter).0, &signature))
            .map_err(|_| Invalid::Signature)
    }

    /// Whether anybody could sign with this key. It catches about half of all typing mistakes.
    pub fn is_usable(&self) -> bool {
        VerifyingKey::from_bytes(&self.0).is_ok_and(|key| !key.is_weak())
    }
}

/// An Ed25519 signature.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Signature(pub [u8; 64]);

impl fmt::Debug for Signature {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Signature({})", hex::encode(&self.0[..6]))
    }
}

impl Serialize for Signature {
    fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() {
            to.serialize_str(&hex::encode(self.0))
        } else {
            to.serialize_bytes(&self.0)
        }
    }
}

impl<'de> Deserialize<'de> for Signature {
    fn deserialize<D: serde::Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        if from.is_human_readable() {
            hex::FromHex::from_hex(String::deserialize(from)?).map(Self).map_err(serde::de::Error::custom)
        } else {
            serde_bytes::deserialize(from).map(Self)
        }
    }
}

/// A message with the signatures of some of the seven operators.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Endorsed<T> {
    /// What they signed.
    pub message: T,
    /// At most one for each server.
    pub signatures: Vec<(ServerId, Signature)>,
}

impl<T: Signable> Endorsed<T> {
    /// A message that nobody has signed yet.
    pub fn new(message: T) -> Self {
        Self { message, signatures: Vec::new() }
    }

    /// Adds an operator's signature. Fails if the charter does not list the key.
    pub fn endorse(&mut self, charter: &Charter, key: &SecretKey) -> Result<(), Invalid> {
        let server = charter.server_with(&key.public()).ok_or(Invalid::NotAnOperator)?;
        self.signatures.retain(|(signer, _)| *signer != server);
        self.signatures.push((server, key.sign(charter.id(), &self.message)));
        self.signatures.sort_by_key(|(signer, _)| *signer);
        Ok(())
    }

    /// Checks that at least `needed` different operators signed, and that no signature is bad.
    pub fn verify(&self, charter: &Charter, needed: usize) -> Result<&T, Invalid> {
        self.verify_under(charter.id(), charter.terms(), needed)
    }

    /// The same, for the operators of terms that may have been amended since.
    pub(crate) fn verify_under(
        &self,
        charter: CharterId,
        terms: &Terms,
        needed: usize,
    ) -> Result<&T, Invalid> {
        for (i, (server, signature)) in self.signatures.iter().enumerate() {
            if self.signatures[..i].iter().any(|(earlier, _)| earlier == server) {
                return Err(Invalid::RepeatedSigner);
            }
            terms.operators[server.index()].key.verify(charter, &self.message, signature)?;
        }
        match self.signatures.len() {
            got if got < needed => Err(Invalid::TooFewSignatures { got, needed }),
            _ => Ok(&self.message),
        }
    }
}
