//! Notes the times of published files under the rules that judged them.

use std::collections::BTreeSet;

use super::{Draft, Stop};
use crate::state::{FileOutcome, PublishedFile};

/// The register of the saved rules, which is the alerts'. Only its version is read here.
const RULES: &str = "rules";

impl Draft<'_> {
    pub(super) fn note_coverage(&mut self, files: &[PublishedFile]) -> Result<(), Stop> {
        let rules = self.snapshot.register(RULES).map_or(0, |register| register.version);
        for source in BTreeSet::from_iter(files.iter().map(|it| it.file.source)) {
            self.change_source(source, |state, seq| {
                for file in files.iter().filter(|it| it.file.source == source) {
                    if let FileOutcome::Indexed { time, .. } = file.outcome {
                        state.reindexing.coverage.note_file(
                            rules,
                            file.facts.read_as_of.unwrap_or(seq),
                            time,
                        );
                    }
                }
            })?;
        }
        Ok(())
    }
}
