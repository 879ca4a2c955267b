//! What a header says of a column that the firm has not chosen.
//!
//! A column is read, or passed over, only if all of its header is understood ([`is_only`]). One word within a header
//! can do no more than raise a question. So a word that these lists lack costs an answer, and never a paid bill.

use std::collections::HashMap;

use crate::money::CODES;
use crate::settings::key;
use crate::words::{WordList, words};

const LONGEST_PART: usize = 24;

const ENDINGS: [&str; 9] = ["", "S", "E", "N", "A", "I", "EN", "ER", "ES"];
static LINKS: WordList =
    WordList::new("A D OF DE DI DU DEL DA DO LA LE THE ON BY AT TO IN AM BIS VOM ZUM PER");
/// They say only what sort of value a column has, or that it is the invoice's.
static NEUTRAL: WordList = WordList::new(
    "DATE DATUM DATA DATO FECHA DAY TAG TIME NO NR NUM NUMBER NUMMER NUMERO ID CODE AMOUNT AMT BETRAG MONTANT \
     IMPORTE IMPORTO BEDRAG TOTAL GROSS NET NETTO BRUTTO SIGNED LCY LOCAL HOME EURO INVOICE BILL DOCUMENT DOC ENTRY \
     TRANSACTION RECHNUNG BELEG FACTURE FACTURA FATTURA FACTUUR FAKTURA DOCUMENTO POSTEN INCL INKL TOTALE TTC",
);
pub(super) static STATUSES: WordList = WordList::new(
    "STATUS STATE STATUT ETAT STATO ESTADO SITUACAO TILA STAN STAV STANJE ALLAPOT STARE OLEK BUSENA СТАТУС",
);
pub(super) static TYPES: WordList =
    WordList::new("TYPE TYP TIPO TIP KIND ART SOORT LAJI TYYPPI RODZAJ DRUH VRSTA TIPUS NATURE SIGN");
