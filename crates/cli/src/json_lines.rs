//! A streamed answer of a node, line by line.

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde::de::DeserializeOwned;
use tokio::io::{AsyncBufRead, AsyncBufReadExt};

/// A response of JSON lines.
pub struct Lines {
    pub body: Box<dyn AsyncBufRead + Unpin>,
    pub line: Vec<u8>,
    /// The node has promised an empty line at the end, which is still to come.
    pub awaits_mark: bool,
}

impl Lines {
    pub async fn next<T: DeserializeOwned>(&mut self) -> Result<Option<T>> {
        self.advance().await?;
        self.current().map(serde_json::from_slice).transpose().context("cannot read the node's answer")
    }

    /// Nothing is lost if the future is dropped.
    pub async fn advance(&mut self) -> Result<()> {
        if self.current().is_some() {
            self.line.clear();
        }
        // The cause is passed on as text, so that a broken connection is not taken for a closed output pipe.
        let read = self.body.read_until(b'\n', &mut self.line).await;
        if self.current().is_none()
            && let Ok(last) = serde_json::from_slice::<serde_json::Value>(&self.line)
            && let Some(cause) = last["error"].as_str()
        {
            bail!("the answer was cut short: {cause}");
        }
        read.map_err(|error| anyhow!("the answer was cut short: {error}"))?;
        if self.line == b"\n" {
            (self.line, self.awaits_mark) = (Vec::new(), false);
        }
        ensure!(
            self.line.is_empty() && !self.awaits_mark || self.current().is_some(),
            "the answer was cut short"
        );
        Ok(())
    }

    /// `None` at the end.
    pub fn current(&self) -> Option<&[u8]> {
        self.line.strip_suffix(b"\n")
    }
}
