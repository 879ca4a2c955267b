# Outside a firm's folder, a charter of any age is trusted

**How it shows.** A firm's folder stops after 300 days without five servers' confirmation. The operators' commands and the library's `Client` have no such limit. If three operators of an old copy have been replaced
and have kept their keys, they can pose as the cooperative to whoever still uses it.

**Cause.** Only a firm's folder records when its charter was last confirmed.

**Open.** The fix is to keep that date beside every copy, and to have `Client` ask for it. That was not tried.

**Test,** expected to fail: `an_operators_command_refuses_a_charter_that_has_lain_for_a_year`.
