//! A proposal's transfer must be explained by the book, and a payment file must be one that a bank takes.

use gridlock_book::Invoice;
use gridlock_bookkeeping::{
    Firm, Order, Orders, Proposal, Purpose, Rows, Settings, Source, import, is_plain_transfer,
};
use serde_json::json;

const MILL: &str = "DE811111113";
const OWN: &str = "DE89370400440532013000";
const BOOK: &str = "side,counterparty,name,number,amount
payable,DE811111113,Eifel Mill GmbH,1001,10000.00
payable,DE811111113,Eifel Mill GmbH,1002,900.00
payable,DE811111113,Eifel Mill GmbH,17,50.00
receivable,DE811111113,Eifel Mill GmbH,5001,400.00";

fn transfer(payee: &str, amount: &str, rest: &str) -> String {
    format!(
        "<CdtTrfTxInf><Amt><InstdAmt Ccy='EUR'>{amount}</InstdAmt></Amt><Cdtr><Nm>{payee}</Nm></Cdtr>{rest}</CdtTrfTxInf>"
    )
}

fn text(words: &str) -> String {
    format!("<RmtInf><Ustrd>{words}</Ustrd></RmtInf>")
}

/// Each document's type, number and amount.
fn structured(documents: &[(&str, &str, &str)]) -> String {
    let one = |(kind, number, amount): &(&str, &str, &str)| {
        let name = if *kind == "CREN" { "CdtNoteAmt" } else { "RmtdAmt" };
        format!(
            "<Strd><RfrdDocInf><Tp><CdOrPrtry><Cd>{kind}</Cd></CdOrPrtry></Tp><Nb>{number}</Nb></RfrdDocInf>\
             <RfrdDocAmt><{name} Ccy='EUR'>{amount}</{name}></RfrdDocAmt></Strd>"
        )
    };
    format!("<RmtInf>{}</RmtInf>", String::from_iter(documents.iter().map(one)))
}

fn file(header: &str, transfers: &str) -> String {
    format!(
        "<Document><CstmrCdtTrfInitn><GrpHdr>{header}</GrpHdr><PmtInf>{transfers}</PmtInf></CstmrCdtTrfInitn></Document>"
    )
}

/// The mill also has the credit 1077 of 500.00.
fn read(bytes: impl Into<Vec<u8>>) -> Result<Proposal, String> {
    let contacts = json!({"contacts": {"Payhouse": null, "Eifel Mill KG": null}});
    let settings: Settings = serde_json::from_value(contacts).unwrap();
    let firm = Firm { id: "DE800000009", currency: "EUR", is_outsider: &|_| false };
    let items = import(&[Source::new("open.csv", BOOK.into())], firm, &settings).items;
    let listed =
        Vec::<(&Invoice, u64)>::from_iter(items.iter().map(|it| (&it.invoice, it.invoice.amount_cents)));
    let credit = |id: &str, number: &str| ((id, number) == (MILL, "1077")).then_some(50_000);
    let source = Source::new("proposal.xml", bytes.into());
    assert!(Proposal::is_meant(&source));
    let rows = Rows { listed: &listed, credit: &credit };
    Proposal::read(&source, "EUR", rows, &Default::default(), &settings).map_err(|it| it.to_string())
}

/// Its bills and credits with their euros, or else its purpose.
fn explained(payee: &str, amount: &str, rest: &str) -> String {
    let transfer = read(file("", &transfer(payee, amount, rest))).unwrap().transfers.remove(0);
    let each = transfer
        .bills()
        .iter()
        .chain(&transfer.credits)
        .map(|it| format!("{}={}", it.number, it.cents / 100));
    match &transfer.purpose {
        Purpose::Bills(_) => Vec::from_iter(each).join(" "),
        Purpose::Other if transfer.names_a_bill => "asked".into(),
        other => format!("{other:?}"),
    }
}

fn texts<'a>(xml: &'a str, name: &str) -> Vec<&'a str> {
    let elements = xml.split('<').filter_map(|it| it.split_once('>'));
    elements.filter(|(tag, _)| tag.split(' ').next() == Some(name)).map(|it| it.1).collect()
}

