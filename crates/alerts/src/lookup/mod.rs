//! Finds an alert by its ID.
//!
//! An ID is a hash, which says nothing of where its alert was recorded. So an index names the sections to read, and
//! only the batches that it does not cover yet are searched.

mod index;
mod indexing;
mod run;

use std::sync::Arc;

use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, future, stream};
use spoor_catalog::Ledger;
use spoor_model::{AlertId, ObjectKind};

use self::index::Index;
pub(crate) use self::index::REGISTER;
pub(crate) use self::indexing::run as keep_index;
use self::run::{Key, Run, key_of};
use crate::batch::{Place, READ_AHEAD, Section, SectionRef, batch_at, section_at, sections_of};
use crate::error::{AlertsError, Result};
use crate::listing::Selection;
use crate::spans::{self, Sought};
use crate::stored::{Backend, run_apart};
use crate::triage::Reader;
use crate::{AlertFilter, ListedAlert, RuleBook};

/// None only if no alert that the filter allows has this ID.
pub(crate) async fn find(
    backend: &Backend,
    book: &RuleBook,
    id: AlertId,
    filter: AlertFilter,
) -> Result<Option<ListedAlert>> {
    let ledger = backend.catalog.confirmed_ledger().await?;
    let selection = Arc::new(Selection::new(filter, ledger.snapshot())?);
    let mut index = Index::of(ledger.snapshot())?;
    let places = match places_of(backend, &index, key_of(id)).await {
        Err(AlertsError::Damaged(cause)) => {
            indexing::discard(backend, &index, &cause).await?;
            index = index.discarded();
            Vec::new()
        }
        places => places?,
    };
    let read = |at: SectionRef| {
        let (backend, book, selection) = (backend.without_waiting(), book.clone(), selection.clone());
        run_apart(async move {
            let opened = at.read_or_stand_in(&backend, &book).await?;
            opened.keep(move |section| (search(&at, section, id, &selection), at)).await
        })
    };
    let mut sections =
        candidates(backend, &ledger, &selection, places, index).map_ok(read).try_buffered(READ_AHEAD).boxed();
    let mut unreadable = None;
    while let Some((finding, at)) = sections.try_next().await? {
        match finding {
            Finding::Nothing => {}
            Finding::Unreadable(cause) => unreadable = Some(cause),
            Finding::Alert(entry, alert) => {
                let mut triage = Reader::new(backend, ledger.snapshot())?;
                let touches = triage.touches_unless_lost(at.place).await?;
                let history = touches.as_ref().map(|it| it.history(entry)).unwrap_or_default();
                if let Some(alert) =
                    selection.among(&at, [(entry, *alert)].into_iter(), touches.as_ref()).pop()
                {
                    return Ok(Some(ListedAlert { history, ..alert }));
                }
            }
        }
    }
    match unreadable {
        Some(cause) => {
            Err(AlertsError::Unavailable(format!("it may be among alerts that cannot be read: {cause}")))
        }
        None => Ok(None),
    }
}

/// What a lookup keeps of a section.
enum Finding {
    Nothing,
    Unreadable(String),
    Alert(usize, Box<ListedAlert>),
}

fn search(at: &SectionRef, section: Section, id: AlertId, selection: &Selection) -> Finding {
    if !selection.allows(at, &section) {
        return Finding::Nothing;
    }
    let own = section.entries.iter().position(|entry| entry.id == id);
    match own.or(at.entry_of_stand_in(id).map(|entry| entry as usize)) {
        Some(entry) => {
            let alert = section.into_alerts(at.clone()).nth(entry);
            alert.map_or(Finding::Nothing, |alert| Finding::Alert(entry, alert.into()))
        }
        None if section.is_stand_in() => Finding::Unreadable(section.entries[0].raw.to_string()),
        None => Finding::Nothing,
    }
}

async fn places_of(backend: &Backend, index: &Index, key: Key) -> Result<Vec<Place>> {
    let probe = async |run: &Run| {
        let read = |range| backend.read_once(ObjectKind::Blob, run.object, Some(range));
        let bucket = run.bucket_of(key);
        let frame = run.frame_from(&read(Run::offsets_of(bucket)).await?)?;
        run.entries_in(bucket, &read(frame).await?)
    };
    let entries = future::try_join_all(index.runs_for(key).map(probe)).await?;
    Ok(entries.into_iter().flatten().filter(|entry| entry.0 == key).map(|entry| entry.1).collect())
}

/// The sections that the index names, then those that it does not cover, the newest first.
fn candidates<'a>(
    backend: &Backend,
    ledger: &'a Ledger,
    selection: &'a Selection,
    places: Vec<Place>,
    Index { through, unread, .. }: Index,
) -> BoxStream<'a, Result<SectionRef>> {
    let named = stream::iter(places).then(|place| section_at(ledger, place)).try_filter_map(future::ok);
    let unread = stream::iter(unread).then(|position| batch_at(ledger, position)).try_filter_map(future::ok);
    let uncovered = Sought { positions: through + 1..u64::MAX, newest_first: true, ..selection.sought() };
    let unread = unread
        .and_then(|batch| future::ready(sections_of(&batch)))
        .map_ok(|sections| stream::iter(sections).map(Ok));
    let all =
        named.chain(spans::sections(backend.clone(), ledger.clone(), uncovered)).chain(unread.try_flatten());
    all.try_filter(|section| future::ready(selection.wants(section))).boxed()
}
