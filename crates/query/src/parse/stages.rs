//! What follows each `|`.

use std::ops::Range;

use indexmap::IndexSet;
use spoor_records::FieldPath;

use super::columns::{Columns, Subject};
use super::cursor::Cursor;
use super::names::field_name;
use super::{MAX_LISTED, ParseError, Parsed, filter, parse_duration};
use crate::{Aggregate, Expr, Function, Input, Key, Measure, Pipeline, Query, RowOperator, SortKey, Test};

const DEFAULT_TOP: u64 = 10;

/// One stage as written, before it is known whether it works on lines or on rows.
enum Stage {
    Where(Expr),
    Sort(Vec<SortKey<Input>>),
    Limit(u64),
    Fields(Vec<Input>),
    Aggregate(Aggregate),
}

pub(super) fn pipeline(cursor: &mut Cursor<'_>, filter: Expr) -> Parsed<Query> {
    let mut query =
        Query { filter, origins: Vec::new(), pipeline: Pipeline::Lines { limit: None, fields: Vec::new() } };
    for _ in 0..=MAX_LISTED {
        if cursor.peek().is_none() {
            name_default_columns(&mut query.pipeline);
            return Ok(query);
        }
        if !cursor.eat('|') {
            return Err(cursor
                .error("expected `|` or the end of the query")
                .suggest("separate items with commas"));
        }
        cursor.skip_space();
        let start = cursor.at;
        let columns = Columns::of(&query.pipeline);
        for stage in stages(cursor, columns.as_ref().map_or(Subject::Lines, Subject::Rows))? {
            append(&mut query, stage, start..cursor.text[..cursor.at].trim_end().len())?;
        }
    }
    Err(cursor.error(format!("a query may have {MAX_LISTED} stages")))
}

fn name_default_columns(pipeline: &mut Pipeline) {
    if let Pipeline::Sorted { order, fields, .. } = pipeline
        && fields.is_empty()
    {
        for input in order.iter().map(|key| &key.by).chain(&Input::BUILT_IN) {
            if !fields.contains(input) {
                fields.push(input.clone());
            }
        }
    }
}

fn append(query: &mut Query, stage: Stage, span: Range<usize>) -> Parsed<()> {
    let columns = query.pipeline.columns();
    match (&mut query.pipeline, stage) {
        (Pipeline::Aggregate { steps, .. }, stage) => {
            steps.push(row_step(stage, &columns).map_err(|name| {
                ParseError::new(span, format!("the rows here have no column `{name}`"))
                    .suggest(format!("their columns are {}", columns.join(", ")))
            })?);
        }
        (Pipeline::Lines { limit, .. } | Pipeline::Sorted { limit, .. }, Stage::Limit(most)) => {
            *limit = Some(limit.map_or(most, |earlier| earlier.min(most)));
        }
        (Pipeline::Lines { fields, .. } | Pipeline::Sorted { fields, .. }, Stage::Fields(inputs)) => {
            *fields = inputs
        }
        (Pipeline::Lines { limit: Some(_), .. } | Pipeline::Sorted { limit: Some(_), .. }, _) => {
            return Err(ParseError::new(span, "only `fields` can follow a `limit` on lines")
                .suggest("move the `limit` to the end"));
        }
        (_, Stage::Where(filter)) => {
            query.filter = Expr::all([std::mem::replace(&mut query.filter, Expr::TRUE), filter])
        }
        (Pipeline::Sorted { order: earlier, .. }, Stage::Sort(order)) => {
            earlier.retain(|key| order.iter().all(|it| it.by != key.by));
            earlier.splice(..0, order);
        }
        (Pipeline::Lines { fields, .. }, Stage::Sort(order)) => {
            query.pipeline = Pipeline::Sorted { order, limit: None, fields: std::mem::take(fields) };
        }
        (_, Stage::Aggregate(aggregate)) => {
            query.pipeline = Pipeline::Aggregate { aggregate, steps: Vec::new() }
        }
    }
    Ok(())
}

