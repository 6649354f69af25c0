//! The files that are due, newest first, out of a ledger that is in order of key and too large to sort.
//!
//! Only *stretches* of keys are held, each with the time of its newest due file. Where keys hold dates, a stretch is
//! read once or twice more. Where they are random, it is read once for each day that it spans.

use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::ops::Bound::{self, Excluded, Included, Unbounded};
use std::time::Duration;

use futures::TryStreamExt;
use spoor_catalog::{FileEntry, Ledger, SourceState};
use spoor_model::{SourceId, Timestamp};

use crate::Error;

pub(crate) const ALL_KEYS: (Bound<&str>, Bound<&str>) = (Unbounded, Unbounded);
const STRETCH_FILES: usize = 10_000;
/// A file may go before one that is this much newer.
const LEEWAY: Duration = Duration::from_hours(24);

/// If the file is due, the time by which it is sorted.
type IfDue<'a> = &'a (dyn Fn(&SourceState, &FileEntry) -> Option<Timestamp> + Sync);

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Stretch {
    /// Newer files here have been taken.
    newest: Timestamp,
    source: SourceId,
    first: String,
    /// A name, which stands for its displaced entries too.
    last: String,
}

pub(crate) struct Queue<'a> {
    if_due: IfDue<'a>,
    stretches: BinaryHeap<Stretch>,
    /// Out of their stretches, newest last.
    ready: Vec<(Timestamp, Box<FileEntry>)>,
}

impl Stretch {
    /// Keys must rise.
    fn grow(stretch: &mut Option<Self>, time: Timestamp, entry: FileEntry) {
        let file = &entry.file;
        let first =
            || Self { newest: time, source: file.source, first: file.key.clone(), last: String::new() };
        let stretch = stretch.get_or_insert_with(first);
        (stretch.newest, stretch.last) = (stretch.newest.max(time), entry.name().to_owned());
    }
}

impl<'a> Queue<'a> {
    pub fn new(if_due: IfDue<'a>) -> Self {
        Self { if_due, stretches: BinaryHeap::new(), ready: Vec::new() }
    }

    /// The least key after a name and its displaced entries.
    pub fn key_after(name: &str) -> String {
        format!("{name}\u{1}")
    }

    /// Adds the source's due files among these keys, and gives how many they are.
    pub async fn survey(
        &mut self,
        ledger: &Ledger,
        state: &SourceState,
        keys: (Bound<&str>, Bound<&str>),
    ) -> Result<u64, Error> {
        let mut entries = ledger.entries(state.source.id, keys);
        let (mut due, mut passed, mut stretch) = (0, 0, None);
        while let Some(entry) = entries.try_next().await? {
            if let Some(time) = (self.if_due)(state, &entry) {
                due += 1;
                Stretch::grow(&mut stretch, time, entry);
            }
            passed += 1;
            self.stretches.extend(stretch.take_if(|_| passed % STRETCH_FILES == 0));
        }
        self.stretches.extend(stretch);
        Ok(due)
    }

    pub fn is_empty(&self) -> bool {
        self.newest().is_none()
    }

    /// No file that has yet to be taken has a later time.
    pub fn newest(&self) -> Option<Timestamp> {
        self.stretches.peek().map(|stretch| stretch.newest).max(self.ready.last().map(|(time, _)| *time))
    }

    /// The newest that have not been taken. Those of the sources to `skip` are dropped.
    pub async fn take(
        &mut self,
        ledger: &Ledger,
        most: usize,
        skip: &BTreeSet<SourceId>,
    ) -> Result<BTreeMap<SourceId, Vec<FileEntry>>, Error> {
        self.ready.retain(|(_, entry)| !skip.contains(&entry.file.source));
        while self.ready.len() < most
            && let Some(stretch) = self.stretches.pop()
        {
            if let Some(state) =
                ledger.snapshot().source(stretch.source).filter(|_| !skip.contains(&stretch.source))
            {
                self.open(ledger, state, stretch).await?;
            }
        }
        self.ready.sort_by_key(|(time, _)| *time);
        let mut by_source = BTreeMap::<_, Vec<_>>::new();
        for (_, entry) in self.ready.drain(self.ready.len().saturating_sub(most)..).rev() {
            by_source.entry(entry.file.source).or_default().push(*entry);
        }
        Ok(by_source)
    }

