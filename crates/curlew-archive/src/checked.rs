//! Reads and writes files with a check of their contents, and tells a file's failure from the store's.

use std::time::Duration;

use bytes::Bytes;
use curlew_storage::{Manifest, RangeInfo, StorageError};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::error::{ArchiveError, DecodeError, Result};
use crate::files::{BaseFile, decode_file, encode_file};
use crate::names::{RANGES_DIRECTORY, format_range_path, parse_range_name};
use crate::store::Store;

/// A read that has failed is repeated once after this delay, because a proxy can return 404 or alter a body.
const REREAD_DELAY: Duration = Duration::from_millis(100);

impl Store {
    /// Returns the result of `decode` for the file at `path`, or `None` if two reads did not find the file.
    async fn read_decoded<T>(
        &self,
        path: &str,
        decode: impl Fn(Bytes) -> std::result::Result<T, DecodeError>,
    ) -> Result<Option<T>> {
        let read_once = async || {
            let bytes = self.read_optional_bytes(path).await?;
            bytes.map(&decode).transpose().map_err(|error| self.convert_decode_error(path, error))
        };
        if let Ok(Some(value)) = read_once().await {
            return Ok(Some(value));
        }
        self.check_available().await?;
        tokio::time::sleep(REREAD_DELAY).await;
        let result = read_once().await;
        if !matches!(result, Ok(Some(_))) {
            self.check_available().await?;
        }
        result.map_err(|error| match error {
            ArchiveError::Store { location, reason } => ArchiveError::Unreadable { location, reason },
            error => error,
        })
    }

    fn convert_decode_error(&self, path: &str, error: DecodeError) -> ArchiveError {
        match error {
            DecodeError::Damaged(reason) => self.create_damage_error(path, reason),
            DecodeError::UnknownVersion(reason) => {
                ArchiveError::UnknownVersion { location: self.format_location(path), reason }
            }
        }
    }

    fn require_file<T>(&self, path: &str, value: Option<T>) -> Result<T> {
        value.ok_or_else(|| self.create_damage_error(path, "it is missing"))
    }

    pub(crate) async fn read_optional_file<T: DeserializeOwned>(&self, path: &str) -> Result<Option<T>> {
        self.read_decoded(path, |bytes| decode_file(path, &bytes)).await
    }

    /// Reads and verifies what [`Self::write_file`] wrote. A missing file counts as damaged.
    pub async fn read_file<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        self.require_file(path, self.read_optional_file(path).await?)
    }

    /// Reads the base file at `path`, and decodes its manifest.
    pub async fn read_base(&self, path: &str) -> Result<(BaseFile, Manifest)> {
        let file: BaseFile = self.read_file(path).await?;
        let manifest = Manifest::decode_and_validate(&file.manifest).map_err(|error| match error {
            StorageError::UnknownVersion { .. } => DecodeError::UnknownVersion(error.to_string()),
            _ => DecodeError::Damaged(error.to_string()),
        });
        Ok((file, manifest.map_err(|error| self.convert_decode_error(path, error))?))
    }

    /// Returns the verified contents of the file of `range`, or of any intact copy of it.
    pub async fn read_range(&self, range: &RangeInfo) -> Result<Bytes> {
        let error = match self.read_range_at(&format_range_path(range.file_hash), range).await {
            Err(error) if error.is_file_failure() => error,
            result => return result,
        };
        // A bad directory entry can fail the listing too, and an earlier base may not need this file.
        let Ok(names) = self.list_directory(RANGES_DIRECTORY).await else { return Err(error) };
        for name in
            names.iter().filter(|name| name.contains('.') && parse_range_name(name) == Some(range.file_hash))
        {
            match self.read_range_at(&format!("{RANGES_DIRECTORY}/{name}"), range).await {
                Err(error) if error.is_file_failure() => {}
                result => return result,
            }
        }
        Err(error)
    }

    async fn read_range_at(&self, path: &str, range: &RangeInfo) -> Result<Bytes> {
        let check_contents = |bytes: Bytes| match range.check_contents(&bytes) {
            Ok(()) => Ok(bytes),
            Err(_) => Err(DecodeError::Damaged("its contents do not match the hash in its name".into())),
        };
        self.require_file(path, self.read_decoded(path, check_contents).await?)
    }

    /// Creates or replaces the file at `path`, and reads it back.
    pub async fn write_and_compare(&self, path: &str, bytes: Bytes) -> Result<()> {
        self.write_bytes(path, bytes.clone()).await?;
        let compare = |stored: Bytes| {
            (stored == bytes)
                .then_some(())
                .ok_or_else(|| DecodeError::Damaged("it differs from what was just written".into()))
        };
        self.require_file(path, self.read_decoded(path, compare).await?)
    }

    /// Creates or replaces the file at `path`, with a checksum, and reads it back.
    pub async fn write_file(&self, path: &str, value: &impl Serialize) -> Result<()> {
        self.write_and_compare(path, encode_file(path, value).into()).await
    }
}
