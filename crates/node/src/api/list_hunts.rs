//! How far a watched list has been hunted back.

use serde::Serialize;
use spoor_catalog::Snapshot;
use spoor_lists::{List, Progress, Resumes};
use spoor_model::{TimeRange, Timestamp};

use super::Reply;

#[derive(Serialize)]
pub(super) struct HuntStatus {
    state: HuntState,
    entries_hunted: u64,
    floods: usize,
    unfinished: Vec<Unfinished>,
    #[serde(skip_serializing_if = "Option::is_none")]
    warning: Option<String>,
}

#[derive(Serialize)]
#[serde(rename_all = "lowercase")]
enum HuntState {
    Running,
    Partial,
    Complete,
}

#[derive(Serialize)]
struct Unfinished {
    from: Timestamp,
    to: Timestamp,
    reason: String,
    retry_at: Option<Timestamp>,
}

impl HuntStatus {
    pub fn of(list: &List, snapshot: &Snapshot) -> Reply<Self> {
        let progress = Progress::of(snapshot, &list.name)?;
        let has_new_limit = |it: &spoor_lists::Unfinished| matches!(it.resumes, Resumes::BeyondScanLimit(old) if old != list.settings.max_scan_bytes);
        let is_running = progress.is_behind(list) || progress.unfinished.iter().any(has_new_limit);
        let describe = |it: spoor_lists::Unfinished| Unfinished {
            from: it.time.from,
            to: it.time.to,
            reason: it.reason,
            retry_at: if let Resumes::At(time) = it.resumes { Some(time) } else { None },
        };
        let unfinished =
            Vec::from_iter(progress.unfinished.into_iter().map(describe).chain(unindexed(list, snapshot)));
        let state = match (is_running, unfinished.is_empty()) {
            (true, _) => HuntState::Running,
            (false, false) => HuntState::Partial,
            (false, true) => HuntState::Complete,
        };
        let (entries_hunted, floods) = (progress.entries_hunted, progress.floods.len());
        Ok(Self { state, entries_hunted, floods, unfinished, warning: list.hunt_warning(snapshot) })
    }
}

/// No hunt tries these again, since the commit that mends a file settles its lines.
fn unindexed(list: &List, snapshot: &Snapshot) -> Vec<Unfinished> {
    let mut gaps = Vec::new();
    for state in snapshot.sources().filter(|it| list.reads(&it.source)) {
        let undecoded = (state.totals.files_hiding_ascii > 0).then(|| {
            (TimeRange::ALL, "some text could not be decoded; see `spoor files --state undecoded`".into())
        });
        for (TimeRange { from, to }, reason) in state.gap().into_iter().chain(undecoded) {
            gaps.push(Unfinished {
                from,
                to,
                reason: format!("{}: {reason}", state.source.name),
                retry_at: None,
            });
        }
    }
    gaps
}
