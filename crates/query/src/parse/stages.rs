//! What follows each `|`.

use std::ops::Range;

use indexmap::IndexSet;

use super::columns::Columns;
use super::cursor::Cursor;
use super::{MAX_LISTED, ParseError, Parsed, additions, ambiguity, filter, names, parse_duration, timeline};
use crate::text::Number;
use crate::{
    Addition, Aggregate, Delta, Expr, Function, Input, Key, LineStep, Measure, Pipeline, Query, RowOperator,
    SortKey, Test,
};

const DEFAULT_TOP: u64 = 10;
/// A counting rule keeps it as a double.
const MAX_PERCENT_DIGITS: usize = 15;

/// One stage as written, before it is known whether it works on lines or on rows.
enum Stage {
    Where(Expr),
    Sort(Vec<SortKey<Input>>),
    Limit(u64),
    Fields(Vec<Input>),
    Aggregate(Aggregate),
    FieldSummary,
    Add(Addition),
    /// Each input has the name of its difference.
    Delta {
        of: Vec<(Input, String)>,
        by: Vec<Input>,
    },
}

pub(super) fn pipeline(cursor: &mut Cursor<'_>, filter: Expr) -> Parsed<Query> {
    let mut query =
        Query { filter, origins: Vec::new(), pipeline: Pipeline::Lines { limit: None, fields: Vec::new() } };
    let (mut columns, mut steps) = (Columns::default(), Vec::new());
    for _ in 0..=MAX_LISTED {
        if cursor.is_at_end_of_query() {
            name_default_columns(&mut query.pipeline, columns.computed(), &steps);
            if !steps.is_empty() {
                query.filter = Expr::all([query.filter, Expr::anywhere(Test::Steps(steps))]);
            }
            return Ok(query);
        }
        if !cursor.eat('|') {
            return Err(cursor
                .error("expected `|` or the end of the query")
                .suggest("separate items with commas"));
        }
        cursor.skip_space();
        let start = cursor.at;
        for mut stage in stages(cursor, &columns)? {
            let span = start..cursor.text[..cursor.at].trim_end().len();
            resolve(&mut stage, &mut columns, &span)?;
            append(&mut query, &mut steps, stage, span)?;
        }
    }
    Err(cursor.error(format!("a query may have {MAX_LISTED} stages")))
}

fn name_default_columns(pipeline: &mut Pipeline, computed: &[Input], line_steps: &[LineStep]) {
    if let Pipeline::Timeline { fields, steps } = pipeline {
        let computed = LineStep::fields(line_steps);
        if fields.is_empty() {
            fields.extend([&Input::Time].into_iter().chain(&computed).cloned());
        }
        *fields = timeline::needed_fields(fields, steps, &computed);
    }
    if let Pipeline::Sorted { order, fields, .. } = pipeline
        && fields.is_empty()
    {
        for input in order.iter().map(|key| &key.by).chain(computed).chain(&Input::BUILT_IN) {
            if !fields.contains(input) {
                fields.push(input.clone());
            }
        }
    }
}

/// Makes each name that the stage reads a column or a computed field if it is one, and notes what the stage gives.
fn resolve(stage: &mut Stage, columns: &mut Columns, span: &Range<usize>) -> Parsed<()> {
    let resolve = |input: &mut Input| columns.resolve(input.clone(), span.clone()).map(|it| *input = it);
    match stage {
        Stage::Where(filter) => {
            let mut names_fields = true;
            filter.for_each_leaf(&mut |leaf| names_fields &= leaf.field.is_some());
            if columns.are_open() && !names_fields {
                return Err(ParseError::new(span.clone(), "after `delta`, a condition must name a field")
                    .suggest("write it like `@raw:text`, or search for the text before the first `|`"));
            }
            filter.fields().into_iter().try_for_each(|field| resolve(&mut Input::Field(field.clone())))?
        }
        Stage::Sort(order) => order.iter_mut().try_for_each(|key| resolve(&mut key.by))?,
        Stage::Limit(_) => {}
        Stage::Fields(inputs) => {
            inputs.iter_mut().try_for_each(resolve)?;
            columns.keep(inputs);
        }
        Stage::Aggregate(aggregate) => {
            let keys = aggregate
                .by
                .iter_mut()
                .filter_map(|key| if let Key::Value(it) = key { Some(it) } else { None });
            keys.chain(aggregate.measures.iter_mut().filter_map(|it| it.function.input_mut()))
                .try_for_each(resolve)?;
            *columns = columns.after(aggregate);
        }
        Stage::FieldSummary => *columns = Columns::of_field_summary(),
        Stage::Add(addition) => columns.add(addition),
        Stage::Delta { of, by } => {
            of.iter_mut().map(|(input, _)| input).chain(&mut *by).try_for_each(resolve)?;
            columns.add_deltas(&delta_of(of, by));
        }
    }
    Ok(())
}

