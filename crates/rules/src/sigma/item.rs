//! One `field|modifier|...: values` entry of a selection.

use spoor_query::text::Number;
use spoor_query::{Comparison, Edge, Expr, Pattern, Relation, Test, TimeUnit};
use spoor_records::FieldPath;

use super::encoding::{Encoding, spellings};
use super::pcre;
use crate::size::{Size, check_bytes};
use crate::yaml::Node;

/// How the values are read. At most one modifier may set it.
#[derive(Clone, Copy, Default, PartialEq)]
enum Kind {
    #[default]
    Text,
    Regex,
    Cidr,
    Exists,
    FieldRef,
    Time(TimeUnit),
}

#[derive(Default)]
struct Modifiers {
    kind: Kind,
    relation: Option<Relation>,
    comparison: Option<Comparison>,
    encodings: Vec<Encoding>,
    regex_flags: String,
    all: bool,
    /// Not of Sigma, in which one matching element of an array is enough whatever the others are.
    only: bool,
    cased: bool,
    negated: bool,
    expand: bool,
}

pub fn parse(key: &str, values: &[Node], size: &mut Size) -> Result<Expr, String> {
    let mut names = key.split('|');
    let field = names.next().filter(|name| !name.is_empty()).map(FieldPath::new);
    let mut modifiers = Modifiers::default();
    names.try_for_each(|name| modifiers.add(name))?;
    modifiers.check(field.is_some())?;
    if values.is_empty() {
        return Err("the list of values is empty".into());
    }
    let terms = values.iter().map(|value| {
        let term = modifiers.term(field.as_ref(), value)?;
        size.add(Size::of(&term)).map(|()| term)
    });
    let terms = terms.collect::<Result<Vec<_>, String>>()?;
    let mut expr = if modifiers.all { Expr::all(terms) } else { Expr::any(terms) };
    if let Some(field) = field.filter(|_| modifiers.only) {
        let (other, case_sensitive) = (field.clone(), modifiers.cased);
        let has_two_values =
            Expr::field(field, Test::FieldRef { other, relation: Relation::Differs, case_sensitive });
        size.add(Size::of(&has_two_values))?;
        expr = Expr::all([expr, has_two_values.negated()]);
    }
    Ok(if modifiers.negated { expr.negated() } else { expr })
}

/// The regular expression with the flags that a valid key gives it.
pub fn with_flags(key: &str, regex: &str) -> String {
    let mut modifiers = Modifiers::default();
    key.split('|').skip(1).for_each(|name| _ = modifiers.add(name));
    modifiers.with_flags(regex)
}

pub fn comparison(name: &str) -> Option<Comparison> {
    Some(match name {
        "lt" => Comparison::Less,
        "lte" => Comparison::LessOrEqual,
        "gt" => Comparison::Greater,
        "gte" => Comparison::GreaterOrEqual,
        _ => return None,
    })
}

impl Modifiers {
    fn add(&mut self, name: &str) -> Result<(), String> {
        let (kind, relation) = (self.kind, self.relation);
        let mut clash = false;
        match name {
            "all" => self.all = true,
            "only" => self.only = true,
            "cased" => self.cased = true,
            "neq" => self.negated = true,
            "expand" => self.expand = true,
            "contains" => self.relation = Some(Relation::Contains),
            "startswith" => self.relation = Some(Relation::StartsWith),
            "endswith" => self.relation = Some(Relation::EndsWith),
            "windash" => self.encodings.push(Encoding::Windash),
            "base64" => self.encodings.push(Encoding::Base64),
            "base64offset" => self.encodings.push(Encoding::Base64Offset),
            "utf16le" | "wide" => self.encodings.push(Encoding::Utf16Le),
            "utf16be" => self.encodings.push(Encoding::Utf16Be),
            "utf16" => self.encodings.push(Encoding::Utf16),
            "i" | "ignorecase" => self.regex_flags.push('i'),
            "m" | "multiline" => self.regex_flags.push('m'),
            "s" | "dotall" => self.regex_flags.push('s'),
            "re" => self.kind = Kind::Regex,
            "cidr" => self.kind = Kind::Cidr,
            "exists" => self.kind = Kind::Exists,
            "fieldref" => self.kind = Kind::FieldRef,
            "minute" => self.kind = Kind::Time(TimeUnit::Minute),
            "hour" => self.kind = Kind::Time(TimeUnit::Hour),
            "day" => self.kind = Kind::Time(TimeUnit::Day),
            "week" => self.kind = Kind::Time(TimeUnit::Week),
            "month" => self.kind = Kind::Time(TimeUnit::Month),
            "year" => self.kind = Kind::Time(TimeUnit::Year),
            _ => {
                let known = comparison(name).ok_or_else(|| format!("`{name}` is not a Sigma modifier"))?;
                clash = self.comparison.replace(known).is_some();
            }
        }
        clash |= kind != Kind::Text && kind != self.kind || relation.is_some() && relation != self.relation;
        if clash || self.encodings.len() > 4 {
            return Err(format!("`{name}` cannot follow the modifiers before it"));
        }
        Ok(())
    }

    fn check(&self, has_field: bool) -> Result<(), String> {
        let text = self.kind == Kind::Text && self.comparison.is_none();
        let problem = if !self.regex_flags.is_empty() && self.kind != Kind::Regex {
            "`i`, `m` and `s` go with `re`"
        } else if !self.encodings.is_empty() && !text {
            "`windash` and the encodings apply only to text"
        } else if self.relation.is_some() && !text && !matches!(self.kind, Kind::FieldRef | Kind::Regex) {
            "`contains`, `startswith` and `endswith` apply only to text"
        } else if self.comparison.is_some() && !matches!(self.kind, Kind::Text | Kind::Time(_)) {
            "`lt`, `lte`, `gt` and `gte` apply only to numbers"
        } else if !has_field && (self.only || (!text && self.kind != Kind::Regex)) {
            "this modifier needs a field"
        } else {
            return Ok(());
        };
        Err(problem.into())
    }

