//! Exports in the layouts of common ledgers, made up after their public descriptions. Each has the open bills `R1` to `R3`.

use gridlock_book::Side;
use gridlock_bookkeeping::{
    Circumstances, Field, Firm, Import, Mapping, Question, Scope, Settings, Severity, Source, import_under,
};

/// The headers of the firm, the number, the amount, and perhaps of the days of issue and of payment.
fn settings(headers: &str) -> Settings {
    let mut settings = Settings::default();
    settings.set_contacts([("Mill", Some("DE1")), ("Dairy", Some("DE2"))]).unwrap();
    let fields = [Field::Name, Field::Number, Field::Amount, Field::Issued, Field::Due];
    let columns = fields.into_iter().zip(headers.split(';').map(str::to_owned)).collect();
    settings.add_mapping(Mapping { columns, ..Mapping::default() }).unwrap();
    settings
}

fn imported(settings: &Settings, file: &str) -> Import {
    let source = Source { side: Some(Side::Payable), ..Source::new("file", file.into()) };
    let firm = Firm { id: "DE800000000", currency: "EUR", is_outsider: &|_| false };
    let circumstances = Circumstances { today: "2027-01-09".parse().ok(), ..Circumstances::default() };
    import_under(circumstances, &[source], firm, settings)
}

/// The numbers that are sent, the credits' cents, and the errors.
fn outcome(import: &Import) -> String {
    let mut all = Vec::from_iter(import.items.iter().map(|it| it.invoice.number.clone()));
    all.sort();
    all.extend(import.credits.iter().map(|it| format!("-{}", it.cents)));
    let errors = import.findings.iter().filter(|it| it.problem.severity() == Severity::Error);
    all.extend(errors.map(|it| it.problem.to_string()));
    all.join(" ")
}

/// Answers as the messages say, and gives the questions. Only the marks in `no_debts`, such as `Type=PC`, are none.
fn answer(settings: &mut Settings, file: &str, no_debts: &str) -> Vec<Question> {
    let mut asked = Vec::new();
    while let Some(question) = imported(settings, file).questions().first().map(|it| it.0.clone()) {
        let marks = Vec::from_iter(no_debts.split_terminator(';').filter_map(|it| it.split_once('=')));
        for &(column, value) in marks.iter().filter(|_| question.column == Question::MARKS) {
            let mark = Question { among: Scope::Payables, column: column.into(), value: value.into() };
            settings.set_meaning(mark, Some(false));
        }
        let is_debt = !marks.contains(&(&question.column, &question.value));
        settings.set_meaning(question.clone(), Some(is_debt));
        assert!(!asked.contains(&question), "{question:?}");
        asked.push(question);
    }
    asked
}

