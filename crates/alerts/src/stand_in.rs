//! What is listed and delivered in place of alerts whose stored copy cannot be read.
//!
//! The catalog still knows their rule, level, source and number, and mostly their IDs. So people hear that the rule fired, every count
//! stays true, and the alerts behind them are not held up. The real ones follow if they can ever be read.

use std::sync::Arc;

use spoor_lists::List;
use spoor_model::{AlertId, RuleInfo};
use xxhash_rust::xxh3::xxh3_128;

use crate::RuleBook;
use crate::batch::{Appendix, Counted, Entry, Opened, RuleKey, Section, SectionRef, batch_at};
use crate::error::{AlertsError, Result};
use crate::stored::Backend;

const REMOVED: &str = "(removed)";
/// No rule has it, since versions count from 1.
const NO_VERSION: u32 = 0;

impl Section {
    pub fn is_stand_in(&self) -> bool {
        self.rule.version == NO_VERSION
    }
}

impl SectionRef {
    /// For a listing or a lookup.
    pub async fn read_or_stand_in(&self, backend: &Backend, book: &RuleBook) -> Result<Opened> {
        let room = &backend.rooms.queries;
        match room.read(self, backend).await {
            Err(error @ AlertsError::Damaged(_)) => {
                Ok(room.admit(self.stand_in(&error, backend, book).await?).await)
            }
            outcome => outcome,
        }
    }

    pub async fn stand_in(&self, error: &AlertsError, backend: &Backend, book: &RuleBook) -> Result<Section> {
        tracing::error!(%error, alerts = self.matches, "the evidence of some alerts cannot be read");
        let snapshot = backend.catalog.latest();
        let rules = match book.as_written(&snapshot).await {
            Err(AlertsError::RulesLost(_)) => Default::default(),
            rules => rules?,
        };
        let lists = Vec::from_iter(List::all(&snapshot)?.iter().map(List::rule));
        let rule = rules
            .rules()
            .iter()
            .map(|rule| &**rule.info())
            .chain(&lists)
            .find(|it| RuleKey::of(&it.id) == self.label.rule);
        let rule = RuleInfo {
            id: rule.map_or(REMOVED, |rule| &rule.id).to_owned(),
            title: format!("Evidence lost: {}", rule.map_or(REMOVED, |rule| &rule.title)),
            level: self.label.level,
            tags: Vec::new(),
            author: rule.and_then(|rule| rule.author.clone()),
            version: NO_VERSION,
        };
        let batch = batch_at(&backend.catalog.ledger(), self.place.batch).await?;
        let appendix = batch.as_ref().map(Appendix::of).transpose()?.unwrap_or_default();
        let ids = appendix.remains(backend, self.place.section).await?.map(|it| it.ids).unwrap_or_default();
        let entry = |index| Entry {
            id: ids.get(index as usize).copied().unwrap_or_else(|| self.stand_in_id(index)),
            file: String::new(),
            record: 0,
            time: self.recorded_at,
            raw: format!("{error}. A backtest of the rule finds the line.").into(),
            tallies: Vec::new(),
            counted: Counted::Nothing,
        };
        let source =
            snapshot.source(self.label.source).map_or(REMOVED, |state| &state.source.name).to_owned();
        Ok(Section {
            rule: Arc::new(rule),
            source,
            entries: (0..self.matches).map(entry).collect(),
            groups: Default::default(),
        })
    }

    /// For an alert whose own ID is lost too. A section's differ only in their last bytes, so one entry of the index of IDs finds them all.
    pub fn stand_in_id(&self, entry: u64) -> AlertId {
        AlertId((self.first_stand_in() ^ u128::from(entry)).to_be_bytes())
    }

    /// The entry for which this ID stands in, if it is of this section.
    pub fn entry_of_stand_in(&self, id: AlertId) -> Option<u64> {
        let entry = u64::try_from(u128::from_be_bytes(id.0) ^ self.first_stand_in());
        entry.ok().filter(|entry| *entry < self.matches)
    }

    fn first_stand_in(&self) -> u128 {
        xxh3_128(format!("{} {}", self.object, self.place).as_bytes())
    }
}