#[test]
fn each_document_that_a_transfer_names_must_be_in_the_book() {
    let mill = |amount, documents: &[_]| explained("Eifel Mill", amount, &structured(documents));
    assert_eq!(mill("900", &[("CINV", "1002", "900")]), "1002=900");
    assert_eq!(mill("900", &[("CINV", "RE 1002", "900")]), "1002=900");
    assert_eq!(mill("400", &[("CINV", "1002", "900"), ("CREN", "1077", "500")]), "1002=900 1077=500");
    for (amount, documents) in [
        ("900", &[("CINV", "5100000123", "900")][..]),
        ("300", &[("CINV", "1002-A", "300")]),
        ("500", &[("CINV", "1002", "900"), ("CREN", "5001", "400")]),
        ("300", &[("CINV", "1002", "900"), ("CREN", "1077", "600")]),
        ("950", &[("CINV", "1002", "900"), ("CINV", "18", "50")]),
    ] {
        assert_eq!(mill(amount, documents), "Unclear", "{documents:?}");
    }
    let another_in_its_text =
        structured(&[("CINV", "1002", "900")]).replace("<Strd>", "<Ustrd>1001</Ustrd><Strd>");
    assert_eq!(explained("Eifel Mill", "900", &another_in_its_text), "Unclear");
}

#[test]
fn a_shortfall_is_a_discount_only_on_one_bill() {
    let mill = |amount, words| explained("Eifel Mill", amount, &text(words));
    assert_eq!(mill("10400", "1001, 1002 less credit 1077"), "1001=10000 1002=900 1077=500");
    assert_eq!(mill("10682", "1001, 1002"), "Unclear");
    assert_eq!(mill("9800", "1001, customer 77001"), "1001=9800");
    assert_eq!(mill("9600", "1001 less our 5001"), "Unclear");
    assert_eq!(mill("9700", "1001 less credit 1077"), "Unclear");
}

#[test]
fn setoffs_come_off_a_transfers_sum() {
    let proposal =
        read(file("", &transfer("Eifel Mill", "10400", &text("1001, 1002 less credit 1077")))).unwrap();
    let (_, amounts) = proposal.rewrite(|it| if it.number == "1001" { 0 } else { it.cents }).unwrap();
    assert_eq!(amounts, [40_000]);
}

#[test]
fn a_transfer_to_a_non_member_does_not_pass_unasked_if_it_touches_the_book() {
    assert_eq!(explained("Payhouse", "50", &text("RE 17")), "Unclear");
    assert_eq!(explained("Payhouse", "50", &structured(&[("CINV", "17", "50")])), "Unclear");
    assert_eq!(explained("Payhouse", "49", &text("RE 17")), "asked");
    assert_eq!(explained("Payhouse", "49", &text("for Eifel Mill")), "asked");
    assert_eq!(explained("Payhouse", "50", "<PmtId><EndToEndId>17</EndToEndId></PmtId>"), "Other");
}

#[test]
fn an_answer_or_a_code_outranks_a_likeness_of_names() {
    assert_eq!(explained("Eifel Mill KG", "450", &text("Rent")), "Other");
    assert_eq!(explained("Eifel Mill", "450", "<Purp><Cd>SALA</Cd></Purp>"), "Other");
    assert_eq!(explained("Eifel Mill AG", "450", &text("Rent")), "Unclear");
}

#[test]
fn a_proposal_that_a_bank_would_refuse_is_refused() {
    let one = transfer("Eifel Mill", "900.00", &text("1002"));
    let refusal = |bytes: Vec<u8>| read(bytes).err().unwrap();
    assert!(read(file("<NbOfTxs>1</NbOfTxs><CtrlSum>900</CtrlSum>", &one)).is_ok());
    assert!(refusal(file("<CtrlSum>90.00</CtrlSum>", &one).into()).contains("total is 90.00"));
    assert!(refusal(file("<NbOfTxs>2</NbOfTxs>", &one).into()).contains("counts \"2\" transfers"));
    assert!(refusal(file("", &format!("<CtrlSum>1</CtrlSum>{one}")).into()).contains("total is 1.00"));
    let declared = format!("<?xml version='1.0' encoding='UTF-8'?>{}", file("<Nm>M#ller</Nm>", &one));
    let garbled = declared.bytes().map(|it| if it == b'#' { 0xfc } else { it });
    assert!(refusal(garbled.collect()).contains("not in the encoding"));
    assert_eq!(explained("Payhouse", "70", &structured(&[("CINV", "88", "60")])), "Unclear");
}

