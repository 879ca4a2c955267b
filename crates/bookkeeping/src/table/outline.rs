//! What each row of a report is for, and which headings stand over it.

use std::collections::{HashMap, HashSet};

use super::cells::has_digits;
use super::headers::PAYING;
use super::layout::{Layout, Style, is_date};
use super::{Row, instalments};
use crate::Field;
use crate::meaning::{Meaning, says_ended};
use crate::money::parse_amount;
use crate::number::run_named;
use crate::settings::key;
use crate::words::{WordList, words};

/// The first word of a row that sums all rows above it, if nothing follows that word.
static TOTAL_WORDS: WordList = WordList::new(
    "TOTAL TOTALS GRANDTOTAL SUM SUMME SUMMEN GESAMT GESAMTSUMME GESAMTBETRAG ENDSUMME TOTALE TOTAAL TOTALT \
     TOTAUX SUMA SUMMA RAZEM SKUPAJ UKUPNO CELKEM SPOLU OSSZESEN",
);
/// That of any other row of sums.
static SUBTOTAL_WORDS: WordList = WordList::new("SUBTOTAL SOUSTOTAL ZWISCHENSUMME PERCENTAGEOFTOTAL");
/// The last word of a sum in a pivot table.
static LAST_WORDS: WordList = WordList::new("TOTAL SUBTOTAL ERGEBNIS SUMME");
/// They are a sum's only if it adds up, since an opening balance is none.
pub(super) static BALANCES: WordList = WordList::new("BALANCE SALDO ENDSALDO SOLDE ZUSTATEK");
/// Deeper headings count as neighbours, so that no row has a long chain of them.
pub(super) const MAX_DEPTH: usize = 4;

/// What a row is for.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Role<'a> {
    Entry,
    /// A further item of an invoice, or the header again.
    Repetition,
    Heading(&'a str),
    /// Of all rows above it, or of all since the last total.
    Total,
    Subtotal,
}

/// A heading, and the rows under it.
pub(super) struct Group<'a> {
    pub heading: &'a str,
    /// The heading's place among the rows.
    pub start: usize,
    pub parent: Option<usize>,
    /// Whether a sum or an indentation shows that it is within its parent. Otherwise it only follows that.
    pub is_surely_within: bool,
    /// The place of the last sum that names it.
    end: Option<usize>,
    column: usize,
}

pub(super) struct Outline<'a> {
    pub roles: Vec<Role<'a>>,
    pub groups: Vec<Group<'a>>,
    /// For each row, the innermost group that it is in.
    pub innermost: Vec<Option<usize>>,
    /// By the place of a sum, the group that it names.
    pub named: HashMap<usize, usize>,
}

impl<'a> Outline<'a> {
    pub fn of(body: &'a [Row], header: &Row, layout: &Layout) -> Self {
        let role = |(at, row)| role(row, body[..at].last(), header, layout);
        let mut roles = Vec::from_iter(body.iter().enumerate().map(role));
        let is_bare = |&at: &usize| roles[at] == Role::Total && sum(&body[at], layout).is_none();
        let bare = Vec::from_iter((0..body.len()).filter(is_bare));
        for at in instalments::among(&bare, &roles, body, layout) {
            roles[at] = Role::Entry;
        }
        find_sums_by_amount(&mut roles, body, layout);
        // The only sum of a file without groups is its total, whatever follows the word.
        let first_other = roles.iter().position(|role| *role != Role::Entry).unwrap_or(roles.len());
        if let [sum @ Role::Subtotal, rest @ ..] = &mut roles[first_other..]
            && rest.iter().all(|role| matches!(role, Role::Heading(_)))
        {
            *sum = Role::Total;
        }
        let mut outline = Self { roles, groups: Vec::new(), innermost: Vec::new(), named: HashMap::new() };
        outline.find_groups(body);
        outline.nest();
        outline
    }

    /// From the innermost outwards.
    pub fn groups_from(&self, innermost: Option<usize>) -> impl Iterator<Item = usize> {
        std::iter::successors(innermost, |&group| self.groups[group].parent)
    }

    /// A group may have two sums: one of its own rows, and one with those of its projects.
    fn find_groups(&mut self, body: &[Row]) {
        let mut by_name = HashMap::<_, usize>::new();
        for (at, row) in body.iter().enumerate() {
            let may_be_sum = match self.roles[at] {
                // Its amounts may be blank.
                Role::Heading(label) => rest_of_label(label) != label,
                role => role == Role::Subtotal,
            };
            let named = || names_in_label(row.label()).find_map(|name| by_name.get(&name).copied());
            if let Some(group) = may_be_sum.then(named).flatten() {
                self.roles[at] = Role::Subtotal;
                self.groups[group].end = Some(at);
                self.named.insert(at, group);
            } else if let Role::Heading(heading) = self.roles[at] {
                by_name.insert(key(heading), self.groups.len());
                let column = row.cells.iter().take_while(|cell| cell.is_empty()).count();
                self.groups.push(Group {
                    heading,
                    start: at,
                    parent: None,
                    is_surely_within: false,
                    end: None,
                    column,
                });
            }
        }
    }

