# Three revisions of a night were never seen to end

Row KU12, which has no case. A model that timed 0.5.0 on 400 machines stopped `generate night --largest 2e9 --seed 35` after 200 s, with three controllers left. Nobody knew whether they were slow or stuck.

**Check.** Yesterday's model and all 108 revisions that change a controller were checked at 3ef812a7, by one command with 4 threads and 7 GB on a busy machine.
All ended within 611 s and 2,480 processor seconds. All were complete, with every property decided and no trace left out.

**Result.** No model of that night hangs an engine, so nothing was changed, and there is no test. This does not show why the cluster needed over 200 s: that run cannot be repeated on one machine.
The earlier nights that were stopped, with lines of over 1e10 states, were not run again.