/// Fails with the first name that is not a column.
fn row_step(stage: Stage, columns: &[String]) -> Result<RowOperator, String> {
    let column = |name: &str| {
        let exact = columns.iter().find(|column| *column == name);
        let found = exact.or_else(|| columns.iter().find(|column| column.eq_ignore_ascii_case(name)));
        found.cloned().ok_or_else(|| name.to_owned())
    };
    let as_column =
        |input: &mut Input| column(input.name()).map(|name| *input = Input::Field(FieldPath::new(name)));
    Ok(match stage {
        Stage::Where(filter) => {
            let mut fields = Vec::new();
            filter.for_each_leaf(&mut |leaf| {
                fields.extend(&leaf.field);
                if let Test::FieldRef { other, .. } = &leaf.test {
                    fields.push(other);
                }
            });
            fields.iter().try_for_each(|field| column(field.as_str()).map(drop))?;
            RowOperator::Where(filter)
        }
        Stage::Sort(order) => {
            let key =
                |key: &SortKey<Input>| Ok(SortKey { by: column(key.by.name())?, descending: key.descending });
            RowOperator::Sort(order.iter().map(key).collect::<Result<_, String>>()?)
        }
        Stage::Limit(most) => RowOperator::Limit(most),
        Stage::Fields(inputs) => {
            let kept = inputs.iter().map(|it| column(it.name())).collect::<Result<IndexSet<_>, _>>()?;
            RowOperator::Fields(Vec::from_iter(kept))
        }
        Stage::Aggregate(mut aggregate) => {
            for key in &mut aggregate.by {
                match key {
                    Key::Value(input) => as_column(input)?,
                    Key::Bucket(_) => return Err(Input::Time.name().to_owned()),
                }
            }
            for measure in &mut aggregate.measures {
                measure.function.input_mut().map(as_column).transpose()?;
            }
            RowOperator::Aggregate(aggregate)
        }
    })
}

/// Reads one written stage. A short form stands for several.
fn stages(cursor: &mut Cursor<'_>, subject: Subject<'_>) -> Parsed<Vec<Stage>> {
    let (start, keyword) = (cursor.at, cursor.bare().to_ascii_lowercase());
    let unknown = cursor.error(format!("`{keyword}` is not a stage"));
    cursor.at += keyword.len();
    let count = || vec![Measure::from(Function::Count)];
    let most_first = || Stage::Sort(vec![SortKey { by: Input::Field("count".into()), descending: true }]);
    let stages = match keyword.as_str() {
        "where" if matches!(cursor.peek(), None | Some('|')) => {
            return Err(cursor.error("`where` needs a condition"));
        }
        "where" => vec![Stage::Where(filter::whole_filter(cursor, subject)?)],
        "sort" => {
            cursor.eat_keyword("by");
            vec![Stage::Sort(comma_separated(cursor, sort_key)?)]
        }
        "limit" | "head" => vec![Stage::Limit(positive_number(cursor)?)],
        "fields" => vec![Stage::Fields(comma_separated(cursor, input)?)],
        "count" => match group_keys(cursor)? {
            by if by.is_empty() => vec![Stage::Aggregate(Aggregate { by, measures: count() })],
            by => vec![Stage::Aggregate(Aggregate { by, measures: count() }), most_first()],
        },
        "top" => {
            let has_number = cursor.peek().is_some_and(|c| c.is_ascii_digit());
            let most = if has_number { positive_number(cursor)? } else { DEFAULT_TOP };
            let by = comma_separated(cursor, key)?;
            vec![Stage::Aggregate(Aggregate { by, measures: count() }), most_first(), Stage::Limit(most)]
        }
        "histogram" => {
            let by = [bucket(cursor)?].into_iter().chain(group_keys(cursor)?).collect();
            vec![Stage::Aggregate(Aggregate { by, measures: count() })]
        }
        "stats" => {
            let measures = comma_separated(cursor, measure)?;
            vec![Stage::Aggregate(Aggregate { by: group_keys(cursor)?, measures })]
        }
        "" => return Err(cursor.error("a stage is missing after `|`").suggest(stage_help(""))),
        other => return Err(unknown.suggest(stage_help(other))),
    };
    if let Some(Stage::Aggregate(aggregate)) = stages.first() {
        let columns = aggregate.columns();
        if let Some((_, name)) =
            columns.iter().enumerate().find(|(index, name)| columns[..*index].contains(name))
        {
            return Err(ParseError::new(start..cursor.at, format!("two columns would be called `{name}`"))
                .suggest("name one of them, as in `stats count as lines by f`"));
        }
    }
    Ok(stages)
}

fn stage_help(keyword: &str) -> &'static str {
    match keyword {
        "table" | "select" | "project" | "keep" => "write `| fields f, g`",
        "filter" | "search" | "grep" => "write `| where CONDITION`",
        "timechart" | "bin" | "bucket" => "write `| histogram 1h`",
        "uniq" | "dedup" | "distinct" | "group" | "groupby" => "write `| count by f`",
        "order" | "orderby" => "write `| sort f`, or `| sort -f` for largest first",
        sigma if sigma.ends_with(':') => {
            "Sigma's modifiers belong in a rule; in a query write `f=*x*`, `f=x*`, `f=*x` or `f:/x/`"
        }
        "sum" | "min" | "max" | "avg" | "summarize" => "write it like `| stats sum(f) by g`",
        _ => {
            "the stages are count, top, histogram, stats, where, sort, limit and fields; \
              for either of two terms write `a OR b`, and to search for a `|` put it in quotes"
        }
    }
}

