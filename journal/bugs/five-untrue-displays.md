# Five things that operators, managers and firms were shown were not so

**Fixed.** Found by a review of the operator's tools, on real servers at `640f95c`. None changed a setoff.

| How it showed | Cause | Fix |
|---|---|---|
| After the modes were amended, a firm was told that runs are fixed, while the open run was still `until-optimal` | Only the charter was read | `status` and the page add the open run's mode, by three servers' word (`earlier_mode`) |
| `charter show` and `update` named a next cutoff at which the open run did not close | They work from the schedule, and `show` has no network | They say so, and point to `gridlock status`. The JSON field is `next_in_schedule` |
| The manager's page dated a run a day after its statements | It used UTC | It uses the run's time zone |
| It counted suspended firms as taking part | It counted books | It leaves them out |
| After five disks were replaced in turn, it said that no run had been published | Each server had its own record of nights, which nothing repaired | The figures are in the replicated state |

A night's minutes are each server's own measurement, and went with its disk, so the page showed a dash once five disks had been replaced. At a start and after each run, a server now asks its peers for the nights that it lacks, and keeps their median.
That takes five figures, or three if all six peers have answered, so two liars cannot have theirs copied while honest peers are away. It costs a short query to each. Keeping the minutes in the replicated state would have needed a new entry of the log. The test is `so_do_the_minutes_of_its_nights`.

**The tests** are the first two in `cooperative/displays.rs`, and `a_suspension_holds_for_the_runs_that_close_under_it_and_voids_no_book`.