    /// A group without a sum ends at the next heading. If that follows at once, it ends at the next such pair.
    fn nest(&mut self) {
        let mut open = Vec::<usize>::new();
        let mut next_group = 0;
        for at in 0..self.roles.len() {
            if matches!(self.roles[at], Role::Heading(_)) {
                while open
                    .last()
                    .is_some_and(|&outer| open.len() == MAX_DEPTH || !self.holds(outer, next_group))
                {
                    open.pop();
                }
                if let Some(&outer) = open.last() {
                    let Group { end, column, .. } = self.groups[outer];
                    let group = &mut self.groups[next_group];
                    group.parent = Some(outer);
                    group.is_surely_within = end.is_some() || column < group.column;
                }
                open.push(next_group);
                next_group += 1;
            }
            self.innermost.push(open.last().copied());
            if let Some(ended) = open.iter().position(|&group| self.groups[group].end == Some(at)) {
                open.truncate(ended);
            } else if matches!(self.roles[at], Role::Total | Role::Subtotal) && !self.named.contains_key(&at)
            {
                open.pop_if(|group| self.groups[*group].end.is_none());
            }
        }
    }

    fn holds(&self, outer: usize, inner: usize) -> bool {
        // The heading that follows it at once.
        let first_within =
            |group: usize| self.groups.get(group + 1).filter(|it| it.start == self.groups[group].start + 1);
        let Group { end, column, .. } = self.groups[outer];
        let holds_unless_indented =
            |first: &Group| first.column <= column && (inner == outer + 1 || first_within(inner).is_none());
        end.is_some()
            || column < self.groups[inner].column
            || first_within(outer).is_some_and(holds_unless_indented)
    }
}

/// A column that was filled down a whole report hides its headings. If there is one, gives the rows without its cells
/// beside headings and sums.
pub(super) fn without_fill(body: &[Row], header: &Row, layout: &Layout) -> Option<Vec<Row>> {
    // One value throughout, or numbers, can say nothing of a heading or a sum alone.
    let is_filled = |column: usize| {
        let cells = || body.iter().map(move |row| row.cells.get(column).unwrap_or_default());
        let first = cells().next().filter(|it| !it.is_empty());
        cells().all(|it| Some(it) == first) || cells().all(|it| it.parse::<u64>().is_ok())
    };
    let is_fill = Vec::from_iter((0..header.cells.len()).map(|it| !layout.is_read(it) && is_filled(it)));
    let fills = is_fill.iter().filter(|it| **it).count();
    let is_heading =
        |row: &Row| layout.cell(row, Field::Amount).is_empty() && row.filled().count() == fills + 1;
    let cleared = |row: &Row| {
        let is_no_invoice = is_heading(row) || layout.cell(row, Field::Number).is_empty();
        let kept =
            |(column, cell)| if is_no_invoice && is_fill.get(column) == Some(&true) { "" } else { cell };
        Row { cells: row.cells.iter().enumerate().map(kept).collect(), ..row.clone() }
    };
    let hides_headings = layout.style == Style::Report && fills > 0 && body.first().is_some_and(is_heading);
    hides_headings.then(|| body.iter().map(cleared).collect())
}

/// By [`key`], the headings that a sum's label may name: `Total for Mill with sub-customers`, or `Mill Total`.
fn names_in_label(label: &str) -> impl Iterator<Item = String> {
    let rests =
        std::iter::successors(Some(label), |rest| Some(rest.split_once([' ', ':'])?.1)).skip(1).take(3);
    let short = rests.clone().filter_map(|rest| Some(rest.rsplit_once(" with sub")?.0));
    rests
        .chain(short)
        .chain(label.rsplit_once(' ').map(|(name, _)| name))
        .map(key)
        .filter(|it| !it.is_empty())
}

fn role<'r>(row: &'r Row, previous: Option<&Row>, header: &Row, layout: &Layout) -> Role<'r> {
    let cell = |field| layout.cell(row, field);
    let repeats = |other| layout.columns.keys().all(|&field| cell(field) == layout.cell(other, field));
    match layout.style {
        _ if row.has_open_quote || run_named(cell(Field::Number)).is_some() => Role::Entry,
        _ if repeats(header) => Role::Repetition,
        Style::Items if previous.is_some_and(repeats) => Role::Repetition,
        Style::Report if row.filled().count() == 1 && cell(Field::Amount).is_empty() => {
            if rest_of_label(row.label()).is_empty() { Role::Subtotal } else { Role::Heading(row.label()) }
        }
        _ => sum(row, layout).or(is_a_bare_amount(row, layout).then_some(Role::Total)).unwrap_or(Role::Entry),
    }
}

