//! `spoor source`.

use anyhow::{Context, Result, ensure};
use serde_json::{Map, Value, json};
use spoor_model::Timestamp;
use spoor_store::Location;

use super::ListArgs;
use super::scope::{parse_span, whole_days};
use crate::client::Client;
use crate::output::{Format, cell, note, print_list, say};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Index every file under a URL, now and from now on
    Add {
        name: String,
        /// s3://bucket/prefix, az://container/prefix, gs://bucket/prefix or a directory
        url: String,
        #[command(flatten)]
        settings: Box<Settings>,
        /// Make one source even of an AWSLogs or Security Lake folder, and not one for each kind of log
        #[arg(long)]
        whole: bool,
    },
    /// Show how a few files would be read, and index nothing
    Preview {
        url: String,
        #[command(flatten)]
        settings: Box<Settings>,
        #[arg(long)]
        json: bool,
    },
    /// List the sources
    List(ListArgs),
    /// Change settings. Files that are already indexed keep the way they were read, until `reindex`
    Set {
        name: String,
        #[command(flatten)]
        settings: Box<Settings>,
        /// Go ahead even if the retention expires over a tenth of the source's lines
        #[arg(long)]
        yes: bool,
    },
    /// Index files again with today's settings and rules, in the background. Nothing alerts twice
    Reindex {
        name: String,
        /// Only files with lines from this time on, as they are dated now
        #[arg(long, value_name = "TIME")]
        from: Option<Timestamp>,
        /// Only files with lines before this time
        #[arg(long, value_name = "TIME")]
        to: Option<Timestamp>,
    },
    /// Accept that files are lost, so that answers stop being partial for them
    Dismiss {
        name: String,
        /// Files that failed, were cut short, were deleted or have undecoded text [default: all such files]
        files: Vec<String>,
    },
    /// Forget a source. Its log files are not touched
    Remove {
        name: String,
        /// Go ahead even if the index has the only copy of some lines
        #[arg(long)]
        yes: bool,
    },
}

/// An empty value puts a setting back to its default.
#[derive(clap::Args)]
pub struct Settings {
    /// Read every file as this format, instead of recognising it
    #[arg(long)]
    format: Option<String>,
    /// The field in which a shipper put each log line, such as message or _raw, or `none` if the records are events
    #[arg(long, value_name = "FIELD")]
    wrapper: Option<String>,
    /// The files' character encoding, such as windows-1251 or utf-16le [default: by each file's start]
    #[arg(long, value_name = "NAME")]
    encoding: Option<String>,
    /// What ends a line: lf (also for CRLF), cr or nul [default: by each file's start]
    #[arg(long, value_name = "BYTE")]
    line_end: Option<String>,
    /// An access log's layout, as in nginx's log_format or Apache's LogFormat
    #[arg(long, value_name = "LAYOUT")]
    log_format: Option<String>,
    /// The field that holds the event time
    #[arg(long, value_name = "FIELD")]
    time_field: Option<String>,
    /// Its strptime layout
    #[arg(long, value_name = "LAYOUT")]
    time_format: Option<String>,
    /// The zone of times that carry no offset [default: UTC]
    #[arg(long, value_name = "ZONE")]
    timezone: Option<String>,
    /// day-first or month-first, for dates like 01/02/2026
    #[arg(long, value_name = "ORDER")]
    date_order: Option<String>,
    /// auto, or always to keep a full copy in the index, for buckets whose files expire
    #[arg(long, value_name = "WHEN")]
    copy: Option<String>,
    /// Keep lines searchable this long, in whole days: 365d [default: for ever]
    #[arg(long, value_name = "SPAN")]
    retention: Option<String>,
    /// Wait this long for the rest of a half-written record in a local file: 10m [default: 30s]
    #[arg(long, value_name = "SPAN")]
    writer_patience: Option<String>,
    /// Route rules as this Sigma log source: product=windows,category=process_creation
    #[arg(long, value_name = "PAIRS")]
    logsource: Option<String>,
    /// Give rules a field under another name: Image=process.path; may be repeated. `Image=` removes one name
    #[arg(long, value_name = "RULE=LOG")]
    field_map: Vec<String>,
    /// An SQS queue that carries the bucket's notifications
    #[arg(long, value_name = "URL")]
    sqs_queue_url: Option<String>,
    /// Read only keys that match, such as '*.log', even hidden ones; may be repeated, and replaces the earlier list
    #[arg(long, value_name = "GLOB")]
    include: Vec<String>,
    /// Pass over keys that match, such as 'journal/*'; may be repeated, and replaces the earlier list
    #[arg(long, value_name = "GLOB")]
    exclude: Vec<String>,
    /// What a file's new version does to the old one's lines: keep them, merge equal ones, or replace them [default: keep]
    #[arg(long, value_name = "HOW")]
    overwrites: Option<String>,
    /// In a source too large to list at once, let every file page that is dated from this time on
    #[arg(long, value_name = "TIME")]
    live_from: Option<String>,
    /// The bucket's region [default: found by asking]
    #[arg(long)]
    region: Option<String>,
    /// Another Azure account or S3 server than the node's own; the node must know a server, as from SPOOR_SOURCE_ENDPOINTS
    #[arg(long, value_name = "URL")]
    endpoint: Option<String>,
    /// A role to assume for the bucket and the queue
    #[arg(long, value_name = "ARN")]
    role_arn: Option<String>,
    /// What the role's trust policy asks for
    #[arg(long, value_name = "ID")]
    external_id: Option<String>,
    /// A profile in every node's AWS configuration files
    #[arg(long)]
    profile: Option<String>,
    /// Agree to pay for reading a requester-pays bucket
    #[arg(long, value_name = "BOOL", num_args = 0..=1, require_equals = true, default_missing_value = "true")]
    requester_pays: Option<bool>,
    /// After an upgrade, do not fetch all the old files. Answers go on warning that rare forms in them may be missed
    #[arg(long, value_name = "BOOL", num_args = 0..=1, require_equals = true, default_missing_value = "true")]
    skip_last_pass: Option<bool>,
}

