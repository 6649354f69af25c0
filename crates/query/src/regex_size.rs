//! The memory that regular expressions take once compiled, which their text says little about.

use regex_automata::meta::Regex;
use regex_syntax::ast::{self, Ast, ClassPerlKind, ClassSetBinaryOp, ClassSetItem, Flag};
use regex_syntax::hir::Hir;

use crate::Expr;

/// For all of a query's together. Each process that works on the query compiles its own.
pub const MAX_REGEX_BYTES: usize = 32 << 20;
/// For the tables that each builds as it runs.
const WORKING_BYTES: usize = 256 << 10;

/// Or what preparing it takes, if that is more or it does not compile.
pub(crate) fn regex_bytes(regex: &str) -> usize {
    let (preparing, syntax) =
        (preparing_bytes(regex), regex_automata::util::syntax::Config::new().utf8(false));
    let compiled = (preparing <= MAX_REGEX_BYTES).then(|| Regex::builder().syntax(syntax).build(regex).ok());
    compiled.flatten().map_or(0, |regex| regex.memory_usage() + WORKING_BYTES).max(preparing)
}

/// The library limits what it compiles, but not the time and memory that it spends on classes before that.
pub(crate) fn is_affordable(regex: &str) -> bool {
    preparing_bytes(regex) <= MAX_REGEX_BYTES
}

pub(crate) fn syntax_tree(regex: &str) -> Option<Hir> {
    is_affordable(regex).then(|| regex_syntax::ParserBuilder::new().utf8(false).build().parse(regex).ok())?
}

fn preparing_bytes(regex: &str) -> usize {
    let tree = ast::parse::Parser::new().parse(regex);
    tree.map_or(0, |tree| ast::visit(&tree, Classes::default()).unwrap_or(0))
}

/// Reckons what spelling out an expression's classes takes, with its time counted as bytes.
#[derive(Default)]
struct Classes {
    bytes: usize,
    ignores_case: bool,
    /// To ignore case, the library visits each character of each class.
    visited: usize,
    /// Of each class that is open, the outermost first: its characters at most, and its items.
    open: Vec<(usize, usize)>,
}

impl Classes {
    const ALL: usize = char::MAX as usize;
    const WORD_CHARACTERS: usize = 150_000;
    const TABLE_BYTES: usize = 8 << 10;
    const VISITS_PER_BYTE: usize = 4;

    /// Gives the number of its characters.
    fn perl(&mut self, class: &ast::ClassPerl) -> usize {
        let is_word = class.kind == ClassPerlKind::Word;
        self.bytes += if is_word { Self::TABLE_BYTES } else { Self::TABLE_BYTES / 8 };
        match (class.negated, is_word) {
            (true, _) => Self::ALL,
            (_, true) => Self::WORD_CHARACTERS,
            _ => 1000,
        }
    }

    fn unicode(&mut self) -> usize {
        self.bytes += Self::TABLE_BYTES;
        self.visited += Self::ALL;
        Self::ALL
    }

    fn close(&mut self, class: &ast::ClassBracketed) -> usize {
        let (characters, items) = self.open.pop().unwrap_or_default();
        self.visited += characters.min(Self::ALL);
        // The class is put in order after each item.
        self.bytes += items * items / 8;
        if class.negated { Self::ALL } else { characters }
    }
}

impl ast::Visitor for Classes {
    type Output = usize;
    type Err = ();

    fn finish(self) -> Result<usize, ()> {
        Ok(self.bytes + if self.ignores_case { self.visited / Self::VISITS_PER_BYTE } else { 0 })
    }

    fn visit_pre(&mut self, tree: &Ast) -> Result<(), ()> {
        let ignores_case = |flags: &ast::Flags| flags.flag_state(Flag::CaseInsensitive) == Some(true);
        match tree {
            Ast::Flags(set) => self.ignores_case |= ignores_case(&set.flags),
            Ast::Group(group) => self.ignores_case |= group.flags().is_some_and(ignores_case),
            Ast::ClassPerl(class) => _ = self.perl(class),
            Ast::ClassUnicode(_) => _ = self.unicode(),
            Ast::ClassBracketed(_) => self.open.push((0, 0)),
            _ => {}
        }
        Ok(())
    }

    fn visit_post(&mut self, tree: &Ast) -> Result<(), ()> {
        if let Ast::ClassBracketed(class) = tree {
            self.close(class);
        }
        Ok(())
    }

    fn visit_class_set_item_pre(&mut self, item: &ClassSetItem) -> Result<(), ()> {
        self.open.extend(matches!(item, ClassSetItem::Bracketed(_)).then_some((0, 0)));
        Ok(())
    }

    fn visit_class_set_item_post(&mut self, item: &ClassSetItem) -> Result<(), ()> {
        let characters = match item {
            ClassSetItem::Empty(_) | ClassSetItem::Union(_) | ClassSetItem::Literal(_) => 1,
            ClassSetItem::Range(range) => (range.end.c as usize).saturating_sub(range.start.c as usize),
            ClassSetItem::Ascii(class) if class.negated => Self::ALL,
            ClassSetItem::Ascii(_) => 128,
            ClassSetItem::Perl(class) => self.perl(class),
            ClassSetItem::Unicode(_) => self.unicode(),
            ClassSetItem::Bracketed(class) => self.close(class),
        };
        if let Some((all, items)) = self.open.last_mut() {
            (*all, *items) = (*all + characters, *items + 1);
        }
        Ok(())
    }

    fn visit_class_set_binary_op_post(&mut self, _: &ClassSetBinaryOp) -> Result<(), ()> {
        self.visited += self.open.last().map_or(0, |&(characters, _)| characters.min(2 * Self::ALL));
        Ok(())
    }
}

impl Expr {
    /// It stops counting once past [`MAX_REGEX_BYTES`].
    pub fn regex_bytes(&self) -> usize {
        let mut bytes = 0;
        self.for_each_leaf(&mut |leaf| {
            for regex in leaf.test.regexes() {
                bytes += if bytes <= MAX_REGEX_BYTES { regex_bytes(regex) } else { 0 };
            }
        });
        bytes
    }
}
