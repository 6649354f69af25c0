//! Prints the CPU that one ranged read takes, with the store crate of two commits as `old` and `new`.

use futures::StreamExt;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const READS: u64 = 20_000;

fn cpu_nanos() -> u64 {
    let text = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap();
    text.split(' ').next().unwrap().parse().unwrap()
}

macro_rules! measure {
    ($name:expr, $krate:ident, $bytes:expr, $wrap:expr, $counters:expr) => {{
        let store: $krate::Store = $wrap($krate::open("s3://logs").unwrap());
        let reader = $krate::Reader::new(store, $krate::Hedger::new(false).into(), $counters);
        let (reader, path, mut began) = (&reader, &$krate::object_path("a"), 0);
        for reads in [READS / 10, READS] {
            began = cpu_nanos();
            let read = |nth| async move { reader.range(path, nth..nth + $bytes, None).await.unwrap() };
            let whole = futures::stream::iter(0..reads).map(read).buffer_unordered(150);
            whole.for_each(async |body| assert_eq!(body.len() as u64, $bytes)).await;
        }
        print!("{}: {:.1} µs; ", $name, (cpu_nanos() - began) as f64 / 1e3 / READS as f64);
    }};
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    // A store that wraps another reads through the library.
    let wrap = |store| std::sync::Arc::new(object_store::prefix::PrefixStore::new(store, ""));
    for bytes in [4_096, 32_768].repeat(3) {
        print!("{bytes} bytes: ");
        measure!("old", old, bytes, |store| store, Default::default());
        measure!("own connection", new, bytes, wrap, Default::default());
        measure!("past the library", new, bytes, |store| store, Default::default());
        measure!("as a hunt", new, bytes, |store| store, new::ReadCounters::of_a_hunt().part());
        println!();
    }
}
