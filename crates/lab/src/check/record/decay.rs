//! A bucket that loses and corrupts objects of the index.

use futures::TryStreamExt;
use object_store::{ObjectMeta, ObjectStoreExt};
use rand::RngExt;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

use super::{SEGMENTS, Session};
use crate::check::history::Event;

const BLOBS: &str = "spoor/blobs";
const ROUTER_PAGE_BYTES: usize = 4096;

impl Session {
    /// The object may be one that no query will read again.
    pub(super) async fn damage_segment(&self, mut random: SmallRng) -> object_store::Result<()> {
        let objects: Vec<_> = self.index.list(Some(&SEGMENTS.into())).try_collect().await?;
        // By size, since the large ones are those that last.
        let Ok(object) = objects.choose_weighted(&mut random, |object| object.size) else { return Ok(()) };
        let (how, bytes) = spoil(self.read(object).await?, 20_000, &mut random);
        self.overwrite(object, bytes, Event::IndexDamaged { what: format!("{} was {how}", object.location) })
            .await
    }

    pub(super) async fn damage_router(&self, mut random: SmallRng) -> object_store::Result<()> {
        let mut objects: Vec<_> = self.index.list(Some(&BLOBS.into())).try_collect().await?;
        objects.retain(|object| object.size >= ROUTER_PAGE_BYTES as u64);
        let Ok(object) = objects.choose_weighted(&mut random, |object| object.size) else { return Ok(()) };
        let bytes = self.read(object).await?;
        if !is_router(object, &bytes) {
            return Ok(());
        }
        let (how, bytes) =
            match objects.choose(&mut random).filter(|other| *other != object && random.random_ratio(1, 4)) {
                Some(other) => ("given another's bytes", Some(self.read(other).await?)),
                None => spoil(bytes, ROUTER_PAGE_BYTES / 2, &mut random),
            };
        self.overwrite(object, bytes, Event::RouterDamaged { what: format!("{} was {how}", object.location) })
            .await
    }

    async fn read(&self, object: &ObjectMeta) -> object_store::Result<Vec<u8>> {
        Ok(self.index.get(&object.location).await?.bytes().await?.to_vec())
    }

    async fn overwrite(
        &self,
        object: &ObjectMeta,
        bytes: Option<Vec<u8>>,
        event: Event,
    ) -> object_store::Result<()> {
        // First, since a write whose reply is lost has still happened.
        self.recorder.record(self.recorder.now(), event);
        match bytes {
            Some(bytes) => self.index.put(&object.location, bytes.into()).await.map(drop),
            None => self.index.delete(&object.location).await,
        }
    }
}

/// The rules and their counts are blobs too, and cannot be rebuilt. Only a router starts with a page whose checksum is
/// salted with the object's name.
fn is_router(object: &ObjectMeta, bytes: &[u8]) -> bool {
    let salt =
        object.location.filename().and_then(|name| u64::from_str_radix(name.split('-').next()?, 16).ok());
    salt.zip(bytes.get(..ROUTER_PAGE_BYTES)).is_some_and(|(salt, page)| {
        let mut hasher =
            crc32fast::Hasher::new_with_initial((salt.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as u32);
        hasher.update(&page[4..]);
        page[..4] == hasher.finalize().to_le_bytes()
    })
}

/// Says what it did, and gives what is left.
fn spoil(
    mut bytes: Vec<u8>,
    bytes_per_wrong_bit: usize,
    random: &mut SmallRng,
) -> (&'static str, Option<Vec<u8>>) {
    let length = bytes.len();
    let how = match random.random_range(0..5) {
        0 => return ("deleted", None),
        1 => {
            bytes.truncate(random.random_range(0..length));
            "cut short"
        }
        2 => {
            bytes[random.random_range(0..length)..].iter_mut().take(length / 4).for_each(|byte| *byte = 0);
            "partly zeroed"
        }
        _ => {
            for _ in 0..length.div_ceil(bytes_per_wrong_bit) {
                bytes[random.random_range(0..length)] ^= 1 << random.random_range(0..8);
            }
            "given wrong bits"
        }
    };
    (how, Some(bytes))
}