/// The chosen headers, what marks no debt, and the file. Each has a credit of 119.00.
const EXPORTS: [[&str; 3]; 9] = [
    [
        "Beschriftung;Rechnungs-Nr.;Saldo;Datum",
        "S/H Saldo=S",
        "Konto;Beschriftung;Rechnungs-Nr.;Datum;Fälligkeit;Betrag Soll;Betrag Haben;Saldo;S/H Saldo;Gegenkonto;R;USt%
70001;Mill;R1;14.12.2026;12.02.2027;500,00;1.890,40;1.390,40;H;3300;;7,00
70001;Mill;R2;28.12.2026;26.02.2027;;714,00;714,00;H;3300;;7,00
70002;Dairy;R3;22.12.2026;20.02.2027;;952,95;952,95;H;3400;;19,00
70002;Dairy;G4;29.12.2026;27.02.2027;119,00;;119,00;S;3400;;19,00
;Summe;;;;;;2.938,35;H;;;",
    ],
    [
        "Name;Ref;Balance;Date",
        "Type=PC",
        "No;Type;A/C;Name;Date;Ref;Details;Due;Amount;Paid;Balance;T/C;Disputed
11;PI;MIL01;Mill;14/12/2026;R1;Flour;12/02/2027;1890.40;500.00;1390.40;T0;N
12;PI;MIL01;Mill;28/12/2026;R2;Flour;26/02/2027;714.00;0.00;714.00;T1;N
13;PI;DAI01;Dairy;22/12/2026;R3;Milk;20/02/2027;952.95;0.00;952.95;T1;N
14;PC;DAI01;Dairy;29/12/2026;G4;Milk;27/02/2027;119.00;0.00;119.00;T1;N",
    ],
    [
        "Name 1;Referenz;Betrag;Belegdatum",
        "Zahlsperre=R",
        "Name 1;Belegart;Referenz;Belegdatum;Nettofälligkeit;Betrag;Buchungsschlüssel;Zahlweg;Zahlsperre;Ausgleichsbeleg
Mill;KR;R1;14.12.2026;12.02.2027;1.890,40-;31;U;;
Mill;RE;R2;28.12.2026;26.02.2027;714,00-;31;L;;
Mill;RE;B5;28.12.2026;26.02.2027;3.815,00-;31;U;R;
Dairy;KR;R3;22.12.2026;20.02.2027;952,95-;31;U;;
Dairy;KG;G4;29.12.2026;27.02.2027;119,00;21;;;",
    ],
    [
        "CompAuxLib;PieceRef;Credit;PieceDate",
        "due=ValidDate;EcritureLet=AA;DateLet=filled",
        "JournalCode;JournalLib;EcritureNum;EcritureDate;CompteNum;CompteLib;CompAuxNum;CompAuxLib;PieceRef;PieceDate;EcritureLib;Debit;Credit;EcritureLet;DateLet;ValidDate
AC;Achats;1;20261214;401000;Fournisseurs;F1;Mill;R1;20261214;Farine;0,00;1890,40;;;20270104
AC;Achats;2;20261228;401000;Fournisseurs;F1;Mill;R2;20261228;Farine;0,00;714,00;;;20270104
AC;Achats;3;20261202;401000;Fournisseurs;F1;Mill;P5;20261202;Farine;0,00;300,00;AA;20261220;20270104
AC;Achats;4;20261222;401000;Fournisseurs;F2;Dairy;R3;20261222;Lait;0,00;952,95;;;20270104
AC;Achats;5;20261229;401000;Fournisseurs;F2;Dairy;G4;20261229;Avoir;119,00;0,00;;;20270104",
    ],
    [
        "Podmiot;Numer dokumentu;Pozostaje;Data",
        "Pozostaje=negative;Stan=Rozliczono",
        "Numer dokumentu;Podmiot;Data;Termin płatności;Kwota;Pozostaje;Stan;Forma płatności;Rejestr;Kategoria;Operator
R1;Mill;2026-12-14;2027-02-12;1890,40;1390,40;Częściowo;przelew;BANK;Towary;Anna
R2;Mill;2026-12-28;2027-02-26;714,00;714,00;Nierozliczono;gotówka;KASA;Usługi;Piotr
P5;Mill;2026-12-02;2027-01-02;300,00;300,00;Rozliczono;przelew;BANK;Towary;Anna
R3;Dairy;2026-12-22;2027-02-20;952,95;952,95;Nierozliczono;przelew;BANK;Towary;Anna
G4;Dairy;2026-12-29;2027-02-27;-119,00;-119,00;Nierozliczono;kompensata;BANK;Towary;Piotr",
    ],
    [
        "Denominazione fornitore;Numero fattura / Documento;Imponibile;Data emissione",
        "Tipo documento=Nota di credito;due=Data consegna",
        "Tipo fattura;Tipo documento;Numero fattura / Documento;Data emissione;Denominazione fornitore;Imponibile;Imposta (totale in euro);Fatture consegnate;Data consegna;Bollo virtuale
Fattura tra privati;Fattura;R1;14/12/2026;Mill;1890,40;415,89;Consegnata;15/12/2026;
Fattura tra privati;Fattura differita;R2;28/12/2026;Mill;714,00;157,08;Consegnata;29/12/2026;SI
Fattura tra privati;Fattura;R3;22/12/2026;Dairy;952,95;209,65;Presa visione;23/12/2026;
Fattura tra privati;Nota di credito;G4;29/12/2026;Dairy;119,00;26,18;Consegnata;30/12/2026;",
    ],
    [
        "Relatie;Uw ref.;Openstaand;Datum",
        "Openstaand=negative",
        "Relatie;Dagboek;Boekstuk;Uw ref.;Datum;Vervaldatum;Betalingsconditie;Betaalwijze;Bedrag;Openstaand;Goedkeuringsstatus
Mill;Inkoop;26600011;R1;14-12-2026;12-02-2027;60 dagen;Op rekening;1890,40;1390,40;Goedgekeurd
Mill;Inkoop;26600012;R2;28-12-2026;26-02-2027;60 dagen;Incasso;714,00;714,00;N.v.t.
Dairy;Inkoop;26600013;R3;22-12-2026;20-02-2027;60 dagen;Op rekening;952,95;952,95;Goedgekeurd
Dairy;Memoriaal;26900002;G4;29-12-2026;27-02-2027;Direct;Op rekening;-119,00;-119,00;N.v.t.",
    ],
    [
        "Party's Name;Ref. No.;Pending Amount;Date",
        "Pending Amount=Dr",
        "Date;Ref. No.;Party's Name;Opening Amount;Pending Amount;Due on;Overdue by days
14-Dec-2026;R1;Mill;1,890.40 Cr;1,390.40 Cr;12-Feb-2027;
28-Dec-2026;R2;Mill;714.00 Cr;714.00 Cr;26-Feb-2027;
22-Dec-2026;R3;Dairy;952.95 Cr;952.95 Cr;2-Jan-2027;7
29-Dec-2026;G4;Dairy;119.00 Dr;119.00 Dr;27-Feb-2027;
;;;3,438.35 Cr;2,938.35 Cr;;",
    ],
    [
        "Toimittaja;Laskun numero;Avoinna;Päiväys",
        "Tositelaji=Hyvitys;Maksun tila=Suoritettu",
        "Toimittaja;Laskun numero;Tositelaji;Päiväys;Eräpäivä;Avoinna;Maksun tila;Käsittelijä
Mill;R1;Lasku;14.12.2026;12.2.2027;1890,40;Avoin;Aino
Mill;R2;Lasku;28.12.2026;26.2.2027;714,00;Avoin;Eero
Mill;P5;Lasku;2.12.2026;2.1.2027;300,00;Suoritettu;Aino
Dairy;R3;Lasku;22.12.2026;20.2.2027;952,95;Avoin;Aino
Dairy;G4;Hyvitys;29.12.2026;27.2.2027;119,00;Avoin;Aino",
    ],
];

