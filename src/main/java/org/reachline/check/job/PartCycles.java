package org.reachline.check.job;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.reachline.canonical.CanonicalTask;
import org.reachline.task.Task;
import org.reachline.warning.CycleSample;
import org.reachline.warning.FrozenStates;

/**
 * Samples each part of a model apart for cycles that take no time. Revisions share most of their parts, so the process
 * remembers what it found in each. Thread-safe.
 *
 * @param byConfiguration the answer that covers each entered configuration
 * @param parts how many answers share the work
 */
record PartCycles(Map<Integer, PartAnswer> byConfiguration, int parts) implements CycleSample {
    private static final long WORK_OF_A_MODEL = 400_000;
    private static final long LEAST_WORK_OF_A_PART = 100_000;
    private static final long REMEMBERED_BYTES = 4 << 20;

    /** For each configuration of the decoded task, its cycle. */
    private static final Cache<Sampling, List<Optional<List<Integer>>>> FOUND = CacheBuilder.newBuilder()
            .maximumWeight(REMEMBERED_BYTES)
            .<Sampling, List<Optional<List<Integer>>>>weigher(
                    (sampling, _) -> sampling.task().capacity())
            .build();

    private record Sampling(ByteBuffer task, long work) {}

    @Override
    public Optional<List<Integer>> cycleIn(int configuration) {
        ModelPart part = requireNonNull(byConfiguration.get(configuration)).part();
        CanonicalTask task = part.canonical();
        int inPart = part.configurations().indexOf(configuration);
        long work = Math.max(LEAST_WORK_OF_A_PART, WORK_OF_A_MODEL / parts);
        Sampling sampling = new Sampling(ByteBuffer.wrap(task.bytes()), work);
        List<Optional<List<Integer>>> cycles = FOUND.getIfPresent(sampling);
        if (cycles == null) {
            cycles = cycles(task, work);
            FOUND.put(sampling, cycles);
        }
        return cycles.get(task.decodedIndex(inPart)).map(cycle -> task.restoreTransitions(inPart, cycle));
    }

    private static List<Optional<List<Integer>>> cycles(CanonicalTask task, long work) {
        Task decoded = CanonicalTask.decode(task.bytes());
        return IntStream.range(0, decoded.model().configurations().size())
                .mapToObj(new FrozenStates(decoded, work)::cycleIn)
                .toList();
    }
}
