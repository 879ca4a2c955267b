//! The national formats of e-invoices. Each fixture is a bill of 1,220.00, with only the elements that are read.

use gridlock_book::Side;
use gridlock_bookkeeping::{EvidenceKind, Firm, Import, Settings, Source, import};

/// A fixture, with the ids of its seller and its buyer.
struct Format(&'static str, [&'static str; 2]);

const FATTURAPA: Format =
    Format(include_str!("fixtures/national/fatturapa.xml"), ["IT11111111115", "IT22222222220"]);
const KSEF: Format = Format(include_str!("fixtures/national/ksef.xml"), ["PL1111111111", "PL2222222222"]);
const FACTURAE: Format =
    Format(include_str!("fixtures/national/facturae.xml"), ["ESB11111119", "ESB22222228"]);
const ESLOG: Format = Format(include_str!("fixtures/national/eslog.xml"), ["SI11111119", "SI22222227"]);

fn imported(name: &str, file: &str, id: &str) -> Import {
    let firm = Firm { id, currency: "EUR", is_outsider: &|_| false };
    import(&[Source::new(name, file.into())], firm, &Settings::default())
}

impl Format {
    /// What its buyer makes of it after these replacements: each bill's euros, each note's, and why anything is left out.
    #[track_caller]
    fn with(&self, replacements: &[(&str, &str)]) -> String {
        let replace = |file: String, (old, new): &(&str, &str)| {
            assert!(file.contains(old), "{old}");
            file.replacen(old, new, 1)
        };
        let import = imported("bill.xml", &replacements.iter().fold(self.0.to_owned(), replace), self.1[1]);
        let collected = if import.collected.is_empty() { "" } else { " collected" };
        let bills = import
            .items
            .iter()
            .map(|it| format!("{} due {}{collected}", it.invoice.amount_cents / 100, it.invoice.due));
        let notes = import
            .evidence
            .iter()
            .filter(|it| it.kind == EvidenceKind::Note)
            .map(|it| format!("note of {:?} on {}", it.cents.map(|it| it / 100), it.numbers.join(" ")));
        let codes = import.findings.iter().map(|it| it.problem.code()).filter(|it| *it != "payments_unknown");
        Vec::from_iter(bills.chain(notes).chain(codes.map(str::to_owned))).join(", ")
    }
}

#[test]
fn both_firms_read_the_same_invoice_and_the_buyer_its_account() {
    for (Format(file, ids), number) in
        [(FATTURAPA, "41/A"), (KSEF, "41/A"), (FACTURAE, "A-41"), (ESLOG, "41/A")]
    {
        for (side, own, other) in [(Side::Receivable, ids[0], ids[1]), (Side::Payable, ids[1], ids[0])] {
            let import = imported("bill.xml", file, own);
            let [item] = &import.items[..] else { panic!("{own}: {:?}", import.findings) };
            let it = &item.invoice;
            assert_eq!(
                (it.side, &*it.counterparty, &*it.number, it.amount_cents),
                (side, other, number, 122_000)
            );
            assert_eq!([&it.issued, &it.due], ["2027-01-04", "2027-02-03"]);
            assert!(item.is_as_issued && import.files[0].is_einvoice() && !it.name.is_empty());
        }
        let payees = imported("bill.xml", file, ids[1]).payees;
        assert_eq!(payees.values().next().unwrap().accounts[0][..2], ids[0][..2]);
    }
}

#[test]
fn fatturapa_has_what_its_total_and_its_payments_both_leave() {
    let total = |euros| format!("</Numero><ImportoTotaleDocumento>{euros}.00</ImportoTotaleDocumento>");
    let no_amount = ("<ImportoPagamento>1220.00</ImportoPagamento>", "");
    let withholding =
        ("</Data>", "</Data><DatiRitenuta><ImportoRitenuta>200.00</ImportoRitenuta></DatiRitenuta>");
    assert_eq!(FATTURAPA.with(&[no_amount]), "1220 due 2027-02-03");
    assert_eq!(FATTURAPA.with(&[(">1220.00<", ">900.00<")]), "unexplained_amount");
    assert_eq!(FATTURAPA.with(&[(">I<", ">S<"), ("</Numero>", &total(1220))]), "1000 due 2027-02-03");
    for stated in [1220, 1020] {
        assert_eq!(
            FATTURAPA.with(&[withholding, no_amount, ("</Numero>", &total(stated))]),
            "1020 due 2027-02-03"
        );
    }
    assert_eq!(FATTURAPA.with(&[("MP05", "MP22")]), "settled");
}

