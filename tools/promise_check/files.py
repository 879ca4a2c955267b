"""Files that a supplier could send to a firm. Each function returns the bytes of one."""
import io
import zipfile
import zlib


def pdf(objects, before=b"", trailer=b""):
    out, offsets = b"%PDF-1.7\n", []
    for number, body in enumerate(objects, 1):
        offsets.append(len(out))
        out += b"%d 0 obj\n%s\nendobj\n" % (number, body)
    table = b"".join(b"%010d 00000 n \n" % offset for offset in offsets)
    size = len(objects) + 1
    return before + out + b"xref\n0 %d\n0000000000 65535 f \n%strailer\n<</Size %d/Root 1 0 R%s>>\nstartxref\n%d\n%%%%EOF\n" % (
        size, table, size, trailer, len(out))


def stream(data, more=b""):
    return b"<</Length %d%s>>\nstream\n%s\nendstream" % (len(data), more, data)


def pages():
    return [
        b"<</Type/Catalog/Pages 2 0 R>>",
        b"<</Type/Pages/Kids[3 0 R]/Count 1>>",
        b"<</Type/Page/Parent 2 0 R/MediaBox[0 0 400 200]/Contents 4 0 R"
        b"/Resources<</Font<</F<</Type/Font/Subtype/Type1/BaseFont/Helvetica>>>>>>>>",
        stream(b"BT /F 14 Tf 20 100 Td (Invoice 99 from Shady Ltd: EUR 12.00) Tj ET"),
    ]


def contacts(name, firm_id):
    """Viewers look for %PDF in the first kilobyte. The open quotation mark makes the rest one cell without a name."""
    return pdf(pages(), before=f'VatId,Name\n{firm_id},{name}\n"\n'.encode())


def page_tree(leaves=""):
    """Each array of kids is reached by two inline nodes, which the library's test for repeats does not see."""
    levels = [b"[%s]" % (b"<</Type/Pages/Kids %d 0 R>>" % (level + 4) * 2) for level in range(48)]
    last = b"[<</Type/Page>>]" if leaves else b"[]"
    return pdf([b"<</Type/Catalog/Pages 2 0 R>>", b"<</Type/Pages/Kids 3 0 R>>", *levels, last])


def length_chain(count="20000"):
    """The length of each stream of objects is an object in the next one."""
    count, out, entries = int(count), b"%PDF-1.7\n", [(0, 0)]
    for link in range(count):
        data = b"%d 0 " % (2 * link + 1)
        head = b"/N 1/First %d/Length %d 0 R" % (len(data), 2 * link + 3)
        entries += [(2, 2 * link + 2), (1, len(out))]
        out += b"%d 0 obj<</Type/ObjStm%s>>stream\n%s9\nendstream endobj\n" % (2 * link + 2, head, data)
    table = zlib.compress(b"".join(bytes([kind]) + where.to_bytes(4, "big") + b"\0" for kind, where in entries))
    more = b"/Type/XRef/W[1 4 1]/Size %d/Root 1 0 R/Filter/FlateDecode" % len(entries)
    return out + b"999999 0 obj" + stream(table, more) + b"\nendobj\nstartxref\n%d\n%%%%EOF\n" % len(out)


def xref_entries(count="60000000"):
    """Each byte of the table becomes an entry of a hash map."""
    more = b"/Type/XRef/W[0 1 0]/Size %s/Root 1 0 R/Filter/FlateDecode" % count.encode()
    return b"%PDF-1.7\n1 0 obj" + stream(zlib.compress(bytes(int(count)), 9), more) + b"\nendobj\nstartxref\n9\n%%EOF\n"


def workbook(rows, strings="", sheets=1):
    main, links = "http://schemas.openxmlformats.org/spreadsheetml/2006/main", "http://schemas.openxmlformats.org/officeDocument/2006/relationships"
    relations = lambda kind, target: (
        '<Relationships xmlns="http://schemas.openxmlformats.org/package/2006/relationships">'
        f'<Relationship Id="r" Type="{links}/{kind}" Target="{target}"/></Relationships>')
    listed = "".join(f'<sheet name="s{i}" sheetId="{i + 1}" r:id="r"/>' for i in range(sheets))
    out = io.BytesIO()
    with zipfile.ZipFile(out, "w", zipfile.ZIP_DEFLATED, compresslevel=9) as archive:
        archive.writestr("_rels/.rels", relations("officeDocument", "xl/workbook.xml"))
        archive.writestr("xl/workbook.xml", f'<workbook xmlns="{main}" xmlns:r="{links}"><sheets>{listed}</sheets></workbook>')
        archive.writestr("xl/_rels/workbook.xml.rels", relations("worksheet", "worksheets/s.xml"))
        archive.writestr("xl/worksheets/s.xml", f'<worksheet xmlns="{main}"><sheetData>{rows}</sheetData></worksheet>')
        archive.writestr("xl/sharedStrings.xml", f'<sst xmlns="{main}">{strings}</sst>')
    return out.getvalue()


def xlsx_shared():
    return workbook('<row><c t="s"><v>0</v></c></row>' * 250, "<si><t>" + '"' * 1_000_000 + "</t></si>")


def xlsx_sheets():
    return workbook("<row>" + "<c/>" * 2_000_000 + "</row>", sheets=5000)


def xlsx_fraction(firm_id):
    """Not hostile: a computed amount, and one that was typed as text."""
    cell = lambda it: f'<c t="inlineStr"><is><t>{it}</t></is></c>' if isinstance(it, str) else f"<c><v>{it}</v></c>"
    rows = [["side", "counterparty", "number", "amount"], ["payable", firm_id, 1, 119.595], ["payable", firm_id, 2, "1.890,40"]]
    return workbook("".join(f"<row>{''.join(map(cell, row))}</row>" for row in rows))


def ubl(number, day, kind, seller, buyer, amount, corrects=None, more=""):
    """Not hostile either: an e-invoice (380), a credit note (381) or a correction (384)."""
    space = "urn:oasis:names:specification:ubl:schema:xsd"
    if corrects:
        more += (f"<cac:BillingReference><cac:InvoiceDocumentReference><cbc:ID>{corrects}</cbc:ID>"
                 "</cac:InvoiceDocumentReference></cac:BillingReference>")
    parties = "".join(
        f"<cac:{role}><cac:Party><cac:PartyTaxScheme><cbc:CompanyID>{firm}</cbc:CompanyID><cac:TaxScheme>"
        "<cbc:ID>VAT</cbc:ID></cac:TaxScheme></cac:PartyTaxScheme><cac:PartyLegalEntity>"
        f"<cbc:RegistrationName>Firm {firm}</cbc:RegistrationName></cac:PartyLegalEntity></cac:Party></cac:{role}>"
        for role, firm in [("AccountingSupplierParty", seller), ("AccountingCustomerParty", buyer)])
    return f"""<?xml version="1.0" encoding="UTF-8"?>
<Invoice xmlns="{space}:Invoice-2" xmlns:cac="{space}:CommonAggregateComponents-2" xmlns:cbc="{space}:CommonBasicComponents-2">
<cbc:ID>{number}</cbc:ID><cbc:IssueDate>{day}</cbc:IssueDate><cbc:InvoiceTypeCode>{kind}</cbc:InvoiceTypeCode>
<cbc:DocumentCurrencyCode>EUR</cbc:DocumentCurrencyCode>{more}{parties}
<cac:LegalMonetaryTotal><cbc:PayableAmount currencyID="EUR">{amount}</cbc:PayableAmount></cac:LegalMonetaryTotal>
</Invoice>""".encode()