    fn term(&self, field: Option<&FieldPath>, value: &Node) -> Result<Expr, String> {
        let leaf = |test| Expr::leaf(field.cloned(), test);
        let bare = self.kind == Kind::Text && self.comparison.is_none() && self.encodings.is_empty();
        let (text, plain) = match value {
            Node::Scalar { text, plain } => (text.as_str(), *plain),
            Node::Null if bare && field.is_some() => return Ok(leaf(Test::Null)),
            Node::Null => return Err("null goes only with a plain field".into()),
            _ => return Err("a value cannot be a list or a map; write a nested field as `a.b`".into()),
        };
        if let Some(name) = placeholder(text).filter(|_| self.expand) {
            return Err(format!("the placeholder `%{name}%` has no value; put your own values in its place"));
        }
        let number = || Number::parse(text.as_bytes()).ok_or_else(|| format!("`{text}` is not a number"));
        Ok(match (self.kind, self.comparison) {
            (Kind::Regex, _) => leaf(self.regex(text)?),
            (Kind::Cidr, _) => {
                leaf(Test::of_network(text, true).ok_or_else(|| format!("`{text}` is not a network"))?)
            }
            (Kind::Exists, _) => match value.as_bool().ok_or("`exists` takes true or false")? {
                true => leaf(Test::Exists),
                false => leaf(Test::Exists).negated(),
            },
            (Kind::FieldRef, _) => leaf(Test::FieldRef {
                other: FieldPath::new(text),
                relation: self.relation.unwrap_or(Relation::Equals),
                case_sensitive: self.cased,
            }),
            (Kind::Time(unit), comparison) => leaf(Test::TimePart {
                unit,
                comparison: comparison.unwrap_or(Comparison::Equal),
                value: text.parse().map_err(|_| format!("`{text}` is not a whole number"))?,
            }),
            (Kind::Text, Some(comparison)) => leaf(Test::Compare(comparison, number()?)),
            (Kind::Text, None) if plain && bare && field.is_some() && self.relation.is_none() => {
                let equal = |number| leaf(Test::Compare(Comparison::Equal, number));
                let hex = text.strip_prefix("0x").and_then(|digits| u64::from_str_radix(digits, 16).ok());
                match (number(), hex) {
                    // A hash such as 1234e5 is text to its author.
                    (Ok(number), _) if !text.contains(['e', 'E']) && Number::is_exact(text) => equal(number),
                    (_, Some(number)) => Expr::any([self.text(field, text)?, equal(number.into())]),
                    _ => self.text(field, text)?,
                }
            }
            (Kind::Text, None) => self.text(field, text)?,
        })
    }

    fn text(&self, field: Option<&FieldPath>, text: &str) -> Result<Expr, String> {
        let implied = if field.is_some() { Relation::Equals } else { Relation::Contains };
        let (start, end) = match self.relation.unwrap_or(implied) {
            Relation::Equals | Relation::Differs | Relation::Order(_) => (Edge::Value, Edge::Value),
            Relation::Contains => (Edge::Open, Edge::Open),
            Relation::StartsWith => (Edge::Value, Edge::Open),
            Relation::EndsWith => (Edge::Open, Edge::Value),
        };
        let unescaped;
        let text = if self.expand {
            unescaped = text.replace(r"\%", "%");
            &unescaped
        } else {
            text
        };
        let spellings = spellings(text, &self.encodings)?;
        check_bytes(spellings.len() * field.map_or(0, |field| field.as_str().len()))?;
        Ok(Expr::any(spellings.into_iter().map(|parts| {
            let pattern = Pattern::new(start, parts, end).with_case(self.cased);
            let leaf = |pattern| Expr::leaf(field.cloned(), Test::Pattern(pattern));
            // A null passes `f=null`, but not `f=*null*`. To Sigma it is no text. `with_null_as_text` makes the
            // first test exact. The index narrows by the second, and counting rules' lives are hashed from both.
            if (start, end) == (Edge::Value, Edge::Value) && text.eq_ignore_ascii_case("null") {
                let within = Pattern { start: Edge::Open, end: Edge::Open, ..pattern.clone() };
                return Expr::all([leaf(pattern), leaf(within)]);
            }
            leaf(pattern)
        })))
    }

    fn with_flags(&self, regex: &str) -> String {
        let flags: String = "ims".chars().filter(|flag| self.regex_flags.contains(*flag)).collect();
        if flags.is_empty() { regex.to_owned() } else { format!("(?{flags}){regex}") }
    }

    /// A regular expression is found anywhere unless it anchors itself, whatever `contains` adds.
    fn regex(&self, text: &str) -> Result<Test, String> {
        let text = self.with_flags(text);
        // A new rule has been refused by now. One that an earlier version saved goes on running as it did.
        let text = pcre::translate(&text).unwrap_or(text);
        let source = match self.relation {
            Some(Relation::StartsWith) => format!(r"\A(?:{text})"),
            Some(Relation::EndsWith) => format!(r"(?:{text})\z"),
            _ => text,
        };
        let test = Test::Regex(source);
        spoor_query::Matcher::new(&Expr::anywhere(test.clone())).map_err(|error| error.to_string())?;
        Ok(test)
    }
}

fn placeholder(text: &str) -> Option<&str> {
    let mut marks = text.match_indices('%').map(|(at, _)| at).filter(|&at| !text[..at].ends_with('\\'));
    let (open, close) = (marks.next()?, marks.next()?);
    Some(&text[open + 1..close])
}
