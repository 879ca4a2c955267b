# Ordinary economies miss the stated figures

**Open.**

**How it shows.** At `07b5525`, supply chains 30 deep (`generate --economy deep --firms 2000 --invoices 60000 --seed 3`) lost 5.7e-4, where the README promised 1e-4. An economy of towns lost 5.5e-5 at full size,
and [later nights](../docs/quality.md#thirty-nights-in-a-row) up to 9e-5, where the target is 1e-5. One empty book that declares half a million partners raised another economy's loss from 2e-6 to 2e-5.

**Cause.** The descent stops short of the optimum, and sooner on the large schedule, which was trimmed for speed. The sweeps' unit follows the largest declared number of accounts of any firm.

**What was tried.** Cancelling gaining cycles afterwards gained little in a trial.

**Test.** `deep_supply_chains_come_within_a_ten_thousandth`, in `crates/clearing/tests/clearing/shortfalls.rs`, is expected to fail.
