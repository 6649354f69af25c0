//! One field of a record that may hold what a rule names: how much of it does, and in which records.
//!
//! Tests, references to another field and counting all go through these, so that they cannot read a name differently.

use serde_json::Value;
use spoor_query::{Edge, Expr, Part, Pattern, Test, UrlPart};
use spoor_records::FieldPath;

use super::{account, is};

#[derive(Clone, PartialEq)]
pub struct Mapping {
    pub path: FieldPath,
    pub reach: Reach,
    /// It counts only in records that meet all of these.
    pub guards: Vec<Guard>,
}

/// How much of a record's field the rule's field is. The tables of names mark it as shown.
#[derive(Clone, Copy, PartialEq)]
pub enum Reach {
    Whole,
    /// `name?`: the path of a URL. `name/`: the request. `name*`: any part. `.name`: its extension.
    Url(UrlPart),
    /// `@name`: this field of a process's creator, or the like one of the account that it was made for.
    Account,
    /// `+name`: what `host` holds, and then this.
    AfterHost,
    /// An account's name, with or without what `user.domain` holds.
    AfterDomain,
    /// `KIND=name`: of Sysmon's hashes, the digits of this kind.
    Hash(&'static str),
    /// `>name`: its last words.
    End,
    /// `~name`: any of its words.
    Words,
    /// `/name`: what follows its last slash or backslash.
    BaseName,
    /// `:name`: a path that starts with the kernel's name for a volume, in place of a drive's letter.
    OnVolume,
    /// `[name`: an array of what lies between its spaces.
    Arguments,
    /// `path?name`: all of it, or the query of a URL whose path is in that other field.
    AfterPath(&'static str),
    /// `,name`: any of the values that commas join in it.
    Items,
    /// `name$`: a domain's name, with or without the root's dot after it.
    Rooted,
    /// `#name`: a time, in milliseconds since 1970.
    Milliseconds,
}

impl Reach {
    /// Parts a name in a table from its mark.
    pub fn unmark(marked: &'static str) -> (&'static str, Self) {
        match (marked.split_at(1), marked.split_at(marked.len() - 1)) {
            ((">", name), _) => (name, Self::End),
            (("~", name), _) => (name, Self::Words),
            (("/", name), _) => (name, Self::BaseName),
            ((":", name), _) => (name, Self::OnVolume),
            (("[", name), _) => (name, Self::Arguments),
            (("+", name), _) => (name, Self::AfterHost),
            ((".", name), _) => (name, Self::Url(UrlPart::Extension)),
            (("@", name), _) => (name, Self::Account),
            ((",", name), _) => (name, Self::Items),
            (("#", name), _) => (name, Self::Milliseconds),
            (_, (name, "$")) => (name, Self::Rooted),
            (_, (name, "?")) => (name, Self::Url(UrlPart::Path)),
            (_, (name, "/")) => (name, Self::Url(UrlPart::Request)),
            (_, (name, "*")) => (name, Self::Url(UrlPart::Any)),
            _ if let Some((path, name)) = marked.split_once('?') => (name, Self::AfterPath(path)),
            _ if let Some((kind, name)) = marked.split_once('=') => (name, Self::Hash(kind)),
            _ => (marked, Self::Whole),
        }
    }
}

/// That a field has one of some values, or has none of them. A missing field has the empty one.
#[derive(Clone, PartialEq)]
pub struct Guard {
    field: FieldPath,
    values: &'static [&'static str],
    is_wanted: bool,
}

impl Guard {
    pub fn one_of(field: impl Into<FieldPath>, values: &'static [&'static str]) -> Self {
        Self { field: field.into(), values, is_wanted: true }
    }

    pub fn negated(self) -> Self {
        Self { is_wanted: !self.is_wanted, ..self }
    }

    fn expr(&self) -> Expr {
        let has_text = Test::Pattern(Pattern::new(Edge::Value, [Part::AnyChar], Edge::Open));
        let one_of = Expr::any(self.values.iter().map(|&value| match value {
            "" => Expr::field(self.field.clone(), has_text.clone()).negated(),
            _ => is(self.field.as_str(), &[value]),
        }));
        if self.is_wanted { one_of } else { one_of.negated() }
    }