    async fn open(&mut self, ledger: &Ledger, state: &SourceState, stretch: Stretch) -> Result<(), Error> {
        let floor = self.stretches.peek().map_or(Timestamp::MIN, |next| next.newest.minus(LEEWAY));
        // Its last file may have been displaced since the survey.
        let end = Self::key_after(&stretch.last);
        let mut entries = ledger.entries(stretch.source, (Included(&stretch.first), Excluded(&end)));
        let mut older = None;
        while let Some(entry) = entries.try_next().await? {
            match (self.if_due)(state, &entry).filter(|time| *time <= stretch.newest) {
                None => {}
                Some(time) if time < floor => Stretch::grow(&mut older, time, entry),
                Some(time) => self.ready.push((time, entry.into())),
            }
        }
        self.stretches.extend(older);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use object_store::memory::InMemory;
    use spoor_catalog::{Catalog, Command, FileOutcome, Member, PublishedFile};
    use spoor_model::{Environment, FileId, FileRef, FileVersion, TimeRange};
    use spoor_net::Services;
    use spoor_net::memory::Network;

    use super::*;
    use crate::reindex::if_due;
    use crate::task::{Reason, SECONDS_PER_DAY, Task};

    const FILES: u64 = 25_000;
    const FILES_A_DAY: u64 = 1_000;

    fn file(source: SourceId, number: u64) -> PublishedFile {
        let time = Timestamp::from_seconds((number / FILES_A_DAY) as i64 * SECONDS_PER_DAY);
        let key = if source.0 == 1 { number } else { number.wrapping_mul(0x9e37_79b9_7f4a_7c15) };
        let version = FileVersion::new("e", 1, time);
        PublishedFile {
            file: FileRef { id: FileId(number), source, key: format!("{key:020}"), version },
            replaces: None,
            outcome: FileOutcome::Indexed {
                records: 1,
                log_bytes: 1,
                time: TimeRange::at(time),
                warning: None,
            },
            facts: Default::default(),
            alerts: Vec::new(),
            log: None,
        }
    }

    async fn catalog() -> Catalog {
        let (services, me) = (Services::default(), Member::new("a", 1));
        let (store, transport) = (Arc::new(InMemory::new()), Network::default().join("a", services.clone()));
        Catalog::start(store, transport, &services, me, Environment::system(), Default::default())
            .await
            .unwrap()
    }

    #[tokio::test]
    async fn a_file_that_is_displaced_past_an_earlier_version_still_comes() {
        let (catalog, source) = (catalog().await, SourceId(1));
        let add = Command::AddSource {
            name: "a".into(),
            url: "/a".into(),
            added_at: Timestamp(0),
            settings: Default::default(),
        };
        catalog.commit(add).await.unwrap();
        let write = async |id: u64| {
            let mut new = PublishedFile { log: Some(Default::default()), ..file(source, 0) };
            (new.file.id, new.replaces) = (FileId(id), id.checked_sub(1).map(FileId));
            catalog
                .commit(Command::Publish { files: vec![new], segments: Vec::new(), alerts: Vec::new() })
                .await
                .unwrap();
        };
        write(0).await;
        write(1).await;
        catalog.commit(Command::Reindex { source, time: TimeRange::ALL }).await.unwrap();
        let mut queue = Queue::new(&if_due);
        queue.survey(&catalog.ledger(), catalog.latest().source(source).unwrap(), ALL_KEYS).await.unwrap();
        write(2).await;
        let taken = queue.take(&catalog.ledger(), 9, &BTreeSet::new()).await.unwrap();
        assert_eq!(BTreeSet::from_iter(taken[&source].iter().map(|it| it.file.id.0)), [0, 1].into());
    }

    #[tokio::test]
    async fn each_file_comes_once_and_newest_first_whether_keys_rise_with_time_or_are_random() {
        let (catalog, mut queue) = (catalog().await, Queue::new(&if_due));
        for source in [SourceId(1), SourceId(2)] {
            let (name, url) = (source.0.to_string(), format!("/{}", source.0));
            let files = (0..FILES).map(|number| file(source, number)).collect();
            for command in [
                Command::AddSource { name, url, added_at: Timestamp(0), settings: Default::default() },
                Command::Publish { files, segments: Vec::new(), alerts: Vec::new() },
                Command::Reindex { source, time: TimeRange::ALL },
            ] {
                catalog.commit(command).await.unwrap();
            }
            let due =
                queue.survey(&catalog.ledger(), catalog.latest().source(source).unwrap(), ALL_KEYS).await;
            assert_eq!(due.unwrap(), FILES);
        }
        let (mut taken, mut oldest) = (BTreeSet::new(), i64::MAX - 1);
        while !queue.is_empty() {
            let step = queue.take(&catalog.ledger(), 500, &BTreeSet::new()).await.unwrap();
            let task = |entry: FileEntry| Task::of(entry.file.clone(), Reason::reindex(&entry));
            let tasks: Vec<_> = step.into_values().flatten().map(task).collect();
            assert!(
                tasks
                    .iter()
                    .all(|task| task.day() <= oldest + 1 && taken.insert((task.source, task.key.clone())))
            );
            oldest = tasks.iter().map(Task::day).fold(oldest, i64::min);
        }
        assert_eq!(taken.len() as u64, 2 * FILES);
    }
}
