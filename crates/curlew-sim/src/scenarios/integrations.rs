//! Actions and presence, with `app/integrations.ts` deployed beside the usual application.

use curlew_gateway::token::TokenKey;
use curlew_protocol::frame::ClientFrame;
use curlew_types::limits::MIN_RECONNECTION_GRACE_MS;
use rand::SeedableRng;
use serde_json::json;

use super::{create_calm_config, ms, run_worlds};
use crate::application::set_integrations_included;
use crate::check::ORDER_COUNT;
use crate::config::Config;
use crate::host::{Exit, SECRET};
use crate::network::{Closure, list_routes_between};
use crate::random::Random;
use crate::world::{HostId, World};

/// Runs `script` on ready clusters without a size limit, which the model of the other records could not predict.
fn run_with_integrations(create_config: impl Fn(u64) -> Config + Send, script: impl Fn(&mut World) + Send) {
    run_worlds(
        move |seed| Config { max_data_bytes: u64::MAX, ..create_config(seed) },
        move |world| {
            set_integrations_included(true);
            world.set_up_cluster();
            world.run_for(ms(1000));
            script(world);
        },
    );
}

impl World {
    fn read_signs(&mut self, subject: &str) -> String {
        let row = self.read_table("changes").into_iter().find(|row| row["subject"] == subject);
        row.map(|row| row["signs"].as_str().unwrap().to_owned()).unwrap_or_default()
    }

    /// Connects `subject`, which sends pings and never reconnects, and waits until it is online.
    fn connect_subject(&mut self, gateway: HostId, subject: &str) {
        let token = TokenKey::new(&SECRET).mint(subject, &[], self.get_time_ms() - 10_000, ms(3_600_000));
        let client = self.add_scripted_client(gateway, token.unwrap());
        self.send_pings(client);
        self.wait_until("the subject is online", |world| world.read_signs(subject).ends_with('+'));
    }

    fn send_pings(&mut self, client: usize) {
        self.schedule_after(ms(1000), move |world| {
            world.send_scripted_frame(client, ClientFrame::Ping { id: None });
            world.send_pings(client);
        });
    }
}

#[test]
fn actions_and_presence_keep_their_promises_under_random_faults() {
    for round in 0..20 {
        let create_config = move |seed| {
            let mut config = Config::draw(&mut Random::seed_from_u64(round * 100 + seed));
            config.disable_order_losses();
            config
        };
        run_with_integrations(create_config, |world| {
            world.start_load();
            world.disturb_load_for(ms(6000));
            world.run_for(ms(6000));
            world.check_progress();
            if !world.checker.is_loss_accepted {
                world.check_orders();
            }
        });
    }
}

#[test]
fn an_isolated_leader_sends_nothing_for_the_orders_that_it_cannot_commit() {
    run_with_integrations(
        |seed| create_calm_config(3, seed),
        |world| {
            let leader = world.find_leader().unwrap();
            world.connect_subject(leader, "ann");
            world.wait_until("an order is sent", |world| !world.origin_requests.is_empty());
            let routes = list_routes_between(&[leader], &[(leader + 1) % 3, (leader + 2) % 3]);
            world.close_routes(&routes, Closure::Drop);
            world.wait_for_proposal(leader);
            world.run_for(ms(3000));
            world.open_routes(&routes);
            world.check_orders();
        },
    );
}

#[test]
fn a_restored_cluster_sends_no_request() {
    run_with_integrations(
        |seed| create_calm_config(3, seed),
        |world| {
            world.connect_subject(0, "ann");
            let backup = world.take_backup();
            world.destroy_cluster();
            world.origin_requests.clear();
            world.restore_backup(&backup);
            world.wait_until("every order exists", |world| world.read_table("orders").len() == ORDER_COUNT);
            world.run_for(ms(2000));
            assert!(world.origin_requests.is_empty());
            assert!(
                world
                    .read_table("orders")
                    .iter()
                    .any(|order| order["isCancelled"] == false && order["responses"] == json!([]))
            );
        },
    );
}

#[test]
fn a_failover_takes_offline_only_the_subject_that_does_not_reconnect() {
    run_with_integrations(
        |seed| create_calm_config(3, seed),
        |world| {
            let leader = world.find_leader().unwrap();
            let follower = (leader + 1) % 3;
            [(leader, "vanishing"), (leader, "moving"), (follower, "staying")]
                .into_iter()
                .for_each(|(gateway, subject)| world.connect_subject(gateway, subject));
            world.restart_process(leader, Exit::Kill, ms(3000));
            world.run_for(ms(MIN_RECONNECTION_GRACE_MS - 1000));
            world.connect_subject(follower, "moving");
            assert_eq!(world.read_signs("vanishing"), "+");
            world.run_for(ms(5000));
            assert_eq!(
                ["vanishing", "moving", "staying"].map(|subject| world.read_signs(subject)),
                ["+-", "+", "+"]
            );
        },
    );
}