fn comma_separated<T>(cursor: &mut Cursor<'_>, item: fn(&mut Cursor<'_>) -> Parsed<T>) -> Parsed<Vec<T>> {
    let mut items = vec![item(cursor)?];
    while cursor.eat(',') {
        if items.len() == MAX_LISTED {
            return Err(cursor.error(format!("a stage may list {MAX_LISTED} items")));
        }
        items.push(item(cursor)?);
    }
    Ok(items)
}

fn positive_number(cursor: &mut Cursor<'_>) -> Parsed<u64> {
    cursor.skip_space();
    let number = cursor.bare().parse().ok().filter(|&number| number > 0);
    let number = number.ok_or_else(|| cursor.error("expected a whole number above zero"))?;
    cursor.at += cursor.bare().len();
    Ok(number)
}

fn input(cursor: &mut Cursor<'_>) -> Parsed<Input> {
    let is_quoted = cursor.peek() == Some('"');
    let field = field_name(cursor)?.ok_or_else(|| {
        cursor
            .error("expected the name of a field")
            .suggest("a name with spaces, or that starts with a digit, needs quotes")
    })?;
    let built_in = Input::BUILT_IN.into_iter().find(|input| !is_quoted && input.name() == field.as_str());
    Ok(built_in.unwrap_or(Input::Field(field)))
}

fn bucket(cursor: &mut Cursor<'_>) -> Parsed<Key> {
    cursor.skip_space();
    let span = parse_duration(cursor.bare()).ok_or_else(|| {
        cursor.error("expected a length of time").suggest("write it like 30s, 5m, 1h or 7d")
    })?;
    cursor.at += cursor.bare().len();
    Ok(Key::Bucket(span))
}

fn key(cursor: &mut Cursor<'_>) -> Parsed<Key> {
    if !eat_call(cursor, "@time") {
        return input(cursor).map(Key::Value);
    }
    let key = bucket(cursor)?;
    close_call(cursor).map(|()| key)
}

fn group_keys(cursor: &mut Cursor<'_>) -> Parsed<Vec<Key>> {
    if cursor.eat_keyword("by") {
        return comma_separated(cursor, key);
    }
    match cursor.peek() {
        None | Some('|') => Ok(Vec::new()),
        _ => Err(cursor
            .error("expected `by`, `|` or the end of the query")
            .suggest("write it like `| count by f, g`")),
    }
}

fn eat_call(cursor: &mut Cursor<'_>, name: &str) -> bool {
    let start = cursor.at;
    let found = cursor.eat_keyword(name) && cursor.eat('(');
    if !found {
        cursor.at = start;
    }
    found
}

fn close_call(cursor: &mut Cursor<'_>) -> Parsed<()> {
    if cursor.eat(')') { Ok(()) } else { Err(cursor.error("expected `)`")) }
}

fn measure(cursor: &mut Cursor<'_>) -> Parsed<Measure> {
    type Constructor = fn(Input) -> Function;
    const FUNCTIONS: [(&str, Constructor); 7] = [
        ("count", Function::CountOf),
        ("sum", Function::Sum),
        ("min", Function::Min),
        ("max", Function::Max),
        ("avg", Function::Avg),
        ("distinct", Function::Distinct),
        ("dc", Function::Distinct),
    ];
    let function = match FUNCTIONS.iter().find(|(name, _)| eat_call(cursor, name)) {
        Some(("count", _)) if cursor.eat(')') => Function::Count,
        Some((_, of)) => {
            let function = of(input(cursor)?);
            close_call(cursor).map(|()| function)?
        }
        None if cursor.eat_keyword("count") => Function::Count,
        None => {
            return Err(cursor
                .error("expected something to measure")
                .suggest("there are count, count(f), sum(f), min(f), max(f), avg(f) and distinct(f)"));
        }
    };
    match cursor.eat_keyword("as") {
        true => Ok(Measure { name: input(cursor)?.name().to_owned(), function }),
        false => Ok(function.into()),
    }
}

fn sort_key(cursor: &mut Cursor<'_>) -> Parsed<SortKey<Input>> {
    let minus = !cursor.eat('+') && cursor.eat('-');
    let by = input(cursor)?;
    let descending = !cursor.eat_keyword("asc") && (cursor.eat_keyword("desc") || minus);
    Ok(SortKey { by, descending })
}
