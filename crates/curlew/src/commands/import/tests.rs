//! Files as people save them give the clean file's rows, or an error that names the line and the cause.

use curlew_protocol::admin::ImportArguments;
use curlew_types::msgpack::Reader;
use curlew_types::{Catalog, Payload, TableSchema, plan_deploy};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::json;

use super::inputs::InputFile;
use super::*;

const CLEAN_CSV: &str =
    "id,driverName,rate,isActive,tags\n1,Zoë,1.5,true,\"[\"\"a\"\"]\"\n2,\"Lee, \"\"B\"\"\",2,false,\n";
const CLEAN_ROWS: &str = r#"{"id":1,"driverName":"Zoë","rate":1.5,"isActive":true,"tags":["a"]}
{"id":2,"driverName":"Lee, \"B\"","rate":2,"isActive":false,"tags":null}
"#;

fn create_schema() -> TableSchema {
    let fields = json!([
        { "name": "id", "type": "int" }, { "name": "driverName", "type": "string" },
        { "name": "rate", "type": "float" }, { "name": "isActive", "type": "bool" },
        { "name": "tags", "type": { "nullable": { "array": "string" } } },
    ]);
    create_table(fields)
}

fn create_table(fields: serde_json::Value) -> TableSchema {
    let manifest =
        json!({ "tables": [{ "name": "drivers", "fields": fields, "primaryKey": { "field": "id" } }] });
    let plan = plan_deploy(&Catalog::default(), serde_json::from_value(manifest).unwrap(), &[]).unwrap();
    plan.catalog.get_table("drivers").unwrap().clone()
}

/// Returns the rows that would be imported, or the error.
async fn read_rows(
    file: impl Into<Vec<u8>>,
    format: Format,
    has_decimal_comma: bool,
) -> Result<Vec<String>, String> {
    let options = ReadOptions {
        decimal_comma: has_decimal_comma,
        ignore_column: vec!["Remarks".into()],
        ..ReadOptions::default()
    };
    read_table(create_schema(), file.into(), format, options).await
}

async fn read_table(
    schema: TableSchema,
    file: Vec<u8>,
    format: Format,
    options: ReadOptions,
) -> Result<Vec<String>, String> {
    let input =
        InputFile { path: "drivers".into(), format, schema, has_stored_rows: false, initial_serial: 0 };
    let inputs = Arc::new(Inputs { files: vec![input], replace: false });
    let check_file = async {
        let source =
            RowSource::open(std::io::Cursor::new(file), format, &inputs.files[0].schema, options, false)?;
        let mut checker = Checker::create(Arc::clone(&inputs), None)?;
        checker.check_file(0, source).await?;
        checker.finish().await
    };
    let mut rows = Vec::new();
    for batch in check_file.await.map_err(|error| format!("{error:#}"))?.spool.read_batches().unwrap() {
        let arguments: ImportArguments = batch.unwrap().arguments.to_value().unwrap();
        let mut reader = Reader::new(&arguments.tables[0].1);
        while !reader.is_empty() {
            rows.push(Payload::copy_from_slice(reader.skip_value().unwrap()).to_json().unwrap());
        }
    }
    Ok(rows)
}

