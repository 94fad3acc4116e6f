# Large and slow requests, and threads that die

All figures are single runs on a busy machine, with three members pinned to one core each.

| Fault | Cause | Change |
|---|---|---|
| Six fetches of a 52 MB result made `status` take 16.3 s | Each was decoded to objects and then to a string, on virtual threads and the common pool. Neither preempts, and on one core each has one thread. | CBOR is turned into JSON token by token, on platform threads. `status` took at most 0.43 s, and the six 4.8 s against 16.6 s. The two changes were not measured apart. |
| A list of 116 MiB deposed the leader | It was built in one piece on the leader's thread | The leader gives pages of about 1 MiB, and the member joins them as it sends |
| An upload slower than 3 s never succeeded | Three timeouts of 3 s used up the client's 8 s before any was doubled | The client waits while the member answers a small request. 2 MB through a relay of 100 kB/s now takes 22 s; it failed after 10 s. |
| Two chunked uploads blocked a member | Each reserved the largest size in advance | Bytes are charged as they arrive |

Considered and not built: a timeout on the progress of an upload, since socket buffers take megabytes at once and then show nothing;
and a cache of results as JSON, which needs a limit and still decodes each once.

## Threads that die

The node's loop logged a failed event and went on, with an order acknowledged and not carried out. Now an order to start a job or an attempt
that throws fails only that work, and an unreadable packet is dropped. Any other failure ends the process, because the leader's tables
may be half changed, and a crash is the one fault that everything else is tested against. The price: a model that fills the heap can end a node,
if the error happens to strike the loop and not the model's own thread. Restarting the roles in place would avoid that, but needs a new term.
