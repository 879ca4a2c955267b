//! What a person types, in a command or on the page.

/// An amount such as 700.00 or 700,00.
pub fn cents(text: &str) -> Result<u64, &'static str> {
    let (whole, fraction) = text.split_once(['.', ',']).unwrap_or((text, ""));
    let digits = format!("{whole}{fraction:0<2}");
    let is_plain = !whole.is_empty() && fraction.len() <= 2 && digits.bytes().all(|it| it.is_ascii_digit());
    digits.parse().ok().filter(|_| is_plain).ok_or("write it like 1700.00, with no separator of thousands")
}
