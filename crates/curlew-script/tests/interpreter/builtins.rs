//! Time, time zones, randomness and locales.

use std::process::Command;

use crate::{check_cases, deploy_cases, format_result};

#[test]
fn date_sees_cluster_time_and_utc() {
    check_cases("class Deadline extends Date {}", &[
        ("[ctx.now, Date.now(), +new Date(), +new Deadline()].every((time) => time === 1700000000000)", "true"),
        ("[new Date() instanceof Date, new Deadline() instanceof Deadline, new Date().constructor === Date]", "[true,true,true]"),
        ("Date()", r#""Tue Nov 14 2023 22:13:20 GMT+0000 (Coordinated Universal Time)""#),
        ("[new Date().toDateString(), `${new Date(NaN)}`]", r#"["Tue Nov 14 2023","Invalid Date"]"#),
        ("{ const date = new Date(); return [date.getHours(), date.getDate(), date.getDay(), date.getTimezoneOffset()] }", "[22,14,2,0]"),
        ("new Date(new Date(2024, 0, 2, 3).setMinutes(4)).toJSON()", r#""2024-01-02T03:04:00.000Z""#),
        (
            "['1970-01-02', '1970-01-02T00:00', '1970-01-02 00:00', 'Jan 2 1970', '1/2/1970', '1970-01-02T01:00+01:00',
              'Jan 1 1970 19:00 EST', 'Fri, 02 Jan 1970 02:00:00 GMT+0200 (x)', new String('Jan 2 1970'), new Date(864e5)]
              .map((text) => new Date(text) / 864e5)",
            "[1,1,1,1,1,1,1,1,1,1]",
        ),
        ("[Date.parse(new Date().toString()), Number.isNaN(Date.parse('never'))]", "[1700000000000,true]"),
    ]);
}

#[test]
fn date_ignores_the_time_zone_of_the_machine() {
    let output = Command::new(std::env::current_exe().unwrap())
        .args(["--exact", "builtins::date_sees_cluster_time_and_utc"])
        .env("TZ", "NPT-5:45")
        .output()
        .unwrap();
    let stdout = String::from_utf8_lossy(&output.stdout);
    assert!(stdout.contains("1 passed"), "{stdout}");
}

#[test]
fn converts_to_local_time() {
    check_cases(
        "",
        &[
            (
                "ctx.toLocalTime(ctx.now + 7, 'Asia/Kathmandu')",
                r#"{"year":2023,"month":11,"day":15,"hour":3,"minute":58,"second":20,"millisecond":7,"weekday":3,"offsetMinutes":345}"#,
            ),
            (
                "[-1, 0].map((ms) => ctx.toLocalTime(Date.UTC(2024, 2, 31, 1) + ms, 'Europe/Paris').hour)",
                "[1,3]",
            ),
            ("ctx.toLocalTime(0, 'Mars/Olympus')", "!invalid_value: Mars/Olympus is not an IANA time zone"),
            (
                "ctx.toLocalTime(Date.UTC(10000, 0) - 1, 'Australia/Sydney')",
                r#"{"year":10000,"month":1,"day":1,"hour":10,"minute":59,"second":59,"millisecond":999,"weekday":6,"offsetMinutes":660}"#,
            ),
            ("ctx.toLocalTime(Date.UTC(-9999, 0), 'UTC').year", "-9999"),
            ("ctx.toLocalTime(Date.UTC(10000, 0), 'UTC')", "!invalid_value: timeMs"),
            ("ctx.toLocalTime(1e300, 'UTC')", "!invalid_value: timeMs"),
            ("ctx.toLocalTime(new Date(), 'UTC')", "!invalid_value: timeMs"),
        ],
    );
}

#[test]
fn locale_functions_throw() {
    check_cases(
        "",
        &[
            (
                "new Date().toLocaleString('en', { timeZone: 'Asia/Tokyo' })",
                "!procedure_failed: TypeError: toLocaleString is not supported",
            ),
            ("(1000).toLocaleString()", "!procedure_failed: TypeError: toLocaleString"),
            ("'a'.localeCompare('B')", "!procedure_failed: TypeError: localeCompare"),
            ("'i'.toLocaleUpperCase('tr')", "!procedure_failed: TypeError: toLocaleUpperCase with a locale"),
            ("'i'.toLocaleUpperCase()", r#""I""#),
        ],
    );
}

#[test]
fn guarded_builtins_behave_like_the_originals() {
    check_cases(
        "",
        &[
            (
                "[[1, [2, , [3]]].flat(), [1, [2, [3]]].flat(Infinity), [[1]].flat(0)]",
                "[[1,2,[3]],[1,2,3],[[1]]]",
            ),
            (
                "[1, 2].flatMap(function (item, index) { return [item * this.factor, [index]] }, { factor: 2 })",
                "[2,[0],4,[1]]",
            ),
            (
                "[[3, 1, 2].sort().join(), [].slice.call('ab'), [].slice.name, [].slice.length]",
                r#"["1,2,3",["a","b"],"slice",2]"#,
            ),
            (
                "['a-b'.split('-'), 'aa'.replace(/a/g, () => 'b'), [].concat({ length: 1e15 }).length]",
                r#"[["a","b"],"bb",1]"#,
            ),
            ("{ const keys = []; for (const key in []) keys.push(key); return keys }", "[]"),
        ],
    );
}

#[test]
fn randomness_follows_the_seed() {
    let cases = [(
        "{ const [id, number] = [crypto.randomUUID(), Math.random()];
           const isUuid = /^[0-9a-f]{8}-[0-9a-f]{4}-4[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}$/.test(id);
           return [isUuid && id !== crypto.randomUUID() && number >= 0 && number < 1, id, number] }",
        "",
    )];
    let draw_twice = || {
        let mut fixture = deploy_cases("", &cases);
        [(); 2].map(|()| format_result(fixture.call("case0", "{}")))
    };
    let results = draw_twice();
    assert!(results.iter().all(|result| result.starts_with("[true,")), "{results:?}");
    assert_ne!(results[0], results[1]);
    assert_eq!(results, draw_twice());
}
