//! From a URL to a store.

use std::fmt;
use std::path::PathBuf;
use std::sync::{Arc, Weak};

use object_store::prefix::PrefixStore;
use spoor_model::Access;

use crate::directory::Directory;
use crate::s3::AccessPoint;
use crate::{Cloud, Provider, Refusal, Store, object_path};

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error("`{0}` is neither s3://bucket/prefix, az://container/prefix, gs://bucket/prefix nor a directory")]
    BadUrl(String),
    #[error("Google Cloud Storage can hold logs, but no index or backup: use s3://, az:// or a directory")]
    OnlyForLogs,
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error("cannot open the directory {}: {cause}", path.display())]
    Directory { path: PathBuf, cause: std::io::Error },
    #[error(transparent)]
    Store(#[from] object_store::Error),
}

/// A parsed URL. It prints in a form that means the same in any working directory.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Location {
    /// `bucket` may be an access point's ARN. `prefix` has no slash at its end, and may be empty. It starts with one if the keys do.
    Bucket {
        provider: Provider,
        bucket: String,
        prefix: String,
    },
    Directory(PathBuf),
}

impl Location {
    pub fn parse(url: &str) -> Result<Self, OpenError> {
        let bad_url = || OpenError::BadUrl(url.to_owned());
        match (Provider::of(url), url.split_once("://")) {
            (Some(provider), Some((_, rest))) => {
                let (bucket, prefix) = split_bucket(provider, rest).ok_or_else(bad_url)?;
                Ok(Self::Bucket { provider, bucket, prefix: prefix.trim_end_matches('/').to_owned() })
            }
            (_, Some(("file", path))) => Self::parse(path),
            (_, Some(_)) => Err(bad_url()),
            (_, None) => {
                let path = std::fs::canonicalize(url).or_else(|_| std::path::absolute(url));
                path.map(Self::Directory).map_err(|_| bad_url())
            }
        }
    }

    /// Spoor names an index's keys itself and starts none with a slash, so `s3://b//a` is where `s3://b/a` is.
    pub fn of_index(url: &str) -> Result<Self, OpenError> {
        Ok(match Self::parse(url)? {
            Self::Bucket { provider: Provider::Google, .. } => return Err(OpenError::OnlyForLogs),
            Self::Bucket { provider, bucket, prefix } => {
                Self::Bucket { provider, bucket, prefix: prefix.trim_start_matches('/').to_owned() }
            }
            directory => directory,
        })
    }

    /// The key prefix (with no slash at its end) at which `inner` lies within this location, if it does.
    pub fn prefix_of(&self, inner: &Self) -> Option<String> {
        if let (Self::Directory(outer), Self::Directory(inner)) = (self, inner) {
            return inner.strip_prefix(outer).ok().map(|rest| rest.to_string_lossy().into_owned());
        }
        match inner.to_string().strip_prefix(&self.to_string())? {
            "" => Some(String::new()),
            rest => rest.strip_prefix('/').map(str::to_owned),
        }
    }
}

/// The bucket's name and the prefix, from what follows a URL's scheme.
fn split_bucket(provider: Provider, rest: &str) -> Option<(String, &str)> {
    if let (Provider::Aws, point @ Some(_)) = (provider, AccessPoint::split(rest)) {
        return point;
    }
    let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
    let (name, others) = match provider {
        Provider::Aws => (bucket, "-._:"),
        // Azure's own containers, such as `$logs`. None has a dot, so a host is not taken for one.
        Provider::Azure => (bucket.strip_prefix('$').unwrap_or(bucket), "-"),
        Provider::Google => (bucket, "-._"),
    };
    // The name becomes part of a request's host or path.
    let is_plain = |it: char| it.is_ascii_alphanumeric() || others.contains(it);
    (name.starts_with(char::is_alphanumeric) && name.chars().all(is_plain))
        .then(|| (bucket.to_owned(), prefix))
}

impl fmt::Display for Location {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Bucket { provider, bucket, prefix } => {
                let slash = if prefix.is_empty() { "" } else { "/" };
                write!(f, "{}://{bucket}{slash}{prefix}", provider.scheme())
            }
            Self::Directory(path) => write!(f, "{}", path.display()),
        }
    }
}

/// Opens an index area: a place in a bucket, with the process's own settings, or an existing directory. It makes no request.
pub fn open(url: &str) -> Result<Store, OpenError> {
    Cloud::of_this_process().open(&Location::of_index(url)?.to_string(), &Access::default())
}

impl Cloud {
    /// As [`open`], with a source's settings.
    pub fn open(self: &Arc<Self>, url: &str, access: &Access) -> Result<Store, OpenError> {
        let (provider, bucket, prefix) = match Location::parse(url)? {
            Location::Directory(path) => return Ok(Arc::new(Directory::open(path)?)),
            Location::Bucket { provider, bucket, prefix } => (provider, bucket, prefix),
        };
        provider.check_access(access)?;
        let (whole, ranges): (Store, _) = match provider {
            Provider::Aws => {
                check_kind_of_bucket(&bucket)?;
                self.check_has_credentials(access)?;
                let (whole, ranges) = self.bucket(&bucket, &prefix, access, true)?;
                (Arc::new(whole), ranges)
            }
            Provider::Azure => (Arc::new(self.container(&bucket, access)?), Weak::new()),
            Provider::Google => (Arc::new(self.google_bucket(&bucket, access)?), Weak::new()),
        };
        let store: Store = match prefix.as_str() {
            "" => whole,
            prefix => Arc::new(PrefixStore::new(whole, object_path(prefix))),
        };
        self.learnt(provider, &bucket, access).traffic.under(&prefix).attach_with(&store, ranges);
        Ok(store)
    }

