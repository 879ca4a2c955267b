//! From a file's bytes to its text. An encoding that the file does not show is asked about, and not guessed.

use std::borrow::Cow;

use encoding_rs::{Encoding, UTF_8, WINDOWS_1250, WINDOWS_1252};

use crate::{Problem, Settings};

/// How many bytes on each side of a doubtful one are shown.
const CONTEXT: usize = 12;

/// Follows a byte order mark, valid UTF-8, an XML declaration, or else the firm's answer. Nobody is asked about a
/// file that reads alike in the two code pages in which European Windows saves Latin letters, as German does.
pub(crate) fn decode<'a>(bytes: &'a [u8], settings: &Settings) -> Result<Cow<'a, str>, (usize, Problem)> {
    let shown = Encoding::for_bom(bytes).map(|(encoding, _)| encoding);
    let shown = shown.or(str::from_utf8(bytes).is_ok().then_some(UTF_8)).or_else(|| declared(bytes));
    let answered = || Encoding::for_label(settings.encoding.as_ref()?.as_bytes());
    if let Some(encoding) = shown.or_else(answered) {
        return Ok(encoding.decode(bytes).0);
    }
    let is_doubtful: [bool; 256] =
        std::array::from_fn(|byte| readings(&[byte as u8]).windows(2).any(|it| it[0] != it[1]));
    let Some(at) = bytes.iter().position(|&byte| is_doubtful[usize::from(byte)]) else {
        return Ok(WINDOWS_1252.decode(bytes).0);
    };
    let around = &bytes[at.saturating_sub(CONTEXT)..bytes.len().min(at + CONTEXT)];
    let [western, central] = readings(around).map(|text| text.replace(char::is_control, " "));
    let line = 1 + bytes[..at].iter().filter(|&&byte| byte == b'\n').count();
    Err((line, Problem::UnknownEncoding { western, central }))
}

/// Pictures and the like have control characters within their first bytes. So has UTF-16, which a mark announces.
pub(crate) fn is_text(bytes: &[u8]) -> bool {
    let controls = bytes.iter().take(1024).filter(|&&byte| byte < 9 || (14..26).contains(&byte));
    Encoding::for_bom(bytes).is_some() || controls.count() < 4
}

fn readings(bytes: &[u8]) -> [String; 2] {
    [WINDOWS_1252, WINDOWS_1250].map(|encoding| encoding.decode_without_bom_handling(bytes).0.into_owned())
}

fn declared(xml: &[u8]) -> Option<&'static Encoding> {
    let declaration = xml.strip_prefix(b"<?xml")?.split(|&byte| byte == b'>').next()?;
    let (_, rest) = str::from_utf8(declaration).ok()?.split_once("encoding")?;
    Encoding::for_label(rest.split(['"', '\'']).nth(1)?.as_bytes())
}
