//! A real MinIO server.

use std::path::Path;
use std::process::Command;
use std::time::Duration;

use super::{CREDENTIAL, Process, free_address, wait_for};

pub struct Minio {
    pub endpoint: String,
    _process: Process,
}

impl Minio {
    /// Starts `program` on loopback with its data in `directory`, and these buckets.
    pub async fn start(program: &Path, directory: &Path, buckets: &[&str]) -> anyhow::Result<Minio> {
        let data = directory.join("data");
        for bucket in buckets {
            std::fs::create_dir_all(data.join(bucket))?;
        }
        let address = free_address()?;
        let mut command = Command::new(program);
        command.arg("server").arg(&data).args(["--address", &address.to_string()]);
        command.arg("--certs-dir").arg(directory.join("certs")).envs([
            ("MINIO_ROOT_USER", CREDENTIAL),
            ("MINIO_ROOT_PASSWORD", CREDENTIAL),
            ("MINIO_UPDATE", "off"),
            ("MINIO_BROWSER", "off"),
        ]);
        let process = Process::spawn(&mut command, &directory.join("minio.log"))?;
        let endpoint = format!("http://{address}");
        // It serves objects before it has loaded its buckets' settings, which then replace any that were made meanwhile.
        let (client, health) =
            (reqwest::Client::builder().no_proxy().build()?, format!("{endpoint}/minio/health/cluster"));
        let has_loaded = || async {
            process.ensure_running()?;
            Ok(client.get(&health).send().await.and_then(reqwest::Response::error_for_status).ok())
        };
        wait_for("MinIO", Duration::from_secs(60), has_loaded).await?;
        Ok(Minio { endpoint, _process: process })
    }
}
