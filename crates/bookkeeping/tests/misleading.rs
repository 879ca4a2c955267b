//! Files that could be read with a wrong side, amount, currency, number or date. Each is read rightly or not at all.

mod writers;

use gridlock_book::Side::{self, Payable, Receivable};
use gridlock_bookkeeping::{DateOrder, Field, Firm, Mapping, Settings, Severity, Source, import};

use self::writers::{UBL, factur_x, pdf, stream, table_of, updated, workbook};

const FIRM: Firm = Firm { id: "DE800000000", currency: "EUR", is_outsider: &|_| false };

fn settings() -> Settings {
    let mut settings = Settings::default();
    settings.set_contact("Mill", Some("DE1")).unwrap();
    for amount in ["Open", "Open (HUF)"] {
        let columns = [(Field::Name, "Firm"), (Field::Number, "Ref"), (Field::Amount, amount)];
        let columns = columns.map(|(field, header)| (field, header.to_owned())).into();
        settings.add_mapping(Mapping { columns, ..Mapping::default() }).unwrap();
    }
    settings
}

/// The invoices, and then the codes of all findings but the notes.
fn read_with(settings: &Settings, side: Option<Side>, file: impl Into<Vec<u8>>) -> String {
    let import = import(&[Source { side, ..Source::new("file", file.into()) }], FIRM, settings);
    let invoices = import.items.iter().map(|item| &item.invoice);
    let invoices = invoices.map(|it| format!("{:?} {} {} {}", it.side, it.number, it.amount_cents, it.due));
    let problems = import.findings.iter().map(|it| &it.problem).filter(|it| it.severity() != Severity::Note);
    let all = invoices.map(|it| it.trim().to_owned()).chain(problems.map(|it| it.code().to_owned()));
    Vec::from_iter(all).join(", ")
}

fn read(file: impl Into<Vec<u8>>) -> String {
    read_with(&settings(), Some(Payable), file)
}

fn einvoice(old: &str, new: &str) -> String {
    assert!(UBL.contains(old), "{old}");
    read(UBL.replace(old, new))
}

#[test]
fn columns_that_were_chosen_for_another_file_do_not_capture_our_own_format() {
    let mut settings = settings();
    let columns = [(Field::Name, "Name"), (Field::Number, "Number"), (Field::Amount, "Amount")];
    let columns = columns.map(|(field, header)| (field, header.to_owned())).into();
    settings.add_mapping(Mapping { columns, ..Mapping::default() }).unwrap();
    let file = "side,counterparty,number,amount,name,issued,due\npayable,DE1,1,1.00,Mill,,2027-02-01";
    assert_eq!(read_with(&settings, None, file), "Payable 1 100 2027-02-01");
}

#[test]
fn columns_that_were_chosen_for_another_file_hide_no_open_amount_and_no_due_date() {
    let choose = |settings: &mut Settings, amount: &str, header: &str| {
        let columns = [(Field::Name, "Name"), (Field::Number, "Number"), (Field::Amount, amount)];
        let columns = columns.map(|(field, header)| (field, header.to_owned())).into();
        let header = header.split_terminator(',').map(str::to_owned).collect();
        settings.add_mapping(Mapping { columns, header, ..Mapping::default() }).unwrap();
    };
    let bills = |it: &Settings| read_with(it, Some(Payable), "Name,Number,Amount,Open\nMill,1,9.00,1.00");
    let mut general = settings();
    choose(&mut general, "Open", "");
    choose(&mut general, "Amount", "");
    assert_eq!(bills(&general), "unknown_columns");
    let file = "side,counterparty,number,amount,currency,name,due\npayable,DE1,1,1.00,EUR,Mill,2027-02-01";
    assert_eq!(read_with(&general, None, file), "Payable 1 100 2027-02-01");
    choose(&mut general, "Open", "Name,Number,Amount,Open");
    assert_eq!(bills(&general), "Payable 1 100");

    let mut for_sales = settings();
    choose(&mut for_sales, "Amount", "Name,Number,Amount");
    assert_eq!(bills(&for_sales), "unknown_columns");
}

#[test]
fn a_row_that_a_filter_hides_is_not_sent() {
    let row = |hidden, cells: &[&str]| {
        let cells =
            String::from_iter(cells.iter().map(|it| format!("<c t='inlineStr'><is><t>{it}</t></is></c>")));
        format!("<row hidden='{hidden}'>{cells}</row>")
    };
    let read_with_row = |hidden| {
        let rows = row(0, &["Firm", "Ref", "Open"]) + &row(1, &[]) + &row(hidden, &["Mill", "1", "1.00"]);
        read(writers::workbook_of(1, &rows, "", ""))
    };
    assert_eq!([0, 1].map(read_with_row), ["Payable 1 100", "unsupported_file"]);
}

#[test]
fn a_hidden_row_without_cells_hides_nothing_after_it() {
    let row =
        |cells: [&str; 3]| cells.map(|it| format!("<c t='inlineStr'><is><t>{it}</t></is></c>")).concat();
    for hidden in ["<row hidden='1'/>", "<row hidden='1'><c/></row>"] {
        // As Excel writes a drop-down list, after the rows.
        let list = "</sheetData><extLst><xm:f>Lists!A1</xm:f></extLst><sheetData>";
        let rows = format!(
            "<row>{}</row><row>{}</row>{hidden}{list}",
            row(["Firm", "Ref", "Open"]),
            row(["Mill", "1", "1.00"])
        );
        assert_eq!(read(writers::workbook_of(1, &rows, "", "")), "Payable 1 100");
    }
}