/// As a spreadsheet's button for sums leaves it. Being a total, it is checked.
fn is_a_bare_amount(row: &Row, layout: &Layout) -> bool {
    let mut others = layout.columns.keys().filter(|it| ![Field::Amount, Field::Currency].contains(it));
    others.all(|&field| layout.cell(row, field).is_empty())
        && layout.names_contacts()
        && layout.cell(row, Field::Amount).contains(|c| ('1'..='9').contains(&c))
}

fn sum<'r>(row: &'r Row, layout: &Layout) -> Option<Role<'r>> {
    let cell = |field| layout.cell(row, field);
    let label = row.label();
    // No invoice has such a number, whatever stands beside it.
    let number = cell(Field::Number);
    if !std::ptr::eq(number, label) && !has_digits(number) && words(number).iter().any(|it| is_of_sums(it)) {
        return Some(Role::Subtotal);
    }
    // A supplier may be called Total, but its row then has a number or a date as well.
    // The label itself may stand in one of those columns, hence the test for the very cell.
    let is_bare = [Field::Number, Field::Issued, Field::Due]
        .into_iter()
        .all(|field| cell(field).is_empty() || std::ptr::eq(cell(field), label));
    if !is_bare {
        return None;
    }
    let whole = key(label);
    let word = key(label.split([' ', ':', '(']).next().unwrap_or_default());
    let has_digit = label.contains(char::is_numeric);
    let is_beside_a_firm = std::ptr::eq(cell(Field::Number), label)
        && [Field::Name, Field::Counterparty].into_iter().any(|field| !cell(field).is_empty());
    // `SUMMER-12` is an invoice's number. So are `SUMMER` and `Total 12`, if a firm stands beside them.
    let is_label = |known: &str| match (has_digit, is_beside_a_firm) {
        (true, true) => false,
        (true, false) | (false, true) => whole == known || word == known,
        (false, false) => word == known || (whole.starts_with(known) && known.len() > 3),
    };
    let ends_as_a_sum =
        !is_beside_a_firm && label.rsplit_once(' ').is_some_and(|(_, last)| LAST_WORDS.has(last));
    let is_sum = ends_as_a_sum || TOTAL_WORDS.iter().chain(SUBTOTAL_WORDS.iter()).any(is_label);
    is_sum.then(|| if TOTAL_WORDS.has_exactly(&whole) { Role::Total } else { Role::Subtotal })
}

/// Under any label and in any column: a row without a number of its own and without a day, whose amount is that of all
/// since a heading, a sum or another firm's row.
fn find_sums_by_amount(roles: &mut [Role], body: &[Row], layout: &Layout) {
    let is_dated = |row| [Field::Issued, Field::Due].iter().any(|&it| is_date(layout.cell(row, it)));
    let firm = |row| [Field::Name, Field::Counterparty].map(|it| layout.cell(row, it));
    let (mut cents, mut starts, mut last) = (0, HashSet::from([0]), None);
    for (role, row) in roles.iter_mut().zip(body) {
        let number = layout.cell(row, Field::Number);
        let amount = parse_amount(layout.cell(row, Field::Amount), layout.decimal_mark)
            .map_or(0, |it| i128::from(it.cents));
        let is_a_sum = |last| {
            let labels = Vec::from_iter(row.filled().filter(|it| !firm(row).contains(it)).flat_map(words));
            let is_said = labels.iter().any(|it| is_of_sums(it) || BALANCES.has(it));
            let is_a_label =
                has_digits(layout.cell(last, Field::Number)) && number.contains(|c: char| !c.is_uppercase());
            // A payment or a credit may come to as much.
            let lowers = |it: &String| {
                PAYING.has(it)
                    || says_ended(it).is_some()
                    || Meaning::of_type(it).is_some_and(|it| it != Meaning::Debt)
            };
            let is_marked = [Field::Type, Field::Status].iter().any(|&it| !layout.cell(row, it).is_empty());
            !is_dated(row)
                && (is_said || !(is_marked || labels.iter().any(lowers)))
                && match has_digits(number) {
                    true => {
                        is_dated(last)
                            && words(number).first().is_some_and(|it| is_of_sums(it) || BALANCES.has(it))
                    }
                    false => is_said || is_a_label || (is_dated(last) && !labels.is_empty()),
                }
        };
        if *role == Role::Entry
            && amount != 0
            && starts.contains(&(cents - amount))
            && last.is_some_and(is_a_sum)
        {
            *role = Role::Subtotal;
        }
        if *role != Role::Entry || last.is_some_and(|last| firm(last) != firm(row)) {
            starts.insert(cents);
        }
        if *role == Role::Entry {
            cents += amount;
            last = Some(row);
        }
    }
}

pub(crate) fn is_of_sums(word: &str) -> bool {
    TOTAL_WORDS.has(word) || SUBTOTAL_WORDS.has(word) || key(word) == "GRAND"
}

/// Without the word that makes it a sum's.
pub(super) fn rest_of_label(label: &str) -> String {
    Vec::from_iter(label.split(' ').filter(|word| !is_of_sums(word))).join(" ")
}
