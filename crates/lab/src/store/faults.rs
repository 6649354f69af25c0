//! How the store misbehaves: a pure function of the settings, a request's number and the time.

use std::str::FromStr;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};

use super::latency::s3_milliseconds;
use super::meter::Limits;
use super::request::{Kind, Target};

/// Reads and writes a second that one of S3's partitions takes.
const PARTITION_READS: u32 = 5_500;
const PARTITION_WRITES: u32 = 3_500;
/// Of a bucket that has been in use: what three rounds of splitting give.
const SEASONED_PARTITIONS: u32 = 8;
const SPLIT_AFTER_SECONDS: u32 = 1_800;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, clap::Args)]
#[serde(default, deny_unknown_fields)]
pub struct Faults {
    /// s3 (its latency, slow spells, bandwidth, rate limits and closing of connections), none, or a fixed time such as 30ms
    #[arg(long, default_value = "s3")]
    pub latency: Latency,
    /// Share of requests that fail with no effect: 500, 503, or 409 for a conditional write
    #[arg(long, default_value_t = 0.0, value_name = "P", value_parser = parse_share)]
    pub error_rate: f64,
    /// Share of reads whose body is cut short
    #[arg(long, default_value_t = 0.0, value_name = "P", value_parser = parse_share)]
    pub truncate_rate: f64,
    /// Share of writes that take effect but get a 500 or a closed connection
    #[arg(long, default_value_t = 0.0, value_name = "P", value_parser = parse_share)]
    pub lost_reply_rate: f64,
    /// Share of requests that stall for 1 to 5 seconds
    #[arg(long, default_value_t = 0.0, value_name = "P", value_parser = parse_share)]
    pub stall_rate: f64,
    /// Requests a second that one prefix takes before 503s [default: S3's with --latency s3, else no limit]
    #[arg(long, value_name = "N")]
    pub prefix_limit: Option<u32>,
    /// Reads a second that a whole bucket takes at first, before 503s; a new S3 bucket takes 5500 [default: 44000 with --latency s3, else no limit]
    #[arg(long, value_name = "N")]
    pub bucket_limit: Option<u32>,
    /// A bucket's limit doubles whenever it has been exceeded for so long, as S3 splits partitions [default: 1800]
    #[arg(long, value_name = "SECONDS")]
    pub split_after: Option<u32>,
    /// Close a connection after so many idle seconds [default: 5 with --latency s3, else never]
    #[arg(long, value_name = "SECONDS")]
    pub idle_limit: Option<u32>,
    /// Close a connection after so many requests [default: 100 with --latency s3, else never]
    #[arg(long, value_name = "N")]
    pub request_limit: Option<u32>,
    /// Refuse to give any object's bytes, as S3 does for this reason
    #[arg(long, value_name = "REASON")]
    pub refuse: Option<Refusal>,
    /// Apply all of this only to names that start so
    #[arg(long, value_name = "BUCKET/PREFIX")]
    pub only: Option<String>,
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Latency {
    #[default]
    None,
    S3,
    FixedMs(u32),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Refusal {
    Denied,
    Archived,
    KeyDisabled,
}

impl FromStr for Latency {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Latency, Self::Err> {
        match text {
            "none" => Ok(Latency::None),
            "s3" => Ok(Latency::S3),
            _ => text
                .trim_end_matches("ms")
                .parse()
                .map(Latency::FixedMs)
                .or(Err("use s3, none or, say, 30ms")),
        }
    }
}

fn parse_share(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|share| (0.0..=1.0).contains(share)).ok_or("use a number from 0 to 1")
}

/// What happens to one request.
#[derive(Debug, Default, PartialEq)]
pub struct Fate {
    /// Until the first byte of the reply. The request takes effect halfway.
    pub delay: Duration,
    pub bytes_per_second: Option<f64>,
    pub failure: Option<Failure>,
    pub limits: Limits,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Failure {
    Internal,
    SlowDown,
    Conflict,
    Refused(Refusal),
    /// Only this share of the body arrives.
    Truncated(f64),
    InternalAfterEffect,
    ClosedAfterEffect,
}

/// What happens to one connection.
#[derive(Clone, Copy)]
pub struct ConnectionFate {
    pub opens_in: Duration,
    pub idle_limit: Option<Duration>,
    pub request_limit: Option<u32>,
}

impl Faults {
    /// Users report S3's idle limit as 5 s and as 20 s. The time to open is a guess at two round trips.
    pub fn connection_fate(&self) -> ConnectionFate {
        let like_s3 = self.latency == Latency::S3;
        ConnectionFate {
            opens_in: Duration::from_millis(if like_s3 { 10 } else { 0 }),
            idle_limit: self.idle_limit.or(like_s3.then_some(5)).map(|it| Duration::from_secs(it.into())),
            request_limit: self.request_limit.or(like_s3.then_some(100)),
        }
    }

    pub fn split_after(&self) -> Duration {
        Duration::from_secs(self.split_after.unwrap_or(SPLIT_AFTER_SECONDS).into())
    }

    /// `now` is the time since 1970.
    pub fn fate(&self, number: u64, now: Duration, target: &Target, body_bytes: usize) -> Fate {
        if self.only.as_ref().is_some_and(|prefix| !target.name.starts_with(prefix)) {
            return Fate::default();
        }
        let random = &mut SmallRng::seed_from_u64(self.seed.rotate_left(32) ^ number);
        let mut milliseconds = match self.latency {
            Latency::None => 0.0,
            Latency::FixedMs(fixed) => fixed.into(),
            Latency::S3 => s3_milliseconds(random, now, target.kind, body_bytes),
        };
        if happens(random, self.stall_rate) {
            milliseconds += random.random_range(1_000.0..5_000.0);
        }
        let like_s3 = self.latency == Latency::S3;
        let partition = if target.kind.writes() { PARTITION_WRITES } else { PARTITION_READS };
        let prefix = self.prefix_limit.or(like_s3.then_some(partition));
        let bucket = self.bucket_limit.or(like_s3.then_some(SEASONED_PARTITIONS * PARTITION_READS));
        Fate {
            delay: Duration::from_secs_f64(milliseconds / 1e3),
            bytes_per_second: like_s3.then_some(85e6),
            failure: self.failure(random, target),
            limits: Limits { prefix, bucket: bucket.filter(|_| !target.kind.writes()) },
        }
    }

    fn failure(&self, random: &mut SmallRng, target: &Target) -> Option<Failure> {
        if let Some(refusal) = self.refuse.filter(|_| target.kind == Kind::Get) {
            Some(Failure::Refused(refusal))
        } else if happens(random, self.error_rate) {
            let errors = [Failure::Internal, Failure::SlowDown, Failure::Conflict];
            Some(errors[random.random_range(0..2 + usize::from(target.is_conditional_put))])
        } else if target.kind.writes() && happens(random, self.lost_reply_rate) {
            Some(if random.random() { Failure::InternalAfterEffect } else { Failure::ClosedAfterEffect })
        } else if target.kind == Kind::Get && happens(random, self.truncate_rate) {
            Some(Failure::Truncated(random.random()))
        } else {
            None
        }
    }
}

fn happens(random: &mut SmallRng, share: f64) -> bool {
    random.random::<f64>() < share
}
