//! The list of firms to enrol: a table of the lines that firms send to an operator.

use std::collections::HashSet;
use std::path::Path;

use anyhow::{Context, bail, ensure};
use gridlock_book::normalise_firm_id;
use gridlock_bookkeeping::{List, Settings, Source, one_line, whole_number};
use gridlock_protocol::{FirmId, Member, PublicKey};

/// Possible headers, best first.
const IDS: [&str; 7] = ["id", "firm id", "member id", "VAT id", "VAT number", "VAT", "USt-IdNr"];
const KEYS: [&str; 4] = ["key", "public key", "firm key", "Schlüssel"];
/// Parts of the header of the quotas.
const QUOTA_WORDS: [&str; 3] = ["SLOT", "QUOTA", "KONTINGENT"];
/// Parts of a header that may be meant for them.
const DOUBTFUL_WORDS: [&str; 4] = ["MAX", "LIMIT", "SIZE", "INVOICES"];

/// Ids are enrolled in the one spelling into which firms' clients put those on their invoices.
pub fn member(id: &str, key: PublicKey, max_slots: u32) -> anyhow::Result<Member> {
    ensure!(key.is_usable(), "the key of {id} is not a valid public key: was it copied correctly?");
    Ok(Member::new(FirmId::new(normalise_firm_id(id))?, key, max_slots))
}

pub fn read_firms(path: &Path, usual_slots: u32) -> anyhow::Result<Vec<Member>> {
    let name = path.display();
    ensure!(!path.is_dir(), "{name} is a folder, not a list of firms");
    // Letters that code pages disagree on can only be in columns that are not read.
    let settings = Settings { encoding: Some("windows-1252".into()), ..Settings::default() };
    let required = |list: &List| list.column(&IDS).zip(list.column(&KEYS));
    let source = Source::gather(path)?.pop().with_context(|| format!("{name} is no list of firms"))?;
    let list = List::read(&source, &settings, |list| required(list).is_some())?;
    let Some(((id, key), list)) = list.and_then(|list| Some((required(&list)?, list))) else {
        bail!("{name} has no header with the columns id and key. Begin it with the line id,key,max_slots");
    };
    let quota = quota_column(&list, [id, key]).with_context(|| name.to_string())?;
    let columns = Columns { id, key, quota, width: list.headers().len() };

    let mut members = Vec::new();
    let mut seen = HashSet::new();
    for (line, cells) in list.rows() {
        let member = columns.member(&cells, usual_slots).with_context(|| format!("{name}:{line}"))?;
        ensure!(seen.insert(member.id.tag()), "{name}:{line}: {} is listed twice", cells[id]);
        members.push(member);
    }
    ensure!(!members.is_empty(), "{name} lists no firms");
    Ok(members)
}

/// A column of numbers under a header that is nearly right must not be passed over.
fn quota_column(list: &List, others: [usize; 2]) -> anyhow::Result<Option<usize>> {
    let headers = list.headers();
    let has =
        |column: usize, words: &[&str]| words.iter().any(|it| headers[column].to_uppercase().contains(it));
    let unread = || (0..headers.len()).filter(|column| !others.contains(column));
    let named = Vec::from_iter(unread().filter(|&column| has(column, &QUOTA_WORDS)));
    let holds_numbers = |&column: &usize| {
        let mut cells = list
            .rows()
            .filter_map(|(_, cells)| cells.get(column).copied())
            .filter(|it| !it.is_empty())
            .peekable();
        cells.peek().is_some()
            && cells.all(|cell| whole_number(cell).is_some_and(|it| u32::try_from(it).is_ok()))
    };
    let mut doubtful =
        unread().filter(|&column| column == 2 || has(column, &DOUBTFUL_WORDS)).filter(holds_numbers);
    match named[..] {
        [only] => Ok(Some(only)),
        [one, other, ..] => {
            bail!("both \"{}\" and \"{}\" may be max_slots. Remove one", headers[one], headers[other])
        }
        [] => match doubtful.next() {
            Some(column) => bail!(
                "the numbers under \"{}\" are not read. If they are quotas, head them max_slots. If not, add an empty column max_slots",
                headers[column]
            ),
            None => Ok(None),
        },
    }
}

