//! Numbers, as the commands print them.

/// `123456` cents is `1,234.56`.
pub fn money(cents: u128) -> String {
    format!("{}.{:02}", grouped(cents / 100), cents % 100)
}

/// `1234` is `1,234`.
pub fn grouped(number: u128) -> String {
    if number < 1000 {
        number.to_string()
    } else {
        format!("{},{:03}", grouped(number / 1000), number % 1000)
    }
}

/// `1 invoice`, `2 invoices`.
pub fn count(count: usize, noun: &str) -> String {
    format!("{count} {noun}{}", if count == 1 { "" } else { "s" })
}