impl Settings {
    /// For a source that has none yet.
    pub fn to_json(&self) -> Result<Value> {
        let mut settings = json!({});
        json_patch::merge(&mut settings, &self.to_patch()?);
        Ok(settings)
    }

    /// Only what was given, as a JSON merge patch.
    fn to_patch(&self) -> Result<Value> {
        let mut settings = json!({ "read": {} });
        let read = [
            ("format", &self.format),
            ("wrapper", &self.wrapper),
            ("encoding", &self.encoding),
            ("line_end", &self.line_end),
            ("log_format", &self.log_format),
            ("time_field", &self.time_field),
            ("time_format", &self.time_format),
            ("timezone", &self.timezone),
            ("date_order", &self.date_order),
            ("copy", &self.copy),
        ];
        let access = [
            ("region", &self.region),
            ("endpoint", &self.endpoint),
            ("role_arn", &self.role_arn),
            ("external_id", &self.external_id),
            ("profile", &self.profile),
        ];
        for (group, texts) in [("read", &read[..]), ("access", &access)] {
            for (name, value) in texts {
                if let Some(value) = value {
                    settings[group][name] = text_or_null(value);
                }
            }
        }
        if let Some(agreed) = self.requester_pays {
            settings["access"]["requester_pays"] = agreed.into();
        }
        if let Some(skips) = self.skip_last_pass {
            settings["skip_last_pass"] = skips.into();
        }
        let texts = [
            ("sqs_queue_url", &self.sqs_queue_url),
            ("overwrites", &self.overwrites),
            ("live_from", &self.live_from),
        ];
        for (name, value) in texts {
            if let Some(value) = value {
                settings[name] = text_or_null(value);
            }
        }
        for (name, globs) in [("include", &self.include), ("exclude", &self.exclude)] {
            if !globs.is_empty() {
                settings[name] = globs.iter().filter(|glob| !glob.is_empty()).cloned().collect();
            }
        }
        if let Some(span) = &self.retention {
            settings["retention_days"] = json!((!span.is_empty()).then(|| whole_days(span)).transpose()?);
        }
        if let Some(span) = &self.writer_patience {
            let span =
                (!span.is_empty()).then(|| parse_span(span)).transpose().map_err(anyhow::Error::msg)?;
            settings["writer_patience_seconds"] = json!(span.map(|span| span.as_secs()));
        }
        if let Some(logsource) = &self.logsource {
            settings["logsource"] = if logsource.is_empty() { Value::Null } else { log_source(logsource)? };
        }
        if self.field_map.iter().any(String::is_empty) {
            ensure!(
                self.field_map.len() == 1,
                "--field-map '' clears the map; give the new names afterwards"
            );
            settings["field_map"] = Value::Null;
        } else if !self.field_map.is_empty() {
            settings["field_map"] = pairs(self.field_map.iter().map(String::as_str))?.into();
        }
        Ok(settings)
    }
}

