//! From the files that a firm gives to a change of its sheet. It only translates: the client's rules decide.

use std::cell::OnceCell;
use std::collections::{HashMap, HashSet};

use anyhow::{Result, bail};
use gridlock_book::{FirmTag, ReferenceTag, Side};
use gridlock_bookkeeping::{Circumstances, EvidenceKind, Import, Problem, Severity, Source, one_line};
use gridlock_client::Firm;
use gridlock_client::rules::{self, Evidence, Export, Files, Key, Moment, Sighting};
use gridlock_protocol::{Digest, RunId, date_of, day_of};
use jiff::{Timestamp, tz::TimeZone};

use crate::failure::Failure;
use crate::session::{BRIEFLY, Session, is_an_export};

/// Files, each with its time of writing.
#[derive(Clone, Default)]
pub struct Given {
    pub sources: Vec<Source>,
    pub written: Vec<Timestamp>,
    /// The names of those that were found in a folder.
    pub found: HashSet<String>,
}

impl Given {
    /// It is the same however the files were named or found. A new export with the same contents has another, since it
    /// says that those invoices are still open.
    pub fn fingerprint(&self) -> Digest {
        let mut files = Vec::from_iter(self.each_fingerprint());
        files.sort();
        Digest::of("gridlock v2 watched files", &files)
    }

    /// Also if it is the one that release aeb6ae80 stored for them.
    pub fn has_fingerprint(&self, fingerprint: Option<Digest>) -> bool {
        let time = |written| format!("{:?}", Some(std::time::SystemTime::from(written)));
        let files = self.sources.iter().zip(&self.written);
        let files = files.map(|(it, &written)| (&it.name, it.side, Digest(it.hash()), time(written)));
        fingerprint.is_some_and(|it| {
            it == self.fingerprint() || it == Digest::of("gridlock v1 watched files", &Vec::from_iter(files))
        })
    }

    /// Those that are just as they were.
    pub fn unchanged_since(self, before: &Self) -> Self {
        let before = HashSet::<_>::from_iter(before.each_fingerprint());
        let verdicts = Vec::from_iter(self.each_fingerprint().map(|it| before.contains(&it)));
        let files = self.sources.into_iter().zip(self.written).zip(verdicts);
        let (sources, written) =
            files.filter_map(|(file, is_unchanged)| is_unchanged.then_some(file)).unzip();
        Self { sources, written, found: self.found }
    }

    /// The files of one kind, and the rest.
    pub fn split_off(self, is_meant: impl Fn(&Source) -> bool) -> (Vec<Source>, Self) {
        let (meant, rest): (Vec<_>, Vec<_>) =
            self.sources.into_iter().zip(self.written).partition(|it| is_meant(&it.0));
        let (sources, written) = rest.into_iter().unzip();
        (meant.into_iter().map(|it| it.0).collect(), Self { sources, written, found: self.found })
    }

    fn each_fingerprint(&self) -> impl Iterator<Item = Digest> {
        self.sources.iter().zip(&self.written).map(|(it, written)| {
            let name = it.name.rsplit(['/', '\\']).next();
            Digest::of(
                "gridlock v2 watched file",
                &(name, it.side, Digest(it.hash()), written.as_millisecond()),
            )
        })
    }
}

impl Session {
    /// It needs no network. So it calls all outsiders who were none at the last fetch: see [`Self::check_members`].
    pub fn import(&self, sources: &[Source]) -> Result<Import> {
        let members = self.firm.members()?;
        let is_outsider = &|id: &str| members.as_ref().is_none_or(|members| !members.contains(id));
        let firm = gridlock_bookkeeping::Firm {
            id: self.firm.id().as_str(),
            currency: self.currency(),
            is_outsider,
        };
        let view = OnceCell::new();
        let listed = &|| {
            let lines = view.get_or_init(|| self.firm.view(None)).iter().flat_map(|view| &view.lines);
            lines.map(|it| it.invoice.clone()).collect()
        };
        let circumstances = Circumstances { today: Some(date_of(self.firm.now().day)), listed };
        let import = gridlock_bookkeeping::import_under(circumstances, sources, firm, &self.settings()?);
        view.into_inner().transpose()?;
        // It must not pass for a file that is not understood, which would hold invoices back.
        if let Some(finding) = import.findings.iter().find(|it| it.problem == Problem::Changed) {
            bail!(Failure::new("file", finding.to_string()));
        }
        Ok(import)
    }

