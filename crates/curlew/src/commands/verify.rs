//! `curlew verify`: compares the members' state hashes and stored events at one sequence number.

use anyhow::ensure;
use curlew_protocol::admin::{AdminRequest, VerifiedEvents, VerifyReport};

use crate::connection::ConnectionOptions;
use crate::output::{format_table, print_result};
use crate::progress::create_spinner;

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    connection: ConnectionOptions,
}

pub async fn run(options: Options) -> anyhow::Result<()> {
    let client = options.connection.resolve()?.create_http_client()?;
    let spinner = create_spinner("hashing the members' states");
    let report: VerifyReport = client.send_admin(&AdminRequest::Verify {}).await?;
    drop(spinner);
    let mut rows = vec![["NAME", "SEQ", "HASH"].map(String::from)];
    rows.extend(
        report.hashes.iter().map(|(name, hash)| {
            [name.to_string(), report.seq.to_string(), hash.clone().unwrap_or("-".into())]
        }),
    );
    rows.extend(report.lost.iter().map(|name| [name, "-", "lost"].map(String::from)));
    // The verdict decides the exit status even if standard output is closed.
    let printed = print_result(format_table(&rows));
    check_report(&report).and(printed)
}

fn check_report(VerifyReport { seq, hashes, events, .. }: &VerifyReport) -> anyhow::Result<()> {
    let reported: Vec<&String> = hashes.iter().filter_map(|(_, hash)| hash.as_ref()).collect();
    ensure!(reported.windows(2).all(|pair| pair[0] == pair[1]), "the state hashes differ at seq {seq}");
    if let Some(events) = events {
        let VerifiedEvents { after_seq, hashes } = events;
        ensure!(
            events.are_hashes_equal(),
            "the stored events after seq {after_seq} through seq {seq} differ: {hashes:?}"
        );
    }
    let silent: Vec<&str> =
        hashes.iter().filter(|(_, hash)| hash.is_none()).map(|(name, _)| &**name).collect();
    ensure!(silent.is_empty(), "{} reported no hash for seq {seq}", silent.join(", "));
    Ok(())
}

#[cfg(test)]
mod tests {
    use curlew_types::Seq;

    use super::*;

    #[test]
    fn fails_on_different_events() {
        let check_events = |hash: &str| {
            let hashes = vec![("n1".into(), "a".into()), ("n2".into(), hash.into())];
            let events = Some(VerifiedEvents { after_seq: Seq(2), hashes });
            check_report(&VerifyReport { seq: Seq(7), hashes: Vec::new(), lost: Vec::new(), events })
        };
        assert!(check_events("a").is_ok());
        assert!(
            check_events("b")
                .unwrap_err()
                .to_string()
                .starts_with("the stored events after seq 2 through seq 7 differ")
        );
    }

    #[test]
    fn fails_on_a_different_or_missing_hash() {
        let check_hashes = |hashes: [Option<&str>; 3]| {
            let hashes = ["n1", "n2", "n3"]
                .into_iter()
                .zip(hashes)
                .map(|(name, hash)| (name.into(), hash.map(String::from)));
            check_report(&VerifyReport {
                seq: Seq(7),
                hashes: hashes.collect(),
                lost: vec!["n4".into()],
                events: None,
            })
            .map_err(|error| error.to_string())
        };
        assert_eq!(check_hashes([Some("a"); 3]), Ok(()));
        assert_eq!(
            check_hashes([Some("a"), None, Some("b")]),
            Err("the state hashes differ at seq 7".into())
        );
        assert_eq!(check_hashes([Some("a"), None, Some("a")]), Err("n2 reported no hash for seq 7".into()));
    }
}
