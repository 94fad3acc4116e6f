# Exporting graphs

This is how export worked up to 0.4.0. [The graph in parts](graph-in-parts.md) has replaced it.

An export needs every edge with its label and the number of its target. The engine has none of these: it leaves out
successors that are sure to come from another state, keeps no labels, and its tables give no numbers. Composition does
not visit states at all.

So `export` takes the counts from a check, local or on a cluster, and walks the graph again. The counts size its table
and fill the `.aut` header before the first edge, so edges are streamed, and the file appears only if the walk agrees.
States are packed with a code that needs no bounds. Streaming edges out of the engine was not built: it would have put
labels and numbers into the hot loop for one command.

The first version (until 9b1bbab) expanded states with the plain interpreter, and one thread numbered, formatted and
wrote the edges. With 8 threads it kept 2.5 cores busy. Now the threads expand blocks of states with the encoding's
stepper, and also format them. One thread numbers the targets, 64 at a time so that their cache misses overlap, and
writes the blocks in order, so the file does not depend on the threads. A test replays the edges in the interpreter.

| Model | Threads | First version | Now |
|---|---|---|---|
| `line4-timed`: 12,634,424 states, 47,975,736 edges, 2.4 GB | 4 | 43 s | 15 s |
| `kanban7`: 41,644,800 states, 450,455,040 edges, to `/dev/null` | 8 | Stopped after 200 s at 25.6 M states | 54 s |

These are single runs on a shared 32-core machine. The first version ran on a busy one (load near 60 for `kanban7`), and
the present one at a load of about 13, which flatters it. At a load near 100, 9b1bbab took 76 s for `kanban7` on 4
threads.

Packing took a third of the samples. Packing only the marked places, behind a bit for each place, did not lower that
share on `line4-timed`; writing each number in one step, and a zero in none, then took the processor time from 80 s to
63 s, on a calmer machine. On `kanban7` the numbering thread is the limit, with 4.7 cores busy: it waits for memory in
two thirds of its samples. Dividing the table among threads is the next thing to try.