    /// Fetches who has joined, whatever the files hold. Without the servers it calls nobody an outsider.
    pub async fn check_members(&self, import: &mut Import) -> Result<()> {
        let firm = self.firm.clone().with_timeout(BRIEFLY);
        let is_current = !import.files.is_empty() && firm.fetch_members().await.is_ok();
        let members = self.firm.members()?.filter(|_| is_current);
        import.findings.retain(|finding| match &finding.problem {
            Problem::NotEnrolled(id) => members.as_ref().is_some_and(|members| !members.contains(id)),
            _ => true,
        });
        Ok(())
    }
}

/// Whole files from a person, given now. `import` is of these files.
pub fn files(firm: &Firm, given: &Given, import: &Import, booked_through: Option<u64>) -> Files {
    let zone = firm.charter().terms().schedule.zone().unwrap_or(TimeZone::UTC);
    files_at(firm.now(), &zone, given, import, booked_through)
}

/// The same for a firm that may have no folder.
pub fn files_at(
    now: Moment,
    zone: &TimeZone,
    given: &Given,
    import: &Import,
    booked_through: Option<u64>,
) -> Files {
    let mut exports = Vec::from_iter((0..given.sources.len()).map(|file| export(zone, given, import, file)));
    let mut einvoices = import.also_exported.clone();
    for item in import.items.iter().chain(&import.amended) {
        let tables =
            Vec::from_iter(item.files.iter().filter(|&&file| !item.is_as_issued && exports[file].is_some()));
        if tables.is_empty() {
            einvoices.push(item.invoice.clone());
        }
        for &file in tables {
            exports[file].iter_mut().for_each(|export| export.invoices.push(item.as_in(file).clone()));
        }
    }
    // The sheet must know of an e-invoice that is closed when it is first read, in case it outlasts what closes it.
    einvoices.extend(import.contradicted.iter().filter(|it| it.is_as_issued).map(|it| it.invoice.clone()));
    for credit in &import.credits {
        let key = key(credit.side, &credit.counterparty, &credit.number);
        if let Some(export) = &mut exports[credit.file] {
            export.credits.push((key, credit.cents));
            export.ids_of_credits.insert(credit.counterparty.clone());
        }
    }
    for (file, side, firm, number) in &import.other_rows {
        exports[*file].iter_mut().for_each(|export| export.other_rows.push(key(*side, firm, number)));
    }
    for (file, id, number) in &import.ordered {
        exports[*file].iter_mut().for_each(|export| export.ordered.extend([key(Side::Payable, id, number)]));
    }
    for (file, side, id) in &import.guessed {
        exports[*file].iter_mut().for_each(|export| export.guessed.extend([key(*side, id, "").account()]));
    }
    // A row that was not read may be with any firm.
    for export in exports.iter_mut().flatten().filter(|it| has_errors(it, import)) {
        let keys = export.invoices.iter().map(Key::of).chain(export.credits.iter().map(|it| it.0));
        export.guessed.extend(keys.chain(export.other_rows.iter().copied()).map(|key| key.account()));
    }
    for (file, side, id) in &import.unclear {
        let scope = (*side, id.as_deref().map(FirmTag::of));
        exports[*file].iter_mut().for_each(|export| export.unclear.extend([scope]));
    }
    let unread = unread(given, import);
    let mut hashes = HashMap::new();
    let mut hash = |file: usize| *hashes.entry(file).or_insert_with(|| Digest(given.sources[file].hash()));
    let mut all = Vec::from_iter(import.evidence.iter().chain(&unread).map(|it| evidence(it, hash(it.file))));
    let kind = rules::EvidenceKind::PassedOver;
    all.extend(import.passed_over.iter().map(|it| Evidence { kind, ..evidence(it, hash(it.file)) }));
    Files {
        given: now,
        booked: booked_through.into_iter().chain(import.booked_through).min().map(RunId),
        exports: exports.into_iter().flatten().collect(),
        einvoices,
        references: import
            .references
            .iter()
            .map(|((side, id, number), it)| (key(*side, id, number), it.clone()))
            .collect(),
        collected: import.collected_by_einvoices.iter().map(bill).collect(),
        collected_by_lists: import.collected.difference(&import.collected_by_einvoices).map(bill).collect(),
        transfers: import.transfers.iter().map(bill).collect(),
        accounts: crate::payees::accounts_in(&import.payees),
        evidence: all,
        lowered: import.lowered.iter().map(|(invoice, cents)| (Key::of(invoice), *cents)).collect(),
        outside_digest: crate::bills::digest(&import.outside),
        outside_due: import.outside.iter().map(crate::bills::due_day).min(),
        has_a_booking_row: import.booked_through.is_some(),
        closed: import.closed.iter().map(|(side, id, number)| key(*side, id, number)).collect(),
        respelled: import
            .respelled
            .iter()
            .map(|(plain, written)| [plain, written].map(|it| ReferenceTag::of(it).0).into())
            .collect(),
        ..Files::default()
    }
}

