# Scaling untimed searches

## The question for many machines

Kanban 10 took 33 s on 128 one-core machines, where release 0.6.0 had taken 6 to 7 s on other machines. Was that the code, or the machines? And what does a silent one of 128 cost?
One machine cannot tell, since it has neither their links nor their unequal processors. So both builds run in turn on the same 130 machines.

A second visit asks what the mends of the first gain, what the giants take on 128, and what a fault every 30 s costs six machines now that a paused one is given up after 8 s again.
