//! Exports as packages and spreadsheets save them, read by the evidence in their totals, headings and other columns.

mod writers;

use gridlock_book::Side;
use gridlock_bookkeeping::{
    Field, Firm, Import, Mapping, Question, Scope, Settings, Severity, Source, import, plain_number,
};

use self::writers::{UBL, factur_x, pdf, stream, workbook, workbook_of};

const FIRM: Firm = Firm { id: "DE800000000", currency: "EUR", is_outsider: &|_| false };

fn settings() -> Settings {
    let mut settings = Settings::default();
    settings.set_contacts([("Mill", Some("DE1")), ("Cafe", Some("DE2")), ("Hotel", Some("DE3"))]).unwrap();
    let columns = [(Field::Name, "Firm"), (Field::Number, "Ref"), (Field::Amount, "Open")];
    let columns = columns.map(|(field, header)| (field, header.to_owned())).into();
    settings.add_mapping(Mapping { columns, ..Mapping::default() }).unwrap();
    settings
}

fn imported(settings: &Settings, file: impl Into<Vec<u8>>) -> Import {
    import(&[Source { side: Some(Side::Payable), ..Source::new("file", file.into()) }], FIRM, settings)
}

/// The invoices, and then the codes of all findings but the notes.
fn shown(import: &Import) -> String {
    let invoices = import.items.iter().map(|item| &item.invoice);
    let invoices =
        invoices.map(|it| format!("{} {} {} {}", it.counterparty, it.number, it.amount_cents, it.due));
    let problems = import.findings.iter().map(|it| &it.problem).filter(|it| it.severity() != Severity::Note);
    Vec::from_iter(invoices.map(|it| it.trim().to_owned()).chain(problems.map(|it| it.code().to_owned())))
        .join(", ")
}

/// Each of the files must give this.
#[track_caller]
fn all_give<F: Into<Vec<u8>>>(expected: &str, files: impl IntoIterator<Item = F>) {
    let files =
        files.into_iter().map(|file| file.into()).map(|file| (shown(&imported(&settings(), &*file)), file));
    let others = files.enumerate().filter(|(_, (found, _))| found != expected);
    let others = others.map(|(at, (found, file))| {
        format!("{at}: {found} from {:?}", str::from_utf8(&file).unwrap_or("a workbook"))
    });
    let others = Vec::from_iter(others);
    assert!(others.is_empty(), "not {expected}:\n{}", others.join("\n"));
}

fn answer_all(settings: &mut Settings, file: &str, is_debt: bool) {
    for (question, _) in imported(settings, file).questions() {
        settings.set_meaning(question.clone(), Some(is_debt));
    }
}

#[test]
fn a_currency_that_only_a_total_shows_holds_for_the_rows_that_it_counts() {
    let with = |total| format!("Firm,Ref,Open,Note\nMill,1,10.00,\n{total}");
    let totals = [
        "TOTAL,,£10.00,",
        "Total,,10.00 CHF,",
        "Total,,US$10.00,",
        "Total,,Fr. 10.00,",
        "Total,,10.00 zł,",
        "Total,,₺10.00,",
        "Total (GBP),,10.00,",
        "Summe in USD,,10.00,",
        "Total,,10.00,GBP",
        "Subtotal,,£10.00,\nTotal,,10.00,",
    ];
    all_give("other_currency", totals.map(with));
    all_give("other_currency", [workbook(&["Firm|Ref|Open", "Mill|1|=10", "Total||=10:[$£-809]0.00"])]);
    all_give(
        "DE1 1 1000",
        [
            "Total,,€10.00,",
            "Total EUR,,10.00,",
            "Total,,10.00,EUR",
            "Total,,10.00 CR,",
            ",,10.00,Total",
            "Total,,10.00,EUR.",
        ]
        .map(with),
    );
    all_give(
        "DE2 2 500, other_currency",
        ["Num,Open Balance\nMill,\n1,10.00\nTotal for Mill,$10.00\nCafe,\n2,5.00\nTotal for Cafe,€5.00"],
    );
}

#[test]
fn a_currency_that_only_stands_nearby_is_asked_about() {
    all_give(
        "unknown_meaning",
        [
            "Firm,Ref,Billed,Open\nMill,1,£20.00,10.00",
            "Firm,Ref,Billed (GBP),Open\nMill,1,20.00,10.00",
            "Firm,Ref,Open\nMill,1,10.00\nTotal,,10.00 Rs",
            "Firm,Ref,Open\nMill,1,10.00\nTotal in thousands,,10.00",
            "Firm,Ref,Billed,Open\nMill,1,20.00,10.00\nTotal,,£20.00,10.00",
            "Firm,Ref,Open,Currency,Exchange rate\nMill,1,8.50,EUR,0.85",
        ],
    );
    all_give(
        "unknown_meaning",
        [workbook(&["Firm|Ref|Open", "Mill|1|=10", "Total||=Other!A1>0:[$£-809]0.00"])],
    );
    all_give("unknown_meaning, other_currency", ["Firm,Ref,Open\nMill,1,£10.00\nMill,2,5.00"]);
    all_give(
        "DE1 1 1000",
        [
            "Firm,Ref,Billed,Open\nMill,1,€20.00,10.00",
            "Firm,Ref,Open,Currency,Billed (GBP)\nMill,1,10.00,EUR,9.00",
        ],
    );
}

