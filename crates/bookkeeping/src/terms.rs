//! What an e-invoice says only in words: when it is due (BT-20), and that it is paid or collected.

use jiff::Span;
use jiff::civil::Date;

use crate::date::dates_in;
use crate::meaning::{DEBITS, says_ended, says_paid};
use crate::money::CODES;
use crate::settings::key;
use crate::words::{WordList, words};

const MAX_DAYS: i32 = 366;

static DAYS: WordList = WordList::new(
    "DAY DAYS TAG TAGE TAGEN TG KALENDERTAGE KALENDERTAGEN WERKTAGE WERKTAGEN ARBEITSTAGE ARBEITSTAGEN JOUR JOURS \
     J DIA DIAS GIORNI GG DAGEN DAGAR DAGE DAGER PAIVAA PV DNI DNU DANA NAP NAPON ZILE PAEVA DIENAS DIENU ДНИ",
);
static WEEKS: WordList = WordList::new(
    "WEEK WEEKS WOCHE WOCHEN SEMAINE SEMAINES SEMANA SEMANAS SETTIMANA SETTIMANE WEKEN VECKOR UGER UKER VIIKKOA \
     TYGODNIE TYGODNI TYDNY TEDNE TJEDNA",
);
static MONTHS: WordList = WordList::new(
    "MONTH MONTHS MONAT MONATE MONATEN MONATS MOIS MES MESES MESE MESI MAAND MAANDEN MANAD MANED KK MIESIAC MIESIACA \
     MESIC MESICE MESEC MESECA MJESECA",
);
/// With these, or with a month that nothing counts, days run from or to the end of a month.
static ENDS: WordList =
    WordList::new("EOM EONM FM DFFM FDM ULTIMO MONATSENDE FOLGEMONAT FOLGEMONATS PROX MAANDEINDE KUUN");
/// After a unit, they count back from a day that is not known.
static EARLIER: WordList = WordList::new(
    "BEFORE PRIOR AHEAD VOR VORHER AVANT ANTES PRIMA VOOR VOORAF FORE INNAN ENNEN PRZED PRED PRIJE",
);
const NUMBERS: [(i32, &str); 7] = [
    (1, "ONE EIN EINE EINEM EINER EINES UN UNE UNA"),
    (2, "TWO ZWEI DEUX DOS DUE TWEE"),
    (3, "THREE DREI TROIS TRES TRE DRIE"),
    (4, "FOUR VIER QUATRE CUATRO QUATTRO"),
    (10, "TEN ZEHN DIX DIEZ DIECI TIEN"),
    (14, "FOURTEEN VIERZEHN QUATORZE CATORCE VEERTIEN"),
    (30, "THIRTY DREISSIG TRENTE TREINTA TRENTA DERTIG"),
];
static BEFORE_UNITS: WordList = WordList::new("CALENDAR WORKING BUSINESS NET NETTO");
static NET: WordList =
    WordList::new("NET NETTO NETS NETO ABZUG SKONTO DISCOUNT ESCOMPTE SCONTO DESCUENTO KORTING");
static AT_ONCE: WordList = WordList::new(
    "IMMEDIATE IMMEDIATELY RECEIPT SOFORT UMGEHEND ERHALT RECHNUNGSERHALT RECEPTION COMPTANT IMMEDIAT IMMEDIATO \
     IMMEDIATA VISTA CONTADO INMEDIATO DIRECT OMGAAND OMGAENDE HETI TAKOJ ODMAH IHNED NATYCHMIAST",
);
/// Parts of the words for paying and for falling due.
static PAYING: WordList = WordList::new(
    "PAY DUE ZAHL FALLIG UBERWEIS PAIE REGLE ECHEANCE PAG VENC SCADENZA BONIFICO BETAL MAKS PLAT PLAC SPLAT FIZET",
);
/// From the clause with one of these on, the terms are about paying late.
static LATE: WordList = WordList::new(
    "INTEREST OVERDUE THEREAFTER DANACH VERZUG ZINSEN MAHNUNG MAHNGEBUHR RETARD PENALIT INTERET MORA RENTE \
     RANTA VIIVASTYS ODSETKI OBRESTI KAMATA",
);

