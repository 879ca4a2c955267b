# Bank entries beyond 4,096 counted twice

**Found by** a model, testing 63808975.

**How it showed.** A statement of 6,000 payments was given again with one more. All open bills were held back.

**Cause.** The exception for large files counted files, and not their entries.

**Fix.** All that the files have is remembered, and 4,096 more.

**Tests.** `record::a_statement_of_thousands_of_payments_is_news_once`.

**Cost.** Some more room in the backup.
