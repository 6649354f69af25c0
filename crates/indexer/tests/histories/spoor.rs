//! One real node that reads only the files that it is told to, and what its index then shows.

use std::sync::Arc;

use futures::TryStreamExt;
use object_store::memory::InMemory;
use spoor_alerts::{Alerts, RuleFile};
use spoor_catalog::{Catalog, Member};
use spoor_indexer::{Config, Stepper};
use spoor_lists::OldLine;
use spoor_model::{Environment, FIRST_ASIDE, RuleInfo, SourceId, TimeRange};
use spoor_net::Services;
use spoor_net::memory::Network;
use spoor_records::{BlockReader, Parser, own_records};
use spoor_segment::SegmentReader;
use spoor_store::{Reader, Store};

use crate::logs::Logs;

pub struct Spoor {
    pub stepper: Stepper,
    pub source: SourceId,
    pub catalog: Catalog,
    pub alerts: Alerts,
    index: Store,
}

/// The answers to a search for every line and to a count of them.
#[derive(Debug, Default)]
pub struct Answers {
    pub lines: Vec<String>,
    /// What the search names as not covered.
    pub gaps: Vec<TimeRange>,
    /// `None` if it is partial. It needs no file, so it has the lines of blocks that the search cannot read.
    pub count: Option<usize>,
    /// How many those are.
    pub unreadable: usize,
    /// The lines that hold `evil`, as a hunt finds them.
    pub evil: Vec<OldLine>,
}

impl Spoor {
    /// With a rule that matches `evil`.
    pub async fn start(logs: &Logs) -> Self {
        let (address, services, environment) =
            ("node".to_owned(), Services::default(), Environment::system());
        let (transport, index): (_, Store) =
            (Network::default().join(&address, services.clone()), Arc::new(InMemory::new()));
        let me = Member::new(address.clone(), 1);
        let catalog = Catalog::start(
            index.clone(),
            transport.clone(),
            &services,
            me,
            environment.clone(),
            Default::default(),
        );
        let catalog = catalog.await.unwrap();
        let alerts = Alerts::start(catalog.clone(), index.clone(), environment.clone(), Default::default());
        let rule = RuleFile { name: "rule.yml".into(), text: "id: evil\ntitle: evil\nquery: evil\n".into() };
        alerts.rules().add(vec![rule]).await.unwrap();
        let (mut config, store) =
            (Config::new(address, index.clone(), "s3://bucket/index".into()), logs.store.clone());
        config.open = Arc::new(move |_, _| Ok(store.clone()));
        let stepper = Stepper::new(catalog.clone(), alerts.rules().clone(), transport, environment, config);
        let source = stepper.indexer().add_source("logs", &logs.url, Default::default()).await.unwrap().id;
        Self { stepper, source, catalog, alerts, index }
    }

    pub async fn read(&mut self, key: &str, second: u64) -> Result<(), String> {
        self.stepper.read(self.source, key, std::time::Duration::from_secs(second)).await
    }

    pub async fn answers(&self, logs: &Logs) -> Answers {
        let (snapshot, index) = (self.catalog.latest(), Reader::from(self.index.clone()));
        let gap = snapshot.source(self.source).unwrap().gap().map(|(time, _)| time);
        let mut answers =
            Answers { gaps: Vec::from_iter(gap), count: gap.is_none().then_some(0), ..Answers::default() };
        for segment in snapshot.segments() {
            let reader = SegmentReader::new(index.clone(), &segment.meta).unwrap();
            let blocks =
                reader.blocks_of(|id| !segment.hidden.contains(&id), segment.meta.time).await.unwrap();
            for block in blocks.into_iter().filter(|block| block.info.first_record < FIRST_ASIDE) {
                let (info, sidecar) = (&block.info, block.sidecar.read(&index).await.unwrap());
                let (file, records) = (logs.bytes(&info.file.key).await, own_records(info).unwrap() as usize);
                let raw = file.get(info.raw.start as usize..info.raw.end as usize).unwrap_or_default();
                answers.count = answers.count.map(|count| count + records);
                let old = logs.by_version(info).await;
                match BlockReader::default().open(info, old.as_deref().unwrap_or(raw), &sidecar) {
                    Ok(opened) => {
                        answers.lines.extend(opened.records().map(|it| without_hole(it.bytes)));
                        let mut parser = Parser::default();
                        for raw in opened.records().filter(|it| without_hole(it.bytes).contains("evil")) {
                            let record = parser.parse(&opened, raw);
                            answers.evil.push(OldLine {
                                file: info.file.clone(),
                                record: raw.number,
                                time: record.time(),
                                time_guessed: record.time_is_guessed(),
                                has_own_time: record.has_own_time(),
                                raw: raw.bytes.to_vec().into(),
                                targets: vec![0],
                            });
                        }
                    }
                    Err(_) => {
                        answers.gaps.push(info.time);
                        answers.unreadable += records;
                    }
                }
            }
        }
        answers
    }

    /// The line of each.
    pub async fn alerts(&self) -> Vec<String> {
        self.lines_of_alerts(|rule| !rule.starts_with(RuleInfo::OF_A_LIST)).await
    }

    pub async fn lines_of_alerts(&self, is_of: fn(&str) -> bool) -> Vec<String> {
        let listed = self.alerts.list(Default::default()).await.unwrap();
        let listed = listed.try_filter(|alert| std::future::ready(is_of(&alert.rule)));
        listed.map_ok(|alert| without_hole(alert.raw.as_bytes())).try_collect().await.unwrap()
    }
}

impl Drop for Spoor {
    fn drop(&mut self) {
        self.alerts.abort();
        self.catalog.abort();
    }
}

fn without_hole(line: &[u8]) -> String {
    String::from_utf8_lossy(line).trim_start_matches('\0').into()
}