#[tokio::test]
async fn variants_give_the_clean_files_rows() {
    let expected = read_rows(CLEAN_ROWS, Format::Jsonl, false).await;
    assert_eq!(expected.as_ref().map(Vec::len), Ok(2));
    let replace_delimiter =
        |delimiter: &str| CLEAN_CSV.replace(',', delimiter).replace(&format!("Lee{delimiter}"), "Lee,");
    let utf16: Vec<u8> = format!("\u{feff}{CLEAN_CSV}").encode_utf16().flat_map(u16::to_le_bytes).collect();
    assert_eq!(read_rows(utf16, Format::Csv, false).await, expected);
    assert_eq!(read_rows(replace_delimiter(";").replace("1.5", "1,5"), Format::Csv, true).await, expected);
    for text in [
        CLEAN_CSV.trim_end().to_owned(),
        format!("\u{feff}{CLEAN_CSV}"),
        CLEAN_CSV.replace('\n', "\r\n"),
        CLEAN_CSV.replace('\n', "\r"),
        CLEAN_CSV.replace('\n', "\n\n,,,,\n  \n"),
        CLEAN_CSV.replace('\n', ",,\n"),
        CLEAN_CSV.replace("id,driverName,rate,isActive", " ID , Driver Name,RATE,is_active"),
        CLEAN_CSV.replace("true", " TRUE").replace("\n1,", "\n1.0,"),
        format!("Drivers by id\n,2030,,,\n\n{CLEAN_CSV}"),
        format!("sep=;\n{}", replace_delimiter(";")),
        replace_delimiter("\t"),
        CLEAN_CSV.replace('\n', ",Remarks\n"),
        replace_delimiter(", "),
        replace_delimiter(", ").replace("true, ", "true,").replace("2, \"", "2,\""),
        replace_delimiter(", ").replace("driverName", "\"driverName\"").replace(", 1.5", ",1.5"),
    ] {
        assert_eq!(read_rows(&*text, Format::Csv, false).await, expected, "{text}");
    }
    let text = format!("\u{feff}\n{}", CLEAN_ROWS.replace('\n', "\r\n \r\n"));
    assert_eq!(read_rows(text, Format::Jsonl, false).await, expected);
}

#[tokio::test]
async fn the_headers_padding_holds_for_every_row() {
    for (text, expected_names) in [
        ("id, driverName, rate, isActive\n1, Ann, 1, 1\n2, Bob,1,1\n3,\" Cy\", 1, 1", ["Ann", "Bob", " Cy"]),
        ("id,driverName,rate,isActive\n1, Ann,1,1\n2,Bob,1,1\n3,\" Cy\",1,1", [" Ann", "Bob", " Cy"]),
    ] {
        let rows = read_rows(text, Format::Csv, false).await.unwrap();
        let parse_name =
            |row: &String| serde_json::from_str::<serde_json::Value>(row).unwrap()["driverName"].take();
        assert_eq!(rows.iter().map(parse_name).collect::<Vec<_>>(), expected_names);
    }
}

#[tokio::test]
async fn an_ambiguous_file_is_refused_with_its_line_and_cause() {
    let append_row = |row: &str| format!("{CLEAN_CSV}\n3,\"two\nlines\",1,1,\n{row}\n").replace('\n', "\r\n");
    for (text, expected) in [
        (
            append_row("4,a,\"1,5\",1,"),
            "line 7: rate: expected a number without thousands separators or units, got \"1,5\"; pass --decimal-comma",
        ),
        (append_row("4.000,a,1,1,"), "line 7: id: expected a 64-bit integer"),
        (append_row("9007199254740992,a,1,1,"), "line 7: drivers.id"),
        (append_row("4,a,NaN,1,"), "line 7: rate"),
        (append_row("4,a,b,1,1,x"), "line 7: rate"),
        (append_row("4,a,1,1,[],x"), "line 7: it has 6 cells, and the header has 5"),
        (append_row("Total,3"), "line 7: it has 2 cells"),
        (append_row("4,a,1,1,\"[]"), "line 7: a quote is never closed"),
        (append_row("2,a,1,1,"), "line 7: line 3 has the same primary key"),
        (append_row(CLEAN_CSV), "line 7: it repeats the header of line 1"),
        (format!("0,a,1,1,[]\n{CLEAN_CSV}"), "line 1: it may be a row or another header"),
        (CLEAN_CSV.replace("tags", "labels"), "line 1: the heading \"labels\" is no field of drivers"),
        (CLEAN_CSV.replace("tags", "Rate"), "line 1: two columns have the heading \"Rate\""),
        (CLEAN_CSV.replace("tags", ""), "line 2: column 5 has the value"),
        (append_row("4, a, 1, 1,"), "line 7: driverName: the space after the delimiter may be padding"),
        (
            "id, driverName,rate,isActive\n1, a,1,1".into(),
            "line 2: driverName: the space after the delimiter",
        ),
        ("id,rate\n1,1".into(), "line 1: the header lacks the required fields driverName, isActive"),
        ("1,a,1,1,".into(), "line 1: the file has no header row"),
    ] {
        let error = read_rows(&*text, Format::Csv, false).await.unwrap_err();
        assert!(error.starts_with(expected), "expected {expected:?}, got {error:?}");
    }
    let latin1: Vec<u8> = CLEAN_CSV.chars().map(|character| character as u8).collect();
    assert_eq!(
        read_rows(latin1, Format::Csv, false).await.unwrap_err(),
        "line 2: the text is not UTF-8; save the file as UTF-8"
    );
}

