//! Functions of text. Places and lengths count characters.

use base64::Engine;
use base64::alphabet::{STANDARD, URL_SAFE};
use base64::engine::general_purpose::{GeneralPurpose, GeneralPurposeConfig, NO_PAD};
use encoding_rs::{Encoding, UTF_8, UTF_16LE};

use super::Body::{Each, Holds};
use super::Gives::{self, Anything};
use super::Takes::{self, Any, Number, Regex, Replacement};
use super::{Call, Definition, define};
use crate::compute::decimal;
use crate::compute::value::Value;
use crate::text::fold;

pub(super) const ALL: &[Definition] = &[
    define("tostring", &[Any], Anything, Each(|of, _| changed(of, str::to_owned))),
    define("lower", &[Any], Anything, Each(|of, _| changed(of, str::to_lowercase))),
    define("upper", &[Any], Anything, Each(|of, _| changed(of, str::to_uppercase))),
    define("trim", &[Any, Any], Anything, Each(trim)).last_optional(),
    define("len", &[Any], Gives::Number, Each(length)),
    define("substr", &[Any, Number, Number], Anything, Each(part)).last_optional(),
    define("concat", &[Any], Anything, Each(concat)).or_more(),
    define("replace", &[Any, Regex, Replacement], Anything, Each(replace)),
    define("split", &[Any, Any], Anything, Each(split)),
    define("urldecode", &[Any], Anything, Each(from_url)),
    define("base64decode", &[Any, Takes::Encoding], Anything, Each(from_base64)).last_optional(),
    define("entropy", &[Any], Gives::Number, Each(entropy)),
    define("contains", &[Any, Any], Anything, Holds(|a, b, _| Some(folded(a)?.contains(&folded(b)?)))),
    define("startswith", &[Any, Any], Anything, Holds(|a, b, _| Some(folded(a)?.starts_with(&folded(b)?)))),
    define("endswith", &[Any, Any], Anything, Holds(|a, b, _| Some(folded(a)?.ends_with(&folded(b)?)))),
    define("match", &[Any, Regex], Anything, Holds(matches)),
];

fn changed(of: &[Value<'_>], change: fn(&str) -> String) -> Option<Value<'static>> {
    Some(change(&of[0].text()?).into())
}

fn folded(value: &Value<'_>) -> Option<String> {
    Some(fold(&value.text()?))
}

fn matches(value: &Value<'_>, _: &Value<'_>, call: &Call<'_>) -> Option<bool> {
    Some(call.prepared.regex.as_ref()?.is_match(&value.text()?))
}

fn trim(of: &[Value<'_>], _: &Call<'_>) -> Option<Value<'static>> {
    let unwanted = of.get(1).and_then(Value::text);
    let is_unwanted = |c: char| unwanted.as_ref().map_or(c.is_whitespace(), |it| it.contains(c));
    Some(of[0].text()?.trim_matches(is_unwanted).to_owned().into())
}

fn length(of: &[Value<'_>], _: &Call<'_>) -> Option<Value<'static>> {
    Some(Value::Number((of[0].text()?.chars().count() as u64).into()))
}

/// The first character is at 1, and the last at -1.
fn part(of: &[Value<'_>], _: &Call<'_>) -> Option<Value<'static>> {
    let (text, start) = (of[0].text()?, of[1].integer()?);
    let skipped = if start < 0 { start + text.chars().count() as i64 } else { start - 1 };
    let length = of.get(2).map_or(Some(i64::MAX), Value::integer)?.try_into().ok()?;
    Some(String::from_iter(text.chars().skip(skipped.max(0) as usize).take(length)).into())
}

fn concat(of: &[Value<'_>], _: &Call<'_>) -> Option<Value<'static>> {
    of.iter().map(Value::text).collect::<Option<String>>().map(Value::from)
}

fn replace(of: &[Value<'_>], call: &Call<'_>) -> Option<Value<'static>> {
    let (text, replacement) = (of[0].text()?, of[2].text()?);
    let references = replacement.matches('$').count();
    let (mut replaced, mut copied) = (String::new(), 0);
    for groups in call.prepared.regex.as_ref()?.captures_iter(&text) {
        let found = groups.get_match();
        call.room.take(replacement.len() + references * found.len())?;
        replaced.push_str(&text[copied..found.start()]);
        groups.expand(&replacement, &mut replaced);
        copied = found.end();
    }
    Some((replaced + &text[copied..]).into())
}

fn split(of: &[Value<'_>], call: &Call<'_>) -> Option<Value<'static>> {
    let (text, separator) = (of[0].text()?, of[1].text()?);
    let pieces = text.split(&*separator).filter(|piece| !(separator.is_empty() && piece.is_empty()));
    let owned = |piece: &str| call.room.take(size_of::<Value<'_>>()).map(|()| piece.to_owned().into());
    Some(Value::in_places(pieces.map_while(owned)))
}

fn from_url(of: &[Value<'_>], _: &Call<'_>) -> Option<Value<'static>> {
    let decoded = Vec::from_iter(percent_encoding::percent_decode(&of[0].bytes()?));
    Some(Value::of_bytes(&decoded).into_owned())
}

/// Windows encodes its commands as UTF-16, which shows in the zero after each ASCII letter.
fn from_base64(of: &[Value<'_>], _: &Call<'_>) -> Option<Value<'static>> {
    const LENIENT: GeneralPurposeConfig = NO_PAD.with_decode_allow_trailing_bits(true);
    const ENGINES: [GeneralPurpose; 2] =
        [GeneralPurpose::new(&STANDARD, LENIENT), GeneralPurpose::new(&URL_SAFE, LENIENT)];
    let digits = of[0].text()?.replace(char::is_whitespace, "");
    let bytes = ENGINES.iter().find_map(|engine| engine.decode(digits.trim_end_matches('=')).ok())?;
    let zeros = |first| bytes.iter().skip(first).step_by(2).filter(|byte| **byte == 0).count();
    let encoding = match of.get(1) {
        Some(name) => Encoding::for_label_no_replacement(name.text()?.as_bytes())?,
        None if zeros(1) > zeros(0) => UTF_16LE,
        None => Encoding::for_bom(&bytes).map_or(UTF_8, |(encoding, _)| encoding),
    };
    if encoding == UTF_8 {
        return Some(Value::of_bytes(&bytes).into_owned());
    }
    Some(encoding.decode_with_bom_removal(&bytes).0.into_owned().into())
}

/// Shannon's, in bits a character.
fn entropy(of: &[Value<'_>], _: &Call<'_>) -> Option<Value<'static>> {
    let mut characters = Vec::from_iter(of[0].text()?.chars());
    characters.sort_unstable();
    let shares = characters.chunk_by(char::eq).map(|same| same.len() as f64 / characters.len() as f64);
    decimal::of_double(shares.map(|share| -share * share.log2()).sum()).map(Value::Number)
}
