//! Shows how a query was read: every operator spelled out, all text in quotes, addresses in one form.
//!
//! Whatever the parser can produce reads back as itself. What only Sigma can say is shown in a like manner.

use std::fmt::{self, Display, Formatter};

use crate::compute::Definition;
use crate::parse::{DURATION_UNITS, has_star_at_an_end, is_bare_field, quote};
use crate::{
    Addition, Aggregate, Delta, Edge, Expr, Formula, Input, Key, Leaf, LineStep, Lookup, Measure, Part,
    Pattern, Pipeline, Query, Relation, RowOperator, SortKey, Target, Test,
};

/// Quoted wherever the bare name could be read as something else.
fn name(name: &str) -> String {
    const RESERVED: [&str; 7] = ["and", "or", "not", "by", "all", "arn", "urn"];
    if let Some(input) = Input::of_origin_path(name) {
        return input.name().to_owned();
    }
    let is_hex_group = (2..=4).contains(&name.len()) && name.chars().all(|c| c.is_ascii_hexdigit());
    let is_plain = is_bare_field(name)
        && !RESERVED.iter().any(|word| word.eq_ignore_ascii_case(name))
        && !is_hex_group
        && !name.contains('-')
        && !Input::is_built_in(name);
    if is_plain { name.to_owned() } else { quote(name) }
}

fn joined<T>(items: &[T], separator: &str, show: impl Fn(&T) -> String) -> String {
    items.iter().map(show).collect::<Vec<_>>().join(separator)
}

impl Display for Expr {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let operand = |term: &Self| match term {
            Self::And(terms) | Self::Or(terms) if !terms.is_empty() => format!("({term})"),
            _ => term.to_string(),
        };
        match self {
            _ if !self.steps().is_empty() => {
                write!(f, "{} | {}", self.before_steps(), joined(self.steps(), " | ", LineStep::to_string))
            }
            Self::And(terms) if terms.is_empty() => f.write_str("*"),
            Self::Or(terms) if terms.is_empty() => f.write_str("NOT *"),
            Self::And(terms) => f.write_str(&joined(terms, " AND ", operand)),
            Self::Or(terms) => f.write_str(&joined(terms, " OR ", operand)),
            Self::Not(inner) => match &**inner {
                Self::Leaf(Leaf { field: Some(field), test: Test::Null }) => {
                    write!(f, "{}!=null", name(field.as_str()))
                }
                inner => write!(f, "NOT {}", operand(inner)),
            },
            Self::Leaf(leaf) => leaf.fmt(f),
        }
    }
}

