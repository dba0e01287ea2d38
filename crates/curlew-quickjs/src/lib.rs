//! The bindings of `rquickjs-sys`, linked to a `quickjs.c` that `build.rs` compiles with the files of `patches/`.
//!
//! Each patch corrects a defect that no release of `rquickjs-sys` has corrected, and its first lines name the
//! defect. Its test is in `curlew-script`. Delete a patch when an upgrade makes it unnecessary.

pub use rquickjs_sys::*;
