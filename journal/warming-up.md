# Warming up a new node

On one-core machines a large exploration took 41 s on new nodes and 22 s the second time. That was reproduced with node
processes pinned to a core each, under different machine labels, in a build that used TLS on loopback. The machine was
busy throughout (load 20 to 95 on 32 cores), so the measure is **processor seconds a node**. Each figure is one run.

## Where the time went

Eight nodes, 43 million states, `--no-reuse --spread 8`, at 1d06273: 9.0 s for the first run, 3.4 s for the second and 2.2 s
for the third. Compilers took 4.3, 1.1 and 0.3 s of that. Without TLS the first run took 9.7 s, so TLS is not the cause: its
ciphers, like zstd, are native code.

A log of one node's first run, without TLS, had 616 optimised compilations and no single culprit. The engine, the encoding,
Netty, Jackson and the JDK's linking of lambdas had a sixth to a fifth of the time each. Another model after the first cost
only 0.2 to 0.4 s of compiling, so deoptimisation is a small matter.

## The options

Two nodes, 7.5 million states, the first job:

| Option | Seconds | Of them, compiling |
|---|---|---|
| As it was | 6.3, 7.1, 7.9 | 2.6, 3.3, 4.0 |
| `MaxInlineLevel` 5; 3 | 8.2; 9.1 | 3.6; 3.7 |
| Most loop optimisations off | 6.4 | 2.8 |
| `FreqInlineSize=100` (chosen, and in all rows below) | 5.1, 6.0, 6.5 | 2.1, 2.4, 2.7 |
| An AOT cache of classes | 4.1, 4.6 | 1.7, 2.0 |
| The same with method profiles, trained on the warm-up and two spread runs | 3.8, 4.8 | 1.9, 2.4 |
| A warm-up while idle (chosen) | 1.5 | 0.2 |

- **Profiles do not help**, because the cache holds no machine code: the compiler starts sooner, and has as much to do. They
  were tried with flags alone, so no commit has them.
- **The cache of classes** takes 52 processor seconds to make. A node now uses one that is there, and never makes it.
- **One compiler only**, on eight nodes: 6.0 s with the quick one, which leaves no way to 2.2 s, and 10.7 s with the optimising one.
- `FreqInlineSize=100` costs long runs nothing. On one core, `kanban8` took 24.6 to 30.4 s against 30.0 to 32.6 s, and 30
  revisions of a night 11.1 to 13.9 s against 13.3 to 15.2 s (four runs each).

## The warm-up

An idle node checks generated models on six engines inside its own process. Whole nodes, with a catalog and a leader,
would also have compiled code that a worker never runs.

The first version, with four engines and eight lines, left 2.2 s of compiling to the first job. The guess was that its
profiles were wrong, but the log showed hardly any deoptimisation. The code that runs once for each message had not been
compiled at all: there were too few messages, and composition's methods filled the compiler's queue. Lower thresholds and
five times larger models changed nothing. Composing first, and then exploring 24 lines on six engines, did. Flags that keep
the queue from dropping its tasks did as well on fewer lines, but would apply to every job, and were left out.

Eight nodes, with the launcher's new flags on both sides. Wall time is the job's `work.seconds`:

| First job | New: processor; wall, s | Warmed up: processor; wall, s |
|---|---|---|
| The 43 million states | 6.8; 10.0 | 2.3; 2.8 |
| The same a third time | 2.8; 3.3 | 1.8; 2.1 |
| 30 revisions of a night, empty store; wall time of the last revision | 6.4; 5.6 | 1.8; 1.4 |

The price is 35 processor seconds, and 470 MB resident instead of 135 MB. So nodes that share a machine do not warm up by
default. A job that came 12 s after the start took 6.0 s on the small model, as on a new node.

## What it leaves

- A job that arrives in the first seconds gains nothing.
- The leader's code and the relaying over a grid are not practised.
- Generating a night cannot be broken off. It took 0.7 to 1.6 s, twice in a warm-up.
