//! Reaches the files of a directory or an S3 prefix through `object_store`.

use std::fmt;
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{
    BackoffConfig, ClientConfigKey, ObjectMeta, ObjectStore, ObjectStoreExt, PutMode, RetryConfig,
};

use crate::error::{ArchiveError, Result};
use crate::names::{TIMELINES_DIRECTORY, TimelineName};

/// Marks a target as an archive. Its contents are only for people.
const MARKER_PATH: &str = "curlew-archive";
const MARKER_TEXT: &str =
    "This is an archive of `curlew backup`. `curlew backup TARGET --list` shows what it covers.\n";

const READ_TIMEOUT: Duration = Duration::from_secs(30);
/// The timeout of an upload allows for this rate, because its progress cannot be observed.
const MIN_UPLOAD_BYTES_PER_S: u64 = 32 << 10;

/// Where a backup is.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Target {
    /// A local directory.
    Directory(PathBuf),
    /// `s3://BUCKET/PREFIX`.
    S3 {
        /// The bucket.
        bucket: String,
        /// The start of every key, which may be empty.
        prefix: Path,
    },
}

impl FromStr for Target {
    type Err = String;

    fn from_str(text: &str) -> std::result::Result<Self, String> {
        let Some((scheme, rest)) = text.split_once("://") else { return Ok(Self::Directory(text.into())) };
        match rest.split_once('/').unwrap_or((rest, "")) {
            (bucket, prefix) if scheme == "s3" && !bucket.is_empty() => Ok(Self::S3 {
                bucket: bucket.into(),
                prefix: Path::parse(prefix).map_err(|error| error.to_string())?,
            }),
            _ => Err("expected a directory or s3://BUCKET/PREFIX".into()),
        }
    }
}

impl fmt::Display for Target {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Directory(path) => path.display().fmt(formatter),
            Self::S3 { bucket, prefix } => write!(formatter, "s3://{bucket}/{prefix}"),
        }
    }
}

/// The files of one target. A write is atomic, and durable when it returns. Clones share their connections.
#[derive(Clone)]
pub struct Store {
    target: Target,
    objects: Arc<dyn ObjectStore>,
    /// For large uploads to S3. It has no timeout, because the wait for a response would include the upload.
    uploads: Option<Arc<dyn ObjectStore>>,
}

pub(crate) struct ListedFile {
    pub name: String,
    pub size_bytes: u64,
    /// By the store's clock.
    pub written_at_ms: u64,
}

/// Reads the endpoint, the region and the credentials from the `AWS_*` variables. A request fails after
/// `read_timeout` without a response or a part of one, unless `AWS_TIMEOUT` limits its whole duration.
fn connect_to_s3(
    bucket: &str,
    prefix: &Path,
    read_timeout: Option<Duration>,
) -> object_store::Result<Arc<dyn ObjectStore>> {
    #[allow(deprecated, reason = "the alternative with post-quantum key exchange needs cmake to build")]
    let provider = rustls::crypto::ring::default_provider();
    // It fails only if a provider is installed already.
    _ = provider.install_default();
    // A command fails within seconds, and `--follow` has its own retries.
    let backoff = BackoffConfig { max_backoff: Duration::from_secs(1), ..BackoffConfig::default() };
    let retry = RetryConfig { backoff, max_retries: 6, retry_timeout: Duration::from_secs(45) };
    let mut builder = AmazonS3Builder::from_env().with_bucket_name(bucket).with_retry(retry);
    if std::env::var_os("AWS_TIMEOUT").is_none() {
        // Only `ClientOptions` can disable it, and those would replace what the other variables have set.
        builder = builder.with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), "7days");
        let key = AmazonS3ConfigKey::Client(ClientConfigKey::ReadTimeout);
        if let (Some(timeout), None) = (read_timeout, builder.get_config_value(&key)) {
            builder = builder.with_config(key, format!("{}s", timeout.as_secs()));
        }
    }
    let mut endpoints = [AmazonS3ConfigKey::Endpoint, AmazonS3ConfigKey::S3Endpoint].into_iter();
    if endpoints.any(|key| builder.get_config_value(&key).is_some_and(|url| url.starts_with("http://"))) {
        builder = builder.with_allow_http(true);
    }
    Ok(Arc::new(PrefixStore::new(builder.build()?, prefix.clone())))
}

