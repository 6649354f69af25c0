//! The secrets of tokens and sessions. Only their hashes are kept.

use std::borrow::Cow;
use std::sync::LazyLock;

use regex::Regex;
use sha2::{Digest, Sha256};
use spoor_model::Environment;

const RANDOM_DIGITS: usize = 64;

/// It begins with its token's name, which spares a search through all of them.
pub(super) fn new_secret(name: &str, environment: &Environment) -> String {
    format!("spoor_{name}_{}", random(environment))
}

pub(super) fn random(environment: &Environment) -> String {
    [(); 4].map(|()| format!("{:016x}", environment.random())).concat()
}

pub(super) fn name_in(secret: &str) -> Option<&str> {
    let (name, random) = secret.strip_prefix("spoor_")?.rsplit_once('_')?;
    (random.len() == RANDOM_DIGITS && random.bytes().all(|digit| digit.is_ascii_hexdigit())).then_some(name)
}

/// Enough of each is left to tell what was meant, so that nobody can hide a search by giving it this form.
pub(crate) fn without_secrets(text: &str) -> Cow<'_, str> {
    static SECRET: LazyLock<Regex> = LazyLock::new(|| {
        Regex::new("(spoor_[!-~]{1,128}?_[0-9a-f]{16})[0-9a-f]{48}").expect("the pattern is valid")
    });
    SECRET.replace_all(text, "$1(hidden)")
}

pub(super) fn sha256(secret: &str) -> String {
    hex::encode(Sha256::digest(secret))
}
