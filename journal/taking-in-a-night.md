# Taking in a night

## The problem

On 400 one-core machines, submitting 300 revisions of 345 kB took 10 to 20 s. Each went to a member in a request of its own, as Base64 in JSON
over the JDK's TLS, and shared nothing with the others in the catalog. Results came back as JSON that the member had to write. The client
polled 24 jobs at a time for 1 s each, so with 300 open jobs it could see a result 12 s late.

## How it was measured

Twelve nodes on three or four cores, with TLS, and the three members pinned to one of those cores each. The client had a fourth core, which in the first table it shared with three nodes of lower priority. The night was seed 3's full one
with every line but the supervisor cut to 1e6 states: 321 kB a revision, 50 MB of results, all stored. The machine's other 28 cores were busy, and equal
runs differ by up to 1.5x. The drivers share these few cores, so the night's wall time says nothing about a cluster. Single runs on new nodes:

| | 6543d02 | Bulk requests |
|---|---|---|
| Processor seconds of the member that was asked, the leader and the third | 17.2, 23.1, 17.9 | 6.9, 6.9, 3.2 |
| Of the client | 20.4 | 9.5 |
| The median and the last revision are durable, seconds from the command's start | 14.0, 21.4 | 4.9, 6.4 |
| Each member's catalog folder | 19 MB | 4 MB |

Chunks, batches and packed results were built together, and not measured apart. Later steps, with no node on the client's core, as the time at which the last
revision is durable:

| Step | Seconds |
|---|---|
| Bulk requests; no copy of a file to look for imports; polls up to 200 ms apart | 5.4, 5.4, 5.5 |
| The client has only the quick compiler | 3.8 to 4.9 in seven runs |
| The fingerprint is made of the chunks' digests, which are cached. Without its intrinsic, SHA-256 took 0.7 s. | 3.1, 3.5, 4.5 |
| The same with both compilers | 5.0, 5.7 |

## The roofline

The client must read 96 MB and look at each byte, which is about 0.2 s. What is new in a revision is one to three chunks of 4 kB, so about 3 MB must be sent and logged: 0.05 s, and
a few round trips with a sync each. We are at 1.5 s from the first job to the last. About half of that is the client's passes over the text, and the rest is code that runs for the first time.
The 1.5 s before the first job are the start of a JVM and a TLS handshake: `reachline status` took 1.8 s on that core.

## Choices

| Question | Chosen | Why |
|---|---|---|
| Cutting by content | 30 lines of our own, with the Gear hash | The two Java libraries that we found are each one person's small project, and the cuts are now part of a stored format |
| Chunk size | 16 kB, doubled until there are about 24 | Each distinct chunk takes 450 bytes of the leader's heap |
| What a digest names | The compressed bytes | A member can check it without unpacking |
| When to ask first | When over 16 kB of a job's chunks are new to this client, and in every repeated request | A late reply then costs no second upload |
| Which member | The first that answers | Taking turns only spread a load that is gone, and met more cold JVMs |

## Warming up members

A member sends its own API 100 rounds of requests that make no job. In the first 6 s of a night the member that was asked then took 1.2 and 1.2 processor seconds against 1.5 and 1.6,
and the leader 1.2 and 1.2 against 1.7 and 1.7. With a client on one core the night came in no sooner. A whole practice cluster inside each member would also compile the
scheduler, but was not tried: its threads would compete with the real catalog's heartbeats.

## Wrong guesses

- **The store's look-ups are not the cost.** With their links and their serving they take 7 to 9 ms of a revision when warm, beside 80 ms of its driver's thread, and they overlap with the labelling of
  the next task. So they were not batched. What did show was false misses, which we put down to the timeout of 1 s on starved nodes. A reader now waits 4 s if neither holder has answered.
- **The driver has no hot spot.** It takes 80 ms warm and 120 to 150 ms in a node's first 30 jobs: reading 40%, labelling 22%, warnings 9%, counterexamples 5%, packing the result 5%. That
  is 0.1 s of 400 nodes a night. Collections add 45 ms, since a one-core node's heap stays near 120 MB and is collected whole every few jobs.
