//! Recognises a folder into which AWS delivers several kinds of log, and plans a source for each kind.
//!
//! Rights, rules and retention go by source, so the kinds must be kept apart. But AWS puts the account before the kind, and
//! no one folder holds a kind. So each source names the whole folder and takes its keys by globs, which also fit accounts and
//! regions that come later. One more source takes all else: a new kind is then searched at once, and open to no token that
//! is limited to another.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use globset::{Glob, GlobSet};
use spoor_catalog::Snapshot;
use spoor_model::{Source, SourceSettings};
use spoor_store::{Location, Refusal, Store, object_key, object_path};

use crate::placement::check_settings;
use crate::{Error, Indexer};

const LISTINGS_AT_ONCE: usize = 32;
/// Each source lists the whole folder. Further kinds stay with the rest.
const KINDS_MAX: usize = 24;
const REST: &str = "other";

struct Layout {
    /// A glob for how the folder's URL ends.
    url: &'static str,
    /// Globs for what a key has before its kind.
    before_kind: &'static [&'static str],
    /// AWS's name for a kind, and ours. Unless the folder has one of these, it is not of this layout.
    kinds: &'static [(&'static str, &'static str)],
    /// Globs of keys that hold no events.
    no_logs: &'static [&'static str],
}

const AWS_LOGS: Layout = Layout {
    url: "*/AWSLogs",
    // One account, an organisation's, and Hive's spelling. An organisation's ID may have twelve characters too, and
    // so may a region, which the star would reach.
    before_kind: &["[0-9]???????????/", "o-*/[0-9]???????????/", "aws-account-id=????????????/aws-service="],
    kinds: &[
        ("CloudTrail", "cloudtrail"),
        ("Config", "config"),
        ("elasticloadbalancing", "elb"),
        ("GuardDuty", "guardduty"),
        ("network-firewall", "network-firewall"),
        ("vpcdnsquerylogs", "dns"),
        ("vpcflowlogs", "vpc"),
        ("WAFLogs", "waf"),
    ],
    no_logs: &["*/CloudTrail-Digest/*", "*/ELB*LogTestFile", "*/ConfigWritabilityCheckFile"],
};

const SECURITY_LAKE: Layout = Layout {
    url: "*/aws",
    before_kind: &[""],
    kinds: &[
        ("CLOUD_TRAIL_MGMT", "cloudtrail"),
        ("EKS_AUDIT", "eks"),
        ("LAMBDA_EXECUTION", "lambda"),
        ("ROUTE53", "dns"),
        ("S3_DATA", "s3"),
        ("SH_FINDINGS", "findings"),
        ("VPC_FLOW", "vpc"),
    ],
    // Iceberg's, which can come to terabytes.
    no_logs: &["*/metadata/*"],
};

const LAYOUTS: [Layout; 3] = [AWS_LOGS, Layout { url: "*/AWSLogs/o-*", ..AWS_LOGS }, SECURITY_LAKE];

pub struct PlannedSource {
    pub name: String,
    pub settings: SourceSettings,
}

impl PlannedSource {
    /// For a kind whose files that source has had so far. They must be read and kept as they were.
    pub fn split_from(self, parent: &Source) -> Self {
        let mut settings =
            SourceSettings { include: self.settings.include, sqs_queue_url: None, ..parent.settings.clone() };
        settings.exclude.retain(|glob| !settings.include.contains(glob));
        Self { settings, ..self }
    }
}

/// A new list of exclusions replaces the old, so this puts back those that dividing the folder by kind has added.
pub fn keep_kinds_apart(snapshot: &Snapshot, source: &Source, new: &mut SourceSettings) {
    let Some(layout) = LAYOUTS.iter().find(|it| globs([it.url]).is_match(&source.url)) else { return };
    let old = &source.settings;
    let siblings =
        || snapshot.sources().filter(|it| it.source.url == source.url).map(|it| &it.source.settings);
    let is_siblings =
        |glob: &String| !old.include.contains(glob) && siblings().any(|it| it.include.contains(glob));
    let dropped = Vec::from_iter(old.exclude.iter().filter(|glob| !new.exclude.contains(glob)).cloned());
    let is_a_kind = old.include.iter().any(|glob| siblings().any(|it| it.exclude.contains(glob)));
    if is_a_kind || dropped.iter().any(is_siblings) {
        new.exclude.extend(
            dropped.into_iter().filter(|it| is_siblings(it) || layout.no_logs.contains(&it.as_str())),
        );
    }
}