#[test]
fn fatturapa_takes_no_tax_off_a_total_that_is_net_but_for_a_stamp() {
    let net = "</Numero><DatiBollo/><DatiRitenuta><ImportoRitenuta>200.00</ImportoRitenuta></DatiRitenuta>\
               <ImportoTotaleDocumento>1022.00</ImportoTotaleDocumento>";
    assert_eq!(FATTURAPA.with(&[("</Numero>", net), (">1220.00<", ">1022.00<")]), "1022 due 2027-02-03");
}

#[test]
fn an_instalment_by_card_beside_a_transfer_may_be_paid_already() {
    let deposit = "<DettaglioPagamento><ModalitaPagamento>MP08</ModalitaPagamento>\
                   <ImportoPagamento>220.00</ImportoPagamento></DettaglioPagamento></DatiPagamento>";
    assert_eq!(FATTURAPA.with(&[(">1220.00<", ">1000.00<"), ("</DatiPagamento>", deposit)]), "unclear_text");
    let deposit = "<Installment><InstallmentDueDate>2027-01-04</InstallmentDueDate>\
                   <PaymentMeans>19</PaymentMeans></Installment></PaymentDetails>";
    assert_eq!(FACTURAE.with(&[("</PaymentDetails>", deposit)]), "unclear_text");
}

#[test]
fn a_note_in_the_formats_own_language_may_say_that_it_is_paid() {
    let italian = "</Numero><Causale>Fattura quietanzata</Causale>";
    assert_eq!(FATTURAPA.with(&[("</Numero>", italian)]), "unclear_text");
    let polish = "<Platnosc><OpisPlatnosci>Opłacona</OpisPlatnosci>";
    assert_eq!(KSEF.with(&[("<Platnosc>", polish)]), "unclear_text");
    let slovene =
        "<S_FTX><D_4451>GEN</D_4451><C_C108><D_4440>Račun je že plačan</D_4440></C_C108></S_FTX><G_SG1>";
    assert_eq!(ESLOG.with(&[("<G_SG1>", slovene), (">100.00<", ">0.00<")]), "unclear_text");
    for (text, read) in [
        ("Cobrada", "unclear_text"),
        ("Esta factura ha sido cobrada por transferencia", "unclear_text"),
        ("No cobrada", "1220 due 2027-02-03"),
        ("Debe ser cobrada por transferencia", "1220 due 2027-02-03"),
    ] {
        let note = format!(
            "</PaymentDetails><AdditionalData><InvoiceAdditionalInformation>{text}</InvoiceAdditionalInformation></AdditionalData>"
        );
        assert_eq!(FACTURAE.with(&[("</PaymentDetails>", &note)]), read, "{text}");
    }
}

#[test]
fn such_a_note_counts_in_each_of_its_places_and_beside_a_deposit() {
    let spanish = "<CollectionAdditionalInformation>Pagada</CollectionAdditionalInformation></Installment>";
    assert_eq!(FACTURAE.with(&[("</Installment>", spanish)]), "unclear_text");
    let polish = "<DodatkowyOpis><Klucz>Status</Klucz><Wartosc>Zapłacono</Wartosc></DodatkowyOpis><Platnosc>";
    assert_eq!(KSEF.with(&[("<Platnosc>", polish)]), "unclear_text");
    for (code, text, read) in [
        ("AAI", "Račun je poravnan", "unclear_text"),
        ("PMD", "Plačano s kartico", "unclear_text"),
        ("PAI", "2", "unclear_text"),
        ("GEN", "Račun ni plačan", "1220 due 2027-02-03"),
    ] {
        let note =
            format!("<S_FTX><D_4451>{code}</D_4451><C_C108><D_4440>{text}</D_4440></C_C108></S_FTX><S_FTX>");
        assert_eq!(ESLOG.with(&[("<S_FTX>", &note)]), read, "{text}");
    }
}

