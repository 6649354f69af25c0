use futures::{StreamExt, TryStreamExt, stream};
use spoor_net::{Authority, Dialer, Port, Services, call, call_stream, serve_stream};
use tokio::net::TcpListener;
use tokio::sync::mpsc;

async fn start_node(key: &str, services: Services) -> String {
    let authority = Authority::from_key(key).unwrap();
    let client_tls = authority.client_facing_tls(vec!["localhost".into()]).unwrap();
    let port = Port::new(&authority, client_tls, services).unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            let _ = port.admit(socket).await;
        }
    });
    address
}

fn dialer(key: &str) -> Dialer {
    Dialer::new(&Authority::from_key(key).unwrap(), "caller".into(), Services::default()).unwrap()
}

#[tokio::test]
async fn only_holders_of_the_key_are_answered() {
    let (key, services) = (Authority::generate_key().unwrap(), Services::default());
    services.register("count", serve_stream(|to: u32| stream::iter(0..to)));
    let node = start_node(&key, services).await;

    let replies: Vec<u32> =
        call_stream::<_, u32>(&dialer(&key), &node, "count", &3u32).try_collect().await.unwrap();
    assert_eq!(replies, [0, 1, 2]);
    let unknown = call::<_, u32>(&dialer(&key), &node, "other", &3u32).await.unwrap_err();
    assert!(unknown.0.contains("does not serve"), "{unknown}");
    let stranger = dialer(&Authority::generate_key().unwrap());
    assert!(call::<_, u32>(&stranger, &node, "count", &3u32).await.is_err());
}

#[tokio::test]
async fn an_unread_call_holds_up_no_other_and_dropping_it_cancels_it() {
    let (key, services) = (Authority::generate_key().unwrap(), Services::default());
    let (alive, mut all_dropped) = mpsc::channel::<()>(1);
    let alive = parking_lot::Mutex::new(Some(alive));
    let endless = move |()| {
        let alive = alive.lock().take();
        stream::repeat_with(move || (alive.is_some(), "x".repeat(100_000)))
    };
    services.register("endless", serve_stream(endless));
    let (node, dialer) = (start_node(&key, services).await, dialer(&key));

    let mut unread = call_stream::<_, (bool, String)>(&dialer, &node, "endless", &());
    assert!(unread.next().await.unwrap().unwrap().0);
    let read = call_stream::<_, (bool, String)>(&dialer, &node, "endless", &());
    assert_eq!(read.take(200).try_collect::<Vec<_>>().await.unwrap().len(), 200);
    drop(unread);
    assert_eq!(all_dropped.recv().await, None);
}

/// RFC 5280 asks it of an authority, and strict clients insist.
#[test]
fn the_authority_says_that_its_key_signs_certificates() {
    use rustls::pki_types::pem::PemObject;

    const CRITICAL_KEY_USAGE: &[u8] = &[0x06, 0x03, 0x55, 0x1d, 0x0f, 0x01, 0x01, 0xff, 0x04];
    const KEY_CERT_SIGN: u8 = 0x04;
    let pem = Authority::from_key(&Authority::generate_key().unwrap()).unwrap().certificate_pem();
    let der = rustls::pki_types::CertificateDer::from_pem_slice(pem.as_bytes()).unwrap();
    let at = der.windows(CRITICAL_KEY_USAGE.len()).position(|bytes| bytes == CRITICAL_KEY_USAGE).unwrap();
    // After the lengths, the tag and the count of unused bits.
    assert_ne!(der[at + CRITICAL_KEY_USAGE.len() + 4] & KEY_CERT_SIGN, 0);
}
