//! Sigma's regular expressions are PCRE. This rewrites one so that Rust's `regex` reads it alike.
//!
//! What `regex` refuses by itself, such as look-around, is passed on for it to refuse.

use std::fmt::Write;

use super::pcre_edges;

const HORIZONTAL_SPACE: &str = r"\t\x20\xa0\x{1680}\x{180e}\x{2000}-\x{200a}\x{202f}\x{205f}\x{3000}";
const VERTICAL_SPACE: &str = r"\n-\r\x85\x{2028}\x{2029}";
const POSIX_CLASSES: &str =
    "alnum alpha ascii blank cntrl digit graph lower print punct space upper word xdigit";
/// PCRE's `$` also matches before a last newline.
const END: &str = r"(?:\n?\z)";

#[derive(Clone, Copy, Default)]
struct Flags {
    multiline: bool,
    extended: bool,
    caseless: bool,
}

enum Escape {
    Char(char),
    /// In brackets.
    Class(String),
    /// Has no meaning inside a class.
    Other(String),
}

#[derive(Default)]
struct Translator<'a> {
    rest: &'a str,
    out: String,
    flags: Flags,
    /// Of the groups around this one.
    outer: Vec<Flags>,
    /// Where in `out` the last quantifier ends.
    quantified_to: Option<usize>,
    /// Why the translation may differ from PCRE. A rule that is already saved runs with it all the same.
    doubt: Option<String>,
}

pub fn translate(pattern: &str) -> Result<String, String> {
    Ok(translated(pattern)?.out)
}

/// Refuses a pattern whose translation is not sure to mean the same.
pub fn check(pattern: &str) -> Result<(), String> {
    let Translator { out, doubt, .. } = translated(pattern)?;
    doubt.map_or_else(|| pcre_edges::check(&out), Err)
}

fn translated(pattern: &str) -> Result<Translator<'_>, String> {
    let mut it = Translator { rest: pattern, ..Translator::default() };
    while let Some(c) = it.next() {
        it.element(c)?;
    }
    Ok(it)
}

impl<'a> Translator<'a> {
    fn next(&mut self) -> Option<char> {
        let c = self.rest.chars().next()?;
        self.rest = &self.rest[c.len_utf8()..];
        Some(c)
    }

    fn eat(&mut self, text: &str) -> bool {
        self.rest.strip_prefix(text).map(|rest| self.rest = rest).is_some()
    }

