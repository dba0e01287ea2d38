//! An attempt arrives after the outcome of its idempotency key has expired, as from a proxy that held it. The checker
//! fails a call that commits twice.

use curlew_state::StateConfig;

use super::{CLIENT, accept_job, create_calm_config, ms, run_worlds};
use crate::application::USER_ROLE;
use crate::config::Config;
use crate::coverage::Path;
use crate::host::Exit;

#[test]
fn a_retry_after_its_outcome_has_expired_is_refused_after_a_failover_and_a_full_restart() {
    let create_config = |seed| {
        let config = create_calm_config(3, seed);
        let state = StateConfig {
            session_retention_ms: 3000,
            max_forwarded_call_age_ms: 1000,
            idempotency_window_ms: 0,
            ..config.state
        };
        Config { state, ..config }
    };
    run_worlds(create_config, |world| {
        world.set_up_cluster();
        assert_eq!(world.add_http_client(USER_ROLE), CLIENT);
        let call = world.start_mutation(0, accept_job(0, 1));
        assert_eq!(world.wait_for_commit(call), None);
        world.run_for(ms(25_000));
        for hosts in [vec![], vec![world.find_leader().unwrap()], vec![0, 1, 2]] {
            hosts.into_iter().for_each(|host| world.restart_process(host, Exit::Kill, ms(1000)));
            world.run_for(ms(4000));
            let expected_count = world.checker.coverage.get_count(Path::ExpiredCall) + 3;
            (0..3).for_each(|gateway| world.retry_over_http(CLIENT, gateway, call));
            world.run_for(ms(1000));
            assert_eq!(world.checker.coverage.get_count(Path::ExpiredCall), expected_count);
        }
    });
}
