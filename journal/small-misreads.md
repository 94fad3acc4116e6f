# Small misreads of the surroundings

A tester, a model, found six in 0.6.0. Each was mended with the others of its kind.

| Find | Cause | Choice |
|---|---|---|
| `--time-limit 1d` was one second | Java reads the `d` as "double". | `Durations` reads every duration of the command line. It refuses `1M` and `1h30`, which could mean two things. A limit was also cut to 24.9 days; the cut is now at 100 years, so that `1e12` still means "never". |
| Times were an hour off if `TZ` is a rule or a path | The JDK keeps today's offset for a zone that it cannot name. | `SystemZone` then asks the C library, in place of a parser of rules and zone files. A named zone stays with the JDK, since a small container may lack the system's zone files. A log's times were right, since they carry their offset. |
| A mounted output cost the verdict | Linux renames nothing onto a mount point. | `Replacements` overwrites such a file once the draft is whole. It does so only for that error and for a read-only folder: after a full disk it would destroy the earlier file. Connection files go the same way. |
| Parquet needed locks | The error was passed on. | A whole export goes on alone. `--part` is refused, since the locks are all that keeps several writers apart. |
| The launcher took descriptor 9 | A fixed number | Bash picks a free one. |
| `OMP_NUM_THREADS` chose the collector | `nproc` prints it, and knows no quota. | `scripts/count-cores` reads the control groups. Asking a JVM would add its start to every command. |

`count-cores` ignores `-XX:ActiveProcessorCount`. `cluster up` gives that to its nodes with heap sizes of its own, and heeding it would have changed their collector unmeasured.

Two cases of `LauncherTest` posed as a machine of two cores with `OMP_NUM_THREADS`. They now replace `count-cores`, and assert the same.

## The launcher's flags

The fixed JVM flags now lie in `scripts/jvm`, each beside its reason, and the launcher only chooses among the files. For six commands, on one core and on four, the JVM printed the same 566 or 567 flags and properties before and after.
The withdrawal of an earlier JUnit report has moved to `scripts/withdraw-reports`, and not into Java: it is promised even if no JVM starts.

## A second look

Another tester, a model, tried ten odd durations, and the launcher and its JUnit report on a cluster of one node, and found nothing. The two changed cases of `LauncherTest` are as strict as before: only the way of posing as two cores differs.
