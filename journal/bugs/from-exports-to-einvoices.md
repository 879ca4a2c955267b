# Going from exports to e-invoices closed open bills and showed false refunds

**Found by** a model that tested the firm's commands on seven real servers, as a lead.

**How it showed.** A firm sent e-invoices in place of its export. All counted as paid, and an unbooked setoff of 30 was shown as a refund.

**Cause.** A row whose export was away was taken for one that the ledger had dropped.

**Fix.** For refunds, such a row keeps its last amount. A new e-invoice takes its place unless the ledger had shown less, booked setoffs aside, or had a credit with that firm. One that lay beside the export, or had left the files, still needs an undo: nobody may have tidied it away.

**Test.** The first two in `scenes/kinds.rs`.

**Cost.** A true refund is not shown while its export is away, for up to 30 days.

**Undone in part:** an e-invoice no longer takes the place of a row. See [the checks](../checks/checks-before-0.2.0.md#of-the-latest-fixes).
