//! `curlew call`: calls a query or mutation over HTTP.

use std::io::Read;

use anyhow::{Context, ensure};
use curlew_client::{CallOptions, HttpClient};
use curlew_types::Payload;
use curlew_types::limits::MAX_REQUEST_BYTES;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::connection::ConnectionOptions;
use crate::output::{describe_call_error, print_result};

#[derive(clap::Args)]
pub struct Options {
    /// The query or mutation
    name: String,
    /// Its arguments as a JSON object, or - to read them from standard input
    #[arg(default_value = "{}")]
    json: String,
    /// Repeating a mutation with the same key returns its first outcome instead of running it again
    #[arg(long, value_name = "KEY")]
    idempotency_key: Option<String>,
    #[command(flatten)]
    connection: ConnectionOptions,
}

pub async fn run(options: Options) -> anyhow::Result<()> {
    let text = if options.json == "-" { read_standard_input()? } else { options.json.into_bytes() };
    let arguments = Payload::from_json(text).context("the arguments are not valid JSON")?;
    let client = options.connection.resolve()?.create_http_client()?;
    let call_options = CallOptions { idempotency_key: options.idempotency_key, after: None };
    let reply = client.call(&options.name, &arguments, &call_options).await?;
    print_result(reply.result.map_err(describe_call_error)?.to_json()?)
}

fn read_standard_input() -> anyhow::Result<Vec<u8>> {
    let mut text = Vec::new();
    std::io::stdin()
        .take(MAX_REQUEST_BYTES as u64 + 1)
        .read_to_end(&mut text)
        .context("cannot read standard input")?;
    ensure!(text.len() <= MAX_REQUEST_BYTES, "the arguments have more than {MAX_REQUEST_BYTES} bytes");
    Ok(text)
}

/// Calls the built-in procedure `name`, and decodes its result.
pub async fn call_builtin<T: DeserializeOwned>(
    client: &HttpClient,
    name: &str,
    arguments: &impl Serialize,
) -> anyhow::Result<T> {
    let reply = client.call(name, &Payload::from_value(arguments)?, &CallOptions::default()).await?;
    Ok(reply.result.map_err(describe_call_error)?.to_value()?)
}
