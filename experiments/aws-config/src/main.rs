//! Prints the ID of the key that the environment leads to: by Spoor's code, or with the argument `sdk` by aws-config.

#[cfg(feature = "sdk")]
mod sdk;

type Outcome = Result<String, Box<dyn std::error::Error>>;

async fn key_id() -> Outcome {
    let grant = spoor_store::Cloud::of_this_process().grant(&Default::default()).await?;
    // It is signed, and never sent.
    let mut request = http::Request::get("http://127.0.0.1/").body(object_store::client::HttpRequestBody::empty())?;
    grant.sign(&mut request, "s3", "us-east-1").await?;
    Ok(request.headers()["authorization"].to_str()?.split(['=', '/']).nth(1).ok_or("no key")?.into())
}

#[tokio::main]
async fn main() {
    let outcome = match std::env::args().nth(1).as_deref() {
        #[cfg(feature = "sdk")]
        Some("sdk") => sdk::key_id().await,
        _ => key_id().await,
    };
    println!("{}", outcome.unwrap_or_else(|error| format!("refused {error:?}")));
}
