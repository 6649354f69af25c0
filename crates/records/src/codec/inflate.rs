//! A safe wrapper for the parts of zlib's interface that start at deflate block boundaries.

use std::ffi::{CStr, c_int};

use libz_rs_sys as z;

use crate::ReadError;

const RAW_DEFLATE: c_int = -15;
const GZIP: c_int = 15 + 16;

/// What one call to [`Inflater::inflate`] did.
pub(super) struct Step {
    pub read: usize,
    pub written: usize,
    pub finished: bool,
}

/// Boxed, because zlib expects its stream to stay in one place.
pub(super) struct Inflater(Box<z::z_stream>);

// SAFETY: the stream owns its state, and its pointers to buffers are only followed during a call that set them.
unsafe impl Send for Inflater {}

impl Inflater {
    /// Ready for a gzip member.
    pub fn new() -> Self {
        let mut stream = Box::<z::z_stream>::default();
        // SAFETY: the stream is a default one, and the version and size are the library's own.
        let status = unsafe {
            z::inflateInit2_(&mut *stream, GZIP, z::zlibVersion(), size_of::<z::z_stream>() as c_int)
        };
        assert_eq!(status, z::Z_OK, "out of memory");
        Self(stream)
    }

    pub fn start_member(&mut self) {
        // SAFETY: the stream is initialised.
        unsafe { z::inflateReset2(&mut *self.0, GZIP) };
    }

    /// Starts at a deflate block whose first bits are those of `byte` from `bit` up.
    pub fn start_block(&mut self, byte: u8, bit: u8, window: &[u8]) {
        let bit = bit % 8;
        // SAFETY: the stream is initialised, and the library copies the window before it returns.
        unsafe {
            z::inflateReset2(&mut *self.0, RAW_DEFLATE);
            z::inflatePrime(&mut *self.0, c_int::from(8 - bit), c_int::from(byte >> bit));
            if !window.is_empty() {
                z::inflateSetDictionary(&mut *self.0, window.as_ptr(), window.len() as u32);
            }
        }
    }

    pub fn inflate(&mut self, input: &[u8], output: &mut [u8]) -> Result<Step, ReadError> {
        let stream = &mut *self.0;
        let (input_length, output_length) = (input.len().min(1 << 30), output.len().min(1 << 30));
        (stream.next_in, stream.avail_in) = (input.as_ptr(), input_length as u32);
        (stream.next_out, stream.avail_out) = (output.as_mut_ptr(), output_length as u32);
        // SAFETY: the stream is initialised, and both buffers are at least as long as it was told.
        let status = unsafe { z::inflate(stream, z::Z_NO_FLUSH) };
        if !matches!(status, z::Z_OK | z::Z_STREAM_END | z::Z_BUF_ERROR) {
            // SAFETY: a message is a static, terminated string.
            let message = (!stream.msg.is_null()).then(|| unsafe { CStr::from_ptr(stream.msg) });
            let message = message.map_or("invalid data".into(), CStr::to_string_lossy);
            return Err(ReadError::Damaged(format!("gzip: {message}")));
        }
        Ok(Step {
            read: input_length - stream.avail_in as usize,
            written: output_length - stream.avail_out as usize,
            finished: status == z::Z_STREAM_END,
        })
    }
}

impl Drop for Inflater {
    fn drop(&mut self) {
        // SAFETY: the stream is initialised and is not used again.
        unsafe { z::inflateEnd(&mut *self.0) };
    }
}
