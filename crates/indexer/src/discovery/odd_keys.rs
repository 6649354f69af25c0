//! Lists around keys that the S3 client cannot name, such as `a//b`.
//!
//! The client rejects a whole page for one such key, which would hide its neighbours and every later file.
//! Asking for ever fewer keys corners it, and the listing goes on above it.

use object_store::aws::AmazonS3;
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::path::Error::{BadSegment, EmptySegment};
use object_store::{Error, Result};

use super::lister::{ListedFile, Page, S3_PAGE_FILES};

/// `prefix` is the source's, with its slash.
pub(super) async fn page(
    bucket: &AmazonS3,
    prefix: &str,
    after: &str,
    through: Option<&str>,
) -> Result<Page> {
    let (mut offset, mut max_keys, mut page) = (format!("{prefix}{after}"), S3_PAGE_FILES, Page::default());
    let passed = |key: &str| through.is_some_and(|through| key.strip_prefix(prefix) > Some(through));
    while !passed(&offset) && page.files.len() < S3_PAGE_FILES {
        let options = PaginatedListOptions {
            offset: Some(offset.clone()),
            max_keys: Some(max_keys),
            ..Default::default()
        };
        match bucket.list_paginated(Some(prefix), options).await {
            Ok(listed) => {
                for file in listed.result.objects.into_iter().map(ListedFile::from) {
                    // A folder marker has lost its slash, and would be listed again.
                    offset = if file.key > offset {
                        file.key.clone()
                    } else {
                        format!("{}/", file.key).max(offset)
                    };
                    let key = file.key.strip_prefix(prefix).filter(|_| !passed(&file.key)).map(str::to_owned);
                    page.files.extend(key.map(|key| ListedFile { key, ..file }));
                }
                if listed.page_token.is_none() {
                    return Ok(page);
                }
            }
            Err(Error::InvalidPath { .. }) if max_keys > 1 => max_keys /= 2,
            Err(Error::InvalidPath { source: EmptySegment { path } | BadSegment { path, .. } }) => {
                if !passed(&path) {
                    page.skipped = Some(format!(
                        "cannot read {path:?}: a key may not hold `//`, a `.` or `..` folder, or a control character"
                    ));
                }
                offset = path
                    .find("//")
                    .map_or(path.clone(), |at| format!("{}//{}", &path[..at], char::MAX))
                    .max(path);
                max_keys = S3_PAGE_FILES;
            }
            Err(error) => return Err(error),
        }
    }
    page.rest_after = page.files.iter().map(|file| file.key.clone()).max().filter(|_| !passed(&offset));
    Ok(page)
}
