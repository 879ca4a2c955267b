//! The page's database, read without a browser.

use std::num::NonZeroU32;
use std::path::Path;
use std::{fs, io};

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use aws_lc_rs::pbkdf2;
use serde_json::Value;

const ITERATIONS: NonZeroU32 = NonZeroU32::new(600_000).unwrap();

/// Decrypts the files that the dairy's page kept into `firms/dairy`. The page runs the same program on them.
pub fn decrypt_the_browsers_files(dir: &Path) -> io::Result<()> {
    let database: Value = serde_json::from_slice(&fs::read(dir.join("browser/database.json"))?)?;
    let records = database["records"].as_array().ok_or(io::ErrorKind::InvalidData)?;
    let bytes = |field: &Value| hex::decode(field.as_str().unwrap_or_default()).map_err(io::Error::other);
    let header =
        records.iter().find(|record| record["name"] == "header").ok_or(io::ErrorKind::InvalidData)?;

    let password = fs::read(dir.join("browser/password"))?;
    let mut key = [0; 32];
    pbkdf2::derive(pbkdf2::PBKDF2_HMAC_SHA256, ITERATIONS, &bytes(&header["salt"])?, &password, &mut key);
    let key = LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &key).map_err(io::Error::other)?);

    for record in records {
        let name = record["name"].as_str().unwrap_or_default();
        let Some(file) = name.strip_prefix("firm/") else { continue };
        let nonce = Nonce::try_assume_unique_for_key(&bytes(&record["iv"])?).map_err(io::Error::other)?;
        let mut sealed = bytes(&record["bytes"])?;
        let contents = key.open_in_place(nonce, Aad::from(name), &mut sealed).map_err(io::Error::other)?;
        let path = dir.join("firms/dairy").join(file);
        path.parent().map_or(Ok(()), fs::create_dir_all)?;
        fs::write(path, contents)?;
    }
    Ok(())
}