#[test]
fn a_balance_in_the_currency_of_the_accounts_is_not_taken_for_the_bills_own() {
    let header = "Num,Vendor,Currency,Exchange rate,Open balance,Foreign open balance";
    all_give(
        "DE1 1 100000",
        [
            format!("{header}\n1,Mill,EUR,0.85,850.00,1000.00\nTOTAL,,,,£850.00,"),
            format!("{header}\n1,Mill,EUR,1.00,1000.00,1000.00"),
            format!("{header}\n1,Mill,EUR,,1000.00,"),
            "Firm,Ref,Currency,Open,Open (FCY)\nMill,1,EUR,850.00,1000.00".into(),
            "Firm,Ref,Currency,Open,Open (LCY),Exchange rate\nMill,1,EUR,1000.00,850.00,0.85".into(),
        ],
    );
    all_give(
        "other_currency",
        [
            &*format!("{header}\n1,Mill,USD,0.85,850.00,1000.00\nTOTAL,,,,€850.00,"),
            "Num,Vendor,Currency,Exchange rate,Open balance\n1,Mill,EUR,0.85,850.00",
            "Num,Vendor,Currency,Open balance\n1,Mill,EUR,850.00\nTOTAL,,,£850.00",
            "Num,Vendor,Currency,Amount,Foreign amount,Open balance\n1,Mill,EUR,850.00,1000.00,850.00",
            "Num,Vendor,Open balance,Foreign open balance\n1,Mill,850.00,1000.00",
        ],
    );
}

#[test]
fn text_that_looks_like_a_currency_leaves_nothing_out_without_a_question() {
    let with = |header| format!("Firm,Ref,{header},Open\nMill,1,COD,10.00\nMill,2,CAD,5.00");
    all_give("DE1 1 1000, DE1 2 500", ["Payment terms", "Zahlungsbedingung", "Dept", "Code"].map(with));
    for file in [
        "Firm,Ref,Code,Open\nMill,1,CAD,10.00",
        "Firm,Ref,Business unit,Open\nMill,1,CAD,10.00",
        "Specialists in CAD\nNum,Vendor,Open Balance\n1,Mill,10.00",
        "Firm,Ref,Open\nRON,,\nMill,1,10.00",
    ] {
        all_give("unknown_meaning", [file]);
        let mut settings = settings();
        answer_all(&mut settings, file, true);
        assert_eq!(shown(&imported(&settings, file)), "DE1 1 1000", "{file}");
    }
    all_give(
        "DE1 1 1000",
        ["Firm,Ref,Open,Currency,Code\nMill,1,10.00,EUR,NOK", "Firm,Ref,Open,Curr\nMill,1,10.00,0"],
    );
}

#[test]
fn nobody_is_asked_about_a_town_a_legal_form_or_a_time_of_day() {
    let titles = [
        "Lindner Bakery e.K.",
        "Lindner Bakery e. K.",
        "K+S Europa GmbH & Co. KG",
        "Piekarnia Sp. z o.o. sp. k.",
        "Lindner UG (haftungsbeschränkt)",
        "Boulangerie S.à r.l.",
        "CAD Services Ltd",
        "Hotel Krone AG, Frankfurt am Main",
        "Euro Trans d.o.o., 1000 Ljubljana",
        "Pound Stores Ltd - Sterling",
        "60311 Frankfurt",
        "\"Kronberg, 8 January 2027\"",
        "Printed 08/01/2027 09:12 AM",
        "Printed on Friday 8th January 2027 at 2:40 p.m. CET",
        "Stand: Fr 08.01.2027 14:40 Uhr",
        "2027-01-08T09:12:00Z",
        "All amounts in EUR",
    ];
    let title = |text: &str| {
        if text.contains(',') && !text.starts_with('"') { format!("\"{text}\"") } else { text.into() }
    };
    all_give("DE1 1 1000", titles.map(|it| format!("{}\nFirm,Ref,Open\nMill,1,10.00", title(it))));
    all_give("DE1 1 1000", titles.map(|it| format!("Firm,Ref,Open\nMill,1,10.00\n{}", title(it))));
    let names = titles.into_iter().chain([
        "Bakery in Frankfurt",
        "Frank M. Lindner",
        "Hotel Krone",
        "Thousand Oaks Dairy",
    ]);
    all_give("DE1 1 1000", names.map(|it| format!("{}\nNum,Vendor,Open Balance\n1,Mill,10.00", title(it))));
    let columns = [
        ("POCity", "Sterling"),
        ("Place", "Frankfurt"),
        ("Place", "Kronach"),
        ("Where", "France"),
        ("Rep", "RON"),
        ("K7", "1"),
        ("BillingCity", "Sterling"),
    ];
    all_give(
        "DE1 1 1000",
        columns.map(|(header, cell)| format!("Firm,Ref,Open,{header}\nMill,1,10.00,{cell}")),
    );
}