#[tokio::test]
async fn a_quote_that_may_be_text_is_refused() {
    let create_file = |names: [&str; 3]| {
        let rows = names.iter().enumerate().map(|(id, name)| format!("{id}\t{name}\t1\t1\n"));
        format!("id\tdriverName\trate\tisActive\n{}", rows.collect::<String>())
    };
    let stray_quote = "a cell starts with a double quote, but text follows the closing quote";
    for (names, expected) in [
        (["Ann", "\"Red\" Bob", "Cy"], format!("line 3: {stray_quote} in line 3")),
        (["\"Ann", "Bob", "6\" Cy"], format!("line 2: {stray_quote} in line 4")),
        (["\"Ann", "Bob", "Cy 6\""], "line 2: a quoted cell has several lines, and each of them".into()),
    ] {
        let error = read_rows(create_file(names), Format::Csv, false).await.unwrap_err();
        assert!(error.starts_with(&expected), "expected {expected:?}, got {error:?}");
    }
    let text = format!("\"Red\" team\n{}", create_file(["Ann 6\"", "\"\"\"Red\"\" Bob\"", "\"C\n\ty\""]));
    let rows = read_rows(text, Format::Csv, false).await.unwrap();
    let parse_name =
        |row: &String| serde_json::from_str::<serde_json::Value>(row).unwrap()["driverName"].take();
    assert_eq!(rows.iter().map(parse_name).collect::<Vec<_>>(), ["Ann 6\"", "\"Red\" Bob", "C\n\ty"]);
}

#[tokio::test]
async fn empty_cells_and_blank_lines_do_not_hide_rows_in_a_quoted_cell() {
    for (header_end, row_end) in [("", "\t"), ("\t", ""), ("\t", "\t \t"), ("", "\n "), ("", "\n\t")] {
        let text = format!(
            "id\tdriverName\trate\tisActive{header_end}\n1\t\"Ann\t1\t1{row_end}\n2\tBob 6\"\t1\t1{row_end}\n"
        );
        let error = read_rows(text, Format::Csv, false).await.unwrap_err();
        assert!(error.starts_with("line 2: a quoted cell has several lines"), "{error}");
    }
}

