//! Files that are built to take time or memory. Without its bound, each takes gigabytes, or minutes to years.

mod writers;

use std::sync::{Mutex, MutexGuard, PoisonError};

use gridlock_bookkeeping::{Firm, MAX_FILE_BYTES, Settings, Source, import};
use peak_alloc::PeakAlloc;

use self::writers::{UBL, factur_x, pdf, stream, table_of, with_packed, workbook_of};

#[global_allocator]
static MEMORY: PeakAlloc = PeakAlloc;

const HEADER: &str = "side,counterparty,number,amount\n";

/// Memory is counted for the whole process, so each test takes this before it allocates anything.
struct Meter {
    _alone: MutexGuard<'static, ()>,
}

impl Meter {
    fn take() -> Self {
        static ONE_AT_A_TIME: Mutex<()> = Mutex::new(());
        Self { _alone: ONE_AT_A_TIME.lock().unwrap_or_else(PoisonError::into_inner) }
    }

    /// Reading the file must take at most so many MiB, and give this first finding.
    #[track_caller]
    fn check(&self, mebibytes: usize, code: &str, file: impl FnOnce() -> Vec<u8>) {
        let source = Source::new("file", file());
        let firm = Firm { id: "DE800000000", currency: "EUR", is_outsider: &|_| false };
        MEMORY.reset_peak_usage();
        let before = MEMORY.current_usage();
        let import = import(&[source], firm, &Settings::default());
        let taken = MEMORY.peak_usage().saturating_sub(before) >> 20;
        assert!(taken <= mebibytes, "it took {taken} MiB");
        assert_eq!(import.findings[0].problem.code(), code);
    }
}

/// The only finding of an e-invoice that is read.
const READ: &str = "payments_unknown";

#[test]
fn a_pdfs_pages_and_tables_are_not_walked() {
    let meter = Meter::take();
    for leaves in ["[]", "[<</Type/Page>>]"] {
        meter.check(8, READ, || {
            let mut objects = factur_x(UBL.as_bytes());
            objects[1] = b"<</Type/Pages/Kids 5 0 R>>".into();
            let level = |next| format!("[{}]", format!("<</Type/Pages/Kids {next} 0 R>>").repeat(2)).into();
            objects.extend((6..54).map(level).chain([leaves.into()]));
            pdf(&objects)
        });
    }
    meter.check(8, "unsupported_file", || {
        let table = stream("/Type/XRef/W[0 1 0]/Size 30000000/Root 1 0 R", &vec![0; 30_000_000]);
        [b"%PDF-1.7\n1 0 obj", &table[..], b"\nendobj\nstartxref\n9\n%%EOF\n"].concat()
    });
    // The length of each stream of objects is in the next.
    meter.check(32, "unsupported_file", || {
        let link =
            |i| format!("<</Type/ObjStm/N 1/First 8/Length {} 0 R>>stream\n{i} 0 9\nendstream", i + 1).into();
        pdf(&Vec::from_iter((50_000..70_000).map(link)))
    });
}

#[test]
fn a_pdf_unpacks_only_so_far() {
    let meter = Meter::take();
    let spaces = || vec![b' '; 100 << 20];
    meter.check(32, "too_big", || pdf(&factur_x(&spaces())));
    meter.check(32, "too_big", || pdf(&[stream("/Type/ObjStm/N 1/First 4", &spaces())]));
    // Objects inside each other, and many that begin at one place.
    meter.check(8, "too_big", || pdf(&[["1 0 obj(".repeat(50_000), ")".repeat(50_000)].concat().into()]));
    meter.check(32, "too_big", || {
        let content = format!("{}({})", "1 0 ".repeat(100_000), "a".repeat(500_000));
        pdf(&[stream("/Type/ObjStm/N 100000/First 400000", content.as_bytes())])
    });
}

#[test]
fn an_attachment_is_found_in_any_layout_unless_there_are_two() {
    let meter = Meter::take();
    meter.check(8, READ, || {
        let content = b"7 0 8 30 <</UF 8 0 R/EF<</UF 2 0 R>>>> (factur-x.xml)";
        let catalogue = b"<</Type/Catalog/AF[7 0 R]>>".into();
        let objects = [stream("/Type/ObjStm/N 2/First 9", content), stream("", UBL.as_bytes()), catalogue];
        with_packed(pdf(&objects), &[7, 8], 3)
    });
    for (amount, code) in [("647.9", READ), ("9999", "unsupported_file")] {
        let update = stream("", UBL.replace("647.9", amount).as_bytes());
        meter.check(8, code, || [pdf(&factur_x(UBL.as_bytes())), b"\n4 0 obj".into(), update].concat());
    }
}