#[test]
fn a_unit_is_still_seen_beside_a_name() {
    let titles = [
        "Baker Ltd (thousands)",
        "Baker Ltd - TEUR",
        "Baker Ltd USD",
        "Baker Ltd in Franken",
        "BAKER REPORT IN THOUSANDS AS OF 2027",
        "Swiss Francs",
        "Baker Ltd £",
        "Baker Ltd (K)",
    ];
    all_give("unknown_meaning", titles.map(|it| format!("{it}\nNum,Vendor,Open Balance\n1,Mill,10.00")));
    all_give("unknown_meaning", titles.map(|it| format!("{it}\nFirm,Ref,Open\nMill,1,10.00")));
    all_give("unknown_meaning", ["Firm,Ref,Open,Currency,Unit\nMill,1,10.00,EUR,thousands"]);
}

#[test]
fn what_the_amounts_header_sets_apart_is_understood_or_asked_about() {
    let under = |header: &str| {
        let mut settings = settings();
        settings.mappings[0].columns.insert(Field::Amount, header.into());
        shown(&imported(&settings, format!("Firm;Ref;{header}\nMill;1;10,00")))
    };
    for header in
        ["Open (Pula)", "Open in Pula", "Tutar, bin", "Offen T€", "OpenGBP", "AmountCents", "Betrag Fr."]
    {
        assert_eq!(under(header), "unknown_meaning", "{header}");
    }
    for header in
        ["Open (inc. VAT)", "Betrag in €", "Montant en cours", "Umsatz (ohne Soll/Haben-Kz)", "OpenEUR"]
    {
        assert_eq!(under(header), "DE1 1 1000", "{header}");
    }
}

#[test]
fn a_word_that_could_be_a_town_is_a_unit_where_its_place_says_so() {
    let column = |(header, cell)| format!("Firm,Ref,Open,{header}\nMill,1,10.00,{cell}");
    let units = [
        ("Monnaie", "Pula"),
        ("Info", "Yen"),
        ("Info", "eFt"),
        ("Unit", "1000 EUR"),
        ("Billed (Pula)", "10.00"),
        ("Account", "2100 Payables - USD"),
        ("Info", "gbp"),
    ];
    all_give("unknown_meaning", units.map(column));
    let others = [
        ("Place", "Pula"),
        ("Place", "Dobra"),
        ("Payment", "EFT"),
        ("Dénomination", "Moulin"),
        ("Unit", "Pula"),
        ("Weight (kg)", "3.00"),
        ("Currency name", "Euro"),
        ("Échu (30 jours)", "10.00"),
    ];
    all_give("DE1 1 1000", others.map(column));
    all_give("DE1 1 1000, unknown_meaning", ["Firm,Ref,Open,X\nMill,1,10.00,EUR\nMill,2,5.00,Pula"]);
    all_give("unknown_meaning", ["Firm,Ref,Open\nEUR,,\nMill,1,0\nPula,,\nMill,2,5.00"]);
    all_give("DE1 1 1000", ["Firm,Ref,Open\nEUR,,\nPula,,\nMill,1,10.00"]);
    all_give("unknown_meaning", ["Firm,Ref,Open\nMill,1,10.00\nTotal (bin),,10.00"]);
}

#[test]
fn a_scale_in_a_cells_format_is_not_lost_beside_its_currency() {
    let with = |format| workbook(&["Firm|Ref|Open", &format!("Mill|1|=10:{format}")]);
    all_give("bad_amount", [r"0.00\ \T\€", r"0.00\k€"].map(with));
    all_give("DE1 1 1000", [r"0.00\ \€"].map(with));
}

#[test]
fn rows_under_a_heading_or_on_a_sheet_called_paid_are_asked_about() {
    let file = "Firm,Ref,Open\nUnpaid,,\nMill,1,10.00\nPaid,,\nMill,2,5.00";
    all_give("DE1 1 1000, unknown_meaning", [file]);
    let mut settings = settings();
    answer_all(&mut settings, file, false);
    assert_eq!(shown(&imported(&settings, file)), "DE1 1 1000, not_approved");
    let row =
        |cells: [&str; 3]| cells.map(|it| format!("<c t='inlineStr'><is><t>{it}</t></is></c>")).concat();
    let rows =
        format!("<row>{}</row><row>{}</row>", row(["Firm", "Ref", "Open"]), row(["Mill", "1", "1.00"]));
    all_give("unknown_meaning", [writers::with_sheets(&["Bezahlt 2026"], &rows, "", "")]);
}

