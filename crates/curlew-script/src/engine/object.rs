//! Creates and reads plain objects through their shapes, without a lookup for each property.

use std::cell::Cell;
use std::ffi::c_int;

use smallvec::SmallVec;

use super::layout::{BlockHeader, FlatString, Object, Shape};
use super::{Atom, Kind, Pinned, Scope, Thrown, Value};

/// The properties that [`Value::copy_declared_properties`] holds without allocating.
const INLINE_PROPERTY_COUNT: usize = 24;

/// The property names of the objects that [`Scope::create_from_template`] creates.
///
/// It is an object that no code can reach, so the engine copies its shape before it changes an instance's.
#[derive(Clone, Copy)]
pub(crate) struct Template(Pinned);

impl<'s> Scope<'s> {
    /// Creates a template with the distinct `names`. It panics after the snapshot.
    pub(crate) fn pin_template(self, names: &[Atom]) -> Result<Template, Thrown> {
        let object = self.create_object()?;
        names.iter().try_for_each(|&name| object.define_interned(name, self.create_null()))?;
        Ok(Template(self.pin_value(object)))
    }

    /// Returns a plain object whose properties have the names of `template` and, in the same order, `values`.
    #[inline]
    pub(crate) fn create_from_template<E: From<Thrown>>(
        self,
        template: Template,
        values: impl Iterator<Item = Result<Value<'s>, E>>,
    ) -> Result<Value<'s>, E> {
        let result = self.create_object()?;
        let object = result.get_object().expect("this is an object");
        // SAFETY: both objects are live, and only this function refers to the new one, which has no property yet. It
        // gets the slots and the reference that its new shape needs. A collection may run while `values` allocates,
        // so every slot holds a value by then.
        unsafe {
            let shape = (*self.get_pinned(template.0).get_object().expect("a template is an object")).shape;
            let slot_bytes = (*shape).slot_capacity as usize * size_of::<qjs::JSValue>();
            let slots = self.engine.call_engine(|| {
                qjs::js_realloc(self.get_context(), (*object).slots.cast(), slot_bytes as _)
            })?;
            let slots = std::ptr::NonNull::new(slots.cast::<qjs::JSValue>()).ok_or(Thrown)?.as_ptr();
            let property_count = (*shape).property_count as usize;
            (0..property_count).for_each(|index| slots.add(index).write(qjs::JS_UNDEFINED));
            let empty_shape = BlockHeader::locate((*object).shape);
            assert!((*empty_shape).reference_count > 1, "`verify_layout` pins the empty shape");
            BlockHeader::count_references((*object).shape, -1);
            BlockHeader::count_references(shape, 1);
            ((*object).shape, (*object).slots) = (shape, slots);
            for (index, value) in (0..property_count).zip(values) {
                slots.add(index).write(value?.into_raw());
            }
        }
        Ok(result)
    }

    /// Panics unless the engine's structs are as `layout.rs` describes them.
    pub(super) fn verify_layout(self) -> Result<(), Thrown> {
        const MISMATCH: &str = "layout.rs matches the engine";
        self.pin_template(&[])?;
        let (name, text) = (self.pin_atom("name")?, self.create_string("text")?);
        // SAFETY: the string is live.
        unsafe {
            let string = qjs::JS_VALUE_GET_PTR(text.raw).cast::<FlatString>();
            assert_eq!((*BlockHeader::locate(string)).reference_count, 1, "{MISMATCH}");
            assert_eq!(FlatString::get_latin1(string), Some(&b"text"[..]), "{MISMATCH}");
        }
        let object = self.create_from_template(self.pin_template(&[name])?, [Ok(text)].into_iter())?;
        // SAFETY: the object is live, and the prototype is owned.
        let (class, prototype) = unsafe {
            (
                qjs::JS_GetClassID(object.raw),
                Value::from_call(self, || qjs::JS_GetPrototype(self.get_context(), object.raw))?,
            )
        };
        assert_eq!(
            (object.get_class(), object.get_prototype_address()),
            (class, prototype.get_address()),
            "{MISMATCH}"
        );
        assert!(object.get_property("name")?.read_string(|text| text == Some("text"))?, "{MISMATCH}");
        Ok(())
    }
}

impl<'s> Value<'s> {
    #[inline]
    fn get_object(&self) -> Option<*mut Object> {
        // SAFETY: an object's payload is a pointer.
        unsafe { qjs::JS_IsObject(self.raw).then(|| qjs::JS_VALUE_GET_PTR(self.raw).cast()) }
    }

