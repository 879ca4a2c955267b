//! A firm's exports, the e-invoices and PDFs that other firms write to it, and an operator's list of firms.

use std::io::{Cursor, Write};
use std::time::{Duration, Instant};

use gridlock_book::{Book, Line, Padding, normalise_firm_id, normalise_number};
use gridlock_bookkeeping::{
    Firm, Heading, Item, Proposal, Rows, Settings, Source, Statement, import, read_contacts,
};
use zip::{CompressionMethod, ZipWriter, write::SimpleFileOptions};

use self::writers::{factur_x, pdf, workbook_of};
use crate::{Target, records, run_within};

#[path = "../../../crates/bookkeeping/tests/writers/mod.rs"]
mod writers;

macro_rules! fixtures {
    ($($name:literal),*) => {
        vec![$(include_bytes!(concat!("../../../crates/bookkeeping/tests/fixtures/", $name)).to_vec()),*]
    };
}

/// The most that reading a file may take, with libFuzzer's counters. An input that never ends is left to its `-timeout`.
const TIME: Duration = Duration::from_secs(5);
const TIME_A_BYTE: Duration = Duration::from_micros(20);

const SETTINGS: &str = r#"{"contacts": {"Miller": "DE811111111", "Other": null}, "encoding": "windows-1250",
    "mappings": [{"columns": {"name": "Name", "number": "Beleg", "amount": "Offen"}}], "meanings": []}"#;

/// A file, and optionally the firm's settings.
pub const TABLE: Target = Target {
    name: "table",
    seeds: || {
        let files = fixtures![
            "offene-posten.csv",
            "quickbooks-ap-aging.csv",
            "quickbooks-open-invoices.csv",
            "xero-aged-payables.csv",
            "xero-invoices.csv"
        ];
        let ours = b"side,counterparty,number,amount\npayable,DE811111111,INV-42,1250.00\n";
        let contacts = b"Name,VAT ID\nMiller,DE811111111\n";
        let converted = "Baker e.K., 60311 Frankfurt\nNum,Vendor,Currency,Exchange rate,Open balance,Foreign open balance,Centre\n\
            N° 1,Miller,EUR,0.85,850.00,1000.00,Shop\n1.0,Miller,EUR,0.85,850.00,1000.00,Van\nTotal (GBP),,,,£1700.00,,\n";
        let files = files.into_iter().chain([ours.to_vec(), contacts.to_vec(), converted.into()]);
        files.map(|file| records::join([(0, file), (0, SETTINGS.into())])).collect()
    },
    // This bound is the tighter one below 36 kB, where the search spends most of its time.
    run: |input| run_within((4, 1000), read_table, input),
    memory: (32, 200),
};

fn read_table(input: &[u8]) {
    let mut records = records::split(input);
    let (side, file) = records.next().unwrap_or_default();
    let settings = records.next().and_then(|(_, json)| serde_json::from_slice(json).ok());
    let side = gridlock_book::Side::BOTH.get(usize::from(side % 3)).copied();
    read(Source { side, ..Source::new("file", file.into()) }, &settings.unwrap_or_default());
}

pub const FIRM_LIST: Target = Target {
    name: "firm-list",
    seeds: || {
        let [a, b] = [0, 1].map(|number| gridlock_fixtures::firm(number, 0).0.key);
        vec![
            format!("id,key,max_slots\nDE 811 111 111,{a},64\nF1,{b}\n").into(),
            format!("New members;;\nVAT ID;Public key;Max Slots\n123.0;{a};2.000\n;;\n").into(),
        ]
    },
    run: |input| {
        let mut file = tempfile::NamedTempFile::new().unwrap();
        file.write_all(input).unwrap();
        _ = crate::firm_list::read_firms(file.path(), 64).inspect(crate::messages::round_trip);
    },
    memory: (1, 200),
};

pub const EINVOICE: Target = Target {
    name: "einvoice",
    seeds: || {
        let invoice = writers::UBL.split_once("?>").unwrap().1;
        let envelope = format!("<StandardBusinessDocument>{invoice}</StandardBusinessDocument>");
        let national = fixtures![
            "national/eslog.xml",
            "national/facturae.xml",
            "national/fatturapa.xml",
            "national/ksef.xml"
        ];
        [
            fixtures!["credit-note.xml", "einvoices/cii.xml", "einvoices/ubl.xml"],
            national,
            vec![envelope.into()],
        ]
        .concat()
    },
    run: read_file,
    memory: (4, 200),
};

