//! Small workbooks and PDFs, made to order.

#![allow(dead_code, reason = "each test uses some")]

use std::fmt::Display;
use std::io::{Cursor, Write};

use zip::ZipWriter;
use zip::write::SimpleFileOptions;

pub const UBL: &str = include_str!("../fixtures/einvoices/ubl.xml");

/// Cells are parted by `|`. One like `=12.5` or `=12.5:FORMAT` is a number, and `=C2-D2>0` is a formula with its stored result.
pub fn workbook(rows: &[&str]) -> Vec<u8> {
    let (mut sheet, mut formats, mut styles, mut count) =
        (String::new(), String::new(), "<xf/>".to_owned(), 0);
    for row in rows {
        sheet += "<row>";
        for cell in row.split('|') {
            sheet += &match cell.strip_prefix('=').map(|it| {
                it.split_once(':').filter(|(number, _)| !number.contains('(')).unwrap_or((it, "0.00"))
            }) {
                None => format!("<c t='inlineStr'><is><t>{cell}</t></is></c>"),
                Some((number, format)) => {
                    count += 1;
                    formats += &format!("<numFmt numFmtId='{}' formatCode='{format}'/>", 200 + count);
                    styles += &format!("<xf numFmtId='{}'/>", 200 + count);
                    match number.split_once('>') {
                        Some((formula, "")) => format!("<c s='{count}'><f>{formula}</f><v/></c>"),
                        Some((formula, result)) => {
                            format!("<c s='{count}'><f>{formula}</f><v>{result}</v></c>")
                        }
                        None => format!("<c s='{count}'><v>{number}</v></c>"),
                    }
                }
            };
        }
        sheet += "</row>";
    }
    workbook_of(1, &sheet, "", &format!("<numFmts>{formats}</numFmts><cellXfs>{styles}</cellXfs>"))
}

/// All its sheets name one part, with these rows.
pub fn workbook_of(sheets: usize, rows: &str, strings: &str, styles: &str) -> Vec<u8> {
    with_sheets(&Vec::from_iter((0..sheets).map(|i| format!("s{i}"))), rows, strings, styles)
}

/// The same with their names.
pub fn with_sheets(names: &[impl Display], rows: &str, strings: &str, styles: &str) -> Vec<u8> {
    let link = |kind, to| {
        format!(
            "<Relationships><Relationship Id='r' Type='a/relationships/{kind}' Target='{to}'/></Relationships>"
        )
    };
    let sheets = String::from_iter(names.iter().map(|name| format!("<sheet name='{name}' r:id='r'/>")));
    archive([
        ("_rels/.rels", link("officeDocument", "xl/workbook.xml")),
        ("xl/workbook.xml", format!("<workbook><sheets>{sheets}</sheets></workbook>")),
        ("xl/_rels/workbook.xml.rels", link("worksheet", "s.xml")),
        ("xl/s.xml", format!("<worksheet><sheetData>{rows}</sheetData></worksheet>")),
        ("xl/sharedStrings.xml", format!("<sst>{strings}</sst>")),
        ("xl/styles.xml", format!("<styleSheet>{styles}</styleSheet>")),
    ])
}

/// Each part with its name.
pub fn archive(parts: impl IntoIterator<Item = (&'static str, String)>) -> Vec<u8> {
    let mut zip = ZipWriter::new(Cursor::new(Vec::new()));
    for (name, xml) in parts {
        zip.start_file(name, SimpleFileOptions::DEFAULT).unwrap();
        zip.write_all(xml.as_bytes()).unwrap();
    }
    zip.finish().unwrap().into_inner()
}

/// Its objects are numbered from 1, and the first is its catalogue.
pub fn pdf(objects: &[Vec<u8>]) -> Vec<u8> {
    let (mut file, mut table) = (b"%PDF-1.7\n".to_vec(), String::new());
    for (number, object) in (1..).zip(objects) {
        table += &format!("{:010} 00000 n \n", file.len());
        file.extend([format!("{number} 0 obj\n").as_bytes(), object, b"\nendobj\n"].concat());
    }
    let (size, at) = (objects.len() + 1, file.len());
    write!(file, "xref\n0 {size}\n0000000000 65535 f \n{table}").unwrap();
    write!(file, "trailer<</Size {size}/Root 1 0 R>>\nstartxref\n{at}\n%%EOF").unwrap();
    file
}

/// The file with an update that has one object. `header` stands between its number and its content.
pub fn updated(mut file: Vec<u8>, number: usize, header: &str, object: &[u8]) -> Vec<u8> {
    let previous = table_of(&file);
    file.push(b'\n');
    let offset = file.len();
    file.extend([format!("{number}{header}").as_bytes(), object, b"\nendobj\n"].concat());
    let at = file.len();
    write!(file, "xref\n{number} 1\n{offset:010} 00000 n \n").unwrap();
    write!(file, "trailer<</Size 99/Root 1 0 R/Prev {previous}>>\nstartxref\n{at}\n%%EOF").unwrap();
    file
}

/// The file with a table in a stream, which puts these objects into its first, in this order.
pub fn with_packed(mut file: Vec<u8>, numbers: &[usize], root: usize) -> Vec<u8> {
    let (previous, at) = (table_of(&file), file.len() + 1);
    let index = String::from_iter(numbers.iter().map(|number| format!("{number} 1 ")));
    // Each row is given by how it differs from the one above.
    let rows = [vec![2, 2, 1, 0], [2, 0, 0, 1].repeat(numbers.len() - 1)].concat();
    let entries = format!("/Type/XRef/Size 99/W[1 1 1]/Index[{index}]/Root {root} 0 R/Prev {previous}");
    let table = stream(&format!("{entries}/DecodeParms<</Predictor 12/Columns 3>>"), &rows);
    file.extend([b"\n98 0 obj", &table[..], format!("\nendobj\nstartxref\n{at}\n%%EOF").as_bytes()].concat());
    file
}

/// Where the newest table is.
pub fn table_of(file: &[u8]) -> String {
    String::from_utf8_lossy(file).lines().nth_back(1).unwrap().to_owned()
}

/// A compressed stream.
pub fn stream(entries: &str, content: &[u8]) -> Vec<u8> {
    let data = miniz_oxide::deflate::compress_to_vec_zlib(content, 6);
    let head = format!("<<{entries}/Filter/FlateDecode/Length {}>>stream\n", data.len());
    [head.as_bytes(), &data, b"\nendstream"].concat()
}

/// The objects of a Factur-X file. The last is the attachment.
pub fn factur_x(xml: &[u8]) -> Vec<Vec<u8>> {
    vec![
        b"<</Type/Catalog/Pages 2 0 R/Names<</EmbeddedFiles<</Names[(factur-x.xml) 3 0 R]>>>>>>".into(),
        b"<</Type/Pages/Kids[]/Count 0>>".into(),
        b"<</Type/Filespec/F(factur-x.xml)/EF<</F 4 0 R>>>>".into(),
        stream("", xml),
    ]
}
