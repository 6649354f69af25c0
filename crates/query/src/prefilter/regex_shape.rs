//! The rarest run of single characters that every match of a regular expression holds.

use std::ops::RangeInclusive;
use std::rc::Rc;

use regex_syntax::hir::{Class, ClassUnicode, ClassUnicodeRange, Hir, HirKind};

use super::may_be_escaped;
use super::shape::{Shape, range_of};
use crate::regex_size::syntax_tree;
use crate::text::next_beyond_ascii;

/// A longer run is no more telling.
const MOST_STEPS: usize = 32;
/// Once in a few hundred bytes is once in each record.
const LEAST_RARITY: f64 = 10.0;

#[derive(Debug)]
pub(super) struct RegexShape {
    pub shape: Shape,
    /// The members of its classes that are longer than a byte, as `\d` has other scripts' digits. A match with one
    /// of them lacks the shape.
    stretching: ClassUnicode,
}

#[derive(Clone)]
struct Character {
    range: RangeInclusive<u8>,
    longer: Rc<ClassUnicode>,
}

impl RegexShape {
    /// None if it would tell no more than the expression's literals.
    pub fn of(regex: &str) -> Option<Self> {
        let mut characters = Vec::new();
        flatten(&syntax_tree(regex)?, &mut characters);
        let shapes = characters.split(Option::is_none).filter_map(|run| {
            let run = || run.iter().flatten().take(MOST_STEPS);
            run().any(|character| character.range.len() > 1).then(|| Self {
                shape: Shape::new(run().map(|character| character.range.clone())),
                stretching: ClassUnicode::new(run().flat_map(|character| character.longer.iter().copied())),
            })
        });
        shapes
            .filter(|it| it.shape.rarity() >= LEAST_RARITY)
            .max_by(|a, b| a.shape.rarity().total_cmp(&b.shape.rarity()))
    }

    pub fn is_stretched_by(&self, c: char) -> bool {
        let ranges = self.stretching.ranges();
        ranges.get(ranges.partition_point(|range| range.end() < c)).is_some_and(|range| range.start() <= c)
    }

    pub fn find_stretching(&self, text: &[u8], from: usize) -> Option<usize> {
        self.stretching.ranges().first()?;
        let mut longer =
            std::iter::successors(next_beyond_ascii(text, from), |&(at, _)| next_beyond_ascii(text, at + 1));
        longer.find(|&(_, c)| self.is_stretched_by(c)).map(|(at, _)| at)
    }
}

/// None stands for anything of any length.
fn flatten(hir: &Hir, out: &mut Vec<Option<Character>>) {
    match hir.kind() {
        HirKind::Empty | HirKind::Look(_) => {}
        HirKind::Literal(literal) => {
            out.extend(literal.0.iter().map(|&byte| one_of(vec![byte], ClassUnicode::empty())))
        }
        HirKind::Class(Class::Unicode(class)) => out.push(of_class(class)),
        HirKind::Class(Class::Bytes(class)) => {
            out.push(class.to_unicode_class().and_then(|class| of_class(&class)))
        }
        HirKind::Capture(capture) => flatten(&capture.sub, out),
        HirKind::Concat(parts) => parts.iter().for_each(|part| flatten(part, out)),
        HirKind::Repetition(repetition) => {
            let mut once = Vec::new();
            flatten(&repetition.sub, &mut once);
            let times = (repetition.min as usize).min(MOST_STEPS / once.len().max(1));
            let least = || once.iter().cycle().take(times * once.len()).cloned();
            out.extend(least());
            // However many times it repeats, it both starts and ends so.
            if repetition.max != Some(times as u32) {
                out.push(None);
                out.extend(least());
            }
        }
        HirKind::Alternation(_) => out.push(None),
    }
}

fn of_class(class: &ClassUnicode) -> Option<Character> {
    let ascii = class.iter().flat_map(|range| range.start()..=range.end()).take_while(char::is_ascii);
    let mut longer = ClassUnicode::new([ClassUnicodeRange::new('\u{80}', char::MAX)]);
    longer.intersect(class);
    one_of(ascii.map(|c| c as u8).collect(), longer)
}

fn one_of(bytes: Vec<u8>, longer: ClassUnicode) -> Option<Character> {
    bytes.iter().all(|&byte| byte.is_ascii() && !may_be_escaped(byte.into())).then_some(())?;
    Some(Character { range: range_of(bytes)?, longer: Rc::new(longer) })
}
