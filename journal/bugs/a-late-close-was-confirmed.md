# A request to close a run was confirmed although the run had closed in another mode

**How it showed.** Suspected by a review of the operator's tools, and shown by a review of their fixes, on real servers at `1b02ddb`. Four operators signed `close --until-optimal`, and the run closed on the fixed schedule.
The fifth was told "compute it until it is optimal. Done: five servers confirm it." The other way round, operators would believe that a run opens less than it does.

**Cause.** A server confirmed any request for a run that had closed, so that a repeat does no harm.

**Fix.** It refuses one whose mode is not the run's. Once a run's statements are no longer kept, neither is its mode, and a request for it is confirmed as before.

**Test.** `bad_requests_are_refused_and_change_nothing`, on real processes.
