//! Fetches the lines that counting alerts show. The windows keep only where each was recorded.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::{StreamExt, stream};
use spoor_catalog::Ledger;
use spoor_model::{AlertId, SourceId};
use spoor_rules::{Line, LinePlace, Verdict};
use xxhash_rust::xxh3::xxh3_128;

use super::read_ahead::ReadAhead;
use crate::BatchWriter;
use crate::batch::{Entry, Place, READ_AHEAD, SectionRef, section_at};
use crate::error::{AlertsError, Result};
use crate::stored::Backend;

pub(super) async fn write_alerts(
    backend: &Backend,
    read_ahead: &ReadAhead,
    ledger: &Ledger,
    verdicts: Vec<Verdict>,
    writer: &mut BatchWriter,
) -> Result<()> {
    let mut by_section = BTreeMap::<_, Vec<Verdict>>::new();
    for verdict in verdicts {
        match verdict.is_silent() {
            true => write_silent(ledger, verdict, writer),
            false => by_section.entry((verdict.line.batch, verdict.line.section)).or_default().push(verdict),
        }
    }
    let fetch = |verdicts: Vec<Verdict>| async {
        (fetch(backend, read_ahead, ledger, verdicts[0].line).await, verdicts)
    };
    let mut sections = stream::iter(by_section.into_values()).map(fetch).buffered(READ_AHEAD);
    while let Some((fetched, verdicts)) = sections.next().await {
        let (source, entries) = open(backend, fetched?).await?;
        for verdict in verdicts {
            let recorded = entries.get(verdict.line.entry as usize).map(|entry| {
                let &Entry { id, record, time, ref file, ref raw, .. } = entry;
                Line { id, source, file: file.clone(), record, time, raw: raw.to_string() }
            });
            let line = recorded.unwrap_or_else(|| stand_in(source, &verdict));
            writer.push_counted(verdict, line, |id| name_of(ledger, id));
        }
    }
    Ok(())
}

/// Its line stays where it was recorded.
pub(super) fn write_silent(ledger: &Ledger, verdict: Verdict, writer: &mut BatchWriter) {
    let (id, time, (file, raw)) = (AlertId([0; 16]), verdict.window.time.from, Default::default());
    let line = Line { id, source: SourceId(0), file, record: 0, time, raw };
    writer.push_counted(verdict, line, |id| name_of(ledger, id));
}

fn name_of(ledger: &Ledger, source: SourceId) -> String {
    ledger.snapshot().source(source).map_or("(removed)", |it| &it.source.name).into()
}

/// None if the section has expired.
type Fetched = Option<(Result<Bytes>, SectionRef)>;

async fn fetch(
    backend: &Backend,
    read_ahead: &ReadAhead,
    ledger: &Ledger,
    place: LinePlace,
) -> Result<Fetched> {
    let Some(section) = section_at(ledger, Place { batch: place.batch, section: place.section }).await?
    else {
        return Ok(None);
    };
    Ok(Some((read_ahead.fetch(backend, &section).await, section)))
}

/// No entries if they are lost, since the alert is due all the same.
async fn open(backend: &Backend, fetched: Fetched) -> Result<(SourceId, Vec<Entry>)> {
    let Some((bytes, section)) = fetched else { return Ok((SourceId(0), Vec::new())) };
    let entries = match section.open(backend, bytes).await {
        Err(error @ AlertsError::Damaged(_)) => {
            tracing::error!(%error, "the line of a counting alert is lost");
            Vec::new()
        }
        read => read?.entries,
    };
    Ok((section.label.source, entries))
}

fn stand_in(source: SourceId, verdict: &Verdict) -> Line {
    let time = verdict.window.time.from;
    Line {
        id: AlertId(xxh3_128(format!("{:?} {time}", verdict.line).as_bytes()).to_be_bytes()),
        source,
        file: String::new(),
        record: 0,
        time,
        raw: "Evidence lost: the stored line is damaged or has expired. A backtest of the rule finds it."
            .to_owned(),
    }
}
