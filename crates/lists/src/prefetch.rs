//! Asks for memory ahead of its use.

/// A plain read holds up what follows it, so that fewer than half as many misses overlap. See journal/matching-for-the-estate.md.
#[inline(always)]
pub(crate) fn prefetch<T: Copy>(value: &T) {
    cfg_select! {
        target_arch = "x86_64" => {
            use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
            // SAFETY: every such processor has SSE, and the instruction has no effect but on the cache.
            unsafe { _mm_prefetch::<_MM_HINT_T0>(std::ptr::from_ref(value).cast()) }
        }
        _ => {
            std::hint::black_box(*value);
        }
    }
}
