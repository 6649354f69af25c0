//! The values that formulas work on, and how one kind is read as another.

use std::borrow::Cow;
use std::cmp::Ordering;

use smallvec::SmallVec;
use spoor_model::Timestamp;
use spoor_records::Kind;

use crate::text::{Address, Number, WideTime, fold_char, host_of_endpoint, parse_address};

/// A byte that is not UTF-8 stands in text as this private character plus its value, and is turned back on the way
/// out. So `\S+` passes over it, and names in other encodings stay apart.
const STRAY_BYTES: u32 = 0x10_fe00;
/// Every such character starts with this byte.
const STRAY_LEAD: u8 = 0xf4;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub enum Value<'a> {
    #[default]
    Null,
    Bool(bool),
    Number(Number),
    Text(Cow<'a, str>),
    /// A number or an object, spelt as its JSON has it.
    Bare(Cow<'a, str>),
    Time(Timestamp),
    /// Two or more places, of which at least one has a value. A place may be null or a list, so that lists which come of one
    /// array stay in step. Whatever shows or tests a list takes only its [elements](Self::elements).
    List(Vec<Value<'a>>),
}

impl<'a> Value<'a> {
    pub fn of_field(value: spoor_records::Value<'a>) -> Self {
        match value.kind {
            Kind::String => Self::of_bytes(value.bytes),
            Kind::Number | Kind::Object => Self::bare(value.bytes),
            Kind::Bool => Self::Bool(value.bytes.eq_ignore_ascii_case(b"true")),
            Kind::Null => Self::Null,
        }
    }

    /// Only an empty array comes whole, and it has no value. Any other gives its elements.
    pub fn bare(json: &'a [u8]) -> Self {
        if json.starts_with(b"[") { Self::Null } else { Self::Bare(text_of(json)) }
    }

    pub fn of_bytes(bytes: &'a [u8]) -> Self {
        Self::Text(text_of(bytes))
    }

    /// Each keeps its place. Null if none has a value, and a list if there are several places.
    pub fn in_places(places: impl IntoIterator<Item = Self>) -> Self {
        let mut places = places.into_iter();
        let Some(first) = places.next() else { return Self::Null };
        let Some(second) = places.next() else { return first };
        let all = Vec::from_iter([first, second].into_iter().chain(places));
        if all.iter().all(Self::is_null) { Self::Null } else { Self::List(all) }
    }

    pub fn is_null(&self) -> bool {
        matches!(self, Self::Null)
    }

    /// Its values in order, none of them null or a list.
    pub fn elements(&self) -> impl Iterator<Item = &Self> {
        let (mut places, mut around) = (std::slice::from_ref(self).iter(), SmallVec::<[_; 2]>::new());
        std::iter::from_fn(move || {
            loop {
                match places.next() {
                    None => places = around.pop()?,
                    Some(Self::Null) => {}
                    Some(Self::List(inner)) => around.push(std::mem::replace(&mut places, inner.iter())),
                    value => return value,
                }
            }
        })
    }

    /// Its element, if it has just one.
    pub fn only(&self) -> Option<&Self> {
        let mut elements = self.elements();
        elements.next().filter(|_| elements.next().is_none())
    }

    /// With a null in the place of each element that is not kept.
    pub fn keeping(&self, is_kept: &impl Fn(&Self) -> bool) -> Value<'_> {
        match self {
            Self::List(places) => Value::in_places(places.iter().map(|it| it.keeping(is_kept))),
            value if !value.is_null() && is_kept(value) => value.borrowed(),
            _ => Value::Null,
        }
    }

    pub fn without_objects(&self) -> Value<'_> {
        self.keeping(&|it| !matches!(it, Self::Bare(json) if json.starts_with('{')))
    }

    pub fn borrowed(&self) -> Value<'_> {
        match self {
            Self::Text(text) => Value::Text(Cow::Borrowed(text)),
            Self::Bare(text) => Value::Bare(Cow::Borrowed(text)),
            Self::List(elements) => Value::List(elements.iter().map(Self::borrowed).collect()),
            other => other.clone(),
        }
    }

    pub fn into_owned(self) -> Value<'static> {
        match self {
            Self::Null => Value::Null,
            Self::Bool(truth) => Value::Bool(truth),
            Self::Number(number) => Value::Number(number),
            Self::Text(text) => Value::Text(text.into_owned().into()),
            Self::Bare(text) => Value::Bare(text.into_owned().into()),
            Self::Time(time) => Value::Time(time),
            Self::List(elements) => Value::List(elements.into_iter().map(Self::into_owned).collect()),
        }
    }

    /// What a copy takes of the heap.
    pub fn memory_bytes(&self) -> usize {
        match self {
            Self::Text(text) | Self::Bare(text) => text.len(),
            Self::List(all) => all.iter().map(|element| size_of::<Self>() + element.memory_bytes()).sum(),
            _ => 0,
        }
    }

    pub fn text(&self) -> Option<Cow<'_, str>> {
        Some(match self {
            Self::Text(text) | Self::Bare(text) => Cow::Borrowed(text),
            Self::Bool(truth) => Cow::Borrowed(if *truth { "true" } else { "false" }),
            Self::Number(number) => number.to_string().into(),
            Self::Time(time) => time.to_string().into(),
            Self::Null | Self::List(_) => return None,
        })
    }

    /// Its text as a log would hold it.
    pub fn bytes(&self) -> Option<Cow<'_, [u8]>> {
        Some(match self.text()? {
            Cow::Borrowed(text) => bytes_of(text),
            Cow::Owned(text) => text.into_bytes().into(),
        })
    }

    pub fn number(&self) -> Option<Number> {
        match self {
            Self::Number(number) => Some(*number),
            Self::Text(text) | Self::Bare(text) => Number::parse(text.as_bytes().trim_ascii()),
            _ => None,
        }
    }

    pub fn integer(&self) -> Option<i64> {
        self.wide_integer()?.try_into().ok()
    }

    pub fn wide_integer(&self) -> Option<i128> {
        let (mantissa, exponent) = self.number()?.parts();
        mantissa.checked_mul(10i128.checked_pow(exponent.try_into().ok()?)?)
    }

    /// Digits alone are a number, though `20260301` is a date in ISO 8601.
    pub(crate) fn time(&self) -> Option<WideTime> {
        match self {
            Self::Time(time) => Some((*time).into()),
            Self::Text(text) if self.number().is_none() => WideTime::parse(text.as_bytes()),
            _ => None,
        }
    }

    /// A time that no [`Timestamp`] holds goes on as its text, which is a time too.
    pub(crate) fn of_time(time: WideTime) -> Option<Self> {
        time.narrow().map(Self::Time).or_else(|| time.text().map(Self::from))
    }

    pub fn address(&self) -> Option<Address> {
        let text = self.text()?;
        parse_address(text.as_bytes()).or_else(|| parse_address(host_of_endpoint(text.as_bytes(), |_| true)?))
    }

    pub fn truth(&self) -> Option<bool> {
        match self.only()? {
            Self::Bool(truth) => Some(*truth),
            Self::Text(text) if text.eq_ignore_ascii_case("true") => Some(true),
            Self::Text(text) if text.eq_ignore_ascii_case("false") => Some(false),
            _ => None,
        }
    }

    /// Two texts are equal only as text, so that the IDs `007` and `7` stay apart.
    pub fn equals(&self, other: &Value<'_>) -> bool {
        match (self, other) {
            (Self::Text(ours), Value::Text(theirs)) if ours.is_ascii() => ours.eq_ignore_ascii_case(theirs),
            (Self::Text(ours), Value::Text(theirs)) => folded(ours).eq(folded(theirs)),
            _ => self.order(other) == Some(Ordering::Equal),
        }
    }

    /// None unless both are numbers, both are times, or both are other text.
    pub fn order(&self, other: &Value<'_>) -> Option<Ordering> {
        if let numbers @ ((Some(_), _) | (_, Some(_))) = (self.number(), other.number()) {
            return Some(numbers.0?.cmp(&numbers.1?));
        }
        if let times @ ((Some(_), _) | (_, Some(_))) = (self.time(), other.time()) {
            return Some(times.0?.cmp(&times.1?));
        }
        Some(folded(&self.text()?).cmp(folded(&other.text()?)))
    }
}

