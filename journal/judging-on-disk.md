# Judging on disk

## The problem

A task with properties could not go to disk, since a pass numbered all of an owner's markings at once. A model that did not fit was counted again without its properties. A third task then decided
each `EF` and `AG` of a marking, time locks were left to a sample, and the rest was undecided.

Figures are processor seconds in user mode of the whole check, with `--no-reuse --method explore --threads 1`. They include the attempt in memory that fails. The kernel adds 3 to 6%.
The machine had a load of 35 to 110 on 32 cores, and its page cache held the files. One figure is one run.

## Result

Each plant has a `live` and a bounded `leads to` that needs passes on clocks. A build's memory is the least of a few that I tried and that gave both verdicts. Its time is that with ample memory.

| Plant | `live`, `leads to` | ca673bfc | 8bf217d9 | Now, in a quarter of ca673bfc's | In a quarter of 8bf217d9's |
|---|---|---|---|---|---|
| Vehicles, 7.2e7 states, many markings | Fails, holds | 2,300 MB, 208 | 1,300 MB, 140 | 230 | 214, 221 |
| Pallets, 7.4e7, both | Holds, holds | 900 MB, 152 | 500 MB, 41 | 168 | **232, 233, 242** |
| Safety, 1.3e8, large sets | Holds, fails | at most 200 MB, 74 | 260 MB, 119 | **414**, in 50 MB | 121, 214, 215 |
| Transfer, 7.9e7, large sets | Holds, fails | at most 32 MB, 10 | 300 MB, 67 | **Undecided** even in 16 MB | 57, 58, 59 |

The aim was four times as long, and the bold ones miss it. All verdicts and times that were given are equal. At their least memory the earlier builds left three traces out, and now none is.

Searches that fit, side by side before and after the change: vehicles 71.9, 73.5 and 73.8 against 74.9, 74.5 and 75.1; pallets 41.1, 42.8 and 42.7 against 41.8, 42.7 and 42.9.
So one more load for each cell costs up to 2%.

Three node processes of 7 MB each judged vehicles of 1e7 states on their disks in 12 s, where nodes of 1 GB took 4. From a kept graph they took 8 s, and explored nothing. I twice killed one of them in a pass.
Once the answer came after 51 s. The other time the task waited until the job's limit of 150 s, as one that lacks memory may for a lost node.

## Options

| Option | Verdict |
|---|---|
| Map the lists into files, and let the kernel page | Not built. Markings lie in the order of a hash, so each move would be a fault once the memory is really short. It does nothing for diagrams. |
| A loop of its own over sorted parts, which finds the moves anew ([the graph in parts](graph-in-parts.md)) | Not built. Each of twelve passes would exist twice, and listing the moves costs as much as a whole pass on markings. |
| **Each slice is one more owner** | Chosen. Owners already work in any order, with copies of each other's markings. No pass changed but for how it reads a cell. |

So only an owner's arrays had to become columns that can leave and come back. Each does so by itself, and a pass on markings never loads a diagram. All slices share one graph, so that shapes, effects and layouts keep their numbers.

## Each change

| Change | Its own gain |
|---|---|
| Forget the timings, actions and conversions when memory is short | They took 46 of the pallets' 120 MB. Undecided before, 462 after. |
| Thaw single sets, and append only those that changed, in place of reading and writing whole columns | Reading and writing sets took 90 s of the pallets' run, and then 23. |
| Pieces of a twelfth of the memory, not a quarter | The pallets need no second attempt. With the row above and the heap below, 462 to about 230. The vehicles take 226 with a quarter and 237 with a sixteenth. |
| Send a slice's letters before it freezes its own sets | Letters kept most of the nodes alive. Transfer, in 100 MB: 152 to 62. |
| At least 8 pieces | Transfer: one piece and six ran out, 8 took 62, 24 took 119 and 32 took 94. |
| A small heap keeps more free | Full collections took 65 s of the pallets' 272, and the run then took 232. |
| No entropy coding | Not timed alone. It was half of the time to read. |

The log of a search for a path now goes to disk in pages, also from an owner in memory. That replaced forgetting its older half, and up to a thousand searches for one trace.

## What failed, and wrong guesses

- **Parking a marking until all its targets have had their turn**, across slices (in 0cb05b4e). Each marking of the pallets then needs one turn, but the slices need twice as many: 220 against 227, and in another pair 230 against 249.
  A real disk would lose that, so it went.
