//! Which nodes a name means in a record that wraps others, where a shipper and its line may both have the name.

use crate::FieldPath;
use crate::edition::Change;
use crate::table::view::{Matches, View};

/// When the fields of a wrapped record answer at the top.
#[derive(Clone, Copy)]
pub(super) enum Wrapped {
    Always,
    IfARecord,
    Never,
}

/// The fields of a CloudWatch event's message stand at the top, where rules look for them, and also answer
/// to `message.`, where people do. Those of a wrapped record stand under it, and also answer at the top.
#[inline(always)]
pub(super) fn find<'a, 'p>(
    view: View<'a>,
    path: &'p FieldPath,
    wrapped: Wrapped,
    level: Option<u8>,
) -> Matches<'a, 'p> {
    let path = path.as_str().as_bytes();
    let matches = if let Some(path) = path.strip_prefix(FieldPath::IN_LINE.as_bytes()) {
        find_in_line(view, path, wrapped)
    } else if let Some(path) = path.strip_prefix(FieldPath::OF_SHIPPER.as_bytes()) {
        view.find(path)
    } else {
        let outer = find_from_outside(view, path, wrapped);
        if view.table.wrappers.is_empty() { outer } else { find_at_level(view, path, outer, level) }
    };
    let is_doubtful = |index| view.table.doubtful.iter().any(|nodes| nodes.contains(&index));
    match wrapped {
        Wrapped::IfARecord | Wrapped::Never if matches.clone().any(is_doubtful) => matches.emptied(),
        _ => matches,
    }
}

/// The line at this level, or else the one that the source names, answers in place of what lies around it.
fn find_at_level<'a, 'p>(
    view: View<'a>,
    path: &'p [u8],
    outer: Matches<'a, 'p>,
    level: Option<u8>,
) -> Matches<'a, 'p> {
    // A wrapper's value is the line itself, and not the shipper's.
    let is_wrapper = |index| view.table.wrappers.iter().any(|wrapper| wrapper.node == index);
    if outer.clone().all(is_wrapper) {
        return outer;
    }
    let answers = |(depth, inner): &(usize, Matches<'_, '_>)| {
        (level.is_some() || inner.is_exact() || !outer.is_exact())
            && inner.clone().any(|index| view.is_of_whole_line(*depth, index))
    };
    let lines = view.unwrapped().take(level.map_or_else(|| view.declared_level(), usize::from));
    lines.map(|line| line.find(path)).enumerate().filter(answers).last().map_or(outer, |(_, inner)| inner)
}

fn find_in_line<'a, 'p>(view: View<'a>, path: &'p [u8], wrapped: Wrapped) -> Matches<'a, 'p> {
    let in_line = || {
        let (wrapper, matches) = (*view.table.wrappers.last()?, view.unwrapped().last()?.find(path));
        view.is_sure_in_line(wrapper, matches.clone().next()?).then_some(matches)
    };
    match in_line() {
        Some(matches) => vouched_for(view, view.table.wrappers.len() - 1, matches, wrapped),
        None => find_from_outside(view, path, wrapped),
    }
}

#[inline(always)]
fn find_from_outside<'a, 'p>(view: View<'a>, path: &'p [u8], wrapped: Wrapped) -> Matches<'a, 'p> {
    let matches = view.find(path);
    if view.table.has_inner_record
        && matches.is_empty()
        && let Some(inner) = path.strip_prefix(b"message.")
    {
        let matches = view.find(inner);
        if !matches.is_empty() || view.table.edition.lacks(Change::WrappedLines) {
            return matches;
        }
    }
    if view.table.wrappers.is_empty() || matches.is_exact() {
        return matches;
    }
    find_wrapped(view, path, !matches.is_empty(), wrapped).unwrap_or(matches)
}

/// The outermost that has the path answers for it, unless it has it in another case and a whole line inside has it exactly.
fn find_wrapped<'a, 'p>(
    view: View<'a>,
    path: &'p [u8],
    is_at_top: bool,
    wrapped: Wrapped,
) -> Option<Matches<'a, 'p>> {
    let mut inside = view.unwrapped().map(|it| it.find(path)).enumerate().filter(|(_, it)| !it.is_empty());
    let outermost = if is_at_top { None } else { Some(inside.next()?) };
    let may_yield = view.table.edition.has(Change::NamesAtSeveralLevels)
        && outermost.as_ref().is_none_or(|it| !it.1.is_exact());
    let is_exact = |(depth, matches): &(usize, Matches<'_, '_>)| {
        matches.is_exact()
            && matches.clone().any(|index| view.is_of_whole_line(*depth, index))
            && !vouched_for(view, *depth, matches.clone(), wrapped).is_empty()
    };
    let (depth, matches) = may_yield.then(|| inside.find(is_exact)).flatten().or(outermost)?;
    Some(vouched_for(view, depth, matches, wrapped))
}

/// The nodes at the path, at the top and in each wrapper's whole line, other than where `answer` was found.
pub(super) fn find_shadowed<'a, 'p>(
    view: View<'a>,
    path: &'p [u8],
    answer: Option<usize>,
) -> impl Iterator<Item = usize> + use<'a, 'p> {
    let levels = answer.map(|_| [view].into_iter().chain(view.unwrapped())).into_iter().flatten();
    let others =
        levels.map(|it| it.find(path)).enumerate().filter(move |(_, it)| it.clone().next() != answer);
    others.flat_map(move |(level, matches)| {
        matches.filter(move |&index| level == 0 || view.is_of_whole_line(level - 1, index))
    })
}

/// Nothing, unless the wrapper at this depth may answer at the top.
fn vouched_for<'a, 'p>(
    view: View<'a>,
    depth: usize,
    matches: Matches<'a, 'p>,
    wrapped: Wrapped,
) -> Matches<'a, 'p> {
    let answers = match wrapped {
        Wrapped::Always => true,
        Wrapped::IfARecord => matches.clone().next().is_some_and(|it| view.is_of_wrapped_record(depth, it)),
        Wrapped::Never => false,
    };
    if answers { matches } else { matches.emptied() }
}
