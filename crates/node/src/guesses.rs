//! Tells of records whose time is a guess, or that were not wholly read, since searches pass them over in silence.

use futures::StreamExt;
use spoor_catalog::SourceState;
use spoor_search::{Event, Events};

pub(crate) fn warnings(state: &SourceState) -> Vec<String> {
    [about_times, about_fields, about_text, about_no_logs].iter().filter_map(|about| about(state)).collect()
}

fn about_no_logs(SourceState { source, no_logs, .. }: &SourceState) -> Option<String> {
    (no_logs.files > 0).then(|| {
        format!(
            "Pictures, PDFs and the like are not searched, and {} has {}: {}`spoor files` lists each.",
            source.name,
            no_logs.files,
            String::from_iter(no_logs.names.iter().map(|name| format!("{name}; ")))
        )
    })
}

fn about_times(SourceState { source, totals, .. }: &SourceState) -> Option<String> {
    (totals.guessed_times > 0).then(|| {
        format!(
            "{} of {} records of {} have a guessed time, so a time range may miss them and their times may be wrong. \
             Set the source's time_field, time_format, date_order or timezone, and reindex it; `spoor files` says which each file needs.",
            totals.guessed_times, totals.records, source.name
        )
    })
}

fn about_fields(SourceState { source, totals, .. }: &SourceState) -> Option<String> {
    (totals.records_without_fields > 0).then(|| {
        format!(
            "{} of {} records of {} have no fields, so only a search of their text finds them. They are malformed, \
             or the source's format needs setting; `spoor files` says which files.",
            totals.records_without_fields, totals.records, source.name
        )
    })
}

fn about_text(SourceState { source, totals, .. }: &SourceState) -> Option<String> {
    // The others end a file that was cut short, or have been dismissed.
    (totals.records_read_in_part > 0 && totals.files_undecoded > 0).then(|| {
        format!(
            "{} of {} records of {} could not be wholly decoded, so a search may miss what they say; \
             `spoor files` says which files, and why.",
            totals.records_read_in_part, totals.records, source.name
        )
    })
}

/// Adds to the summary of a search how many times of its sources are guessed, and what else it may pass over.
///
/// Even with no time range, since a histogram or a first sighting rests on the times too.
pub(crate) fn noted<'a>(searched: impl Iterator<Item = &'a SourceState> + Clone, events: Events) -> Events {
    let count = searched.clone().map(|state| state.totals.guessed_times).sum();
    let mut warnings = Vec::from_iter(searched.flat_map(|it| [about_times(it), about_text(it)]).flatten());
    let note = move |mut event| {
        if let Event::Summary(summary) = &mut event {
            summary.guessed_times = count;
            summary.warnings.append(&mut warnings);
        }
        event
    };
    events.map(note).boxed()
}
