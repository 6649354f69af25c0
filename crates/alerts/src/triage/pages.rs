//! Where the pages are kept: each in two blobs, since no log could bring it back, and named by a register of its own.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use spoor_catalog::{AlertPosition, RegisterChange, RegisterUpdate, Snapshot};
use spoor_model::{ObjectId, ObjectKind, Seq};

use super::page::Page;
use crate::batch::SectionPosition;
use crate::error::{AlertsError, Result};
use crate::stored::{Backend, compute, decode, encode, pack};

const PREFIX: &str = "triage/";
const COPIES: usize = 2;

/// A page that is stored, and not yet read. No two overlap.
pub(super) struct PageRef {
    pub first: SectionPosition,
    pub last: SectionPosition,
    version: Seq,
    blobs: Vec<ObjectId>,
}

/// The names sort as the places do.
fn register_of(first: SectionPosition) -> String {
    format!("{PREFIX}{:016x}.{:08x}", first.batch, first.section)
}

/// Rises with every change to any alert.
pub(crate) fn version_in(snapshot: &Snapshot) -> Seq {
    snapshot.registers(PREFIX).map(|(_, register)| register.version).max().unwrap_or(0)
}

impl PageRef {
    /// In order.
    pub fn all(snapshot: &Snapshot) -> Result<Vec<Self>> {
        let pages = snapshot.registers(PREFIX).map(|(_, register)| {
            let (first, last) = decode(&register.value)?;
            Ok(Self { first, last, version: register.version, blobs: register.blobs.clone() })
        });
        pages.collect()
    }

    /// The one that holds the section, or could be extended to.
    pub fn at_or_before(all: &[Self], place: SectionPosition) -> Option<&Self> {
        all[..all.partition_point(|page| page.first <= place)].last()
    }

    /// `Damaged` only if every copy is.
    pub async fn read(&self, backend: &Backend) -> Result<Page> {
        let mut failure = AlertsError::Damaged("a page of triage has no object".to_owned());
        for blob in &self.blobs {
            match backend.read_packed_once(ObjectKind::Blob, *blob, None).await {
                Ok(page) => return Ok(page),
                Err(error) if matches!(failure, AlertsError::Damaged(_)) => failure = error,
                Err(_) => {}
            }
        }
        Err(failure)
    }

    fn deletion(&self) -> RegisterUpdate {
        RegisterUpdate::delete(register_of(self.first), self.version)
    }

    /// Fails a commit if the page has changed, and so may have grown.
    pub fn guard(&self) -> RegisterUpdate {
        RegisterUpdate { change: RegisterChange::Keep, ..self.deletion() }
    }
}

/// Uploads the pages, and gives what puts them in the place of `old`. The first of them begins at `from`.
pub(super) async fn write(
    backend: &Backend,
    old: Option<&PageRef>,
    from: SectionPosition,
    pages: Vec<Page>,
) -> Result<Vec<RegisterUpdate>> {
    let write = async |(number, page): (usize, Page)| {
        let (first, last) = page.bounds().expect("a page is written for some alert");
        let (first, expected) = if number == 0 { (from, old.map(|it| it.version)) } else { (first, None) };
        let (bytes, blobs) =
            (Bytes::from(compute(move || pack(&page)).await?), [(); COPIES].map(|()| backend.new_object()));
        try_join_all(blobs.map(|blob| backend.upload(ObjectKind::Blob, blob, bytes.clone()))).await?;
        let change = RegisterChange::Set { value: encode(&(first, last)).into(), blobs: blobs.into() };
        Ok(RegisterUpdate { name: register_of(first), expected, change })
    };
    try_join_all(pages.into_iter().enumerate().map(write)).await
}

/// Deletes the pages all of whose alerts have expired.
pub(crate) async fn forget(backend: &Backend, expired_through: AlertPosition) -> Result<()> {
    let all = PageRef::all(&backend.catalog.latest())?;
    let due =
        Vec::from_iter(all.iter().filter(|page| page.last.batch <= expired_through).map(PageRef::deletion));
    if !due.is_empty() {
        backend.transact(due, Vec::new()).await?;
    }
    Ok(())
}

/// Gives the pages of sections that are asked for in order, and so keeps only the last.
pub(crate) struct PageReader {
    backend: Backend,
    all: Vec<PageRef>,
    last_read: Option<(Vec<ObjectId>, Result<Arc<Page>>)>,
}

impl PageReader {
    pub fn new(backend: &Backend, snapshot: &Snapshot) -> Result<Self> {
        Ok(Self { backend: backend.clone(), all: PageRef::all(snapshot)?, last_read: None })
    }

    pub async fn page_of(&mut self, place: SectionPosition) -> Result<Arc<Page>> {
        loop {
            let Some(page) = PageRef::at_or_before(&self.all, place).filter(|page| place <= page.last) else {
                return Ok(Arc::default());
            };
            if let Some((_, outcome)) = self.last_read.as_ref().filter(|(blobs, _)| *blobs == page.blobs) {
                return outcome.clone();
            }
            let (blobs, outcome) = (page.blobs.clone(), page.read(&self.backend).await.map(Arc::new));
            if let Err(AlertsError::Damaged(_)) = outcome {
                // Nothing pins a page, so a slow reader may look for one that has since been written anew.
                self.all = PageRef::all(&*self.backend.catalog.confirmed().await?)?;
            }
            self.last_read = Some((blobs, outcome));
        }
    }

    /// None if it is lost, which must not hide the alerts themselves.
    pub async fn page_unless_lost(&mut self, place: SectionPosition) -> Result<Option<Arc<Page>>> {
        match self.page_of(place).await {
            Err(AlertsError::Damaged(_)) => Ok(None),
            outcome => outcome.map(Some),
        }
    }
}
