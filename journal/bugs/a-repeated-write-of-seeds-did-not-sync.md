# A repeated write of a run's seeds was called durable before its name was synced

**Fixed.** Suspected by a review of [the fix for replaced seeds](seeds-erased-before-their-replacement.md), and shown on a model of a disk. It was not shown on real servers.

**How it showed.** A write of seeds renames its file, and the sync of the folder then fails. The write is repeated and succeeds at once. After a power cut that server has no such file.

**Cause.** A write that could read the file did nothing.

**Fix.** It syncs the folder then too.

**The test** is `a_write_that_is_repeated_syncs_the_name_that_the_first_did_not`.

## Two more cases

Both were found by reviews that only read the code, and were then shown on the model of a disk.

**A file was counted as held before its name was synced.** A repair first asks whether the file can be read, and then does not write it again. So after a failed sync its name stayed unsynced, whether it held seeds or a blob.
No sync had to fail either: one thread could find a file that another had only just renamed. A server could then sign a result of which a power cut would take a file.
Now the store notes whether a write is under way or has failed. If so, it syncs both folders before it calls a checkpoint or a result complete, and does not call it so if that fails.
The tests are `files_whose_folder_could_not_be_synced_count_as_held_only_once_it_is` and `so_do_files_that_another_thread_has_just_renamed`.

**An old copy of seeds was erased although the sync of [its replacement's name](seeds-erased-before-their-replacement.md) had failed.** A power cut then left zeros under that name.
Now it is kept until a sweep finds that the folder can be synced or that those seeds are no longer needed, or until the next start.
The test is `an_old_copy_outlasts_a_failed_sync_until_one_succeeds_or_its_seeds_are_not_needed`.

All three tests fail without these fixes. We trust a sync of a folder that succeeds after one that failed.

A review failed 95 syncs of these folders on two real servers during a night, and then cut the power. Five servers, those two among them, came back with no sign of loss and gave the right statements.
