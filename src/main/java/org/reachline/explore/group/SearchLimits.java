package org.reachline.explore.group;

import org.reachline.model.task.TraceAllowance;

/**
 * The sizes that shape a run. A simulation shrinks them, so that small models take every path.
 *
 * @param creditBytes how much a worker may send between two polls
 * @param resendBytes how much of what it has last sent a worker keeps at most, so as to send it again after a fault
 * @param mostDirectOwners larger groups on several nodes pass their batches on in several hops
 * @param mostMachinesInRounds owners on more machines may run freely. That takes two or three times the work, but no waiting.
 * @param aloneNanos for how long a search stays on one worker in any case, since most are over by then
 * @param surveyNanos the least time between two looks at the balance of a group
 * @param settlingNanos an owner that has worked for much less shows mostly whether its code is compiled, and not its speed
 * @param gainlessNanos for how long a group may be slower than one owner, before it shrinks to one
 * @param freeSwaps how many times a search may load its memory from files in vain, while others hold that memory
 * @param forwardPathNanos for how long paths are sought only forwards, while the owners wait. Until its code is compiled, that
 *     search can take longer than a small count.
 * @param traceMillis the least {@link TraceAllowance}
 */
public record SearchLimits(
        long creditBytes,
        long resendBytes,
        int mostDirectOwners,
        int mostMachinesInRounds,
        long aloneNanos,
        long surveyNanos,
        long settlingNanos,
        long gainlessNanos,
        int freeSwaps,
        long forwardPathNanos,
        long traceMillis) {
    public static final SearchLimits DEFAULT = new SearchLimits(
            8 << 20,
            16 << 20,
            20,
            48,
            150_000_000,
            1_000_000_000,
            300_000_000,
            3_000_000_000L,
            12,
            3_000_000_000L,
            TraceAllowance.LEAST_MILLIS);
}