    /// Returns a number that identifies an object for as long as it lives, or 0 for another value.
    pub(crate) fn get_address(&self) -> usize {
        self.get_object().map_or(0, <*mut Object>::addr)
    }

    /// Returns the class of an object, or 0 for another value.
    pub(super) fn get_class(&self) -> qjs::JSClassID {
        // SAFETY: the object is live.
        self.get_object().map_or(0, |object| unsafe { (*object).class }.into())
    }

    /// Returns the address of the prototype of an object other than a proxy, or 0 if there is none.
    pub(super) fn get_prototype_address(&self) -> usize {
        // SAFETY: the object is live, and so is its shape.
        self.get_object().map_or(0, |object| unsafe { (*(*object).shape).prototype }.addr())
    }

    /// Passes each own, enumerable, string-keyed property of a plain object to `visit`, except for those that are
    /// `undefined`. The name is `None` if it has a lone surrogate.
    #[inline(always)]
    pub(crate) fn visit_properties<E: From<Thrown>>(
        &self,
        mut visit: impl FnMut(Option<&str>, &Self) -> Result<(), E>,
    ) -> Result<(), E> {
        let atom_texts = self.scope.engine.atom_texts.borrow();
        // `visit` may run getters that change the object, so it gets copies.
        let mut properties = SmallVec::new();
        if !self.copy_declared_properties(&atom_texts, &mut properties) {
            return self.visit_any_properties(&atom_texts, &mut visit);
        }
        for (name, value) in &properties {
            if value.get_kind() != Kind::Undefined {
                visit(Some(name), value)?;
            }
        }
        Ok(self.scope.charge_work(properties.len())?)
    }

    /// Appends the properties of a plain object to `output`, in order. Returns `false` unless all of them are
    /// enumerable data properties whose names are among the engine's `atom_texts`.
    #[inline(always)]
    fn copy_declared_properties<'t>(
        &self,
        atom_texts: &'t [Option<Box<str>>],
        output: &mut SmallVec<[(&'t str, Self); INLINE_PROPERTY_COUNT]>,
    ) -> bool {
        let Some(object) = self.get_object().filter(|_| self.is_plain_object()) else { return false };
        // SAFETY: the object is live, and nothing changes it during the loop. A data property's slot holds a value.
        unsafe {
            for (index, property) in Shape::get_properties((*object).shape).iter().enumerate() {
                match atom_texts.get(property.atom as usize) {
                    Some(Some(name)) if property.is_enumerable_data() => {
                        output
                            .push((name, Self::from_borrowed(self.scope, (*object).slots.add(index).read())));
                    }
                    _ => return false,
                }
            }
        }
        true
    }

    /// [`Self::visit_properties`] through the engine's API.
    #[inline(never)]
    fn visit_any_properties<E: From<Thrown>>(
        &self,
        atom_texts: &[Option<Box<str>>],
        visit: &mut impl FnMut(Option<&str>, &Self) -> Result<(), E>,
    ) -> Result<(), E> {
        let (table, count) = (Cell::new(std::ptr::null_mut()), Cell::new(0));
        let flags = (qjs::JS_GPN_STRING_MASK | qjs::JS_GPN_ENUM_ONLY) as c_int;
        // SAFETY: the value is live.
        self.check_status(|| unsafe {
            qjs::JS_GetOwnPropertyNames(self.get_context(), table.as_ptr(), count.as_ptr(), self.raw, flags)
        })?;
        let (table, count) = (table.get(), count.get());
        let mut visit_index = |index: usize| {
            // SAFETY: the table has `count` entries, and holds a reference to each atom.
            let atom = unsafe { (*table.add(index)).atom };
            let value = self.get_by_raw_atom(atom)?;
            if value.get_kind() == Kind::Undefined {
                return Ok(());
            }
            if let Some(Some(name)) = atom_texts.get(atom as usize) {
                return visit(Some(name), &value);
            }
            // SAFETY: the atom is live, and the result is owned.
            let name =
                unsafe { Self::from_call(self.scope, || qjs::JS_AtomToString(self.get_context(), atom)) }?;
            name.read_string(|name| visit(name, &value))?
        };
        let result = (0..count as usize).try_for_each(&mut visit_index);
        // SAFETY: the table is not used again.
        self.release_reference(|| unsafe { qjs::JS_FreePropertyEnum(self.get_context(), table, count) });
        result?;
        Ok(self.scope.charge_work(count as usize)?)
    }
}
