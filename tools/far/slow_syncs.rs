//! A library for `LD_PRELOAD` that makes each sync of a file or folder take `SYNC_MS` milliseconds longer.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::mem::transmute;
use std::time::Duration;

const RTLD_NEXT: isize = -1;
const RWF_DSYNC_OR_SYNC: c_int = 2 | 4;

unsafe extern "C" {
    fn dlsym(handle: isize, name: *const c_char) -> *const c_void;
}

fn pause() {
    let ms = std::env::var("SYNC_MS").map_or(0, |ms| ms.parse().expect("a number"));
    std::thread::sleep(Duration::from_millis(ms));
}

fn sync_by(name: &CStr, file: c_int) -> c_int {
    pause();
    // SAFETY: both of the C library's functions that are named here have this type.
    unsafe { transmute::<_, extern "C" fn(c_int) -> c_int>(dlsym(RTLD_NEXT, name.as_ptr()))(file) }
}

#[unsafe(no_mangle)]
extern "C" fn fsync(file: c_int) -> c_int {
    sync_by(c"fsync", file)
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(file: c_int) -> c_int {
    sync_by(c"fdatasync", file)
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pwritev2(file: c_int, parts: *const c_void, count: c_int, at: i64, flags: c_int) -> isize {
    type Write = unsafe extern "C" fn(c_int, *const c_void, c_int, i64, c_int) -> isize;
    if flags & RWF_DSYNC_OR_SYNC != 0 {
        pause();
    }
    // SAFETY: the C library's function has this type, and gets the caller's own arguments.
    unsafe { transmute::<_, Write>(dlsym(RTLD_NEXT, c"pwritev2".as_ptr()))(file, parts, count, at, flags) }
}
