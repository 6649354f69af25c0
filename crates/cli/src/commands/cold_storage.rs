//! `spoor cold-storage`.

use std::time::Duration;

use anyhow::Result;
use serde_json::{Value, json};

use super::scope::parse_span;
use crate::client::Client;
use crate::output::{bytes, cell, duration, say};

#[derive(clap::Args)]
pub struct Args {
    /// GLACIER_IR or STANDARD_IA, or in Azure Cold or Cool. STANDARD or Hot brings all segments back, and `off` leaves
    /// each where it is. Without a class, nothing changes
    class: Option<String>,
    /// Move a segment this long after it was written, or twice as long if it has no router
    #[arg(long, value_parser = parse_span, value_name = "SPAN", default_value = "7d", requires = "class")]
    after: Duration,
    /// A class for prints, the two fifths of a segment that no search reads. They then move as soon as it is final
    #[arg(long, value_name = "CLASS", requires = "class")]
    prints: Option<String>,
    #[arg(long)]
    json: bool,
}

pub async fn run(Args { class, after, prints, json }: Args, client: Client) -> Result<()> {
    let call = match class {
        None => client.get(&["cold-storage"]),
        Some(class) => {
            let class = (class != "off").then_some(class);
            client.post(
                &["cold-storage"],
                &json!({ "class": class, "prints_class": prints, "after_seconds": after.as_secs() }),
            )
        }
    };
    let shown = call.json().await?;
    if json {
        return Ok(say(&shown.to_string())?);
    }
    let after = duration(shown["after_seconds"].as_f64().unwrap_or_default());
    match &shown["class"] {
        Value::Null => say("Cold storage is off.")?,
        class => say(&format!("Finished segments and routers move to {} after {after}.", cell(class)))?,
    }
    if !shown["class"].is_null() && !shown["prints_class"].is_null() {
        say(&format!("Their prints move to {} at once.", cell(&shown["prints_class"])))?;
    }
    let stored =
        shown["stored"].as_object().into_iter().flatten().map(|(class, amount)| (class.as_str(), amount));
    for (name, amount) in stored.chain([("due to move", &shown["due"])]) {
        let [size, prints] =
            ["bytes", "print_bytes"].map(|it| bytes(amount[it].as_u64().unwrap_or_default()));
        say(&format!(
            "{name:12} {size}: {} segments, {} routers and {prints} of prints",
            amount["segments"], amount["routers"]
        ))?;
    }
    Ok(())
}
