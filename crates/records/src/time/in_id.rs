//! A date that is joined to other characters, as in `2026-03-01T08:00:00_7`, tells when an ID was made.

use super::found::{Located, Standing};
use super::in_text::{in_text, is_labelled, is_level, word_starts};
use super::prose::unopened;
use super::{TimeRules, Written, prose, scan};
use crate::edition::Change;

const JOINERS: &[u8] = b"_-.#@";

/// `found` is the line's time by all other rules. If it lies in an ID, it yields to a later one that stands by itself.
/// Without such a one it stays, as a guess.
pub(crate) fn past_id(line: &[u8], found: Located, rules: &TimeRules) -> Located {
    let Some(mut rest) = after_id(line, found.written, rules) else { return found };
    while let Some((start, written)) = in_text(rest, rules) {
        if let Some(further) = after_id(rest, written, rules) {
            rest = further;
            continue;
        }
        let standing = if is_labelled(unopened(&rest[..start])) { Standing::Labelled } else { Standing::Own };
        match prose::weigh(rest, start, written, standing, rules) {
            Located { standing: Standing::Own, .. } => return Located::elsewhere(written, Standing::Own),
            _ => break,
        }
    }
    let standing = if matches!(found.standing, Standing::Own) { Standing::InId } else { found.standing };
    Located::elsewhere(found.written, standing)
}

/// What follows the ID, if the line has this time only in one.
fn after_id<'a>(line: &'a [u8], written: Written, rules: &TimeRules) -> Option<&'a [u8]> {
    (rules.edition.has(Change::TimesInIds) && rules.settings.format.is_none()).then_some(())?;
    let Written::Civil(written) = written else { return None };
    let mut places = word_starts(line).filter_map(|start| {
        let (_, length) = scan(&line[start..], rules.edition).filter(|(civil, _)| *civil == written)?;
        Some((&line[..start], &line[start + length..]))
    });
    let (before, after) = places.next()?;
    let is_word = |byte: &u8| byte.is_ascii_alphanumeric();
    // Loggers join their time to the level.
    let is_part = |word: Option<&[u8]>| word.is_some_and(|it| !it.is_empty() && !is_level(it));
    let most = if rules.edition.has(Change::IdsWithSeveralJoiners) { before.len() } else { 1 };
    let joiners = before.iter().rev().take(most).take_while(|it| JOINERS.contains(it)).count();
    let is_joined = joiners > 0 && is_part(before[..before.len() - joiners].rsplit(|it| !is_word(it)).next())
        || matches!(after, [joiner, rest @ ..] if JOINERS.contains(joiner) && is_part(rest.split(|it| !is_word(it)).next()));
    let end = after.iter().take_while(|it| is_word(it) || JOINERS.contains(it)).count();
    let rest = &after[end..];
    is_joined.then(|| &rest[rest.iter().take_while(|it| b"\"], \t;|".contains(it)).count()..])
}
