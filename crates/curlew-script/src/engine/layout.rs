//! Mirrors the structs of `quickjs.c` that the binding accesses directly, because the engine's API for them is slow.
//!
//! `curlew-quickjs` pins the engine's exact version, and [`Scope::verify_layout`](super::Scope::verify_layout) checks
//! the mirrors against each new runtime. Bit fields are in the order of little-endian GCC and Clang.

use std::ffi::c_void;

/// The part of [`ShapeProperty::link_and_flags`] below the flags.
const PROPERTY_LINK_BITS: u32 = 26;
/// `JSString.is_wide_char`, in [`FlatString::length_and_width`].
const WIDE_STRING_BIT: u32 = 1 << 31;
/// `JSString.kind`, in [`FlatString::hash_and_kind`]. It is 0 if the characters follow the struct.
const STRING_KIND_MASK: u32 = 3 << 28;

/// `JSMallocBlockHeader`, which precedes every allocation.
#[repr(C, align(8))]
pub(super) struct BlockHeader {
    /// The block's index in its arena. In a free block, the index of the next free one.
    pub(super) index: u16,
    size_class: u8,
    collector_flags: u8,
    pub(super) reference_count: i32,
}

impl BlockHeader {
    /// Ends an arena's list of free blocks.
    pub(super) const NO_INDEX: u16 = u16::MAX;

    /// Returns the header of the allocation `block`.
    pub(super) fn locate<T>(block: *mut T) -> *mut Self {
        block.cast::<Self>().wrapping_sub(1)
    }

    /// Adds `change` to the reference count of `block`, unless that is immortal.
    ///
    /// # Safety
    /// `block` must be live and have a reference count, which must stay positive.
    #[inline(always)]
    pub(super) unsafe fn count_references<T>(block: *mut T, change: i32) {
        // SAFETY: guaranteed by the caller.
        unsafe {
            let header = Self::locate(block);
            if (*header).reference_count < qjs::JS_MIN_IMMORTAL_COUNT {
                (*header).reference_count += change;
            }
        }
    }
}

/// `JSArena`, which `block_count` blocks of one size follow.
#[repr(C, align(8))]
pub(super) struct Arena {
    /// Its links in the runtime's two lists of arenas.
    pub(super) links: [*mut c_void; 4],
    size_class: u8,
    pub(super) used_block_count: u16,
    pub(super) block_count: u16,
    pub(super) first_free_index: u16,
}

/// The start of `JSObject`.
#[repr(C)]
pub(super) struct Object {
    collector_links: [*mut c_void; 2],
    flags: u16,
    pub(super) class: u16,
    pub(super) shape: *mut Shape,
    /// `JSProperty`: one slot for each property of the shape, which holds the value of a data property.
    pub(super) slots: *mut qjs::JSValue,
}

/// `JSShape`: an object's prototype and property names. A hash table and then the properties follow it.
#[repr(C)]
pub(super) struct Shape {
    collector_links: [*mut c_void; 2],
    hashed_and_seed: u32,
    hash: u32,
    hash_mask: u32,
    /// The slots that an object with this shape has allocated.
    pub(super) slot_capacity: i32,
    /// It includes deleted properties, whose atom is null.
    pub(super) property_count: i32,
    deleted_count: i32,
    next: *mut Shape,
    pub(super) prototype: *mut Object,
}

impl Shape {
    /// # Safety
    /// `shape` must be live, and stay unchanged during `'a`.
    pub(super) unsafe fn get_properties<'a>(shape: *const Self) -> &'a [ShapeProperty] {
        // SAFETY: this is `get_shape_prop`.
        unsafe {
            let first = shape.add(1).cast::<u32>().add((*shape).hash_mask as usize + 1);
            std::slice::from_raw_parts(first.cast(), (*shape).property_count as usize)
        }
    }
}

/// `JSShapeProperty`.
#[repr(C)]
pub(super) struct ShapeProperty {
    link_and_flags: u32,
    pub(super) atom: qjs::JSAtom,
}

impl ShapeProperty {
    /// Returns whether the property is enumerable, and its slot holds its value.
    pub(super) fn is_enumerable_data(&self) -> bool {
        let flags = self.link_and_flags >> PROPERTY_LINK_BITS;
        flags & (qjs::JS_PROP_TMASK | qjs::JS_PROP_ENUMERABLE) == qjs::JS_PROP_ENUMERABLE
    }
}

/// `JSString`, which is any string but a rope.
#[repr(C)]
pub(super) struct FlatString {
    length_and_width: u32,
    hash_and_kind: u32,
    next_atom: u32,
    first_weak_reference: *mut c_void,
}

impl FlatString {
    /// Returns the characters of `string` if they are Latin-1 and stored inside it.
    ///
    /// # Safety
    /// `string` must be live, and stay unchanged during `'a`.
    pub(super) unsafe fn get_latin1<'a>(string: *const Self) -> Option<&'a [u8]> {
        // SAFETY: this is the first case of `strv`.
        unsafe {
            let (length, kind) = ((*string).length_and_width, (*string).hash_and_kind & STRING_KIND_MASK);
            (length & WIDE_STRING_BIT == 0 && kind == 0)
                .then(|| std::slice::from_raw_parts(string.add(1).cast(), length as usize))
        }
    }
}