#[test]
fn a_sum_without_a_known_label_counts_as_evidence() {
    let with = |sum| [format!("Firm,Ref,Open\nMill,1,10.00\n{sum}")];
    all_give("DE1 1 1000, DE1 2 500", with("Mill,2,5.00\n,,15.00"));
    all_give("DE1 1 1000", with(",,0.00"));
    all_give("DE1 1 1000, wrong_total", with(",,12.00"));
    all_give("other_currency", with(",,£10.00"));
    all_give("unknown_meaning, other_currency", with("Yhteensä,,£10.00"));
}

#[test]
fn a_column_that_is_filled_down_a_report_hides_no_heading() {
    let rows =
        ["Mill,,", "9 Nov 2026,1,10.00", "Total Mill,,10.00", "Cafe,,", "9 Nov 2026,2,5.00", "Total,,15.00"];
    let report = |line: fn(&str, &str) -> String| {
        let header = line("Invoice Date,Invoice Reference,Total", "Checked");
        format!("Aged Payables Detail\n{header}{}", rows.map(|row| line(row, "yes")).concat())
    };
    let files =
        [report(|row, cell| format!("{row},{cell}\n")), report(|row, cell| format!("{cell},{row}\n"))];
    all_give("DE1 1 1000, DE2 2 500", files.clone());
    for (filled, telling) in
        [("yes,Mill", "USD,Mill"), ("yes,Mill", "Cafe,Mill"), ("yes,Total,", "GBP,Total,")]
    {
        let import = imported(&settings(), files[1].replace(filled, telling));
        assert!(import.items.is_empty() && import.count(Severity::Error) > 0, "{telling}");
    }
}

#[test]
fn an_answer_about_a_title_holds_at_any_hour_and_as_an_earlier_release_stored_it() {
    let file = |time| format!("Baker Ltd\nUnsettled 08/01/2027 {time}\nFirm,Ref,Open\nMill,1,10.00");
    let mut answered = settings();
    answer_all(&mut answered, &file("09:12 AM"), true);
    assert_eq!(shown(&imported(&answered, file("02:40 p.m. CEST"))), "DE1 1 1000");
    for (is_debt, expected) in [(true, "DE1 1 1000"), (false, "other_currency")] {
        let mut stored = settings();
        let value = "Baker Ltd / Unsettled AM".into();
        stored.set_meaning(Question { among: Scope::Payables, column: "note".into(), value }, Some(is_debt));
        assert_eq!(shown(&imported(&stored, file("02:40 PM"))), expected);
    }
}

#[test]
fn all_questions_about_a_file_are_asked_at_once() {
    let file = "Saldenliste\nFirm,Ref,Type,Status,Due,Open,Code\nKiosk,1,KR,frei,04/02/2027,-10.00,CAD";
    let mut settings = settings();
    let asked = imported(&settings, file);
    assert_eq!(
        Vec::from_iter(asked.questions().iter().map(|it| &*it.0.value)),
        ["negative", "Status: frei / Type: KR", "CAD", "Saldenliste"]
    );
    assert_eq!(Vec::from_iter(asked.unknown_contacts.keys()), ["Kiosk"]);
    assert!(shown(&asked).contains("unknown_date_order"));

    answer_all(&mut settings, file, true);
    settings.set_contact("Kiosk", Some("DE4")).unwrap();
    settings.date_order = Some(gridlock_bookkeeping::DateOrder::DayFirst);
    assert_eq!(shown(&imported(&settings, file)), "DE4 1 1000 2027-02-04");
}

/// Lines are parted by `/`. One that begins with a digit is an invoice with that number, of 1.00.
fn report(lines: &str) -> String {
    let line = |it: &str| {
        if it.starts_with(char::is_numeric) { format!(",,{it},1.00\n") } else { format!("{it},,,\n") }
    };
    format!(",,Num,Open Balance\n{}", String::from_iter(lines.split('/').map(line)))
}

#[test]
fn a_projects_invoices_are_its_customers() {
    let reports = [
        "Cafe/Kitchen/1/Total for Kitchen/Total for Cafe with sub-customers/Hotel/Kitchen/2/Total for Kitchen/Total for Hotel with sub-customers",
        "Cafe/1/Total for Cafe/Hotel/Total for Hotel/Kitchen/2/Total for Kitchen/Total for Hotel with sub-customers",
        "Cafe/Kitchen/Oven/1/Total Oven/Total Kitchen/Total Cafe/Hotel/2/Total Hotel",
        "Cafe/,Kitchen/1/Hotel/,Kitchen/2",
        "Cafe/Current/1/Hotel/Over 90 days/2",
        "Current/Cafe/1/Hotel/2",
        "North/Cafe/1/Total Cafe/Hotel/2/Total Hotel/Total North",
        "Cafe/1/Cafe Total/Hotel/2/Hotel Total",
    ];
    all_give("DE2 1 100, DE3 2 100", reports.map(report));
}