fn delta_of(of: &[(Input, String)], by: &[Input]) -> Delta {
    Delta {
        of: of.iter().map(|(input, name)| (input.name().to_owned(), name.clone())).collect(),
        by: by.iter().map(|input| input.name().to_owned()).collect(),
    }
}

fn append(query: &mut Query, line_steps: &mut Vec<LineStep>, stage: Stage, span: Range<usize>) -> Parsed<()> {
    match (&mut query.pipeline, stage) {
        (
            Pipeline::Aggregate { steps, .. }
            | Pipeline::FieldSummary { steps }
            | Pipeline::Timeline { steps, .. },
            stage,
        ) => steps.push(row_step(stage, span)?),
        (Pipeline::Sorted { order, .. }, Stage::Add(addition))
            if order.iter().any(|key| addition.names().contains(&key.by.name())) =>
        {
            return Err(ParseError::new(span, "this sets a field that the lines are sorted by")
                .suggest("give it another name, or move the `sort` after it"));
        }
        (Pipeline::Lines { fields, .. } | Pipeline::Sorted { fields, .. }, Stage::Add(addition)) => {
            line_steps.push(LineStep::Add(addition.clone()));
            if !fields.is_empty() {
                show_added(fields, &addition, &LineStep::fields(line_steps));
            }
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
            let (terms, computed) = (filter.into_conditions(), LineStep::fields(line_steps));
            let (later, of_record): (Vec<_>, Vec<_>) =
                terms.into_iter().partition(|it| it.reads_any(&computed));
            query.filter =
                Expr::all([std::mem::replace(&mut query.filter, Expr::TRUE)].into_iter().chain(of_record));
            line_steps.extend((!later.is_empty()).then(|| LineStep::Where(Expr::all(later))));
        }
        (Pipeline::Sorted { order: earlier, .. }, Stage::Sort(order)) => {
            earlier.retain(|key| order.iter().all(|it| it.by != key.by));
            earlier.splice(..0, order);
        }
        (Pipeline::Lines { fields, .. }, Stage::Sort(order)) => {
            query.pipeline = Pipeline::Sorted { order, limit: None, fields: std::mem::take(fields) };
        }
        (Pipeline::Sorted { .. }, Stage::Delta { .. }) => {
            return Err(ParseError::new(span, "`delta` takes lines in the order of their times")
                .suggest("move the `sort` after it"));
        }
        (Pipeline::Lines { fields, .. }, delta @ Stage::Delta { .. }) => {
            let (fields, steps) = (std::mem::take(fields), vec![row_step(delta, span)?]);
            query.pipeline = Pipeline::Timeline { fields, steps };
        }
        (_, Stage::FieldSummary) => query.pipeline = Pipeline::FieldSummary { steps: Vec::new() },
        (_, Stage::Aggregate(aggregate)) => {
            query.pipeline = Pipeline::Aggregate { aggregate, steps: Vec::new() }
        }
    }
    Ok(())
}

