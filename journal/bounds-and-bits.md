# Bounds, bits and restarts

**Problem.** A state should fit one word with its hint, but bounds are rarely declared, and a wrong guess restarts the
exploration.

**Safe places.** Groups that share one token come from the relation of places that may be marked together, a fixpoint
over bit sets. I chose it over minimal invariants, whose number can explode with forks and joins, and which miss nets
that lose tokens; the two were not compared. AirplaneLD-PT-0100 packs 719 places into 27 bits, Peterson-PT-4 480 into 47,
and AutoFlight-PT-06a 157 into 43. Trying only one seed for each group was faster but took AutoFlight-PT-04a from 30 bits
to 46, so only groups of more than 64 places are seeded once.

**Counters.** Farkas' elimination gives bounds, and Gaussian elimination drops implied places: kanban8 takes 44 bits. At
first a proven bound was used only if it cost at most one bit more than the guess. Angiogenesis-PT-05 and
GPPP-PT-C0001N0000000100 then restarted, the latter after 626,557 states. Now a proof may cost twice the bits, and
neither did in its first million states. Both need two words. DoubleExponent-PT-003 restarted three times.

**Modules that are unbounded alone.** A furnace that hands out permits is bounded only by the line around it. Listing its
space to the limit cost 160 to 450 ms a task, to no end. Now 512 states are listed first, and a place with more tokens
than the module's own numbers explain is capped at once. The cap is widened like any other guess.

**Small tasks.** A probe of about 5,000 edges comes first. If it sees every state, nothing else is prepared. It may go on
longer where long timers would make the tables dear.

**Unbounded models.** Coverability trees do not work with tests and time, where more tokens can disable a step. A walk
instead looks for a stretch that returns to the same clocks with more tokens, in places that stay above every threshold.
That finds a counter at the end of line5-timed (5e8 states for each count) before exploring starts.
