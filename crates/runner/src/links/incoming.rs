//! One strand from a peer, and whose turn it is to read it.
//!
//! Waking a thread costs more than a narrow layer's gates. So a channel's owner who has to wait may read the connection
//! itself, for all channels, as the leader does in Leader/Followers (Schmidt et al., 2000). The receiving thread then
//! stands back, until another owner sleeps with nobody reading, or no owner has come for a while.

use std::time::Duration;

use gridlock_platform::network::{Connection, READ_BYTES};
use gridlock_platform::sync::{Condvar, Mutex};

use super::frame::Header;

/// How long the receiving thread leaves the connection to the owners. The kernel keeps what arrives meanwhile.
const STAND_BACK: Duration = Duration::from_millis(20);

pub(super) struct Incoming {
    state: Mutex<State>,
    is_needed: Condvar,
}

struct State {
    /// `None` while a thread reads, and once the connection has ended.
    reader: Option<Box<Reader>>,
    /// Whether an owner has asked to read since the receiving thread last stood back.
    is_attended: bool,
    /// How many owners sleep until somebody else reads for them.
    sleepers: usize,
}

pub(super) struct Reader {
    pub wire: Connection,
    pub scratch: Vec<u8>,
    /// The header of a message that has not all arrived.
    pub pending: Option<Header>,
}

impl Incoming {
    pub fn new(wire: Connection) -> Self {
        let reader = Some(Box::new(Reader { wire, scratch: vec![0; READ_BYTES], pending: None }));
        Self {
            state: State { reader, is_attended: false, sleepers: 0 }.into(),
            is_needed: Condvar::default(),
        }
    }

    /// For an owner, unless another thread is reading.
    pub fn borrow_for_owner(&self) -> Option<Box<Reader>> {
        let mut state = self.state.lock();
        state.is_attended = true;
        state.reader.take()
    }

    /// For the receiving thread. If it is not needed, it waits a moment and gets nothing.
    pub fn borrow_for_receiver(&self) -> Option<Box<Reader>> {
        let mut state = self.state.lock();
        if state.reader.is_some() && (state.sleepers > 0 || !std::mem::take(&mut state.is_attended)) {
            return state.reader.take();
        }
        self.is_needed.wait_for(&mut state, STAND_BACK);
        None
    }

    pub fn give_back(&self, reader: Box<Reader>) {
        let mut state = self.state.lock();
        state.reader = Some(reader);
        self.call_receiver_if_needed(&state);
    }

    pub fn add_sleeper(&self) {
        let mut state = self.state.lock();
        state.sleepers += 1;
        self.call_receiver_if_needed(&state);
    }

    pub fn remove_sleeper(&self) {
        self.state.lock().sleepers -= 1;
    }

    fn call_receiver_if_needed(&self, state: &State) {
        if state.sleepers > 0 && state.reader.is_some() {
            self.is_needed.notify_one();
        }
    }
}
