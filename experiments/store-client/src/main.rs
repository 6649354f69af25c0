//! Processor time for one small range read, through fewer and fewer layers.

use std::time::Duration;

use futures::future::join_all;
use http_body_util::BodyExt;
use hyper_util::client::legacy::{Client, connect::HttpConnector as Tcp};
use hyper_util::rt::{TokioExecutor, TokioIo};
use object_store::aws::{AmazonS3Builder, AwsAuthorizer, AwsCredential};
use object_store::client::*;
use object_store::{ClientOptions, ObjectStoreExt};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const AT_ONCE: usize = 128;
const EACH: usize = 100;

#[derive(Debug)]
struct Pooled(Client<Tcp, HttpRequestBody>);

#[async_trait::async_trait]
impl HttpService for Pooled {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let response = self.0.request(request).await.unwrap();
        Ok(response.map(|body| {
            HttpResponseBody::new(body.map_err(|error| HttpError::new(HttpErrorKind::Unknown, error)))
        }))
    }
}

#[derive(Debug)]
struct NoReqwest;

impl HttpConnector for NoReqwest {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(Pooled(Client::builder(TokioExecutor::new()).build_http())))
    }
}

async fn through_library(builder: AmazonS3Builder, key: &str) {
    let (store, path) = (builder.build().unwrap(), key.into());
    join_all((0..AT_ONCE).map(async |_| {
        for _ in 0..EACH {
            assert_eq!(store.get_range(&path, 0..4096).await.unwrap().len(), 4096);
        }
    }))
    .await;
}

async fn own_connections(address: &str, key: &str, sign: bool) {
    let credential = AwsCredential { key_id: "any".into(), secret_key: "any".into(), token: None };
    join_all((0..AT_ONCE).map(async |_| {
        let socket = tokio::net::TcpStream::connect(address).await.unwrap();
        let (mut sender, connection) =
            hyper::client::conn::http1::handshake(TokioIo::new(socket)).await.unwrap();
        tokio::spawn(connection);
        for _ in 0..EACH {
            let request =
                http::Request::get(format!("http://{address}/logs/{key}")).header("range", "bytes=0-4095");
            let mut request = request.body(HttpRequestBody::empty()).unwrap();
            if sign {
                AwsAuthorizer::new(&credential, "s3", "us-east-1").try_authorize(&mut request, None).unwrap();
            }
            sender.ready().await.unwrap();
            let body = sender.send_request(request).await.unwrap().into_body();
            assert_eq!(body.collect().await.unwrap().to_bytes().len(), 4096);
        }
    }))
    .await;
}

fn cpu() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime).try_into().unwrap()
}

async fn time(name: &str, work: impl Future<Output = ()>) {
    let before = cpu();
    work.await;
    println!("{name}: {:.1} µs", (cpu() - before).as_secs_f64() * 1e6 / (AT_ONCE * EACH) as f64);
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let [_, address, key] = &std::env::args().collect::<Vec<_>>()[..] else {
        panic!("give HOST:PORT and KEY")
    };
    let builder = AmazonS3Builder::new()
        .with_endpoint(format!("http://{address}"))
        .with_allow_http(true)
        .with_bucket_name("logs")
        .with_access_key_id("any")
        .with_secret_access_key("any");
    for _ in 0..3 {
        time("object_store on reqwest", through_library(builder.clone(), key)).await;
        time(
            "object_store on hyper's pool",
            through_library(builder.clone().with_http_connector(NoReqwest), key),
        )
        .await;
        time("hyper connections, object_store's signer", own_connections(address, key, true)).await;
        time("hyper connections, unsigned", own_connections(address, key, false)).await;
    }
}
