//! The bindings of `rquickjs-sys`, linked to a `quickjs.c` that `build.rs` compiles with the files of `patches/`.
//!
//! Most patches correct a defect that no release of `rquickjs-sys` has corrected, and their first lines name the
//! defect. Their tests are in `curlew-script`. Delete such a patch when an upgrade makes it unnecessary. The others
//! make calls cheaper, and add the items below.

pub use rquickjs_sys::*;

/// The reference count from which a value is immortal.
pub const JS_MIN_IMMORTAL_COUNT: i32 = 1 << 29;

#[allow(unsafe_code, reason = "the patches define these functions")]
unsafe extern "C" {
    /// Makes the values that exist now immortal: they are never freed, and their reference counts are not written.
    pub fn JS_MakeImmortal(runtime: *mut JSRuntime);
}
