# An added payment without a number replaced an earlier one

**Found by** a model that tested the firm's commands on seven real servers, with a control for each find.

**How it showed.** Bills of 900.00 had a payment of 300.00 on account. `send --add` brought one of 600.00, and 300.00 was set off.

**Cause.** Credits are kept by number, and both had the empty one.

**Fix.** One that is added without a number is kept under its file's id.

**Test.** `an_added_payment_without_a_number_replaces_no_other`.

**Cost.** The same payment in two added files counts twice, until the next whole export.
