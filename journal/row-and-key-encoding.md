# Rows without names, and keys that compare as bytes

## Problem

Sixty million rows that average 133 bytes must fit in 13 GB with their indexes. As prototype figures, a packed tree took
178 bytes for 153 raw bytes, so each raw byte per row costs about 70 MB. A deploy must not rewrite those rows.

## Rows

| Option | A job of ten fields |
|---|---|
| A MessagePack object | 184 bytes |
| **Values in column order, enums as ordinals** | 108 bytes |
| Fixed-width fields with an offset table | Not built: 8 bytes for every integer, and a transcoding step on every read |

Values stay MessagePack, so reading a row is slicing it. Reaching column *n* skips *n* values. On a loaded 32-core
virtual machine (medians of five runs; a second invocation was up to 2× slower), iterating the row took 39 ns, its index
key 65 ns, a two-field patch 145 ns and a checked insert 185 ns. One cache miss in the tree costs 360 to 420 ns
(a prototype figure), so an offset table would not pay for its bytes.

Columns are append-only. An old row simply ends early, and the catalog keeps the default that each column had when it
was added, so changing a default later never changes an existing row. Nested objects keep their names. When one gains a
field, reads of that column normalize the stored value, which is the only case in which a read allocates. Refusing such
deploys was simpler, but would have left no way to extend a nested object.

## Keys

- Integers keep their high bits in the first byte: 2 bytes for 12,000 zones, and 4 up to a billion. A length byte and
  big-endian digits would take 3 and 5. The index key (zone, state, id) of the job above is 15 bytes.
- UTF-8 has no byte above 0xf4, so a string is stored with 2 added to each byte and ends with 0x01. NUL needs no escape.
- Null is 0x00, and no other value starts with it. A nullable field needs no tag, and making a field nullable does not
  invalidate an index.
- No value starts with 0xff, so every prefix has a finite upper bound, and a scan is always one half-open range.
- Enums are stored as strings in keys. Ordinals would be shorter (8 of those 15 bytes), but would order by the history of
  deploys instead of by value.

Property tests compare key order and scan bounds with a model, over all key types.