#[test]
fn fatturapa_has_lots_credit_notes_terms_and_documents_for_the_tax_office() {
    let body = &FATTURAPA.0[FATTURAPA.0.find("<FatturaElettronicaBody>").unwrap()..].replace("41/A", "42/A");
    let second = body.replace("2027-02-03", "2027-03-03");
    assert_eq!(
        FATTURAPA.with(&[("</p:FatturaElettronica>", &second)]),
        "1220 due 2027-02-03, 1220 due 2027-03-03"
    );
    let earlier = (
        "</DatiGenerali>",
        "<DatiFattureCollegate><IdDocumento>40</IdDocumento></DatiFattureCollegate></DatiGenerali>",
    );
    assert_eq!(
        FATTURAPA.with(&[("TD24", "TD04"), earlier, (">1220.00<", ">0.00<")]),
        "note of Some(1220) on 40, credit_note"
    );
    assert_eq!(FATTURAPA.with(&[("TD24", "TD17"), earlier]), "not_an_invoice");
    assert_eq!(FATTURAPA.with(&[("TD24", "TD99")]), "unknown_meaning");
    let days = (
        "<DataScadenzaPagamento>2027-02-03</DataScadenzaPagamento>",
        "<GiorniTerminiPagamento>10</GiorniTerminiPagamento>",
    );
    assert_eq!(FATTURAPA.with(&[days, ("MP05", "MP12")]), "1220 due 2027-01-14 collected");
    assert_eq!(FATTURAPA.with(&[(days.0, ""), ("MP05", "MP08")]), "unclear_text");
    assert_eq!(
        FATTURAPA.with(&[("<IBAN>", "<Beneficiario>Mulino</Beneficiario><IBAN>")]),
        "1220 due 2027-02-03"
    );
    assert_eq!(FATTURAPA.with(&[("<IBAN>", "<Beneficiario>Factor SPA</Beneficiario><IBAN>")]), "assigned");
    assert_eq!(FATTURAPA.with(&[("</Numero>", "</Numero><Numero>7</Numero>")]), "ambiguous");
    let signed = imported("bill.xml.p7m", "0\u{82}", FATTURAPA.1[1]);
    assert!(signed.findings[0].to_string().contains("signed envelope"));
}

#[test]
fn ksef_says_what_is_paid_and_corrects_by_the_difference() {
    let paying = |words: &str| KSEF.with(&[("<Platnosc>", &format!("<Platnosc>{words}"))]);
    assert_eq!(paying("<Zaplacono>1</Zaplacono>"), "settled");
    assert_eq!(
        paying("<ZaplataCzesciowa><KwotaZaplatyCzesciowej>220</KwotaZaplatyCzesciowej></ZaplataCzesciowa>"),
        "1000 due 2027-02-03"
    );
    assert_eq!(paying("<RachunekBankowyFaktora><NrRB>1</NrRB></RachunekBankowyFaktora>"), "assigned");
    assert_eq!(
        KSEF.with(&[("<Platnosc>", "<Rozliczenie><DoZaplaty>700</DoZaplaty></Rozliczenie><Platnosc>")]),
        "unexplained_amount"
    );
    assert_eq!(
        KSEF.with(&[("<Platnosc>", "<Rozliczenie><DoRozliczenia>5</DoRozliczenia></Rozliczenie><Platnosc>")]),
        "settled"
    );
    assert_eq!(KSEF.with(&[("<Fa>", "<Podmiot3><Rola>4</Rola></Podmiot3><Fa>")]), "not_an_invoice");
    assert_eq!(KSEF.with(&[(">VAT<", ">ZAL<"), ("<Termin>2027-02-03</Termin>", "")]), "unclear_text");
    let correcting = (
        ">VAT</RodzajFaktury>",
        ">KOR</RodzajFaktury><DaneFaKorygowanej><NrFaKorygowanej>40</NrFaKorygowanej></DaneFaKorygowanej>",
    );
    assert_eq!(KSEF.with(&[correcting, (">1220<", ">-200<")]), "note of Some(200) on 40, credit_note");
    assert_eq!(KSEF.with(&[correcting]), "note of None on 40, correction");
    let split = imported("bill.xml", &KSEF.0.replace("<P_18A>2", "<P_18A>1"), KSEF.1[1]);
    assert!(split.payees.values().all(|it| it.accounts.is_empty()));
}

