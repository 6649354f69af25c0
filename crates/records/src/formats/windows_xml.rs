//! Windows events in XML, with their fields side by side under the names that Sigma rules use.

use memchr::{memchr, memmem};
use quick_xml::Reader;
use quick_xml::escape::unescape;
use quick_xml::events::{BytesStart, Event};

use super::{Head, LineFormat, Needs};
use crate::edition::Change;
use crate::table::Fields;
use crate::time::{self, Written};

pub(super) const FORMAT: LineFormat = LineFormat { name: "windows-xml", needs: Needs::At(0, b"<"), parse };

#[inline]
pub(crate) fn starts_event(text: &[u8]) -> bool {
    matches!(text.strip_prefix(b"<Event"), Some([b'>' | b' ' | b'\t' | b'\r' | b'\n', ..]))
}

/// Only tags may come before the first event, and a line or two such as `wevtutil` and `evtx_dump` print.
pub(super) fn starts_file(head: &Head<'_>) -> bool {
    let first = memmem::find_iter(head.bytes, b"<Event").find(|&at| starts_event(&head.bytes[at..]));
    first.is_some_and(|first| {
        let before = head
            .lines
            .iter()
            .take_while(|line| (line.start as usize) < first)
            .map(|line| line.of(head.bytes));
        let is_tag =
            |line: &&[u8]| matches!(line.trim_ascii_start(), [b'<', second, ..] if !second.is_ascii_digit());
        let mut others = before.filter(|line| !is_tag(line));
        others.clone().count() <= 2
            && others.all(|line| !super::is_log_line(line) && memmem::find(line, b"<Event").is_none())
            && memmem::find(&head.bytes[first..], b"<System").is_some()
    })
}

pub(super) fn parse(event: &[u8], fields: &mut Fields<'_>) -> Option<()> {
    if !starts_event(event) || fields.table.edition.lacks(Change::WindowsXml) {
        return None;
    }
    let mut reader = Reader::from_reader(event);
    reader.config_mut().check_end_names = false;
    let (mut section, mut has_system, mut depth) = (&event[..0], false, 0usize);
    // The element that was opened last, while it holds no other: its field, and where its text starts.
    let mut leaf = None;
    let first = fields.table.nodes.count();
    loop {
        let before = reader.buffer_position() as usize;
        let (tag, is_empty) = match reader.read_event() {
            Ok(Event::Start(tag)) => (tag, false),
            Ok(Event::Empty(tag)) => (tag, true),
            Ok(Event::End(_)) => {
                if let Some((name, start)) = leaf.take() {
                    add(fields, name, &event[start..before]);
                }
                depth = depth.saturating_sub(1);
                continue;
            }
            // What was read of an event that is cut off is worth having.
            Ok(Event::Eof) | Err(_) => return has_system.then_some(()),
            Ok(_) => continue,
        };
        let element = part_of(event, tag.local_name().as_ref())?;
        let end = reader.buffer_position() as usize;
        leaf = None;
        match depth {
            0 => {}
            1 => (section, has_system) = (element, has_system || element == b"System"),
            _ => {
                let name = add_attributes(event, &tag, section, fields)?;
                if let Some(name) = name.or((!is_empty || section != b"System").then_some(element)) {
                    let rendered = (section == b"RenderingInfo").then(|| rendered_name(name, first, fields));
                    leaf = Some((rendered.flatten().unwrap_or(name), end));
                }
                if let Some((name, _)) = leaf.take_if(|_| is_empty) {
                    add(fields, name, &event[end..end]);
                }
            }
        }
        depth += usize::from(!is_empty);
    }
}

/// `RenderingInfo` says in words what `System` says in numbers, under the same names. The event's data, which are among
/// the fields from `first` on, may have taken the usual name for the words.
fn rendered_name(name: &[u8], first: usize, fields: &Fields<'_>) -> Option<&'static [u8]> {
    /// So that an event of many elements takes linear time.
    const FIELDS_MAX: usize = 256;
    let [usual, other] = match name {
        b"Level" => ["LevelName", "RenderedLevel"],
        b"Task" => ["TaskName", "RenderedTask"],
        b"Opcode" => ["OpcodeName", "RenderedOpcode"],
        b"Channel" => ["ChannelName", "RenderedChannel"],
        b"Provider" => ["ProviderName", "RenderedProvider"],
        b"Keywords" => ["KeywordNames", "RenderedKeywords"],
        _ => return None,
    }
    .map(str::as_bytes);
    let mut own = fields.table.nodes.all()[first..].iter().take(FIELDS_MAX);
    let is_taken =
        fields.table.edition.has(Change::RenderedNames) && own.any(|node| fields.view().key(node) == usual);
    Some(if is_taken { other } else { usual })
}

/// Each becomes `Element_Attribute`, except the name of a `Data` element, which is given back.
fn add_attributes<'a>(
    event: &'a [u8],
    tag: &BytesStart<'_>,
    section: &[u8],
    fields: &mut Fields<'_>,
) -> Option<Option<&'a [u8]>> {
    let mut data_name = None;
    for attribute in tag.attributes().with_checks(false).map_while(Result::ok) {
        let (key, value) = (attribute.key.as_ref(), part_of(event, &attribute.value)?);
        if key == b"Name" && section != b"System" {
            data_name = Some(value);
        } else if !key.starts_with(b"xmlns") {
            if key == b"SystemTime" && section == b"System" {
                fields.set_time(time::whole(value, fields.table.edition).map(Written::in_utc));
            }
            add(fields, &[tag.local_name().as_ref(), key].join(&b'_'), value);
        }
    }
    Some(data_name)
}

/// The parser lends what it found for less long than it lives.
fn part_of<'a>(event: &'a [u8], part: &[u8]) -> Option<&'a [u8]> {
    event.get(part.as_ptr().addr().wrapping_sub(event.as_ptr().addr())..)?.get(..part.len())
}

fn add(fields: &mut Fields<'_>, name: &[u8], value: &[u8]) {
    // Indented XML may have a value on a line of its own.
    let value = if matches!(value, [b'\r' | b'\n', ..]) { value.trim_ascii() } else { value };
    if let Some(literal) = value.strip_prefix(b"<![CDATA[").and_then(|rest| rest.strip_suffix(b"]]>")) {
        return fields.add(name, literal);
    }
    match memchr(b'&', value).and_then(|_| unescape(str::from_utf8(value).ok()?).ok()) {
        Some(text) => fields.add_decoded(name, |out| out.extend_from_slice(text.as_bytes())),
        None => fields.add(name, value),
    }
}
