//! Finds the translated patterns whose assertions could hold where PCRE's do not, or the reverse.

use regex_syntax::hir::{Class, Hir, HirKind, Look};

/// Where a match may stand, at some point of a pattern.
#[derive(Clone, Copy, Default)]
struct Reached {
    /// It has just passed `$`, whose translation takes the last newline while PCRE's stands before it.
    end: bool,
    /// It has then met something for which that makes a difference.
    doubt: bool,
    /// It has just passed `(?m)^`, which in PCRE does not hold after a last newline.
    line_start: bool,
}

/// What does not parse is passed, for `regex` to refuse in its own words.
pub fn check(translated: &str) -> Result<(), String> {
    let Ok(hir) = regex_syntax::ParserBuilder::new().utf8(false).build().parse(translated) else {
        return Ok(());
    };
    let properties = hir.properties();
    // It would match between the bytes of one character.
    if properties.look_set().contains(Look::WordAsciiNegate) && properties.minimum_len() == Some(0) {
        return Err(r"`\B` is not supported in a pattern that can match no characters".into());
    }
    match after(&hir, Reached::default()) {
        Reached { doubt: true, .. } => {
            Err(r"a newline or an assertion after `$` or `\Z` is not supported; write `\n\z` or `\$`".into())
        }
        Reached { line_start: true, .. } => {
            Err(r"with `m`, `^` is supported only before a character; for an empty line write `^\n`".into())
        }
        _ => Ok(()),
    }
}

fn after(hir: &Hir, before: Reached) -> Reached {
    let take = |is_newline: bool| Reached {
        doubt: is_newline && (before.end || before.doubt),
        ..Reached::default()
    };
    match hir.kind() {
        HirKind::Empty => before,
        HirKind::Literal(literal) => take(*literal.0 == *b"\n"),
        HirKind::Class(Class::Unicode(class)) => {
            take(class.iter().any(|it| (it.start()..=it.end()).contains(&'\n')))
        }
        HirKind::Class(Class::Bytes(class)) => {
            take(class.iter().any(|it| (it.start()..=it.end()).contains(&b'\n')))
        }
        HirKind::Look(Look::End) => Reached { end: true, ..before },
        HirKind::Look(Look::EndLF) => before,
        HirKind::Look(look) => Reached {
            doubt: before.doubt || before.end,
            line_start: before.line_start || *look == Look::StartLF,
            ..before
        },
        HirKind::Capture(capture) => after(&capture.sub, before),
        HirKind::Concat(parts) => parts.iter().fold(before, |reached, part| after(part, reached)),
        HirKind::Alternation(parts) => {
            parts.iter().map(|part| after(part, before)).fold(Reached::default(), Reached::or)
        }
        // What PCRE could take after `$`, the translation can leave out.
        HirKind::Repetition(repetition) if repetition.min == 0 => {
            before.or(after(&repetition.sub, Reached::default()))
        }
        HirKind::Repetition(repetition) => {
            let follows_own_end =
                repetition.min > 1 && repetition.sub.properties().look_set().contains(Look::End);
            after(&repetition.sub, Reached { end: before.end || follows_own_end, ..before })
        }
    }
}

impl Reached {
    fn or(self, other: Self) -> Self {
        Self {
            end: self.end || other.end,
            doubt: self.doubt || other.doubt,
            line_start: self.line_start || other.line_start,
        }
    }
}