pub(super) static PAYING: WordList = WordList::new(
    "PAYMENT PAY PMT ZAHLUNG ZAHL PAIEMENT REGLEMENT PAGAMENTO PAGO BETALING BETAAL BETALNING MAKSU PLACANJA PLACILA \
     PŁATNOSCI PLATNOSCI ZAPŁATY UHRADY PLATBY FIZETESI PLATA MAKSE",
);
/// Beside a word for paying, they say by what means an unpaid invoice is to be paid.
static MEANS: WordList = WordList::new(
    "METHOD MEANS MODE TYPE ART WEG WEISE MODALITE MODALITA MOYEN FORMA MEDIO METODO MODO TIPO WIJZE SATT MATE MADE \
     TAPA NACIN SPOSOB ZPUSOB MOD MODALITATE VIIS",
);
/// Or on what terms.
static TERMS: WordList = WordList::new("TERM BEDINGUNG KONDITION CONDITION CONDIZIONI CONDITIE VILLKOR EHTO");
/// Or when, and under which reference.
static WAYS: WordList = WordList::new(
    "ID REF REFERENCE RUN DAYS FRIST ZIEL TERMIN REFERENZ DELAI PLAZO TERMIJN KENMERK IBAN PLANNED EXPECTED",
);
/// Other things that befall an open invoice. Their status or type is not the invoice's.
pub(super) static MATTERS: WordList = WordList::new(
    "TERM INCOTERM METHOD CONDITION SYNC DISCOUNT DISC SKONTO ESCOMPTE SCONTO LIMIT CREDITLIMIT CREDITDAYS \
     CREDITPERIOD DELIVERY LIEFER LIEFERUNG LIVRAISON SHIP SHIPPING VERSAND MAIL EMAIL PRINT PRINTED DRUCK EXPORT \
     EXPORTED EXPORTIERT DUNNING MAHN MAHNUNG REMINDER RELANCE OVERDUE PASTDUE UBERFALLIG AGE AGING \
     AGEING INTEREST TAX VAT STEUER MWST UST TVA IVA BTW DPH DDV IMPOSTA RATE SATZ PRIORITY PRIORITAT VIEWED \
     ATTACHMENT ANHANG PLANNED EXPECTED PROMISED FESTGESCHRIEBEN FESTSCHREIBUNG LOCKED HERKUNFT ORIGIN ORIGINE \
     CLEARINGACCOUNT SETTLEMENTACCOUNT",
);
/// Who, where and what for.
pub(super) static PARTICULARS: WordList = WordList::new(
    "NAME NOM CONTACT CUSTOMER SUPPLIER VENDOR CREDITOR PARTNER LIEFERANT KUNDE FOURNISSEUR CLIENT COMPANY PAYER \
     USER CLERK BEARBEITER SACH SALES PERSON REP OWNER BUYER APPROVER MANAGER RESPONSIBLE INITIALS ENTERED CREATED CREATEDBY \
     COUNTRY LAND PAYS REGION CITY TOWN ORT STADT VILLE CIUDAD CITTA PLAATS KAUPUNKI MIASTO MESTO CANTON KANTON \
     PROVINCE PROVINCIA ADDRESS LINE STREET POSTAL PO LOCATION STANDORT BRANCH FILIALE SITE STORE WAREHOUSE LAGER \
     DEPARTMENT DEPT ABTEILUNG DIVISION COST CENTRE CENTER KOSTEN STELLE KST KOST PROJECT PROJEKT JOB TRACKING \
     OPTION LANGUAGE UNIT UOM EINHEIT CURRENCY ACCOUNT KONTO GEGEN COMPTE CONTROL DESCRIPTION MEMO NOTE NOTIZ \
     COMMENT KOMMENTAR REMARK BEMERKUNG TEXT BUCHUNGSTEXT DETAIL SUBJECT BETREFF BESCHREIBUNG BEZEICHNUNG ZWECK \
     VERWENDUNG LIBELLE OBJET CONCEPTO DESCRIZIONE DESCRIPCION OMSCHRIJVING OPIS POPIS ITEM PRODUCT ARTIKEL ARTICLE \
     CATEGORY KATEGORIE CLASS GROUP GRUPPE REFERENCE REFERENZ JOURNAL SOURCE CHANNEL STUFE LEVEL MONTH MONAT",
);
/// Days of the invoice itself, and of its booking.
pub(super) static EVENTS: WordList = WordList::new(
    "ISSUE ISSUED EMISSION EMISSIONE EMISION EMISSAO IZDAJE IZDAVANJA WYSTAWIENIA VYSTAVENI POSTING POSTED BOOKING \
     BUCHUNG ECRITURE PIECE CREATED MODIFIED UPDATED PRINTED ORDER BESTELL DELIVERY LIEFER LIVRAISON SERVICE \
     LEISTUNG PERIOD ZEITRAUM SENT VIEWED RECEIVED RECHNUNGSEINGANG LAST RICEZIONE CONSEGNA APPROVED APPROVAL FREIGABE FREIGEGEBEN GEPRUFT \
     FOLLOWUP DISCOUNT SKONTO ESCOMPTE",
);
pub(super) static DUE: WordList = WordList::new(
    "DUE PAYBY PAYABLEBY PAYUNTIL MATURITY DEADLINE FALLIG FAELLIG ZAHLBAR ZAHLUNGSZIEL ZAHLENBIS ECHEANCE \
     DATELIMITE VENCIMIENTO VENCIMENTO SCADENZ SCADENT VERVAL FORFALL FORFALLO FORFALD ZAPADLOST DOSPIJEC SPLATNO \
     SPLATNOST TERMINPLATNOSCI TERMINPŁATNOSCI ROKPLACILA ROKPLACANJA ERAPAIVA TAHTAEG HATARIDO ESEDEKESSEG ПАДЕЖ",
);
static OF_DUE: WordList = WordList::new("KEIT OHNESKONTO OHNEABZUG WITHOUTDISCOUNT SANSESCOMPTE FINAL");
/// Of an amount from which payments are gone.
pub(super) static OPEN: WordList = WordList::new(
    "OPEN UNPAID OUTSTANDING BALANCE REMAINING RESIDUAL RESIDUO OWING OWED OFFEN UNBEZAHLT REST RESTANT SALDO SOLDE \
     PENDIENTE PENDING OPENSTAAND LIKVIDACI POZOSTAJE",
);
/// Of one that may instead be what was due at first.
pub(super) static TO_PAY: WordList = WordList::new(
    "DUE MONTANTDU TOPAY ZUZAHLEN APAYER DAPAGARE APAGARE APAGAR NETPAYABLE DOZAPŁATY TEBETALEN",
);
/// Of an invoice that has been paid or has gone.
pub(super) static ENDED: WordList = WordList::new(
    "PAID SETTLE CLEARED CLEARING CLRNG CLOSED CANCEL VOID REVERSED REVERSAL DELETED WRITTENOFF WRITEOFF CREDITED \
     REFUND RECONCILED CREDITNOTE CREDITMEMO ISCREDIT DRAFT BEZAHLT GEZAHLT BEGLICHEN AUSGLEICH AUSGEGLICHEN ERLEDIGT \
     STORN GUTSCHRIFT AUGDT AUGBL ANNUL ANULAD LETTRAGE MATCHING REGLE PAGAD PAGAT COBRAD SALDAT BETAALD VOLDAAN \
     BETALD BETALT MAKSETTU PLACAN PLACEN ZAPLAC ZAPŁAC UHRAZEN FIZETVE",
);