- **The slice with the most mail first**, in place of going round: 247 against 220.
- **Forgetting the plans sooner** as the room runs out: safety took 122, 165 and 236, as before. One run in 50 MB took 131, so whether an attempt fails there is largely chance.
- I expected the count's tables to tell how large a piece may be. The transfer line is counted in under 32 MB, and its stays take 300. So a lack of memory starts the task again with six times the pieces, at most twice.
- **Giving up the stays by their work.** The transfer line is so much slower than in ca673bfc because its `leads to` fails by a cycle, and the pass goes round until it reaches a far limit. Its repeated turns cost 52 times
  the first, against 3 for a controller whose response holds. But on four threads that controller has 13 to 59, so no threshold tells them apart. None has to, as the next section shows.

## A response that fails by a cycle

The transfer line's stays cost 0.4 s up to a limit of 63, 0.7 s up to 126, 6.5 s up to 250 and about 55 s up to 1,000. The search for paths that never respond, with which ca673bfc began, settles it in 0.3 s.
So a threshold need only say when to pay for that search. The stays are now first tried *briefly*. If they give up, and the waiting markings have a cycle, that search runs on steps and urgent switches.
Only if it finds no such path do the stays run in full. A false alarm costs time, and never leads to the dear search among idle switches.

| Option | Transfer, fails | In 32 MB | Controller, holds | Pallets, holds |
|---|---|---|---|---|
| ca673bfc | 10.6, 10.2, 10.5 | 10.8, and once undecided | 18.4 | 152, as above |
| Before | 64.9 | Not run | 19.2, 19.9, 17.4 | 42, as above |
| Always search first. The seconds of that pass, by the clock | 0.3 | | 4.5 | 9.1 |
| Brief: 256 words of work for each marking | 11.3, 10.8, 10.4 | 10.4 | 20.8, 20.9, 23.6 | 42.6 |
| The same, but only news for markings that have had a turn count | 13.3 | 19.4 | 21.1 | |
| **So, with 64 words** | 11.5, 11.1, 12.5 | 11.7 | 20.8, 20.1, 20.6 | 41.9 |

Counting all work is best for the transfer line, and decides it in 16 MB, which the chosen rule does not. But the medium line in 40 modes already needs about 85 words for each marking, and more as it grows.
Its repeated work is under one word, also on 16 threads. The controller raises a false alarm, and pays about a tenth.

A cycle that needs a switch which is not urgent still goes round until the limit. To find it first would take the search among idle switches, which the stays are there to spare. I did not time such a line.

## What went, and what stays

Gone are the sample of time locks and its warning, the task for `EF` and `AG`, the count that followed an interim answer, and the breadth-first search of timed paths. That is about 1,000 lines.

| Stays | Why |
|---|---|
| `OpenFaults` and `PartCycles` | They judge planned ends and cycles in no time, which no task is asked at first. A composition that lacks the memory for its time locks also needs the first. |
| The count without properties, if the task with them has no counts at all | An untimed task is then packed, and takes a fifth of the room. |
| `BreadthFirstPaths` | Packed states have no search backwards. As sets they would meet the limit on disk five times as soon. |
| Slices as snapshots, not as parts | A slice has pending sets, and is written at each turn. Its files are also the checkpoint of an owner on disk. A part is sorted and hashed, which a slice has no use for. Not measured. |

A kept graph's parts do go into slices: each passes through tables that own nothing, and so becomes unsorted batches.

## The limit

The pallets in 125 MB, from a profile with a slightly finer division:

| Part | Seconds | In memory |
|---|---|---|
| The attempt in memory, and compiling | 18 | |
| The count on disk | 73 | 21 |
| The passes | 108 | about 15 |
| Compression | 19 | |
| The JVM's collections | 27 | |

The files hold 200 MB. The stays take about 45 turns of each slice, since a longest wait changes its slice that often. To read 200 MB 45 times at 1 GB/s takes 9 s. With one turn for each marking, the roofline of the passes
is thus about 25 s, and that of the check about 115 with today's count. That would be within the aim of 164.

Between the two stands the choice of bits. They seldom change, but they change both ways, so news return to each slice again and again, and each time its sets are thawed and its memos are empty.
Slices along the order of the moves would need one turn each where there are no cycles. That order is known only once the moves are listed, and differs for each cone.

The safety line meets another limit. Layouts, shapes and memos stay in memory, and with the plans they take 45 to 55 of its 65 MB. Most of those runs therefore needed a second or third attempt.
Layouts could be collected like nodes, if frozen sets spelled them out.