/// The day on which they make it due, unless they are not understood. A figure counts only with its unit. Of several
/// days the last counts, if it is called net or the others give a discount.
pub(crate) fn due_by(terms: &str, issued: Date) -> Option<Date> {
    let clauses = terms.split([';', '#']).flat_map(|it| it.split(". ")).flat_map(|it| it.split(", "));
    // XRechnung codes discounts and interest as `#SKONTO#TAGE=7#`.
    let mut clauses = Vec::from_iter(clauses.filter(|it| !it.contains('=')).map(figures_and_words));
    let is_late = |word: &String| word == "LATE" || LATE.is_in(word);
    match clauses.iter().position(|it| it.iter().any(is_late)) {
        Some(0) => clauses = vec![clauses[0].iter().take_while(|it| !is_late(it)).cloned().collect()],
        late => clauses.truncate(late.unwrap_or(usize::MAX)),
    }
    // A later clause may count the days of a warranty, a return or a delivery.
    let has_a_unit = |word: &String| [&DAYS, &WEEKS, &MONTHS].iter().any(|it| it.has_exactly(word));
    let is_of_paying = |word: &String| NET.has_exactly(word) || PAYING.is_in(word);
    if clauses.iter().skip(1).any(|it| it.iter().any(has_a_unit) && !it.iter().any(is_of_paying)) {
        return None;
    }
    let all = clauses.concat();
    let named = dates_in(terms).filter_map(|it| it.into_iter().flatten().filter(|it| *it >= issued).min());
    let mut days = Vec::from_iter(named);
    for (at, word) in all.iter().enumerate() {
        let count = all[at.saturating_sub(3)..at]
            .iter()
            .rfind(|it| !BEFORE_UNITS.has_exactly(it))
            .and_then(|it| number(it));
        let is_bare = || !all.get(at + 1).is_some_and(|it| CODES.has_exactly(it));
        let counts_back = || all.get(at + 1).is_some_and(|it| EARLIER.has_exactly(it));
        let span = match count {
            Some(_) if has_a_unit(word) && counts_back() => return None,
            Some(count) if DAYS.has_exactly(word) => Span::new().days(count),
            Some(count) if WEEKS.has_exactly(word) => Span::new().weeks(count),
            Some(count) if MONTHS.has_exactly(word) => Span::new().months(count),
            None if DAYS.has_exactly(word) && word != "J" => return None,
            _ if [&WEEKS, &MONTHS, &ENDS].iter().any(|it| it.has_exactly(word)) => return None,
            _ => match number(word) {
                // `Net 30` has its unit by custom.
                Some(count) if at > 0 && all[at - 1].starts_with("NET") && is_bare() => {
                    Span::new().days(count)
                }
                _ => continue,
            },
        };
        days.push(issued.saturating_add(span));
    }
    let has = |list: &WordList| all.iter().any(|it| list.has_exactly(it));
    let first = days.iter().filter(|it| **it > issued).min();
    match days.iter().max() {
        None => (has(&AT_ONCE) && !all.iter().any(|it| it.parse::<u8>().is_ok())).then_some(issued),
        Some(last) if first.is_some_and(|it| it != last) && !has(&NET) => None,
        Some(&last) => ((last - issued).get_days() <= MAX_DAYS).then_some(last),
    }
}

/// By [`key`]. A figure keeps its marks, so that `2,5` and `2%` are no counts.
fn figures_and_words(clause: &str) -> Vec<String> {
    let clause = clause.replace(" %", "%").replace('€', " EUR ");
    let letters = Vec::from_iter(clause.chars());
    let sort = |c: &char| (c.is_alphabetic(), c.is_numeric() || ".,%".contains(*c));
    let runs = letters.chunk_by(|a, b| sort(a) == sort(b)).map(|run| match sort(&run[0]) {
        (_, true) => String::from_iter(run).trim_matches(['.', ',']).to_owned(),
        _ => key(&String::from_iter(run)),
    });
    runs.filter(|it| !it.is_empty()).collect()
}

fn number(word: &str) -> Option<i32> {
    let spelt = || NUMBERS.iter().find(|(_, names)| names.split(' ').any(|it| it == word)).map(|it| it.0);
    word.parse().ok().filter(|it| (0..=MAX_DAYS).contains(it)).or_else(spelt)
}

/// The sentences of a note which say that nothing is left to pay.
pub(crate) fn saying_paid(note: &str) -> impl Iterator<Item = &str> {
    static PHRASES: WordList = WordList::new(
        "PAYMENTRECEIVED RECEIVEDWITHTHANKS DONOTPAY DANKENDERHALTEN BETRAGERHALTEN ZAHLUNGERHALTEN NICHTUBERWEISEN \
         PAIEMENTRECU NEPASPAYER NEPLATTE NIETBETALEN",
    );
    let says_so = |clause: &str| {
        says_ended(clause).is_some_and(|it| words(&it).iter().any(|word| says_paid(word)))
            || PHRASES.is_in(clause)
    };
    sentences(note).filter(move |it| it.split(['.', ':']).any(says_so))
}

/// Those which speak of a direct debit.
pub(crate) fn saying_collected(note: &str) -> impl Iterator<Item = &str> {
    sentences(note).filter(|it| DEBITS.is_in(it))
}

/// A point ends one only before a space and a capital, so that a figure stays with its words.
fn sentences(note: &str) -> impl Iterator<Item = &str> {
    let begins_one = |rest: &str| {
        let word = rest.split_whitespace().next().unwrap_or_default();
        rest.starts_with(' ') && word.starts_with(char::is_uppercase) && !CODES.has_exactly(word)
    };
    note.split(['!', '#']).flat_map(move |part| {
        let ends = part.match_indices('.').map(|(at, _)| at + 1).filter(move |&end| begins_one(&part[end..]));
        ends.chain([part.len()]).scan(0, move |start, end| {
            Some(part[std::mem::replace(start, end)..end].trim().trim_end_matches('.'))
        })
    })
}
