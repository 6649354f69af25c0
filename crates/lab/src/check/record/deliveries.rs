//! Records what the webhook is sent for the checker's own rules.

use std::collections::HashSet;
use std::sync::Arc;

use parking_lot::Mutex;
use serde::Deserialize;
use tokio::net::TcpListener;

use super::scope::Scope;
use crate::check::history::{Alert, Event};
use crate::check::recorder::Recorder;
use crate::judging::Receiver;

/// Of the alerts that were acknowledged.
pub type Ids = Arc<Mutex<HashSet<String>>>;

#[derive(Deserialize)]
struct Data {
    rule: String,
    ids: Vec<String>,
    alerts: Vec<Alert>,
}

pub fn receive(
    listener: TcpListener,
    recorder: Arc<Recorder>,
    scope: Scope,
) -> std::io::Result<(Receiver, Ids)> {
    let delivered = Ids::default();
    let shared = delivered.clone();
    let take = move |Data { rule, ids, mut alerts }| {
        if scope.owns(&rule) {
            alerts.iter_mut().for_each(|alert| scope.shorten(&mut alert.rule));
            recorder.record(recorder.now(), Event::Delivered { ids: ids.clone(), alerts });
            shared.lock().extend(ids);
        }
    };
    Ok((Receiver::start(listener, take)?, delivered))
}
