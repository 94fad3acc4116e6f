package org.reachline.check.job;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.task.Task;
import org.reachline.semantics.warning.CycleSample;
import org.reachline.semantics.warning.FrozenStates;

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

    private static final Cache<Sampling, Sample> FOUND = CacheBuilder.newBuilder()
            .maximumWeight(REMEMBERED_BYTES)
            .<Sampling, Sample>weigher((sampling, _) -> sampling.task().capacity())
            .build();

    private record Sampling(ByteBuffer task, long work) {}

    /** @param cycles one for each configuration of the decoded task */
    private record Sample(List<Optional<List<Integer>>> cycles, boolean exhaustive) {}

    static PartCycles of(List<PartAnswer> answers) {
        Map<Integer, PartAnswer> byConfiguration = new HashMap<>();
        answers.forEach(answer -> answer.shares().keySet().forEach(index -> byConfiguration.put(index, answer)));
        return new PartCycles(byConfiguration, answers.size());
    }

    @Override
    public Optional<List<Integer>> cycleIn(int configuration) {
        ModelPart part = partOf(configuration);
        CanonicalTask task = part.canonical();
        int inPart = part.configurations().indexOf(configuration);
        return sample(task)
                .cycles()
                .get(task.decodedIndex(inPart))
                .map(cycle -> task.restoreTransitions(inPart, cycle));
    }

    /** Whether the sample has a cycle in a configuration, or shows that there is none. */
    boolean settles(int configuration) {
        return cycleIn(configuration).isPresent()
                || sample(partOf(configuration).canonical()).exhaustive();
    }

    private ModelPart partOf(int configuration) {
        return requireNonNull(byConfiguration.get(configuration)).part();
    }

    private Sample sample(CanonicalTask task) {
        long work = Math.max(LEAST_WORK_OF_A_PART, WORK_OF_A_MODEL / parts);
        Sampling sampling = new Sampling(ByteBuffer.wrap(task.bytes()), work);
        Sample sample = FOUND.getIfPresent(sampling);
        if (sample == null) {
            Task decoded = CanonicalTask.decode(task.bytes());
            FrozenStates states = new FrozenStates(decoded, work);
            sample = new Sample(
                    IntStream.range(0, decoded.model().configurations().size())
                            .mapToObj(states::cycleIn)
                            .toList(),
                    states.isExhaustive());
            FOUND.put(sampling, sample);
        }
        return sample;
    }
}