/// A ledger's payment proposal. What is written of it has no more than it had, and can be read again.
pub const PROPOSAL: Target = Target {
    name: "proposal",
    seeds: || {
        let transfer = |payee, remittance| {
            format!(
                "<CdtTrfTxInf><Amt><InstdAmt Ccy='EUR'>12.50</InstdAmt></Amt><Cdtr><Nm>{payee}</Nm></Cdtr><RmtInf>{remittance}</RmtInf></CdtTrfTxInf>"
            )
        };
        let structured = "<Strd><RfrdDocInf><Nb>INV-42</Nb></RfrdDocInf><RfrdDocAmt><RmtdAmt>12.50</RmtdAmt></RfrdDocAmt></Strd>";
        let transfers = [
            transfer("Miller", "<Ustrd>INV-42</Ustrd>"),
            transfer("Miller", structured),
            transfer("Other", ""),
        ]
        .concat();
        let sums = "<NbOfTxs>3</NbOfTxs><CtrlSum>37.50</CtrlSum>";
        vec![format!("<Document><CstmrCdtTrfInitn><GrpHdr>{sums}</GrpHdr><PmtInf>{sums}{transfers}</PmtInf></CstmrCdtTrfInitn></Document>").into()]
    },
    run: |input| {
        let settings: Settings = serde_json::from_str(SETTINGS).unwrap();
        let firm = Firm { id: "DE800000000", currency: "EUR", is_outsider: &|_| false };
        let list = Source::new(
            "open.csv",
            "side,counterparty,number,amount\npayable,DE811111111,INV-42,12.50".into(),
        );
        let items = import(&[list], firm, &settings).items;
        let read = |bytes: &[u8]| {
            Proposal::read(
                &Source::new("run.xml", bytes.into()),
                "EUR",
                Rows {
                    listed: &[(&items[0].invoice, 250)],
                    credit: &|_, number| (number == "8").then_some(100),
                },
                &Default::default(),
                &settings,
            )
        };
        let Ok(proposal) = read(input) else { return };
        let (file, mut amounts) = proposal.rewrite(|bill| bill.cents / 2).unwrap();
        assert!(proposal.transfers.iter().zip(&amounts).all(|(it, &cents)| cents <= it.cents));
        amounts.retain(|&cents| cents > 0);
        let as_a_bank = file.iter().flat_map(|it| gridlock_bookkeeping::read_back(it).unwrap());
        assert_eq!(Vec::from_iter(as_a_bank.map(|it| it.cents)), amounts);
        let written = file.map(|it| read(it.as_bytes()).unwrap().transfers).unwrap_or_default();
        assert_eq!(Vec::from_iter(written.iter().map(|it| it.cents)), amounts);
    },
    memory: (4, 200),
};

/// A fund's file. No user is in it twice.
pub const FUND: Target = Target {
    name: "fund",
    seeds: || {
        vec!["user,total_paid_in,total_asked_for,total_posted,accept_up_to\nA,600.00,1,-2.5,900\nB,0,0,2.50,9\n".into()]
    },
    run: |input| {
        let accounts = gridlock_bookkeeping::FundAccount::read_all(input).unwrap_or_default();
        let users = std::collections::BTreeSet::from_iter(accounts.iter().map(|it| &it.user));
        assert_eq!(users.len(), accounts.len());
    },
    memory: (4, 200),
};

/// A bank's statement beside an e-invoice. It adds no invoice, and is evidence only of itself.
pub const BANK_STATEMENT: Target = Target {
    name: "bank-statement",
    seeds: || {
        let unclear = "<Document><BkToCstmrStmt><GrpHdr><MsgPgntn><PgNb>2</PgNb></MsgPgntn></GrpHdr><Stmt>\
            <StmtPgntn><PgNb>1</PgNb></StmtPgntn><Ntry><Amt Ccy='EUR'>640</Amt><CdtDbtInd>DBIT</CdtDbtInd>\
            <NtryDtls><Btch><PmtInfId>1</PmtInfId></Btch></NtryDtls></Ntry></Stmt></BkToCstmrStmt></Document>";
        let pairs =
            [fixtures!["camt.053.xml", "einvoices/ubl.xml"], vec![unclear.into(), writers::UBL.into()]];
        pairs.map(|files| records::join(files.into_iter().map(|it| (0, it)))).into()
    },
    run: |input| {
        let files = records::split(input).take(2).map(|(_, file)| Source::new("file.xml", file.into()));
        let files = Vec::from_iter(files);
        files.iter().for_each(|file| read(file.clone(), &Settings::default()));
        let firm = Firm { id: "DE800000000", currency: "EUR", is_outsider: &|_| false };
        let found = import(&files, firm, &Settings::default());
        let einvoices = found.files.iter().filter(|file| file.is_einvoice()).count();
        assert!(found.items.len() + found.contradicted.len() + found.amended.len() <= einvoices);
        assert!(found.evidence.iter().all(|it| it.file < files.len() && !found.files[it.file].is_unread()));
        let id = |it: &Item| {
            (
                it.invoice.side,
                normalise_firm_id(&it.invoice.counterparty),
                normalise_number(&it.invoice.number),
            )
        };
        for offered in found.items.iter().map(id) {
            assert!(!found.closed.contains(&offered) && found.amended.iter().all(|it| id(it) != offered));
        }
    },
    memory: (4, 200),
};

