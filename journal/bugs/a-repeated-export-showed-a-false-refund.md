# An export that was sent twice showed a false refund

**Found by** [a search of histories](../checks/the-last-search-of-firms.md), and traced by a model at 63808975.

**How it showed.** A firm sent an export as booked through run 1, and the amounts denied that. Sending it again showed a refund that rested on run 1 being unbooked. The upgrade in that history only kept the file from being read again.

**Cause.** What may be booked was taken from the file's basis. For a file that is not read again, that is the basis which the amounts have already lowered, and no longer the firm's word.

**Fix.** It is taken from the word itself.

**Test.** `an_old_export_does_no_more_the_second_time_after_an_upgrade`.

**Cost.** None.
