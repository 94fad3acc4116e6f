# Exporting graphs

An export needs every edge with its label and the number of its target. The engine has none of these: it leaves out
successors that are sure to come from another state, keeps no labels, and its tables give no numbers. Composition does
not visit states at all.

So `export` takes the counts from a check, local or on a cluster, and walks the graph again with the plain interpreter.
The counts size its table and fill the `.aut` header before the first edge, so edges are streamed. The walk is a second
method, and the file appears only if both agree. States are packed with a code that needs no bounds. Threads expand
blocks of states, and one thread numbers and writes them in order, so the file does not depend on the threads.

Streaming edges out of the engine was not built: it would have put labels and numbers into the hot loop for one command.

| Model | Threads | Result |
|---|---|---|
| `line4-timed`: 12,634,424 states, 47,975,736 edges, 2.4 GB | 4 | 43 s, 609 MB resident, with the serial collector |
| `kanban7`: 41,644,800 states, to `/dev/null` | 8 | Stopped after 200 s at 25.6 M states; 4.7 GB resident, with the parallel collector |

Both are single runs on a busy machine, the second at a load near 60 on 32 cores. It kept only 2.5 cores busy. The one
writing thread is the likely limit, and formatting on the other threads the next thing to try.
