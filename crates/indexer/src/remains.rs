//! What can still be read of the lines of files that are gone.

use futures::{StreamExt, TryStreamExt, stream};
use spoor_catalog::{FileEntry, Ledger, Segment};
use spoor_model::Source;

use crate::certainty::Certainty;
use crate::pipeline::{HeldBlocks, holders};
use crate::{Error, Indexer, VersionState};

const REQUESTS_AT_ONCE: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Remains {
    /// The index has a copy of some lines, or the bucket an old version.
    Sound,
    /// Some lines cannot be read now, but others can, or they may come back.
    Impaired,
    /// A segment cannot be read, and has not been examined yet.
    Unknown,
    Nothing,
}

async fn may_be_damaged(ledger: &Ledger, entry: &FileEntry) -> Result<bool, Error> {
    Ok(holders(ledger, entry).await?.iter().any(|it| it.damaged.is_some()))
}

impl Indexer {
    /// It asks the index and the bucket themselves, since neither an entry nor an attempt that failed proves anything.
    pub(crate) async fn remains_of(
        &self,
        ledger: &Ledger,
        source: &Source,
        entries: Vec<FileEntry>,
    ) -> Result<Vec<(FileEntry, Remains)>, Error> {
        let (has_damage, mut unsure) =
            (ledger.snapshot().segments().any(|it| it.damaged.is_some()), Vec::new());
        for entry in &entries {
            if !entry.facts.copied || (has_damage && may_be_damaged(ledger, entry).await?) {
                unsure.push(entry);
            }
        }
        let (held, versions) =
            (&HeldBlocks::of(&self.node, ledger, unsure).await?, &self.old_versions(source));
        let judge = |entry: FileEntry| async move {
            let remains = match held.damage(&entry) {
                None if held.may_have_copy(&entry) => Remains::Sound,
                _ if entry.records() == 0 => Remains::Nothing,
                Some(Certainty::Suspected) => Remains::Unknown,
                Some(_) if held.has_copy(&entry) => Remains::Impaired,
                damage => match versions.state_of(&entry).await.map_err(Error::unavailable)? {
                    VersionState::Readable if damage.is_none() => Remains::Sound,
                    VersionState::Readable | VersionState::Withheld => Remains::Impaired,
                    VersionState::NotKept => Remains::Nothing,
                },
            };
            Ok((entry, remains))
        };
        stream::iter(entries).map(judge).buffered(REQUESTS_AT_ONCE).try_collect().await
    }

    /// Whether a damaged segment has taken rows of it, which a rebuild has tried in vain to make again.
    pub async fn has_lost_rows(&self, ledger: &Ledger, entry: &FileEntry) -> Result<bool, Error> {
        let has_tried = |segment: &&Segment| {
            let unrebuilt = ledger.snapshot().unrebuilt(segment);
            unrebuilt.all_were_tried()
                && unrebuilt.times(entry.file.source).any(|it| it.overlaps(entry.time()))
        };
        Ok(holders(ledger, entry).await?.iter().any(has_tried)
            && HeldBlocks::of(&self.node, ledger, vec![entry]).await?.damage(entry)
                > Some(Certainty::Suspected))
    }
}