impl Store {
    /// Opens `target`, without a request to it.
    pub fn open(target: &Target) -> Result<Self> {
        let objects = match target {
            Target::Directory(path) => LocalFileSystem::new_with_prefix(path)
                .map(|files| Arc::new(files.with_fsync(true).with_automatic_cleanup(true)) as _),
            Target::S3 { bucket, prefix } => connect_to_s3(bucket, prefix, Some(READ_TIMEOUT)),
        };
        let objects = objects.map_err(|error| create_store_error(target, &error))?;
        let uploads = match target {
            Target::Directory(_) => None,
            Target::S3 { bucket, prefix } => Some(
                connect_to_s3(bucket, prefix, None).map_err(|error| create_store_error(target, &error))?,
            ),
        };
        Ok(Self { target: target.clone(), objects, uploads })
    }

    /// Opens the archive at `target`, or creates one if `target` is new or empty.
    pub async fn open_or_create_archive(target: &Target) -> Result<Self> {
        if let Target::Directory(path) = target {
            let result = std::fs::DirBuilder::new().recursive(true).mode(0o700).create(path);
            result.map_err(|error| create_store_error(target, &error))?;
        }
        let store = Self::open(target)?;
        let names = store.list_directory("").await?;
        if names.iter().any(|name| name == MARKER_PATH) {
            return Ok(store);
        }
        if let Some(name) = names.iter().find(|name| *name != "lost+found")
            && !store.has_timelines().await?
        {
            let message =
                format!("{target} is neither empty nor an archive: it holds {name:?}; choose a new target");
            return Err(ArchiveError::InvalidTarget(message));
        }
        store.write_bytes(MARKER_PATH, MARKER_TEXT.into()).await?;
        Ok(store)
    }

    /// Returns whether the target is an archive, which it stays if its marker is deleted or unreadable.
    pub async fn is_archive(&self) -> Result<bool> {
        match self.has_marker().await {
            Ok(true) => Ok(true),
            result => Ok(self.has_timelines().await? || result?),
        }
    }

    async fn has_marker(&self) -> Result<bool> {
        // The body is not read, so a bad sector in it has no effect.
        match self.objects.get(&MARKER_PATH.into()).await {
            Err(object_store::Error::NotFound { .. }) => Ok(false),
            result => result.map(|_| true).map_err(self.convert_error(MARKER_PATH)),
        }
    }

    async fn has_timelines(&self) -> Result<bool> {
        Ok(self
            .list_directory(TIMELINES_DIRECTORY)
            .await?
            .iter()
            .any(|name| TimelineName::parse(name).is_some()))
    }

    /// Fails unless the target answers and holds the archive. Only then does a failed read say something about its file.
    pub(crate) async fn check_available(&self) -> Result<()> {
        // A write can create a timeline's directory again, as on the mount point of a volume that has gone.
        let is_available = match self.target {
            Target::Directory(_) => self.has_marker().await?,
            Target::S3 { .. } => self.is_archive().await?,
        };
        let (location, reason) = (self.target.to_string(), format!("its file {MARKER_PATH} has disappeared"));
        if is_available { Ok(()) } else { Err(ArchiveError::Store { location, reason }) }
    }

    /// Returns the target.
    pub fn target(&self) -> &Target {
        &self.target
    }

    pub(crate) fn format_location(&self, path: &str) -> String {
        format!("{}/{path}", self.target.to_string().trim_end_matches('/'))
    }

    fn convert_error(&self, path: &str) -> impl Fn(object_store::Error) -> ArchiveError {
        move |error| create_store_error(self.format_location(path), &error)
    }

    /// Returns the error that names the damaged file at `path`.
    pub fn create_damage_error(&self, path: &str, reason: impl ToString) -> ArchiveError {
        ArchiveError::Damaged { location: self.format_location(path), reason: reason.to_string() }
    }

