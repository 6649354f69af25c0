//! More text can change how a log's old text is cut into records, as when half a document is finished. The records that
//! it has changed must be judged again, and no others, or a newer rule would page for them.

use std::cell::Cell;
use std::io::Read;
use std::ops::ControlFlow;

use spoor_model::{FIRST_ASIDE, ReadSettings};
use spoor_records::{Block, Following, Parser, follow_file, text_in};

use super::findings::cut_of;
use crate::pipeline::admit::Admitted;
use crate::pipeline::fetch::tools::Tools;

/// Reads the old text alone, as it was read then. A record that this fails to give is judged again.
pub(crate) async fn old_cuts(tools: &Tools, file: &Admitted) -> Vec<u64> {
    let item = file.item.clone();
    let read = move |stored: &mut dyn Read| {
        let (settings, offset) = (item.settings(), Cell::new(0));
        let mut text = text_in(stored, &settings).ok()?.take(item.past.old_bytes);
        let (mut cuts, mut parser) = (Vec::new(), Parser::default());
        let mut sink = |block: &Block<'_>| {
            for raw in block.records().filter(|raw| raw.number < FIRST_ASIDE) {
                let end = offset.get() + raw.range().end as u64;
                cuts.push(cut_of(parser.parse(block, raw).format(), end, raw.bytes.len()));
            }
            ControlFlow::Continue(())
        };
        let on_text = &mut |text: &[u8]| offset.update(|it| it + text.len() as u64);
        let following = Following { is_open: false, on_text, earlier_asides: None, first_time: None };
        let decoded = ReadSettings { encoding: None, ..settings };
        follow_file(
            &mut text,
            item.file.clone(),
            &decoded,
            item.options(Default::default()),
            following,
            &mut sink,
        )
        .ok()?;
        cuts.sort_unstable();
        Some(cuts)
    };
    tools.read(file.input(), read).await.ok().flatten().flatten().unwrap_or_default()
}