/// The sources that divide one folder between them.
pub struct SourcesByKind {
    pub kinds: Vec<PlannedSource>,
    pub rest: PlannedSource,
}

impl Indexer {
    /// `None` if the folder is of no known layout, or the settings choose files or are for one kind of log.
    pub async fn plan_by_kind(
        &self,
        name: &str,
        url: &str,
        settings: &SourceSettings,
    ) -> Result<Option<SourcesByKind>, Error> {
        let url = Location::parse(url).map_err(Error::invalid)?.to_string();
        let is_for_one_kind =
            !settings.include.is_empty() || settings.logsource.is_some() || settings.read.format.is_some();
        let Some(layout) = LAYOUTS.iter().find(|it| globs([it.url]).is_match(&url) && !is_for_one_kind)
        else {
            return Ok(None);
        };
        check_settings(&self.node, &url, settings).await?;
        let store = (self.node.config.open)(&url, &settings.access).map_err(Error::invalid)?;
        let found = layout.kinds_in(&store).await;
        let found = found.map_err(|error| Error::cannot_list(&url, &Refusal::explain(&error)))?;
        Ok(layout.plan(name, found, settings))
    }
}

fn globs<'a>(texts: impl IntoIterator<Item = &'a str>) -> GlobSet {
    GlobSet::new(texts.into_iter().flat_map(Glob::new)).expect("the layouts' globs are valid")
}

impl Layout {
    /// Makes one listing of each account's folder.
    async fn kinds_in(&self, store: &Store) -> object_store::Result<BTreeSet<String>> {
        let parents =
            |glob: &&'static str| glob.match_indices('/').map(|(at, _)| &glob[..=at]).collect::<Vec<_>>();
        let on_the_way = globs(self.before_kind.iter().flat_map(parents));
        let before_kind = globs(self.before_kind.iter().copied());
        let list = |folder: String| async move {
            store.list_with_delimiter(folder.strip_suffix('/').map(object_path).as_ref()).await
        };
        let (mut kinds, mut folders) = (BTreeSet::new(), vec![String::new()]);
        while !folders.is_empty() {
            let listings = stream::iter(std::mem::take(&mut folders)).map(list).buffered(LISTINGS_AT_ONCE);
            let listings: Vec<_> = listings.map_ok(|listing| listing.common_prefixes).try_collect().await?;
            for folder in listings.iter().flatten().map(object_key) {
                let (before, kind) = folder.split_at(folder.rfind(['/', '=']).map_or(0, |at| at + 1));
                if before_kind.is_match(before) {
                    kinds.insert(kind.to_owned());
                } else if on_the_way.is_match(format!("{folder}/")) {
                    folders.push(folder + "/");
                }
            }
        }
        Ok(kinds)
    }

    fn plan(&self, name: &str, found: BTreeSet<String>, settings: &SourceSettings) -> Option<SourcesByKind> {
        let known = |kind: &str| self.kinds.iter().find(|(theirs, _)| *theirs == kind).map(|(_, ours)| *ours);
        let (first, others): (Vec<_>, Vec<_>) = found.into_iter().partition(|kind| known(kind).is_some());
        if first.is_empty() {
            return None;
        }
        let (mut kinds, mut taken, mut rest) =
            (Vec::new(), BTreeSet::from([REST.to_owned()]), settings.clone());
        rest.exclude.extend(self.no_logs.iter().map(|&glob| glob.to_owned()));
        // One reader of a queue serves every source.
        let shared = SourceSettings { sqs_queue_url: None, ..rest.clone() };
        let no_logs = globs(self.no_logs.iter().copied());
        for kind in first.into_iter().chain(others) {
            let ours = known(&kind).map_or_else(|| kind.to_lowercase().replace('_', "-"), String::from);
            let is_plain = kind.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte));
            let has_logs = !no_logs.is_match(format!("/{kind}/"));
            if is_plain && has_logs && kinds.len() < KINDS_MAX && taken.insert(ours.clone()) {
                let include =
                    Vec::from_iter(self.before_kind.iter().map(|before| format!("{before}{kind}/*")));
                rest.exclude.extend(include.clone());
                let settings = SourceSettings { include, ..shared.clone() };
                kinds.push(PlannedSource { name: format!("{name}-{ours}"), settings });
            }
        }
        Some(SourcesByKind { kinds, rest: PlannedSource { name: format!("{name}-{REST}"), settings: rest } })
    }
}
