//! What a refused mutation adds to the log, what its refusal says, and what becomes of the next one.

use super::*;

const APPLICATION: &str = r#"
    export const counters = table({ id: t.int(), count: t.int() }, { primaryKey: "id" });
    const add = (ctx, { id }) => ctx.db.upsert(counters, { id, count: (ctx.db.get(counters, id)?.count ?? 0) + 1 }).count;
    export const increment = mutation({ args: { id: t.int() }, access: "public", handler: add });
    export const forDrivers = mutation({ args: { id: t.int() }, access: ["driver"], handler: add });
    export const forNobody = mutation({ args: { id: t.int() }, access: () => false, handler: add });
    export const logOut = mutation({ access: ["driver"], handler: (ctx) => (ctx.revoke(ctx.auth.subject), "done") });
    export const spin = mutation({ access: ["driver"], handler() { SPIN_BODY } });
"#;

fn deploy_application(cluster: &LocalCluster, source: &str) {
    cluster.deploy(create_application(source).path()).unwrap();
}

fn start_cluster_with_application() -> LocalCluster {
    let cluster = start_empty_cluster(3);
    deploy_application(&cluster, &APPLICATION.replace("SPIN_BODY", "for (;;);"));
    cluster
}

#[test]
fn a_retry_of_a_committed_mutation_is_never_reported_as_not_executed() {
    let cluster = start_cluster_with_application();
    let (secret, urls) = (read_secret(&cluster), cluster.urls());
    let call = |url: &str, token: &str, name: &str, key: &str| {
        let body = if name == "logOut" { "{}" } else { r#"{"id": 1}"# };
        Caller::new(url).with_token(Some(token)).send_with_headers(name, body, &[("Idempotency-Key", key)])
    };

    // The call revokes its own caller.
    let revoked_token = mint_token(&secret, "ann", "driver");
    let first = call(&urls[0], &revoked_token, "logOut", "out");
    assert_eq!(first.body["result"], "done");
    urls.iter().for_each(|url| assert_eq!(call(url, &revoked_token, "logOut", "out"), first));
    call(&urls[1], &revoked_token, "forDrivers", "unused").expect_error(401, "token_revoked", "not_executed");

    // A refused token does not get the result of a later token's call.
    let mut token = String::new();
    wait_until("a new token is accepted", || {
        token = mint_token(&secret, "ann", "driver");
        call(&urls[0], &token, "forDrivers", "later").status == 200
    });
    call(&urls[1], &revoked_token, "forDrivers", "later").expect_error(401, "token_revoked", "unknown");
    let committed = call(&urls[0], &mint_token(&secret, "bob", "driver"), "forDrivers", "first");

    // A deploy narrows the arguments and the access.
    deploy_application(
        &cluster,
        &APPLICATION.replace("SPIN_BODY", "").replace("{ id: t.int() }, access: [\"driver\"]", "{}"),
    );
    urls.iter().for_each(|url| {
        assert_eq!(call(url, &mint_token(&secret, "bob", "driver"), "forDrivers", "first"), committed)
    });
}