#[test]
fn an_ordinary_export_gets_at_most_two_questions_once() {
    let mut wrong = Vec::new();
    for [headers, no_debts, file] in EXPORTS {
        let mut settings = settings(headers);
        let unanswered = imported(&settings, file);
        assert!(unanswered.items.iter().all(|it| it.invoice.number.starts_with('R')), "{headers}");
        let asked = answer(&mut settings, file, no_debts);
        let next_week = file.replace("R1", "R0").replace("415,89", "2,07").replace("Eero", "Ilona");
        let outcomes = [file, &next_week].map(|it| outcome(&imported(&settings, it)));
        if asked.len() > 2 || outcomes != ["R1 R2 R3 -11900", "R0 R2 R3 -11900"] {
            wrong.push(format!("{headers}: {asked:?} {outcomes:?}"));
        }
    }
    assert!(wrong.is_empty(), "{wrong:#?}");
}

#[test]
fn a_new_value_is_asked_about_in_a_column_of_types_or_statuses() {
    for (header, values) in
        [("Tila", "Avoin Myöhässä"), ("Laji", "Lasku Ennakko"), ("Kód", "FA ZA"), ("Huom", "Open Later")]
    {
        let (first, second) = values.split_once(' ').unwrap();
        let file = format!(
            "Firm;Ref;Amount;{header}\nMill;1;9.00;{first}\nMill;2;8.00;{second}\nMill;3;7.00;{first}"
        );
        let mut settings = settings("Firm;Ref;Amount");
        assert_eq!(answer(&mut settings, &file, "").len(), 1, "{header}");
        let import = imported(&settings, &format!("{file}\nMill;4;6.00;Hyv"));
        assert_eq!((import.items.len(), import.questions().len()), (3, 1), "{header}");
    }
}

#[test]
fn no_word_within_a_header_hides_a_mark() {
    for (header, debt, other) in [
        ("Account Dr/Cr", "Cr", "Dr"),
        ("Konto S/H", "H", "S"),
        ("Segno saldo", "A", "D"),
        ("Saldo Wn/Ma", "Ma", "Wn"),
        ("Balance sign", "+", "-"),
        ("Supplier document type", "PI", "PC"),
        ("Customer flag", "N", "C"),
        ("Sales voucher kind", "Lasku", "Hyvitys"),
        ("Paid by mail order", "No", "Yes"),
        ("Balance D/C", "1", "2"),
        ("Open balance?", "in part", "No"),
    ] {
        let file = format!("Firm;Ref;Open;{header}\nMill;1;9.00;{debt}\nMill;2;4.00;{other}");
        let mut settings = settings("Firm;Ref;Open");
        assert!(!outcome(&imported(&settings, &file)).starts_with("1 2"), "{header}");
        answer(&mut settings, &file, &format!("{header}={other}"));
        assert_eq!(imported(&settings, &file).items.len(), 1, "{header}");
    }
    let many_types = "Voucher type\nMill;1;9.00;KR\nMill;2;1.00;KA\nMill;3;2.00;AB\nDairy;4;3.00;RE\nDairy;5;4.00;KN\nDairy;6;5.00;SA";
    for rest in ["S/H Saldo\nMill;1;9.00;S", "Debit/Credit\nMill;1;9.00;D", many_types] {
        assert!(
            imported(&settings("Firm;Ref;Open"), &format!("Firm;Ref;Open;{rest}")).items.is_empty(),
            "{rest}"
        );
    }
}

