# On Windows a firm's folder is neither synced nor restricted

**How it shows.** By reading; the program has never run on real Windows. Each file is synced, but its renaming is not, so a power cut can bring back its last version. The key's file has whatever permissions its folder gives.

**Cause.** `files/on_disk.rs` syncs a folder, and it and `SecretKey::save` restrict a file, only on Unix.

**Fixed,** in `files/windows.rs`. Each file of a firm's folder, the key included, is created with an access list that inherits nothing and names only the system, the administrators and its owner. It is renamed with `MOVEFILE_WRITE_THROUGH`. Flushing the folder's handle was the first idea, but Microsoft documents write-through for just this, and no such flush.

**Test:** `a_file_is_replaced_whole_and_other_users_cannot_read_it` reads the access list back. It passed under Wine 8, and `tools/night-under-wine` runs it. CI has no Windows.

**Not shown.** No power was cut on Windows, so that part rests on Microsoft's documentation. The old test took Windows's steps on Linux, where there is no such flag, and is gone. `SecretKey::save`, which only operators use, still restricts a file only on Unix.