#[test]
fn a_project_that_is_known_as_one_firms_is_asked_about_under_another() {
    let files = [
        report(
            "Cafe/Kitchen/1/Total for Kitchen/Total for Cafe/Hotel/Kitchen/2/Total for Kitchen/Total for Hotel",
        ),
        report("Cafe/Kitchen/1/Hotel/Kitchen/2"),
        report("Cafe/Kitchen/1/Subtotal/Subtotal/Hotel/2/Subtotal"),
        "Firm,Ref,Open\nCafe,,\nKitchen,1,1.00\nHotel,,\nKitchen,2,1.00".into(),
    ];
    for file in files {
        let mut settings = settings();
        settings.set_contact("Kitchen", Some("DE3")).unwrap();
        let asked = imported(&settings, &*file);
        assert_eq!(shown(&asked), "DE3 2 100, unknown_contact", "{file}");
        assert_eq!(Vec::from_iter(asked.unknown_contacts.keys()), ["Cafe: Kitchen"]);
        settings.set_contact("Cafe: Kitchen", Some("DE2")).unwrap();
        assert_eq!(shown(&imported(&settings, &*file)), "DE2 1 100, DE3 2 100", "{file}");
    }
    // A new customer is not the project of the one before it, nor is its project another's.
    all_give("unknown_contact", ["Cafe/Kiosk/1", "Kiosk/Hotel/1/Total Hotel/Total Kiosk"].map(report));
}

#[test]
fn equal_parts_of_a_bill_do_not_count_once_without_a_word() {
    let parts = "Firm,Ref,Centre,Open\nMill,1,Shop,5.00\nMill,01,Van,5.00";
    let totalled = format!("{parts}\nTotal,,,10.00");
    all_give("unknown_meaning, unknown_meaning", [parts, &totalled]);
    // Each row has a question about the headings too.
    all_give(&["unknown_meaning"; 4].join(", "), ["Firm,Ref,Open\nShop,,\nMill,1,5.00\nVan,,\nMill,1,5.00"]);
    all_give(
        "conflict, conflict",
        ["Firm,Ref,Open\nMill,1,5.00\nMill,1,5.00\nTotal,,10.00", &report("Mill/1/1/Total Mill,,,2.00\nx")],
    );
    all_give("DE1 1 500", ["Firm,Ref,Open\nMill,1,5.00\nMill,1,5.00"]);
    for (is_part, expected) in [(true, ["DE1 1 1000"; 2]), (false, ["DE1 1 500", "conflict, conflict"])] {
        let mut settings = settings();
        answer_all(&mut settings, parts, is_part);
        assert_eq!([parts, &totalled].map(|file| shown(&imported(&settings, file))), expected);
    }
}

#[test]
fn a_column_that_matters_is_not_lost_to_its_header() {
    let ours = |header: &str, cell: &str| {
        format!("side,counterparty,number,amount,{header}\npayable,DE1,1,1.00,{cell}")
    };
    let headers = [
        "due date",
        "Due_Date",
        "date due",
        "Fälligkeit",
        "Échéance",
        "pay by",
        "Termin płatności",
        "Eräpäivä",
    ];
    all_give("DE1 1 100 2027-01-13", headers.map(|header| ours(header, "2027-01-13")));
    all_give(
        "DE1 1 100 2027-01-13",
        ["Firm,Ref,Open,Discount due,Net due date\nMill,1,1.00,2027-01-02,2027-01-13"],
    );
    all_give("DE1 1 100, unread_column", [ours("deu", "2027-01-13")]);
    all_give("DE1 1 100", [ours("days overdue", "12"), ours("invoice date", "2027-01-13")]);
    all_give("not_approved", [ours("payment status", "Paid")]);
    all_give("credit_note", [ours("doc type", "Credit note")]);
    all_give("other_currency", [ours("curency", "HUF")]);
    let sided = imported(&settings(), "direction,counterparty,number,amount\nreceivable,DE1,1,1.00");
    assert_eq!(sided.items[0].invoice.side, Side::Receivable);
}

#[test]
fn a_formula_without_its_result_is_worked_out_or_named() {
    let with = |open| workbook(&["Firm|Ref|Billed|Paid|Open", &format!("Mill|1|=1090.4|=1000|{open}")]);
    let formulas = [
        "=C2-D2>0",
        "=C2-D2>",
        "=ROUND($C$2-SUM(D2:D2),2)>0",
        "=MAX(0,-(D2-C2)*2/2)>0",
        "=C2-D2>90.40000000000009",
    ];
    all_give("DE1 1 9040", formulas.map(with));
    all_give("bad_row", ["=Other!A1>0", "=VLOOKUP(B2,A1:D2,3)>0", "=E2+1>0", "=C2/0>0", "=A2+1>0"].map(with));
    all_give("", ["=C2-C2>0"].map(with));
    // A spreadsheet has worked out the other formula, and so this one too.
    all_give("", [workbook(&["Firm|Ref|Billed|Open", "Mill|1|=1+1>2|=Other!A1>0"])]);
    let totals = ["=SUM(C2:C2)>0", "=SUBTOTAL(9,C2:C2)>0"];
    all_give(
        "DE1 1 500",
        totals.map(|total| workbook(&["Firm|Ref|Open", "Mill|1|=5", &format!("Total||{total}")])),
    );

    let text = |it| format!("<c t='str'><v>{it}</v></c>");
    let row = |number, formula| {
        format!("<row>{}{}<c><v>{number}</v></c><c>{formula}<v>0</v></c></row>", text("Mill"), text(number))
    };
    let header = format!("<row>{}</row>", ["Firm", "Ref", "Billed", "Open"].map(text).concat());
    let rows =
        [header, row("1", "<f t='shared' si='0' ref='D2:D3'>C2+C$2</f>"), row("2", "<f t='shared' si='0'/>")];
    all_give("DE1 1 200, DE1 2 300", [workbook_of(1, &rows.concat(), "", "")]);
}