struct Columns {
    id: usize,
    key: usize,
    quota: Option<usize>,
    width: usize,
}

impl Columns {
    /// The line that `firm init` prints has no quota, and may stand among lines that have one.
    fn member(&self, cells: &[&str], usual_slots: u32) -> anyhow::Result<Member> {
        let cell = |column: usize| cells.get(column).copied().unwrap_or_default();
        ensure!(
            cells.iter().skip(self.width).all(|it| it.is_empty()),
            "the line has more cells than the header"
        );
        ensure!(!cell(self.id).is_empty(), "the id is missing");
        ensure!(
            !cell(self.key).is_empty(),
            "the key is missing. Does this line have the header's separator?"
        );
        let id = List::id(cell(self.id)).with_context(|| {
            format!("the id {} was changed by a spreadsheet. Enter it as text", cell(self.id))
        })?;
        let key = cell(self.key).replace(char::is_whitespace, "").to_lowercase().parse().ok();
        let key = key.with_context(|| {
            format!("the key of {} must be 64 digits and letters from a to f", one_line(&id))
        })?;
        let max_slots = match self.quota.map_or("", cell) {
            "" => usual_slots,
            text => (whole_number(text).and_then(|it| it.try_into().ok()))
                .with_context(|| format!("max_slots must be a whole number, not \"{text}\""))?,
        };
        member(&id, key, max_slots)
    }
}

#[cfg(test)]
mod tests {
    use gridlock_protocol::SecretKey;

    use super::*;

    /// Each firm's id and quota, or the error. `KEY` stands for a key.
    fn read(list: &str) -> String {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, list.replace("KEY", &SecretKey::generate().public().to_string())).unwrap();
        match read_firms(file.path(), 64) {
            Ok(firms) => {
                Vec::from_iter(firms.iter().map(|it| format!("{} {}", it.id, it.max_slots))).join(", ")
            }
            Err(error) => format!("{error:#}"),
        }
    }

    #[test]
    fn a_list_is_read_as_a_spreadsheet_or_a_person_saves_it() {
        for list in [
            "id;key;max_slots\r\nDE1;KEY;2000\r\n;;\r\n",
            "\u{feff}sep=;\nNew members;;\n\nVAT ID;Public key;Max Slots\nde 1; KEY ;2.000",
            "name\tquota\tkey\tid\nMill\t2,000\tKEY\tDE1\t",
            "id,key,max-slot,phone\nid,key\nDE1,KEY,2000.0,123",
        ] {
            assert_eq!(read(list), "DE1 2000", "{list}");
        }
        assert_eq!(read("id,key\n12345678.0,KEY\nid,key\nDE2,KEY"), "12345678 64, DE2 64");
    }

    #[test]
    fn what_cannot_be_read_is_named() {
        for (list, cause) in [
            ("DE1,KEY", "no header"),
            ("id,key,mx\nDE1,KEY,2000", "\"mx\" are not read"),
            ("id,key,slots,quota\nDE1,KEY,1,2", "may be max_slots"),
            ("id,key\n\nDE1,KEY,2000", ":3: the line has more cells"),
            ("id,key,max_slots\nDE1,KEY,20.5", ":2: max_slots must be a whole number"),
            ("id;key\nDE1,KEY", "separator"),
            ("id,key\nDE1,12", "64 digits"),
            ("id,key\n1.2E+11,KEY", "changed by a spreadsheet"),
            ("id,key\nDE1,KEY\nde-1,KEY", "listed twice"),
        ] {
            assert!(read(list).contains(cause), "{list}: {}", read(list));
        }
    }
}