#[test]
fn a_hidden_row_counts_only_in_a_sheet_that_is_read() {
    let sheet = |hidden, number| {
        let cell = |it| format!("<c t='inlineStr'><is><t>{it}</t></is></c>");
        let [header, row] =
            [["Firm", "Ref", "Open"], ["Mill", number, "1.00"]].map(|it| it.map(cell).concat());
        format!(
            "<worksheet><sheetData><row>{header}</row><row hidden='{hidden}'>{row}</row></sheetData></worksheet>"
        )
    };
    let link =
        |id, kind, to| format!("<Relationship Id='{id}' Type='a/relationships/{kind}' Target='{to}'/>");
    let links = |all: String| format!("<Relationships>{all}</Relationships>");
    let read_with_second = |state| {
        let sheets = format!("<sheet name='a' r:id='a'/><sheet name='b' r:id='b' state='{state}'/>");
        read(writers::archive([
            ("_rels/.rels", links(link("r", "officeDocument", "xl/workbook.xml"))),
            ("xl/workbook.xml", format!("<workbook><sheets>{sheets}</sheets></workbook>")),
            (
                "xl/_rels/workbook.xml.rels",
                links(link("a", "worksheet", "a.xml") + &link("b", "worksheet", "b.xml")),
            ),
            ("xl/a.xml", sheet(0, "1")),
            ("xl/b.xml", sheet(1, "2")),
        ]))
    };
    assert_eq!(["hidden", "visible"].map(read_with_second), ["Payable 1 100", "unsupported_file"]);
}

#[test]
fn no_choice_of_columns_is_passed_over_without_a_word() {
    let bills = |choices: [(&str, &str); 2], file: &str| {
        let mut settings = settings();
        for (amount, header) in choices {
            let columns = [(Field::Name, "Name"), (Field::Number, "Number"), (Field::Amount, amount)];
            let columns = columns.map(|(field, header)| (field, header.to_owned())).into();
            let header = header.split_terminator(',').map(str::to_owned).collect();
            settings.add_mapping(Mapping { columns, header, ..Mapping::default() }).unwrap();
        }
        read_with(&settings, Some(Payable), file)
    };
    let header = "Name,Number,Amount,Open";
    let corrected = bills([("Amount", header), ("Open", "")], &format!("{header}\nMill,1,9.00,1.00"));
    let widened = bills([("Amount", ""), ("Open", header)], &format!("{header},Memo\nMill,1,9.00,1.00,"));
    assert_eq!([corrected, widened], ["unknown_columns"; 2]);
}

#[test]
fn a_payment_or_a_credit_under_an_invoices_number_counts_with_either_sign() {
    for row in ["Payment,-1.00", "Payment,1.00", "Credit Note,1.00"] {
        let read = read(format!("Firm,Ref,Type,Open\nMill,1,Bill,1.00\nMill,1,{row}"));
        assert!(read.starts_with("contradicted"), "{row}: {read}");
    }
}

#[test]
fn a_paid_row_counts_under_another_id_of_the_same_name() {
    let rows = |rows: &[&str]| {
        let file = |rows| Source::new("file", format!("side,counterparty,name,number,amount\n{rows}").into());
        import(&Vec::from_iter(rows.iter().map(file)), FIRM, &settings())
    };
    let open = "payable,DE1,Mill,41,1.00";
    let listed = rows(&[open]).items.remove(0).invoice;
    for (name, is_paid) in [("Mill", true), ("Kiosk", false), ("", false)] {
        let paid = format!("payable,AT2,{name},41,0.00");
        assert_eq!(rows(&[open, &paid]).items.is_empty(), is_paid, "{name}");
        let mut added = rows(&[&paid]);
        added.check_against([&listed]);
        assert_eq!(added.closed.contains(&(Payable, "DE1".into(), "41".into())), is_paid, "{name}");
    }
}

/// Whether the Mill's bill 41 is still offered in full after these rows of another file.
fn is_offered_despite(rows: &str) -> bool {
    let file = |rows| Source::new("file", format!("side,counterparty,name,number,amount\n{rows}").into());
    let items = import(&[file("payable,DE1,Mill,41,10.00"), file(rows)], FIRM, &settings()).items;
    items.iter().any(|it| it.invoice.amount_cents == 1000)
}

#[test]
fn so_does_one_in_another_file() {
    assert!(!is_offered_despite("payable,AT2,Mill,41,0.00"));
}

#[test]
fn a_partly_paid_row_counts_under_another_id_of_the_same_name() {
    assert!(!is_offered_despite("payable,AT2,Mill,41,4.00"));
}

#[test]
fn one_name_and_number_under_two_ids_wait_until_the_firm_says_whether_they_are_one_firm() {
    let file = "side,counterparty,name,number,amount\npayable,DE1,Mill,41,10.00\npayable,AT2,Mill,41,-10.00";
    let mut settings = settings();
    assert_eq!(read_with(&settings, None, file), "unknown_contact, credit_note");
    settings.set_contact("AT2", Some("DE1")).unwrap();
    assert_eq!(read_with(&settings, None, file), "contradicted, credit_note");
    settings.set_contact("AT2", Some("AT2")).unwrap();
    assert_eq!(read_with(&settings, None, file), "Payable 41 1000, credit_note");
}

#[test]
fn one_answer_does_not_put_bills_and_invoices_on_one_side() {
    let rows = "Transaction Type,Num,Name,Open Balance\nInvoice,1,Mill,1.00\nBill,2,Mill,2.00\n";
    let read = |side, title: &str| read_with(&settings(), side, format!("{title}\n{rows}"));
    assert_eq!(read(Some(Receivable), ""), "Receivable 1 100, mixed_sides");
    assert_eq!(read(Some(Payable), ""), "Payable 2 200, mixed_sides");
    assert_eq!(read(None, "A/P Aging Detail"), "Payable 2 200, unknown_side");
}

