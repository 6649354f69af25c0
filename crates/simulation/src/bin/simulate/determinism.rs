//! Removes what a seed would otherwise not control: the system's randomness, and other threads.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use tokio::runtime::{Builder, Runtime};

/// Takes the place of the C library's, from which the standard library seeds its hash maps and Tokio the
/// order of `select!` and of wake-ups. Tokio also counts its runtimes, hence one process for each seed.
///
/// # Safety
///
/// `buffer` must be writable for `length` bytes.
#[unsafe(no_mangle)]
unsafe extern "C" fn getrandom(buffer: *mut u8, length: usize, _flags: u32) -> isize {
    if length > 0 {
        // SAFETY: the caller's promise.
        unsafe { buffer.write_bytes(0x5a, length) };
    }
    length as isize
}

#[derive(Default)]
struct Turns {
    /// The blocking thread exists, and whether it is its turn.
    blocking_thread: Mutex<Option<bool>>,
    changed: Condvar,
}

impl Turns {
    fn set(&self, state: Option<bool>) {
        *self.blocking_thread.lock() = state;
        self.changed.notify_all();
    }

    fn wait_for(&self, state: Option<bool>) {
        self.changed.wait_while(&mut self.blocking_thread.lock(), |now| *now != state);
    }
}

/// One thread on paused time. `spawn_blocking` work runs only while that thread is idle and waits for it.
pub fn runtime() -> std::io::Result<Runtime> {
    let turns = Arc::<Turns>::default();
    let [spawning, starting, parking, stopping] = std::array::from_fn(|_| turns.clone());
    Builder::new_current_thread()
        .enable_time()
        .start_paused(true)
        .max_blocking_threads(1)
        .thread_keep_alive(Duration::ZERO)
        // This is the one hook that runs on the spawning thread.
        .thread_name_fn(move || {
            spawning.set(Some(false));
            "blocking".to_owned()
        })
        .on_thread_start(move || starting.wait_for(Some(true)))
        .on_thread_stop(move || stopping.set(None))
        .on_thread_park(move || {
            if parking.blocking_thread.lock().is_some() {
                parking.set(Some(true));
                parking.wait_for(None);
            }
        })
        .build()
}
