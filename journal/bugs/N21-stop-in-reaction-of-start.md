# A timer that FORTE would not stop counted as stopped

A known issue, looked at by a model.

**How it showed.** FORTE 3.1.0 let an `E_DELAY` expire that got START and STOP in one reaction, and an `E_RDELAY` with two STARTs expired twice. Both were run.

**Cause.** FORTE handles removals before additions at each tick. The model's timer had one clock, and was cancelled.

**Fix.** A first try only warned. Now a timer has two clocks and FORTE's flag `mActive`, by the source of `CTimerHandler`, `CTimedFB`, `E_DELAY` and `E_RDELAY`. FORTE was not run again.
The second clock and the flag are *dormant*: they join the state only once a reaction writes them, so other controllers keep their states.

**Tests.** `BlockWiringTest.aStartCannotBeCancelledInItsOwnReaction` and the two after it. `RandomControllersTest` holds the net to the blocks with both clocks.

**Cost.** A third start that has yet to expire fails `no_queue_overflow`, although FORTE keeps any number.

**Still open.** Two reactions within one millisecond. A further clock of 1 ms for each timer could tell them. But a controller alone may get START and STOP at one moment again and again, so its starts would pile up without end, and every such controller would fail.
That needs a state for "any number of starts", which may expire at any time. The warning now names each timer that one reaction starts and another cancels. The known issue is `aTimerThatTheNextReactionStopsAtOnceStillExpires`.