#[test]
fn a_cell_is_read_as_a_spreadsheet_writes_it() {
    let with = |open| format!("Firm;Ref;Open\nMill;1;{open}");
    all_give("", ["-", " -   € ", "€ –", "--", "1,13686837721616E-13", "-0,00"].map(with));
    all_give("DE1 1 9040", ["90,4000000000001", "90.39999999999998", "\u{200e}90,40\u{a0}€"].map(with));
    all_give("DE1 1 189000", ["1.890,-", "1'890.–", "1.890,-- €"].map(with));
    all_give("other_currency", ["kr.12", "Fr.12.50"].map(with));
    all_give("bad_amount", ["90.404", "90.40001", "x-", "90.40 COD"].map(with));

    let due = |date| format!("Firm;Ref;Due;Open\nMill;1;{date};1,00");
    let dates = [
        "1. März 2027",
        "01-Mrz-27",
        "1er mars 2027",
        "1 de marzo de 2027",
        "Monday, March 1st, 2027",
        "01MAR2027",
        "1 mrt. 2027",
        "2027. márc. 1.",
    ];
    all_give("DE1 1 100 2027-03-01", dates.map(due));
    all_give(
        "DE1 1 100 2026-12-14",
        ["14. Dez 2026", "14 déc. 2026", "14-dic-26", "14 grudnia 2026"].map(due),
    );
    all_give("DE1 1 100, unread_column", ["14 jui 2026", "14 listopada 2026"].map(due));
}

#[test]
fn a_number_is_read_without_its_label_or_a_table_tools_decimals() {
    let spellings = [
        "Facture N° 42",
        "N°42",
        "Fattura n. 42",
        "Factura núm. 42",
        "Factuurnummer: 42",
        "Rechnungs-Nr. 42",
        "Re.-Nr. 42",
        "Fatura n.º 42",
        "Faktura VAT nr 42",
        "Faktura č. 42",
        "Račun br. 42",
        "Tax invoice 42",
        "Numéro de facture 42",
        "42.0",
        "42,00",
        "42.000000",
        "Fra. 42",
    ];
    assert_eq!(spellings.map(plain_number), ["42"; 17]);
    for matching in ["'42", "=\"42\"", "Factura nº 42", "№ 42", "Račun št. 42", "Facture no 42"] {
        assert_eq!(gridlock_book::normalise_number(&plain_number(matching)), "42", "{matching}");
    }
    assert_eq!(["N° FA-42", "700,412", "700,412.00"].map(plain_number), ["FA-42", "700412", "700412"]);
    for kept in [
        "N-42",
        "N42",
        "RE-42",
        "C.42",
        "NOV12",
        "TAX-42",
        "Invoice no. 42",
        "INV-0042",
        "26.412",
        "42.1",
        "42.10",
        "1.1.0",
        "N°",
        "Nº 42",
    ] {
        assert_eq!(plain_number(kept), kept);
    }
    let ours = |id, number| format!("side,counterparty,number,amount\npayable,{id},{number},1.00");
    all_give("DE1 42 100", [ours("DE1", "42.0"), ours("DE1", "Facture N° 42")]);
    all_give("12345678 1 100, no_country", [ours("12345678.0", "1")]);
    all_give("damaged_number", [ours("DE1", "#N/A"), ours("DE1", "7.00412e05"), ours("1.23E+11", "1")]);
}

#[test]
fn a_reports_own_date_is_found() {
    let printed = |title| {
        imported(&settings(), format!("{title}\nNum,Vendor,Open Balance\n1,Mill,1.00")).files[0].printed
    };
    for title in [
        "\"As of December 31, 2026\"",
        "Offene Posten zum 31.12.2026",
        "Stichtag:,31.12.26",
        "31 Dec 2026 17:12:44",
        "As at 31/12/2026\nPrinted 8 Jan 2027",
    ] {
        assert_eq!(printed(title), Some(jiff::civil::date(2026, 12, 31)), "{title}");
    }
    for title in [
        "Founded 1.1.1990",
        "From 1 January 2020",
        "Due date before 1 May 2026",
        "Printed 09:12:30",
        "Baker Ltd",
    ] {
        assert_eq!(printed(title), None, "{title}");
    }
}

