//! An oblivious sort-join: records find their matches, and nobody learns which have one.
//!
//! The records are shuffled and sorted by key, so that matching records become neighbours. Then each goes
//! back to where it came from, those of the first party with their match's payload.

use std::ops::Range;

use gridlock_circuit::{
    Abort, Bits, Int, Key, Leak, Opener, Rows, SecretState, Selection, Span, Table, width_of,
};
use serde::{Deserialize, Serialize};

use crate::sizes::Sizes;
use crate::sort::Sort;

/// Two of 2^25 different keys collide with probability 2^-23: once in 20,000 years of nights. It can
/// keep one invoice out of that night's run, or give it a wrong reason, and do nothing else.
const KEY_BITS: usize = 72;
/// Records with different keys or terms match with probability 2^-71 in all.
const CHECK_BITS: usize = 48;
/// The sort looks at a record's party and key, above its position. That breaks every tie, which the sort would show.
const SORT_BITS: usize = 1 + KEY_BITS;
const TABLE: Key<Table> = Key::new("shuffled records");

/// A table of records. Two match if they have the same key and the same terms.
///
/// Of those with one key, only the first party's last and the second party's first can match.
pub struct Records {
    /// A public number that matching records have in common, or no columns. It is opened after the
    /// shuffle, and then only each group needs sorting.
    pub group: Vec<Bits>,
    /// At least [`KEY_BITS`] columns.
    pub key: Vec<Bits>,
    /// Clear for the first party, set for the second. Matching records are of different parties.
    pub party: Bits,
    /// At most [`CHECK_BITS`] columns.
    pub terms: Vec<Bits>,
    pub payload: Vec<Bits>,
    /// Whether the other party's record with this key may learn of this one, even if their terms differ.
    pub consent: Option<Bits>,
}

/// What each record learns.
pub struct Matches {
    pub found: Bits,
    /// For a record of the first party that has a match, the match's payload. Elsewhere it means nothing.
    pub payload: Vec<Bits>,
    /// Whether the other party has a record with this key that consents. All clear if the records had no such column.
    pub is_told: Bits,
    /// Like the payload, the lowest bits of the match's position.
    pub position: Vec<Bits>,
}

/// The public state of a sort-join.
#[derive(Clone, Serialize, Deserialize)]
pub struct SortJoin {
    records: usize,
    group_bits: usize,
    payload_bits: usize,
    has_consent: bool,
    sort: Sort,
}

impl SortJoin {
    /// Fingerprints the records and shuffles them.
    pub fn shuffle(opener: &mut Opener, state: &mut SecretState, records: Records) -> Result<Self, Abort> {
        let Records { group, key, party, terms, payload, consent } = records;
        let (records, group_bits, payload_bits) = (party.span().len(), group.len(), payload.len());
        let has_consent = consent.is_some();

        // A random linear map is a universal hash, and on shares it is free. It is drawn now, after
        // the books are fixed, so that nobody can aim at a collision.
        let mut coin = blake3::Hasher::new_keyed(&opener.coin()?).finalize_xof();
        let mut fingerprint = |start: &Bits| {
            let mut row = vec![0; key.len() - KEY_BITS];
            coin.fill(&mut row);
            key[KEY_BITS..]
                .iter()
                .zip(row)
                .filter(|(_, coin)| coin & 1 == 1)
                .fold(start.clone(), |sum, (bit, _)| sum ^ bit)
        };
        let mut table = [group, Int::positions(party.span()).bits().to_vec(), vec![party.clone()]].concat();
        table.extend(key[..KEY_BITS].iter().map(&mut fingerprint));
        let zero = Bits::constant(party.span(), false);
        table.extend((0..CHECK_BITS).map(|i| fingerprint(terms.get(i).unwrap_or(&zero))));
        table.extend(payload);
        table.extend(consent);
        drop((key, terms));

        let (table, mut groups) = (opener.shuffle(table)?, vec![0; records]);
        for (digit, bits) in table.pick(party.span(), group_bits, |row| row).iter().enumerate() {
            groups
                .iter_mut()
                .zip(opener.open(bits, Leak::GroupsOfShuffledRows)?)
                .for_each(|(group, bit)| *group |= u32::from(bit) << digit);
        }
        state.put_rows(TABLE, table);
        Ok(Self { records, group_bits, payload_bits, has_consent, sort: Sort::new(&groups) })
    }

