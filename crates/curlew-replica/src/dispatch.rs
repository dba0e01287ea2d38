//! Decides what a host does with the machines' outputs, and in which order. A node and the simulator both use it.

use curlew_protocol::link::LinkResponse;

use crate::{ExecutorInput, InspectorInput, LinkId, Output, RouterInput, WorkId};

/// One action of a host.
pub enum Delivery {
    /// Queues an input and wakes its machine, or does the output's I/O. It is never [`Output::Link`].
    Output(Output),
    /// Queues an input for the router's next step, without waking the router.
    DeferredRouterInput(RouterInput),
    /// Calls [`QueryQueue::add_blame`](crate::QueryQueue::add_blame).
    QueryBlame(WorkId),
    /// Sends the responses as one batch, unless the link has closed.
    LinkResponses(LinkId, Vec<LinkResponse>),
}

/// Passes the deliveries for `outputs` to `deliver`. Each link gets its responses as one batch, after all other outputs.
pub fn dispatch_outputs(outputs: impl IntoIterator<Item = Output>, mut deliver: impl FnMut(Delivery)) {
    let mut batches: Vec<(LinkId, Vec<LinkResponse>)> = Vec::new();
    for output in outputs {
        match output {
            Output::Link(link, response) => match batches.iter_mut().rfind(|(id, _)| *id == link) {
                Some((_, responses)) => responses.push(response),
                None => batches.push((link, vec![response])),
            },
            // The router needs executed calls only once their records are applied, which wakes it.
            Output::Router(input @ RouterInput::Executed(_)) => deliver(Delivery::DeferredRouterInput(input)),
            // The id does not say which kind of work it names.
            Output::Executor(ExecutorInput::Blame(id)) => {
                deliver(Delivery::QueryBlame(id));
                deliver(Delivery::Output(Output::Inspector(InspectorInput::Blame(id))));
                deliver(Delivery::Output(output));
            }
            output => deliver(Delivery::Output(output)),
        }
    }
    for (link, responses) in batches {
        deliver(Delivery::LinkResponses(link, responses));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_deliveries(outputs: impl IntoIterator<Item = Output>) -> Vec<Delivery> {
        let mut deliveries = Vec::new();
        dispatch_outputs(outputs, |delivery| deliveries.push(delivery));
        deliveries
    }

    #[test]
    fn each_link_gets_one_ordered_batch_after_the_other_outputs() {
        let respond =
            |link, id| Output::Link(LinkId(link), LinkResponse::Redirect { id, may_have_run: false });
        let deliveries =
            list_deliveries([respond(1, 10), respond(2, 20), Output::QueryWorker, respond(1, 11)]);
        let [
            Delivery::Output(Output::QueryWorker),
            Delivery::LinkResponses(LinkId(1), first),
            Delivery::LinkResponses(LinkId(2), second),
        ] = &deliveries[..]
        else {
            panic!("expected the query worker's input, and then a batch for each of links 1 and 2");
        };
        assert!(matches!(
            first[..],
            [LinkResponse::Redirect { id: 10, .. }, LinkResponse::Redirect { id: 11, .. }]
        ));
        assert!(matches!(second[..], [LinkResponse::Redirect { id: 20, .. }]));
    }

    #[test]
    fn a_blame_reaches_every_machine_that_runs_application_code() {
        assert!(matches!(
            list_deliveries([Output::Executor(ExecutorInput::Blame(WorkId(7)))])[..],
            [
                Delivery::QueryBlame(WorkId(7)),
                Delivery::Output(Output::Inspector(InspectorInput::Blame(WorkId(7)))),
                Delivery::Output(Output::Executor(ExecutorInput::Blame(WorkId(7)))),
            ]
        ));
    }
}