pub const PDF: Target = Target {
    name: "pdf",
    seeds: || [fixtures!["factur-x.pdf"], vec![compressed_pdf(), page_tree(), pdf_bomb()]].concat(),
    run: read_file,
    memory: (16, 200),
};

pub const WORKBOOK: Target = Target {
    name: "workbook",
    seeds: || [fixtures!["open-items.xlsx"], workbook_bombs()].concat(),
    run: read_file,
    memory: (64, 300),
};

/// The XML inside a workbook, which mutations of the compressed file hardly reach.
pub const SHEET: Target = Target {
    name: "sheet",
    seeds: || vec![records::join((0..).zip(WORKBOOK_PARTS.map(|(_, xml)| xml.into())))],
    run: |input| {
        let mut zip = ZipWriter::new(Cursor::new(Vec::new()));
        let stored = SimpleFileOptions::default().compression_method(CompressionMethod::Stored);
        for ((name, _), (_, xml)) in WORKBOOK_PARTS.iter().zip(records::split(input)) {
            zip.start_file(*name, stored).unwrap();
            zip.write_all(xml).unwrap();
        }
        read_file(&zip.finish().unwrap().into_inner());
    },
    memory: (64, 300),
};

const WORKBOOK_PARTS: [(&str, &str); 6] = [
    (
        "_rels/.rels",
        r#"<Relationships><Relationship Id="rId1" Target="xl/workbook.xml"
        Type="http://schemas.openxmlformats.org/officeDocument/2006/relationships/officeDocument"/></Relationships>"#,
    ),
    (
        "xl/workbook.xml",
        r#"<workbook><workbookPr date1904="0"/><calcPr fullCalcOnLoad="1"/><sheets><sheet name="A" sheetId="1" r:id="rId1"/></sheets></workbook>"#,
    ),
    (
        "xl/_rels/workbook.xml.rels",
        r#"<Relationships><Relationship Id="rId1" Target="worksheets/sheet1.xml"
        Type="http://schemas.openxmlformats.org/officeDocument/2006/relationships/worksheet"/></Relationships>"#,
    ),
    (
        "xl/sharedStrings.xml",
        r#"<sst count="4" uniqueCount="4"><si><t>side</t></si><si><r><t>counterparty</t></r></si>
        <si><t>number</t></si><si><t>amount</t></si></sst>"#,
    ),
    (
        "xl/styles.xml",
        r#"<styleSheet><numFmts><numFmt numFmtId="164" formatCode="yyyy-mm-dd"/></numFmts>
        <cellXfs><xf numFmtId="0"/><xf numFmtId="164"/></cellXfs></styleSheet>"#,
    ),
    (
        "xl/worksheets/sheet1.xml",
        r#"<worksheet><dimension ref="A1:F2"/><sheetData><row r="1"><c r="A1" t="s"><v>0</v></c>
        <c t="s"><v>1</v></c><c t="s"><v>2</v></c><c t="s"><v>3</v></c></row>
        <row r="2"><c r="A2" t="inlineStr"><is><t>payable</t></is></c><c t="str"><v>DE811111111</v></c>
        <c><v>17</v></c><c><v>12.5</v></c><c s="1"><v>46000</v></c><c t="b"><v>1</v></c></row>
        <row r="3"><c r="D3"><f t="shared" si="0" ref="D3:E3">ROUND(SUM($C$2:D2)*2/-(1+C2),2)</f><v>0</v></c>
        <c><f t="shared" si="0"/></c></row></sheetData></worksheet>"#,
    ),
];

