//! Reads a Sigma correlation, or a native query's pipeline, as a counting rule.

use std::collections::BTreeMap;
use std::time::Duration;

use bigdecimal::{BigDecimal, RoundingMode};
use spoor_query::text::Number;
use spoor_query::{Comparison, Expr, Function, Input, Key, Leaf, Pipeline, RowOperator, Test};

use super::{Counting, MAX_INPUTS, Measure, decimal};
use crate::sigma::comparison;
use crate::yaml::Node;

const MAX_SPAN: Duration = Duration::from_secs(366 * 24 * 3600);
const MAX_FIELDS: usize = 100;

pub fn span(node: &Node, key: &str) -> Result<Duration, String> {
    let text = node.required_text(key)?;
    spoor_query::parse_duration(text)
        .filter(|span| (Duration::from_secs(1)..=MAX_SPAN).contains(span))
        .ok_or_else(|| format!("`{key}` is a time from 1s to 366d, such as 90s, 5m, 1h or 7d, not `{text}`"))
}

pub fn from_sigma(document: &Node) -> Result<Counting, String> {
    let keys = ["type", "rules", "group-by", "timespan", "condition", "aliases", "generate"];
    document.allow_only("correlation", &keys)?;
    let section = document.require("correlation")?;
    section.allow_only("condition", &["gt", "gte", "lt", "lte", "eq", "neq", "field", "percentile"])?;
    let inputs = section.texts("rules")?;
    if !(1..=MAX_INPUTS).contains(&inputs.len()) {
        return Err(format!("`rules` must name 1 to {MAX_INPUTS} rules"));
    }
    let condition = section.get("condition").unwrap_or(&Node::Null);
    let measure = measure(section.required_text("type")?, condition)?;
    let fields = condition.texts("field")?;
    match (measure, fields.len()) {
        (Measure::Count | Measure::Inputs | Measure::InputsInOrder, 0) => {}
        (Measure::Count | Measure::Inputs | Measure::InputsInOrder, _) => {
            return Err("this type of correlation reads no `field`".into());
        }
        (_, 1) | (Measure::Distinct | Measure::Share, 2..) => {}
        _ => return Err("`condition` needs one `field`".into()),
    }
    let group_by = section.texts("group-by")?;
    if group_by.len() + fields.len() > MAX_FIELDS {
        return Err(format!("`group-by` and `field` may name {MAX_FIELDS} fields together"));
    }
    let generate = section.get("generate").or(document.get("generate"));
    let mut counting = Counting {
        group_by,
        aliases: aliases(section)?,
        span: span(section, "timespan")?,
        bounds: bounds(section)?,
        generate: generate.map_or(Some(false), Node::as_bool).ok_or("`generate` is true or false")?,
        inputs,
        measure,
        fields,
    };
    let every_input = (Comparison::GreaterOrEqual, BigDecimal::from(counting.inputs.len() as u64));
    let needs_every_input = counting.holds(&every_input.1) && !counting.holds(&(&every_input.1 - 1));
    match measure {
        Measure::Inputs | Measure::InputsInOrder if counting.bounds.is_empty() || needs_every_input => {
            counting.bounds = vec![every_input];
        }
        Measure::InputsInOrder => {
            return Err("`temporal_ordered` needs all its rules; leave out `condition`".into());
        }
        _ if counting.bounds.is_empty() => return Err("`condition` needs gt, gte, lt, lte, eq or neq".into()),
        _ => {}
    }
    checked(counting)
}

/// A window opens with a match, so the absence of matches is never seen.
fn checked(counting: Counting) -> Result<Counting, String> {
    let counts = matches!(counting.measure, Measure::Count | Measure::Distinct | Measure::Inputs);
    let floors = counting.bounds.iter().map(|(_, bound)| bound.with_scale_round(0, RoundingMode::Floor));
    let one = BigDecimal::from(1);
    let mut worth_trying = floors.flat_map(|floor| [&floor + &one, floor]).chain([one.clone()]);
    if counts && !worth_trying.any(|count| count >= one && counting.holds(&count)) {
        return Err(
            "no count of one or more meets the condition, and a lack of matches cannot be detected".into()
        );
    }
    Ok(counting)
}

fn number(node: &Node, key: &str) -> Result<Number, String> {
    let number = node.as_text().and_then(|text| Number::parse(text.as_bytes()));
    number.ok_or_else(|| format!("`{key}` must be a number"))
}

fn measure(name: &str, condition: &Node) -> Result<Measure, String> {
    let percentile = condition.get("percentile").map(|node| number(node, "percentile")).transpose()?;
    Ok(match (name, percentile.map(Number::to_f64)) {
        ("value_percentile", Some(percent @ 0.0..=100.0)) => Measure::Percentile(percent),
        (_, Some(_)) => return Err("`percentile` is 0 to 100, and goes with `value_percentile`".into()),
        ("value_percentile", None) => Measure::Share,
        ("value_median", None) => Measure::Percentile(50.0),
        ("event_count", None) => Measure::Count,
        ("value_count", None) => Measure::Distinct,
        ("value_sum", None) => Measure::Sum,
        ("value_avg", None) => Measure::Average,
        ("temporal", None) => Measure::Inputs,
        ("temporal_ordered", None) => Measure::InputsInOrder,
        _ => return Err(format!("`{name}` is not a type of correlation")),
    })
}

