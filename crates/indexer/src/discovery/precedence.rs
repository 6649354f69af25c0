//! Which is read first: a version that its bucket has kept, or the object to which it was moved or rotated.
//! Policy with no I/O.
//!
//! A version that has overwritten another goes first, since only under its own key can it take that one's lines. Any other
//! goes last, and is then [not shown](crate::pipeline) beside the object.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use spoor_model::FileVersion;
use spoor_model::rotation::earlier_keys;
use spoor_store::KeyHistory;
use tokio::time::Instant;

use super::page::content_hash;
use super::pending::Pending;
use crate::protocol::Offer;
use crate::task::{Reason, Task};

pub(super) struct UnreadVersion {
    key: Arc<str>,
    content: u64,
    has_overwritten: bool,
}

impl UnreadVersion {
    pub fn of(key: &str, version: &FileVersion, history: &KeyHistory) -> Self {
        Self {
            key: key.into(),
            content: content_hash(version),
            has_overwritten: history.has_overwritten(version),
        }
    }
}

#[derive(Default)]
pub(super) struct Precedence {
    /// The keys that go before each, and since when. What lands under them later does not hold it up.
    waits_for: HashMap<Arc<str>, Vec<(Arc<str>, Instant)>>,
    withheld: BTreeSet<Arc<str>>,
}

impl Precedence {
    /// For what one listing has found.
    pub fn order(&mut self, unread: &[UnreadVersion], tasks: &[Task], now: Instant) {
        let is_new =
            |it: &&Task| !unread.is_empty() && it.reason == Reason::Fresh && !it.is_of_deleted_object();
        let objects: HashMap<_, _> =
            tasks.iter().filter(is_new).map(|it| (content_hash(&it.version), &it.key)).collect();
        for UnreadVersion { key, content, has_overwritten } in unread {
            match objects.get(content) {
                Some(object) if *has_overwritten => self.add(key, object, now),
                Some(object) => self.add(object, key, now),
                None => {}
            }
        }
        // One that was compressed on the way has other bytes.
        let overwritten =
            BTreeSet::from_iter(unread.iter().filter(|it| it.has_overwritten).map(|it| &*it.key));
        for object in tasks.iter().filter(is_new) {
            for log in earlier_keys(&object.key).into_iter().filter(|it| overwritten.contains(&**it)) {
                self.add(&log.into(), &object.key, now);
            }
        }
    }

    /// Unless the opposite is settled.
    pub fn add(&mut self, first: &Arc<str>, then: &Arc<str>, now: Instant) {
        let (mut before, mut seen) = (vec![first], BTreeSet::new());
        while let Some(key) = before.pop() {
            if seen.insert(key) {
                before.extend(self.waits_for.get(key).into_iter().flatten().map(|(key, _)| key));
            }
        }
        if !seen.contains(then) {
            self.waits_for.entry(then.clone()).or_default().push((first.clone(), now));
        }
    }

    /// Takes out the offers that must wait, and adds those whose turn has come.
    pub fn sift(&mut self, offers: &mut Vec<Offer>, pending: &Pending, now: Instant) {
        self.waits_for.retain(|_, before| {
            before.retain(|(key, since)| pending.waits_under(key, *since));
            !before.is_empty()
        });
        let must_wait = |key: &Arc<str>| self.waits_for.contains_key(key);
        self.withheld
            .extend(offers.extract_if(.., |(task, _)| must_wait(&task.key)).map(|(task, _)| task.key));
        let due = self.withheld.extract_if(.., |key| !must_wait(key));
        offers.extend(due.filter_map(|key| pending.offer(&key, now)));
    }
}
