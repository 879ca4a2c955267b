# A stray correction closed its account again after an undo

**Found by.** A model, testing the firm's commands on seven real servers at `aeb6ae80`.

**How it showed.** The undo succeeded, and the next sending closed the same e-invoices.

**Cause.** The account was closed at every reading of the correction.

**Fix.** Each e-invoice is closed when it first meets the correction.

**Tests.** `a_stray_correction_closes_each_einvoice_only_once`.

**Cost.** Nothing.
