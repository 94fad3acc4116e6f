# Timing 0.5.0

## Questions for many machines

1. **64 machines.** Keeping and exporting a graph has only run on local processes. Does a graph of 1e9 states, kept by dozens of owners, reach the store over real links? Is its export still right when machines lose power during it, and does the client's link become the limit? Also, do the nights of `generate night` run at full size with machines failing? The manual's figures are to come from those, and they have never run on a cluster.
2. **400 machines, once, on the final code.** What do those nights and `modes.py` take at the size of the goal, with a machine lost every minute? The last run with faults was of a much slower build, and a night's tail does not scale down to fewer machines.
3. **64 machines again.** The first run showed two faults that local processes cannot: links that outlive a power cut, and a race of methods that circles on groups of eight nodes or more. Are both gone under the same faults, and do other seeds show more?
