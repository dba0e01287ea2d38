# The console when its node dies

## Problem

The demo suggests killing the leader, which usually also serves the console. In a model-labelled trial, every member then showed as `unknown`.
The page could not do better, because no node knew another's client address.

## Options

Only the last was built, so none has figures.

| Option | Verdict |
|---|---|
| List the nodes in the link that the demo prints | A crafted link could direct the token elsewhere, and scripts that parse the link would break. |
| A proxy in `curlew demo` | It helps no other cluster. |
| Navigate to another member's console | Session storage belongs to one origin. The keys of calls with unknown outcomes would be lost, so running one again could commit it twice. |
| Nodes report their client URLs, and the page changes the base URL of its requests | Chosen. The tail's cursor and the calls' keys survive. |

Requests to another member are cross-origin. Allowing them by default would need `connect-src *`, or the members' addresses in a public
header, and would send the token to a host name that only the nodes are known to resolve. The policy therefore follows `--allow-origin`,
which local clusters already set. Other clusters get links by default.

The console leaves only a silent node. An admin may open a node that is not ready in order to read why.

## Retry is not a resend

The console treated equal arguments as a resend of a call with an unknown outcome. A task that fails again has the same id and
fingerprint, so a second Retry fetched the first one's "ok" and did nothing. Retry and Cancel now always take a new key. That is safe, because
the cluster refuses a Retry of a task that has not failed since, and a Cancel of one that is gone or replaced.
