//! Conditions, choices and lists.

use std::cmp::Ordering;

use super::Body::{Case, Coalesce, Holds, SettledBy, Whole};
use super::Gives::{self, Anything, Argument};
use super::Takes::{Any, Condition, Number};
use super::{Call, Definition, define};
use crate::compute::value::Value;

pub(super) const ALL: &[Definition] = &[
    define("=", &[Any, Any], Anything, Holds(|a, b, _| Some(a.equals(b)))),
    define("<", &[Any, Any], Anything, Holds(|a, b, _| a.order(b).map(Ordering::is_lt))),
    define("<=", &[Any, Any], Anything, Holds(|a, b, _| a.order(b).map(Ordering::is_le))),
    define(">", &[Any, Any], Anything, Holds(|a, b, _| a.order(b).map(Ordering::is_gt))),
    define(">=", &[Any, Any], Anything, Holds(|a, b, _| a.order(b).map(Ordering::is_ge))),
    define("AND", &[Condition, Condition], Anything, SettledBy(false)).or_more(),
    define("OR", &[Condition, Condition], Anything, SettledBy(true)).or_more(),
    define("NOT", &[Condition], Anything, Whole(|of, _| Some(Value::Bool(!of[0].truth()?)))),
    define("if", &[Any, Any, Any], Argument, Case),
    define("case", &[Any, Any], Argument, Case).or_more(),
    define("coalesce", &[Any], Argument, Coalesce).or_more(),
    define("nullif", &[Any, Any], Argument, Whole(without)),
    define("min", &[Any], Argument, Whole(|of, _| extreme(of, Ordering::Less))).or_more(),
    define("max", &[Any], Argument, Whole(|of, _| extreme(of, Ordering::Greater))).or_more(),
    define("isnull", &[Any], Anything, Whole(|of, _| Some(Value::Bool(of[0].is_null())))),
    define("isnotnull", &[Any], Anything, Whole(|of, _| Some(Value::Bool(!of[0].is_null())))),
    define("mvcount", &[Any], Gives::Number, Whole(count)),
    define("mvindex", &[Any, Number], Anything, Whole(element)),
    define("mvjoin", &[Any, Any], Anything, Whole(join)),
];

fn without(of: &[Value<'_>], call: &Call<'_>) -> Option<Value<'static>> {
    let unwanted = Vec::from_iter(of[1].elements());
    let is_kept = |value: &Value<'_>| {
        !unwanted.iter().any(|it| call.charge_pair(value, it).is_none() || value.equals(it))
    };
    Some(of[0].keeping(&is_kept).into_owned())
}

/// As in `stats`, a number wins over text at either end. So does a time.
fn extreme(of: &[Value<'_>], wanted: Ordering) -> Option<Value<'static>> {
    let rank = |value: &Value<'_>| (value.number().is_some(), value.time().is_some());
    let best = of.iter().flat_map(Value::elements).reduce(|best, value| match value.order(best) {
        Some(ordering) if ordering == wanted => value,
        None if rank(value) > rank(best) => value,
        _ => best,
    });
    Some(best?.borrowed().into_owned())
}

fn count(of: &[Value<'_>], _: &Call<'_>) -> Option<Value<'static>> {
    Some(Value::Number((of[0].elements().count() as u64).into()))
}

fn element(of: &[Value<'_>], _: &Call<'_>) -> Option<Value<'static>> {
    let (all, index) = (Vec::from_iter(of[0].elements()), of[1].only()?.integer()?);
    let at = usize::try_from(if index < 0 { index + all.len() as i64 } else { index }).ok()?;
    Some(all.get(at)?.borrowed().into_owned())
}

fn join(of: &[Value<'_>], call: &Call<'_>) -> Option<Value<'static>> {
    let (texts, separator) =
        (Vec::from_iter(of[0].elements().filter_map(Value::text)), of[1].only()?.text()?);
    call.room.take(texts.len().checked_sub(1)? * separator.len())?;
    Some(texts.join(&separator).into())
}
