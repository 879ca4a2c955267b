//! The functions of the C library that this binary defines in its place. Each has the contract of its manual page.

#![allow(clippy::undocumented_unsafe_blocks, reason = "the callers keep those contracts")]

use std::ffi::{CStr, c_int, c_long, c_uint, c_void};
use std::sync::atomic::{AtomicPtr, AtomicU32, Ordering};
use std::time::Duration;
use std::{mem, ptr, slice};

use libc::{clockid_t, pthread_attr_t, pthread_t, timespec};

use super::fiber;
use super::scheduler::{self, Event, is_simulated};

type Routine = extern "C" fn(*mut c_void) -> *mut c_void;

/// Defines the function, with `$body` for a simulation, and `$real`, which calls the library's own.
macro_rules! interpose {
    ($real:ident = fn $name:ident($($argument:ident: $type:ty),*) -> $output:ty $body:block) => {
        pub unsafe fn $real($($argument: $type),*) -> $output {
            static ADDRESS: AtomicPtr<c_void> = AtomicPtr::new(ptr::null_mut());
            let name = const { c_string(concat!(stringify!($name), "\0")) };
            unsafe {
                let real: unsafe extern "C" fn($($type),*) -> $output = mem::transmute(look_up(&ADDRESS, name));
                real($($argument),*)
            }
        }

        #[unsafe(no_mangle)]
        #[allow(unused_unsafe, unused_variables)]
        unsafe extern "C" fn $name($($argument: $type),*) -> $output {
            if is_simulated() { unsafe { $body } } else { unsafe { $real($($argument),*) } }
        }
    };
}

const fn c_string(text: &str) -> &CStr {
    match CStr::from_bytes_with_nul(text.as_bytes()) {
        Ok(text) => text,
        Err(_) => panic!("it ends in one zero"),
    }
}

fn look_up(address: &AtomicPtr<c_void>, name: &CStr) -> *mut c_void {
    if address.load(Ordering::Relaxed).is_null() {
        address.store(unsafe { libc::dlsym(libc::RTLD_NEXT, name.as_ptr()) }, Ordering::Relaxed);
    }
    address.load(Ordering::Relaxed)
}

interpose!(real_pthread_create = fn pthread_create(
    thread: *mut pthread_t, attributes: *const pthread_attr_t, routine: Routine, argument: *mut c_void
) -> c_int {
    *thread = scheduler::spawn(move || _ = routine(argument));
    0
});

interpose!(real_pthread_join = fn pthread_join(thread: pthread_t, result: *mut *mut c_void) -> c_int {
    scheduler::join(thread);
    0
});

interpose!(real_pthread_detach = fn pthread_detach(thread: pthread_t) -> c_int { 0 });

interpose!(real_thread_atexit = fn __cxa_thread_atexit_impl(
    destroy: unsafe extern "C" fn(*mut c_void), value: *mut c_void, library: *mut c_void
) -> c_int {
    if !fiber::is_running() {
        return real_thread_atexit(destroy, value, library);
    }
    fiber::at_exit((destroy, value));
    0
});

interpose!(real_sched_yield = fn sched_yield() -> c_int {
    scheduler::yield_now();
    0
});

interpose!(real_clock_gettime = fn clock_gettime(clock: clockid_t, time: *mut timespec) -> c_int {
    let now = scheduler::now();
    *time = timespec { tv_sec: now.as_secs() as _, tv_nsec: now.subsec_nanos().into() };
    0
});

interpose!(real_nanosleep = fn nanosleep(time: *const timespec, left: *mut timespec) -> c_int {
    scheduler::wait(None, deadline(time, false));
    0
});

interpose!(real_clock_nanosleep = fn clock_nanosleep(
    clock: clockid_t, flags: c_int, time: *const timespec, left: *mut timespec
) -> c_int {
    scheduler::wait(None, deadline(time, flags == libc::TIMER_ABSTIME));
    0
});

interpose!(real_getrandom = fn getrandom(bytes: *mut u8, length: usize, flags: c_uint) -> isize {
    if length > 0 {
        scheduler::fill_with_entropy(slice::from_raw_parts_mut(bytes, length));
    }
    length as isize
});

interpose!(real_fsync = fn fsync(file: c_int) -> c_int { sync(file) });

interpose!(real_fdatasync = fn fdatasync(file: c_int) -> c_int { sync(file) });

// It is variadic, which on x86-64 is the same as having six arguments.
interpose!(real_variadic = fn syscall(
    number: c_long, a: usize, b: usize, c: usize, d: usize, e: usize, f: usize
) -> c_long {
    if number != libc::SYS_futex {
        return real_syscall(number, [a, b, c, d, e, f]);
    }
    let (word, operation, value) = (a as *const AtomicU32, b as c_int & !libc::FUTEX_PRIVATE_FLAG, c as u32);
    // The harness's real threads share static locks with us, such as one that `std` takes as a thread starts or ends.
    if is_static(a) {
        let (private, patience) = (libc::FUTEX_PRIVATE_FLAG, timespec { tv_sec: 1, tv_nsec: 0 });
        if operation == libc::FUTEX_WAKE {
            real_syscall(number, [a, b, c, d, e, f]);
        } else {
            real_syscall(number, [a, (libc::FUTEX_WAIT | private) as usize, c, &raw const patience as usize, 0, 0]);
        }
    }
    match operation {
        libc::FUTEX_WAKE => scheduler::wake(Event::Futex(a), value as usize) as c_long,
        libc::FUTEX_WAIT | libc::FUTEX_WAIT_BITSET if (*word).load(Ordering::Relaxed) != value => {
            fail(libc::EAGAIN).into()
        }
        libc::FUTEX_WAIT | libc::FUTEX_WAIT_BITSET => {
            let deadline = deadline(d as *const timespec, operation == libc::FUTEX_WAIT_BITSET);
            if scheduler::wait(Some(Event::Futex(a)), deadline) { 0 } else { fail(libc::ETIMEDOUT).into() }
        }
        _ => unimplemented!("futex operation {operation}"),
    }
});

pub unsafe fn real_syscall(number: c_long, [a, b, c, d, e, f]: [usize; 6]) -> c_long {
    unsafe { real_variadic(number, a, b, c, d, e, f) }
}

/// Whether `address` is that of one of this program's static variables.
fn is_static(address: usize) -> bool {
    unsafe extern "C" {
        static etext: u8;
        static end: u8;
    }
    (&raw const etext as usize..&raw const end as usize).contains(&address)
}

unsafe fn deadline(time: *const timespec, is_absolute: bool) -> Option<Duration> {
    let time = unsafe { time.as_ref() }.map(|time| Duration::new(time.tv_sec as u64, time.tv_nsec as u32))?;
    Some(if is_absolute { time } else { scheduler::now() + time })
}

fn sync(file: c_int) -> c_int {
    match scheduler::sync_handler().map_or(Ok(()), |sync| sync(file)) {
        Ok(()) => 0,
        Err(error) => fail(error.raw_os_error().unwrap_or(libc::EIO)),
    }
}

fn fail(error: c_int) -> c_int {
    unsafe { *libc::__errno_location() = error };
    -1
}