    /// Roughly how far the sort has come, from 0 to 1.
    pub fn progress(&self) -> f64 {
        (f64::from(self.sort.level) / f64::from(self.records.ilog2() + 8)).min(1.0)
    }

    pub fn is_sorted(&self) -> bool {
        self.sort.sorted().is_some()
    }

    /// The columns with each record's position before the shuffle.
    fn position(&self) -> Range<usize> {
        self.group_bits..self.group_bits + width_of(&(0..=self.records as i128 - 1))
    }

    /// One level of the sort.
    pub fn advance(&mut self, opener: &mut Opener, state: &SecretState, sizes: Sizes) -> Result<(), Abort> {
        let key = self.group_bits..self.position().end + SORT_BITS;
        self.sort.advance(opener, sizes, &state.rows(TABLE), key)
    }

    /// The matches in the records' own order, once the table [is sorted](Self::is_sorted).
    pub fn conclude(
        self,
        opener: &mut Opener,
        state: &mut SecretState,
        span: &Span,
        position_bits: usize,
    ) -> Result<Matches, Abort> {
        // A row is its group, position, party, key, check, payload and consent.
        let position = self.position();
        let party = position.end;
        let key = party + 1..party + SORT_BITS;
        let check = key.end..key.end + CHECK_BITS;
        let payload = check.end..check.end + self.payload_bits;
        let order = self.sort.sorted().expect("the sort has ended");
        let width = payload.end + usize::from(self.has_consent);
        let [this, next] = neighbours(opener.lanes(), &state.rows(TABLE), width, order);
        state.remove(TABLE);

        // Party 0 sorts first, so no record can be the first of one pair and the second of another.
        let are_equal = |bits: Range<usize>| !Bits::differ(&this[bits.clone()], &next[bits]);
        let is_pair = !&this[party] & &next[party] & are_equal(key);
        let is_match = &is_pair & are_equal(check);
        let mut for_first = vec![is_match];
        let mut for_second = for_first.clone();
        if self.has_consent {
            for_first.push(&is_pair & &next[payload.end]);
            for_second.push(&is_pair & &this[payload.end]);
        }
        let [position, next_position] = [&this, &next].map(|row| Int::unsigned(&row[position.clone()]));
        let mut answer = [&next[payload], &next_position.low_bits(position_bits)].concat();
        drop((this, next, next_position));
        opener.evaluate(&[&for_first[..], &for_second].concat())?;
        let for_second = opener.regroup(&for_second, -1, position.span())?;
        answer.extend(for_first.into_iter().zip(for_second).map(|(first, second)| first ^ second));

        let mut payload = opener.scatter(&answer, &position, span, Leak::ShuffledPermutation)?;
        let is_told = payload.pop_if(|_| self.has_consent).unwrap_or_else(|| Bits::constant(span, false));
        let found = payload.remove(self.payload_bits + position_bits);
        Ok(Matches { found, position: payload.split_off(self.payload_bits), payload, is_told })
    }
}

/// Each row of a table in some order, and the row after it. The last row is followed by itself.
fn neighbours(lanes: usize, table: &Rows, width: usize, order: &[u32]) -> [Vec<Bits>; 2] {
    // Picking rows is slow, so each lane picks its own once, and one more.
    let ranges = Span::even(lanes, order.len()).ranges();
    let span = Span::new(ranges.iter().map(|range| range.len() + 1));
    let rows = ranges.iter().flat_map(|range| range.start..=range.end);
    let rows: Vec<u32> = rows.map(|row| order[row.min(order.len() - 1)]).collect();
    let picked = table.pick(&span, width, |i| rows[i] as usize);

    let all_but = |skip: fn(&Range<usize>) -> usize| {
        let kept = Selection::from_lanes(&span, |lane| lane.clone().map(move |i| i != skip(&lane)));
        picked.iter().map(|bits| bits.compress(&kept)).collect()
    };
    [all_but(|lane| lane.end - 1), all_but(|lane| lane.start)]
}
