//! The alert of a flood none of whose lines can be read.

use std::sync::Arc;

use spoor_lists::List;
use spoor_model::{RuleInfo, Source, Timestamp};
use spoor_rules::row_id;

use super::{BatchWriter, Counted, Entry, Label, Listing, RuleKey};

impl BatchWriter {
    pub(crate) fn push_flood_without_line(
        &mut self,
        listing: Listing,
        (list, rule): (&List, &Arc<RuleInfo>),
        source: &Source,
        time: Timestamp,
    ) {
        let (key, level) = (RuleKey::of(&rule.id), rule.level);
        let label =
            Label { rule: key, level, source: source.id, historical: true, alerts: true, has_tallies: false };
        let count = listing.flood.as_ref().map_or(0, |(flood, _)| flood.count);
        let (id, group) =
            (row_id(&listing.subject(rule), time, &count.to_string()), listing.group(list, None));
        let raw = "Evidence lost: the index has counted these lines, but their files cannot be read.".into();
        let counted = Counted::Listed(listing.into());
        let entry = Entry { id, file: String::new(), record: 0, time, raw, tallies: Vec::new(), counted };
        self.add(label, rule, &source.name, group, entry);
    }
}
