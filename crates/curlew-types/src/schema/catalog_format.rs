//! The stored form of a [`Catalog`].
//!
//! The first form starts with the number of tables, and a deploy in progress stores further fields right after it, so
//! it cannot grow at its end. The extended form starts with [`EXTENDED_MARKER`] and the [`Additions`], and the first
//! form follows. A catalog without additions keeps the first form, so that applying an old record stores the same bytes.

use std::fmt;
use std::sync::Arc;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::types::NameMap;
use super::{Catalog, Integration};
use crate::ShapeTable;

/// No catalog has this many tables.
const EXTENDED_MARKER: u64 = u32::MAX as u64;

/// The fields that the first form lacks.
#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Additions {
    integrations: NameMap<Integration>,
    shapes: Arc<ShapeTable>,
}

impl Serialize for Catalog {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { tables, tasks, procedures, rooms, room_indexes, last_id, integrations, shapes } = self;
        let first_form = (tables, tasks, procedures, rooms, room_indexes, last_id);
        let additions =
            Additions { integrations: integrations.declarations.clone(), shapes: Arc::clone(shapes) };
        if additions == Additions::default() {
            first_form.serialize(serializer)
        } else {
            (EXTENDED_MARKER, additions, first_form).serialize(serializer)
        }
    }
}

/// It requires a format such as postcard, in which a tuple is only its fields, and a map its length and entries.
impl<'de> Deserialize<'de> for Catalog {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(usize::MAX, CatalogVisitor)
    }
}

struct CatalogVisitor;

fn read_field<'de, T: Deserialize<'de>, A: SeqAccess<'de>>(fields: &mut A) -> Result<T, A::Error> {
    fields.next_element()?.ok_or_else(|| A::Error::custom("the catalog is truncated"))
}

impl<'de> Visitor<'de> for CatalogVisitor {
    type Value = Catalog;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a catalog")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Catalog, A::Error> {
        let (Additions { integrations, shapes }, table_count) = match read_field(&mut fields)? {
            EXTENDED_MARKER => read_field(&mut fields)?,
            table_count => (Additions::default(), table_count),
        };
        let tables = (0..table_count).map(|_| read_field(&mut fields)).collect::<Result<_, _>>()?;
        let (tasks, procedures, rooms, room_indexes, last_id) = read_field(&mut fields)?;
        Ok(Catalog {
            tables,
            tasks,
            procedures,
            rooms,
            room_indexes,
            last_id,
            integrations: integrations.into(),
            shapes,
        })
    }
}
