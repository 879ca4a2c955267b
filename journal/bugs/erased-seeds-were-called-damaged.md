# Seeds that a server was erasing were called damaged

**Fixed.** Found by CI, which refused `c01a30e` for it, as far as we can tell.

**How it showed.** `once_one_firm_has_its_statement_all_get_theirs_after_a_power_cut` failed within moments of its last restart, where it first looks through the servers' logs for a sign of loss since the run. The part of CI's output that names the line was cut off. Twelve more runs of the test passed, and so did 56 power cuts at random moments.
With syncs of seed files slowed to 200 ms, the fourth night at `c01a30e` showed it: a second after the result was sealed, two servers logged "a file of a run is damaged". That is the stretch of log which the test was reading. So the cause is shown, and that it was CI's is inferred.

**Cause.** Once a result is published, each server erases the seeds of its checkpoints and of the release. It overwrites the file with zeros, syncs it, and then removes it. Whoever read it meanwhile, such as a peer that is behind and asks for those seeds, found a file that fails its check. A power cut can also undo the removal, and leave the zeros. Nothing was lost, but operators were told of damage to a sound disk.

**Fix.** A file that fails its check is read once more. If it is good by then, it is used. If it is gone or all zeros, the seeds are missing, and not damaged. An empty file, which is what a missing sync leaves, still counts as damage. Nothing changed in how seeds are erased. The seeds of books were already read this way, and a run's other files are not overwritten.

**Cost.** If a bad disk turns a whole file of seeds to zeros, it is fetched again without a warning.

**The test** is `seeds_that_are_overwritten_and_not_yet_removed_are_missing_and_not_damaged`. The test of power cuts is unchanged.

**A second case** was found by a review that read this fix, and was not seen on real servers. If a repair put good seeds in the place of the zeros between the two readings, they were called damaged and erased, since the second reading was only compared with zeros.
Now it is checked like the first. `nor_are_those_that_replace_the_zeros_between_two_readings` fails without that.

That review found no other way for a sound server to log a sign of loss: by reading each such line, in 34 power cuts at random moments, in nine nights with slow syncs of seeds and a cut after each sealing, and in nine runs of the test.

Another review attacked the second fix by reading alone, and found nothing that it makes worse.
