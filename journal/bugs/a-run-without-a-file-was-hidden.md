# A payment run without a file was hidden, or had two

**Found by** a model, testing 63808975.

**How it showed.** A run whose file could not be written left its bills unpaid and unnamed. An office wrote a run that its client had made, wrote a second file after a full disk, and forgot a run when `watch` wrote its notes back. A failed run left an older file under its name.

**Cause.** Whose run it was, was guessed before it was made. Only an office noted a missing file, afterwards, and in a file that `watch` replaced.

**Fix.** Each request has [a ticket](../offers/the-record.md#who-answers-for-a-file). An older file is set aside first.

**Tests.** All of `payment_files`.

**Cost.** Three small files are written for each run. After a crash at the moment of writing, a person must look at the bank.
