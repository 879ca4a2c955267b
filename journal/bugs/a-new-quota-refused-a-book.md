# A new quota refused a book that was under way as signed by a wrong key

**How it showed.** Found by a review of the operator's tools, by reading, and shown in a test of the rules. If the operators changed a firm's quota while its book was being saved, even upwards, the firm was told that its key was wrong. Its earlier book stood.

**The cause.** Any new record but a suspension counted as a new key, which voids what the old key has under way.

**The fix.** Only another key does. A book is checked against the quota again when it is admitted, so one that no longer fits is refused for that reason, and the client makes it anew.

**The test.** `a_book_that_is_under_way_when_its_quota_changes_is_judged_by_the_new_quota`.