#[test]
fn facturae_names_invoices_with_their_series() {
    let correcting = (
        ">OO</InvoiceClass>",
        ">OR</InvoiceClass><Corrective><InvoiceNumber>40</InvoiceNumber><InvoiceSeriesCode>A</InvoiceSeriesCode></Corrective>",
    );
    assert_eq!(
        FACTURAE.with(&[correcting, (">1220.00<", ">-200.00<"), (">150.00<", ">0<")]),
        "note of Some(200) on A40, credit_note"
    );
    assert_eq!(FACTURAE.with(&[correcting]), "note of None on A40, correction");
    assert_eq!(FACTURAE.with(&[(">OO<", ">OC<")]), "unknown_meaning");
    assert_eq!(
        FACTURAE.with(&[(">04<", ">02<"), (">1220.00<", ">1220.00000000<")]),
        "1220 due 2027-02-03 collected"
    );
    assert_eq!(FACTURAE.with(&[("</FileHeader>", "<FactoringAssignmentData/></FileHeader>")]), "assigned");
}

#[test]
fn eslog_has_the_codes_of_the_standard_and_a_way_of_payment() {
    assert_eq!(
        ESLOG.with(&[(">380<", ">381<"), (">PQ<", ">OI<"), ("SI0020270041", "40")]),
        "note of Some(1320) on 40, credit_note"
    );
    assert_eq!(ESLOG.with(&[(">0<", ">1<")]), "1220 due 2027-02-03 collected");
    assert_eq!(ESLOG.with(&[(">0<", ">2<")]), "unclear_text");
    assert_eq!(ESLOG.with(&[(">0<", ">2<"), (">1220.00<", ">0.00<")]), "settled");
    let payee = |name| {
        format!(
            "<G_SG2><S_NAD><D_3035>PE</D_3035><C_C080><D_3036>{name}</D_3036></C_C080></S_NAD></G_SG2><G_SG7>"
        )
    };
    assert_eq!(ESLOG.with(&[("<G_SG7>", &payee("Mlin"))]), "1220 due 2027-02-03");
    assert_eq!(ESLOG.with(&[("<G_SG7>", &payee("Faktor d.d."))]), "assigned");
    assert_eq!(ESLOG.with(&[(">388<", ">9<")]), "ambiguous");
}

#[test]
fn an_amount_that_the_document_does_not_explain_waits() {
    let head = |more: &str| format!("</Numero>{more}");
    let no_payment = ("<ImportoPagamento>1220.00</ImportoPagamento>", "");
    for more in [
        "<ScontoMaggiorazione><Tipo>SC</Tipo><Percentuale>50.00</Percentuale></ScontoMaggiorazione>",
        "<DatiBollo><BolloVirtuale>SI</BolloVirtuale></DatiBollo>",
        "<ImportoTotaleDocumento>1500.00</ImportoTotaleDocumento>",
    ] {
        assert_eq!(FATTURAPA.with(&[("</Numero>", &head(more)), no_payment]), "unexplained_amount", "{more}");
    }
    for (conditions, day) in [("TP03", "2027-02-03"), ("TP01", "2026-12-01")] {
        let advance = format!(
            "</DatiPagamento><DatiPagamento><CondizioniPagamento>{conditions}</CondizioniPagamento><DettaglioPagamento>\
             <ModalitaPagamento>MP05</ModalitaPagamento><DataScadenzaPagamento>{day}</DataScadenzaPagamento>\
             <ImportoPagamento>500.00</ImportoPagamento></DettaglioPagamento></DatiPagamento>"
        );
        let read = FATTURAPA.with(&[(">1220.00<", ">720.00<"), ("</DatiPagamento>", &advance)]);
        assert!(read.starts_with("unexplained_amount"), "{read}");
    }
    for more in [
        "<Rozliczenie><Obciazenia><Kwota>1220</Kwota></Obciazenia><DoZaplaty>2440</DoZaplaty></Rozliczenie><Platnosc>",
        "<Rozliczenie><Odliczenia><Kwota>220</Kwota></Odliczenia></Rozliczenie><Platnosc>",
        "<Platnosc><ZnacznikZaplatyCzesciowej>1</ZnacznikZaplatyCzesciowej>",
    ] {
        assert_eq!(KSEF.with(&[("<Platnosc>", more)]), "unexplained_amount", "{more}");
    }
    assert_eq!(FACTURAE.with(&[(">150.00<", ">400.00<")]), "unexplained_amount");
    assert_eq!(FACTURAE.with(&[("<InstallmentAmount>1220", "<InstallmentAmount>900")]), "unexplained_amount");
    assert_eq!(ESLOG.with(&[(">100.00<", ">400.00<")]), "unexplained_amount");
    assert_eq!(ESLOG.with(&[(">388<", ">165<")]), "unexplained_amount");
    assert_eq!(ESLOG.with(&[("</S_BGM>", "<D_1225>1</D_1225></S_BGM>")]), "unknown_meaning");
}

