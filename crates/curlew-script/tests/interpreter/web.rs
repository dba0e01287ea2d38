//! The globals of the web platform. `differential` also compares them with Node's.

use crate::fixture::Fixture;
use crate::{check_cases, deploy_cases, format_result};

#[test]
fn a_url_and_its_search_params_follow_each_other() {
    check_cases(
        "const base = new URL('https://example.com/a?b=1');",
        &[
            (
                "[URL.canParse('a b'), URL.parse('a b'), URL.parse('../c', base).href]",
                r#"[false,null,"https://example.com/c"]"#,
            ),
            ("new URL('/a')", "!procedure_failed: TypeError: Invalid URL"),
            (
                "{ base.searchParams.append('c', 'é &'); base.port = '8443'; base.protocol = 'wss'; return JSON.stringify(base) }",
                r#""\"wss://example.com:8443/a?b=1&c=%C3%A9+%26\"""#,
            ),
            (
                "{ const { searchParams } = base; base.search = '??x=1'; return [...searchParams] }",
                r#"[["?x","1"]]"#,
            ),
            (
                "{ base.searchParams.delete('b'); base.port = 'x'; return base.href }",
                r#""https://example.com/a""#,
            ),
            // The earlier calls have changed nothing.
            ("base.href", r#""https://example.com/a?b=1""#),
            ("{ try { new URL('a:' + 'b'.repeat(4 << 20)) } catch {} }", "!limit_exceeded: a URL"),
        ],
    );
}

#[test]
fn text_is_decoded_across_chunks() {
    check_cases(
        "const bytes = new TextEncoder().encode('\\uFEFFa😀');",
        &[
            (
                "[new TextDecoder().decode(bytes), new TextDecoder('utf8', { ignoreBOM: true }).decode(bytes).length]",
                r#"["a😀",4]"#,
            ),
            (
                "{ const decoder = new TextDecoder('utf-8', { fatal: true });
               return [...bytes].map((byte) => decoder.decode(Uint8Array.of(byte), { stream: true })) }",
                r#"["","","","a","","","","😀"]"#,
            ),
            (
                "{ const text = '€'.repeat(1 << 20); return new TextDecoder().decode(new TextEncoder().encode(text)) === text }",
                "true",
            ),
            (
                "new TextDecoder('utf-8', { fatal: true }).decode(bytes.subarray(0, 6))",
                "!procedure_failed: TypeError",
            ),
            (
                "[new TextDecoder('latin1').decode(Uint8Array.of(0x80)), new TextDecoder('sjis').decode(Uint8Array.of(0x82, 0xa0))]",
                r#"["€","あ"]"#,
            ),
            ("[new TextEncoder().encode().length, new TextDecoder().decode()]", r#"[0,""]"#),
            ("new TextDecoder('utf-7')", "!procedure_failed: RangeError"),
        ],
    );
}

#[test]
fn structured_clone_keeps_cycles_and_refuses_functions() {
    check_cases("", &[
        (
            "{ const value = { map: new Map() }; value.map.set(value, value); const copy = structuredClone(value);
               return [copy !== value, copy.map.get(copy) === copy] }",
            "[true,true]",
        ),
        (
            "{ const copy = structuredClone(new RangeError('a', { cause: [1] })); return [copy instanceof RangeError, copy.message, copy.cause] }",
            r#"[true,"a",[1]]"#,
        ),
        (r#"Object.keys(structuredClone(JSON.parse('{"__proto__":{}}')))"#, r#"["__proto__"]"#),
        (
            "{ const bytes = Uint8Array.of(1, 2); return [structuredClone(bytes, { transfer: [bytes.buffer] })[1], bytes.length] }",
            "[2,0]",
        ),
        ("structuredClone({ run() {} })", "!procedure_failed: DataCloneError"),
        ("structuredClone(new WeakMap())", "!procedure_failed: DataCloneError"),
        ("{ let list; for (let i = 0; i < 1e5; i++) list = [list]; structuredClone(list) }", "!stack_limit_exceeded"),
    ]);
}

#[test]
fn random_values_follow_the_seed() {
    let cases = [("[...crypto.getRandomValues(new Uint32Array(4).subarray(1))]", "")];
    let draw_twice = || {
        let mut fixture = deploy_cases("", &cases);
        [(); 2].map(|()| format_result(fixture.call("case0", "{}")))
    };
    let results = draw_twice();
    assert_ne!(results[0], results[1]);
    assert_eq!(results, draw_twice());

    check_cases(
        "",
        &[
            ("crypto.getRandomValues(new Uint8Array(65536)).length", "65536"),
            ("crypto.getRandomValues(new Uint8Array(65537))", "!procedure_failed: QuotaExceededError"),
            ("crypto.getRandomValues(new Float64Array(1))", "!procedure_failed: TypeMismatchError"),
        ],
    );
    let error =
        Fixture::create_empty().deploy_source("crypto.getRandomValues(new Uint8Array(1));").unwrap_err();
    assert!(error.message.contains("only inside a call"), "{error:?}");
}

#[test]
fn a_call_of_a_missing_member_of_intl_names_it() {
    check_cases(
        "",
        &[
            (
                "new Intl.NumberFormat('en-US').format(5)",
                "!procedure_failed: TypeError: Intl.NumberFormat is not available, because there is no locale data",
            ),
            (
                "Intl.Collator().compare('a', 'b')",
                "!procedure_failed: TypeError: Intl.Collator is not available",
            ),
            (
                "[typeof Intl.NumberFormat, 'Collator' in Intl, Intl.Collator?.() ?? 0]",
                r#"["undefined",false,0]"#,
            ),
            ("(Intl.Locale = class { size = 2 }, new Intl.Locale().size)", "2"),
            ("(Intl.Segmenter = function () { return this === Intl; }, Intl.Segmenter())", "true"),
            ("((Intl) => Intl.Locale())({ size: 3, Locale() { return this.size; } })", "3"),
        ],
    );
}

#[test]
fn intl_formats_only_numeric_times_in_english() {
    check_cases(
        "const format = (options, locale = 'en-US') => Intl.DateTimeFormat(locale, options).format();",
        &[
            ("[format(), Intl.DateTimeFormat().resolvedOptions().timeZone]", r#"["11/14/2023","UTC"]"#),
            (
                "format({ timeZone: 'Asia/Kathmandu', timeZoneName: 'longOffset' })",
                r#""11/15/2023, GMT+05:45""#,
            ),
            (
                "[true, false].map((hour12) => format({ timeZone: 'Europe/Athens', hour: 'numeric', minute: '2-digit', hour12 }))",
                r#"["12:13 AM","00:13"]"#,
            ),
            ("format({ timeZone: 'Mars/Olympus' })", "!procedure_failed: RangeError"),
            (
                "format({}, 'de')",
                "!procedure_failed: TypeError: Intl.DateTimeFormat does not support the locale de",
            ),
            (
                "format({ month: 'long' })",
                "!procedure_failed: TypeError: Intl.DateTimeFormat does not support month: long",
            ),
            (
                "format({ year: 'numeric' })",
                "!procedure_failed: TypeError: Intl.DateTimeFormat does not support only year",
            ),
        ],
    );
}
