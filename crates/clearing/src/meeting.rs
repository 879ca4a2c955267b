//! Records find their twins, and nobody learns which have one.
//!
//! The records are shuffled and sorted by key, so that twins become neighbours. Then each takes its
//! twin's payload back to where it came from.

use gridlock_circuit::{Abort, Bits, Int, Machine, Rows, Span, width_of};
use serde::{Deserialize, Serialize};

use crate::sort::Sort;
use crate::vault::Vault;

/// Two of 2^25 different keys collide with probability 2^-23: once in 20,000 years of nights. It can
/// keep one invoice out of that night's run, and do nothing else.
const KEY_BITS: usize = 72;
/// Records with different keys or terms pass as twins with probability 2^-71 in all.
const CHECK_BITS: usize = 48;
/// The sort looks at a record's party and key.
const SORT_BITS: usize = 1 + KEY_BITS;
const TABLE: &str = "shuffled records";

/// A table of records. Two are twins if they have the same key and the same terms.
///
/// No two records of one party may have the same key, on any input: the sort would show the tie.
pub struct Records {
    /// At least [`KEY_BITS`] columns.
    pub key: Vec<Bits>,
    pub party: Bits,
    /// At most [`CHECK_BITS`] columns.
    pub terms: Vec<Bits>,
    pub payload: Vec<Bits>,
}

/// What each record learns.
pub struct Twins {
    pub found: Bits,
    /// The twin's payload, or its own if it has none.
    pub payload: Vec<Bits>,
}

/// The public state of a meeting.
#[derive(Clone, Serialize, Deserialize)]
pub struct Meeting {
    records: usize,
    payload_bits: usize,
    sort: Sort,
}

impl Meeting {
    /// Fingerprints the records and shuffles them.
    pub fn convene(machine: &mut Machine, vault: &mut Vault, records: Records) -> Result<Self, Abort> {
        let Records { key, party, terms, payload } = records;
        let meeting =
            Self { records: party.span().len(), payload_bits: payload.len(), sort: Sort::default() };

        // A random linear map is a universal hash, and on shares it is free. It is drawn now, after
        // the books are fixed, so that nobody can aim at a collision.
        let mut coin = blake3::Hasher::new_keyed(&machine.coin()?).finalize_xof();
        let mut fingerprint = |start: &Bits| {
            let mut row = vec![0; key.len() - KEY_BITS];
            coin.fill(&mut row);
            key[KEY_BITS..]
                .iter()
                .zip(row)
                .filter(|(_, coin)| coin & 1 == 1)
                .fold(start.clone(), |sum, (bit, _)| sum ^ bit)
        };
        let mut table = vec![party.clone()];
        table.extend(key[..KEY_BITS].iter().map(&mut fingerprint));
        let zero = Bits::constant(party.span(), false);
        table.extend((0..CHECK_BITS).map(|i| fingerprint(terms.get(i).unwrap_or(&zero))));
        table.extend(payload);
        table.extend_from_slice(Int::positions(party.span()).bits());
        drop((key, terms));

        vault.put_rows(TABLE, machine.shuffle(table)?);
        Ok(Self { sort: Sort::new(meeting.records), ..meeting })
    }

    /// Roughly how far the sort has come, from 0 to 1.
    pub fn progress(&self) -> f64 {
        (f64::from(self.sort.level) / f64::from(self.records.ilog2() + 8)).min(1.0)
    }

    /// One level of the sort. After the last, it returns the twins in the records' own order.
    pub fn advance(
        &mut self,
        machine: &mut Machine,
        vault: &mut Vault,
        span: &Span,
    ) -> Result<Option<Twins>, Abort> {
        let table = vault.rows(TABLE);
        let Some(order) = self.sort.sorted() else {
            self.sort.advance(machine, &table, SORT_BITS)?;
            return Ok(None);
        };
        vault.remove(TABLE);
        self.introduce(machine, &table, order, span).map(Some)
    }

    fn introduce(
        &self,
        machine: &mut Machine,
        table: &Rows,
        order: &[u32],
        span: &Span,
    ) -> Result<Twins, Abort> {
        let sorted = Span::even(machine.lanes(), self.records);
        let payload = SORT_BITS + CHECK_BITS..SORT_BITS + CHECK_BITS + self.payload_bits;
        let width = payload.end + width_of(&(0..=self.records as i128 - 1));
        let row = |i: usize| order[i.min(order.len() - 1)] as usize;
        let (this, next) =
            (table.pick(&sorted, width, row), table.pick(&sorted, payload.end, |i| row(i + 1)));

        // Party 0 sorts first, so no record can be the first of one pair and the second of another.
        let first_twin =
            !&this[0] & &next[0] & !Bits::differ(&this[1..payload.start], &next[1..payload.start]);

        // XORing the difference of their payloads into both twins swaps them.
        let mut change: Vec<Bits> = payload.clone().map(|i| &first_twin & (&this[i] ^ &next[i])).collect();
        change.push(first_twin);
        drop(next);
        let from_before = machine.regroup(&change, -1, &sorted)?;
        let own = this[payload.clone()].iter().cloned().chain([Bits::constant(&sorted, false)]);
        let answer: Vec<Bits> =
            own.zip(change).zip(from_before).map(|((own, here), before)| own ^ here ^ before).collect();
        let position = Int::unsigned(&this[payload.end..]);
        drop(this);

        let mut payload = machine.scatter(&answer, &position, span)?;
        Ok(Twins { found: payload.remove(self.payload_bits), payload })
    }
}