/// One with a cross-reference stream, an object stream and a compressed attachment, as most programs write.
fn compressed_pdf() -> Vec<u8> {
    let deflate = |bytes: &[u8]| miniz_oxide::deflate::compress_to_vec_zlib(bytes, 0);
    let objects = "1 0 2 99 ".to_owned()
        + &format!("{:99}", "<</Type/Catalog/Pages 2 0 R/Names<</EmbeddedFiles<</Names[(a) 6 0 R]>>>>>>")
        + "<</Type/Pages/Count 0/Kids[]>>";
    let mut pdf = b"%PDF-1.7\n6 0 obj<</F(factur-x.xml)/EF<</F 4 0 R>>>>endobj\n".to_vec();
    let mut add = |number: u8, entries: &str, data: Vec<u8>| {
        let start = pdf.len() as u16;
        writeln!(pdf, "{number} 0 obj<<{entries}/Filter/FlateDecode/Length {}>>stream", data.len()).unwrap();
        pdf.extend(data);
        pdf.extend(b"\nendstream endobj\n");
        start
    };
    let of_objects = add(3, "/Type/ObjStm/N 2/First 9", deflate(objects.as_bytes()));
    let of_invoice = add(4, "", deflate(&fixtures!["einvoices/ubl.xml"][0]));
    let rows =
        [(0, 0, 0), (2, 3, 0), (2, 3, 1), (1, of_objects, 0), (1, of_invoice, 0), (0, 0, 0), (1, 9, 0)];
    let rows =
        rows.map(|(kind, place, index): (u8, u16, u8)| [0, kind, (place >> 8) as u8, place as u8, index]);
    let entries = "/Type/XRef/Size 7/W[1 2 1]/Root 1 0 R/DecodeParms<</Predictor 12/Columns 4>>";
    let of_table = add(5, entries, deflate(rows.as_flattened()));
    [pdf, format!("startxref\n{of_table}\n%%EOF\n").into()].concat()
}

/// Mutations do not find files that multiply their work, so the search starts from some. This has 2^48 paths.
fn page_tree() -> Vec<u8> {
    let mut objects = factur_x(writers::UBL.as_bytes());
    objects[1] = b"<</Type/Pages/Kids 5 0 R>>".into();
    objects.extend(
        (6..54).map(|next| format!("[{}]", format!("<</Type/Pages/Kids {next} 0 R>>").repeat(2)).into()),
    );
    pdf(&objects)
}

fn pdf_bomb() -> Vec<u8> {
    pdf(&factur_x(&vec![b' '; 30 << 20]))
}

fn workbook_bombs() -> Vec<Vec<u8>> {
    let string = format!("<si><t>{}</t></si>", "a".repeat(1 << 20));
    vec![
        workbook_of(1, &"<row><c t='s'><v>0</v></c></row>".repeat(250), &string, ""),
        workbook_of(250, &format!("<row>{}</row>", "<c/>".repeat(400_000)), "", ""),
    ]
}

fn read_file(bytes: &[u8]) {
    read(Source::new("file", bytes.into()), &Settings::default());
}

/// Whatever is imported must fit in a book, and must be harmless on a terminal and in a statement.
fn read(source: Source, settings: &Settings) {
    let (began, limit) = (Instant::now(), TIME + TIME_A_BYTE * source.bytes.len() as u32);
    read_contacts(&source, settings);
    let found =
        import(&[source], Firm { id: "DE800000000", currency: "EUR", is_outsider: &|_| true }, settings);
    assert!(began.elapsed() <= limit, "it took {:?}", began.elapsed());
    let texts = found.items.iter().flat_map(|item| [item.invoice.name.clone(), item.invoice.number.clone()]);
    assert!(
        texts.chain(found.findings.iter().map(|it| it.to_string())).all(|it| !it.contains(char::is_control))
    );
    let entries: Vec<_> = found.items.iter().map(|item| item.invoice.entry()).collect();
    let book = Book::lay_out(&entries, Padding::default()).unwrap();
    let slots = gridlock_book::read_book(book.shape, &book.bytes).unwrap();
    assert!(entries.iter().zip(book.slot_of).all(|(entry, slot)| slots[slot as usize] == *entry));

    let [cooperative, firm, currency, date] = ["C", "F", "EUR", "2026-01-01"].map(String::from);
    let heading =
        Heading { cooperative, firm, currency, run: 2, summed_from: Some(1), incomplete: true, date };
    let lines = found.items.into_iter().map(|item| {
        let open_cents = item.invoice.amount_cents;
        (item.invoice, Line { open_cents, setoff_cents: open_cents, told: gridlock_book::Told::Nothing })
    });
    let statement = Statement::new(heading, lines, |_, _| None).unwrap();
    statement.write_csv(Vec::new()).unwrap();
    assert!(!statement.to_html().contains("<script"));
}
