//! The key that encrypts an archive's objects, and so tells one cluster's archive from another's.

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use serde::{Deserialize, Serialize};

const SALT_BYTES: usize = 24;
pub(crate) const TAG_BYTES: usize = 16;

/// What sealing adds to an object.
pub(crate) const SEAL_BYTES: usize = SALT_BYTES + TAG_BYTES;

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Key(pub [u8; 32]);

impl Key {
    /// A key from which `secret` cannot be found.
    pub fn derive(secret: &[u8; 32]) -> Self {
        Self(blake3::derive_key("LedgerProof archive key", secret))
    }

    /// A keyed hash, which tells nothing of `parts` to whoever lacks the key. Only the last may vary in length.
    pub(crate) fn hash(&self, purpose: &str, parts: &[&[u8]]) -> [u8; 32] {
        let mut hasher = blake3::Hasher::new_keyed(&blake3::derive_key(purpose, &self.0));
        parts.iter().fold(&mut hasher, |hasher, part| hasher.update(part)).finalize().into()
    }

    /// Adds `plain` to `sealed` as a random salt, the ciphertext and a tag that covers `name` too.
    pub(crate) fn seal_onto(&self, sealed: &mut Vec<u8>, name: &str, plain: &[u8]) {
        let salt: [u8; SALT_BYTES] = rand::random();
        sealed.reserve(plain.len() + SEAL_BYTES);
        sealed.extend(salt);
        let start = sealed.len();
        sealed.extend(plain);
        let (cipher, nonce) = self.cipher(&salt);
        let tag = cipher.seal_in_place_separate_tag(nonce, Aad::from(name), &mut sealed[start..]);
        sealed.extend(tag.expect("an object is far below the cipher's 64 GiB").as_ref());
    }

    pub(crate) fn seal(&self, name: &str, plain: &[u8]) -> Vec<u8> {
        let mut sealed = Vec::new();
        self.seal_onto(&mut sealed, name, plain);
        sealed
    }

    pub(crate) fn open(&self, name: &str, sealed: &[u8]) -> Option<Vec<u8>> {
        let (salt, rest) = sealed.split_first_chunk()?;
        let ((cipher, nonce), mut plain) = (self.cipher(salt), rest.to_vec());
        let length = cipher.open_in_place(nonce, Aad::from(name), &mut plain).ok()?.len();
        plain.truncate(length);
        Some(plain)
    }

    /// Each salt gives a key that is used once. So the nonce is fixed, and there is no limit on the number of objects.
    fn cipher(&self, salt: &[u8; SALT_BYTES]) -> (LessSafeKey, Nonce) {
        (aes(&self.hash("LedgerProof archive object", &[salt])), nonce(0))
    }

    /// A key that opens packs, and no other object.
    pub(crate) fn of_packs(&self) -> Self {
        Self(self.hash("LedgerProof archive packs", &[]))
    }

    /// `id` fixes the part's bytes, so one key and nonce never meet two plaintexts, and a reader needs no salt.
    pub(crate) fn of_part(&self, id: &[u8; 32]) -> PartCipher {
        PartCipher(aes(&self.hash("LedgerProof archive part", &[id])))
    }
}

/// Encrypts the numbered blocks of one part of a pack, from one buffer into another.
pub(crate) struct PartCipher(LessSafeKey);

impl PartCipher {
    pub fn seal(&self, block: u64, plain: &[u8], sealed: &mut [u8]) {
        self.0.seal_in_place_scatter(nonce(block), Aad::empty(), &mut [], plain, sealed).expect("the lengths agree");
    }

    /// Whether the block is authentic.
    pub fn open(&self, block: u64, sealed: &[u8], plain: &mut [u8]) -> bool {
        let (text, tag) = sealed.split_at(plain.len());
        self.0.open_separate_gather(nonce(block), Aad::empty(), text, tag, plain).is_ok()
    }
}

fn aes(key: &[u8; 32]) -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(&AES_256_GCM, key).expect("the key has 256 bits"))
}

fn nonce(number: u64) -> Nonce {
    Nonce::assume_unique_for_key(*u128::from(number).to_le_bytes().first_chunk().expect("it has 16 bytes"))
}
