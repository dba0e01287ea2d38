# `helm upgrade` took the last node of a majority

**Found by** an independent model tester of the integrations, with Kubernetes 1.34's real API server and controller.

## How it showed

Two of five nodes were down, as in a zone's outage. An upgrade changed the image, Kubernetes deleted `db-4`, and writes got `unavailable`.

## Cause

The StatefulSet must be `Parallel`, because no node is ready alone. Its controller then replaces pods from the highest index down, and waits only for those that it has replaced.
A disruption budget does not apply to an update.

## Fix

An upgrade reads the StatefulSet and its pods with `lookup`. It fails before it changes anything if the pod template changes and a ready pod has a higher index than an unready one.
A checksum on the StatefulSet tells whether the template changes, so gateways can still be scaled during an outage. An update that is stuck on the highest pods, or has no ready node, can still be replaced.

| Option | Why not |
|---|---|
| A `pre-upgrade` Job | It checks at the same moment, and needs a new flag of the binary, so `--set image.tag=0.4.0` would fail. It cannot tell which pods change. |
| `OnDelete` | `helm upgrade` would succeed and restart nothing. |
| `OnDelete`, and a Job that evicts pods under the disruption budget | It would cover the whole update, but needs a second image, and permission to delete pods. Not built. |
| `OrderedReady` | The first node never becomes ready, and the field cannot be changed in an installed release. |

## What remains

A node that fails during the update, a rollback, and manifests from `helm template` are not covered. With the feature gate `MaxUnavailableStatefulSet` and the check turned off, the same
controller deleted nothing. `test_a_running_update_of_the_chart_waits_for_a_node_that_fails_meanwhile` is expected to fail.

## Cost

An upgrade that repairs a node below a ready one needs `nodes.updateWhileUnready=true`. Helm's user must be allowed to read pods. The first upgrade from the chart of 0.4.0 counts as a change of the template.

## Tests

`test_an_update_of_the_chart_deletes_no_node_while_another_is_unready` looked only at the manifest's fields. It now runs Helm against a mock API server, as does
`test_an_update_of_the_chart_proceeds_if_it_is_safe_or_forced`. With the real control plane, nothing was deleted while two nodes were down, and `db-4` was while all were ready.
