//! The texts that rules had before they were edited or removed, which their alerts link to.

use std::collections::VecDeque;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

/// Every node holds them with the rules. It is room for about 8,000 of Sigma's.
const MOST_BYTES: usize = 16 << 20;

/// Oldest first.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct EarlierTexts {
    texts: VecDeque<Arc<Text>>,
    bytes: usize,
}

#[derive(Serialize, Deserialize)]
struct Text {
    id: String,
    version: u32,
    text: String,
}

impl Text {
    fn bytes(&self) -> usize {
        const OVERHEAD: usize = 100;
        OVERHEAD + self.id.len() + self.text.len()
    }
}

impl EarlierTexts {
    pub fn keep(&mut self, id: &str, version: u32, text: String) {
        let text = Text { id: id.to_owned(), version, text };
        self.bytes += text.bytes();
        self.texts.push_back(text.into());
        while self.bytes > MOST_BYTES
            && let Some(oldest) = self.texts.pop_front()
        {
            self.bytes -= oldest.bytes();
        }
    }

    pub fn get(&self, id: &str, version: u32) -> Option<&str> {
        self.texts.iter().rfind(|it| it.id == id && it.version == version).map(|it| &*it.text)
    }
}

#[test]
fn the_oldest_texts_make_room() {
    let mut earlier = EarlierTexts::default();
    (1..=3).for_each(|version| earlier.keep("r", version, "x".repeat(MOST_BYTES / 3)));
    assert_eq!([1, 2, 3].map(|version| earlier.get("r", version).is_some()), [false, true, true]);
}
