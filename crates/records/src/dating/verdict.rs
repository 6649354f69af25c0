//! What a field's name says about its time, remembered from record to record.

use std::cell::RefCell;

use crate::table::nodes::Node;
use crate::table::view::View;
use crate::time::names::Name;

/// Names further up say little about a field.
const PARENTS_MAX: usize = 3;

/// What a name says, which costs more to work out than all the rest.
#[derive(Clone, Copy)]
pub(super) struct Verdict {
    pub is_not_the_event: bool,
    pub says_time: bool,
    pub says_only_date: bool,
    pub says_utc: bool,
    pub names_the_event: bool,
    pub names_only_a_deed: bool,
    pub is_earlier_moment: bool,
    pub rank: i32,
}

pub(super) fn keys<'a>(view: View<'a>, node: &'a Node) -> impl Iterator<Item = &'a [u8]> {
    let parent = move |node: &&'a Node| view.table.nodes.all().get((node.parent as usize).wrapping_sub(1));
    std::iter::successors(Some(node), parent).map(move |node| view.key(node))
}

pub(super) fn judge(view: View<'_>, node: &Node) -> Verdict {
    type Slot = Option<(Vec<u8>, Verdict)>;
    thread_local! {
        static KNOWN: RefCell<[Slot; 64]> = const { RefCell::new([const { None }; 64]) };
    }
    let keys = || keys(view, node).take(1 + PARENTS_MAX).map(|key| &key[..key.len().min(64)]);
    let mix = |sum: usize, key: &[u8]| sum * 31 + key.len() * 7 + usize::from(*key.first().unwrap_or(&0));
    KNOWN.with_borrow_mut(|known| {
        let slot = &mut known[keys().fold(0, mix) % 64];
        if let Some((path, verdict)) = slot
            && keys().try_fold(&path[..], |rest, key| rest.strip_prefix(key)?.strip_prefix(b"\0"))
                == Some(b"")
        {
            return *verdict;
        }
        let name = Name::new(keys());
        let verdict = Verdict {
            is_not_the_event: name.is_not_the_event(),
            says_time: name.says_time(),
            says_only_date: name.says_only_date(),
            says_utc: name.says_utc(),
            names_the_event: name.names_the_event(),
            names_only_a_deed: name.names_only_a_deed(),
            is_earlier_moment: name.is_earlier_moment(),
            rank: name.rank(),
        };
        *slot = Some((keys().flat_map(|key| key.iter().chain(b"\0")).copied().collect(), verdict));
        verdict
    })
}