#[test]
fn a_deduction_that_is_understood_comes_off() {
    let rounded = "</Numero><DatiRitenuta><ImportoRitenuta>200.00</ImportoRitenuta></DatiRitenuta>\
                   <ImportoTotaleDocumento>1219.99</ImportoTotaleDocumento>";
    assert_eq!(FATTURAPA.with(&[("</Numero>", rounded)]), "1019 due 2027-02-03");
    let fund = "<DatiBeniServizi><DettaglioLinee><AltriDatiGestionali><TipoDato>CASSA-PREV</TipoDato><RiferimentoTesto>\
                Enasarco TC07</RiferimentoTesto><RiferimentoNumero>85</RiferimentoNumero></AltriDatiGestionali></DettaglioLinee>";
    assert_eq!(FATTURAPA.with(&[("<DatiBeniServizi>", fund)]), "1135 due 2027-02-03");
    let advance = "<ZaliczkaCzesciowa><P_15Z>500</P_15Z></ZaliczkaCzesciowa><Platnosc>";
    assert_eq!(KSEF.with(&[("<Platnosc>", advance)]), "720 due 2027-02-03");
}

#[test]
fn only_a_plain_transfer_to_the_seller_is_paid_unasked() {
    let asked = "1220 due 2027-02-03 collected, unclear_means";
    assert_eq!(FATTURAPA.with(&[("MP05", "MP02")]), asked);
    assert_eq!(FACTURAE.with(&[(">04<", ">05<")]), asked);
    assert_eq!(KSEF.with(&[("<FormaPlatnosci>6</FormaPlatnosci>", "<PlatnoscInna>1</PlatnoscInna>")]), asked);
    assert_eq!(KSEF.with(&[("<Fa>", "<Podmiot3><Rola>6</Rola></Podmiot3><Fa>")]), asked);
    let later = "<TerminPlatnosci><Termin>2027-03-03</Termin></TerminPlatnosci><FormaPlatnosci>";
    assert_eq!(KSEF.with(&[("<FormaPlatnosci>", later)]), asked);
    assert_eq!(KSEF.with(&[("</NrRB>", "</NrRB><RachunekWlasnyBanku>1</RachunekWlasnyBanku>")]), "assigned");
    assert_eq!(
        FATTURAPA.with(&[("<IBAN>", "<Beneficiario>SRL Mulino</Beneficiario><IBAN>")]),
        "1220 due 2027-02-03"
    );
}

#[test]
fn a_ninth_instalment_counts_as_the_first_does() {
    let instalment = |more: &str| format!("<DettaglioPagamento>{more}</DettaglioPagamento>");
    let eight = instalment("<ModalitaPagamento>MP05</ModalitaPagamento><Beneficiario>Mulino</Beneficiario>")
        .repeat(8);
    let with_a_last = |last| {
        FATTURAPA.with(&[("</DatiPagamento>", &format!("{eight}{}</DatiPagamento>", instalment(last)))])
    };
    assert_eq!(with_a_last("<ModalitaPagamento>MP19</ModalitaPagamento>"), "1220 due 2027-02-03 collected");
    assert_eq!(with_a_last("<Beneficiario>Factor SPA</Beneficiario>"), "assigned");
}
