//! Which node plans merges and routers.
//!
//! Other duties move whenever a node joins that hashing prefers. A merge that is under way would then be
//! begun again by the newcomer, so this duty is recorded in the catalog and stays until its holder leaves or
//! declines it.

use spoor_catalog::{Catalog, Command, Member, RegisterUpdate};

/// Also the name of the duty, and of the loops that do it.
pub(crate) const REGISTER: &str = "merger";

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Role {
    Planner,
    /// The holder is gone or declines, and this node is the one to take its place.
    Successor,
    Bystander,
}

pub(crate) fn role(catalog: &Catalog) -> Role {
    let snapshot = catalog.latest();
    let holds = |address: &str| snapshot.register(REGISTER).is_some_and(|holder| holder.value == address);
    let declines =
        |address: &str| catalog.declined().iter().any(|it| it.node == address && it.duty == REGISTER);
    let plans = |member: &Member| holds(&member.address) && !declines(&member.address);
    if holds(&catalog.me().address) {
        Role::Planner
    } else if catalog.owns(REGISTER) && !catalog.members().iter().any(plans) {
        Role::Successor
    } else {
        Role::Bystander
    }
}

/// Of nodes that claim together, one succeeds.
pub(crate) async fn claim(catalog: &Catalog) -> bool {
    let expected = catalog.latest().register(REGISTER).map(|holder| holder.version);
    let registers = vec![RegisterUpdate::set(REGISTER, expected, catalog.me().address.clone())];
    let won = role(catalog) == Role::Successor
        && catalog.commit(Command::Transact { registers, alerts: Vec::new() }).await.is_ok();
    if won {
        tracing::info!("this node now plans merges and routers, as no other member does");
    }
    won
}
