//! The record of who searched and who changed what, kept as log files that Spoor itself indexes.
//!
//! A record is stored before its change is made or its search is answered, so no kill can leave an act without one.

mod record;
mod source;
mod uploads;

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use serde_json::{Value, json};
use spoor_catalog::{Catalog, RetentionClock};
use spoor_model::{Environment, Timestamp};
use spoor_search::Hold;
use spoor_store::{Cloud, Location, Store};
use tokio::time::{sleep, timeout};

pub(crate) use self::source::allowed_settings;
use self::source::{OwnSource, correction};
use self::uploads::{Upload, Uploads};
use crate::access::{AUDIT_SOURCE, Caller};
use crate::error::ApiError;

const FOLDER: &str = "audit";
const USUAL_UPLOAD: Duration = Duration::from_millis(200);
/// For what must go ahead without its record, or has one already.
const SHORT_PATIENCE: Duration = Duration::from_secs(2);

pub(crate) struct Audit {
    uploads: Uploads,
    source: Arc<OwnSource>,
    place: Option<Location>,
    catalog: Catalog,
    environment: Environment,
}

/// An act whose record is on its way to the store.
pub(crate) struct Entry {
    /// What each line about the act begins with.
    head: Value,
    upload: Result<Upload, ApiError>,
    is_hopeless: Shared<BoxFuture<'static, ()>>,
    catalog: Catalog,
}

/// Where the index lay before it was moved to `index_url`, as long as no node has run there.
pub(crate) fn former_index(catalog: &Catalog, index_url: &str) -> Option<String> {
    let snapshot = catalog.latest();
    let url = &snapshot.source_named(AUDIT_SOURCE)?.source.url;
    url.strip_suffix(FOLDER)?.strip_suffix('/').filter(|area| *area != index_url).map(str::to_owned)
}

/// Points the source at an index that was moved. Call it before the indexer starts, which would read the former place.
pub(crate) async fn follow_index(catalog: &Catalog, index_url: &str) -> anyhow::Result<()> {
    // A folder that is not there could not be listed.
    if let Location::Directory(index) = Location::parse(index_url)? {
        tokio::fs::create_dir_all(index.join(FOLDER)).await?;
    }
    if let Some(command) = correction(catalog, folder_of(index_url)) {
        catalog.commit(command).await?;
    }
    Ok(())
}

/// For an act on the index itself, which passes through no node and has no token.
pub(crate) async fn store_alone(
    index: &Store,
    action: &str,
    details: Value,
    environment: &Environment,
) -> object_store::Result<()> {
    let head = json!({ "time": environment.now(), "request": format!("{:016x}", environment.random()) });
    spoor_store::put_immutable(
        index,
        &uploads::new_path(environment),
        record::lines(&head, action, details).into(),
    )
    .await
}

fn folder_of(index_url: &str) -> String {
    format!("{index_url}/{FOLDER}")
}

impl Audit {
    pub fn start(catalog: Catalog, store: Store, index_url: &str, environment: Environment) -> Self {
        let place = Location::parse(index_url).ok();
        let source = OwnSource::start(catalog.clone(), folder_of(index_url));
        Self {
            uploads: Uploads::new(store, environment.clone(), source.clone()),
            source,
            place,
            catalog,
            environment,
        }
    }

    pub fn begin(&self, caller: &Caller, action: &str, details: Value) -> Entry {
        let head = self.head(caller);
        let upload = self.uploads.add_unless_full(record::lines(&head, action, details));
        self.entry(head, upload)
    }

    fn entry(&self, head: Value, upload: Result<Upload, ApiError>) -> Entry {
        Entry {
            head,
            upload,
            is_hopeless: self.uploads.hopeless().boxed().shared(),
            catalog: self.catalog.clone(),
        }
    }

    /// For a read that does not wait for its record, which must be short. Fails if not even that can be kept.
    pub fn note(&self, caller: &Caller, action: &str, details: Value) -> Result<(), ApiError> {
        self.uploads.add_in_reserve(record::lines(&self.head(caller), action, details)).map(drop)
    }

    /// For an act that no fault of the log may hold up. Its record is stored as soon as it can be.
    pub async fn begin_urgent(&self, caller: &Caller, action: &str, details: Value) -> Entry {
        let head = self.head(caller);
        let upload = self.uploads.add(record::lines(&head, action, details));
        let _ = timeout(SHORT_PATIENCE, upload.clone()).await;
        self.entry(head, Ok(upload))
    }

    /// Adds what came of a change, and sees to it that `status --wait` from now on covers both records.
    pub async fn end(&self, mut entry: Entry, outcome: Result<Value, &ApiError>) {
        entry.head["time"] = json!(self.now());
        let upload = self.uploads.add(match outcome {
            Ok(result) => record::lines(&entry.head, "done", result),
            Err(error) => record::lines(&entry.head, "failed", error.body.clone()),
        });
        let _ = timeout(SHORT_PATIENCE, upload).await;
        let _ = timeout(SHORT_PATIENCE, self.source.put_in_place()).await;
    }

    /// Whether searches and changes are being refused for want of their records. It ends by itself once one is stored.
    pub fn is_stuck(&self) -> bool {
        self.uploads.is_stuck()
    }

