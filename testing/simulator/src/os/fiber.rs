//! A thread that runs only when it is resumed: a stack and thread-local storage of its own, and nothing in the kernel.
//!
//! The storage is borrowed from a real thread that sleeps for ever. On x86-64 the register `fs` points at it.

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::{ptr, slice};

use corosensei::stack::DefaultStack;
use corosensei::{Coroutine, CoroutineResult, Yielder};

use super::interposed::{real_pthread_create, real_syscall};

const STACK_BYTES: usize = 2 << 20;
/// From `asm/prctl.h`.
const ARCH_SET_FS: usize = 0x1002;

/// Those of fibers that have ended.
static SPARE: Mutex<Vec<(Storage, Stack)>> = Mutex::new(Vec::new());

pub type Destructor = (unsafe extern "C" fn(*mut c_void), *mut c_void);

thread_local! {
    static LOCAL: Cell<*mut Local> = const { Cell::new(ptr::null_mut()) };
}

/// What the running fiber knows of itself.
struct Local {
    yielder: *const Yielder<(), ()>,
    destructors: Vec<Destructor>,
}

pub struct Fiber {
    coroutine: Coroutine<(), (), ()>,
    storage: Storage,
}

// SAFETY: whichever real thread resumes a fiber, it has the same thread-local storage.
unsafe impl Send for Fiber {}

struct Stack(DefaultStack);

// SAFETY: nothing is on it.
unsafe impl Send for Stack {}

/// The addresses of a sleeping thread's storage.
struct Storage {
    thread_pointer: usize,
    /// The part that holds this program's own variables, and what that is when a thread starts.
    variables: usize,
    initial: Vec<u8>,
}

impl Fiber {
    pub fn new(body: impl FnOnce() + 'static) -> Self {
        let spare = SPARE.lock().unwrap().pop();
        let (storage, Stack(stack)) =
            spare.unwrap_or_else(|| (Storage::borrow(), Stack(DefaultStack::new(STACK_BYTES).unwrap())));
        // SAFETY: the thread that owns these bytes never runs again, and no other fiber has them.
        unsafe { ptr::copy(storage.initial.as_ptr(), storage.variables as *mut u8, storage.initial.len()) };
        let coroutine = Coroutine::with_stack(stack, |yielder, ()| {
            LOCAL.set(Box::into_raw(Box::new(Local { yielder, destructors: Vec::new() })));
            body();
            // SAFETY: `LOCAL` was set above, and the destructors are those that `at_exit` was given.
            unsafe {
                while let Some((destroy, value)) = (*LOCAL.get()).destructors.pop() {
                    destroy(value);
                }
                drop(Box::from_raw(LOCAL.replace(ptr::null_mut())));
            }
        });
        Self { coroutine, storage }
    }

    /// Runs it until it calls [`suspend`], and gives it back unless it has ended. It is not inlined, because the
    /// compiler takes the addresses of thread-local variables for constant within a function.
    #[inline(never)]
    pub fn resume(mut self) -> Option<Self> {
        let ours = thread_pointer();
        // SAFETY: both are the thread pointers of live threads, and only the fiber runs in between.
        let outcome = unsafe {
            real_syscall(libc::SYS_arch_prctl, [ARCH_SET_FS, self.storage.thread_pointer, 0, 0, 0, 0]);
            let outcome = self.coroutine.resume(());
            real_syscall(libc::SYS_arch_prctl, [ARCH_SET_FS, ours, 0, 0, 0, 0]);
            outcome
        };
        if let CoroutineResult::Yield(()) = outcome {
            return Some(self);
        }
        SPARE.lock().unwrap().push((self.storage, Stack(self.coroutine.into_stack())));
        None
    }
}

pub fn is_running() -> bool {
    !LOCAL.get().is_null()
}

/// Returns when the running fiber is resumed.
pub fn suspend() {
    assert!(is_running());
    // SAFETY: the yielder lives as long as its fiber.
    unsafe { (*(*LOCAL.get()).yielder).suspend(()) }
}

/// Has the running fiber call `destructor` when it ends.
pub fn at_exit(destructor: Destructor) {
    assert!(is_running());
    // SAFETY: no other reference to it is live, as none is held across a call.
    unsafe { (*LOCAL.get()).destructors.push(destructor) }
}

/// glibc keeps a thread's own record there.
fn thread_pointer() -> usize {
    // SAFETY: it has no conditions.
    unsafe { libc::pthread_self() as usize }
}

impl Storage {
    fn borrow() -> Self {
        static HAS_STARTED: AtomicBool = AtomicBool::new(false);
        extern "C" fn sleep_for_ever(_: *mut c_void) -> *mut c_void {
            HAS_STARTED.store(true, Ordering::Release);
            loop {
                // SAFETY: it has no arguments.
                unsafe { real_syscall(libc::SYS_pause, [0; 6]) };
            }
        }
        let (mut thread, (offset, initial)) = (0, variables());
        // SAFETY: the routine takes no argument. Being no thread of Rust's, it touches none of the variables.
        let error = unsafe { real_pthread_create(&mut thread, ptr::null(), sleep_for_ever, ptr::null_mut()) };
        assert_eq!(error, 0);
        // Until it sleeps, it sets up the C library's part of its storage.
        while !HAS_STARTED.swap(false, Ordering::Acquire) {
            // SAFETY: it has no arguments.
            unsafe { real_syscall(libc::SYS_sched_yield, [0; 6]) };
        }
        Self { thread_pointer: thread as usize, variables: thread as usize - offset, initial }
    }
}

/// How far below the thread pointer this program's thread-local variables lie, and their first values.
fn variables() -> (usize, Vec<u8>) {
    unsafe extern "C" fn first_object(object: *mut libc::dl_phdr_info, _: usize, out: *mut c_void) -> c_int {
        // SAFETY: the loader describes the program itself first, and `out` is the variable below.
        unsafe {
            let object = &*object;
            let headers = slice::from_raw_parts(object.dlpi_phdr, object.dlpi_phnum.into());
            let header = headers.iter().find(|header| header.p_type == libc::PT_TLS).unwrap();
            let image = (object.dlpi_addr + header.p_vaddr) as *const u8;
            let mut initial = slice::from_raw_parts(image, header.p_filesz as usize).to_vec();
            initial.resize(header.p_memsz as usize, 0);
            *out.cast() = (thread_pointer() - object.dlpi_tls_data as usize, initial);
        }
        1
    }
    let mut found: (usize, Vec<u8>) = Default::default();
    // SAFETY: the callback knows the type of its last argument.
    unsafe { libc::dl_iterate_phdr(Some(first_object), (&raw mut found).cast()) };
    found
}
