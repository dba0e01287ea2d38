//! `--env-file`, and the places that its values must not reach.

use super::*;
use crate::backups::take_backup;

fn list_files_with_key(directory: &Path) -> Vec<PathBuf> {
    let list_matches = |path: PathBuf| match std::fs::read(&path) {
        _ if path.is_dir() => list_files_with_key(&path),
        Ok(bytes) if String::from_utf8_lossy(&bytes).contains(KEY) => vec![path],
        _ => Vec::new(),
    };
    directory.read_dir().unwrap().flat_map(|entry| list_matches(entry.unwrap().path())).collect()
}

#[test]
fn no_secret_reaches_a_log_an_error_a_metric_or_a_backup() {
    let ((cluster, admin), origin) = (start_application(1, &["--log-level=debug"]), Origin::start());
    let urls = [
        format!("{}/{KEY}?key={KEY}", origin.url),
        format!("{KEY}/relative"),
        origin.url.replace("//", &format!("//user:{KEY}@")),
    ];
    for url in &urls {
        std::fs::write(get_env_file(&cluster, 0), format!("KEY={KEY}\nURL={url}")).unwrap();
        wait_until("the file is reloaded", || {
            admin.send("readVariable", json!({ "name": "URL" })).body["result"] == *url
        });
        let note_count = list_notes(&admin, "a").len();
        admin.call("schedule", json!({ "topic": "a", "url": "", "name": "sendQuickly" }));
        assert_eq!(wait_for_notes(&admin, "a", note_count + 1)["status"], 0);
    }
    assert_contains(origin.take_request().path, KEY);
    assert_contains(
        admin.send("quoteKey", "{}").expect_error(422, "procedure_failed", "rejected"),
        "the key is [env.KEY]",
    );
    wait_until("the line is logged", || {
        std::fs::read_to_string(cluster.nodes()[0].log_file()).unwrap().contains("the key is [env.KEY] {}")
    });
    let metrics = create_http_client().get(format!("{}/metrics", cluster.urls()[0]));
    let metrics = metrics.bearer_auth(cluster.mint_admin_token().unwrap()).send().unwrap().text().unwrap();
    assert_contains(&metrics, r#"curlew_action_attempts_total{action="sendQuickly",result="unanswered"}"#);
    for text in [metrics, run_command(&cluster, &["log"]), run_command(&cluster, &["status", "--json"])] {
        assert!(!text.contains(KEY), "{text}");
    }
    assert_eq!(list_files_with_key(take_backup(&cluster).0.path()), [] as [PathBuf; 0]);
    assert_eq!(list_files_with_key(cluster.directory()), [get_env_file(&cluster, 0)]);
}

#[test]
fn a_changed_file_is_reloaded_and_status_warns_while_nodes_differ() {
    let (cluster, admin) = start_application(2, &[]);
    assert_contains(
        admin.send("readVariable", json!({ "name": "OTHER" })).expect_error(
            422,
            "procedure_failed",
            "rejected",
        ),
        "no variable OTHER",
    );
    for (index, expects_warning) in [(0, true), (1, false)] {
        std::fs::write(get_env_file(&cluster, index), "OTHER=\"a\\nb\"").unwrap();
        wait_until("the status follows the files", || {
            run_command(&cluster, &["status"]).contains("--env-file") == expects_warning
        });
    }
    std::fs::write(get_env_file(&cluster, 0), "OTHER=\"unfinished").unwrap();
    wait_until("the node reports the malformed file", || {
        cluster.nodes()[0].read_log_tail().contains("no closing quote")
    });
    assert_eq!(admin.call("readVariable", json!({ "name": "OTHER" })), "a\nb");
}

#[test]
fn an_rs256_token_has_a_valid_signature() {
    use base64::prelude::{BASE64_STANDARD, BASE64_URL_SAFE_NO_PAD, Engine};
    use ring::signature::{KeyPair, RSA_PKCS1_2048_8192_SHA256, RsaKeyPair, UnparsedPublicKey};

    let pkcs1 = include_bytes!("../security/rsa_test_key.der").to_vec();
    let encode_der =
        |tag, content: &[u8]| [&[tag, 0x82], &(content.len() as u16).to_be_bytes()[..], content].concat();
    // Version 0, and the algorithm rsaEncryption.
    let prefix = b"\x02\x01\x00\x30\x0d\x06\x09\x2a\x86\x48\x86\xf7\x0d\x01\x01\x01\x05\x00";
    let pkcs8 = encode_der(0x30, &[&prefix[..], &encode_der(0x04, &pkcs1)].concat());
    let pair = RsaKeyPair::from_der(&pkcs1).unwrap();
    let public_key = UnparsedPublicKey::new(&RSA_PKCS1_2048_8192_SHA256, pair.public_key());
    for (label, document) in [("RSA PRIVATE KEY", pkcs1), ("PRIVATE KEY", pkcs8)] {
        let body = BASE64_STANDARD.encode(document);
        let mut cluster =
            prepare_cluster(1, &format!("PEM='-----BEGIN {label}-----\n{body}\n-----END {label}-----'"), &[]);
        cluster.start_all().unwrap();
        cluster.deploy(Path::new(APP_DIRECTORY)).unwrap();
        let token = create_caller(&cluster, "admin", "admin").call("signToken", "{}");
        let (message, signature) = token.as_str().unwrap().rsplit_once('.').unwrap();
        let decode_part = |part: &str| BASE64_URL_SAFE_NO_PAD.decode(part).unwrap();
        public_key.verify(message.as_bytes(), &decode_part(signature)).unwrap();
        let parts =
            message.split('.').map(|part| serde_json::from_slice::<Value>(&decode_part(part)).unwrap());
        assert_eq!(
            Value::from_iter(parts),
            json!([{ "alg": "RS256", "kid": "k1", "typ": "JWT" }, { "sub": "ann" }])
        );
    }
}

#[test]
fn dev_reads_and_reloads_the_env_file_of_its_application() {
    let application = create_application("export const readKey = query({ handler: (ctx) => ctx.env.KEY });");
    let directory = application.path();
    let create_command = |arguments: &[&str]| {
        let mut command = std::process::Command::new(BINARY);
        command
            .args(arguments)
            .current_dir(directory)
            .env_clear()
            .env("XDG_STATE_HOME", directory.join("state"));
        command
    };
    std::fs::write(directory.join(".env"), "KEY=first").unwrap();
    let dev = BackgroundCommand::spawn(&mut create_command(&["dev"]));
    dev.read_result();
    let read_key = || run_successful(&mut create_command(&["call", "readKey"])).parse::<Value>().unwrap();
    assert_eq!(read_key(), "first");
    std::fs::write(directory.join(".env"), "KEY=second").unwrap();
    wait_until("the file is reloaded", || read_key() == "second");
}
