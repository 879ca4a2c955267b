//! Files as accounting packages write them, and as people damage them.

use std::collections::BTreeSet;
use std::path::Path;

use gridlock_book::Side;
use gridlock_bookkeeping::{
    Field, Firm, Import, Mapping, Question, Scope, Settings, Severity, Source, check_vat_id, import,
    read_contacts,
};
use proptest::prelude::*;

const FIRM: Firm = Firm { id: "DE800000000", currency: "EUR", is_outsider: &|_| false };

fn settings() -> Settings {
    let mut settings = Settings::default();
    for (name, id) in [
        ("EIFEL MILL", Some("DE 811 111 111")),
        ("Cafe Morgenrot", Some("DE822222222")),
        ("Hotel Rheinblick", Some("DE833333333")),
        ("Molkerei Süd", Some("DE844444444")),
        ("Total Energy Services", None),
    ] {
        settings.set_contact(name, id).unwrap();
    }
    settings
}

fn fixture(name: &str) -> Vec<Source> {
    Source::gather(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures").join(name)).unwrap()
}

fn text(name: &str) -> String {
    String::from_utf8_lossy(&fixture(name)[0].bytes).into_owned()
}

fn read(text: &str) -> Import {
    import(&[Source::new("file", text.into())], FIRM, &settings())
}

fn invoices(import: &Import) -> Vec<String> {
    let show = |i: &gridlock_book::Invoice| {
        format!("{:?} {} {} {} {}", i.side, i.counterparty, i.number, i.amount_cents, i.issued)
    };
    import.items.iter().map(|item| show(&item.invoice).trim().to_owned()).collect()
}

fn findings(import: &Import) -> String {
    let mut found: Vec<_> = import.findings.iter().map(|f| (f.place.line, f.problem.code())).collect();
    found.sort();
    found.iter().map(|(line, code)| format!("{line} {code}")).collect::<Vec<_>>().join(", ")
}

#[test]
fn xero_export_with_a_row_for_each_item() {
    let import = read(&text("xero-invoices.csv"));
    assert_eq!(
        invoices(&import),
        [
            "Receivable DE822222222 INV-0311 214000 2026-11-16",
            "Receivable DE833333333 INV-0318 381500 2026-12-02",
            "Receivable DE822222222 INV-0324 128400 2026-12-21",
        ]
    );
    assert_eq!(findings(&import), "6 settled, 7 credit_note, 8 other_currency, 10 not_approved");
}

#[test]
fn xero_aged_report_with_contacts_as_headings() {
    let import = read(&text("xero-aged-payables.csv"));
    assert_eq!(
        invoices(&import),
        [
            "Payable DE811111111 2026/0877 189040 2026-11-09",
            "Payable DE811111111 2026/0954 230575 2026-12-14"
        ]
    );
    assert_eq!(findings(&import), "11 credit_note, 15 not_a_member");
}

#[test]
fn quickbooks_reports() {
    let payables = read(&text("quickbooks-ap-aging.csv"));
    assert_eq!(invoices(&payables), ["Payable DE811111111 2026-0877 189040 2026-11-09"]);
    assert_eq!(findings(&payables), "8 not_a_member, 11 credit_note, 12 not_an_invoice");

    let receivables = read(&text("quickbooks-open-invoices.csv"));
    assert_eq!(
        invoices(&receivables),
        ["Receivable DE833333333 318 381500 2026-12-02", "Receivable DE833333333 1042 20000 2026-12-14"]
    );
    assert_eq!(findings(&receivables), "10 not_an_invoice");
}

#[test]
fn a_report_that_lost_a_row_disagrees_with_its_total() {
    let edited: String =
        text("xero-aged-payables.csv").split_inclusive('\n').filter(|row| !row.contains("0954")).collect();
    assert!(findings(&read(&edited)).contains("17 wrong_total"));
}

#[test]
fn unknown_columns_are_asked_for_once() {
    let (mut sources, mut settings) = (fixture("offene-posten.csv"), settings());
    let first = import(&sources, FIRM, &settings);
    assert_eq!(findings(&first), "2 unknown_columns");
    assert_eq!(first.files[0].preview.as_ref().unwrap().header[3], "Fällig");

    let columns = [
        (Field::Name, "Lieferant"),
        (Field::Number, "beleg nr"),
        (Field::Amount, "Offen"),
        (Field::Issued, "Datum"),
    ];
    let columns = columns.map(|(field, header)| (field, header.to_owned())).into();
    settings.add_mapping(Mapping { columns, ..Mapping::default() }).unwrap();
    let settings = serde_json::from_str(&serde_json::to_string(&settings).unwrap()).unwrap();
    let last = import(&sources, FIRM, &settings);
    assert_eq!(findings(&last), "3 unknown_side");

    sources[0].side = Some(Side::Payable);
    let last = import(&sources, FIRM, &settings);
    assert_eq!(
        invoices(&last),
        ["Payable DE844444444 RE 4471 125000 2026-12-03", "Payable DE844444444 RE 4502 103480 2026-12-17"]
    );
    assert_eq!(findings(&last), "");
}

#[test]
fn every_bad_row_is_reported_at_its_line() {
    let rows = [
        "side,counterparty,number,amount",
        "payable,DE1,A-1,10.00",
        "",
        "payable,de 1,a 001,10.00",
        "payable,DE1,A-2,10.00",
        "payable,DE1,A2,11.00",
        "receivable,DE1,A-1,1,234.50",
        "owed,DE1,A-3,10.00",
        "payable,DE1,,10.00",
        "payable,,A-4,10.00",
        "payable,DE1,A-5,ten",
        "payable,DE1,A-6,0.005",
        "payable,DE1,A-7,99999999999.00",
        "payable,DE800000000,A-8,10.00",
        "payable,DE1,2.0261E+11,10.00",
        "payable,DE1,A-9,$10.00",
        "receivable,812345678,A-1,5.00",
        "payable,DE1,\"A-10,10.00",
        "payable,DE1,A-11,10.00",
    ];
    for line_break in ["\n", "\r\n", "\r"] {
        let import = read(&rows.join(line_break));
        assert_eq!(invoices(&import), ["Payable DE1 A-1 1000", "Receivable 812345678 A-1 500"]);
        assert_eq!(
            findings(&import),
            "4 duplicate, 5 conflict, 6 conflict, 7 bad_row, 8 bad_row, 9 missing_field, 10 missing_field, \
             11 bad_amount, 12 bad_amount, 13 bad_amount, 14 own_id, 15 damaged_number, 16 other_currency, \
             17 no_country, 18 bad_row"
        );
    }
}

#[test]
fn utf16_with_tabs() {
    let file = "\u{feff}side\tcounterparty\tnumber\tamount\npayable\tDE1\tÄ1\t1.234,50\n";
    let source = Source::new("file", file.encode_utf16().flat_map(u16::to_le_bytes).collect());
    assert_eq!(invoices(&import(&[source], FIRM, &settings())), ["Payable DE1 Ä1 123450"]);
}

#[test]
fn a_folder_of_einvoices() {
    let import = import(&fixture("einvoices"), FIRM, &settings());
    assert_eq!(
        invoices(&import),
        [
            "Payable DE855555555 P-2026-118 64790 2026-12-10",
            "Receivable DE833333333 INV-0322 42800 2026-12-15"
        ]
    );
    assert_eq!(findings(&import), "7 payments_unknown");
}

#[test]
fn one_firms_einvoice_matches_the_others_ledger() {
    let seller = Firm { id: "DE855555555", ..FIRM };
    let sent = import(&fixture("einvoices/ubl.xml"), seller, &settings()).items[0].invoice.entry();
    let booked = read("side;counterparty;number;amount\npayable;de 855.555.555;p 2026/118;647,90").items[0]
        .invoice
        .entry();
    assert!(sent.side != booked.side && sent.reference == booked.reference);
    assert_eq!(sent.amount_cents, booked.amount_cents);
    assert_eq!(booked.counterparty, gridlock_book::FirmTag::of(seller.id));
}

#[test]
fn einvoices_that_are_not_simply_owed() {
    let sources: Vec<_> = ["einvoices/ubl.xml", "credit-note.xml"].into_iter().flat_map(fixture).collect();
    let credited = import(&sources, FIRM, &settings());
    assert_eq!(findings(&credited), "6 amended, 6 credit_note, 6 payments_unknown");
    assert!(credited.items.is_empty());

    let ubl = text("einvoices/ubl.xml");
    let payee = "<cac:PayeeParty><cac:PartyName><cbc:Name>A Bank</cbc:Name></cac:PartyName></cac:PayeeParty></Invoice>";
    for (old, new, code) in [
        ("</Invoice>", payee, "assigned"),
        (">380<", ">381<", "credit_note"),
        (">EUR<", ">USD<", "other_currency"),
        ("DE800000000", "DE899999999", "not_ours"),
        ("647.9", "647,90", "bad_amount"),
    ] {
        let import = read(&ubl.replace(old, new));
        assert!(import.items.is_empty() && findings(&import).contains(code), "{code}");
    }
}

#[test]
fn an_invoice_that_was_corrected_and_then_credited_is_left_out_in_any_order() {
    let (ubl, credit) = (text("einvoices/ubl.xml"), text("credit-note.xml"));
    let end = "</cac:BillingReference>";
    let reference = &credit[credit.find("<cac:BillingReference>").unwrap()..credit.find(end).unwrap()];
    let corrected =
        ubl.replace(">380<", ">384<").replace("</Invoice>", &format!("{reference}{end}</Invoice>"));
    for files in [[&credit, &corrected], [&corrected, &credit]] {
        let sources = [0, 1].map(|i| Source::new(format!("{i}.xml"), files[i].clone().into_bytes()));
        let import = import(&sources, FIRM, &settings());
        assert!(import.items.is_empty() && findings(&import).contains("correction"));
    }
}

#[test]
fn hostile_xml_is_refused() {
    let entity = r#"<!DOCTYPE a [<!ENTITY x SYSTEM "file:///etc/passwd">]><Invoice><ID>&x;</ID></Invoice>"#;
    assert_eq!(findings(&read(entity)), "1 bad_xml");
    assert_eq!(findings(&read(&"<Invoice>".repeat(1_000_000))), "1 bad_xml");
}

#[test]
fn a_list_of_contacts() {
    let list = "*ContactName,EmailAddress,TaxNumber\nEifel Mill,,DE 811111111\nWalk-in,,\n";
    let contacts = read_contacts(&Source::new("file", list.into()), &settings()).unwrap();
    assert_eq!(contacts, [("Eifel Mill".into(), "DE 811111111".into()), ("Walk-in".into(), String::new())]);
}

/// The page asks this of every file that is dropped on it, and other firms write some of those.
#[test]
fn a_suppliers_document_is_never_a_list_of_contacts() {
    let list = "\nName,VAT id\nEifel Mill,DE855555555\n";
    let einvoice = text("einvoices/ubl.xml").replacen("<Invoice", &format!("<!--{list}--><Invoice"), 1);
    assert_eq!(read(&einvoice).items.len(), 1);
    for file in [einvoice, format!("%PDF-1.7{list}"), format!("PK\x03\x04{list}")] {
        assert_eq!(read_contacts(&Source::new("file", file.into()), &settings()), None);
    }
}

#[test]
fn a_supplier_cannot_fill_the_book_with_a_number_or_an_id() {
    for text_of_theirs in ["P-2026-118", "DE 855 555 555"] {
        let import = read(&text("einvoices/ubl.xml").replace(text_of_theirs, &"7".repeat(65)));
        assert!(import.items.is_empty() && findings(&import).contains("too_long"), "{text_of_theirs}");
    }
    for (number_bytes, items) in [(64, 0), (63, 1)] {
        let (id, number) = ("X".repeat(33), "7".repeat(number_bytes));
        assert_eq!(
            read(&format!("side,counterparty,number,amount\npayable,{id},{number},1")).items.len(),
            items
        );
    }
}

proptest! {
    /// However a file is damaged, nothing panics, and no line with a cell in it goes unmentioned.
    #[test]
    fn damage_drops_nothing_silently(
        name in prop::sample::select(&["xero-aged-payables.csv", "quickbooks-ap-aging.csv", "quickbooks-open-invoices.csv"]),
        edits in prop::collection::vec((any::<prop::sample::Index>(), "[,;\n0-9a-z.(€ ]{0,2}"), 1..6),
    ) {
        // Without quotation marks, rows and lines are the same thing.
        let original = text(name);
        let unquoted = original.split('"').zip(["", ","].into_iter().cycle()).map(|(part, comma)| part.replace(comma, ""));
        let mut chars: Vec<String> = unquoted.collect::<String>().chars().map(String::from).collect();
        for (at, new) in edits {
            *at.get_mut(&mut chars) = new;
        }
        let file = chars.concat();
        let import = read(&file);
        let is_about_a_row = |code| !["bad_date", "wrong_total", "no_country", "unread_column"].contains(&code);
        let reported = import.findings.iter().filter(|finding| is_about_a_row(finding.problem.code()));
        let reported = BTreeSet::from_iter(reported.map(|finding| finding.place.line)).len();
        let filled = file.split(['\r', '\n']).filter(|line| !line.trim_matches([',', ' ']).is_empty()).count();
        let accounted = import.items.len() + reported + import.files[0].other_lines.len();
        // These two are reported once for the whole file.
        let is_refused = ["unknown_side", "unknown_columns"].iter().any(|code| findings(&import).contains(code));
        prop_assert!(accounted == filled || is_refused, "{file}");
    }
}

#[test]
fn the_guides_sample() {
    let guide = include_str!("../../../docs/what-it-reads.md");
    let import = read(guide.split("```csv").nth(1).unwrap().split("```").next().unwrap());
    assert_eq!((import.items.len(), findings(&import)), (2, String::new()));
}

/// Reads a file with the columns `Partner`, `Ref` and `amount` chosen, after these answers on payables.
fn read_own(text: &str, amount: &str, side: Side, answers: &[(&str, &str, bool)]) -> Import {
    let mut settings = settings();
    let columns = [(Field::Counterparty, "Partner"), (Field::Number, "Ref"), (Field::Amount, amount)];
    let columns = columns.map(|(field, header)| (field, header.to_owned())).into();
    settings.add_mapping(Mapping { columns, ..Mapping::default() }).unwrap();
    for &(column, value, is_debt) in answers {
        let question = Question { among: Scope::Payables, column: column.into(), value: value.into() };
        settings.set_meaning(question, Some(is_debt));
    }
    let settings = serde_json::from_str(&serde_json::to_string(&settings).unwrap()).unwrap();
    import(&[Source { side: Some(side), ..Source::new("file", text.into()) }], FIRM, &settings)
}

#[test]
fn an_unknown_type_or_status_is_left_out_until_the_firm_says_what_it_means() {
    let file = "Type,Partner,Ref,Open,Status\n\
                H,DE1,1,10.00,\nS,DE1,2,10.00,\n,DE1,3,10.00,\nDobropis,DE1,4,10.00,\nSales order,DE1,5,10.00,\n\
                Bill,DE1,6,10.00,storniert\nBill,DE1,7,10.00,Cancelled\nBill,DE1,8,10.00,Not paid\nX,DE1,9,0.00,X\n";
    let unasked = read_own(file, "Open", Side::Payable, &[]);
    assert_eq!(invoices(&unasked), ["Payable DE1 8 1000"]);
    let asked: Vec<_> = unasked.questions().iter().map(|(question, _)| &*question.value).collect();
    assert_eq!(asked, ["Status: storniert / Type: blank, H, S, Sales order"]);

    let answers = [("type", "h", true), ("Type", "S", false), ("Status", "storniert", false)];
    let answered = read_own(file, "Open", Side::Payable, &answers);
    assert_eq!(invoices(&answered), ["Payable DE1 1 1000", "Payable DE1 8 1000"]);
    assert_eq!(
        findings(&answered),
        "3 not_an_invoice, 4 unknown_meaning, 5 credit_note, 6 unknown_meaning, 7 not_approved, 8 not_approved, \
         10 settled"
    );
    // Among receivables, H is a credit.
    let file = &file.replace("Bill", "Invoice");
    assert_eq!(invoices(&read_own(file, "Open", Side::Receivable, &answers)), ["Receivable DE1 8 1000"]);
}

#[test]
fn a_void_row_is_left_out_in_every_layout() {
    for header in ["Vendor,Num,Open Balance,Type,Status", "counterparty,number,amount,type,status"] {
        let import = read(&format!("{header}\nDE1,1,10.00,Bill,Voided\nDE1,2,10.00,Vendor Credit,Open\n"));
        assert_eq!(findings(&import), "2 not_approved, 3 credit_note");
    }
}

#[test]
fn the_sign_of_a_debt_is_asked_where_it_is_in_doubt() {
    let read = |amount, rows: &str, answers: &[_]| {
        invoices(&read_own(&format!("Partner,Ref,{amount}\n{rows}"), amount, Side::Payable, answers))
    };
    let (bill, refund) = ("DE1,1,-90.00\n", "DE1,2,10.00\n");
    let both = format!("{bill}{refund}");
    assert!(read("Due", &both, &[]).is_empty() && read("Amount Due Signed", refund, &[]).is_empty());
    assert_eq!(read("Due", &both, &[("Due", "negative", true)]), ["Payable DE1 1 9000"]);
    assert!(read("Due", refund, &[("Due", "negative", true)]).is_empty());
    assert_eq!(read("Due", &both, &[("Due", "negative", false)]), ["Payable DE1 2 1000"]);
    assert_eq!(read("Due", refund, &[]), ["Payable DE1 2 1000"]);
}

#[test]
fn an_einvoice_of_an_unknown_type_is_asked_about() {
    // A pro forma invoice, a reversal, and no code at all.
    for code in ["325", "457", ""] {
        let sources =
            [Source::new("file", text("einvoices/ubl.xml").replace(">380<", &format!(">{code}<")).into())];
        let mut settings = settings();
        let unasked = import(&sources, FIRM, &settings);
        assert!(unasked.items.is_empty());
        settings.set_meaning(unasked.questions()[0].0.clone(), Some(true));
        assert_eq!(import(&sources, FIRM, &settings).items.len(), 1);
    }
}

#[test]
fn numbers_with_the_same_digits_stay_apart() {
    let rows = ["1-1-11,50.00", "1-11-1,50.00", "12/1/1,70.00", "1/21/1,90.00"]
        .map(|row| format!("payable,DE1,{row}\n"));
    let import = read(&format!("side,counterparty,number,amount\n{}", rows.concat()));
    assert_eq!((import.items.len(), findings(&import)), (4, String::new()));
}

#[test]
fn a_workbook_is_read_sheet_by_sheet_and_findings_name_its_rows() {
    let import = import(&fixture("open-items.xlsx"), FIRM, &settings());
    assert_eq!(
        invoices(&import),
        [
            "Payable DE811111111 4471 30 2026-11-09",
            "Payable DE811111111 say \"7\", ok 189040",
            "Receivable DE822222222 INV-9 120000"
        ]
    );
    let found: Vec<_> = import.findings.iter().map(|it| (it.place.line, it.problem.code())).collect();
    assert_eq!(found, [(7, "damaged_number"), (8, "bad_amount")]);
    assert!(import.findings[0].place.file.ends_with("open-items.xlsx[Bills]"));
}

#[test]
fn a_pdf_is_read_as_the_attachment_that_the_standard_names() {
    let [pdf, xml] =
        ["factur-x.pdf", "einvoices/cii.xml"].map(|name| import(&fixture(name), FIRM, &settings()));
    assert_eq!((invoices(&pdf), pdf.items.len()), (invoices(&xml), 1));
    assert_eq!(read("%PDF-1.7").findings[0].problem.code(), "unsupported_file");
}

/// A supplier writes these. Twice compressed, a stream could be a million times the file. Others are never unpacked.
#[test]
fn a_pdf_with_objects_that_are_compressed_twice_is_not_opened() {
    let invoices_with = |entries: &str| {
        let mut pdf = fixture("factur-x.pdf");
        pdf[0].bytes.extend(format!("\n99 0 obj %\n<<{entries}>>stream\nendstream\n").bytes());
        import(&pdf, FIRM, &settings()).items.len()
    };
    let twice =
        ["/Filter[/FlateDecode/FlateDecode]", "/Filter[/Fl/L#5aW]", "/Filter 7 0 R", "/Filter[/Fl 7 0 R]"];
    assert_eq!(twice.map(invoices_with), [1; 4]);
    assert_eq!(twice.map(|filter| invoices_with(&format!("/Type/ObjStm/N 1/First 0{filter}"))), [0; 4]);
}

/// With 20,000 of either, a file of under a megabyte took minutes.
#[test]
fn an_einvoice_with_too_many_attributes_or_namespaces_is_not_parsed() {
    let code = |count, each: fn(usize) -> String| {
        read(&format!("<Invoice><a{}/></Invoice>", String::from_iter((0..count).map(each)))).findings[0]
            .problem
            .code()
    };
    let [attribute, namespace]: [fn(usize) -> String; 2] =
        [|i| format!(" a{i} = ''"), |i| format!("/><a xmlns:a{i}='u'")];
    assert_eq!([code(256, attribute), code(64, namespace)], ["missing_field"; 2]);
    assert_eq!([code(257, attribute), code(65, namespace)], ["bad_xml"; 2]);
}

#[test]
fn an_encoding_that_the_file_does_not_show_is_asked_about_once() {
    let file =
        [Source::new("file", b"side,counterparty,name,number,amount\npayable,SI1,Kati\xe8,1,1.00".into())];
    let mut settings = settings();
    let asked = import(&file, FIRM, &settings);
    let question = asked.findings[0].to_string();
    assert!(asked.items.is_empty() && ["file:2", "Katiè", "Katič"].iter().all(|it| question.contains(it)));
    settings.set_encoding("cp1250").unwrap();
    assert_eq!(import(&file, FIRM, &settings).items[0].invoice.name, "Katič");
}

/// These ids are made up. An independent library, python-stdnum, accepts them.
#[test]
fn a_vat_id_with_one_wrong_digit_is_warned_of() {
    let ids = "ATU63170669 BE0357109062 DE526003832 DK80106246 EE100000036 EL710633577 FI78242958 \
               FR64766326078 HR77824480411 HU60358402 IT25597520011 LU16469141 NL902515639B01 \
               PL7406577015 PT537272380 SE357760251301 SI96822287 SK2027949297";
    for id in ids.split(' ') {
        assert_eq!(check_vat_id(id), Some(true), "{id}");
        let mut mistyped = id.as_bytes().to_vec();
        mistyped[7] ^= 1;
        assert_eq!(check_vat_id(str::from_utf8(&mistyped).unwrap()), Some(false), "{id}");
    }
    let rows =
        "side,counterparty,number,amount\npayable,banana,1,1.00\npayable,DE1,2,1.00\npayable,GB12,3,1.00";
    let firm = Firm { id: ids.split(' ').next().unwrap(), ..FIRM };
    let import = import(&[Source::new("file", rows.into())], firm, &settings());
    assert_eq!((import.items.len(), import.count(Severity::Warning)), (3, 2));
}

/// One at a time, these took hours.
#[test]
fn a_long_list_of_contacts_is_learnt_but_for_a_name_that_two_firms_have() {
    let mut list: Vec<_> = (0..100_000).map(|i| (format!("Firm {i}"), format!("DE{i}"))).collect();
    let more =
        [("Eifel Mill", "DE1"), ("eifel mill", "DE2"), ("Café Morgenrot", "DE3"), ("Hotel Rheinblick", "")];
    list.extend(more.map(|(name, id)| (name.into(), id.into())));
    let mut settings = settings();
    assert_eq!(settings.learn_contacts(&list), 100_001);
    let others = settings.contacts.keys().filter(|name| !name.starts_with("Firm"));
    assert_eq!(
        Vec::from_iter(others),
        ["Café Morgenrot", "Hotel Rheinblick", "Molkerei Süd", "Total Energy Services"]
    );
}

fn ledger(rows: &str) -> gridlock_bookkeeping::Import {
    let firm = gridlock_bookkeeping::Firm { id: "DE800000000", currency: "EUR", is_outsider: &|_| false };
    let file = format!("side,counterparty,number,amount,currency\n{rows}");
    gridlock_bookkeeping::import(&[Source::new("open.csv", file.into())], firm, &Settings::default())
}

#[test]
fn a_credit_counts_beyond_the_invoice_with_its_number_and_only_in_the_cooperatives_currency() {
    let import = ledger(
        "payable,B,1,100.00,EUR\npayable,B,1,-130.00,EUR\npayable,B,2,100.00,EUR\npayable,B,2,-40.00,EUR\n\
         payable,B,CN-3,-5.00,EUR\npayable,B,CN-4,-7.00,USD\n",
    );
    let credits = Vec::from_iter(import.credits.iter().map(|it| (it.number.as_str(), it.cents)));
    assert_eq!(credits, [("1", 3000), ("CN3", 500)]);
}

#[test]
fn only_the_firms_own_row_says_what_is_booked() {
    for (row, run, items) in [
        ("payable,Gridlock,Gridlock run 5,0.01,EUR", Some(5), 0),
        ("payable,B,gridlock runs 2 to 7 (sum),0.00,EUR", Some(7), 0),
        ("payable,B,Gridlock run 99,10.00,EUR", None, 1),
    ] {
        let import = ledger(row);
        assert_eq!((import.booked_through, import.items.len()), (run, items), "{row}");
    }
}

#[test]
fn of_two_copies_of_an_einvoice_the_earlier_due_date_counts() {
    let due = |date| {
        text("einvoices/ubl.xml").replace("</Invoice>", &format!("<DueDate>{date}</DueDate></Invoice>"))
    };
    let sources =
        ["2026-12-20", "2026-12-15"].map(|date| Source::new(format!("{date}.xml"), due(date).into()));
    assert_eq!(import(&sources, FIRM, &settings()).items[0].invoice.due, "2026-12-15");
}

#[test]
fn an_einvoice_that_a_later_one_names_is_left_out() {
    let earlier = text("einvoices/ubl.xml");
    let names = "<BillingReference><InvoiceDocumentReference><ID>P-2026-118</ID></InvoiceDocumentReference></BillingReference>";
    let later =
        earlier.replace("P-2026-118", "P-2026-119").replace("</Invoice>", &format!("{names}</Invoice>"));
    let sources = [Source::new("later.xml", later.into()), Source::new("earlier.xml", earlier.into())];
    for sources in [&sources[..], &sources[..1]] {
        let import = import(sources, FIRM, &settings());
        assert!(import.items.is_empty());
        assert_eq!(import.evidence[0].numbers, ["P2026-118"]);
    }
}

#[test]
fn files_beyond_the_room_are_read_from_the_disk_and_must_not_change() {
    let folder = tempfile::tempdir().unwrap();
    let list = |number| format!("side,counterparty,number,amount\npayable,DE811111113,{number},9.00\n");
    (1..=3).for_each(|it| std::fs::write(folder.path().join(format!("{it}.csv")), list(it)).unwrap());
    let sources = Source::gather_within(folder.path(), &mut list(1).len()).unwrap();
    assert_eq!(Vec::from_iter(sources.iter().map(|it| it.bytes.is_empty())), [false, true, true]);
    assert_eq!(sources[2].hash(), Source::new("", list(3).into()).hash());
    let firm = Firm { id: "DE800000009", currency: "EUR", is_outsider: &|_| false };
    assert_eq!(import(&sources, firm, &Settings::default()).items.len(), 3);
    std::fs::write(folder.path().join("3.csv"), list(4)).unwrap();
    assert_eq!(
        import(&sources, firm, &Settings::default()).findings[0].problem,
        gridlock_bookkeeping::Problem::Changed
    );
}
