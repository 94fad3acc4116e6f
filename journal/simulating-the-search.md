# Simulating the search, and keeping checkpoints

## The simulation

The first port passed at once, and reached almost nothing: 3 of 100 runs resumed, because one call expanded a whole small model.
With small `Portions`, slow steps and evenly spread faults, of 300 runs 104 resume, 106 grow, 96 shrink, 61 use the grid, 133 work
in rounds and 44 spill. The test requires about half of each. It is also stricter than the old one: an attempt may end only if
something failed, and the newest checkpoint's files may not be deleted.

It found:

- A lone owner kept its checkpoint on one machine if the other nodes were idle members, or the coordinator's.
- An order to leave could overtake the order to join, and the attempt then ended after 30 s for want of an answer (1 in 4,000 seeds).
- The counts of owners that had finished were kept when another ran out of memory while counting (2 in 6,000 seeds). The final
  comparison of the two counts caught it.
- Another fault of spilling: see [states on disk](states-on-disk.md).

| Broken on purpose | Seeds that fail, of 300 |
|---|---|
| A cut does not compare the bytes sent and received | 80 |
| A cut does not wait for unsettled workers | 95 |
| A node hands a message to another attempt | 8 |
| The manifest is committed before it is synced | 263 |
| The files are reported before they are synced | 267 |
| A sweep keeps no checkpoint | 170 |
| Spilled slices are cut with batches waiting | 33 |

Reporting an empty list of files went unnoticed at first, since such a checkpoint restarts correctly. The catalog now checks that.

## Unreachable is not damaged

Any failed read used to mark a file as lost. Now a holder says that it has no intact copy, or is asked again. Waiting without end
would hang a job whose holders were destroyed, so the wait is as long as the work would take again, from 30 s to 2 minutes, and
once for each node in an attempt. Asking holders in turn costs a 10 s timeout for each file of a destroyed machine. Asking all
doubles the traffic. So a holder that is known to be up is asked alone, and otherwise all are.

## Garbage

Deleting the files of known manifests misses those of failed checkpoints and crashed attempts. Names carry the attempt and the
number, so each checkpoint's order now carries a rule, and each node applies it to its own folder. That also spares the
coordinator a call for each file. A commit that failed may have taken effect, so its files are kept.

A checkpoint of clock sets holds everything. On one machine the next comes after 60 times the pause of the last, and on a cluster
after 20 times. `agv_8` held for 1.7 s of 97 s, on a machine with three times more work than cores.