impl Display for Leaf {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let field = self.field.as_ref().map(|field| name(field.as_str()));
        let head =
            |operator: &str| field.as_ref().map_or(String::new(), |field| format!("{field}{operator}"));
        match &self.test {
            Test::Pattern(pattern) => {
                let whole = pattern.start == Edge::Value || pattern.end == Edge::Value;
                write!(f, "{}{pattern}", head(if whole { "=" } else { ":" }))
            }
            Test::Regex(regex) => write!(f, "{}/{regex}/", head(":")),
            Test::Network { network, whole } => {
                // `db8:65d::4` would be read as a field and an address.
                let text = network.to_string();
                let first_group = text.find(':').filter(|_| text.starts_with(char::is_alphabetic));
                let zeros = "0".repeat(first_group.map_or(0, |digits| 4usize.saturating_sub(digits)));
                write!(f, "{}{zeros}{text}", head(if *whole { "=" } else { ":" }))
            }
            Test::Mac { mac, whole, is_bare } => {
                let text = if *is_bare { mac.digits().to_owned() } else { mac.to_string() };
                write!(f, "{}{text}", head(if *whole { "=" } else { ":" }))
            }
            Test::Domain(domain) => write!(f, "{}domain({domain})", head(":")),
            Test::Compare(comparison, number) => write!(f, "{}{number}", head(comparison.symbol())),
            Test::Exists => write!(f, "{}*", head("=")),
            Test::Null => write!(f, "NOT {}null", head("!=")),
            Test::Time(comparison, time) => write!(f, "{}{time}", head(comparison.symbol())),
            Test::FieldRef { other, relation: Relation::Equals, case_sensitive: false } => {
                write!(f, "{}field({})", head("="), name(other.as_str()))
            }
            Test::FieldRef { other, relation: Relation::Order(comparison), .. } => {
                write!(f, "{}field({})", head(comparison.symbol()), name(other.as_str()))
            }
            Test::FieldRef { other, relation, case_sensitive } => {
                let cased = if *case_sensitive { ", cased" } else { "" };
                write!(f, "{}{relation:?}(field {}{cased})", head(":"), name(other.as_str()))
            }
            Test::TimePart { unit, comparison, value } => {
                write!(f, "{unit:?}({}){}{value}", head(""), comparison.symbol())
            }
            Test::Joined { first, mark, test } => {
                let (first, test) = (name(first.as_str()), Self { field: None, test: (**test).clone() });
                write!(f, "{}after({first}{}, {test})", head(":"), String::from_iter(mark.map(char::from)))
            }
            Test::InUrl(part, test) => {
                write!(f, "{}url({part:?}, {})", head(":"), Self { field: None, test: (**test).clone() })
            }
            Test::Steps(steps) => write!(f, "* | {}", joined(steps, " | ", LineStep::to_string)),
            Test::AsWritten(inner) => write!(f, "as_written({inner})"),
            Test::AsTime(test) => {
                write!(f, "{}as_time({})", head(":"), Self { field: None, test: (**test).clone() })
            }
            Test::Since(time) => write!(f, "since({time})"),
            Test::Subsearch(query) => write!(f, "{}(search {query})", head(" in ")),
            Test::List(list) => write!(f, "{}list({list})", head(" in ")),
            Test::Indicators(targets) => write!(f, "({})", Expr::any(targets.iter().map(Target::to_expr))),
            Test::Format(format) => write!(f, "format({format})"),
        }
    }
}

impl Display for Pattern {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let star = |edge| if edge == Edge::Open { "*" } else { "" };
        let body = joined(&self.parts, "", |part| match part {
            Part::Literal(text) => quote(text),
            Part::AnyRun => "*".to_owned(),
            Part::AnyChar => "?".to_owned(),
            Part::OneOf(chars) => format!("[{}]", chars.iter().collect::<String>()),
        });
        let text =
            format!("{}{}{}", star(self.start), if body.is_empty() { "\"\"" } else { &body }, star(self.end));
        let is_one_quote = self.start != Edge::Open && self.end != Edge::Open;
        if self.case_sensitive {
            write!(f, "cased({text})")
        } else if is_one_quote && self.as_literal().is_some_and(has_star_at_an_end) {
            write!(f, "text({text})")
        } else {
            f.write_str(&text)
        }
    }
}

impl Display for Input {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        match self {
            Self::Field(_) | Self::Computed { .. } => f.write_str(&name(self.name())),
            built_in => f.write_str(built_in.name()),
        }
    }
}

impl Display for LineStep {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        match self {
            Self::Add(addition) => addition.fmt(f),
            Self::Where(filter) | Self::EitherWay(filter) => write!(f, "where {filter}"),
        }
    }
}

impl Display for Addition {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        match self {
            Self::Eval { name: field, formula } => write!(f, "eval {} = {formula}", name(field)),
            Self::Parse { input, regex, takes_all: true, .. } => write!(f, "parse all {input} /{regex}/"),
            Self::Parse { input, regex, .. } => write!(f, "parse {input} /{regex}/"),
            Self::Lookup(Lookup { list, key, outputs, .. }) => {
                let output = |(title, field): &(String, String)| match title == field {
                    true => name(title).to_string(),
                    false => format!("{} as {}", name(title), name(field)),
                };
                write!(f, "lookup {list} by {key} output {}", joined(outputs, ", ", output))
            }
        }
    }
}

