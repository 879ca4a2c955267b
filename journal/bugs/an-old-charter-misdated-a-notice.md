# A charter from before an amendment misdated a notice

**Fixed.** Found by a review of the operator's tools, on real servers at `640f95c`.

**How it showed.** The time zone was amended. Under a charter from before that, a genuine notice was called a forgery, and the same file passed with its date edited by a day. An amended name had every later notice called a forgery.

**Cause.** Servers signed the instant of the cutoff. The date and the name came from the reader's charter, which may be 300 days old.

**Fix.** Servers sign the date and the name, and the notice holds both. Its reader takes only the keys and the currency from its charter, and the currency cannot be amended.

**The test** is `a_notice_has_its_date_and_its_cooperative_under_a_charter_from_before_an_amendment`.
