# Running the tests in four minutes

## The problem

CI took 28 minutes on 32 cores. Surefire ran two JVMs on any machine, each class ran its cases one by one, and the linters took their turn first.

With 24 JVMs, the 266 classes take 4,400 s between them, and 5,250 s of processor time with the processes that they start. So 32 cores cannot do better than 165 s, and 24 JVMs
not better than 185 s. Half a minute of compiling comes first. The longest classes were:

| Class | Before, s | After, s | Why it is long |
|---|---|---|---|
| `LocalClusterTest` | 290 | 157 | Starts processes; one case takes 85 s |
| `RecoveryDiskTest` | 198 | 202 | Waits for the catalog's timeouts |
| `ExtremeJobsTest` | 172 | 203 | Eight models on one cluster |
| `LauncherTest` | 152 | under 100 | Starts processes |
| `SimulatedNightTest` | 147 | under 100 | Simulates on one thread |

## What was tried

One run each, on 32 cores and 125 GiB.

| Set-up | Time |
|---|---|
| Two JVMs, after the linters (the last release's CI) | 28 min |
| 24 JVMs in the order of the file system, with no linter | 6:10 |
| Also the longest classes first, the cases of three classes side by side, and the linters beside the tests | 4:04 |

The last three changes were not timed apart. In the run of 6:10, `LocalClusterTest` started late, and ran alone for the last minute. By its 290 s, the order alone would give about 5:15.

- **The order.** Surefire's `balanced` order reads the times of an earlier run, and a fresh clone has none. Since 3.5.5 that file's name can be fixed, so `scripts/test` writes it from
  `scripts/long-tests`. A class that the file lacks goes before all others, so each class gets a line. A stale line only costs time.
- **Cases side by side, and no split.** An annotation does what three or four files with a shared fixture would. JUnit's plain pool of threads runs them. Its fork-join pool would have
  held the parallel streams of the seeded tests to its few threads.
- **Two long classes stay as they were.** `ExtremeJobsTest` waits after each case until its nodes are idle, so its cases cannot overlap. The catalog's tests were about to be replaced.
  Both are at the bound that the total work sets, so a split would gain half a minute at most.
- **The linters** compile into a folder of their own. One Maven compiles first, so that two do not fetch the same libraries at once.
- **Ports.** Five classes found a free port by listening on it and closing it, and the audit and `cluster up` pick one at random. Another JVM can take such a port while its node is down.
  No run showed that, but overlapping clusters make it likelier, so those tests now reserve their ports. `LauncherTest` and `ExtremeJobsTest` still let `cluster up` choose, from another range.

## Two cores

Two cores get two JVMs and one case at a time, as before. The suite was run in eight parts at once, each held to two cores that other work used too, and one of them through `scripts/test`.
All 2,498 cases passed or were skipped as known issues. It was not run in one piece there, or under a limit of 24 GiB.

A later suite of 2,937 cases, at 0bf5e892, passed in one piece on two cores in 62 minutes, with 89 minutes of processor time.

## When the suite had grown to 6:09

Its classes took 6,740 s between them, so 24 JVMs were full for about 290 s. The rest was a tail: two classes of 92 and 112 s were missing from the list, and started late. The longest class, of 280 s, was as long as the work.

| Change | Gain |
|---|---|
| The list has every class of 15 s or more | The same times, replayed in the new order, end after 289 s |
| The launcher's limits on inlining, and three threads each for the collector and the compilers | Two JVMs on three cores, told that they have 32, ran 201 cases in 71 and 74 s for 98 and 129, with 170 and 174 processor seconds for 254 and 307. That crowds a JVM's threads more than 32 cores do. |
| The cases of `LocalExplorerTest` side by side | 130 s on three cores, where it took 280 s in the suite |
| The launcher's copy is built, and the linters start, while the tests are compiled | Not timed. `ExtremeJobsTest` spent 55 of its 264 s outside its cases, and several classes wait for that copy. |

More JVMs were not tried, since 25 heaps of 4 GiB are all that the memory is sure to hold.

## Wrong guesses

- **That the catalog's tests would be the longest.** The longest was one of the seven classes that the earlier timing had left out.
- **That timeouts would strike under load.** The load average passed 90, and no test failed.