impl Display for Formula {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let is_function = |name: &str| Definition::named(name).is_some_and(Definition::is_function);
        let operand = |formula: &Self| match formula {
            Self::Call(name, _) if !is_function(name) => format!("({formula})"),
            _ => formula.to_string(),
        };
        match self {
            Self::Null => f.write_str("null"),
            Self::Bool(truth) => truth.fmt(f),
            Self::Number(number) => number.fmt(f),
            Self::Text(text) => f.write_str(&quote(text)),
            Self::Time(time) => time.fmt(f),
            Self::Regex(regex) => write!(f, "/{regex}/"),
            Self::Read(input) => {
                let is_value =
                    ["null", "true", "false"].iter().any(|it| it.eq_ignore_ascii_case(input.name()));
                match is_value || input.to_string() != input.name() {
                    true => write!(f, "field({})", quote(input.name())),
                    false => input.fmt(f),
                }
            }
            Self::Call(name, all) if is_function(name) => {
                write!(f, "{name}({})", joined(all, ", ", Self::to_string))
            }
            Self::Call(name, all) if all.len() == 1 => write!(f, "{name} {}", operand(&all[0])),
            Self::Call(name, all) => f.write_str(&joined(all, &format!(" {name} "), operand)),
        }
    }
}

impl Display for Key {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        match self {
            Self::Value(input) => input.fmt(f),
            Self::Bucket(span) => {
                let millis = span.as_millis() as u64;
                let unit = DURATION_UNITS.into_iter().find(|(_, size)| millis.is_multiple_of(*size));
                unit.into_iter().try_for_each(|(unit, size)| write!(f, "@time({}{unit})", millis / size))
            }
        }
    }
}

impl Display for Measure {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        f.write_str(&self.function.keyword())?;
        if let Some(input) = self.function.input() {
            write!(f, "({input})")?;
        }
        if *self != Self::from(self.function.clone()) {
            write!(f, " as {}", name(&self.name))?;
        }
        Ok(())
    }
}

impl Display for Aggregate {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        write!(f, "stats {}", joined(&self.measures, ", ", Measure::to_string))?;
        if !self.by.is_empty() {
            write!(f, " by {}", joined(&self.by, ", ", Key::to_string))?;
        }
        Ok(())
    }
}

fn sort_keys<T>(order: &[SortKey<T>], show: impl Fn(&T) -> String) -> String {
    joined(order, ", ", |key| format!("{}{}", if key.descending { "-" } else { "" }, show(&key.by)))
}

impl Display for RowOperator {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        match self {
            Self::Where(filter) => write!(f, "where {filter}"),
            Self::Sort(order) => write!(f, "sort {}", sort_keys(order, |column| name(column))),
            Self::Limit(most) => write!(f, "limit {most}"),
            Self::Fields(columns) => write!(f, "fields {}", joined(columns, ", ", |column| name(column))),
            Self::Aggregate(aggregate) => aggregate.fmt(f),
            Self::Add(addition) => addition.fmt(f),
            Self::Delta(delta) => delta.fmt(f),
        }
    }
}

impl Display for Delta {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let column = |column: &String| if Input::is_built_in(column) { column.clone() } else { name(column) };
        let difference = |(of, given): &(String, String)| match &**given {
            Self::DEFAULT_NAME => column(of),
            given => format!("{} as {}", column(of), name(given)),
        };
        write!(f, "delta {}", joined(&self.of, ", ", difference))?;
        if !self.by.is_empty() {
            write!(f, " by {}", joined(&self.by, ", ", column))?;
        }
        Ok(())
    }
}

impl Display for Query {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        self.whole_filter().fmt(f)?;
        if let Pipeline::Sorted { order, .. } = &self.pipeline {
            write!(f, " | sort {}", sort_keys(order, Input::to_string))?;
        }
        match &self.pipeline {
            Pipeline::Lines { limit, fields } | Pipeline::Sorted { limit, fields, .. } => {
                limit.iter().try_for_each(|most| write!(f, " | limit {most}"))?;
                if !fields.is_empty() {
                    write!(f, " | fields {}", joined(fields, ", ", Input::to_string))?;
                }
                Ok(())
            }
            Pipeline::Timeline { fields, steps } => {
                write!(f, " | fields {}", joined(fields, ", ", Input::to_string))?;
                steps.iter().try_for_each(|step| write!(f, " | {step}"))
            }
            Pipeline::FieldSummary { steps } => {
                write!(f, " | fieldsummary")?;
                steps.iter().try_for_each(|step| write!(f, " | {step}"))
            }
            Pipeline::Aggregate { aggregate, steps } => {
                write!(f, " | {aggregate}")?;
                steps.iter().try_for_each(|step| write!(f, " | {step}"))
            }
        }
    }
}
