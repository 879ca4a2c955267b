# An inbox and a fund's file took memory without a limit

Found by a model, testing 63808975.

**How it showed.** 2,500 e-invoices of 400 kB took 2.5 GiB in an office's round. A fund's file of four million rows took over 7 GiB. A row of sums in such a file opened an account.

**Cause.** All files were kept until the end, and a fund's rows were neither counted nor looked at together.

**Fix.** Beyond 32 MiB a source keeps only its hash, and is read again when its turn comes. If it has changed, the command fails. A fund's file has the limit of rows that all tables have, and a row that is labelled as a sum or adds up the others is refused.

**Test.** `files_beyond_the_room_are_read_from_the_disk_and_must_not_change`, and `refuses_whatever_could_be_misread`.

**Cost.** Files beyond 32 MiB are read twice.
