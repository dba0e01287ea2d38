//! The values of `ctx.env` in `console` output and in errors.

use std::sync::Arc;

use curlew_types::CallError;
use serde_json::json;

use crate::fixture::Fixture;

const KEY: &str = "sk/7Hq2+x \"9\\Lm?4é~Zb>>>";
const TOKEN: &str = "tok_5f0c9a1e44d7b2c86e3f9d01a7b54c2e8d6f1a09b3c7e5d2f48a6c1b9e07d3f5a2c48e";

fn create_certificate() -> String {
    Vec::from_iter((0..50).map(|index| format!("line{index:02}{}", "Qx7".repeat(20)))).join("\n")
}

fn set_variables(fixture: &Fixture, variables: &[(&str, &str)]) {
    let variables = variables.iter().map(|&(name, value)| (name.to_owned(), value.to_owned()));
    fixture.host.environment.replace(Arc::new(variables.collect()));
}

/// Deploys the mutation `run`, which has the argument `text` and the other options in `options`.
fn deploy_mutation(options: &str) -> Fixture {
    let fixture = Fixture::from_source(&format!(
        "export const rows = table({{ id: t.int() }}, {{ primaryKey: 'id' }});
         export const run = mutation({{ args: {{ text: t.string() }}, {options} }});"
    ));
    let (certificate, url) = (create_certificate(), format!("https://{TOKEN}.test"));
    let variables = [
        ("KEY", KEY),
        ("TOKEN", TOKEN),
        ("URL", &url),
        ("PEM", &certificate),
        ("PADDED", "Qx7aB3dE5fG7hJ9kL1mN3pQ5rS7tU9vW1xY3zA5bC7d="),
        ("MODE", "production"),
        ("PORT", "80"),
    ];
    set_variables(&fixture, &variables);
    fixture
}

fn read_logged_line(fixture: &mut Fixture, text: &str) -> String {
    fixture.call("run", &json!({ "text": text }).to_string()).unwrap();
    fixture.host.log.take().remove(0).replace("Info run: ", "")
}

fn read_error(options: &str, text: &str) -> CallError {
    deploy_mutation(options).call("run", &json!({ "text": text }).to_string()).unwrap_err()
}

#[test]
fn a_function_that_never_reads_a_variable_logs_none_in_either_engine() {
    let deploy = || deploy_mutation("handler: (ctx, { text }) => console.log(text)");
    for mut fixture in [deploy(), deploy().disable_compiler()] {
        let text = format!("https://{TOKEN}.test:80 {TOKEN} https://tok_5f0c9a1e44d7.test");
        assert_eq!(
            read_logged_line(&mut fixture, &text),
            "[env.URL]:80 [env.TOKEN] https://tok_5f0c9a1e44d7.test"
        );
        set_variables(&fixture, &[("NEXT", "rotated-value")]);
        assert_eq!(read_logged_line(&mut fixture, "rotated-value!"), "[env.NEXT]!");
    }
}

#[test]
fn an_escaped_or_encoded_value_is_not_logged() {
    let encode_base64 = "btoa(String.fromCharCode(...new TextEncoder().encode(text + key + text)))";
    for expression in [
        "[key]",
        "[JSON.stringify(key)]",
        "encodeURIComponent(key)",
        "encodeURI(key)",
        "String(new URLSearchParams({ k: key }))",
        "[...new TextEncoder().encode(key)].map((byte) => byte.toString(16)).join('')",
        encode_base64,
        &format!("{encode_base64}.replaceAll('+', '-').replaceAll('/', '_')"),
    ] {
        let mut fixture = deploy_mutation(&format!(
            "handler(ctx, {{ text }}) {{ const key = ctx.env.KEY; console.log({expression}); }}"
        ));
        for text in ["", "a", "ab"] {
            let line = read_logged_line(&mut fixture, text);
            assert!(line.replace("[env.KEY]", "").len() <= 10, "{expression} after {text:?} logs {line}");
        }
    }
}