    /// Reads the file at `path`, if it exists.
    pub async fn read_optional_bytes(&self, path: &str) -> Result<Option<Bytes>> {
        match async { self.objects.get(&path.into()).await?.bytes().await }.await {
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            result => result.map(Some).map_err(self.convert_error(path)),
        }
    }

    /// Creates or replaces the file at `path`.
    pub async fn write_bytes(&self, path: &str, bytes: Bytes) -> Result<()> {
        // `object_store` would create the directories again.
        if path != MARKER_PATH && matches!(self.target, Target::Directory(_)) {
            self.check_available().await?;
        }
        let (location, upload_time) =
            (Path::from(path), Duration::from_secs(bytes.len() as u64 / MIN_UPLOAD_BYTES_PER_S));
        let result = match self.uploads.as_ref().filter(|_| !upload_time.is_zero()) {
            Some(uploads) => {
                tokio::time::timeout(READ_TIMEOUT + upload_time, uploads.put(&location, bytes.into()))
                    .await
                    .map_err(|error| create_store_error(self.format_location(path), &error))?
            }
            None => self.objects.put(&location, bytes.into()).await,
        };
        result.map(drop).map_err(self.convert_error(path))
    }

    /// Creates an empty file at `path`, and returns false if one exists.
    pub async fn create_empty_file(&self, path: &str) -> Result<bool> {
        match self.objects.put_opts(&path.into(), Bytes::new().into(), PutMode::Create.into()).await {
            Err(object_store::Error::AlreadyExists { .. }) => Ok(false),
            result => result.map(|_| true).map_err(self.convert_error(path)),
        }
    }

    /// Returns the sorted names of the files and directories in `directory`.
    pub async fn list_directory(&self, directory: &str) -> Result<Vec<String>> {
        let listing = self.objects.list_with_delimiter(Some(&directory.into())).await;
        let listing = listing.map_err(self.convert_error(directory))?;
        let paths =
            listing.common_prefixes.iter().chain(listing.objects.iter().map(|object| &object.location));
        let mut names = Vec::from_iter(paths.filter_map(|path| path.filename().map(String::from)));
        names.sort_unstable();
        Ok(names)
    }

    /// Returns the files in `directory` whose names sort after `offset`, in the order of their names.
    pub(crate) async fn list_files_after(&self, directory: &str, offset: &str) -> Result<Vec<ListedFile>> {
        let objects = match offset {
            "" => self.objects.list(Some(&directory.into())),
            _ => self
                .objects
                .list_with_offset(Some(&directory.into()), &format!("{directory}/{offset}").into()),
        };
        let files = objects.map_ok(|ObjectMeta { location, size, last_modified, .. }| ListedFile {
            name: location.filename().unwrap_or_default().to_owned(),
            size_bytes: size,
            written_at_ms: last_modified.timestamp_millis().try_into().unwrap_or(0),
        });
        let mut files: Vec<_> = files.try_collect().await.map_err(self.convert_error(directory))?;
        files.sort_unstable_by(|left, right| left.name.cmp(&right.name));
        Ok(files)
    }

    /// Removes those of the files at `paths` that exist.
    pub async fn remove_files(&self, paths: Vec<String>) -> Result<()> {
        let mut results = self.objects.delete_stream(stream::iter(paths).map(|path| Ok(path.into())).boxed());
        while let Some(result) = results.next().await {
            match result {
                Ok(_) | Err(object_store::Error::NotFound { .. }) => {}
                Err(error) => return Err(create_store_error(&self.target, &error)),
            }
        }
        Ok(())
    }
}

/// The errors of `object_store` quote their sources, but not always down to the operating system's.
pub(crate) fn create_store_error(location: impl ToString, error: &dyn std::error::Error) -> ArchiveError {
    let mut reason = error.to_string();
    let cause = std::iter::successors(error.source(), |error| error.source()).last().map(ToString::to_string);
    if let Some(cause) = cause.filter(|cause| !reason.contains(cause)) {
        reason += &format!(": {cause}");
    }
    ArchiveError::Store { location: location.to_string(), reason }
}
