# A supplier's file rewrote the contacts

**How it showed.** A supplier sent a PDF with three lines of CSV in front of `%PDF`. Dropped on the page among other invoices, it gave the name "Eifel Mill" the supplier's id. The supplier then confirmed the mill's
bill, and had its own debt set off against it. Any CSV file, text or workbook did the same. And `recover` learnt a contact from each name in the book, although a supplier writes its own name on an e-invoice.

**Cause.** The page tried every dropped file as a list of contacts first. An earlier fix had ruled out some kinds of file, but no test of a file's content can tell who wrote it.

**Fix.** Contacts change only by an act that is meant for them: an answer, `contact`, or a list that is chosen with a link of its own (`PUT contacts`). `recover` learns none, since the book does not say which names came
from e-invoices. An e-invoice whose party has a VAT id for its name is not asked about, since the answer would redirect that id.

**Tests.** `no_document_from_a_supplier_changes_the_contacts`, and a step in `tools/browser-test`. The first replaces the test of which names `recover` may learn.