#[test]
fn a_value_that_crosses_the_limit_of_a_line_or_an_error_leaves_no_part() {
    for padding_bytes in [0, 2_000, 2_040, 4_000, 4_090] {
        for name in ["PEM", "TOKEN"] {
            let (padding, value) = ("-".repeat(padding_bytes), format!("text + ctx.env.{name}"));
            let mut fixture = deploy_mutation(&format!("handler: (ctx, {{ text }}) => console.log({value})"));
            let mut texts = vec![read_logged_line(&mut fixture, &padding)];
            for thrown in [format!("{{ k: {value} }}"), format!("new AppError('failed', {value})")] {
                texts.push(format!(
                    "{:?}",
                    read_error(&format!("handler(ctx, {{ text }}) {{ throw {thrown}; }}"), &padding)
                ));
            }
            for text in texts {
                assert!(!text.contains("line") && !text.contains("tok_"), "{}", text.replace('-', ""));
            }
        }
    }
}

#[test]
fn a_type_error_quotes_no_start_of_a_value() {
    for options in [
        "handler: (ctx, { text }) => ctx.db.insert(rows, { id: text })",
        "returns: t.int(), handler: (ctx, { text }) => text",
    ] {
        let message = read_error(options, &format!("Bearer {TOKEN}")).admin_message.unwrap();
        assert!(message.contains(r#"got string "Bearer [env.TOKEN]"..."#), "{message}");
    }
}

#[test]
fn an_error_that_truncates_a_name_or_a_token_quotes_no_start_of_a_value() {
    for statement in [
        "undefined[value]",
        "null[value] = 1",
        "JSON.parse(value)",
        "ctx.db.insert(rows, { id: 1, [value]: 1 })",
        "return { [value]: () => 1 }",
    ] {
        for name in ["TOKEN", "PEM", "URL", "PADDED"] {
            let options = format!("handler(ctx) {{ const value = ctx.env.{name}; {statement}; }}");
            let message = read_error(&options, "").admin_message.unwrap();
            assert!(!message.contains("Qx7") && !message.contains("tok_"), "{statement}: {message}");
        }
    }
}

#[test]
fn a_value_that_a_call_has_read_is_redacted_after_the_variables_change() {
    let rotate = "const token = ctx.env.TOKEN; console.log('rotate');";
    let throw = "console.log(token); throw new AppError('failed', token);";
    for options in [
        format!("handler(ctx) {{ {rotate} {throw} }}"),
        format!("access(ctx) {{ {rotate} return true; }}, handler(ctx, {{ text: token }}) {{ {throw} }}"),
    ] {
        let mut fixture = deploy_mutation(&options);
        let error = fixture.call("run", &json!({ "text": TOKEN }).to_string()).unwrap_err();
        assert_eq!(&*error.message, "[env.TOKEN]");
        assert_eq!(fixture.host.log.take(), ["Info run: rotate", "Info run: [env.TOKEN]"]);
    }
}

#[test]
fn an_app_error_is_redacted_only_if_a_function_of_its_call_has_read_a_variable() {
    let handler =
        "handler(ctx, { text }) { throw new AppError('not_in_production', text, { texts: [text, 1] }); }";
    let describe_error =
        |error: CallError| (error.code, error.message, error.data.unwrap().to_json().unwrap());
    let create_expected =
        |text: &str| ("not_in_production".into(), text.into(), json!({ "texts": [text, 1] }).to_string());
    let error = read_error(&format!("access: (ctx) => 'KEY' in ctx.env, {handler}"), TOKEN);
    assert_eq!(describe_error(error), create_expected("[env.TOKEN]"));
    // Otherwise any caller could test guesses.
    assert_eq!(describe_error(read_error(handler, TOKEN)), create_expected(TOKEN));
    assert_eq!(&*read_error("handler(ctx) { throw new AppError(ctx.env.KEY, ''); }", "").code, "[env.KEY]");
}

#[test]
#[should_panic(expected = "known issue: a part of a secret is logged")]
fn a_part_that_the_application_cuts_from_a_value_is_not_logged() {
    let line =
        read_logged_line(&mut deploy_mutation("handler: (ctx) => console.log(ctx.env.TOKEN.slice(4))"), "");
    assert!(!line.contains(&TOKEN[4..]), "known issue: a part of a secret is logged");
}
