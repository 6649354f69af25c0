//! Tells addresses, networks and host names from what only looks like one.

use std::net::Ipv4Addr;

use regex::Regex;

use super::Target;
use crate::text::Network;
use crate::text::names::domain_name;

pub(super) fn regex(pattern: &str) -> Regex {
    Regex::new(pattern).expect("the pattern is valid")
}

pub(super) fn is_among(words: &str, word: &str) -> bool {
    words.split_ascii_whitespace().any(|known| known == word)
}

/// An address, network or name. Feeds list `10.1.2.3:443` and `[2001:db8::1]:443`, and logs keep the port in
/// another field.
pub(super) fn host(text: &str) -> Option<Target> {
    let text = without_service(text);
    let bare = split_port(text).0;
    let network = listed_network(text)
        .or_else(|| listed_network(bare.trim_matches(['[', ']'])))
        .or_else(|| network_with_stars(text))
        .or_else(|| network_with_mask(text));
    let name = || domain_name(written_name(text));
    network.map(Target::Network).or_else(|| name().filter(|name| is_host_name(name)).map(Target::Domain))
}

/// Lists of reserved networks have `::ffff:0:0/96`. They mean that spelling, but its numbers are all of IPv4. So the
/// next wider network, which is one of IPv6, stands for it. Its other half is reserved too, and has no use.
fn listed_network(text: &str) -> Option<Network> {
    let network = Network::parse(text)?;
    Some(if network.is_all_mapped(text) {
        Network::new(network.first(), network.prefix() - 1)
    } else {
        network
    })
}

/// The name in its own letters. Block lists write `||evil.com^`, and reports `@evil.com` for any sender.
pub(super) fn written_name(text: &str) -> &str {
    let name = split_port(without_service(text)).0.trim_start_matches(['|', '@']).trim_end_matches('^');
    name.strip_prefix("*.").unwrap_or(name).trim_matches('.')
}

/// Without the end of `10.1.2.3:443/tcp` or `10.1.2.3:80/443`.
fn without_service(text: &str) -> &str {
    let Some((host, rest)) = text.split_once('/') else { return text };
    let has_port = host.contains('.') && split_port(host).1.is_some();
    let is_service =
        |it: &str| is_among("tcp udp", &it.to_ascii_lowercase()) || has_port && it.parse::<u16>().is_ok();
    if rest.split('/').all(is_service) { host } else { text }
}

/// `10.1.2.0/255.255.255.0`, or as access lists write it, `10.1.2.0/0.0.0.255`.
pub(super) fn network_with_mask(text: &str) -> Option<Network> {
    let (address, mask) = text.split_once('/')?;
    let hexadecimal = || u32::from_str_radix(mask.strip_prefix("0x")?, 16).ok();
    let mask = mask.parse().map(Ipv4Addr::to_bits).ok().or_else(hexadecimal)?;
    let mask = [mask, !mask].into_iter().find(|&it| it != 0 && it.leading_ones() == it.count_ones())?;
    Network::parse(&format!("{address}/{}", mask.count_ones()))
}

pub(super) fn split_port(text: &str) -> (&str, Option<u16>) {
    let split =
        text.rsplit_once([':', '|', '#']).and_then(|(host, port)| Some((host, Some(port.parse().ok()?))));
    split.unwrap_or((text, None))
}

/// `198.51.100.*` or `10.1.x.x`.
fn network_with_stars(text: &str) -> Option<Network> {
    let is_star = |part: &&str| is_among("* x X xx XX xxx XXX", part);
    text.rsplit('.').next().filter(is_star)?;
    let parts: Vec<&str> = text.split('.').collect();
    let (known, stars) = parts.split_at(parts.iter().position(is_star)?);
    let zeros = ".0".repeat(4usize.checked_sub(known.len()).filter(|_| stars.iter().all(is_star))?);
    Network::parse(&format!("{}{zeros}/{}", known.join("."), 8 * known.len()))
}

/// `evil.exe` has the shape of a name, but a file of that name must be found in `not-evil.exe.bak` too.
pub(super) fn is_host_name(name: &str) -> bool {
    let is_last = |label: &str| {
        label.starts_with(char::is_alphabetic) && (label.starts_with("xn--") || !label.contains(['-', '_']))
    };
    name.rsplit_once('.').is_some_and(|(_, last)| is_last(last)) && !is_file_name(name)
}

/// For places where most dotted words are no names. A country's ending counts unless files or fields share it.
pub fn has_usual_ending(name: &str) -> bool {
    let last = name.rsplit_once('.').map_or(String::new(), |(_, last)| last.to_ascii_lowercase());
    match last.len() {
        2 => {
            last.bytes().all(|it| it.is_ascii_alphabetic())
                && !is_among("db gz id ip js md os py sh so xz", &last)
        }
        _ => last.starts_with("xn--") || is_among(USUAL_ENDINGS, &last),
    }
}

const USUAL_ENDINGS: &str = "app asia best biz bond buzz cam cfd click cloud club com cyou dev digital edu example fun \
    gov icu info internal invalid life live local lol mobi monster net onion online org pro quest rest sbs shop site \
    space store support tech test today top vip website win work world xyz";

/// `U.S`, `Trojan.Win32.Agent`, or the `vnd.ms-excel` of a media type.
pub fn is_lookalike(name: &str) -> bool {
    let last = name.trim_end_matches('.').rsplit('.').next().unwrap_or(name);
    let is_word = last.len() > 4 && last.starts_with(char::is_uppercase) && last.contains(char::is_lowercase);
    name.is_ascii()
        && !name.contains(['/', '[', ':'])
        && (last.len() == 1 || name.starts_with("vnd.") || is_word && !has_usual_ending(name))
}

/// It is a valid name too, but in a path it is a file's.
pub(super) fn is_archive(name: &str) -> bool {
    name.rsplit_once('.').is_some_and(|(_, last)| is_among("zip gz tgz tar", &last.to_ascii_lowercase()))
}

pub fn is_file_name(name: &str) -> bool {
    name.rsplit_once('.').is_some_and(|(_, last)| is_among(FILE_TYPES, &last.to_ascii_lowercase()))
}

const FILE_TYPES: &str = "7z apk asp aspx bat bin cab chm cmd cpl dat dll dmg doc docm docx elf exe hta img iso jar js \
    jse jsp lnk msi pdf php ps1 rar scr sys tmp txt vbe vbs wsf xll xls xlsm xlsx";
