# The long runs

## On the code of 7 January

- **`MethodAgreementTest`, 200,000 seeds of each kind, at e540e71:** no method disagreed with the interpreter. The run failed all the same: on the models of the whole language, composition
  declined 41 times where the test allows 21. 22f48e5 declines 41 times too. A declined task is explored, unless `--method compose` forbids that.
- **The audit, 150 faults on 8 nodes, at 82784e5:** 28,687 requests and 2,099 jobs. Its only 7 breaches were crashes of `scripts/checker.py`, which took every trace that is no deadlock for an invariant's.
  It now holds a property's trace to its steps, and the same record is judged without a breach.
- **The whole CI on 2 cores, at db426e0:** 40 minutes. Only `OtherReleaseTest` failed, for a fault that does not depend on the cores.

## On f9ae963, of 8 January

- **`MethodAgreementTest`, 200,000 seeds of each kind:** passed, in 58 minutes on 4 busy cores.
- **`.ci/run` on 2 cores:** passed, in 49 minutes.

## On later code of that day

- **`MethodAgreementTest`, 200,000 seeds of each kind, at 603020e, after the last change of an engine:** passed.
