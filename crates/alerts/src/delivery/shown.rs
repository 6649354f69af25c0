//! How much of an alert a message shows. No I/O.

use crate::ListedAlert;

pub(super) const SAMPLES: usize = 3;
pub(super) const LISTED_IDS: usize = 50;
/// No other text is shown at greater length.
pub(super) const LINE_CHARS: usize = 1_500;

/// A firewall before the receiver may take a logged exploit for an attack on itself.
pub(super) fn without_log_text(alert: &ListedAlert) -> ListedAlert {
    let mut bare = ListedAlert {
        raw: Default::default(),
        file: String::new(),
        indicator: None,
        row: None,
        ..alert.clone()
    };
    bare.first_seen.iter_mut().for_each(serde_json::Map::clear);
    // It may name a file.
    bare.unconfirmed.iter_mut().for_each(String::clear);
    bare.window.iter_mut().for_each(|window| window.group.clear());
    bare
}

/// A copy with as much of each text as a message for people can show, since a line or a rule may take megabytes.
pub(super) fn abridged(alert: &ListedAlert) -> ListedAlert {
    let cut = |text: &str| String::from_iter(text.chars().take(LINE_CHARS + 1));
    let mut copy = ListedAlert {
        title: cut(&alert.title).into(),
        tags: [cut(&alert.tags.join(" "))].into(),
        author: alert.author.as_deref().map(|author| cut(author).into()),
        counted_sources: vec![cut(&alert.counted_sources.join(", "))],
        raw: cut(&alert.raw).into(),
        row: None,
        ..alert.clone()
    };
    let groups = copy.window.iter_mut().flat_map(|window| &mut window.group).map(|(_, value)| value);
    let sighted = copy.first_seen.iter_mut().flat_map(|values| values.values_mut());
    let sighted =
        sighted.filter_map(|it| if let serde_json::Value::String(text) = it { Some(text) } else { None });
    let texts = [&mut copy.file].into_iter().chain(&mut copy.indicator).chain(&mut copy.unconfirmed);
    texts.chain(groups).chain(sighted).for_each(|text| *text = cut(text));
    copy
}
