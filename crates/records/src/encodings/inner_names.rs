//! Names that a log writes as part of a longer one. Each is a reading by itself.

use memchr::memmem::find_iter;

/// Entra ID's, in any case.
pub(super) const GUEST_MARK: &[u8] = b"#EXT#";
/// tcpdump's.
const ARROW: &[u8] = b" > ";
/// With a port's name. It bounds the work at each sign.
const NAME_BYTES_MAX: usize = 320;

pub(super) fn starts_with_guest_mark(text: &[u8]) -> bool {
    text.get(..GUEST_MARK.len()).is_some_and(|it| it.eq_ignore_ascii_case(GUEST_MARK))
}

fn is_in_name(byte: &u8) -> bool {
    byte.is_ascii_alphanumeric() || !byte.is_ascii() || b".-_".contains(byte)
}

/// None if it is too long for a name.
fn end_of(text: &[u8], takes: impl Fn(&u8) -> bool) -> Option<&[u8]> {
    let length = text.iter().rev().take(NAME_BYTES_MAX).take_while(|it| takes(it)).count();
    (length < NAME_BYTES_MAX).then(|| &text[text.len() - length..])
}

/// The mail address `kim@partner.example` of the guest `kim_partner.example#EXT#@TENANT`.
fn guest_at(text: &[u8], mark: usize) -> Option<Vec<u8>> {
    starts_with_guest_mark(&text[mark..]).then_some(())?;
    let mut address = end_of(&text[..mark], |byte| is_in_name(byte) || *byte == b'+')?.to_vec();
    *address.iter_mut().rfind(|byte| **byte == b'_')? = b'@';
    Some(address)
}

/// The hosts of tcpdump's `HOST.PORT > HOST.PORT:` whose ports have names. It writes no ports for ICMP.
pub(super) fn hosts_at(text: &[u8], arrow: usize) -> Option<impl Iterator<Item = &[u8]>> {
    let rest = text[arrow..].strip_prefix(ARROW)?;
    // An IPv6 address has colons too.
    let is_in_endpoint = |byte: &u8| is_in_name(byte) || *byte == b':';
    let (to, after) =
        rest.split_at(rest.iter().take(NAME_BYTES_MAX).take_while(|it| is_in_endpoint(it)).count());
    let ends = [
        end_of(&text[..arrow], is_in_endpoint)?,
        to.strip_suffix(b":").filter(|_| !after.starts_with(b" ICMP"))?,
    ];
    let [from, to] = ends.map(|end| Some(end.split_at(memchr::memrchr(b'.', end)?)));
    let is_named = |(host, port): &(&[u8], &[u8])| {
        [host, port].iter().all(|it| !it.iter().all(|byte| b"0123456789.".contains(byte)))
    };
    Some([from?, to?].into_iter().filter(is_named).map(|(host, _)| host))
}

pub(super) fn names_in(text: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    let guests = memchr::memchr_iter(b'#', text).filter_map(|mark| guest_at(text, mark));
    guests
        .chain(find_iter(text, ARROW).filter_map(|arrow| hosts_at(text, arrow)).flatten().map(<[u8]>::to_vec))
}
