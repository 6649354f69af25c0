//! The names of sources, destinations and tokens go into URLs, metric labels and messages, so they are plain.

const BYTES_MAX: usize = 64;
const PUNCTUATION: [char; 3] = ['.', '-', '_'];

fn is_plain(c: char) -> bool {
    c.is_ascii_alphanumeric() || PUNCTUATION.contains(&c)
}

/// The error states the rule.
pub(crate) fn check(name: &str) -> Result<(), String> {
    if name.chars().all(is_plain) && (1..=BYTES_MAX).contains(&name.len()) && !name.starts_with(PUNCTUATION) {
        return Ok(());
    }
    Err(format!(
        "starts with a letter or digit and has at most {BYTES_MAX} letters, digits, dots, dashes and underscores"
    ))
}

/// Names that resemble the text: `web`, `web-2`, `web-3` and so on. `None` if nothing of it can be used.
pub fn names_like(text: &str) -> Option<impl Iterator<Item = String>> {
    let stem = text.replace(|c| !is_plain(c), "-").trim_matches(PUNCTUATION).to_owned();
    let numbered = |(stem, number): (String, u64)| {
        let suffix = if number == 1 { String::new() } else { format!("-{number}") };
        format!("{}{suffix}", &stem[..stem.len().min(BYTES_MAX - suffix.len())])
    };
    (!stem.is_empty()).then(|| std::iter::repeat(stem).zip(1..).map(numbered))
}

#[test]
fn names_made_from_any_text_are_valid() {
    assert!(names_like("_my logs").unwrap().take(2).eq(["my-logs", "my-logs-2"]));
    assert!(names_like(&"é1".repeat(99)).unwrap().take(200).all(|name| check(&name).is_ok()));
    assert!(names_like("日志").is_none() && check("").is_err() && check(".a").is_err());
}
