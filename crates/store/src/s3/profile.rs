//! Named profiles, in the files of AWS's own tools.

use std::collections::HashMap;
use std::path::PathBuf;

use super::Refusal;

pub(super) struct Profile(HashMap<String, String>);

impl Profile {
    /// Where both files have a setting, the credentials file's counts.
    pub fn read(name: &str, [config, credentials]: [PathBuf; 2]) -> Result<Self, Refusal> {
        let text = |file: &PathBuf| match std::fs::read_to_string(file) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(String::new()),
            read => {
                read.map_err(|error| Refusal::lasting(format!("cannot read {}: {error}", file.display())))
            }
        };
        let mut settings = HashMap::new();
        if name == "default" {
            settings.extend(section(&text(&config)?, &[name]));
        }
        settings.extend(section(&text(&config)?, &["profile", name]));
        settings.extend(section(&text(&credentials)?, &[name]));
        if settings.is_empty() {
            let (config, credentials) = (config.display(), credentials.display());
            return Err(Refusal::lasting(format!(
                "the node has no profile `{name}` in {config} or {credentials}"
            )));
        }
        if let Some(services) = settings.get("services").cloned() {
            settings.extend(section(&text(&config)?, &["services", &services]));
        }
        Ok(Self(settings))
    }

    pub fn s3_endpoint(&self) -> Option<&str> {
        self.get("s3.endpoint_url").or(self.get("endpoint_url"))
    }

    pub fn get(&self, setting: &str) -> Option<&str> {
        self.0.get(setting).map(String::as_str)
    }
}

/// Settings that are nested under another, such as those for one service, are named as in `s3.endpoint_url`.
fn section(text: &str, heading: &[&str]) -> Vec<(String, String)> {
    let (mut settings, mut is_wanted, mut parent) = (Vec::new(), false, None::<(usize, String)>);
    for line in text.trim_start_matches('\u{feff}').lines() {
        let (indent, line) = (line.len() - line.trim_start().len(), line.trim());
        if let Some((name, _)) = line.strip_prefix('[').and_then(|rest| rest.split_once(']')) {
            let words = name.split_whitespace().map(|word| word.trim_matches('"'));
            is_wanted = words.eq(heading.iter().flat_map(|part| part.split_whitespace()));
            parent = None;
        } else if let Some((name, value)) = line.split_once('=').filter(|_| !line.starts_with(['#', ';'])) {
            let value =
                [" #", " ;"].iter().fold(value, |value, mark| value.split(mark).next().unwrap_or(value));
            let (name, value) = (name.trim().to_lowercase(), value.trim().to_owned());
            parent.take_if(|(outer, _)| indent <= *outer);
            match &parent {
                None if value.is_empty() => parent = Some((indent, name)),
                _ if !is_wanted || value.is_empty() => {}
                None => settings.push((name, value)),
                Some((_, parent)) => settings.push((format!("{parent}.{name}"), value)),
            }
        }
    }
    settings
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_section_is_read_as_people_write_it() {
        let text = "\u{feff}[profile  a] # ours\r\n  Region=eu-west-1 # Dublin\r\n; x = 1\r\ndynamodb =\r\n  \
                    endpoint_url = no\r\n\r\nkey = b=\r\n[profile ab]\r\nother = 1";
        let expected = [("region", "eu-west-1"), ("dynamodb.endpoint_url", "no"), ("key", "b=")]
            .map(|(name, value)| (name.into(), value.into()));
        assert_eq!(section(text, &["profile", "a"]), expected);
        assert_eq!(section(text, &["a"]), []);
    }
}