fn log_source(text: &str) -> Result<Value> {
    // A patch would keep the old value of a part that it does not name.
    let mut parts = json!({ "product": null, "category": null, "service": null });
    for (name, value) in pairs(text.split(','))? {
        let unknown = || format!("--logsource takes product, category and service, not `{name}`");
        *parts.get_mut(&name).with_context(unknown)? = value;
    }
    let names_any = parts.as_object().into_iter().flat_map(Map::values).any(Value::is_string);
    Ok(if names_any { parts } else { Value::Null })
}

fn text_or_null(text: &str) -> Value {
    json!((!text.is_empty()).then_some(text))
}

fn pairs<'a>(pairs: impl Iterator<Item = &'a str>) -> Result<Map<String, Value>> {
    let read = |pair: &str| {
        let (name, value) = pair.split_once('=').with_context(|| format!("`{pair}` is not NAME=VALUE"))?;
        Ok((name.trim().to_owned(), text_or_null(value.trim())))
    };
    pairs.map(read).collect()
}

/// The node has another working directory.
pub fn absolute(url: &str) -> Result<String> {
    Ok(match Location::parse(url)? {
        Location::Bucket { .. } => url.to_owned(),
        directory => directory.to_string(),
    })
}

pub async fn run(command: Command, client: Client) -> Result<()> {
    match command {
        Command::Add { name, url, settings, whole } => {
            let request = json!({ "name": name, "url": absolute(&url)?, "settings": settings.to_json()? });
            let added = match whole {
                true => vec![client.post(&["sources"], &request).json().await?],
                false => client.post(&["source-sets"], &request).list().await?,
            };
            match &*Vec::from_iter(added.iter().map(|source| cell(&source["name"]))).join(", ") {
                "" => note("Every kind of log there has its source already. No setting was changed."),
                names => note(&format!("Added {names}. `spoor status --wait` follows the indexing.")),
            }
            if let Some(parent) = added.iter().find_map(|source| source["settings"]["split_from"].as_str()) {
                note(&format!("The settings are those of {parent}. `spoor source set` changes them."));
            }
        }
        Command::Preview { url, settings, json } => {
            let files = client
                .post(&["preview"], &json!({ "url": absolute(&url)?, "settings": settings.to_json()? }))
                .list()
                .await?;
            if files.is_empty() {
                note(&format!("There are no files under {url}."));
            }
            if json {
                print_list(Format::Jsonl, &[], &files)?
            } else {
                files.iter().try_for_each(show_preview)?
            }
        }
        Command::List(list) => {
            print_list(list.output, &["name", "url", "added_at"], &client.get(&["sources"]).list().await?)?
        }
        Command::Set { name, settings, yes } => {
            let call = client.patch(&["sources", &name], &settings.to_patch()?);
            let source = call.param("confirm", yes.then_some(true)).json().await?;
            say(&format!("{:#}", source["settings"]))?;
        }
        Command::Reindex { name, from, to } => {
            let reply = client
                .post(&["sources", &name, "reindex"], &json!({ "from": from, "to": to }))
                .json()
                .await?;
            say(&format!("{} to index again", reply["files_to_reindex"]))?;
            note("They stay searchable meanwhile. `spoor status --wait` follows the work.");
        }
        Command::Dismiss { name, files } => {
            let request = json!({ "files": Some(files).filter(|files| !files.is_empty()) });
            let reply = client.post(&["sources", &name, "dismissals"], &request).json().await?;
            say(&format!("{} dismissed", reply["dismissed"]))?;
        }
        Command::Remove { name, yes } => {
            drop(client.delete(&["sources", &name]).param("confirm", yes.then_some(true)).json().await?)
        }
    }
    Ok(())
}

fn show_preview(file: &Value) -> std::io::Result<()> {
    let each = |list: &'_ Value| list.as_array().cloned().unwrap_or_default();
    say(&cell(&file["file"]))?;
    for remark in [&file["warning"], &file["error"]].into_iter().filter(|remark| !remark.is_null()) {
        say(&format!("  ! {}", cell(remark)))?;
    }
    for record in each(&file["records"]) {
        let guessed = if record["time_is_guessed"] == true {
            " (a guess: no time found, or an ambiguous zone)"
        } else {
            ""
        };
        say(&format!(
            "  record {}: {}, {}{guessed}",
            record["record"],
            cell(&record["format"]),
            cell(&record["time"])
        ))?;
        for field in each(&record["fields"]) {
            say(&crate::output::inert(&format!("    {} = {}", cell(&field[0]), cell(&field[1]))))?;
        }
    }
    Ok(())
}