#[tokio::test]
async fn a_multiline_cell_before_empty_columns_is_imported() {
    let text = "id\tvalue\t\t\t\n1\t\"Ann\nLee\"\t\t\t\n";
    assert!(read_values(json!("string"), text, &[]).await.contains("--escapes quotes"));
    assert_eq!(read_values(json!("string"), text, &["--escapes=quotes"]).await, r#"["Ann\nLee"]"#);
}

/// Reads `text` into a table of `id` and `value`, and returns the values as a JSON array, or the error.
async fn read_values(value_type: serde_json::Value, text: &str, flags: &[&str]) -> String {
    use clap::{Args, FromArgMatches};
    let matches =
        ReadOptions::augment_args(clap::Command::new("import").no_binary_name(true)).get_matches_from(flags);
    let schema =
        create_table(json!([{ "name": "id", "type": "serial" }, { "name": "value", "type": value_type }]));
    let rows =
        read_table(schema, text.into(), Format::Csv, ReadOptions::from_arg_matches(&matches).unwrap()).await;
    let parse_value = |row: &String| serde_json::from_str::<serde_json::Value>(row).unwrap()["value"].take();
    rows.map_or_else(
        |error| error,
        |rows| serde_json::Value::from_iter(rows.iter().map(parse_value)).to_string(),
    )
}

/// Each case is the type of `value`, the file, the flags, and the values or the start of the error.
async fn check_cases(cases: &[(&serde_json::Value, &str, &[&str], &str)]) {
    for &(value_type, text, flags, expected) in cases {
        let actual = read_values(value_type.clone(), text, flags).await;
        assert!(actual.starts_with(expected), "{text:?} with {flags:?}: expected {expected}, got {actual}");
    }
}

#[tokio::test]
async fn null_the_empty_string_and_the_default_are_told_apart_or_refused() {
    let [string, nullable, number] =
        [json!("string"), json!({ "nullable": "string" }), json!({ "nullable": "float" })];
    let [defaulted, both] =
        [&string, &nullable].map(|inner| json!({ "default": { "type": inner, "value": "kg" } }));
    let empty_cells = "id,value\n1,\n2,\"\"";
    check_cases(&[
        (&string, empty_cells, &[], r#"["",""]"#),
        (&nullable, empty_cells, &[], r#"[null,""]"#),
        (&nullable, "id,value\n1,", &[], "line 2: an empty cell may be the empty string or a missing value"),
        (&defaulted, "id,value\n1,", &[], "line 2: an empty cell may be the empty string or a missing value"),
        (&defaulted, "id,value\n1,", &["--escapes=quotes"], r#"["kg"]"#),
        (&defaulted, "id,value\n1,", &["--escapes=backslashes"], r#"[""]"#),
        (&nullable, empty_cells, &["--null=NA"], r#"["",""]"#),
        (&defaulted, empty_cells, &[], r#"["kg",""]"#),
        (&both, empty_cells, &[], "line 2: value: an empty cell may be null or the field's default"),
        (&both, empty_cells, &["--null="], r#"[null,""]"#),
        (&both, empty_cells, &["--default="], r#"["kg",""]"#),
        (&nullable, "value\n\"\"\n\n \n", &["--null="], r#"["",null," "]"#),
        (&string, "value\nNA\nNULL", &[], r#"["NA","NULL"]"#),
        (
            &string,
            "value\nNA",
            &["--null=NA"],
            "line 2: value: NA stands for null, but the field is not nullable",
        ),
        (
            &nullable,
            "value\n\"NULL\"\nNULL",
            &[],
            "line 3: value: NULL may be null or text; pass --null 'NULL'",
        ),
        (&nullable, "value\n\"NULL\"\nNULL\nNA", &["--null=NULL"], r#"["NULL",null,"NA"]"#),
        (&nullable, "\"value\"\nNA\n\"NA\"", &[], r#"[null,"NA"]"#),
        (&nullable, "\"value\"\nNA\nZA", &[], "line 2: NA may be null or text"),
        (&number, "value\nNA\nNULL\n\\N\n<NA>", &[], "[null,null,null,null]"),
        (&number, "value\nNaN", &[], "line 2: value: expected a number"),
        (&number, "value\nNaN", &["--null=NaN"], "[null]"),
    ])
    .await;
}

#[tokio::test]
async fn a_null_marker_makes_other_cells_of_its_file_ambiguous() {
    let rows: String = (3..50_000).map(|id| format!("{id},Ann,1,1,[]\n")).collect();
    for (name, expected) in
        [("", "line 2: an empty cell may be the empty string"), ("a\\\\b", "line 2: a backslash")]
    {
        let text = format!("id,driverName,rate,isActive,tags\n1,{name},1,1,[]\n{rows}");
        let fields = json!([{ "name": "id", "type": "int" }, { "name": "driverName", "type": { "nullable": "string" } },
            { "name": "rate", "type": "int" }, { "name": "isActive", "type": "bool" }, { "name": "tags", "type": "json" }]);
        let read_text = |text: String| {
            read_table(create_table(fields.clone()), text.into(), Format::Csv, ReadOptions::default())
        };
        // The last row rules out a text export, which alone makes the cell ambiguous.
        read_text(text.clone() + "2,C:\\Users,1,1,[]").await.unwrap();
        assert!(read_text(text.clone()).await.unwrap_err().contains("--escapes"));
        let error = read_text(text + "2,Bob,1,1,\\N").await.unwrap_err();
        assert!(error.starts_with(expected) && error.contains("line 50000 writes null as \\N"), "{error}");
    }
}

#[tokio::test]
async fn row_names_numbers_bytes_and_escapes_are_exact_or_refused() {
    let [string, int, bytes] = ["string", "int", "bytes"].map(|name| json!(name));
    let [list, grid] = [json!({ "array": "string" }), json!({ "array": { "array": "int" } })];
    check_cases(&[
        (&int, ",id,value\n0,1,7", &[], "[7]"),
        (&int, ",id,value\nMazda,1,7", &[], "line 2: column 1 has the value \"Mazda\", but no heading"),
        (&int, ",value\n1,7", &[], "line 2: column 1 has the value \"1\", but no heading"),
        (&int, ",value\n1,7", &["--ignore-column="], "[7]"),
        (&string, "\"id\"\n\"Mazda\",1", &["--row-names=value"], r#"["Mazda"]"#),
        (&int, "value\n1e+05\n-1.2e+07", &[], "[100000,-12000000]"),
        (&int, "value\n1.23457E+11", &[], "line 2: value: expected a 64-bit integer"),
        (&int, "value\n1.23456789012346e+15", &[], "line 2: value: expected a 64-bit integer"),
        (&int, "value\n1e-05", &[], "line 2: value: expected a 64-bit integer"),
        (&bytes, "value\nAP8=\n\\x00ff\n0x00FF\nb'\\x00\\xff'", &[], r#"["AP8=","AP8=","AP8=","AP8="]"#),
        (&bytes, "value\n0x27", &[], "line 2: value: \"0x27\" may be base64"),
        (&grid, "value\n\"{{1,2},{3,4}}\"", &[], "[[[1,2],[3,4]]]"),
        (&list, "value\n{{a}}", &[], "line 2: value: expected"),
        (&list, "value\n{'a'}", &[], "line 2: value: \"{'a'}\" may be a Python set"),
        (&list, "value\n\"{'a,b'}\"", &[], "line 2: value: \"{'a,b'}\" may be a Python set"),
        (&list, "value\n{o'clock}\n{'tis}\n\"{'a','b'}\"", &[], r#"[["o'clock"],["'tis"],["'a'","'b'"]]"#),
        (&list, "value\n{'a': 1}", &[], "line 2: value: expected"),
        (&string, "id\tvalue\n1\tC:\\new", &[], "line 2: value: a backslash may be an escape or text"),
        (&string, "id\tvalue\n1\tC:\\new", &["--escapes=quotes"], r#"["C:\\new"]"#),
        (&string, "id\tvalue\n1\ta\r\n", &["--escapes=backslashes"], r#"["a\r"]"#),
        (&string, "id\tvalue\r\n1\ta\r\n2\tb", &["--escapes=backslashes"], r#"["a","b"]"#),
        (&string, "id\tvalue\n1\ta\\", &["--escapes=backslashes"], "line 2: the file ends in"),
    ])
    .await;
}

#[tokio::test]
async fn a_float_cell_is_refused_if_parsing_loses_its_value() {
    let read_rate = async |rate| read_rows(CLEAN_CSV.replace("1.5", rate), Format::Csv, false).await;
    for rate in ["9007199254740993", "-09007199254740993.0", "1e-400", "0.01E-400"] {
        let error = read_rate(rate).await.unwrap_err();
        assert!(error.starts_with("line 2: rate: a float cannot hold"), "{rate}: {error}");
    }
    for rate in ["9007199254740994", "1e21", "1.0E21", "-0.0", "0e5", "5e-324", "0.10000000000000001"] {
        read_rate(rate).await.unwrap();
    }
}

#[tokio::test]
async fn invalid_utf16_is_refused_with_its_line() {
    let encode_file = |name: &[u16]| -> Vec<u8> {
        let (start, end) = CLEAN_CSV.split_once("Zoë").unwrap();
        let units = [0xfeff].into_iter().chain(start.encode_utf16()).chain(name.iter().copied());
        units.chain(end.encode_utf16()).flat_map(u16::to_be_bytes).collect()
    };
    // The name spans several of the reader's buffers.
    let name = "é🚲".repeat(50_000);
    let rows = read_rows(encode_file(&name.encode_utf16().collect::<Vec<_>>()), Format::Csv, false).await;
    assert!(rows.unwrap()[0].contains(&name));
    let truncated_file = [encode_file(&[0x41]), vec![0]].concat();
    for (file, line) in [(encode_file(&[0xd83d]), 2), (encode_file(&[0xde00, 0x41]), 2), (truncated_file, 4)]
    {
        let error = read_rows(file, Format::Csv, false).await.unwrap_err();
        assert!(error.starts_with(&format!("line {line}: the text has an incomplete UTF-16")), "{error}");
    }
}

#[tokio::test]
async fn mutated_files_give_valid_rows_or_name_a_line() {
    let mut random = StdRng::seed_from_u64(1);
    for (text, format) in [(CLEAN_CSV, Format::Csv), (CLEAN_ROWS, Format::Jsonl)].repeat(500) {
        let mut bytes = text.as_bytes().to_vec();
        for _ in 0..random.random_range(1..4) {
            let (offset, alphabet) = (random.random_range(0..bytes.len()), b"\",;\r\n 1.{\xc3\xab");
            bytes[offset] = alphabet[random.random_range(0..alphabet.len())];
        }
        match read_rows(bytes, format, false).await {
            Ok(rows) => assert_eq!(read_rows(rows.join("\n"), Format::Jsonl, false).await, Ok(rows)),
            Err(error) => assert!(error.starts_with("line "), "{error}"),
        }
    }
}

#[tokio::test]
async fn an_empty_cell_that_is_null_gives_no_other_value() {
    let [string, nullable] = [json!("string"), json!({ "nullable": "int" })];
    let [unit, count, both] = [(&string, json!("kg")), (&json!("int"), json!(3)), (&nullable, json!(3))]
        .map(|(inner, value)| json!({ "default": { "type": inner, "value": value } }));
    let (text, error) = ("id,value\n1,", "line 2: value: an empty cell stands for null");
    for (value_type, expected) in [(&string, r#"[""]"#), (&unit, r#"["kg"]"#), (&count, "[3]")] {
        check_cases(&[
            (value_type, text, &["--null="], error),
            (value_type, text, &["--null=", "--default="], expected),
        ])
        .await;
    }
    check_cases(&[
        (&both, text, &["--null=", "--default="], "[null]"),
        (&unit, "id,value\n1,\"\"", &["--null="], r#"[""]"#),
    ])
    .await;
}

#[tokio::test]
async fn enum_values_that_look_like_null_are_exact_or_refused() {
    let region = json!({ "nullable": { "enum": ["NA", "ZA"] } });
    let grade = json!({ "nullable": { "enum": ["", " ", "a"] } });
    check_cases(&[
        (&region, "\"value\"\nNA\nZA", &[], "line 2: NA may be null or text"),
        (&region, "\"value\"\nNA\n\"NA\"", &[], r#"[null,"NA"]"#),
        (&grade, "id,value\n1,\"\"\n2, \n3,", &["--null="], r#"[""," ",null]"#),
    ])
    .await;
}

#[tokio::test]
async fn a_row_with_an_extra_empty_cell_is_refused() {
    let string = json!("string");
    let long_file = format!("value,\n{}b,", "a\n".repeat(50_000));
    check_cases(&[
        (&string, "id,value\n1,a\n2,b,", &[], "line 3: it has 3 cells, and the header has 2"),
        (&string, "id|value\n1|a|", &["--null="], "line 2: it has 3 cells, and the header has 2"),
        (&string, "id,value,\n1,a\n2,b,", &[], "line 3: it has 3 cells, and line 2 has 2"),
        (&string, &long_file, &[], "line 50002: it has 2 cells, and line "),
        (&string, "id,value\n1,a,\n2,b,", &["--trailing-delimiter"], r#"["a","b"]"#),
        (&string, "1|a|\n2|b|", &["--trailing-delimiter", "--columns=id,value"], r#"["a","b"]"#),
        (&string, "id,value\n1,a,\n2,b,,", &["--trailing-delimiter"], "line 3: it has 4 cells"),
    ])
    .await;
}

#[tokio::test]
async fn a_header_is_never_imported_as_a_row() {
    let (string, error) = (json!("string"), "line 3: it repeats the header of line 1");
    check_cases(&[
        (&string, "\u{feff}value\na\n\u{feff}value\nb", &[], error),
        (&string, "id,value\n1,a\n\u{feff}\"id\",\"value\"", &[], error),
        (&string, "id,value\n1,a\n\"Value\",ID", &[], error),
        (&string, "value\na", &["--columns=value"], "line 1: it is a header"),
        (&string, "a\n\u{feff}b", &["--columns=value"], "line 2: it starts with a byte-order mark"),
        (&string, "value\n\"value\"", &[], r#"["value"]"#),
    ])
    .await;
}

#[tokio::test]
async fn a_second_header_with_other_columns_is_refused() {
    let text_type = json!({ "nullable": "string" });
    let schema = create_table(json!([
        { "name": "id", "type": "string" },
        { "name": "depot", "type": text_type }, { "name": "route", "type": text_type },
    ]));
    for (file, is_refused) in [
        ("id,depot,Remarks\na,b,c\nRemarks,id,depot\nd,e,f", true),
        ("id,depot\na,b\nID,Route\nc,d", true),
        ("id,depot\na,b\nroute,route\ndepot,c", false),
    ] {
        let options = ReadOptions { ignore_column: vec!["Remarks".into()], ..ReadOptions::default() };
        let error = read_table(schema.clone(), file.into(), Format::Csv, options).await.err();
        assert_eq!(error.is_some(), is_refused, "{file:?}: {error:?}");
        assert!(error.is_none_or(|error| error.contains("line 3: it repeats the header of line 1")));
    }
}

#[tokio::test]
async fn a_trailing_delimiter_is_never_part_of_the_only_cell() {
    let (string, flag) = (json!("string"), "--trailing-delimiter");
    check_cases(&[
        (&string, "value\na|\nb|", &[flag], "line 2: it does not end with ','"),
        (&string, "a;\nb;", &[flag, "--columns=value"], "line 1: it does not end with ','"),
        (&string, "value\na|\nb|", &[flag, "--delimiter=|"], r#"["a","b"]"#),
        (&string, "value\na,\nb,", &[flag], r#"["a","b"]"#),
    ])
    .await;
}

#[tokio::test]
async fn a_flag_settles_hexadecimal_text_and_a_tie_between_delimiters() {
    let [string, bytes] = ["string", "bytes"].map(|name| json!(name));
    let flags = ["--columns=id,value", "--escapes=backslashes", "--delimiter=tab"];
    assert!(read_values(string.clone(), "1\ta,b", &flags[..2]).await.ends_with("pass --delimiter"));
    check_cases(&[
        (&string, "1\ta,b", &flags, r#"["a,b"]"#),
        (&bytes, "value\n00FF", &[], "line 2: value: \"00FF\" may be hexadecimal"),
        (&bytes, "value\n00FF", &["--bytes=hex"], r#"["AP8="]"#),
        (&bytes, "value\n00FF", &["--bytes=base64"], r#"["00FF"]"#),
    ])
    .await;
}

#[tokio::test]
async fn a_line_above_the_header_is_skipped_only_if_it_cannot_be_data() {
    let [string, int] = ["string", "int"].map(|name| json!(name));
    let error = "line 1: it may be a row or another header";
    check_cases(&[
        (&string, "value\na\nid,value\n2,b", &[], error),
        (&int, "value\n1\nid,value\n2,3", &[], error),
        (&string, "1,a\nid,value\n2,b", &[], error),
        (&string, "1;a\nid,value\n2,b", &[], error),
        (&string, ",a\nid,value\n2,b", &[], error),
        (&int, ",1\nid,value\n2,3", &[], error),
        (&string, "a\nvalue\nz", &[], error),
        (&string, "Sales 2030,\nid,value\n2,b", &[], r#"["b"]"#),
        (&int, "Sales 2030\nvalue\n3", &[], "[3]"),
        (&string, "Sales, by id\nid,value\n\nvalue\nz", &["--header-line=4"], r#"["z"]"#),
        (&string, &format!("{}value\nz", "a\n".repeat(40)), &["--header-line=41"], r#"["z"]"#),
        (&string, "a\nb\nvalue\nz", &["--header-line=2"], "line 2: the file has no header row"),
    ])
    .await;
    let text = format!("id,driverName,rate,isActive\n7,Ann,1,1\n{CLEAN_CSV}");
    assert!(read_rows(text, Format::Csv, false).await.unwrap_err().contains("--header-line 3"));
}

#[tokio::test]
async fn an_ignored_column_may_be_spelled_like_any_heading() {
    let text_type = json!({ "nullable": "string" });
    check_cases(&[
        (&text_type, "id,Va_lue\n1,a", &["--ignore-column=value"], "[null]"),
        (&text_type, "value,Fax No\na,1", &["--ignore-column=faxNo"], r#"["a"]"#),
        (&text_type, "id,value\n7,a", &["--ignore-column=_id"], r#"line 1: --ignore-column "_id" may mean"#),
        (&text_type, "_id,id,value\nx,7,a", &["--ignore-column=_id"], r#"["a"]"#),
        (&text_type, "Value,value\na,b", &["--ignore-column=Value"], r#"["b"]"#),
    ])
    .await;
    let read_ignoring = async |name: &str, text: &str, format| {
        let schema = create_table(json!([{ "name": "id", "type": "int" },
            { "name": "vanId", "type": text_type }, { "name": "van_id", "type": text_type }]));
        let options = ReadOptions { ignore_column: vec![name.into()], ..ReadOptions::default() };
        read_table(schema, text.into(), format, options).await
    };
    let rows = read_ignoring("van_id", "id,vanId\n1,a", Format::Csv).await.unwrap();
    assert_eq!(rows, [r#"{"id":1,"vanId":"a","van_id":null}"#]);
    let error = read_ignoring("Van ID", r#"{"id":1,"vanId":"a"}"#, Format::Jsonl).await.unwrap_err();
    assert!(error.starts_with(r#"line 1: --ignore-column "Van ID" may mean the field "vanId""#), "{error}");
    let text = r#"{"id":1,"vanId":"a","van_id":"b"}"#;
    assert_eq!(read_ignoring("van_id", text, Format::Jsonl).await, Ok(rows));
}