/// For files that an earlier release has sent: only what it may have missed, and keeps a bill from being paid. So they
/// take back nothing that a person or another computer has sent since.
pub fn only_marks(files: Files) -> Files {
    let Files { given, collected, collected_by_lists, mut evidence, .. } = files;
    evidence.retain(|it| it.kind == rules::EvidenceKind::Unexplained);
    let (sender, extent) = (rules::Sender::Watch, rules::Extent::Addition);
    Files { sender, extent, given, collected, collected_by_lists, evidence, ..Files::default() }
}

/// Whether something in it could not be read. A finding in a workbook has its sheet after the file's name.
pub fn has_errors(export: &Export, import: &Import) -> bool {
    let mut errors = import.findings.iter().take_while(|it| it.problem.severity() == Severity::Error);
    errors.any(|it| one_line(&it.place.file).starts_with(&export.name))
}

/// A file that has contents and cannot be read may be a credit note or a bank statement. It is news once.
fn unread(given: &Given, import: &Import) -> Vec<gridlock_bookkeeping::Evidence> {
    let mut all = Vec::new();
    for (file, source) in given.sources.iter().enumerate() {
        if import.files[file].is_unread() && !source.is_empty() {
            let identity = format!("file {:?}", source.hash());
            let on = |side| {
                gridlock_bookkeeping::Evidence::new(EvidenceKind::Unread, identity.clone(), side, file)
            };
            all.extend(
                Side::BOTH.into_iter().filter(|&it| source.side.is_none_or(|side| side == it)).map(on),
            );
        }
    }
    all
}

/// `file` is the digest of its file's contents.
fn evidence(it: &gridlock_bookkeeping::Evidence, file: Digest) -> Evidence {
    let tags = |numbers: &[String]| numbers.iter().map(|it| ReferenceTag::of(it).0).collect();
    let hash = |text: &String| short(Digest::of("gridlock v4 evidence", text));
    Evidence {
        id: hash(&it.identity),
        sighting: Sighting {
            source: hash(&it.sighting.source) as u16,
            reference: hash(&it.sighting.reference) as u32,
        },
        file: short(file),
        kind: match it.kind {
            EvidenceKind::Payment => rules::EvidenceKind::Payment,
            EvidenceKind::Note => rules::EvidenceKind::Note,
            EvidenceKind::Unread => rules::EvidenceKind::Unread,
            EvidenceKind::Unexplained => rules::EvidenceKind::Unexplained,
        },
        side: it.side,
        partner: it.counterparty.as_deref().map(FirmTag::of),
        partner_name: it.name.clone(),
        numbers: tags(&it.numbers),
        words: tags(&it.quotes),
        cents: it.cents,
        credit_note: it.credit_note.as_ref().map(|it| ReferenceTag::of(it).0),
        entry_cents: it.entry_cents,
        text: it.text.clone(),
        day: it.date.map(day_of),
    }
}

pub fn short(digest: Digest) -> u64 {
    let [a, b, c, d, e, f, g, h, ..] = digest.0;
    u64::from_le_bytes([a, b, c, d, e, f, g, h])
}

/// An empty one for a file that is a table.
fn export(zone: &TimeZone, given: &Given, import: &Import, file: usize) -> Option<Export> {
    let source = &given.sources[file];
    let summary = &import.files[file];
    if !is_an_export(summary) {
        return None;
    }
    let contents = Digest(source.hash());
    let id = Digest::of("gridlock v1 export", &(contents, source.side, given.written[file]));
    let end_of =
        |date: jiff::civil::Date| Some(date.to_zoned(zone.clone()).ok()?.end_of_day().ok()?.timestamp());
    let printed = summary.printed.and_then(end_of).map(|time| Moment::in_zone(time, zone));
    Some(Export {
        name: one_line(&source.name).to_string(),
        id: short(id),
        written: printed.into_iter().fold(Moment::in_zone(given.written[file], zone), Moment::min),
        is_from_a_folder: given.found.contains(&source.name),
        side: source.side,
        contents: Some(short(contents) as u32),
        ..Export::default()
    })
}

fn bill((id, number): &(String, String)) -> Key {
    key(Side::Payable, id, number)
}

/// The id and the number are normalised.
fn key(side: Side, id: &str, number: &str) -> Key {
    Key { side, partner: FirmTag::of(id), number: ReferenceTag::of(number).0 }
}
