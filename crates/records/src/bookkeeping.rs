//! What Iceberg, Delta, Hudi, Spark and Hadoop keep beside a table's rows. Much of it is JSON or Parquet that repeats
//! values of those rows, so only the names that their specifications fix tell it from logs.

pub(crate) fn is_bookkeeping(key: &str) -> bool {
    let mut names = key.rsplit('/');
    let name = names.next().unwrap_or_default();
    let is_number = |text: &str| !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit());
    let is_manifest =
        |stem: &str| stem.starts_with("snap-") || stem.rsplit_once("-m").is_some_and(|it| is_number(it.1));
    let is_icebergs = names.clone().next() == Some("metadata")
        && (name == "version-hint.text"
            || [".metadata.json", ".metadata.json.gz", ".puffin", ".stats"]
                .iter()
                .any(|end| name.ends_with(end))
            || name.strip_suffix(".avro").is_some_and(is_manifest));
    is_icebergs
        || name == "_SUCCESS"
        || name.starts_with('.') && name.ends_with(".crc")
        || ["_started_", "_committed_"].iter().filter_map(|start| name.strip_prefix(start)).any(is_number)
        || names.any(|folder| matches!(folder, "_delta_log" | "_spark_metadata" | ".hoodie"))
}
