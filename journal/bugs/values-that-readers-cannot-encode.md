# Accepted values that a later reader could not encode (E1, E5, E7)

An independent model tester of the executor found all three.

| Id | How it showed | Cause |
|---|---|---|
| E1 | A caller without a token got `{"$serde_json::private::Number": "dark"}` into an error's data. Each node that then served that record to `curlew log` panicked, and the command moved on until the majority was gone. | The formatter put a `RawValue` into `json!`, which parses it again as a `Value` and unwraps. That parser takes such an object for a number. |
| E5 | A value of 62 levels made every page of `$listTasks` or `$readRows` that held it fail, so the task's id could not be read to cancel it. | The limit of 64 levels applied to the whole page, which adds three. |
| E7 | The JSON literal `-0` reached a `t.float()` as positive zero. | `parse_number` read it as the integer 0. The tester also suspected `visit_i64`, but `serde_json` passes `-0` as a literal. |

## The fix

The formatter validates each value's MessagePack and serializes it straight into the line. It parses nothing, so the records that are already stored
are harmless. A listing shows a task's arguments, a row's field or a declared type as a string with its JSON text if the page would nest it too deeply.
Raising the limit for replies instead would have changed every client's decoder, and `$describe` needs three levels for each of a type's. `-0` is the float.

## What the search for the same mistake found

- My first plan kept `RawValue` and only replaced `json!`. The property test's first seed showed that `to_raw_value` parses its output too, and refuses the key
  `$serde_json::private::RawValue`. A result, row or event with that key was logged as an error text. Hence no `RawValue` at all.
- `$describe`, and with it the console and `curlew task list`, failed for a type of about 20 nested objects.
- `curlew listen` builds a `Value` by serialization, which gives no key a meaning. `curlew call`, `export`, `import`, the event stream and the Rust client transcode without a `Value`.
- A token's claims are parsed as a `Value`. An object in them whose first key is one of those two is refused with the token, or read as the value that its string spells. Only the
  issuer can write one, and nothing panics, so I left it.

## Cost and tests

The formatter reads each value twice and no longer parses its JSON. No format changed.

`readers::log_and_listings_show_every_accepted_value` (300 seeds), `readers::description_shows_deeply_nested_types` and
`json::tests::negative_zero_keeps_its_sign_without_a_fraction`. All three failed before the fix.
The oracle of the JSON fuzz target expected `-0` to be the integer 0, which is the bug. It now treats it like `-0.0`. I missed that at first, and another model developer saw it fail.