#[test]
fn remittances_fall_with_their_transfer_whatever_names_their_bills() {
    let documents = structured(&[("CINV", "1001", "10000"), ("CINV", "1002", "900")]);
    let by_reference = documents.replace("RfrdDocInf>", "CdtrRefInf>").replace("Nb>", "Ref>");
    let due = documents.replace("RmtdAmt", "DuePyblAmt");
    for (remittances, name) in [(by_reference, "RmtdAmt"), (due, "DuePyblAmt")] {
        let proposal = read(file("", &transfer("Eifel Mill", "10900", &remittances))).unwrap();
        let written = proposal.rewrite(|it| if it.number == "1001" { 70_000 } else { 0 }).unwrap().0.unwrap();
        assert_eq!((texts(&written, "InstdAmt"), texts(&written, name)), (vec!["700.00"], vec!["700.00"]));
    }
}

#[test]
fn a_proposal_is_known_by_its_structure() {
    let usual = file("<CtrlSum>900</CtrlSum>", &transfer("Eifel Mill", "900", &text("1002")));
    let italian = usual
        .replace("<Document>", "")
        .replace("</Document>", "")
        .replace("CstmrCdtTrfInitn", "CBIPaymentRequest");
    for xml in [usual.replace("CstmrCdtTrfInitn", "pain.001.001.02"), italian] {
        let written = read(xml).unwrap().rewrite(|_| 100).unwrap().0.unwrap();
        assert_eq!([texts(&written, "CtrlSum"), texts(&written, "InstdAmt")], [["1.00"], ["1.00"]]);
    }
    let invoice = "<Invoice><Note>&lt;CstmrCdtTrfInitn></Note></Invoice>";
    assert!(!Proposal::is_meant(&Source::new("invoice.xml", invoice.into())));
}

fn own_file(name: &str, account: &str, reference: &str) -> String {
    let [counterparty, name, number, account, reference] =
        [MILL, name, "41", account, reference].map(String::from);
    let orders = vec![Order { counterparty, name, number, cents: 100, account, reference }];
    let date = "2027-01-10".parse().unwrap();
    Orders { run: 1, message_id: "GL1".into(), date, currency: "EUR".into(), orders }
        .to_pain("Bäckerei", OWN)
        .unwrap()
}

#[test]
fn our_own_file_has_only_the_letters_that_every_bank_takes() {
    let written = own_file("Müller & Σία <Łódź>", OWN, "Nr_7");
    assert_eq!(texts(&written, "Nm"), ["Backerei", "Backerei", "Muller + Sia  Lodz"]);
    assert_eq!(texts(&written, "Ustrd"), ["Nr 7 41"]);
}

#[test]
fn a_structured_reference_goes_into_its_own_field() {
    for (account, given, sent) in [
        (OWN, "RF18 5390 0754 7034", Some("RF18539007547034")),
        ("BE68539007547034", "+++090/9337/55493+++", Some("090933755493")),
        ("BE68539007547034", "+++090/9337/55494+++", None),
        ("FI2112345600000785", "1232", Some("1232")),
        ("FI2112345600000785", "1233", None),
        ("SI56263300012039086", "SI00 2027-41", Some("SI002027-41")),
        (OWN, "090933755493", None),
    ] {
        let written = own_file("Mill", account, given);
        assert_eq!(texts(&written, "Ref"), Vec::from_iter(sent), "{given}");
        assert_eq!(texts(&written, "Ustrd").len(), usize::from(sent.is_none()));
    }
}

#[test]
fn a_transfer_that_needs_addresses_is_not_plain() {
    let (swiss, qr) = ("CH9300762011623852957", "CH4431999123000889012");
    assert!(is_plain_transfer(OWN, "NO9386011117947", ""));
    assert!(!is_plain_transfer(OWN, "TR330006100519786457841326", ""));
    assert!(!is_plain_transfer(OWN, swiss, "") && !is_plain_transfer(swiss, OWN, ""));
    assert!(
        is_plain_transfer(swiss, qr, "21 00000 00003 13947 14300 09017")
            && !is_plain_transfer(swiss, qr, "41")
    );
}