/// A field that is added after `fields` is shown too.
fn show_added(shown: &mut Vec<Input>, addition: &Addition, computed: &[Input]) {
    for name in addition.names() {
        let added = Input::Field(name.into()).or_computed(computed);
        match shown.iter_mut().find(|input| input.name() == name) {
            Some(earlier) => *earlier = added,
            None => shown.push(added),
        }
    }
}

fn row_step(stage: Stage, span: Range<usize>) -> Parsed<RowOperator> {
    let column = |input: &Input| input.name().to_owned();
    Ok(match stage {
        Stage::Where(filter) => RowOperator::Where(filter),
        Stage::Sort(order) => RowOperator::Sort(
            order.iter().map(|key| SortKey { by: column(&key.by), descending: key.descending }).collect(),
        ),
        Stage::Limit(most) => RowOperator::Limit(most),
        Stage::Fields(inputs) => {
            RowOperator::Fields(Vec::from_iter(inputs.iter().map(column).collect::<IndexSet<_>>()))
        }
        Stage::Add(addition) => RowOperator::Add(addition),
        Stage::Delta { of, by } => RowOperator::Delta(delta_of(&of, &by)),
        Stage::FieldSummary => {
            return Err(ParseError::new(span, "`fieldsummary` describes lines, and these are rows")
                .suggest("put it in place of the first aggregate"));
        }
        Stage::Aggregate(aggregate) => {
            let is_by_time = |it: &Measure| matches!(it.function, Function::First(_) | Function::Last(_));
            if aggregate.by.iter().any(|key| matches!(key, Key::Bucket(_)))
                || aggregate.measures.iter().any(is_by_time)
            {
                return Err(ParseError::new(
                    span,
                    "`first`, `last` and spans of time work on lines, and these are rows",
                )
                .suggest(
                    "put them in the first aggregate; after `delta`, group by `| eval hour = bin(@time, 1h)`",
                ));
            }
            RowOperator::Aggregate(aggregate)
        }
    })
}

