//! Numbers, as the commands print them.

use gridlock_bookkeeping::Money;

/// A total of cents, as [`Money`] shows it.
pub fn money(cents: u128) -> String {
    Money::total(cents).to_string()
}

/// `1234` is `1,234`.
pub fn grouped(number: u128) -> String {
    if number < 1000 {
        number.to_string()
    } else {
        format!("{},{:03}", grouped(number / 1000), number % 1000)
    }
}