impl From<String> for Value<'_> {
    fn from(text: String) -> Self {
        Self::Text(text.into())
    }
}

fn folded(text: &str) -> impl Iterator<Item = char> {
    text.chars().map(fold_char)
}

fn stray_byte(c: char) -> Option<u8> {
    u32::from(c).checked_sub(STRAY_BYTES)?.try_into().ok()
}

pub(super) fn text_of(bytes: &[u8]) -> Cow<'_, str> {
    if let Ok(text) = str::from_utf8(bytes)
        && memchr::memchr(STRAY_LEAD, bytes).is_none()
    {
        return text.into();
    }
    let stand_in = |byte: &u8| char::from_u32(STRAY_BYTES + u32::from(*byte));
    let mut text = String::new();
    for chunk in bytes.utf8_chunks() {
        for c in chunk.valid().chars() {
            match stray_byte(c) {
                Some(_) => text.extend(c.to_string().as_bytes().iter().filter_map(stand_in)),
                None => text.push(c),
            }
        }
        text.extend(chunk.invalid().iter().filter_map(stand_in));
    }
    text.into()
}

fn bytes_of(text: &str) -> Cow<'_, [u8]> {
    if memchr::memchr(STRAY_LEAD, text.as_bytes()).is_none() {
        return text.as_bytes().into();
    }
    let mut bytes = Vec::new();
    for c in text.chars() {
        match stray_byte(c) {
            Some(byte) => bytes.push(byte),
            None => bytes.extend(c.encode_utf8(&mut [0; 4]).as_bytes()),
        }
    }
    bytes.into()
}
