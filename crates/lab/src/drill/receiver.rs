//! A webhook destination, which can be made to refuse so that a backlog builds up.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use axum::Json;
use hyper::StatusCode;
use serde::Deserialize;
use tokio_util::task::AbortOnDropHandle;

use super::history::{Event, History};

pub struct Receiver {
    pub url: String,
    is_down: Arc<AtomicBool>,
    _serving: AbortOnDropHandle<std::io::Result<()>>,
}

#[derive(Deserialize)]
struct Message {
    data: Data,
}

#[derive(Deserialize)]
struct Data {
    ids: Vec<String>,
}

impl Receiver {
    pub async fn start(history: Arc<History>) -> anyhow::Result<Receiver> {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
        let (url, is_down) =
            (format!("http://{}/", listener.local_addr()?), Arc::new(AtomicBool::new(false)));
        let refuses = is_down.clone();
        let receive = async move |Json(message): Json<Message>| {
            if refuses.load(Relaxed) {
                return StatusCode::SERVICE_UNAVAILABLE;
            }
            history.note(Event::Delivered(message.data.ids));
            StatusCode::OK
        };
        let serving =
            tokio::spawn(axum::serve(listener, axum::Router::new().fallback(receive)).into_future());
        Ok(Receiver { url, is_down, _serving: AbortOnDropHandle::new(serving) })
    }

    pub fn set_down(&self, is_down: bool) {
        self.is_down.store(is_down, Relaxed);
    }
}
