//! The operator, who initializes the cluster, deploys, changes members and inspects nodes.

use std::time::Duration;

use curlew_gateway::core::{Core, Output};
use curlew_protocol::admin::{AdminRequest, LogPage, VerifyReport};
use curlew_types::{ADMIN_ROLE, CallError, Seq};
use rand::Rng;

use crate::application::Mutation;
use crate::check::CallIndex;
use crate::coverage::Path;
use crate::random::Draw;
use crate::world::{HostId, World, trace};

/// The operator's index among the HTTP clients.
pub(super) const OPERATOR: usize = 0;
const ADMIN_TIMEOUT: Duration = Duration::from_secs(12);

pub(crate) type AdminResult = Option<Result<String, CallError>>;

impl World {
    /// Starts the servers, creates the cluster and deploys the first version.
    pub fn set_up_cluster(&mut self) {
        self.start_cluster();
        self.deploy_when_ready();
    }

    pub fn start_cluster(&mut self) {
        assert_eq!(self.add_http_client(ADMIN_ROLE), OPERATOR);
        self.list_endpoints().into_iter().for_each(|host| self.start_process(host));
        self.run_monitor();
        self.repeat_admin_request(AdminRequest::Init {}, |_| {});
    }

    pub fn deploy_when_ready(&mut self) {
        self.wait_until("the cluster is initialized", |world| {
            world.clients.is_idle() && world.are_members_ready()
        });
        self.wait_for_outcome(OPERATOR, 0, Mutation::Deploy { version: 1 });
    }

    /// Makes the spare node a replica, and waits until it is ready.
    pub fn add_replica(&mut self) {
        let host = self.config.member_count;
        let name = self.servers[host].name.clone();
        self.start_process(host);
        self.repeat_admin_request(
            AdminRequest::AddReplica { peer_address: name.to_string(), name },
            move |world| {
                world.faults.replica = Some(host);
            },
        );
        self.wait_until("the replica is ready", |world| {
            world.faults.replica.is_some() && world.servers[host].is_ready()
        });
        self.checker.coverage.record(Path::ReplicaAdded);
    }

    /// Makes `mutation` on `gateway`, again under new keys if necessary, until the client has an outcome.
    pub fn wait_for_outcome(&mut self, client: usize, gateway: HostId, mutation: Mutation) {
        let mut call = None;
        self.wait_until("a new mutation is acknowledged", |world| {
            let is_answered = world.clients.http[client]
                .floor
                .0
                .is_some_and(|cursor| call.is_some_and(|call| world.checker.is_successful_at(call, cursor)));
            if !is_answered && world.clients.pending_request_count == 0 {
                call = Some(world.mutate_over_http(client, gateway, mutation.clone(), true));
            }
            is_answered
        });
    }

    pub fn deploy_version(&mut self, gateway: HostId, version: usize) -> CallIndex {
        self.mutate_over_http(OPERATOR, gateway, Mutation::Deploy { version }, true)
    }

    pub fn send_admin_request(
        &mut self,
        gateway: HostId,
        request: AdminRequest,
        finish: impl FnOnce(&mut Self, AdminResult) + 'static,
    ) {
        trace!(self, "the operator asks n{gateway}: {request:?}");
        let command = self.begin_command(&request);
        let start = move |core: &mut Core, now| {
            core.start_admin_request(now, super::create_auth("operator", curlew_types::ADMIN_ROLE), request)
        };
        let check = move |world: &mut Self, response| {
            let Output::AdminReply { result, .. } = response else {
                unreachable!("it answers an admin request")
            };
            trace!(world, "the operator <- n{gateway}: {:.300}", format!("{result:?}"));
            command.inspect(|&command| world.check_command_result(command, &result));
            result
        };
        self.send_with_timeout(
            (self.clients.http[OPERATOR].host, gateway),
            ADMIN_TIMEOUT,
            start,
            check,
            finish,
        );
    }

    /// Sends `request`, and counts it as an active fault until it has ended, because it may stop the cluster.
    pub fn send_disruptive_request(
        &mut self,
        gateway: HostId,
        request: AdminRequest,
        finish: impl FnOnce(&mut Self, AdminResult) + 'static,
    ) {
        self.faults.active_count += 1;
        self.send_admin_request(gateway, request, |world, result| {
            world.faults.active_count -= 1;
            finish(world, result);
        });
    }

    /// Sends `request` through `gateway`, and waits for its answer or its timeout.
    pub fn try_admin_request(&mut self, gateway: HostId, request: AdminRequest) -> AdminResult {
        let (sender, receiver) = std::sync::mpsc::channel();
        self.send_admin_request(gateway, request, move |_, result| {
            sender.send(result).expect("the caller waits")
        });
        let mut answer = None;
        self.wait_until("the admin request has ended", |_| {
            receiver.try_recv().map(|result| answer = result).is_ok()
        });
        answer
    }

    /// Repeats `request` until it has taken effect, and then calls `finish`.
    pub fn repeat_admin_request(&mut self, request: AdminRequest, finish: impl FnOnce(&mut Self) + 'static) {
        let gateway = self.random.draw_item(&self.faults.members);
        self.send_admin_request(gateway, request.clone(), move |world, result| {
            let has_effect = result.is_some_and(|result| match (result, &request) {
                (Ok(_), _) => true,
                (Err(error), AdminRequest::Init {}) => error.message.contains("already belongs to a cluster"),
                (Err(_), _) => false,
            });
            if has_effect {
                finish(world);
            } else {
                world.retry_later(move |world| world.repeat_admin_request(request, finish));
            }
        });
    }

    /// Runs `curlew verify` or `curlew log`, and checks what it prints.
    pub fn inspect_cluster(&mut self, gateway: HostId) {
        if self.random.random() {
            return self.send_admin_request(gateway, AdminRequest::Verify {}, |world, result| {
                let Some(Ok(body)) = result else { return };
                let report: VerifyReport = serde_json::from_str(&body).expect("the response is a report");
                let mut hashes = report.hashes.iter().filter_map(|(_, hash)| hash.as_deref());
                assert!(
                    hashes.all(|hash| world.checker.find_state(report.seq, hash).is_some()),
                    "P2: wrong hashes in {report:?}"
                );
                assert!(
                    report.events.iter().all(|events| events.are_hashes_equal()),
                    "P2: different events in {report:?}"
                );
                world.checker.coverage.record(Path::StateVerified);
            });
        }
        let last_seq = self.checker.newest_cursor.map_or(0, |cursor| cursor.position.seq.0);
        let from = Seq(last_seq.saturating_sub(self.random.draw_scaled(1, 64)).max(1));
        self.send_admin_request(
            gateway,
            AdminRequest::ReadLog { from: Some(from), epoch: None, tables: Vec::new() },
            move |_, result| {
                let Some(Ok(body)) = result else { return };
                let page: LogPage = serde_json::from_str(&body).expect("the response is a page");
                let is_consecutive = (from.0..)
                    .zip(&page.lines)
                    .all(|(seq, line)| line.starts_with(&format!("{{\"seq\":{seq},")));
                assert!(is_consecutive, "a page of the log from {from} has other records: {:?}", page.lines);
            },
        );
    }
}
