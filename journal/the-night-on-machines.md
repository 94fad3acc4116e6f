# The factory night on separate machines

## The question

The night of 300 revisions in milliseconds takes 107 s in one process on 32 cores. It is to take 180 s on 400 machines of one core, while one is lost each minute.
One machine cannot say what a cold JVM with a single core makes of a revision, what the proofs' look-ups cost when the store is on other machines, or what a lost machine costs them.
So the night runs on 48 such machines: once whole, with a power cut each minute, and once with so few revisions that all start at once, as they will on 400.