#[test]
fn what_a_system_keeps_in_a_folder_is_passed_over() {
    let folder = tempfile::tempdir().unwrap();
    std::fs::create_dir(folder.path().join("__MACOSX")).unwrap();
    for name in [
        "a.xml",
        "Desktop.ini",
        "Thumbs.db",
        "~$bills.xlsx",
        ".DS_Store",
        "b.pdf.crdownload",
        "b.xml.filepart",
        "desktop (1).ini",
        "__MACOSX/a.xml",
    ] {
        std::fs::write(folder.path().join(name), UBL).unwrap();
    }
    let sources = Source::gather(folder.path()).unwrap();
    assert!(matches!(&sources[..], [only] if only.name.ends_with("a.xml")));
    assert!(Source::gather(&folder.path().join("Thumbs.db")).unwrap().is_empty());
    all_give("unsupported_file", [&b"\x89PNG\r\n\x1a\n\0\0\0\rIHDR\0\0\xe8\x01"[..]]);
}

const SENT: &str = "DE855555555 P-2026-118 64790";

fn ubl_with(more: &str) -> String {
    UBL.replace("</Invoice>", &format!("{more}</Invoice>"))
}

fn reference(number: &str) -> String {
    format!(
        "<BillingReference><InvoiceDocumentReference><ID>{number}</ID></InvoiceDocumentReference></BillingReference>"
    )
}

#[test]
fn any_type_of_correction_takes_out_what_it_corrects_whatever_the_firm_answers() {
    for (code, answer) in ["384", "471", "472", "473", "457", "381", "999"]
        .into_iter()
        .flat_map(|it| [None, Some(true), Some(false)].map(|answer| (it, answer)))
    {
        let correction = ubl_with(&reference("@"))
            .replace("P-2026-118", "K-1")
            .replace('@', "P-2026-118")
            .replace(">380<", &format!(">{code}<"));
        let mut settings = settings();
        settings.set_meaning(
            Question { among: Scope::EInvoices, column: "type".into(), value: code.into() },
            answer,
        );
        let files = [Source::new("a", UBL.into()), Source::new("b", correction.into())];
        assert!(import(&files, FIRM, &settings).items.is_empty(), "{code} {answer:?}");
    }
}

#[test]
fn a_placeholder_names_no_earlier_invoice() {
    all_give(
        SENT,
        ["XXXX", "", "-", "0000", "N/A", "nicht vorhanden", "P-2026-118"].map(|it| ubl_with(&reference(it))),
    );
    all_give("correction", [ubl_with(&reference("P-2026-7"))]);
}

#[test]
fn the_seller_under_another_of_its_names_is_no_third_party() {
    let with = |payee: &str| {
        let seller = "<cac:AccountingSupplierParty><cac:Party>";
        let more = "<PartyName><Name>Boxes</Name></PartyName><PartyLegalEntity><CompanyID>HRB 7</CompanyID></PartyLegalEntity>";
        let invoice = ubl_with(&format!("<PayeeParty>{payee}</PayeeParty>"));
        let (before, after) = invoice.split_at(invoice.find("<cac:AccountingSupplierParty>").unwrap());
        assert!(after.replace(char::is_whitespace, "").starts_with(seller));
        format!("{before}{}", after.replacen("<cac:Party>", &format!("<cac:Party>{more}"), 1))
    };
    let named = |name| format!("<PartyName><Name>{name}</Name></PartyName>");
    let registered =
        |name, id| format!("{}<PartyLegalEntity><CompanyID>{id}</CompanyID></PartyLegalEntity>", named(name));
    all_give(
        SENT,
        [named("BOXES"), named("Boxes GmbH"), named("n/a"), registered("Accounts", "HRB 7")]
            .map(|it| with(&it)),
    );
    all_give("assigned", [named("Boxes Factoring GmbH"), registered("Boxes", "HRB 8")].map(|it| with(&it)));
}

#[test]
fn an_invoice_is_read_in_its_envelope() {
    let invoice = &UBL[UBL.find("<Invoice").unwrap()..];
    let wrapped = |inside: &str| {
        format!(
            "<StandardBusinessDocument><StandardBusinessDocumentHeader/>{inside}</StandardBusinessDocument>"
        )
    };
    let xhe = format!(
        "<XHE><Payloads><Payload><PayloadContent>{invoice}</PayloadContent></Payload></Payloads></XHE>"
    );
    all_give(SENT, [wrapped(invoice), xhe]);
    all_give("ambiguous", [wrapped(&invoice.repeat(2))]);
    all_give("unsupported_file", [wrapped("<Order/>")]);
}

