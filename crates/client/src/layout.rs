//! From a sheet and its offer to a book's slots and backup. It does no I/O.
//!
//! The shape depends only on counts of invoices and partners. It keeps the room of the last
//! [90 days](crate::rules::SHAPE_DAYS), or servers would see when invoices are paid or set off.

use gridlock_book::{Book, Day, Entry, Invoice, Options, Padding, Shape, Side, normalise_number};
use gridlock_protocol::Limits;

use crate::Error;
use crate::backup::{self, Contents, Remark, Total};
use crate::rules::{Cash, Facts, Key, Offer, Offered, Peak, Row, Sheet, parse_day};

/// A book in the clear.
pub struct Layout {
    pub book: Book,
    pub contents: Contents,
    pub backup: Vec<u8>,
    /// See [`backup::pack`].
    pub whole: Option<Sheet>,
}

/// If the book would be over the quota, it gives up its peaks, and then the slots of what is withdrawn.
///
/// A lost book may have hidden the firm's partners. So they are hidden until the firm ends that doubt, if that fits.
pub fn lay_out(
    mut sheet: Sheet,
    offer: &Offer,
    facts: &Facts,
    limits: &Limits,
    quota: u32,
) -> Result<Layout, Error> {
    let today = facts.now.day;
    let usual_slots = limits.usual_slots_within(quota);
    let may_have_hidden = sheet.fresh_start.is_some() && sheet.marks_lost_on == sheet.fresh_start;
    let hiding = Padding { hide_partners: true, ..sheet.padding };
    let hidden = may_have_hidden.then(|| slots(&sheet, hiding, offer, usual_slots).ok()).flatten();
    let mut book = match hidden.filter(|book| counted_slots(book.shape) <= quota.into()) {
        Some(book) => book,
        None => slots(&sheet, sheet.padding, offer, usual_slots)?,
    };
    for save in [|_: &mut Sheet| {}, Sheet::make_marks_of_the_withdrawn] {
        if counted_slots(book.shape) <= quota.into() {
            break;
        }
        save(&mut sheet);
        sheet.peaks = vec![sheet.need(today)];
        book = slots(&sheet, sheet.padding, offer, usual_slots)?;
    }
    let listed = sheet.rows.iter().filter(|(_, row)| row.invoice.is_some());
    let remarks = listed.map(|(key, row)| remark(key, row, offer, facts)).collect();
    let mut contents = Contents { sheet, remarks };
    let (backup, whole) = backup::pack(book.shape, &mut contents, facts.now)?;
    Ok(Layout { book, contents, backup, whole })
}

pub fn counted_slots(shape: Shape) -> u64 {
    let accounts = shape.accounts_on(Side::Payable).max(shape.accounts_on(Side::Receivable));
    (Limits::SLOTS_AN_ACCOUNT * accounts as u64).max(shape.slots() as u64)
}

/// An invoice that is set off in full or held back keeps its slot, or the shape would tell of the result.
fn slots(sheet: &Sheet, chosen: Padding, offer: &Offer, usual_slots: u32) -> Result<Book, Error> {
    let slot = |(key, row): (&Key, &Row)| {
        let offered = offer.invoices.get(key)?;
        Some((
            key.entry(offered.cents),
            options(row.invoice.as_ref()?, offered, sheet.choices.tells_partners),
        ))
    };
    let of_cash = sheet.cash.iter().flat_map(Cash::entries).map(|entry| (entry, Options::default()));
    let (entries, options): (Vec<Entry>, Vec<Options>) =
        sheet.rows.iter().filter_map(slot).chain(of_cash).unzip();
    let room = sheet.peaks.iter().copied().fold(Peak::default(), Peak::max);
    let min_slots_a_side = room.slots.into_iter().fold(chosen.min_slots_a_side, u32::max);
    let usual = Padding { min_slots_a_side, hide_partners: false }.or_usual(&entries, usual_slots);
    let padding = if usual.hide_partners { usual } else { chosen };
    Ok(Book::lay_out_at_least(&entries, |place| options[place], padding, room.slots, room.accounts)?)
}

/// The other firm is not told of an invoice that is held back, or it would learn that its amount is in doubt.
fn options(invoice: &Invoice, offered: &Offered, tells_partners: bool) -> Options {
    let due = (invoice.side == Side::Receivable)
        .then(|| parse_day(&invoice.due).or_else(|| parse_day(&invoice.issued)));
    Options {
        due: due.flatten().unwrap_or(Day::LAST),
        last_day: offered.last_day,
        consents: tells_partners && offered.held_back.is_none(),
        ..Options::for_number(&normalise_number(&invoice.number))
    }
}