    fn holds(&self, value: impl Fn(&FieldPath) -> Value) -> bool {
        self.values.contains(&first_text(value(&self.field)).as_str()) == self.is_wanted
    }
}

impl Mapping {
    pub fn new(path: impl Into<FieldPath>, reach: Reach) -> Self {
        Self { path: path.into(), reach, guards: Vec::new() }
    }

    /// A new process's own value is its creator's, in `subject`, unless a target is named.
    pub fn of_account(subject: &str) -> [Self; 2] {
        let (section, name) = subject.rsplit_once("Subject").expect("it is one of the creator's fields");
        let reach = if name == "UserName" { Reach::Account } else { Reach::Whole };
        let no_target = Guard::one_of(format!("{section}TargetUserName"), account::BLANK);
        [("Target", no_target.clone().negated()), ("Subject", no_target)].map(|(whose, guard)| Self {
            guards: vec![guard],
            ..Self::new(format!("{section}{whose}{name}"), reach)
        })
    }

    /// The field that holds the domain, if this one holds an account's name.
    pub fn domain(&self) -> Option<FieldPath> {
        if self.reach == Reach::AfterDomain {
            Some("user.domain".into())
        } else {
            self.of_same_account("DomainName")
        }
    }

    pub fn sid(&self) -> Option<FieldPath> {
        self.of_same_account("UserSid")
    }

    fn of_same_account(&self, name: &str) -> Option<FieldPath> {
        let whose = self.path.as_str().strip_suffix("UserName").filter(|_| self.reach == Reach::Account)?;
        Some(format!("{whose}{name}").into())
    }

    /// Holds where the mapping counts and the condition holds.
    pub fn guarding(&self, condition: Expr) -> Expr {
        if condition == Expr::FALSE {
            return condition;
        }
        Expr::all(self.guards.iter().map(Guard::expr).chain([condition]))
    }

    /// Holds where the mapping does not count, or the condition holds.
    pub fn implying(&self, condition: Expr) -> Expr {
        Expr::any(self.guards.iter().map(|guard| guard.expr().negated()).chain([condition]))
    }

    /// All that [`Self::read`] may ask for.
    pub fn fields(&self) -> impl Iterator<Item = FieldPath> {
        let guards = self.guards.iter().map(|guard| guard.field.clone());
        [self.path.clone()].into_iter().chain(guards).chain(self.domain()).chain(self.sid())
    }

    /// What a counting rule groups by or measures. None if the mapping does not count, or the record lacks the field.
    pub fn read(&self, value: impl Fn(&FieldPath) -> Value) -> Option<Vec<String>> {
        let own = value(&self.path);
        if own.is_null() || !self.guards.iter().all(|guard| guard.holds(&value)) {
            return None;
        }
        let of = |field: Option<FieldPath>| field.map(|it| first_text(value(&it))).unwrap_or_default();
        let as_rules_have_it = |text: String| match self.reach {
            Reach::Url(part) => part.of(&text).to_owned(),
            Reach::Account | Reach::AfterDomain => {
                account::full_name(text, &of(self.domain()), &of(self.sid()))
            }
            Reach::Rooted => text.trim_end_matches('.').to_owned(),
            Reach::Milliseconds => spoor_query::text::time_of_milliseconds(text.as_bytes()).unwrap_or(text),
            _ => text,
        };
        if self.reach == Reach::Items {
            return Some(texts(own).iter().flat_map(|it| it.split(',')).map(String::from).collect());
        }
        Some(texts(own).into_iter().map(as_rules_have_it).collect())
    }
}

fn texts(value: Value) -> Vec<String> {
    match value {
        Value::String(text) => vec![text],
        Value::Array(values) => values.into_iter().flat_map(texts).collect(),
        other => vec![other.to_string()],
    }
}

fn first_text(value: Value) -> String {
    if value.is_null() { String::new() } else { texts(value).into_iter().next().unwrap_or_default() }
}