    /// A whole bucket whose every failure shows, for tests of a store.
    pub fn open_without_retries(self: &Arc<Self>, bucket: &str) -> Result<Store, OpenError> {
        Ok(Arc::new(self.bucket(bucket, "", &Access::default(), false)?.0))
    }
}

/// AWS reserves these forms of name, and its tools send them elsewhere whatever the endpoint.
fn check_kind_of_bucket(name: &str) -> Result<(), Refusal> {
    // Discovery goes on from the last key that it saw, and would pass over files.
    if name.ends_with("--x-s3") || name.ends_with("--xa-s3") {
        return Err(Refusal::lasting(format!(
            "`{name}` is a directory bucket, which lists its keys in no order. Use a general purpose bucket"
        )));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn urls_are_normalised_or_refused() {
        assert_eq!(Location::parse("s3://logs/a/b/").unwrap().to_string(), "s3://logs/a/b");
        assert_eq!(Location::parse("s3://logs/").unwrap().to_string(), "s3://logs");
        assert_eq!(Location::parse("file:///no/such").unwrap().to_string(), "/no/such");
        for url in ["az://$logs/blob", "az://insights-logs/resourceId=/A", "gs://logs_1.example.com"] {
            assert_eq!(Location::parse(url).unwrap().to_string(), url);
        }
        assert!(matches!(Location::of_index("gs://index"), Err(OpenError::OnlyForLogs)));
        for url in [
            "",
            "s3://",
            "s3://../a",
            "s3://a?b/c",
            "az://a.blob.core.windows.net/b",
            "gs://a:b",
            "https://example.com/logs",
        ] {
            assert!(Location::parse(url).is_err(), "{url}");
        }
    }

    #[test]
    fn the_sources_of_a_bucket_share_its_pacer_under_their_own_prefixes() {
        let cloud = Cloud::new([("AWS_SKIP_SIGNATURE", "true"), ("AWS_ENDPOINT_URL", "http://127.0.0.1:9")]);
        let traffic = |url| crate::traffic::Traffic::of(&cloud.open(url, &Access::default()).unwrap());
        let all = [traffic("s3://logs/a"), traffic("s3://logs/b"), traffic("s3://logs").under("a/")];
        let [a, b, also_a] = all.each_ref().map(|it| it.writes().unwrap());
        assert!(std::ptr::eq(a.0, b.0) && a.1 != b.1 && a.1 == also_a.1);
    }

    #[test]
    fn other_arns_and_directory_buckets_are_refused_with_what_to_use() {
        let cloud = Cloud::new([("AWS_SKIP_SIGNATURE", "true"), ("AWS_ENDPOINT_URL", "http://127.0.0.1:9")]);
        for (url, advice) in [
            ("s3://arn:aws:s3:::logs/web", Some("name of a bucket")),
            ("s3://arn:aws:s3:us-west-2:123456789012:accesspoint/logs/web", None),
            ("s3://logs--usw2-az1--x-s3/web", Some("general purpose")),
            ("s3://point--usw2-az1--xa-s3", Some("general purpose")),
            ("s3://logs-hrzrlukc5m36ft7okagglf3gmwluquse1b-s3alias/web", None),
            ("s3://tenant:logs", None),
        ] {
            let refusal = cloud.open(url, &Access::default()).err().map(|error| error.to_string());
            assert_eq!(refusal.is_some(), advice.is_some(), "{url}");
            assert!(refusal.unwrap_or_default().contains(advice.unwrap_or_default()), "{url}");
        }
    }

    #[test]
    fn containment_goes_by_whole_names() {
        let within =
            |outer, inner| Location::parse(outer).unwrap().prefix_of(&Location::parse(inner).unwrap());
        assert_eq!(within("s3://b", "s3://b/x/index").as_deref(), Some("x/index"));
        assert_eq!(within("s3://b/x", "s3://b/x").as_deref(), Some(""));
        assert_eq!(within("s3://b/x", "s3://b/xy"), None);
        let point = "s3://arn:aws:s3:us-west-2:123456789012:accesspoint:logs";
        let folder = "s3://arn:aws:s3:us-west-2:123456789012:accesspoint/logs/a/b/";
        assert_eq!(within(point, folder).as_deref(), Some("a/b"));
        assert!(matches!(Location::parse(folder), Ok(Location::Bucket { prefix, .. }) if prefix == "a/b"));
        assert_eq!((within("s3://b/x", "s3://b//x"), within("s3://b//x", "s3://b/x/index")), (None, None));
        assert_eq!(within("s3://b", "s3://b/x//y").as_deref(), Some("x//y"));
        assert_eq!(Location::of_index("s3://b//x/").unwrap().to_string(), "s3://b/x");
    }
}
