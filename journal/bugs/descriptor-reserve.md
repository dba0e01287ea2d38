# Connections took the descriptors of a node's files (C10, S10)

Independent model testers of consensus and of overload each made a node exit with "Too many open files", without any credential.
One added 256 idle connections to the peer port to a full client port, under a limit of 1,024. The other filled only the client port of a leader with 20 gateways.

## The cause

Clients were counted, and got the limit less a fixed reserve. Nothing counted what the node held itself: 256 pending handshakes, or 400 descriptors with those gateways.

## The fix

Counting every link, file and poller would have to stay right as the code changes. The kernel already counts: a new descriptor has the lowest free number. So clients are kept
only below the limit less the reserve, and sockets of the peer transport only below the limit less 32 to 128. Whatever the node holds then reduces what clients get, and the highest numbers
stay free for files. Pending handshakes get at most a sixteenth of the descriptors, so that idle ones cannot use up what clients leave to real peers.

My first design closed a client that was accepted past its range. The existing test expects every client to get an answer, so the gateway now waits until a duplicate of its listener shows a free number.

## Cost and tests

Two more system calls for each accepted client. A node takes fewer clients, by as many descriptors as it holds. If it holds all of the clients' range itself, it accepts none, and logs that once.

`size_limits::idle_connections_leave_a_node_descriptors_for_its_files` saw all 256 descriptors in use before the fix. `gateway_survives_a_lack_of_descriptors_and_leaves_a_reserve` now
also holds more files than the reserve, and failed before the fix.
