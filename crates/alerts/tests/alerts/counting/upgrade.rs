//! The registers of earlier releases, on simulated time. The command line's tests open what their programs wrote.

use spoor_catalog::{Command, RegisterChange, RegisterUpdate};
use spoor_model::{TimeRange, Timestamp};

use super::cases::{a, count};
use super::rig::{EPOCH, Rig};
use crate::fixture::seconds;

fn encode(value: &impl serde::Serialize) -> Vec<u8> {
    postcard::to_extend(value, vec![1]).unwrap()
}

/// Only 0.3.0 stored `details`.
async fn go_back_to_an_earlier_release(rig: &Rig, details: Option<Vec<u8>>) {
    let snapshot = rig.node.catalog.confirmed().await.unwrap();
    let [counting, recovery] = ["counting", "counting-recovery"].map(|it| snapshot.register(it).unwrap());
    let (overflow, error) = (Vec::<(String, u64)>::new(), None::<u8>);
    let value = encode(&(snapshot.alert_position(), overflow, error)).into();
    let change = RegisterChange::Set { value, blobs: counting.blobs.clone() };
    let mut registers = vec![
        RegisterUpdate { name: "counting".into(), expected: Some(counting.version), change },
        RegisterUpdate::delete("counting-recovery", recovery.version),
    ];
    registers.extend(details.map(|details| RegisterUpdate::set("counting-details", None, details)));
    rig.node.catalog.commit(Command::Transact { registers, alerts: Vec::new() }).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_window_that_was_waiting_at_the_upgrade_gets_its_verdict_and_a_settled_one_no_second() {
    let forgotten = TimeRange::at(Timestamp::from_seconds(EPOCH - 9_000));
    let omissions = vec![("r", 0u64, 0u64, vec![forgotten], u64::MAX)];
    let nothing = Vec::<(String, u64)>::new();
    for details in [None, Some(encode(&(1u64, &nothing, &nothing, omissions)))] {
        let mut rig = Rig::new(&count("< 3")).await;
        rig.land(&a("long ago", [-9_000; 3])).await;
        seconds(26.0 * 3600.0).await;
        rig.land(&(a("settled", [0]) + &a("busy", 0..3))).await;
        assert_eq!(rig.outcome().await, ["settled 1"]);
        rig.land(&a("open", [0])).await;
        rig.stop().await;
        go_back_to_an_earlier_release(&rig, details.clone()).await;
        rig.start().await;
        rig.land(&(a("settled", [10]) + &a("busy", [10]) + &a("open", [10]) + &a("long ago", [-9_000])))
            .await;
        assert_eq!(rig.outcome().await, ["open 2", "settled 1"]);
        let status = rig.status().await;
        assert_eq!((status.not_judged.len(), status.last_loss), (usize::from(details.is_some()), None));
        assert!(rig.node.catalog.latest().register("counting-details").is_none());
    }
}
