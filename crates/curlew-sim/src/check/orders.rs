//! Checks the tables of `app/integrations.ts` against the requests that its actions have sent.

use std::collections::BTreeSet;

use curlew_types::{Payload, READ_ROWS_PROCEDURE};
use serde_json::{Value, json};

use crate::coverage::Path;
use crate::world::World;

pub(crate) const ORDER_COUNT: usize = 40;
const MAX_ATTEMPTS: usize = 3;

impl World {
    fn get_leader_version(&mut self) -> curlew_state::Version {
        self.wait_until("a node leads", |world| world.find_leader().is_some());
        let replica = self.servers[self.find_leader().unwrap()].get_replica().unwrap();
        replica.applier.machine.as_ref().unwrap().get_published().0.clone()
    }

    pub fn read_table(&mut self, table: &str) -> Vec<Value> {
        let arguments = Payload::from_value(&json!({ "table": table, "prefix": null })).unwrap();
        let page = self.get_leader_version().begin(0).run_builtin(READ_ROWS_PROCEDURE, &arguments).unwrap();
        page.to_value::<Value>().unwrap()["rows"].as_array().unwrap().clone()
    }

    /// Waits until every order is cancelled or handled, and compares each with what the origins have received.
    pub fn check_orders(&mut self) {
        self.wait_until("every order is settled", |world| {
            let is_settled = |order: &&Value| order["isCancelled"] == true || order["responses"] != json!([]);
            world.read_table("orders").iter().filter(is_settled).count() == ORDER_COUNT
        });
        let (orders, mut keys) = (self.read_table("orders"), BTreeSet::new());
        for order in &orders {
            let requests = self.origin_requests.get(order["id"].as_str().unwrap());
            keys.extend(requests.map(|requests| &requests.idempotency_key));
            if order["isCancelled"] == true {
                assert!(requests.is_none() && order["responses"] == json!([]), "{order} was sent");
                continue;
            }
            let [response] = &order["responses"].as_array().unwrap()[..] else {
                panic!("{order} was handled twice")
            };
            let effects =
                Vec::from_iter(requests.into_iter().flat_map(|requests| requests.attempts.values().copied()));
            assert!(effects.len() <= MAX_ATTEMPTS, "{order} had {} attempts", effects.len());
            assert!(
                response[1] == true || effects.contains(&true) == (response[0] == 200),
                "{order} had the effects {effects:?}"
            );
        }
        assert_eq!(
            keys.len(),
            self.origin_requests.len(),
            "a request has no committed order, or shares its key"
        );
        self.wait_until("no entry of an action is left", |world| {
            world.get_leader_version().count_actions() == (0, 0)
        });
        for row in self.read_table("changes") {
            assert!(
                row["signs"].as_str().unwrap().chars().zip("+-".chars().cycle()).all(|(a, b)| a == b),
                "{row} does not alternate"
            );
        }
        self.checker.coverage.record(Path::ActionsChecked);
    }
}
