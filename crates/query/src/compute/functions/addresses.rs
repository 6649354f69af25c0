//! Functions of IP addresses. Each needs the whole value to be one, perhaps with a port.

use std::net::IpAddr;

use super::Body::{Each, Holds};
use super::Gives::Anything;
use super::Takes::{self, Any, Number};
use super::{Call, Definition, define};
use crate::compute::value::Value;
use crate::text::{Network, host_of_endpoint, to_ip};

const USUAL_IPV6_PREFIX: i64 = 64;

pub(super) const ALL: &[Definition] = &[
    define("ip", &[Any], Anything, Each(|of, _| Some(to_ip(of[0].address()?).to_string().into()))),
    define("network", &[Any, Number, Number], Anything, Each(network)).last_optional(),
    define("cidrmatch", &[Takes::Network, Any], Anything, Holds(holds)),
    define("isprivate", &[Any], Anything, Holds(is_private)),
];

fn network(of: &[Value<'_>], _: &Call<'_>) -> Option<Value<'static>> {
    let address = of[0].address()?;
    let (bits, length) = match to_ip(address) {
        IpAddr::V4(_) => (32, of[1].integer()?),
        IpAddr::V6(_) => (128, of.get(2).map_or(Some(USUAL_IPV6_PREFIX), Value::integer)?),
    };
    let length = u8::try_from(length).ok().filter(|&length| length <= bits)?;
    Some(Network::new(address, 128 - bits + length).to_string().into())
}

fn holds(network: &Value<'_>, address: &Value<'_>, _: &Call<'_>) -> Option<bool> {
    let network = Network::parse(&network.text()?)?;
    let Some(text) = address.text() else { return Some(false) };
    let host = host_of_endpoint(text.as_bytes(), |_| true).unwrap_or(text.as_bytes());
    Some(address.address().is_some_and(|address| network.holds(address, host)))
}

fn is_private(address: &Value<'_>, _: &Value<'_>, _: &Call<'_>) -> Option<bool> {
    Some(match to_ip(address.address()?) {
        IpAddr::V4(it) => it.is_private() || it.is_loopback() || it.is_link_local(),
        IpAddr::V6(it) => it.is_unique_local() || it.is_loopback() || it.is_unicast_link_local(),
    })
}