#[test]
fn a_pdfs_tables_and_attachments_are_not_followed_in_circles() {
    let meter = Meter::take();
    meter.check(8, "too_big", || {
        let file = pdf(&factur_x(UBL.as_bytes()));
        let at = file.len() + 1;
        [file, format!("\nxref\ntrailer<</Root 1 0 R/Prev {at}>>\nstartxref\n{at}\n%%EOF").into()].concat()
    });
    meter.check(8, "too_big", || {
        let mut objects = factur_x(UBL.as_bytes());
        objects[0] = b"<</Names<</EmbeddedFiles 2 0 R>>>>".into();
        objects[1] = b"<</Kids[2 0 R 2 0 R]/Names[(a) 3 0 R]>>".into();
        pdf(&objects)
    });
}

/// Empty blocks unpack to nothing, and yet each takes as long as a thousand bytes.
#[test]
fn a_pdfs_stream_is_not_unpacked_again_and_again() {
    let meter = Meter::take();
    for (times, code) in [(2, READ), (100, "too_big")] {
        meter.check(8, code, || {
            let four_empty_blocks = [2, 8, 32, 128, 0];
            let data = [&[120, 156][..], &four_empty_blocks.repeat(2000), &[3, 0, 0, 0, 0, 1]].concat();
            let head = format!("<</Size 0/W[1 1 1]/Filter/FlateDecode/Length {}>>stream\n", data.len());
            let mut file = pdf(&factur_x(UBL.as_bytes()));
            let (mut previous, table) = (table_of(&file), file.len() + 1);
            file.extend([b"\n9 0 obj", head.as_bytes(), &data, b"\nendstream\nendobj"].concat());
            for _ in 0..times {
                let trailer = format!("trailer<</Root 1 0 R/XRefStm {table}/Prev {previous}>>");
                previous = (file.len() + 1).to_string();
                file.extend(format!("\nxref\n{trailer}\nstartxref\n{previous}\n%%EOF").bytes());
            }
            file
        });
    }
}

#[test]
fn a_workbook_unpacks_and_is_copied_only_so_far() {
    let meter = Meter::take();
    let string = |length| format!("<si><t>{}</t></si>", "\"".repeat(length));
    let row = "<row><c t='s'><v>0</v></c></row>";
    meter.check(32, "too_big", || workbook_of(1, &row.repeat(250), &string(1_000_000), ""));
    meter.check(64, "too_big", || workbook_of(1, row, &string(100 << 20), ""));
    let cells = format!("<row>{}</row>", "<c/>".repeat(400_000));
    meter.check(32, "too_big", || workbook_of(5000, &cells, "", ""));
    // What does not compress makes room for what does.
    let padding = String::from_iter((0..20_000_u64).map(|i| format!("<!--{:x}-->", i.wrapping_pow(13))));
    let numbers = format!("<row>{}</row>", "<c><v>1</v></c>".repeat(200)).repeat(4000);
    meter.check(64, "too_big", || workbook_of(1, &numbers, &padding, ""));
    meter.check(64, "too_big", || workbook_of(1, row, &(padding + &"<si/>".repeat(2_500_000)), ""));
    meter.check(32, "unsupported_file", || workbook_of(256, &cells, "", ""));
    meter.check(32, "too_big", || {
        let font = format!("<fonts><font><name val='{}'/></font></fonts>", "a".repeat(500_000));
        workbook_of(1, row, "", &format!("{font}<cellXfs>{}</cellXfs>", "<xf fontId='0'/>".repeat(5000)))
    });
}

#[test]
fn an_einvoices_work_does_not_grow_with_its_square() {
    let meter = Meter::take();
    let with = |old: &str, more: String| UBL.replacen(old, &format!("{old}{more}"), 1).into_bytes();
    let root = "<!-- Only the terms that are read, and a few that could be mistaken for them. -->";
    meter.check(32, "bad_xml", || with(root, "<a/>".repeat(4_000_000)));
    meter.check(64, READ, || with("<cac:PartyTaxScheme>", "<cbc:CompanyID/>".repeat(200_000)));
    meter.check(100, READ, || with(root, format!("<a>{}</a>", "aaaaaaaaaa<![CDATA[a]]>".repeat(400_000))));
    meter.check(32, "bad_xml", || {
        let attributes = String::from_iter((0..250).map(|i| format!(" n:a{i}=''")));
        let inside = format!("<a{attributes}/>").repeat(1000);
        with(root, format!("<a xmlns:n='{}'>{inside}</a>", "u".repeat(1 << 20)))
    });
}

#[test]
fn a_table_has_only_so_many_rows_and_cells_and_copies_only_short_ones() {
    let meter = Meter::take();
    meter.check(1, "too_big", || vec![b'\n'; MAX_FILE_BYTES + 1]);
    meter.check(200, "too_big", || format!("{HEADER}{}", "a\n".repeat(10_000_000)).into());
    meter.check(8, "too_big", || format!("{HEADER}a{}", ",".repeat(30_000_000)).into());
    for letter in ["a", "\u{fdfa}"] {
        meter.check(8, "unknown_contact", || {
            format!("A/P Aging\nNum,Open Balance\n{}\n{}", letter.repeat(1 << 18), "1,1\n".repeat(3000))
                .into()
        });
    }
}