    /// Takes `end` too, or everything if there is none.
    fn until(&mut self, end: &str) -> &'a str {
        let before;
        (before, self.rest) = self.rest.split_once(end).unwrap_or((self.rest, ""));
        before
    }

    fn literal(&mut self, c: char) {
        match c {
            _ if c.is_alphanumeric() => self.out.push(c),
            _ => write!(self.out, r"\x{{{:x}}}", u32::from(c)).expect("a string takes any text"),
        }
    }

    fn element(&mut self, c: char) -> Result<(), String> {
        match c {
            '\\' if self.eat("Q") => self.until(r"\E").chars().for_each(|c| self.literal(c)),
            '\\' if self.eat("E") => {}
            '\\' if self.eat("Z") => self.out.push_str(END),
            '\\' => match self.escape()? {
                Escape::Char(c) => self.literal(c),
                // Or `(?i)\w` would take in the Kelvin sign.
                Escape::Class(text) => self.out.extend(["(?-i:", &text, ")"]),
                Escape::Other(text) => self.out.push_str(&text),
            },
            '[' => self.class()?,
            '(' => self.group()?,
            ')' => {
                self.flags = self.outer.pop().unwrap_or(self.flags);
                self.out.push(c);
            }
            '$' if !self.flags.multiline => self.out.push_str(END),
            '*' | '+' | '?' => self.quantifier(&c.to_string())?,
            '{' => match self.count() {
                Some(count) => self.quantifier(&count)?,
                None => self.literal(c),
            },
            '#' if self.flags.extended => drop(self.until("\n")),
            _ if self.flags.extended && c.is_ascii_whitespace() => {}
            _ => self.out.push(c),
        }
        Ok(())
    }

    /// A brace that opens no count is itself.
    fn count(&mut self) -> Option<String> {
        let (count, after) =
            self.rest.split_at(self.rest.bytes().take_while(|it| b"0123456789, \t".contains(it)).count());
        let is_count = count.matches(',').count() <= 1 && count.contains(|c: char| c.is_ascii_digit());
        let after = after.strip_prefix('}').filter(|_| is_count)?;
        if count.starts_with(',') || count.contains([' ', '\t']) {
            let advice = r"write a count with both numbers and no spaces, or `\{` for a brace";
            self.doubt = Some(format!("versions of PCRE differ on `{{{count}}}`; {advice}"));
        }
        if count.contains([' ', '\t']) {
            return None;
        }
        self.rest = after;
        Some(format!("{{{}{count}}}", if count.starts_with(',') { "0" } else { "" }))
    }

    fn quantifier(&mut self, text: &str) -> Result<(), String> {
        // A comment or a `\E` may stand between the two.
        if text == "+" && self.quantified_to == Some(self.out.len()) {
            return Err(
                "a possessive quantifier is not supported; without its `+` it mostly does the same".into()
            );
        }
        self.out.push_str(text);
        self.quantified_to = Some(self.out.len());
        Ok(())
    }

    fn group(&mut self) -> Result<(), String> {
        if self.eat("?#") {
            self.until(")");
            return Ok(());
        }
        self.outer.push(self.flags);
        // Names serve only back-references.
        let is_look_behind = self.rest.starts_with("?<=") || self.rest.starts_with("?<!");
        if !is_look_behind && (self.eat("?P<") || self.eat("?<")) {
            self.until(">");
        } else if self.eat("?'") {
            self.until("'");
        } else if self.eat("?") {
            let end =
                self.rest.find(|c: char| !c.is_ascii_alphabetic() && c != '-').unwrap_or(self.rest.len());
            let letters;
            (letters, self.rest) = self.rest.split_at(end);
            if letters.contains(|c| !"imsxU-".contains(c)) {
                return Err(format!("`(?{letters}` is not supported"));
            }
            let (on, off) = letters.split_once('-').unwrap_or((letters, ""));
            let set = |flag: bool, letter| (flag || on.contains(letter)) && !off.contains(letter);
            self.flags = Flags {
                multiline: set(self.flags.multiline, 'm'),
                extended: set(self.flags.extended, 'x'),
                caseless: set(self.flags.caseless, 'i'),
            };
            self.out.extend(["(?", letters]);
            if self.eat(")") {
                self.outer.pop();
                self.out.push(')');
            }
            return Ok(());
        }
        self.out.push('(');
        Ok(())
    }

    /// In PCRE `[`, `&&`, `--` and `~~` are plain characters here, so every member is spelt out.
    fn class(&mut self) -> Result<(), String> {
        let opening = if self.eat("^") { "[^" } else { "[" };
        let (start, mut classes) = (self.out.len(), String::new());
        // Folding a range takes as long as it is wide.
        let mut is_narrow = true;
        let (mut is_first, mut may_start_range, mut ends_range) = (true, false, false);
        loop {
            let member = match self.next().ok_or("a `[` is not closed")? {
                ']' if !is_first => break,
                '-' if may_start_range && !self.rest.starts_with(']') && !self.is_at_class_escape() => {
                    self.out.push('-');
                    (may_start_range, ends_range) = (false, true);
                    continue;
                }
                '[' if let Some(name) = self.posix_name()? => Escape::Class(format!("[:{name}:]")),
                '\\' if self.eat("Q") => {
                    let mut quoted = self.until(r"\E").chars();
                    let Some(last) = quoted.next_back() else { continue };
                    ends_range &= quoted.as_str().is_empty();
                    quoted.for_each(|c| self.literal(c));
                    Escape::Char(last)
                }
                '\\' if self.eat("b") => Escape::Char('\x08'),
                '\\' => self.escape()?,
                c => Escape::Char(c),
            };
            is_narrow &= !(ends_range && matches!(member, Escape::Char('\u{600}'..)));
            may_start_range = matches!(member, Escape::Char(_)) && !ends_range;
            (is_first, ends_range) = (false, false);
            match member {
                Escape::Char(c) => self.literal(c),
                Escape::Class(text) => classes.push_str(&text),
                Escape::Other(_) => return Err("a class holds an escape that stands for no character".into()),
            }
        }
        let mut characters = self.out.split_off(start);
        if !self.flags.caseless || classes.is_empty() || !is_narrow {
            self.out.extend([opening, &characters, &classes, "]"]);
            return Ok(());
        }
        // Only the characters match in either case, or `\w` would take in the Kelvin sign.
        if !characters.is_empty() {
            let folded = regex_syntax::parse(&format!("(?i)[{characters}]"));
            let folded = folded.map_err(|_| "a range in a class ends before it starts")?.to_string();
            // A class of one character is printed as that character.
            characters = if folded.starts_with('[') { folded } else { characters };
        }
        self.out.extend(["(?-ix:", opening, &characters, &classes, "])"]);
        Ok(())
    }

    fn is_at_class_escape(&self) -> bool {
        self.rest.strip_prefix('\\').is_some_and(|it| it.starts_with(|c| "dDwWsShHvVpP".contains(c)))
    }

    fn posix_name(&mut self) -> Result<Option<&'a str>, String> {
        let inner = self.rest.strip_prefix(':').and_then(|rest| rest.split_once(']'));
        let Some((name, after)) = inner.and_then(|(it, after)| Some((it.strip_suffix(':')?, after))) else {
            return Ok(None);
        };
        if !POSIX_CLASSES.split(' ').any(|known| known == name.trim_start_matches('^')) {
            return Err(format!("`[:{name}:]` is not a known class"));
        }
        self.rest = after;
        Ok(Some(match name {
            "lower" | "upper" if self.flags.caseless => "alpha",
            "^lower" | "^upper" if self.flags.caseless => "^alpha",
            _ => name,
        }))
    }

    /// Without its option for Unicode, PCRE's `\d`, `\w`, `\s` and `\b` know only ASCII.
    fn escape(&mut self) -> Result<Escape, String> {
        let c = self.next().ok_or("it ends in a backslash")?;
        let class =
            |members: &str| Escape::Class(format!("[{}{members}]", if c.is_uppercase() { "^" } else { "" }));
        Ok(match c {
            'd' | 'D' => class("0-9"),
            'w' | 'W' => class("0-9A-Za-z_"),
            's' | 'S' => class(r"\t-\r\x20"),
            'h' | 'H' => class(HORIZONTAL_SPACE),
            'v' | 'V' => class(VERTICAL_SPACE),
            'p' | 'P' if self.eat("{") => {
                let mut name = self.until("}");
                if self.flags.caseless && matches!(name, "Lu" | "Ll" | "Lt") {
                    self.doubt = Some(format!(
                        r"versions of PCRE differ on `\{c}{{{name}}}` with `i`; write `\{c}{{L}}`"
                    ));
                    name = "LC";
                }
                Escape::Class(format!(r"\{c}{{{name}}}"))
            }
            'p' | 'P' => Escape::Class(format!(r"\{c}{}", self.next().unwrap_or_default())),
            'b' | 'B' => Escape::Other(format!(r"(?-u:\{c})")),
            // It never takes half of `\r\n`, in the middle of which this `^` does not hold.
            'R' => Escape::Other(format!(r"(?:\r\n|\r(?mR:^)|[[{VERTICAL_SPACE}]--\r])")),
            'z' if self.out.contains(END) => {
                self.doubt = Some(r"`\z` after `$` is not supported; use one of them".into());
                Escape::Other(r"\z".into())
            }
            'N' => Escape::Other(r"[^\n]".into()),
            'x' => self.code(16, 2)?,
            'u' => self.code(16, 4)?,
            'o' => self.code(8, 0)?,
            '0' => self.code(8, 2)?,
            'c' => Escape::Char((self.next().unwrap_or_default().to_ascii_uppercase() as u8 ^ 0x40).into()),
            _ if let Some(at) = "aefnrt".find(c) => Escape::Char(b"\x07\x1b\x0c\n\r\t"[at].into()),
            _ if c.is_ascii_alphanumeric() => Escape::Other(format!(r"\{c}")),
            _ => Escape::Char(c),
        })
    }

    /// In braces, or of at most so many digits.
    fn code(&mut self, radix: u32, most: usize) -> Result<Escape, String> {
        let digits;
        if (radix, most) != (8, 2) && self.eat("{") {
            digits = self.until("}");
        } else {
            let count = self.rest.chars().take(most).take_while(|c| c.is_digit(radix)).count();
            (digits, self.rest) = self.rest.split_at(count);
        }
        let code = u32::from_str_radix(&format!("0{digits}"), radix).ok().and_then(char::from_u32);
        code.map(Escape::Char).ok_or_else(|| format!("`{digits}` is not the code of a character"))
    }
}
