//! Remembers which combinations the index has, so that most matches need no search. Forgetting costs only a search.

use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use spoor_model::Timestamp;
use spoor_rules::CombinationKey;

/// It fills a table of 2^19 places, which takes 17 MB.
const GENERATION_ENTRIES: usize = 450_000;

/// With the meaning of its rule.
type KeyInRule = (u64, CombinationKey);

/// Each has the time of its latest line that is judged, or is part of a judged burst. All of a node's rules share it.
#[derive(Default)]
pub(super) struct Known(Mutex<Generations>);

#[derive(Default)]
struct Generations {
    young: HashMap<KeyInRule, Timestamp>,
    old: HashMap<KeyInRule, Timestamp>,
}

/// One rule's view, as of one snapshot.
pub(super) struct KnownTo<'a> {
    pub all: &'a Known,
    /// Of the rule, its filters and its sources.
    pub meaning: u64,
    pub window: Option<Duration>,
    /// An earlier line may have expired.
    pub kept_from: Timestamp,
}

impl KnownTo<'_> {
    /// Whether a match of this time is no first sighting. It is then the latest, unless it came late.
    pub fn explains(&self, key: CombinationKey, time: Timestamp) -> bool {
        let (key, mut all) = ((self.meaning, key), self.all.0.lock());
        let is_near =
            |seen: Timestamp| self.window.is_none_or(|it| seen.since(time).max(time.since(seen)) <= it);
        let explains = all.get(&key).is_some_and(|seen| seen >= self.kept_from && is_near(seen));
        if explains {
            all.note(key, time);
        }
        explains
    }

    pub fn note(&self, key: CombinationKey, time: Timestamp) {
        self.all.0.lock().note((self.meaning, key), time);
    }
}

impl Generations {
    fn get(&self, key: &KeyInRule) -> Option<Timestamp> {
        self.young.get(key).or_else(|| self.old.get(key)).copied()
    }

    fn note(&mut self, key: KeyInRule, time: Timestamp) {
        let latest = self.get(&key).map_or(time, |seen| seen.max(time));
        self.young.insert(key, latest);
        if self.young.len() == GENERATION_ENTRIES {
            self.old = std::mem::take(&mut self.young);
        }
    }
}

#[test]
fn what_is_in_use_is_remembered_and_the_rest_is_forgotten() {
    let (all, at) = (&Known::default(), Timestamp::from_seconds);
    let known = KnownTo { all, meaning: 1, window: Some(Duration::from_secs(10)), kept_from: at(100) };
    let key = |number: usize| (number as u128).to_le_bytes();
    known.note(key(0), at(99));
    assert!(!known.explains(key(0), at(100)));
    known.note(key(0), at(100));
    assert_eq!([111, 89, 110, 120].map(|time| known.explains(key(0), at(time))), [false, false, true, true]);
    for number in 1..=2 * GENERATION_ENTRIES {
        known.note(key(number), at(100));
        assert!(number % 100_000 != 0 || known.explains(key(0), at(120)));
    }
    assert!(!known.explains(key(1), at(100)) && !KnownTo { meaning: 2, ..known }.explains(key(0), at(120)));
}
