# `recover --vote-at-once` was used up without effect

**How it showed.** Found by a review of the operator's tools. Three disks were lost and recovered by the guide, on servers whose `charter.toml` was two replacements old. The log stayed stopped until `--vote-at-once` was given again.

**Cause.** The server erased its waiver, had its counter witnessed by four peers, and only then wrote its first vote log. In between it restarted for the amendments, and the next start had neither. A kill did the same.

**Fix.** The waiver is erased in the same atomic write that stores the first version of a vote log, at every start.

**It still works only once.** No vote leaves before a version that holds it is synced, and the first such write erases the waiver. So a start that finds the waiver follows only starts that let no vote out by it. They have left at most a higher counter with the peers, beyond which the new one begins.
After that write the server has a vote log like any other. If it loses that or is shown to be rolled back, it has no waiver, and sits out.
A waiver that a start did not use, as after a failed read, used to stay for some later rollback. It now ends with that start's first vote log too.
As before, a copy of the disk that has the waiver must not be restored.

**Test.** `scenarios::a_waiver_outlasts_a_crash_before_the_first_vote_log_and_none_after_it` in the simulator.