#[test]
fn one_answer_does_not_override_a_title_a_heading_or_a_sheets_name() {
    assert_eq!(read("Aged Receivables\nFirm,Ref,Open\nMill,1,1.00"), "mixed_sides");
    let parts = "Firm,Ref,Open\nPayables,,\nMill,1,1.00\nAccounts receivable,,\nMill,2,2.00";
    assert_eq!(read(parts), "Payable 1 100, mixed_sides");
    let cells = |row: [&str; 3]| String::from_iter(row.map(|it| format!("<c t='str'><v>{it}</v></c>")));
    let rows =
        format!("<row>{}</row><row>{}</row>", cells(["Firm", "Ref", "Open"]), cells(["Mill", "1", "1"]));
    assert_eq!(
        read(writers::with_sheets(&["Payables", "Debtors"], &rows, "", "")),
        "Payable 1 100, mixed_sides"
    );
}

#[test]
fn a_side_is_not_taken_from_a_title_that_may_mean_either() {
    for title in ["Open invoices", "Customer Care Ltd"] {
        assert_eq!(
            read_with(&settings(), None, format!("{title}\nFirm,Ref,Open\nMill,1,1.00")),
            "unknown_side"
        );
    }
    assert_eq!(read("Firm,Ref,Open,Side\nMill,1,1.00,receivable"), "Receivable 1 100");
    assert_eq!(read("Firm,Ref,Open,S/H\nMill,1,1.00,S"), "unknown_meaning");
}

#[test]
fn the_order_of_day_and_month_is_proven_or_asked() {
    let file = |dates: &[&str]| {
        let rows = dates.iter().zip(1..).map(|(due, number)| format!("{number},Mill,{due},1.00\n"));
        format!("Num,Vendor,Due Date,Open Balance\n{}", String::from_iter(rows))
    };
    assert_eq!(read(file(&["04/02/2027"])), "unknown_date_order");
    let answered = Settings { date_order: Some(DateOrder::DayFirst), ..settings() };
    assert_eq!(read_with(&answered, None, file(&["04/02/2027"])), "Payable 1 100 2027-02-04");
    assert!(read_with(&answered, None, file(&["04/02/2027", "04/13/2027"])).contains("2027-04-02"));
    for year_first in ["27-02-04", "27/02/26", "27.02.15"] {
        assert_eq!(read(file(&[year_first])), "unknown_date_order");
    }
    assert_eq!(read(file(&["27/02/26", "04/03/26"])), "Payable 1 100 2026-02-27, Payable 2 100 2026-03-04");
    // A spreadsheet has turned some of these round.
    assert!(read(file(&["13/02/2027", "02/13/2027", "04/02/2027"])).ends_with("unreadable_date"));

    for date in ["2027-02-04T00:00:00", "2027-02-04Z", "20270204T0900", "04.02.2027", "4-OCT-27"] {
        let day = if date.contains("OCT") { "2027-10-04" } else { "2027-02-04" };
        assert_eq!(read(file(&[date])), format!("Payable 1 100 {day}"), "{date}");
    }
    for date in ["46057", "31/02/2027", "4/2/202", "4 marraskuuta 2027", "04022027"] {
        assert_eq!(read(file(&[date])), "unreadable_date", "{date}");
    }
}

#[test]
fn an_einvoices_due_date_is_read_or_refused() {
    let with = |more: &str| einvoice("</Invoice>", &format!("{more}</Invoice>"));
    for more in [
        "<cbc:DueDate>2027-02-01Z</cbc:DueDate>",
        "<cac:PaymentMeans><cbc:PaymentDueDate>2027-02-01+01:00</cbc:PaymentDueDate></cac:PaymentMeans>",
    ] {
        assert_eq!(with(more), "Payable P-2026-118 64790 2027-02-01");
    }
    assert_eq!(with("<cbc:DueDate>02/01/2027</cbc:DueDate>"), "unreadable_date");
}

#[test]
fn another_currency_is_seen_wherever_it_is_named() {
    for file in [
        "Firm,Ref,Open,Currency\nMill,1,100000.00,HUF",
        "Firm;Ref;Open;Währung\nMill;1;100000,00;HUF",
        "Firm,Ref,Open,Unit\nMill,1,100000.00,HUF",
        "Firm,Ref,Open (HUF)\nMill,1,100000.00",
        "All amounts in HUF\nFirm,Ref,Open\nMill,1,100000.00",
        "Firm,Ref,Open,Currency\nMill,1,$10.00,EUR",
    ] {
        assert_eq!(read(file), "other_currency", "{file}");
    }
    assert_eq!(read("Firm,Ref,Open,Currency\nMill,1,€1.00,EUR"), "Payable 1 100");
    let rows =
        ["Firm|Ref|Open", "Mill|1|=1:[$$-409]0.00", "Mill|2|=2:0.00\\ [$€-407]", "Mill|3|=3:0\\ \\F\\t"];
    assert_eq!(read(workbook(&rows)), "Payable 2 200, other_currency, other_currency");
    assert_eq!(einvoice("\"EUR\">647.9", "\"HUF\">647.9"), "other_currency");
    assert_eq!(einvoice(">EUR<", "><"), "missing_field");
}

#[test]
fn a_header_or_a_title_that_names_both_sides_names_neither() {
    let mut settings = settings();
    let columns = [(Field::Name, "Customer/Vendor"), (Field::Number, "Ref"), (Field::Amount, "Open")];
    let columns = columns.map(|(field, header)| (field, header.to_owned())).into();
    settings.add_mapping(Mapping { columns, ..Mapping::default() }).unwrap();
    for top in ["Customer/Vendor", "Aged receivables and payables\nFirm"] {
        assert_eq!(read_with(&settings, None, format!("{top},Ref,Open\nMill,1,1.00")), "unknown_side");
    }
}