    /// Returns once every record so far is stored.
    pub async fn flush(&self) {
        self.uploads.finish().await;
    }

    /// By a clock that is far behind, a record would be past its retention as it is written.
    fn now(&self) -> Timestamp {
        let (own, agreed) = (self.environment.now(), self.catalog.latest().retention_clock());
        let is_far_ahead = |time: &Timestamp| time.since(own) > RetentionClock::AHEAD_AT_MOST;
        // The cluster's clock may itself have followed a fast one, so the store's decides.
        let of_store =
            || Some(Cloud::of_this_process().time_at(self.place.as_ref()?, &Default::default())?.from);
        let is_right = |time: &Timestamp| is_far_ahead(time) && of_store().as_ref().is_none_or(is_far_ahead);
        agreed.map(|clock| clock.time).filter(is_right).unwrap_or(own)
    }

    fn head(&self, caller: &Caller) -> Value {
        let mut head = json!({
            "time": self.now(),
            "user": caller.shown_name(),
            "client": caller.address.ip(),
            "node": self.catalog.me().address,
            "request": format!("{:016x}", self.environment.random()),
        });
        if let Some(person) = &caller.person {
            (head["issuer"], head["subject"]) = (json!(person.issuer), json!(person.subject));
        }
        if let Some(agent) = &caller.via {
            head["via"] = json!(agent);
        }
        head
    }
}

impl Entry {
    /// Reads while the record is uploaded, and gives nothing of it, not even an error, until that is stored.
    pub async fn beside<T, F: Future<Output = Result<T, ApiError>>>(
        self,
        read: impl FnOnce(Hold) -> F,
    ) -> Result<T, ApiError> {
        let hold = Hold::until_released();
        let stored = async { self.stored().await.map(|()| hold.release()) };
        let ((), read) = tokio::try_join!(biased; stored, async { Ok(read(hold.clone()).await) })?;
        read
    }

    pub async fn stored(&self) -> Result<(), ApiError> {
        // A node that knows that it has lost the store says so at once, so that its client can ask another.
        let store_is_lost = async {
            sleep(USUAL_UPLOAD).await;
            match self.catalog.confirmed().await {
                Ok(_) => std::future::pending().await,
                Err(error) => error,
            }
        };
        let unwritable = "the audit log cannot be written: the store does not take it from this node";
        tokio::select! {
            biased;
            () = self.upload.clone()? => Ok(()),
            () = self.is_hopeless.clone() => Err(ApiError::unavailable(unwritable)),
            error = store_is_lost => Err(error.into()),
        }
    }
}

#[cfg(test)]
mod tests {
    use object_store::memory::InMemory;
    use spoor_catalog::{Command, Member};
    use spoor_net::Services;
    use spoor_net::memory::Network;
    use spoor_store::testing::{Faults, FaultyStore};
    use tokio::time::Instant;

    use super::*;

    async fn audit_under(faults: Faults) -> (Audit, FaultyStore) {
        let (bucket, environment): (Store, _) = (Arc::new(InMemory::new()), Environment::system());
        let (services, me) = (Services::default(), Member::new("a", 1));
        let transport = Network::default().join("a", services.clone());
        let catalog =
            Catalog::start(bucket.clone(), transport, &services, me, environment.clone(), Default::default());
        let store = FaultyStore::new(bucket, 1, faults);
        (Audit::start(catalog.await.unwrap(), Arc::new(store.clone()), "s3://index", environment), store)
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_whose_clock_is_a_year_slow_dates_its_records_by_the_cluster() {
        let (mut audit, _) = audit_under(Faults::default()).await;
        let added_at = audit.environment.now().plus(Duration::from_hours(24 * 365));
        let add =
            Command::AddSource { name: "a".into(), url: "/a".into(), added_at, settings: Default::default() };
        audit.catalog.commit(add).await.unwrap();
        assert_eq!(audit.now(), added_at);
        // A directory has this machine's clock, so now the cluster's is the odd one out.
        audit.place = Some(Location::Directory("/".into()));
        assert!(audit.now() <= audit.environment.now());
    }

    #[tokio::test(start_paused = true)]
    async fn after_a_long_outage_a_request_is_refused_soon_but_only_if_the_store_fails_again() {
        let failing = Faults { cut_off: true, ..Faults::default() };
        let hanging = Faults { stall_rate: 1.0, stall: Duration::from_secs(600), ..Faults::default() };
        for (outage, tenths) in
            [failing, hanging].into_iter().flat_map(|it| (0..40).step_by(7).map(move |at| (it, at)))
        {
            let (audit, store) = audit_under(outage).await;
            let is_stored = async || {
                audit.entry(Value::Null, Ok(audit.uploads.add("{}\n".into()))).stored().await.is_ok()
            };
            assert!(!is_stored().await);
            for _ in 0..5 {
                let asked = Instant::now();
                assert!(
                    !is_stored().await && asked.elapsed() <= Duration::from_secs(3),
                    "{:?}",
                    asked.elapsed()
                );
            }
            sleep(Duration::from_millis(100) * tenths).await;
            // After an outage, requests to a bucket are paced slowly at first.
            store.set_faults(Faults { stall: Duration::from_millis(1_200), ..hanging });
            assert!(is_stored().await, "{outage:?} {tenths}");
        }
    }
}