fn bounds(section: &Node) -> Result<Vec<(Comparison, BigDecimal)>, String> {
    let mut bounds = Vec::new();
    for (key, value) in section.entries("condition")? {
        let comparison = match key.as_str() {
            "eq" => Some(Comparison::Equal),
            "neq" => Some(Comparison::NotEqual),
            other => comparison(other),
        };
        if let Some(comparison) = comparison {
            bounds.push((comparison, decimal(number(value, key)?)));
        }
    }
    Ok(bounds)
}

fn aliases(section: &Node) -> Result<BTreeMap<String, BTreeMap<String, String>>, String> {
    let mut aliases: BTreeMap<String, BTreeMap<_, _>> = BTreeMap::new();
    for (alias, fields) in section.entries("aliases")? {
        for (rule, _) in section.require("aliases")?.entries(alias)? {
            aliases
                .entry(alias.clone())
                .or_default()
                .insert(rule.clone(), fields.required_text(rule)?.to_owned());
        }
    }
    Ok(aliases)
}

/// None for a query that simply gives lines.
pub fn from_pipeline(pipeline: &Pipeline, document: &Node) -> Result<Option<Counting>, String> {
    const FORM: &str =
        "a rule's query may end only like `| count by user | where count >= 5`, with a `window`";
    let (aggregate, steps) = match pipeline {
        Pipeline::Lines { limit: None, fields } if fields.is_empty() && document.get("window").is_none() => {
            return Ok(None);
        }
        Pipeline::Aggregate { aggregate, steps } if document.get("window").is_some() => (aggregate, steps),
        _ => return Err(FORM.into()),
    };
    let [measured] = aggregate.measures.as_slice() else { return Err("a rule measures one thing".into()) };
    let mut bounds = Vec::new();
    for step in steps {
        match step {
            RowOperator::Where(condition) => add_bounds(condition, &measured.name, &mut bounds)?,
            // `count by` sorts its rows, which means nothing to an alert.
            RowOperator::Sort(_) => {}
            _ => return Err(FORM.into()),
        }
    }
    if bounds.is_empty() {
        return Err(FORM.into());
    }
    let measure = match measured.function {
        Function::Count => Measure::Count,
        Function::Distinct(_) => Measure::Distinct,
        Function::Sum(_) => Measure::Sum,
        Function::Avg(_) => Measure::Average,
        Function::Min(_) => Measure::Min,
        Function::Max(_) => Measure::Max,
        Function::Percentile(percent, _) => Measure::Percentile(percent.to_f64()),
        Function::Median(_) => Measure::Percentile(50.0),
        Function::Values(_) | Function::First(_) | Function::Last(_) | Function::Stdev(_) => {
            return Err("a rule measures a count, distinct, sum, avg, min, max, median or percentile".into());
        }
        Function::CountOf(_) => return Err("for `count(f)`, search for `f=*` and use `count`".into()),
    };
    let key = |key: &Key| match key {
        Key::Value(input) => field(input),
        Key::Bucket(_) => Err("a rule's `window` takes the place of time buckets".into()),
    };
    let counting = Counting {
        inputs: Vec::new(),
        group_by: aggregate.by.iter().map(key).collect::<Result<_, _>>()?,
        aliases: BTreeMap::new(),
        span: span(document, "window")?,
        fields: measured.function.input().into_iter().map(field).collect::<Result<_, _>>()?,
        generate: false,
        measure,
        bounds,
    };
    checked(counting).map(Some)
}

fn field(input: &Input) -> Result<String, String> {
    match input {
        Input::Field(_) | Input::Computed { .. } => Ok(input.name().to_owned()),
        other => Err(format!("a rule counts by fields of the record, not by `{}`", other.name())),
    }
}

fn add_bounds(
    condition: &Expr,
    column: &str,
    bounds: &mut Vec<(Comparison, BigDecimal)>,
) -> Result<(), String> {
    let unfit = || format!("a rule's `where` compares `{column}` with numbers, joined by AND");
    let bound = |expr: &Expr| match expr {
        Expr::Leaf(Leaf { field: Some(field), test }) if field.as_str().eq_ignore_ascii_case(column) => {
            match test {
                Test::Compare(comparison, number) => Some((*comparison, decimal(*number))),
                Test::Pattern(pattern) => {
                    Some((Comparison::Equal, decimal(Number::parse(pattern.as_literal()?.as_bytes())?)))
                }
                _ => None,
            }
        }
        _ => None,
    };
    match condition {
        Expr::And(terms) => return terms.iter().try_for_each(|term| add_bounds(term, column, bounds)),
        // `count != 3` is read as "is not null, and is not 3".
        Expr::Not(inner) if **inner == Expr::field(column.into(), Test::Null) => {}
        Expr::Not(inner) => match bound(inner) {
            Some((Comparison::Equal, number)) => bounds.push((Comparison::NotEqual, number)),
            _ => return Err(unfit()),
        },
        other => bounds.push(bound(other).ok_or_else(unfit)?),
    }
    Ok(())
}
