# Large messages on slow links

At 400 kbit/s a 500 KB result takes 10 s. The clients ping when a request is unanswered, and leave a node that is silent for 450 ms, so that
a frozen node costs little. The answer to the ping queued behind the result. The client reconnected, asked again, and never finished.

| Option | Verdict |
|---|---|
| Longer timeouts | 4 MiB takes 84 s. A dead node would cost that much too. |
| Count bytes in the client | A browser shows none until the message is whole, and WebSocket fragments are hidden as well. |
| A small frame that announces the size | The client could only guess the rate, and would not notice a link that dies halfway. |
| Parts that are whole WebSocket messages | Chosen. |

The parts have no envelope, so JSON needs no second escaping. They are cut from bytes that are already encoded, and only for a write of
over 12 KiB, so the shared encodings of a room stay shared and a small message costs one comparison.

Uploads are not split. `bufferedAmount` reaches 0 when the kernel has the bytes, which says nothing about the link, so the gateway reports
what it receives. The first report is immediate, because under TLS it sees nothing until a record of 16 KiB is whole.

Timeouts stand still for every pending request, since all of them wait behind the large message. Only the time between two consecutive
parts or reports counts. Counting from the previous frame of any kind would let occasional large events on a fast link suspend timeouts.

The gateway's own timers already followed bytes, except the 30 s for an HTTP body, which refused anything over 1.5 MB at this rate. That is
now a minimum rate. Rust's `HttpClient` had a fixed time for the whole attempt.

Not solved here: `authenticate` queues behind an upload, so a message that took longer than a token's whole life never arrived. See
bug-upload-outlasts-token.md.