fn remark(key: &Key, row: &Row, offer: &Offer, facts: &Facts) -> Remark {
    let last_run = facts.setoffs.get(key).and_then(|setoffs| setoffs.last()).map(|setoff| setoff.run);
    let unshown = match (row.exported, row.einvoice) {
        (Some(it), _) => last_run.map(|through| Total {
            after: it.basis,
            through,
            cents: facts.cents_after(it.basis, key),
        }),
        (None, Some(it)) => Some(Total {
            after: Default::default(),
            through: last_run.unwrap_or(it.basis),
            cents: it.set_off_cents,
        }),
        (None, None) => None,
    };
    Remark {
        held_back: offer.invoices.get(key).and_then(|it| it.held_back),
        unshown: unshown.filter(|it| it.cents > 0),
    }
}

impl Sheet {
    fn make_marks_of_the_withdrawn(&mut self) {
        self.rows
            .values_mut()
            .filter(|row| row.is_withdrawn || row.paid.is_some())
            .for_each(|row| row.invoice = None);
    }
}

#[cfg(test)]
mod tests {
    use gridlock_book::{FirmTag, MAX_AMOUNT_CENTS};
    use gridlock_protocol::RunId;

    use super::*;
    use crate::rules::{Closed, Doubt, EInvoice, Moment, Stop, apply};

    #[test]
    fn withdrawals_that_outgrow_their_room_still_keep_their_invoices_out() {
        let key = |number| Key { side: Side::Payable, partner: FirmTag(1), number };
        let mut sheet = Sheet::default();
        (0..1000).for_each(|number| sheet.row(key(number)).is_withdrawn = true);
        let facts = Facts::at(Moment::default());
        let (sheet, _) = apply(sheet, Vec::new(), &facts);
        let mut sheet =
            lay_out(sheet, &Offer::default(), &facts, &Limits::default(), 20).unwrap().contents.sheet;
        let rows = Vec::from_iter((0..1000).map(|number| sheet.row(key(number)).clone()));
        assert!(rows.iter().all(|row| row.is_withdrawn || row.lacks_marks));
        assert!(rows.iter().filter(|row| row.is_withdrawn).count() >= 200);
    }

    #[test]
    fn the_usual_shapes_have_room_for_so_many_old_withdrawals() {
        let mut rng = fastrand::Rng::with_seed(1);
        for (usual_slots_a_side, count, fits) in [(8, 450, true), (8, 520, false), (32, 1450, true)] {
            let mut sheet = Sheet::default();
            (0..count).for_each(|_| {
                sheet.barred.add(Key { side: Side::Payable, partner: FirmTag(1), number: rng.u64(..) })
            });
            let limits = Limits { usual_slots_a_side, ..Limits::default() };
            let layout = lay_out(sheet, &Offer::default(), &Facts::at(Moment::default()), &limits, u32::MAX);
            assert_eq!(layout.unwrap().contents.sheet.marks_lost_on.is_none(), fits, "{count}");
        }
    }

    #[test]
    fn a_backup_full_of_marks_stops_or_barred_numbers_has_the_usual_shape_and_length() {
        let mut rng = fastrand::Rng::with_seed(1);
        let [mut marks, mut stops, mut barred] = <[Sheet; 3]>::default();
        for side in Side::BOTH.repeat(2048) {
            let key = Key { side, partner: FirmTag(rng.u64(..)), number: rng.u64(..) >> 1 };
            let seen = Day(rng.u16(20_000..20_030));
            let cents = rng.u64(..MAX_AMOUNT_CENTS >> 10);
            let einvoice =
                Some(EInvoice { cents, set_off_cents: cents, basis: RunId(500), ..EInvoice::default() });
            let closed = Some(Closed::Gone);
            marks.rows.insert(key, Row { einvoice, closed, seen, pay_day: Some(seen), ..Row::default() });
            let doubt = Doubt::Note { day: seen, cents: Some(cents) };
            stops.add_stop(key.scope(), Stop::new(doubt, seen, rng.u64(..1 << 41)));
            (0..5).for_each(|_| barred.barred.add(Key { number: rng.u64(..), ..key }));
        }
        for sheet in [marks, stops, barred] {
            let facts = Facts::at(Moment::default());
            let (sheet, _) = apply(sheet, Vec::new(), &facts);
            let layout = lay_out(sheet, &Offer::default(), &facts, &Limits::default(), u32::MAX).unwrap();
            assert_eq!(layout.backup.len(), backup::usual_backup_bytes(layout.book.shape));
            assert_eq!(layout.book.shape.slots(), 2 * Limits::default().usual_slots_a_side as usize);
        }
    }
}