#[test]
fn an_answer_is_obeyed_under_any_header() {
    let mut settings = settings("Firm;Ref;Open");
    settings.set_meaning(
        Question { among: Scope::Payables, column: "Tax code".into(), value: "T9".into() },
        Some(false),
    );
    assert_eq!(outcome(&imported(&settings, "Firm;Ref;Open;Tax code\nMill;1;9.00;T1\nMill;2;4.00;T9")), "1");
}

#[test]
fn a_label_that_all_rows_of_a_firm_have_is_asked_about() {
    let file = "Firm;Ref;Amount;Vaihe\nMill;1;9.00;Kesken\nMill;2;8.00;Kesken\nDairy;3;4.00;Hoidettu";
    assert!(imported(&settings("Firm;Ref;Amount"), file).items.is_empty());
}

#[test]
fn a_part_payment_is_a_debt_only_where_the_amount_is_what_is_open() {
    for status in ["Partially paid", "Partiellement réglé", "Pagata parzialmente"] {
        let sent = |amount| {
            let file = format!("Firm;Ref;{amount};Status\nMill;1;9.00;{status}");
            imported(&settings(&format!("Firm;Ref;{amount}")), &file).items.len()
        };
        assert_eq!(["Total", "Montant dû", "Offener Betrag"].map(sent), [0, 1, 1], "{status}");
    }
}

#[test]
fn a_sum_is_no_invoice_under_any_label_and_in_any_column() {
    for sum in [
        "Mill;Total;;;",
        "Mill;Zwischensumme:;09.01.2027;;",
        "Mill;Supplier total;;;",
        "Mill;Summe Konto 70001;;;",
        "Mill;Kopā;;;",
        "Mill;;;;Total",
        "Mill;;;;Iš viso",
        ";Partner ending balance;Mill;;",
    ] {
        let file = format!(
            "Firm;Ref;Date;Due;Text;Open\nMill;1;14.12.2026;12.02.2027;;9.00\nMill;2;15.12.2026;13.02.2027;;4.00\n\
             {sum};13.00\nDairy;3;14.12.2026;12.02.2027;;5.00\n{};5.00",
            sum.replace("Mill", "Dairy")
        );
        assert_eq!(outcome(&imported(&settings("Firm;Ref;Open;Date;Due"), &file)), "1 2 3", "{sum}");
    }
    let payment = "Firm;Ref;Date;Text;Open\nMill;1;14.12.2026;;9.00\nMill;;;Zahlung;9.00";
    assert!(imported(&settings("Firm;Ref;Open;Date"), payment).count(Severity::Error) > 0);
}

#[test]
fn due_dates_are_read_or_asked_about_whatever_else_their_header_says() {
    for header in
        ["Fällig ohne Skonto", "Due date (no discount)", "Échéance hors escompte", "Net, after delivery"]
    {
        let file = format!("Firm;Ref;Open;Skonto bis;{header}\nMill;1;9.00;20.01.2027;12.02.2027");
        let mut settings = settings("Firm;Ref;Open");
        assert!(answer(&mut settings, &file, "").len() <= 1);
        assert_eq!(imported(&settings, &file).items[0].invoice.due, "2027-02-12", "{header}");
    }
}

#[test]
fn an_unknown_type_lowers_its_account_also_where_another_row_has_a_sign() {
    let file = "Firm;Ref;Amount;Type\nMill;1;9.00;PI\nMill;2;9.00;PA\nDairy;3;-2.00;PC";
    let mut settings = settings("Firm;Ref;Amount");
    answer(&mut settings, file, "Type=PA;Type=PC;Amount=negative");
    assert_eq!(outcome(&imported(&settings, file)), "1 -900 -200");
}
