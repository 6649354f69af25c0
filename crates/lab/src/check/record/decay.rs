//! A bucket that loses and corrupts objects of the index.

use futures::TryStreamExt;
use object_store::ObjectStoreExt;
use rand::RngExt;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

use super::{SEGMENTS, Session};
use crate::check::history::Event;

impl Session {
    /// The object may be one that no query will read again.
    pub(super) async fn damage_index(&self, mut random: SmallRng) -> object_store::Result<()> {
        let objects: Vec<_> = self.index.list(Some(&SEGMENTS.into())).try_collect().await?;
        // By size, since the large ones are those that last.
        let Ok(object) = objects.choose_weighted(&mut random, |object| object.size) else { return Ok(()) };
        let path = &object.location;
        let mut bytes = self.index.get(path).await?.bytes().await?.to_vec();
        let (length, kind) = (bytes.len(), random.random_range(0..5));
        let what = match kind {
            0 => "deleted",
            1 => {
                bytes.truncate(random.random_range(0..length));
                "cut short"
            }
            2 => {
                bytes[random.random_range(0..length)..]
                    .iter_mut()
                    .take(length / 4)
                    .for_each(|byte| *byte = 0);
                "partly zeroed"
            }
            _ => {
                for _ in 0..length.div_ceil(20_000) {
                    bytes[random.random_range(0..length)] ^= 1 << random.random_range(0..8);
                }
                "given wrong bits"
            }
        };
        // First, since a write whose reply is lost has still happened.
        self.recorder.record(self.recorder.now(), Event::IndexDamaged { what: format!("{path} was {what}") });
        if kind == 0 {
            self.index.delete(path).await
        } else {
            self.index.put(path, bytes.into()).await.map(drop)
        }
    }
}
