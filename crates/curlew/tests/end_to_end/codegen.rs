//! The type that `curlew codegen` gives the row of a `$change` event.

use std::process::Command;

use crate::support::*;

#[test]
fn a_change_has_the_row_type_only_if_no_view_can_be_published() {
    for (target, has_row_type) in [
        ("publishTo(board, null)", true),
        ("renamed(board, null)", true),
        ("publishTo(board, null, { id: row.id })", false),
        ("[publishTo(board, null), renamed(board, null, { id: row.id })]", false),
        ("server.publishTo(board, null, { id: row.id })", false),
        ("server[String(row.phone)](board, null, { id: row.id })", false),
        ("publishTo(...[board, null, { id: row.id }])", false),
        ("[publishTo].map((send) => send(board, null, { id: row.id }))", false),
    ] {
        let directory = tempfile::tempdir().unwrap();
        let source = format!(
            "import * as server from '@curlew/server';
            import {{ publishTo, publishTo as renamed, room, t, table }} from '@curlew/server';
            export const board = room({{ key: null }});
            export const jobs = table({{ id: t.int(), phone: t.string() }},
                {{ primaryKey: 'id', publish: (row) => {target} }});"
        );
        std::fs::write(directory.path().join("app.ts"), source).unwrap();
        for (output, row_type, view_type) in [
            ("api.ts", "RowChange<JobsRow,", "RowChange<Record<string, unknown>,"),
            ("api.py", r#""row": JobsRow | None"#, r#""row": _b.dict[_b.str, _b.object] | None"#),
        ] {
            run_successful(
                Command::new(BINARY).current_dir(&directory).args(["codegen", "--output", output]),
            );
            let code = std::fs::read_to_string(directory.path().join(output)).unwrap();
            assert!(code.contains(if has_row_type { row_type } else { view_type }), "{target}: {code}");
        }
    }
}

#[test]
fn check_accepts_crlf_line_endings() {
    let directory = tempfile::tempdir().unwrap();
    let output_path = directory.path().join("api.ts");
    let mut command = Command::new(BINARY);
    run_successful(command.args(["codegen", FIXTURE_DIRECTORY, "--output"]).arg(&output_path));
    let code = std::fs::read_to_string(&output_path).unwrap().replace('\n', "\r\n");
    std::fs::write(&output_path, &code).unwrap();
    run_successful(command.arg("--check"));
    std::fs::write(&output_path, code + "export {};\r\n").unwrap();
    assert_contains(run_failing(&mut command), "is out of date");
}
