//! Gives each section's history, from its page and the changes that are not folded yet.

use spoor_catalog::Snapshot;
use spoor_model::ObjectId;

use super::log;
use super::page::{Page, Touches};
use super::pages::PageRef;
use crate::batch::Place;
use crate::error::{AlertsError, Result};
use crate::stored::Backend;

/// Sections are asked for in order, so it keeps only the last page.
pub(crate) struct Reader {
    backend: Backend,
    pages: Vec<PageRef>,
    logged: Page,
    last_read: Option<(Vec<ObjectId>, Result<Page>)>,
}

impl Reader {
    pub fn new(backend: &Backend, snapshot: &Snapshot) -> Result<Self> {
        let mut logged = Page::default();
        for (order, _, change) in log::read(snapshot)? {
            change.event.inspect(|event| logged.add(order, event, &change.runs));
        }
        Ok(Self { backend: backend.clone(), pages: PageRef::all(snapshot)?, logged, last_read: None })
    }

    pub async fn touches(&mut self, place: Place) -> Result<Touches> {
        loop {
            let page = PageRef::at_or_before(&self.pages, place).map(|at| &self.pages[at]);
            let Some(page) = page.filter(|page| place <= page.last) else { return Ok(self.logged.of(place)) };
            if let Some((_, outcome)) = self.last_read.as_ref().filter(|(blobs, _)| *blobs == page.blobs) {
                return Ok(outcome.as_ref().map_err(Clone::clone)?.of(place).with(self.logged.of(place)));
            }
            let (blobs, outcome) = (page.blobs.clone(), page.read(&self.backend).await);
            if let Err(AlertsError::Damaged(_)) = outcome {
                // Nothing pins a page, so a slow reader may look for one that has since been written anew.
                *self = Self::new(&self.backend, &*self.backend.catalog.confirmed().await?)?;
            }
            self.last_read = Some((blobs, outcome));
        }
    }

    /// None if its page is lost, which must not hide the alerts themselves.
    pub async fn touches_unless_lost(&mut self, place: Place) -> Result<Option<Touches>> {
        match self.touches(place).await {
            Err(AlertsError::Damaged(_)) => Ok(None),
            outcome => outcome.map(Some),
        }
    }
}