#[test]
fn a_currency_is_seen_in_a_second_column_a_heading_and_a_sheets_name() {
    let files = [
        "Firm,Ref,Open,Home,Unit\nMill,1,1.00,EUR,EUR\nMill,2,2.00,EUR,USD",
        "Firm,Ref,Open,Unit\nMill,1,1.00,EUR\nMill,2,2.00,TRY",
        "Firm,Ref,Open\nEUR,,\nMill,1,1.00\nUSD,,\nMill,2,2.00",
        "Firm,Ref,Open\nCurrency: USD,,\nMill,2,2.00\nCurrency: EUR,,\nMill,1,1.00",
    ];
    assert_eq!(files.map(read), ["Payable 1 100, other_currency"; 4]);
    let cells = |row: [&str; 3]| String::from_iter(row.map(|it| format!("<c t='str'><v>{it}</v></c>")));
    let rows =
        format!("<row>{}</row><row>{}</row>", cells(["Firm", "Ref", "Open"]), cells(["Mill", "1", "1"]));
    assert_eq!(read(writers::with_sheets(&["Open USD"], &rows, "", "")), "other_currency");
}

#[test]
fn a_column_that_nobody_chose_does_not_leave_good_invoices_out() {
    let files = [
        "Firm;Ref;Open;Belegdatum\nMill;1;1,00;04.01.2027",
        "Firm;Ref;Open;Währung\nMill;1;1,00;Euro",
        "Firm;Ref;Open;Tipo\nMill;1;1,00;FT",
    ];
    assert_eq!(files.map(read), ["Payable 1 100"; 3]);
    assert_eq!(read("Firm,Ref,Open,Debit/Credit\nMill,1,1.00,Credit"), "unknown_meaning");
}