#[test]
fn a_pdf_may_have_its_invoice_in_two_versions_that_agree() {
    let cii = &*include_str!("fixtures/einvoices/cii.xml").replace("Hotel Rheinblick", "Hotel");
    let renamed = [
        ("CrossIndustryInvoice", "CrossIndustryDocument"),
        ("rsm:ExchangedDocument>", "rsm:HeaderExchangedDocument>"),
        ("ApplicableHeader", "ApplicableSupplyChain"),
        ("SettlementHeaderMonetary", "SettlementMonetary"),
    ];
    let first_version = renamed.iter().fold(cii.to_owned(), |xml, (old, new)| xml.replace(old, new));
    let with = |other: &str| {
        let mut objects = factur_x(cii.as_bytes());
        objects[0] = b"<</Type/Catalog/AF[3 0 R 5 0 R]>>".into();
        objects.extend([b"<</F(ZUGFeRD-invoice.xml)/EF<</F 6 0 R>>>>".into(), stream("", other.as_bytes())]);
        pdf(&objects)
    };
    all_give(&shown(&imported(&settings(), cii)), [with(&first_version), first_version.clone().into()]);
    assert_eq!(imported(&settings(), with(&first_version)).items.len(), 1);
    all_give("unsupported_file", [with(&first_version.replace(">428", ">429")), with(UBL), with("<Order/>")]);
}

#[test]
fn due_dates_under_any_header_are_read_or_told_of() {
    for (header, cell) in [
        ("Vto.", "13/01/2027"),
        ("Payment date", "2027-01-13"),
        ("Datum valute", "13.01.2027"),
        ("Datum,Valuta", "14.12.2026,13.01.2027"),
        ("Due", "46400"),
        ("Due date", "46400.00"),
        ("Vto.", "46400"),
        ("Date,Plazo", "14/12/2026,13/01/2027"),
    ] {
        let file = format!("Firm,Ref,Open,{header}\nMill,1,10.00,{cell}");
        all_give("unknown_meaning", [&*file]);
        for (are_due_dates, expected) in [(true, "DE1 1 1000 2027-01-13"), (false, "DE1 1 1000")] {
            let mut settings = settings();
            answer_all(&mut settings, &file, are_due_dates);
            assert_eq!(shown(&imported(&settings, &*file)), expected, "{header}");
        }
        let receivables = Source { side: Some(Side::Receivable), ..Source::new("file", file.into()) };
        assert_eq!(shown(&import(&[receivables], FIRM, &settings())), "DE1 1 1000");
    }
    all_give("DE1 1 100, unread_column", ["counterparty,number,amount,pay by\nDE1,1,1.00,46400"]);
}

#[test]
fn what_cannot_be_a_due_date_is_not_asked_about() {
    let with = |(header, cell)| format!("Firm,Ref,Open,{header}\nMill,1,10.00,{cell}");
    let others = [
        ("Invoice date", "13/01/2027"),
        ("Fecha factura", "13/01/2027"),
        ("Posting date", "2027-01-13"),
        ("Date,Shipped", "13/01/2027,11/01/2027"),
        ("Postcode", "46400"),
        ("Due", "10.00"),
        ("Amount due", "46400"),
    ];
    all_give("DE1 1 1000", others.map(with));
    all_give("DE1 1 1000 2027-01-13", [with(("Due,Reminded", "2027-01-13,2027-01-20"))]);
    all_give("DE1 1 4640000", ["Firm,Ref,Open,Due\nMill,1,46400,46400"]);
}

#[test]
fn a_second_instalment_without_firm_or_number_is_no_sum() {
    let with = |rows| format!("Firm,Ref,Open,Part\n{rows}");
    let alone = [
        "Mill,1,10.00,1 of 2\n,,10.00,2 of 2",
        "Mill,1,10.00,1\n,,10.00,2",
        "Mill,1,10.00,Deposit\n,,10.00,Remainder",
    ];
    all_give("DE1 1 1000, missing_field", alone.map(with));
    let beside_another =
        ["Mill,1,10.00,\n,,10.00,\nCafe,2,5.00,", "Mill,1,10.00,\nCafe,2,5.00,1/2\n,,15.00,2/2"];
    all_give("DE1 1 1000, DE2 2 500, missing_field", beside_another.map(with));
    all_give("DE1 1 1000, DE2 2 500, wrong_total", [with("Mill,1,10.00,1/2\n,,-4.00,2/2\nCafe,2,5.00,")]);
}

#[test]
fn a_sum_without_a_label_may_sum_other_columns_too() {
    let with = |rows| format!("Firm,Ref,Open,More\n{rows}");
    let sums = [
        "Mill,1,10.00,\n,,10.00,\nCafe,2,5.00,\n,,5.00,\n,,15.00,",
        "Mill,1,10.00,2\n,,10.00,2.00\nCafe,2,5.00,1\n,,5.00,1.00",
        "Mill,1,10.00,1.90\nCafe,2,5.00,0.95\n,,15.00,2.85",
        "Mill,1,10.00,67%\nCafe,2,5.00,33%\n,,15.00,100%",
        "Mill,1,10.00,Flour\nCafe,2,5.00,Cake\n,,15.00,Balance",
    ];
    all_give("DE1 1 1000, DE2 2 500", sums.map(with));
}
