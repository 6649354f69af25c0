//! The time by the clocks that date objects, which a node's own may be far from.

use std::fs::File;
use std::os::fd::OwnedFd;
use std::time::Duration;

use object_store::ObjectStoreExt;
use parking_lot::Mutex;
use spoor_model::{Access, TimeRange, Timestamp};
use tokio::time::Instant;

use crate::{Cloud, Location, Store, object_path};

const HTTP_DATE_STEP: Duration = Duration::from_secs(1);

/// The date of a bucket's last reply to a listing, a HEAD or a poll, when that was asked for, and when it was read. The
/// store dated it somewhere between, and a busy node may read it seconds later.
#[derive(Default)]
pub(crate) struct BucketClock(Mutex<Option<(Timestamp, Instant, Instant)>>);

impl BucketClock {
    pub fn note(&self, header: &http::HeaderValue, asked: Instant) {
        if let Ok(date) = jiff::fmt::rfc2822::DateTimeParser::new().parse_timestamp(header) {
            let (mut last, new) = (self.0.lock(), (date.into(), asked, Instant::now()));
            // A slow reply says less than the last one did, unless it shows that the store's clock has been set.
            let is_slow = asked.elapsed() > HTTP_DATE_STEP;
            if !(is_slow
                && last.is_some_and(|last| {
                    time_by(new).overlaps(time_by(last)) && last.2 - last.1 < asked.elapsed()
                }))
            {
                *last = Some(new);
            }
        }
    }
}

fn time_by((date, asked, arrived): (Timestamp, Instant, Instant)) -> TimeRange {
    TimeRange { from: date.plus(arrived.elapsed()), to: date.plus(asked.elapsed() + HTTP_DATE_STEP) }
}

impl Cloud {
    /// The earliest and the latest that it can be now, by the clock that dates the files there. It makes no
    /// request, so a bucket must have answered a listing, a HEAD or a poll.
    pub fn time_at(&self, location: &Location, access: &Access) -> Option<TimeRange> {
        match location {
            Location::Bucket { provider, bucket, .. } => {
                self.learnt(*provider, bucket, access).clock.0.lock().map(time_by)
            }
            // The kernel dates a new pipe as it does a file, and this needs no place to write to.
            Location::Directory(_) => {
                let pipe = File::from(OwnedFd::from(std::io::pipe().ok()?.0));
                Some(TimeRange::at(
                    jiff::Timestamp::try_from(pipe.metadata().ok()?.modified().ok()?).ok()?.into(),
                ))
            }
        }
    }
}

/// For decisions that cannot be undone. Writes one small object to the index area, and reads its date.
pub async fn store_time(store: &Store) -> object_store::Result<Timestamp> {
    let path = object_path("cluster/clock");
    store.put(&path, "the store's clock is read from this object\n".into()).await?;
    Ok(Timestamp::from_millis(store.head(&path).await?.last_modified.timestamp_millis()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_goes_by_the_kernel_and_a_bucket_by_its_last_listing() {
        let (cloud, access) = (Cloud::default(), Access::default());
        let time_at = |location: &Location| cloud.time_at(location, &access);
        let local = time_at(&Location::Directory("/".into())).unwrap().from;
        assert!((jiff::Timestamp::now().as_second() - local.seconds()).abs() < 60, "{local}");
        let bucket = Location::parse("s3://dated").unwrap();
        assert_eq!(time_at(&bucket), None);
        cloud
            .learnt(crate::Provider::Aws, "dated", &access)
            .clock
            .note(&http::HeaderValue::from_static("Thu, 01 Jan 1970 01:00:00 GMT"), Instant::now());
        assert!((3_600..3_660).contains(&time_at(&bucket).unwrap().from.seconds()));
    }

    #[tokio::test(start_paused = true)]
    async fn a_reply_that_is_read_late_may_have_been_dated_at_once() {
        let (cloud, access, asked) = (Cloud::default(), Access::default(), Instant::now());
        tokio::time::sleep(Duration::from_secs(5)).await;
        let date = http::HeaderValue::from_static("Thu, 01 Jan 1970 01:00:00 GMT");
        cloud.learnt(crate::Provider::Aws, "dated", &access).clock.note(&date, asked);
        let time = cloud.time_at(&Location::parse("s3://dated").unwrap(), &access).unwrap();
        assert_eq!((time.from.seconds(), time.to.seconds()), (3_600, 3_606));
    }

    #[tokio::test(start_paused = true)]
    async fn a_request_that_waited_through_a_pause_does_not_put_the_store_ahead() {
        let (clock, asked) = (BucketClock::default(), Instant::now());
        clock.note(&http::HeaderValue::from_static("Thu, 01 Jan 1970 01:00:00 GMT"), asked);
        tokio::time::sleep(Duration::from_secs(55)).await;
        clock.note(&http::HeaderValue::from_static("Thu, 01 Jan 1970 01:00:55 GMT"), asked);
        assert_eq!(time_by(clock.0.lock().unwrap()).to.seconds(), 3_656);
    }
}