/// Whether all of a header is made of these words, those `beside` them, and ones that say nothing. They may run
/// together, as in `Zahlungsstatus`. Figures and a currency do not count.
pub(super) fn is_only(header: &str, words: &WordList, beside: &[&WordList]) -> bool {
    is_made_of(header, words, &[beside, &[&NEUTRAL]].concat())
}

fn is_made_of(header: &str, words: &WordList, beside: &[&WordList]) -> bool {
    let parts = header.split(|c: char| !c.is_alphabetic()).filter(|it| !CODES.has_exactly(it));
    let mut text = String::new();
    // By where each begins, where it ends.
    let mut links = HashMap::new();
    for part in parts.map(key) {
        links.extend(LINKS.has_exactly(&part).then_some((text.len(), text.len() + part.len())));
        text += &part;
    }
    // For each place that parts lead up to, whether one of them can be one of the words.
    let mut reached = vec![None; text.len() + 1];
    reached[0] = Some(false);
    for start in 0..text.len() {
        let Some(has_one) = reached[start] else { continue };
        let mut reach = |end: usize, is_one| reached[end] = reached[end].max(Some(has_one || is_one));
        links.get(&start).inspect(|&&end| reach(end, false));
        for (end, part) in
            (start + 1..=start + LONGEST_PART).filter_map(|it| Some((it, text.get(start..it)?)))
        {
            let is_one = words.has_exactly(part);
            if is_one || beside.iter().any(|it| it.has_exactly(part)) {
                ENDINGS
                    .iter()
                    .filter(|it| text[end..].starts_with(*it))
                    .for_each(|it| reach(end + it.len(), is_one));
            }
        }
    }
    reached[text.len()] == Some(true)
}

/// Such as `Delivery status` or `VAT due`.
pub(super) fn is_of_another_matter(header: &str) -> bool {
    is_only(header, &MATTERS, &[&STATUSES, &TYPES, &PARTICULARS, &EVENTS])
        || is_made_of(header, &MATTERS, &[&DUE, &PARTICULARS])
}

/// Such as `Payment terms` or `Forma de pago`.
pub(super) fn is_of_how_to_pay(header: &str) -> bool {
    let ways = [&MEANS, &TERMS, &WAYS];
    is_made_of(header, &PAYING, &ways)
        && ways.iter().any(|it| is_made_of(header, it, &[&PAYING, &MEANS, &TERMS, &WAYS]))
}

/// Such as `Payment method`, `Zahlweg` or `Method`.
pub(super) fn is_of_means(header: &str) -> bool {
    let is_one = is_only(header, &MEANS, &[&PAYING]) && is_only(header, &PAYING, &[&MEANS]);
    is_one || ["METHOD", "MEANS"].contains(&&*key(header))
}

/// Such as `Payment terms` or `Terms`.
pub(super) fn is_of_terms(header: &str) -> bool {
    is_made_of(header, &TERMS, &[&PAYING])
}

/// Such as `Cost centre` or `Buchungstext`.
pub(super) fn is_of_particulars(header: &str) -> bool {
    is_only(header, &PARTICULARS, &[&EVENTS])
}

/// Such as `Statut du paiement`. A `State` beside unknown words may be a province.
pub(super) fn may_be_of_statuses(header: &str) -> bool {
    let is_one =
        |word: &String| (STATUSES.has(word) && key(word) != "STATE") || key(word).ends_with("STATUS");
    is_only(header, &STATUSES, &[&PAYING]) || words(header).iter().any(is_one)
}

pub(super) fn may_be_of_due_dates(header: &str) -> bool {
    static OTHERS: WordList = WordList::new("OVERDUE PASTDUE DAYS AMOUNT BALANCE BETRAG UBERFALLIG");
    DUE.is_in(header) && !OTHERS.is_in(header)
}

/// Such as `Net due date` or `Fällig ohne Skonto`.
pub(super) fn is_of_due_dates(header: &str) -> bool {
    may_be_of_due_dates(header) && is_only(header, &DUE, &[&OF_DUE, &PAYING])
}
