//! A node's process, as seen from outside: every request and reply passes through it, and it can be
//! paused or crashed between any two of them.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use spoor_model::Environment;
use spoor_net::{Frames, NetError, NodeAddress, Transport};
use tokio::sync::watch;

/// Of all that the process sends.
const SLOW_LINK_DELAY: Duration = Duration::from_millis(200);
/// 100 Mbit/s.
const SLOW_LINK_BYTES_PER_MS: u64 = 12_500;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Status {
    #[default]
    Running,
    /// Nothing goes in or out until it runs again. Its timers still fire.
    Paused,
    Crashed,
}

#[derive(Debug, Default)]
pub struct Process {
    status: watch::Sender<Status>,
    /// What befalls it after so many more steps.
    fate: Mutex<Option<(u64, Status)>>,
    /// The share of calls that are lost or delayed, on the way out and on the way back alike.
    message_fault_rate: Mutex<f64>,
    has_slow_link: Mutex<bool>,
    /// Transfers take turns on a slow link.
    link: tokio::sync::Mutex<()>,
}

impl Process {
    pub fn status(&self) -> Status {
        *self.status.borrow()
    }

    /// A crash is final.
    pub fn set(&self, status: Status) {
        self.fate.lock().take();
        self.status.send_modify(|now| *now = if *now == Status::Crashed { *now } else { status });
    }

    pub fn set_after_steps(&self, steps: u64, status: Status) {
        *self.fate.lock() = Some((steps, status));
    }

    pub fn set_message_fault_rate(&self, rate: f64) {
        *self.message_fault_rate.lock() = rate;
    }

    /// To its peers and the store alike.
    pub fn set_slow_link(&self, is_slow: bool) {
        *self.has_slow_link.lock() = is_slow;
    }

    pub(crate) async fn delay_if_slow(&self) {
        if *self.has_slow_link.lock() {
            tokio::time::sleep(SLOW_LINK_DELAY).await;
        }
    }

    pub(crate) async fn carry_if_slow(&self, bytes: u64) {
        for _ in (0..bytes / SLOW_LINK_BYTES_PER_MS).take_while(|_| *self.has_slow_link.lock()) {
            let _turn = self.link.lock().await;
            tokio::time::sleep(Duration::from_millis(1)).await;
            // As a socket would.
            spoor_store::Arrivals::note(SLOW_LINK_BYTES_PER_MS as usize);
        }
    }

    pub async fn wait_for(&self, condition: impl Fn(Status) -> bool) {
        let _ = self.status.subscribe().wait_for(|status| condition(*status)).await;
    }

    /// One request leaves the process, or one reply enters it.
    pub async fn step(&self) {
        let due = self.fate.lock().as_mut().and_then(|(steps, status)| {
            *steps = steps.saturating_sub(1);
            (*steps == 0).then_some(*status)
        });
        if let Some(status) = due {
            self.set(status);
        }
        self.running().await;
    }

    async fn running(&self) {
        if self.status() != Status::Running {
            self.wait_for(|status| status == Status::Running).await;
        }
    }

    /// The way out of this process. `find` gives the process at an address, which must run to answer.
    pub fn transport(
        self: &Arc<Self>,
        network: Arc<dyn Transport>,
        find: impl Fn(&NodeAddress) -> Option<Arc<Process>> + Send + Sync + 'static,
        dice: Environment,
    ) -> Arc<dyn Transport> {
        Arc::new(Wire { caller: self.clone(), network, find: Box::new(find), dice })
    }
}

type Directory = dyn Fn(&NodeAddress) -> Option<Arc<Process>> + Send + Sync;

struct Wire {
    caller: Arc<Process>,
    network: Arc<dyn Transport>,
    find: Box<Directory>,
    dice: Environment,
}

const MESSAGE_DELAY_MAX_MS: u64 = 5_000;

fn connection_lost() -> Result<Bytes, NetError> {
    Err(NetError("connection lost".into()))
}

impl Transport for Wire {
    fn open(&self, node: &NodeAddress, service: &str, request: Bytes) -> Frames {
        let (caller, callee, dice) = (self.caller.clone(), (self.find)(node), self.dice.clone());
        let rate = *caller.message_fault_rate.lock();
        let unlucky = || ((dice.random() % 1_000) as f64) < rate * 1_000.0;
        let (request_strays, reply_is_lost) = (unlucky(), unlucky());
        let delay = Duration::from_millis(dice.random() % MESSAGE_DELAY_MAX_MS);
        let mut frames = self.network.open(node, service, request);
        let peer = callee.clone().filter(|callee| !Arc::ptr_eq(callee, &caller));
        let awake = move || {
            let callee = callee.clone();
            async move {
                if let Some(callee) = callee {
                    callee.wait_for(|status| status != Status::Paused).await;
                }
            }
        };
        let call = async move {
            caller.step().await;
            if peer.is_some() {
                caller.delay_if_slow().await;
            }
            if request_strays {
                // The caller gives up on it, but it arrives all the same, perhaps after its retry.
                tokio::spawn(async move {
                    tokio::time::sleep(delay).await;
                    awake().await;
                    frames.next().await;
                });
                return stream::iter([connection_lost()]).boxed();
            }
            awake().await;
            let arrive = move |frame| {
                let (caller, peer, awake) = (caller.clone(), peer.clone(), awake());
                async move {
                    if let Some(peer) = peer {
                        peer.delay_if_slow().await;
                    }
                    awake.await;
                    caller.step().await;
                    if reply_is_lost { connection_lost() } else { frame }
                }
            };
            frames.then(arrive).boxed()
        };
        stream::once(call).flatten().boxed()
    }
}
