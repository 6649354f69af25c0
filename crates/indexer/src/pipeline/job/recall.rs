//! Looks up what the rules have said of a file's lines before, so that no line alerts twice.

use std::sync::Arc;

use spoor_catalog::{FileEntry, FileOutcome, Ledger};
use spoor_lists::Watcher;
use spoor_model::Seq;
use spoor_model::rotation::former_names;

use crate::failure::facts_under;
use crate::node::Node;
use crate::pipeline::admit::{Admitted, trouble};
use crate::pipeline::fetch::tools::Tools;
use crate::pipeline::identity::past::Review;
use crate::pipeline::index::crew::FileResult;
use crate::pipeline::index::recut;
use crate::pipeline::index::watching::needs_recorded;
use crate::task::Outcome;

/// Gives each file the past that it is to be judged by.
pub(super) async fn recall(
    node: &Node,
    ledger: &Ledger,
    watcher: &Watcher,
    mut files: Vec<&mut Admitted>,
) -> Result<(), Outcome> {
    let recall_one = |file: &&mut Admitted| {
        let Admitted { item, plan, .. } = &**file;
        let state = ledger.snapshot().source(item.source.id);
        // An order that could not be carried out is still owed. Rules that read only this source have not met the lines
        // of another.
        let is_due = |entry: &FileEntry| {
            item.is_redone
                || entry.facts.kept.is_some()
                || entry.file.source != item.source.id
                || state.is_some_and(|it| it.must_reindex(entry))
        };
        let (mut past, mut lineage) = plan.past(facts_under(&item.source.settings.read).reading, is_due);
        // One that expired unread could have had any of its lines.
        let unread = file.replaces.iter().filter(|it| !it.knows_a_text());
        let has_expired = unread.chain(plan.continued()).any(|it| it.outcome == FileOutcome::Expired);
        past.expired_before = state.filter(|_| has_expired).map(|it| it.retained_from);
        past.historical_bytes = file.historical_bytes;
        if let Some(cuts) = &file.old_cuts {
            past.old_cuts = cuts.clone();
            (past.review, past.cut, lineage.is_reframed) = (Review::Live, None, true);
        }
        let earlier = || plan.sources().chain(file.replaces.iter().filter(|_| item.is_redone));
        past.lists_version = earlier().map(|entry| entry.facts.lists_version).min().unwrap_or(Seq::MAX);
        past.was_hunted = earlier().any(|entry| entry.facts.hunted > 0);
        if !((item.runs_rules && past.review != Review::None) || needs_recorded(watcher, &past)) {
            lineage.batches.clear();
        }
        (past, lineage)
    };
    let (pasts, lineages): (Vec<_>, Vec<_>) = files.iter().map(recall_one).unzip();
    let recorded = node.rules.recorded(&lineages, former_names).await.map_err(trouble)?;
    for ((file, mut past), recorded) in files.iter_mut().zip(pasts).zip(recorded) {
        past.recorded = recorded;
        Arc::make_mut(&mut file.item).past = Arc::new(past);
    }
    Ok(())
}

/// True if reading the file has shown that it must be read in another way.
pub(super) async fn note_misjudgement(
    tools: &Tools,
    admitted: &mut Admitted,
    FileResult { read, mark, findings, .. }: &FileResult,
) -> bool {
    let (Ok(summary), past) = (read, admitted.item.past.clone()) else { return false };
    // A line that was saved when half written must stay, though its writer has still not finished it.
    if admitted.item.is_open
        && summary.is_unfinished
        && mark.bytes < past.old_bytes
        && past.old_bytes < u64::MAX
    {
        Arc::make_mut(&mut admitted.item).is_open = false;
        return true;
    }
    let is_recut = admitted.item.runs_rules && past.cut.is_some_and(|cut| !findings.was_cut_as(cut));
    if is_recut {
        admitted.old_cuts = Some(recut::old_cuts(tools, admitted).await);
    }
    is_recut
}
