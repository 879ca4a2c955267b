# On Windows a firm's folder is neither synced nor restricted

**How it shows.** By reading; the program has never run on real Windows. Each file is synced, but its renaming is not, so a power cut can bring back its last version. The key's file has whatever permissions its folder gives.

**Cause.** `files/on_disk.rs` syncs a folder, and it and `SecretKey::save` restrict a file, only on Unix.

**Open.** The fix is to flush the folder's handle and to set an access list. It was not tried, since nothing here could show that it works. If the list alone comes back older than a saved book,
[the folder now says so](bug-stale-folder-undid-a-saved-book.md). Keep the folder in your own profile.

**Test,** expected to fail: `a_file_that_is_written_as_on_windows_survives_a_power_cut`, which takes the same steps on Linux. The permissions have none, since CI has no Windows.
