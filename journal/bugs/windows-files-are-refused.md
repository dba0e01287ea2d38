# Files that were saved on Windows are refused

**Found by** a model developer, who gave the commands generated variants of each kind of input: CSV, JSON Lines, call arguments, `app.ts`, imported JSON,
`package.json`, `tsconfig.json`, generated clients, `backup.json`, secrets, tokens, certificates and keys.

| Symptom | Cause | Fix | Test, which fails without it |
|---|---|---|---|
| `--tls-cert`, `--tls-key` and `--ca-file` found no PEM section after a byte-order mark. | The parser did not recognize the first `BEGIN` line. | The mark is removed. | `pem_files_may_start_with_a_byte_order_mark` |
| A JSON module with a byte-order mark failed the bundle. | rolldown passes the mark to its JSON parser. | The plugin loads the text after it. | `a_json_module_may_start_with_a_byte_order_mark` |
| `codegen --check` called a file with CRLF out of date. | It compared bytes. | It compares lines. | `check_accepts_crlf_line_endings` |
| An invalid `package.json` gave only `Could not resolve './data.json'`, and an empty JSON module only `EOF while parsing a value`. | Only a diagnostic's title was printed. | The message has the cause. | `errors_name_invalid_json_as_their_cause` |

rolldown does not watch a file that a plugin loads, so the first attempt would have hidden changes of that JSON module from `curlew dev`. The test checks that too.

No variant of an imported table was misread. Three results are unchanged:

- A secret file with several lines that end in CR alone is read as one secret. A secret may hold any text, so another reading would change the keys of a cluster that has such a file.
- UTF-16 is refused everywhere but in an import.
- A JSON module that is invalid at its first byte is not named, because rolldown gives that error no location.

**Cost.** The bundler reads each JSON module twice.
