//! docs/first-hunt.md, from its sample files to the output that it shows.

use std::time::Duration;

use spoor_lab::harness::{Guide, Process, Setup, Terminal};

#[tokio::test(flavor = "multi_thread")]
async fn the_guide_to_a_first_hunt_can_be_followed() {
    let (guide, scratch) =
        (Guide(include_str!("../../../../docs/first-hunt.md")), tempfile::tempdir().unwrap());
    std::fs::create_dir(scratch.path().join("logs")).unwrap();
    for (language, name) in
        [("syslog", "logs/auth.log"), ("json", "logs/app.json"), ("csv", "indicators.txt")]
    {
        assert!(guide.0.contains(&format!("as `{name}`")));
        std::fs::write(scratch.path().join(name), guide.blocks(language).next().unwrap()).unwrap();
    }
    let setup = Setup {
        spoor: env!("CARGO_BIN_EXE_spoor").into(),
        index: String::new(),
        s3_endpoint: None,
        node_args: Vec::new(),
        logs: scratch.path().into(),
    };
    let steps = guide.steps();
    let first = Terminal { setup: &setup, variables: vec![("SPOOR_LISTEN", "127.0.0.1:0".into())] };
    let up = Process::spawn(&mut first.command(steps[0].command), &scratch.path().join("up.log")).unwrap();
    let second = Terminal::new(&setup, &up.announced_url(Duration::from_secs(120)).await.unwrap());

    let printed = second.follow(&steps[1..]).await.unwrap();
    assert_eq!(steps.iter().filter(|step| step.output.is_some()).count(), 3);
    assert!(printed.iter().any(|table| table.contains("logs    app.json  3")), "{printed:?}");
    assert!(printed.iter().any(|context| guide.blocks("json").any(|file| file == context)), "{printed:?}");
}
