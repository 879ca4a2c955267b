//! From the files that a firm gives to a change of its sheet. It only translates: the client's rules decide.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet, HashSet};

use anyhow::Result;
use gridlock_book::{FirmTag, Invoice, ReferenceTag, Side};
use gridlock_bookkeeping::{Amendment, Circumstances, Import, Item, PaidSum, Problem, Source, Unexplained};
use gridlock_client::Firm;
use gridlock_client::rules::{Bank, Export, Files, Key, Mention, Moment, Note, NoteKind, Payments};
use gridlock_protocol::{Digest, RunId, date_of, day_of};
use jiff::Timestamp;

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
        let files =
            files.map(|(it, &written)| (&it.name, it.side, Digest::of_bytes(&it.bytes), time(written)));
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

    fn each_fingerprint(&self) -> impl Iterator<Item = Digest> {
        self.sources.iter().zip(&self.written).map(|(it, written)| {
            let name = it.name.rsplit(['/', '\\']).next();
            Digest::of(
                "gridlock v2 watched file",
                &(name, it.side, Digest::of_bytes(&it.bytes), written.as_millisecond()),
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
        let sheet = OnceCell::new();
        let rows = || sheet.get_or_init(|| self.firm.sheet()).iter().flat_map(|sheet| sheet.rows.values());
        let setoffs =
            &|| rows().filter_map(|row| Some((row.invoice.clone()?, row.einvoice?.set_off_cents))).collect();
        let payments = &|| {
            let sum = |it: &Payments| PaidSum { cents: it.cents, days: it.days.map(date_of) };
            let paid = rows()
                .filter(|row| !row.payments.is_empty() && row.einvoice.is_some_and(|it| !it.is_reopened));
            paid.filter_map(|row| Some((row.invoice.clone()?, row.payments.iter().map(sum).collect())))
                .collect()
        };
        let circumstances = Circumstances { today: Some(date_of(self.firm.now().day)), setoffs, payments };
        let import = gridlock_bookkeeping::import_under(circumstances, sources, firm, &self.settings()?);
        sheet.into_inner().transpose()?;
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
    let mut exports = Vec::from_iter((0..given.sources.len()).map(|file| export(firm, given, import, file)));
    let mut einvoices = import.also_exported.clone();
    for item @ Item { invoice, is_as_issued, files, .. } in &import.items {
        let tables = Vec::from_iter(files.iter().filter(|&&file| !is_as_issued && exports[file].is_some()));
        if tables.is_empty() {
            einvoices.push(invoice.clone());
        }
        for &file in tables {
            exports[file].iter_mut().for_each(|export| export.invoices.push(item.as_in(file).clone()));
        }
    }
    for credit in &import.credits {
        let key = key(credit.side, &credit.counterparty, &credit.number);
        exports[credit.file].iter_mut().for_each(|export| export.credits.push((key, credit.cents)));
    }
    // The sheet must know of an e-invoice that is closed when it is first read, in case it outlasts what closes it.
    let (as_issued, of_ledgers): (Vec<_>, Vec<_>) =
        import.contradicted.iter().partition(|item| item.is_as_issued);
    let of_ledgers: HashSet<_> = of_ledgers.iter().map(|item| Key::of(&item.invoice)).collect();
    einvoices.extend(as_issued.into_iter().map(|item| item.invoice.clone()));
    einvoices.extend(import.amended.iter().filter(|it| !of_ledgers.contains(&Key::of(it))).cloned());
    // Without its e-invoice, one that is only in doubt would count as paid.
    einvoices.extend(import.in_doubt.iter().filter(|it| it.is_as_issued).map(|it| it.invoice.clone()));
    let of_ledgers = import.may_be_paid.iter().map(|(side, id, number)| key(*side, id, number));
    let doubts = import.in_doubt.iter().map(|item| Key::of(&item.invoice)).chain(of_ledgers).map(Note::doubt);
    let payments = |(invoice, _): &(Invoice, u64)| {
        let PaidSum { cents, days } = *import.paid.get(&invoice.entry())?;
        Some((Key::of(invoice), Payments { cents, days: days.map(day_of) }))
    };
    Files {
        given: firm.now(),
        booked: booked_through.into_iter().chain(import.booked_through).min().map(RunId),
        exports: exports.into_iter().flatten().collect(),
        einvoices,
        notes: import.amendments.iter().map(|it| note(it, import)).chain(doubts).collect(),
        closed: import.closed.iter().map(|(side, id, number)| key(*side, id, number)).collect(),
        unpaid_cents: import.unpaid_cents.iter().map(|(invoice, cents)| (Key::of(invoice), *cents)).collect(),
        respelled: import
            .respelled
            .iter()
            .map(|(plain, written)| [plain, written].map(|it| ReferenceTag::of(it).0).into())
            .collect(),
        has_a_booking_row: import.booked_through.is_some(),
        mere_words: import
            .credits
            .iter()
            .filter(|it| !it.number.contains(char::is_numeric))
            .map(|it| ReferenceTag::of(&it.number).0)
            .collect(),
        bank: Box::new(Bank {
            statements: statements(given, import),
            mentions: mentions(given, import),
            payments: import.unpaid_cents.iter().filter_map(payments).collect(),
            weighed_after: last_run(firm),
            compared_with: None,
            unexplained: import
                .unexplained_payments
                .iter()
                .filter_map(|it| Some((it.side, it.cents?)))
                .collect(),
            amounts: import.payment_amounts().collect(),
        }),
        ..Files::default()
    }
}

/// The last run of which the folder has a statement, or 0.
pub fn last_run(firm: &Firm) -> RunId {
    firm.runs().ok().and_then(|mut runs| runs.pop()).unwrap_or_default()
}

/// See [`Bank::statements`].
fn statements(given: &Given, import: &Import) -> BTreeMap<u32, bool> {
    let asking = import.findings.iter().filter(|it| it.problem.is_doubt_of_a_payment());
    let asking = HashSet::<_>::from_iter(asking.map(|finding| match &finding.problem {
        Problem::InDoubt { by, .. } => &*by.file,
        _ => &*finding.place.file,
    }));
    let statements = given.sources.iter().zip(&import.files).filter(|(_, it)| it.is_bank_statement());
    let mut all = BTreeMap::new();
    for (source, _) in statements {
        *all.entry(short_hash(source)).or_default() |= asking.contains(&*source.name);
    }
    all
}

/// See [`Bank::mentions`].
fn mentions(given: &Given, import: &Import) -> BTreeMap<u32, BTreeSet<Mention>> {
    let mut by_name = BTreeMap::<&str, BTreeSet<_>>::new();
    for (name, side, text) in import.payment_texts() {
        by_name.entry(name).or_default().extend(Mention::all_in(text, side));
    }
    for Unexplained { file, side, cents, names, firm, .. } in &import.unexplained_payments {
        let parties = names.iter().chain(firm).filter_map(|it| Mention::of_party(it, *side));
        by_name.entry(file).or_default().extend(parties.chain(cents.map(|it| Mention::of_cents(it, *side))));
    }
    given.sources.iter().filter_map(|it| by_name.remove(&*it.name).map(|all| (short_hash(it), all))).collect()
}

fn short_hash(source: &Source) -> u32 {
    let [a, b, c, d, ..] = Digest::of_bytes(&source.bytes).0;
    u32::from_le_bytes([a, b, c, d])
}

/// An empty one for a file that is a table.
fn export(firm: &Firm, given: &Given, import: &Import, file: usize) -> Option<Export> {
    let source = &given.sources[file];
    let summary = &import.files[file];
    if !is_an_export(summary) {
        return None;
    }
    let id = Digest::of(
        "gridlock v1 export",
        &(Digest::of_bytes(&source.bytes), source.side, given.written[file]),
    );
    let zone = firm.charter().terms().schedule.zone().unwrap_or(jiff::tz::TimeZone::UTC);
    let end_of = |date: jiff::civil::Date| Some(date.to_zoned(zone).ok()?.end_of_day().ok()?.timestamp());
    let printed = summary.printed.and_then(end_of).map(|time| firm.moment(time));
    Some(Export {
        name: gridlock_bookkeeping::one_line(&source.name).to_string(),
        id: u64::from_le_bytes(*id.0.first_chunk()?),
        written: printed.into_iter().fold(firm.moment(given.written[file]), Moment::min),
        is_from_a_folder: given.found.contains(&source.name),
        contents: Some(short_hash(source)),
        ..Export::default()
    })
}

/// The id and the number are normalised.
fn key(side: Side, id: &str, number: &str) -> Key {
    Key { side, partner: FirmTag::of(id), number: ReferenceTag::of(number).0 }
}

fn note(amendment: &Amendment, import: &Import) -> Note {
    let Amendment { side, counterparty, number, amount_cents, amends, is_correction, is_credit, issued } =
        amendment;
    let kind = match (is_credit, is_correction) {
        (true, _) => NoteKind::Credit(amount_cents.unsigned_abs()),
        (false, false) if *amount_cents > 0 => NoteKind::Replacement,
        (false, true) if *amount_cents > 0 => {
            NoteKind::CorrectionTo(issued.map(day_of), amount_cents.unsigned_abs())
        }
        (false, _) => NoteKind::Correction(issued.map(day_of)),
    };
    let names = import.names_in_amendments.range((counterparty.clone(), String::new())..);
    let issuer = names
        .take_while(|(id, _)| id == counterparty)
        .map(|(_, name)| name.clone())
        .last()
        .unwrap_or_default();
    Note {
        key: key(*side, counterparty, number),
        partner_name: issuer,
        names: amends.iter().map(|it| ReferenceTag::of(it).0).collect(),
        kind,
    }
}
