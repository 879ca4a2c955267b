# A confirmation covered what only `watch` had named

**How it showed.** Found by a review of [the fix for confirmations](a-confirmation-outlived-the-cutoff.md), on real servers at `37a3999`. Invoice 41 is set off in full and entered anew as 44. At both firms `watch` sends that export and holds 44 back. A person who has not read that gives `--as-stated` for another invoice's amount. That also confirmed 44, and both firms offered its 1,000.00 again.

**Cause.** What `watch` had printed or mailed counted as shown, although nobody need have read it.

**Fix.** `watch` adds nothing to what was shown. A question that a person was asked stays open while its sendings find the same doubt.

**Test.** `a_confirmation_answers_for_nothing_that_only_watch_has_named`. Two older tests confirmed straight after `watch`, and now send once before that.
