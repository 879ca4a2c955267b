//! What a page with no program behind it calls. The firm's folder is in memory, and the page keeps a copy.

use std::cell::OnceCell;
use std::path::Path;
use std::rc::Rc;

use anyhow::{Context, Result, ensure};
use gridlock_book::normalise_firm_id;
use gridlock_bookkeeping::{Settings, Source, check_vat_id, import};
use gridlock_client::{Firm, files};
use gridlock_protocol::{FirmId, SecretKey};
use serde_json::json;
use wasm_bindgen::prelude::*;

use crate::notice::VerifiedNotice;
use crate::page::{Call, Program, read_charter, sentence};

const FOLDER: &str = "firm";

thread_local! {
    static PROGRAM: OnceCell<Rc<Program>> = const { OnceCell::new() };
}

fn for_the_page<T>(outcome: Result<T>) -> Result<T, JsError> {
    outcome.map_err(|error| JsError::new(&sentence(&error)))
}

/// Puts back a file that the page has kept.
#[wasm_bindgen]
pub fn restore_file(name: &str, bytes: Vec<u8>) {
    files::restore(name, bytes);
}

/// The names of the files that were written or removed since the last call, which the page must now keep.
#[wasm_bindgen]
pub fn changed_files() -> Vec<String> {
    files::take_changed()
}

/// Says that it has kept them.
#[wasm_bindgen]
pub fn note_kept() {
    files::note_kept();
}

/// The contents of one of those, unless it was removed.
#[wasm_bindgen]
pub fn file(name: &str) -> Option<Vec<u8>> {
    files::read(Path::new(name)).ok()
}

/// What a firm should check before it joins, as JSON.
#[wasm_bindgen]
pub fn describe_charter(text: &str) -> Result<String, JsError> {
    let charter = for_the_page(read_charter(text))?;
    let modes = crate::Modes::of(&charter).to_string();
    Ok(json!({"name": charter.terms().name, "digest": charter.digest(), "modes": modes}).to_string())
}

/// The words of a notice, if it is genuine. It needs no firm.
#[wasm_bindgen]
pub fn verify_notice(charter: &str, notice: &[u8]) -> Result<String, JsError> {
    let charter = for_the_page(read_charter(charter))?;
    let now_s = jiff::Timestamp::now().as_second().unsigned_abs();
    for_the_page(charter.confirmed_at_s(now_s).map_err(Into::into))?;
    Ok(for_the_page(VerifiedNotice::read(&charter, notice))?.describe())
}

/// Reads a file for nothing but to see whether that panics. WebAssembly cannot unwind, so the page calls this in a copy
/// of the program that it can afford to lose.
#[wasm_bindgen]
pub fn try_reading(name: &str, bytes: Vec<u8>) {
    let firm = gridlock_bookkeeping::Firm { id: "", currency: "", is_outsider: &|_| false };
    let settings = Settings { encoding: Some("windows-1252".into()), ..Settings::default() };
    std::hint::black_box(import(&[Source::new(name, bytes)], firm, &settings));
}

/// Whether an id has the form of a VAT id, and a wrong check digit.
#[wasm_bindgen]
pub fn is_mistyped(id: &str) -> bool {
    check_vat_id(id) == Some(false)
}

/// Makes the firm's folder. With a recovery code it also fetches the book and the statements, and without one it
/// makes a key.
#[wasm_bindgen]
pub async fn set_up(charter: String, id: String, recovery_code: Option<String>) -> Result<(), JsError> {
    let set_up = async {
        let key = match &recovery_code {
            Some(code) => {
                SecretKey::from_recovery_code(code).context("the recovery code has a typing mistake")?
            }
            None => SecretKey::generate(),
        };
        let id = normalise_firm_id(&id);
        ensure!(!id.is_empty(), "give your firm's id");
        let charter = read_charter(&charter)?;
        charter.check_page()?;
        files::clear();
        let firm = Firm::create(Path::new(FOLDER), &charter, FirmId::new(id)?, &key)?;
        if recovery_code.is_some() {
            crate::session::Session { firm }.recover().await?;
        }
        Ok(())
    };
    for_the_page(set_up.await)
}

/// That of the firm which has been set up.
#[wasm_bindgen]
pub fn recovery_code() -> Result<String, JsError> {
    let key = files::read(&Path::new(FOLDER).join("firm.key")).and_then(|text| SecretKey::from_text(&text));
    Ok(for_the_page(key.map_err(Into::into))?.recovery_code())
}

/// See [`Call`]. The answer is JSON.
#[wasm_bindgen]
pub async fn call(method: String, path: String, name: String, body: Vec<u8>) -> Result<String, JsError> {
    if PROGRAM.with(|program| program.get().is_none()) {
        let opened = Rc::new(for_the_page(Program::open(FOLDER.into()))?);
        PROGRAM.with(|program| _ = program.set(opened));
    }
    let program = PROGRAM.with(|program| program.get().cloned()).expect("it has just been set");
    let answer = program.answer(Call { method: &method, path: &path, name, body }).await;
    answer.map(|answer| answer.to_string()).map_err(|sentence| JsError::new(&sentence))
}
