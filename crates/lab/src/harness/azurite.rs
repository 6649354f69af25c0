//! Azurite, Microsoft's emulator of Azure Blob Storage, and what a producer of logs does to it.

use std::path::Path;
use std::process::Command;
use std::time::Duration;

use anyhow::ensure;
use bytes::Bytes;
use hyper::Request;
use object_store::azure::{AzureAccessKey, AzureAuthorizer, AzureCredential};
use object_store::client::HttpClient;
use spoor_store::{Cloud, Store};

use super::{Process, free_address, wait_for};

const ACCOUNT: &str = "spoorlab";
/// A dummy: "spoor-lab" in base64.
const KEY: &str = "c3Bvb3ItbGFi";
const PATIENCE: Duration = Duration::from_secs(120);

pub struct Azurite {
    pub origin: String,
    client: HttpClient,
    _process: Process,
}

impl Azurite {
    /// Starts `program`, which is `azurite-blob`, on loopback with these containers. It keeps them in memory, and its
    /// log in `directory`.
    pub async fn start(program: &Path, directory: &Path, containers: &[&str]) -> anyhow::Result<Azurite> {
        Self::start_as(Command::new(program), directory, containers).await
    }

    /// Likewise, with more arguments.
    pub async fn start_as(
        mut command: Command,
        directory: &Path,
        containers: &[&str],
    ) -> anyhow::Result<Azurite> {
        let address = free_address()?;
        command.args(["--blobHost", &address.ip().to_string(), "--blobPort", &address.port().to_string()]);
        command.args(["--disableTelemetry", "--inMemoryPersistence", "--silent"]);
        command.env("AZURITE_ACCOUNTS", format!("{ACCOUNT}:{KEY}"));
        let process = Process::spawn(&mut command, &directory.join("azurite.log"))?;
        let listens = || async {
            process.ensure_running()?;
            Ok(process.log_tail().contains("successfully listens").then_some(()))
        };
        wait_for("Azurite", PATIENCE, listens).await?;
        let origin = format!("http://{address}");
        let azurite =
            Azurite { client: spoor_store::http_client(&origin, PATIENCE), origin, _process: process };
        for container in containers {
            azurite.put(&format!("{container}?restype=container"), &[], Bytes::new()).await?;
        }
        Ok(azurite)
    }

    /// Those that lead a node to its account, through the server or proxy at `origin`.
    pub fn variables(origin: &str) -> [(String, String); 2] {
        [
            ("AZURE_STORAGE_ENDPOINT".into(), format!("{origin}/{ACCOUNT}")),
            ("AZURE_STORAGE_ACCOUNT_KEY".into(), KEY.into()),
        ]
    }

    /// What it writes are block blobs.
    pub fn container(&self, name: &str) -> anyhow::Result<Store> {
        Ok(Cloud::new(Self::variables(&self.origin)).open(&format!("az://{name}"), &Default::default())?)
    }

    /// An empty one, in place of any other. `blob` is `container/name`, as a URL has it.
    pub async fn create_append_blob(&self, blob: &str) -> anyhow::Result<()> {
        self.put(blob, &[("x-ms-blob-type", "AppendBlob")], Bytes::new()).await
    }

    pub async fn append(&self, blob: &str, bytes: impl Into<Bytes>) -> anyhow::Result<()> {
        self.put(&format!("{blob}?comp=appendblock"), &[], bytes.into()).await
    }

    /// Any PUT of Azure's API. `target` follows the account's URL.
    pub async fn put(&self, target: &str, headers: &[(&str, &str)], body: Bytes) -> anyhow::Result<()> {
        let request =
            Request::put(format!("{}/{ACCOUNT}/{target}", self.origin)).header("content-length", body.len());
        let request = headers.iter().fold(request, |request, (name, value)| request.header(*name, *value));
        let mut request = request.body(body.into())?;
        AzureAuthorizer::new(&AzureCredential::AccessKey(AzureAccessKey::try_new(KEY)?), ACCOUNT)
            .try_authorize(&mut request)?;
        let (head, body) = self.client.execute(request).await?.into_parts();
        ensure!(head.status.is_success(), "PUT {target}: {}: {:?}", head.status, body.bytes().await);
        Ok(())
    }
}
