//! What a Sigma string means: escapes and wildcards first, then the modifiers that rewrite it.

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use spoor_query::Part;

use crate::size::{check_bytes, parts_bytes};

const DASHES: [char; 5] = ['-', '/', '\u{2013}', '\u{2014}', '\u{2015}'];
const MAX_SPELLINGS: usize = 4096;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Encoding {
    Windash,
    Base64,
    Base64Offset,
    Utf16Le,
    Utf16Be,
    Utf16,
}

/// The alternatives that a value stands for once the encodings are applied in order.
pub fn spellings(value: &str, encodings: &[Encoding]) -> Result<Vec<Vec<Part>>, String> {
    check_bytes(parts_bytes(2 * value.matches(['*', '?']).count(), value.len()))?;
    let mut spellings = vec![wildcards(value)];
    let mut steps = encodings.iter().copied();
    while let Some(step) = steps.next() {
        if step == Encoding::Windash {
            let dashes =
                |part: &Part| if let Part::Literal(it) = part { it.matches(DASHES).count() } else { 0 };
            check_bytes(parts_bytes(2 * spellings.iter().flatten().map(dashes).sum::<usize>(), 0))?;
            spellings = spellings.into_iter().map(any_dash).collect();
            continue;
        }
        let is_base64 = |step: &Encoding| matches!(step, Encoding::Base64 | Encoding::Base64Offset);
        let base64 = if is_base64(&step) {
            step
        } else if steps.clone().next().is_some_and(|next| is_base64(&next)) {
            steps.next().unwrap_or(step)
        } else {
            spellings = spellings.into_iter().map(|parts| widen(parts, step)).collect::<Result<_, _>>()?;
            continue;
        };
        let (mut encoded, mut bytes) = (Vec::new(), 0);
        for parts in &spellings {
            for text in plain_texts(parts)? {
                let more = to_base64(&to_bytes(&text, step), base64);
                bytes += more.iter().map(String::len).sum::<usize>();
                check_bytes(bytes)?;
                encoded.extend(more);
            }
            check_count(encoded.len())?;
        }
        spellings = encoded.into_iter().map(|text| vec![Part::Literal(text)]).collect();
    }
    Ok(spellings)
}

fn check_count(spellings: usize) -> Result<(), String> {
    if spellings > MAX_SPELLINGS {
        return Err(format!("the value has more than {MAX_SPELLINGS} spellings"));
    }
    Ok(())
}

fn wildcards(value: &str) -> Vec<Part> {
    let mut parts = Vec::new();
    let mut literal = String::with_capacity(value.len());
    let mut chars = value.chars().peekable();
    while let Some(c) = chars.next() {
        match c {
            '\\' => literal.push(chars.next_if(|next| matches!(next, '*' | '?' | '\\')).unwrap_or('\\')),
            '*' => parts.extend([Part::Literal(std::mem::take(&mut literal)), Part::AnyRun]),
            '?' => parts.extend([Part::Literal(std::mem::take(&mut literal)), Part::AnyChar]),
            _ => literal.push(c),
        }
    }
    parts.push(Part::Literal(literal));
    parts
}

fn any_dash(parts: Vec<Part>) -> Vec<Part> {
    let mut rewritten = Vec::new();
    for part in parts {
        let Part::Literal(text) = part else {
            rewritten.push(part);
            continue;
        };
        for piece in text.split(DASHES) {
            rewritten.extend([Part::Literal(piece.to_owned()), Part::OneOf(DASHES.to_vec())]);
        }
        rewritten.pop();
    }
    rewritten
}

/// UTF-16 that is not then put in Base64 can only be met as text with NULs between ASCII characters.
fn widen(parts: Vec<Part>, encoding: Encoding) -> Result<Vec<Part>, String> {
    let widen_part = |part| match part {
        Part::Literal(text) if text.is_ascii() && encoding != Encoding::Utf16 => {
            Ok(Part::Literal(to_bytes(&text, encoding).into_iter().map(char::from).collect()))
        }
        Part::AnyRun => Ok(Part::AnyRun),
        _ => Err("this value is not text once it is UTF-16; add `base64` or `base64offset`".to_owned()),
    };
    parts.into_iter().map(widen_part).collect()
}

fn plain_texts(parts: &[Part]) -> Result<Vec<String>, String> {
    let mut texts = vec![String::new()];
    for part in parts {
        match part {
            Part::Literal(more) => {
                check_bytes(texts.len() * (texts[0].len() + more.len()))?;
                texts.iter_mut().for_each(|text| text.push_str(more));
            }
            Part::OneOf(chars) => {
                check_bytes(texts.len() * chars.len() * texts[0].len())?;
                texts =
                    texts.iter().flat_map(|text| chars.iter().map(move |c| format!("{text}{c}"))).collect();
                check_count(texts.len())?;
            }
            Part::AnyRun | Part::AnyChar => {
                return Err(
                    r"a wildcard cannot be put in Base64; write `\*` or `\?` for the character".into()
                );
            }
        }
    }
    Ok(texts)
}

fn to_bytes(text: &str, encoding: Encoding) -> Vec<u8> {
    match encoding {
        Encoding::Utf16Le => text.encode_utf16().flat_map(u16::to_le_bytes).collect(),
        Encoding::Utf16Be => text.encode_utf16().flat_map(u16::to_be_bytes).collect(),
        Encoding::Utf16 => {
            [0xfeff].into_iter().chain(text.encode_utf16()).flat_map(u16::to_le_bytes).collect()
        }
        _ => text.as_bytes().to_vec(),
    }
}

fn to_base64(bytes: &[u8], encoding: Encoding) -> Vec<String> {
    if encoding == Encoding::Base64 {
        return vec![STANDARD.encode(bytes)];
    }
    // At each of the three alignments, keep the characters whose six bits all come from the value.
    let aligned = |shift: usize| {
        let encoded = STANDARD.encode([&[0; 2][..shift], bytes].concat());
        let own = (shift * 8).div_ceil(6)..(shift + bytes.len()) * 8 / 6;
        encoded.get(own).filter(|own| !own.is_empty()).map(str::to_owned)
    };
    (0..3).filter_map(aligned).collect()
}
