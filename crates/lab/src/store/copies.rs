//! A forwarder's own copies of objects that never change, so that reading them crosses no link and finds no hot shard.

use anyhow::ensure;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use http_body_util::BodyExt;
use hyper::{Request, StatusCode};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};

use super::listing::Query;
use super::object::Meta;
use super::request::key_of;
use super::shards::Shards;

const LISTED_AT_ONCE: usize = 10_000;
const COPIED_AT_ONCE: usize = 32;

/// Copies what this process lacks of the objects under `bucket/prefix`, and says how many that was.
pub async fn copy_from_shards(shards: &Shards, prefix: &str) -> anyhow::Result<usize> {
    let mut query =
        Query { prefix: prefix.into(), delimiter: None, after: String::new(), limit: LISTED_AT_ONCE };
    let mut copied = 0;
    loop {
        let page = shards.list(query.clone()).await?;
        query.after = page.entries.keys().next_back().cloned().unwrap_or_default();
        let lacking = page.entries.into_iter().filter(|(name, _)| shards.disk.meta(name).is_none());
        let objects: Vec<_> = lacking.filter_map(|(name, meta)| Some((name, meta?))).collect();
        let copies = stream::iter(objects).map(|(name, meta)| copy(shards, name, meta));
        let count = async |sum, was_there| Ok(sum + usize::from(was_there));
        copied += copies.buffer_unordered(COPIED_AT_ONCE).try_fold(0, count).await?;
        if !page.more {
            return Ok(copied);
        }
    }
}

/// False if the object was deleted since it was listed.
async fn copy(shards: &Shards, name: String, meta: Meta) -> anyhow::Result<bool> {
    let (bucket, key) = (name.split('/').next().unwrap_or_default(), key_of(&name));
    let read = Request::get(format!("/{bucket}/{}", utf8_percent_encode(key, NON_ALPHANUMERIC)));
    let response = shards.forward(key, Default::default(), read.body(Bytes::new())?).await?;
    if response.status() == StatusCode::NOT_FOUND {
        return Ok(false);
    }
    ensure!(response.status().is_success(), "reading {name} gave {}", response.status());
    let (bytes, disk) = (response.into_body().collect().await?.to_bytes(), shards.disk.clone());
    tokio::task::spawn_blocking(move || disk.write_copy(&name, meta, bytes)).await??;
    Ok(true)
}
