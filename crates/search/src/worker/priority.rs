//! What share of the processor a worker process gets.

use rustix::process::{Pid, setpriority_process};

use crate::protocol::Lane;

/// Niceness alone leaves no core idle beside a scan, so Linux wakes hunts and indexing on one core while the scan has the next.
/// A core that runs only the idle class counts as free. See journal/priorities.md.
///
/// A node that was itself made nicer shares its machine with other work, behind which that class would all but stop.
pub fn lower_priority(worker: Pid, lane: Lane, node_niceness: i32) {
    if lane != Lane::Quick {
        // Refused only if the node is nicer still, which serves the purpose.
        _ = setpriority_process(Some(worker), lane.niceness());
    }
    if lane == Lane::Background && node_niceness <= 0 {
        #[cfg(target_os = "linux")]
        // SAFETY: the parameters are plain numbers, for which zero is valid, and they outlive the call.
        unsafe {
            libc::sched_setscheduler(worker.as_raw_pid(), libc::SCHED_IDLE, &std::mem::zeroed());
        }
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn only_the_scans_of_a_node_with_the_usual_priority_are_of_the_idle_class() {
        for (lane, node_niceness, is_idle) in [
            (Lane::Background, 0, true),
            (Lane::Background, 10, false),
            (Lane::Large, 0, false),
            (Lane::Sweep, 0, false),
        ] {
            let mut child = std::process::Command::new("sleep").arg("60").spawn().unwrap();
            let pid = Pid::from_child(&child);
            lower_priority(pid, lane, node_niceness);
            // SAFETY: it takes no pointer.
            let class = unsafe { libc::sched_getscheduler(pid.as_raw_pid()) };
            child.kill().and_then(|()| child.wait()).unwrap();
            assert_eq!(class == libc::SCHED_IDLE, is_idle, "{lane:?} at {node_niceness}");
        }
    }
}