#[test]
fn what_a_cells_format_adds_to_its_number_is_not_passed_over() {
    let read = |row: &str| read(workbook(&["Firm|Ref|Open", &format!("Mill|{row}")]));
    let amounts = [r#"1|=5:0.00" Dr""#, "1|=5:0.00 [$lei-418]", "1|=5:[$₺-41F]0.00", "1|=5:\\-0.00"];
    assert_eq!(amounts.map(read), ["unknown_meaning", "bad_amount", "bad_amount", "bad_amount"]);
    let numbers = [r#"=42:"RE"0000|=5"#, r"=20260905:0000\/0000|=5", r#"=42:"2026"0000|=5"#];
    assert_eq!(numbers.map(read), ["damaged_number"; 3]);
    let plain = [
        "=1:0000|=5:General",
        r#"=1:@|=5:_(* #,##0.00_);_(* \(#,##0.00\);_(* "-"??_);_(@_)"#,
        r"1|=5:[$-407][Blue]#\ ##0.00_ ;[Red]\-0.00",
        r#"1|=5:0.00 "Euro""#,
    ];
    assert_eq!(plain.map(read), ["Payable 1 500"; 4]);
}

#[test]
fn a_workbooks_numbers_are_not_read_as_its_texts_are() {
    let rows = ["Firm|Ref|Open", "Mill|1|=119.595", "Mill|2|1.890,40", "Mill|3|=12.5", "Mill|=2026.10|=1"];
    assert_eq!(read(workbook(&rows)), "Payable 2 189040, Payable 3 1250, bad_amount, damaged_number");
}

#[test]
fn a_comma_or_a_quotation_mark_does_not_cut_an_amount() {
    let read = |rows: &str| read(format!("Firm,Ref,Open,Note\n{rows}"));
    for row in ["Mill,1,1,250.00,", "Mill,1,12,50,", "Mill,1,1,250,", "Mill,1,1,250.00"] {
        assert_eq!(read(row), "bad_amount", "{row}");
    }
    assert_eq!(read("Mill,1,1.00,\nMill,2,3,4.00,"), "Payable 1 100, bad_row");
    assert_eq!(read("Mill,1,1.00,,\nMill,2,2.00,,"), "Payable 1 100, Payable 2 200");
    assert_eq!(read("Mill,\"1,1.00,\nMill,\"2,2.00,"), "bad_row");
}

#[test]
fn nothing_is_read_from_one_of_two_places() {
    assert_eq!(read("Firm,Ref,Open,Open\nMill,1,1.00,2.00"), "ambiguous");
    let amount = "<cbc:PayableAmount ";
    assert_eq!(einvoice(amount, &format!("<PayableAmount>9000</PayableAmount>{amount}")), "ambiguous");
}

#[test]
fn an_einvoices_values_are_read_whole() {
    for inside in ["<!---->", "<?a b?>", "<a/>"] {
        let file = UBL.replace("747.9", "1100").replace("647.9", &format!("1{inside}000.00"));
        assert_eq!(read(file), "Payable P-2026-118 100000");
        assert_eq!(einvoice("P-2026-118", &format!("4{inside}2")), "Payable 42 64790");
    }
    assert_eq!(einvoice("647.9", "1,250"), "bad_amount");
    for payee in [
        "<PartyName><Name><!---->Bank</Name></PartyName>",
        "<PartyIdentification><ID>7</ID></PartyIdentification>",
    ] {
        assert_eq!(
            einvoice("</Invoice>", &format!("<PayeeParty>{payee}</PayeeParty></Invoice>")),
            "assigned"
        );
    }
}

/// The answer would be remembered under that name, and would redirect the id.
#[test]
fn a_supplier_that_calls_itself_by_anothers_id_is_not_asked_about() {
    let file = UBL.replace("DE 855 555 555", "").replace("Brandt &amp; Sons Packaging", "DE526003832");
    assert_eq!(read(file), "missing_field");
}

#[test]
fn sums_are_told_from_invoices_and_checked() {
    let read = |rows: &str| read(format!("Ref;Firm;Open\n{rows}"));
    assert_eq!(
        read("SUMMER-12;Mill;1,00\nTotal 13;Mill;2,00\nTOTALLY;Mill;3,00\nTotal;;6,00"),
        "Payable SUMMER-12 100, Payable Total 13 200, Payable TOTALLY 300"
    );
    for label in ["Summe", "Gesamtergebnis", "Skupaj:", "Summe offene Posten"] {
        assert_eq!(read(&format!("1;Mill;5,00\n{label};;9.999,00")), "Payable 1 500, wrong_total", "{label}");
    }
    let groups = "1;Mill;1,00\nSumme;;1,00\n2;Mill;2,00\nSumme;;2,00\nGesamt;;3,00";
    assert_eq!(read(groups), "Payable 1 100, Payable 2 200");
}

#[test]
fn a_suppliers_pdf_is_never_read_as_a_table() {
    let rows = "side,counterparty,number,amount\npayable,DE1,1,1.00\n";
    assert_eq!(read(format!("{rows}\"\n%PDF-1.7")), "unsupported_file");
    assert!(import(&[Source::new("invoice.PDF", rows.into())], FIRM, &settings()).items.is_empty());
}

#[test]
fn a_pdf_is_read_as_a_viewer_shows_it_or_not_at_all() {
    let (objects, other) = (factur_x(UBL.as_bytes()), stream("", UBL.replace("647.9", "1").as_bytes()));
    let (file, empty) = (pdf(&objects), b"<</Type/Catalog/Pages 2 0 R>>");
    let mut with_two_keys = objects.clone();
    with_two_keys[2] = b"<</F(factur-x.xml)/EF<</F 4 0 R/F 5 0 R>>>>".into();
    with_two_keys.push(other.clone());
    let attached = [format!("<</Length {}>>stream\n", file.len()).as_bytes(), &file, b"\nendstream"].concat();
    let mut packed_twice = factur_x(&miniz_oxide::deflate::compress_to_vec_zlib(UBL.as_bytes(), 6));
    packed_twice[3].splice(.."<</Filter/FlateDecode".len(), *b"<</Filter[/Fl/Fl]");
    let refused = [
        pdf(&packed_twice),
        // An update takes the invoice away, or replaces it where no scan looks.
        updated(file.clone(), 1, " 0 obj", empty),
        updated(file.clone(), 4, " 0 %\nobj %\n", &other),
        updated(file.clone(), 4, "\x000\x00obj\x00", &other),
        pdf(&with_two_keys),
        // A reminder, with a copy of the invoice.
        pdf(&[empty.into(), objects[1].clone(), attached.clone()]),
    ];
    assert_eq!(refused.map(read), ["unsupported_file"; 6]);

    let bare = pdf(&[&[empty.into()], &objects[1..]].concat());
    let good = [
        updated(bare, 1, " 0 obj", &objects[0]),
        [b"junk\n", &file[..]].concat(),
        pdf(&[factur_x(UBL.replace("PO-1", "PO-2").as_bytes()), vec![attached]].concat()),
    ];
    assert_eq!(good.map(read), ["Payable P-2026-118 64790"; 3]);
}

/// The table has one row of six bytes, which a reader of three at a time leaves half unread.
#[test]
fn a_pdfs_table_hides_no_update_in_longer_rows() {
    for rows in ["/Columns 6", "/Columns 3/Colors 2", "/Columns 3/BitsPerComponent 16"] {
        let mut file = pdf(&factur_x(UBL.as_bytes()));
        let (previous, [high, low]) = (table_of(&file), u16::try_from(file.len() + 1).unwrap().to_be_bytes());
        let other = stream("", UBL.replace("647.9", "1").as_bytes());
        file.extend([b"\n4 0 %\nobj %\n", &other[..], b"\nendobj\n"].concat());
        let entries = format!("/Type/XRef/Size 99/W[1 2 0]/Index[1 1 4 1]/Root 1 0 R/Prev {previous}");
        let table =
            stream(&format!("{entries}/DecodeParms<</Predictor 12{rows}>>"), &[0, 1, 0, 9, 1, high, low]);
        let end = format!("\nendobj\nstartxref\n{}\n%%EOF", file.len());
        file.extend([b"98 0 obj", &table[..], end.as_bytes()].concat());
        assert_eq!(read(file), "unsupported_file", "{rows}");
    }
}

#[test]
fn an_invoice_is_read_beside_an_attached_one_whose_length_is_a_reference() {
    let earlier = pdf(&factur_x(UBL.replace("PO-1", "PO-2").as_bytes()));
    let attached = [b"<</Length 6 0 R>>stream\n", &earlier[..], b"\nendstream"].concat();
    let file = pdf(&[factur_x(UBL.as_bytes()), vec![attached, earlier.len().to_string().into()]].concat());
    assert_eq!(read(file), "Payable P-2026-118 64790");
}

#[test]
fn a_currency_or_a_scale_that_a_title_spells_out_is_seen() {
    for title in
        ["All amounts in forints", "Amounts in thousands", "Összegek ezresével", "千円", "EUR x 1.000"]
    {
        assert_eq!(read(format!("{title}\nFirm,Ref,Open\nMill,1,100.00")), "unknown_meaning", "{title}");
        assert_eq!(read(format!("Firm,Ref,Open\nMill,1,100.00\n{title}")), "unknown_meaning", "{title}");
    }
}

#[test]
fn a_unit_is_seen_in_a_known_report_a_header_a_heading_a_column_and_a_sheets_name() {
    let report = |title| read(format!("Baker Ltd\n{title}\nNum,Vendor,Open Balance\n1,Mill,1.00"));
    for title in ["($ in thousands)", "Amounts in quetzales", "TEUR", "TRY", "Open items USD", "EUR '000"] {
        assert!(["unknown_meaning", "other_currency"].contains(&report(title).as_str()), "{title}");
    }
    for title in ["As of 5 January 2027", "All Dates", "All amounts in EUR", "Currency: EUR"] {
        assert_eq!(report(title), "Payable 1 100", "{title}");
    }
    let mut settings = settings();
    settings.set_contact("Pound Stores", Some("DE2")).unwrap();
    let columns = [(Field::Name, "Firm"), (Field::Number, "Ref"), (Field::Amount, "Open kEUR")];
    let columns = columns.map(|(field, header)| (field, header.to_owned())).into();
    settings.add_mapping(Mapping { columns, ..Mapping::default() }).unwrap();
    let read = |file: &str| read_with(&settings, Some(Payable), file);
    for file in [
        "Firm,Ref,Open kEUR\nMill,1,1.00",
        "Firm,Ref,Open\nForint accounts,,\nMill,1,1.00",
        "Firm,Ref,Open,Unit\nMill,1,1.00,TRY",
        "Firm,Ref,Open,Unit\nMill,1,1.00,forints",
    ] {
        assert_eq!(read(file), "unknown_meaning", "{file}");
    }
    assert_eq!(read("Num,Open Balance\nPound Stores,\n1,1.00"), "Payable 1 100");
    let cells = |row: [&str; 3]| String::from_iter(row.map(|it| format!("<c t='str'><v>{it}</v></c>")));
    let rows =
        format!("<row>{}</row><row>{}</row>", cells(["Firm", "Ref", "Open"]), cells(["Mill", "1", "1"]));
    let workbook = writers::with_sheets(&["Dinars"], &rows, "", "");
    assert_eq!(read_with(&settings, Some(Payable), workbook), "unknown_meaning");
}

#[test]
fn a_title_is_asked_about_once_whatever_its_date() {
    let file = |title: &str| format!("Baker\n{title}\nFirm,Ref,Open\nMill,1,1.00");
    let source =
        Source { side: Some(Payable), ..Source::new("file", file("Unsettled on 5 January 2027").into()) };
    let mut settings = settings();
    let question = import(&[source], FIRM, &settings).questions()[0].0.clone();
    assert_eq!(question.value, "Baker / Unsettled on");
    for (is_debt, expected) in [(false, "other_currency"), (true, "Payable 1 100")] {
        settings.set_meaning(question.clone(), Some(is_debt));
        assert_eq!(
            read_with(&settings, Some(Payable), file("Unsettled on Monday 15 February 2027")),
            expected
        );
    }
    for changed in
        ["Unsettled on 5 January 2027 (Tsd.)", "Unsettled on 5 January 2027 £", "Unsettled on 5.1.2027 /1000"]
    {
        assert_eq!(read_with(&settings, Some(Payable), file(changed)), "unknown_meaning", "{changed}");
    }
}

#[test]
fn no_sign_scale_or_word_of_a_title_is_taken_for_part_of_its_date() {
    let file = |title: &str| format!("{title}\nFirm,Ref,Open\nMill,1,1.00");
    for title in ["Open items ₺", "Open items ₴", "Open items /100", "Open items 1:100", "Marka 2027"] {
        assert_eq!(read(file(title)), "unknown_meaning", "{title}");
    }
    assert_eq!(read("Firm,Ref,Open\n₺,,\nMill,1,1.00"), "unknown_meaning");
    for title in ["Open items 5.1.2027 10.00", "Offene Posten per Dienstag 5. März 2027"] {
        assert_eq!(read(file(title)), "Payable 1 100", "{title}");
    }
    // An answer for one scale is none for another.
    let source = Source { side: Some(Payable), ..Source::new("file", file("Amounts x 1").into()) };
    let mut settings = settings();
    let question = import(&[source], FIRM, &settings).questions()[0].0.clone();
    settings.set_meaning(question, Some(true));
    assert_eq!(read_with(&settings, Some(Payable), file("Amounts x 100")), "unknown_meaning");
}

#[test]
fn a_unit_in_any_language_is_seen_in_a_heading() {
    for heading in ["千円", "Tugrik"] {
        assert_eq!(
            read(format!("Firm,Ref,Open\n{heading},,\nMill,1,100.00")),
            "unknown_meaning",
            "{heading}"
        );
    }
    for heading in
        ["千円", "тыс. руб.", "Ulm (tugrik)", "Tugrik", "Yen", "Tkr", "T€", "Brazilian Real", "Franc Suisse"]
    {
        assert!(!is_read_beside_a_town(heading), "{heading}");
    }
    for heading in [
        "Bad Ems",
        "Ciudad Real",
        "Christian Mark",
        "Halle (Saale)",
        "Northern region",
        "91 or more days past due",
        "Supplier 4711 mill",
    ] {
        assert!(is_read_beside_a_town(heading), "{heading}");
    }
}

fn beside_a_town(heading: &str) -> String {
    format!("Firm,Ref,Open\nKöln,,\nMill,1,1.00\n{heading},,\nMill,2,1.00")
}

/// Once the firm has answered for this layout's earlier headings.
fn is_read_beside_a_town(heading: &str) -> bool {
    let mut settings = settings();
    let source = Source { side: Some(Payable), ..Source::new("file", beside_a_town("Bonn").into()) };
    let first = import(&[source], FIRM, &settings);
    let [(question, _)] = first.questions()[..] else { panic!("{:?}", first.findings) };
    settings.set_meaning(question.clone(), Some(true));
    read_with(&settings, Some(Payable), beside_a_town(heading)).contains("Payable 2 100")
}

#[test]
fn a_title_that_is_added_to_a_known_report_is_asked_about() {
    let rows = "Transaction Type,Num,Name,Open Balance\nBill,2,Mill,2.00\n";
    for name in ["Corner Bakery", "Baker Ltd"] {
        assert_eq!(read(format!("{name}\nA/P Aging Detail\n{rows}")), "Payable 2 200");
        assert_eq!(read(format!("{name}\nA/P Aging Detail\nTugrik\n{rows}")), "unknown_meaning");
    }
}

#[test]
fn a_unit_is_told_from_a_town() {
    assert!(!is_read_beside_a_town("Pula") && !is_read_beside_a_town("Córdoba"));
}

#[test]
fn a_unit_in_an_unlisted_language_is_told_from_a_town() {
    // Swahili for "thousands".
    assert_eq!(read(beside_a_town("Maelfu")), "unknown_meaning, unknown_meaning");
}

#[test]
fn a_credit_note_with_an_unknown_party_is_an_error_and_still_cancels_what_it_names() {
    let names = "<cac:BillingReference><cac:InvoiceDocumentReference><cbc:ID>P-2026-118</cbc:ID>\
        </cac:InvoiceDocumentReference></cac:BillingReference><cac:OrderReference>";
    let note = UBL.replace("P-2026-118", "G-1").replace("<cac:OrderReference>", names);
    let (seller, buyer) = ("DE 855 555 555", "DE800000000");
    for (own, side) in [(buyer, Payable), (seller, Receivable)] {
        for (code, unnamed) in
            [(">381<", &[buyer][..]), (">381<", &[seller]), (">381<", &[buyer, seller]), (">384<", &[buyer])]
        {
            let note = unnamed.iter().fold(note.replace(">380<", code), |note, id| note.replace(id, ""));
            let note = note.replace("215/5700/0001", "");
            let files = [Source::new("invoice", UBL.into()), Source::new("note", note.into())];
            let import = import(&files, Firm { id: own, ..FIRM }, &Settings::default());
            assert!(import.items.is_empty(), "{own} sends it without {unnamed:?}");
            assert!(import.findings.iter().any(|it| it.problem.severity() == Severity::Error));
            assert_eq!(Vec::from_iter(import.evidence.iter().map(|it| it.side)), [side]);
        }
    }
}

/// A credit note for the invoice in [`UBL`].
fn credit_note() -> String {
    let names = "<cac:BillingReference><cac:InvoiceDocumentReference><cbc:ID>P-2026-118</cbc:ID>\
        </cac:InvoiceDocumentReference></cac:BillingReference><cac:OrderReference>";
    UBL.replace("P-2026-118", "G-1").replace("<cac:OrderReference>", names).replace(">380<", ">381<")
}

#[test]
fn a_credit_note_that_gives_a_party_by_its_tax_number_is_not_passed_over() {
    let parties = ["DE 855 555 555", "DE800000000"];
    for (own, numbered) in parties.into_iter().flat_map(|own| parties.map(|numbered| (own, numbered))) {
        let note = credit_note().replace(numbered, "215/5700/0002");
        let files = [Source::new("note", note.into()), Source::new("invoice", UBL.into())];
        let read = |files| import(files, Firm { id: own, ..FIRM }, &Settings::default());
        assert!(read(&files).items.is_empty(), "{own} sends it without {numbered}");
        assert_eq!(read(&files[..1]).count(Severity::Error), 1, "{own} is not asked for {numbered}");
    }
}

#[test]
fn a_credit_note_that_gives_only_a_name_counts_for_each_firm_of_that_name() {
    let seller = "DE 855 555 555";
    let (note, namesake) = (credit_note().replace(seller, ""), UBL.replace(seller, "DE811111111"));
    let files =
        [("a", UBL.to_owned()), ("b", namesake), ("c", note)].map(|(name, it)| Source::new(name, it.into()));
    let import = import(&files, Firm { id: "DE800000000", ..FIRM }, &Settings::default());
    assert_eq!((import.items.len(), import.evidence.len()), (0, 2));
}

#[test]
fn two_equal_instalments_are_not_taken_for_one() {
    let file = |rows: &[&str]| {
        let rows = rows.iter().map(|due| format!("payable,DE1,7,500.00,2027-01-01,{due}\n"));
        Source::new(
            "file",
            format!("side,counterparty,number,amount,issued,due\n{}", String::from_iter(rows)).into(),
        )
    };
    let sent = |files: &[Source]| import(files, FIRM, &settings()).items.len();
    let (early, late) = ("2027-02-01", "2027-03-01");
    assert_eq!(sent(&[file(&[early, late])]), 0);
    assert_eq!(sent(&[file(&[early]), file(&[early, late])]), 0);
    assert_eq!(sent(&[file(&[early, early]), file(&[late])]), 1);
}

#[test]
fn an_answer_about_signs_holds_only_for_the_layout_that_it_was_given_for() {
    let add = |settings: &mut Settings, number: &str| {
        let columns = [(Field::Name, "Firm"), (Field::Number, number), (Field::Amount, "Amount")];
        let columns = columns.map(|(field, header)| (field, header.to_owned())).into();
        settings.add_mapping(Mapping { columns, ..Mapping::default() }).unwrap();
    };
    let answer = |settings: &mut Settings, file: &str, is_debt| {
        let source = Source { side: Some(Payable), ..Source::new("file", file.into()) };
        let question = import(&[source], FIRM, settings).questions()[0].0.clone();
        settings.set_meaning(question, Some(is_debt));
    };
    let (negative, positive) =
        ("Firm,Ref,Amount\nMill,1,-5.00", "Firm,Doc,Amount\nMill,1,5.00\nMill,2,-0.70");
    let mut settings = settings();
    add(&mut settings, "Ref");
    answer(&mut settings, negative, true);
    let ours = "side,counterparty,number,amount\npayable,DE1,1,5.00\npayable,DE1,2,-0.70";
    assert_eq!(read_with(&settings, None, ours), "Payable 1 500, credit_note");

    add(&mut settings, "Doc");
    assert_eq!(read_with(&settings, Some(Payable), "Firm,Ref,Amount\nMill,2,0.70"), "unknown_meaning");
    answer(&mut settings, positive, false);
    answer(&mut settings, negative, true);
    assert_eq!(read_with(&settings, Some(Payable), positive), "Payable 1 500, credit_note");
    assert_eq!(read_with(&settings, Some(Payable), negative), "Payable 1 500");
}

#[test]
fn a_refund_does_not_become_a_debt_because_one_more_column_is_named() {
    let columns = [(Field::Name, "Firm"), (Field::Number, "Ref"), (Field::Amount, "Amount")];
    let columns = [&columns[..], &[(Field::Due, "Due"), (Field::Issued, "Issued")]].concat();
    let name = |settings: &mut Settings, count| {
        let columns = columns[..count].iter().map(|&(field, header)| (field, header.to_owned())).collect();
        settings.add_mapping(Mapping { columns, ..Mapping::default() }).unwrap();
    };
    let file = |amount| format!("Firm,Ref,Amount,Due,Issued\nMill,1,{amount},2027-02-01,2027-01-01");
    let mut settings = settings();
    name(&mut settings, 3);
    name(&mut settings, 4);
    let bills = Source { side: Some(Payable), ..Source::new("file", file("-5.00").into()) };
    let question = import(&[bills], FIRM, &settings).questions()[0].0.clone();
    settings.set_meaning(question, Some(true));
    name(&mut settings, 5);
    assert_eq!(read_with(&settings, Some(Payable), file("0.70")), "unknown_meaning");
}

#[test]
fn everyday_titles_and_headings_need_no_question() {
    let rows = "Transaction Type,Num,Name,Open Balance\nBill,2,Mill,2.00\n";
    for titles in ["Vendor Balance Detail\nAll Transactions", "A/P Aging Detail\nAccrual Basis"] {
        assert_eq!(read(format!("Corner Bakery\n{titles}\n{rows}")), "Payable 2 200", "{titles}");
    }
    for heading in ["Trade creditors", "Fournisseurs", "noch nicht fällig", "davon überfällig", "(blank)"]
    {
        assert_eq!(read(format!("Firm,Ref,Open\n{heading},,\nMill,1,1.00")), "Payable 1 100", "{heading}");
    }
}

/// Two bills, of which the second has these attributes in its row and its cells.
fn two_bills(header: &str, first: &str, [of_row, of_cells]: [&str; 2], after: &str) -> String {
    let row = |cells: [&str; 4], with: &str| {
        cells.map(|it| format!("<c t='inlineStr' {with}><is><t>{it}</t></is></c>")).concat()
    };
    let rows = format!(
        "<row>{}</row><row>{}</row><row {of_row}>{}</row></sheetData>{after}<sheetData>",
        row(["Firm", "Ref", "Open", header], ""),
        row(["Mill", "1", "1.00", first], ""),
        row(["Mill", "2", "2.00", ""], of_cells),
    );
    let styles = "<fonts><font></font><font><strike/></font></fonts><cellXfs><xf fontId='0'/><xf fontId='1'/></cellXfs>";
    read(writers::workbook_of(1, &rows, "", styles))
}

#[test]
fn a_merged_cell_counts_for_each_of_its_rows() {
    let merged = |header, value| {
        two_bills(header, value, [""; 2], "<mergeCells><mergeCell ref='D2:D3'/></mergeCells>")
    };
    assert_eq!(merged("Status", "Paid"), "not_approved, not_approved");
    assert_eq!(merged("Currency", "USD"), "other_currency, other_currency");
    assert_eq!(merged("Due", "2027-01-20"), "Payable 1 100 2027-01-20, Payable 2 200 2027-01-20");
}

#[test]
fn a_row_that_is_struck_through_or_has_no_height_is_not_sent() {
    assert_eq!(two_bills("Note", "", ["ht='15'", "s='1'"], ""), "Payable 1 100, unknown_meaning");
    assert_eq!(two_bills("Note", "", ["ht='0'", ""], ""), "unsupported_file");
}

#[test]
fn nor_is_one_with_a_struck_run_of_text() {
    let cell = |text| format!("<c t='inlineStr'><is><t>{text}</t></is></c>");
    let [header, first, firm, amount] =
        [&["Firm", "Ref", "Open"][..], &["Mill", "1", "1.00"], &["Mill"], &["2.00"]]
            .map(|texts| String::from_iter(texts.iter().map(cell)));
    let with = |style| {
        let number = format!("<c t='inlineStr'><is><r><rPr>{style}</rPr><t>2</t></r></is></c>");
        let rows = format!("<row>{header}</row><row>{firm}{number}{amount}</row><row>{first}</row>");
        read(writers::workbook_of(1, &rows, "", ""))
    };
    assert_eq!(with("<strike/>"), "Payable 1 100, unknown_meaning");
    assert!(with("<strike val='0'/>").contains("Payable 2 200"));
}

#[test]
fn a_test_invoice_is_no_debt_and_nor_is_one_that_a_note_assigns() {
    let cii = include_str!("fixtures/einvoices/cii.xml");
    let with = |before: &str, addition: &str| {
        read_with(&settings(), None, cii.replace(before, &[addition, before].concat()))
    };
    let context = |is_a_test| {
        let indicator = format!("<TestIndicator><Indicator>{is_a_test}</Indicator></TestIndicator>");
        with(
            "<rsm:ExchangedDocument>",
            &format!("<ExchangedDocumentContext>{indicator}</ExchangedDocumentContext>"),
        )
    };
    let note = |code| {
        with(
            "</rsm:ExchangedDocument>",
            &format!("<IncludedNote><SubjectCode>{code}</SubjectCode></IncludedNote>"),
        )
    };
    assert_eq!(context(false), note("REG"));
    assert!(context(true).contains("not_an_invoice") && !context(false).contains("not_an_invoice"));
    assert!(note("ACC").contains("assigned") && !note("REG").contains("assigned"));
    assert_eq!(
        read(UBL.replace("<cac:OrderReference>", "<Note>#ACC#Sold</Note><cac:OrderReference>")),
        "assigned"
    );
}