/// Reads one written stage. A short form stands for several.
fn stages(cursor: &mut Cursor<'_>, columns: &Columns) -> Parsed<Vec<Stage>> {
    let (start, keyword) = (cursor.at, cursor.bare().to_ascii_lowercase());
    let unknown = cursor.error(format!("`{keyword}` is not a stage"));
    cursor.at += keyword.len();
    let count = || vec![Measure::from(Function::Count)];
    let most_first = || Stage::Sort(vec![SortKey { by: Input::Field("count".into()), descending: true }]);
    let stages = match keyword.as_str() {
        "where" if cursor.is_at_end_of_stage() => {
            return Err(cursor.error("`where` needs a condition"));
        }
        "where" => vec![Stage::Where(filter::whole_filter(cursor, columns.subject())?)],
        "eval" => additions::eval(cursor, columns)?.into_iter().map(Stage::Add).collect(),
        "parse" => vec![Stage::Add(additions::parse(cursor, columns)?)],
        "lookup" => vec![Stage::Add(additions::lookup(cursor, columns)?)],
        "delta" => vec![delta(cursor, columns)?],
        "sort" => {
            cursor.eat_keyword("by");
            vec![Stage::Sort(comma_separated(cursor, columns, sort_key)?)]
        }
        "limit" | "head" => vec![Stage::Limit(positive_number(cursor)?)],
        "fields" => vec![Stage::Fields(comma_separated(cursor, columns, input)?)],
        "fieldsummary" => vec![Stage::FieldSummary],
        "count" => match group_keys(cursor, columns)? {
            by if by.is_empty() => vec![Stage::Aggregate(Aggregate { by, measures: count() })],
            by => vec![Stage::Aggregate(Aggregate { by, measures: count() }), most_first()],
        },
        "top" => {
            let has_number = cursor.peek().is_some_and(|c| c.is_ascii_digit());
            let most = if has_number { positive_number(cursor)? } else { DEFAULT_TOP };
            let by = comma_separated(cursor, columns, key)?;
            vec![Stage::Aggregate(Aggregate { by, measures: count() }), most_first(), Stage::Limit(most)]
        }
        "histogram" => {
            let by = [bucket(cursor)?].into_iter().chain(group_keys(cursor, columns)?).collect();
            vec![Stage::Aggregate(Aggregate { by, measures: count() })]
        }
        "stats" => {
            let measures = comma_separated(cursor, columns, measure)?;
            vec![Stage::Aggregate(Aggregate { by: group_keys(cursor, columns)?, measures })]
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

/// Reads `f as a, g as b by h`.
fn delta(cursor: &mut Cursor<'_>, columns: &Columns) -> Parsed<Stage> {
    let start = cursor.at;
    let of = comma_separated(cursor, columns, |cursor, columns| {
        let (start, input) = (cursor.at, input(cursor, columns)?);
        let name = match cursor.eat_keyword("as") {
            true => names::input(cursor)?.name().to_owned(),
            false => Delta::DEFAULT_NAME.to_owned(),
        };
        additions::count_field(cursor, &name, start..cursor.at).map(|()| (input, name))
    })?;
    if IndexSet::<_>::from_iter(of.iter().map(|(_, name)| name)).len() < of.len() {
        return Err(ParseError::new(start..cursor.at, "two of these would have one name")
            .suggest("name them, as in `| delta @time as seconds, bytes as growth by host`"));
    }
    let (start, keys) = (cursor.at, group_keys(cursor, columns)?);
    let field = |key| match key {
        Key::Value(input) => Ok(input),
        Key::Bucket(_) => Err(ParseError::new(start..cursor.at, "`delta` groups by fields")
            .suggest("write `| eval hour = bin(@time, 1h)` before it")),
    };
    Ok(Stage::Delta { of, by: keys.into_iter().map(field).collect::<Parsed<_>>()? })
}

fn stage_help(keyword: &str) -> &'static str {
    match keyword {
        "table" | "select" | "project" | "keep" => "write `| fields f, g`",
        "filter" | "search" | "grep" => "write `| where CONDITION`",
        "timechart" | "bin" | "bucket" => "write `| histogram 1h`",
        "uniq" | "dedup" | "distinct" | "group" | "groupby" => "write `| count by f`",
        "rex" | "extract" | "grok" | "dissect" => r"write it like `| parse message /user (?<user>\S+)/`",
        "extend" | "convert" | "strcat" => "write it like `| eval ip = coalesce(src, client)`",
        "join" => "write `f in (search ... | fields f)`, or `| lookup LIST by f output g`",
        "streamstats" | "autoregress" => "to compare a line with the one before it, write `| delta f by g`",
        "rename" => "write `| eval new = old`",
        "fillnull" => "write `| eval f = coalesce(f, 0)`",
        "order" | "orderby" => "write `| sort f`, or `| sort -f` for largest first",
        sigma if sigma.ends_with(':') => {
            "Sigma's modifiers belong in a rule; in a query write `f=*x*`, `f=x*`, `f=*x` or `f:/x/`"
        }
        "sum" | "min" | "max" | "avg" | "summarize" => "write it like `| stats sum(f) by g`",
        _ => {
            "the stages are count, top, histogram, stats, fieldsummary, where, eval, parse, lookup, delta, sort, \
              limit and fields; for either of two terms write `a OR b`, and to search for a `|` put it in quotes"
        }
    }
}

fn comma_separated<T>(
    cursor: &mut Cursor<'_>,
    columns: &Columns,
    item: fn(&mut Cursor<'_>, &Columns) -> Parsed<T>,
) -> Parsed<Vec<T>> {
    let mut items = vec![item(cursor, columns)?];
    while cursor.eat(',') {
        if items.len() == MAX_LISTED {
            return Err(cursor.error(format!("a stage may list {MAX_LISTED} items")));
        }
        items.push(item(cursor, columns)?);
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

fn input(cursor: &mut Cursor<'_>, columns: &Columns) -> Parsed<Input> {
    cursor.skip_space();
    let (start, input) = (cursor.at, names::input(cursor)?);
    cursor.refuse(ambiguity::of_field(cursor, start..cursor.at, columns.subject()));
    Ok(input)
}

fn bucket(cursor: &mut Cursor<'_>) -> Parsed<Key> {
    cursor.skip_space();
    let span = parse_duration(cursor.bare()).ok_or_else(|| {
        cursor.error("expected a length of time").suggest("write it like 30s, 5m, 1h or 7d")
    })?;
    cursor.at += cursor.bare().len();
    Ok(Key::Bucket(span))
}

fn key(cursor: &mut Cursor<'_>, columns: &Columns) -> Parsed<Key> {
    if !eat_call(cursor, "@time") {
        return input(cursor, columns).map(Key::Value);
    }
    let key = bucket(cursor)?;
    close_call(cursor).map(|()| key)
}

fn group_keys(cursor: &mut Cursor<'_>, columns: &Columns) -> Parsed<Vec<Key>> {
    if cursor.eat_keyword("by") {
        return comma_separated(cursor, columns, key);
    }
    if cursor.is_at_end_of_stage() {
        return Ok(Vec::new());
    }
    Err(cursor.error("expected `by`, `|` or the end of the query").suggest("write it like `| count by f, g`"))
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

fn measure(cursor: &mut Cursor<'_>, columns: &Columns) -> Parsed<Measure> {
    type Constructor = fn(Input) -> Function;
    const FUNCTIONS: [(&str, Constructor); 14] = [
        ("count", Function::CountOf),
        ("sum", Function::Sum),
        ("min", Function::Min),
        ("max", Function::Max),
        ("avg", Function::Avg),
        ("distinct", Function::Distinct),
        ("dc", Function::Distinct),
        ("median", Function::Median),
        ("stdev", Function::Stdev),
        ("values", Function::Values),
        ("first", Function::First),
        ("earliest", Function::First),
        ("last", Function::Last),
        ("latest", Function::Last),
    ];
    let function = match FUNCTIONS.iter().find(|(name, _)| eat_call(cursor, name)) {
        Some(("count", _)) if cursor.eat(')') => Function::Count,
        Some((_, of)) => {
            let function = of(input(cursor, columns)?);
            close_call(cursor).map(|()| function)?
        }
        None if cursor.eat_keyword("count") => Function::Count,
        None if let Some(percent) = percent(cursor) => {
            let function = Function::Percentile(percent, input(cursor, columns)?);
            close_call(cursor).map(|()| function)?
        }
        None => {
            return Err(cursor
                .error("expected something to measure")
                .suggest("there are count, count(f), sum(f), min(f), max(f), avg(f), distinct(f), values(f), first(f), last(f), \
                 stdev(f), median(f), and p0(f) to p100(f)"));
        }
    };
    match cursor.eat_keyword("as") {
        true => Ok(Measure { name: names::input(cursor)?.name().to_owned(), function }),
        false => Ok(function.into()),
    }
}

/// Reads `p95(`, `p99.9(` or `perc95(` if that is next.
fn percent(cursor: &mut Cursor<'_>) -> Option<Number> {
    cursor.skip_space();
    let name = cursor.bare().to_ascii_lowercase();
    let digits =
        name.strip_prefix("perc").or(name.strip_prefix('p')).filter(|it| it.len() <= MAX_PERCENT_DIGITS)?;
    let percent = Number::parse(digits.as_bytes()).filter(|_| !digits.contains(['e', '+', '-']))?;
    (percent <= 100u64.into() && eat_call(cursor, &name)).then_some(percent)
}

fn sort_key(cursor: &mut Cursor<'_>, columns: &Columns) -> Parsed<SortKey<Input>> {
    let minus = !cursor.eat('+') && cursor.eat('-');
    let by = input(cursor, columns)?;
    let descending = !cursor.eat_keyword("asc") && (cursor.eat_keyword("desc") || minus);
    Ok(SortKey { by, descending })
}
