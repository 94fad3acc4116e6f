package org.reachline.check.job;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.reachline.model.Model;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.task.Share;
import org.reachline.model.task.Witness;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.semantics.warning.TimeLockProof;

/**
 * What a complete check knows of its time locks. The count decides them unless memory is short. Then a configuration has none if {@link
 * TimeLockProof} says so. Otherwise its part is searched state by state, which settles it only if the part is small or a
 * time lock turns up.
 *
 * @param witnesses at most one for each configuration, from its part's entries
 * @param undecided the entered configurations in which one was neither found nor ruled out, ascending
 */
record TimeLocks(List<Witness> witnesses, List<Integer> undecided) {
    private static final long REMEMBERED_BYTES = 8 << 20;
    private static final int BYTES_OF_A_MOVE = 100;

    /** Revisions share most of their parts, so the process remembers what it found in each canonical task. */
    private static final Cache<ByteBuffer, TimeLockSample> SAMPLES = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(REMEMBERED_BYTES)
            .<ByteBuffer, TimeLockSample>weigher((task, sample) -> task.capacity()
                    + sample.witnesses().stream()
                            .mapToInt(
                                    witness -> BYTES_OF_A_MOVE * witness.moves().size())
                            .sum())
            .build();

    /** The answers cover the model's graph. */
    static TimeLocks in(Model model, BuiltInProperties properties, List<PartAnswer> answers) {
        List<Witness> witnesses = new ArrayList<>();
        SortedSet<Integer> undecided = new TreeSet<>();
        TraceBudget traces = new TraceBudget(Witness.MAX_MOVES);
        for (PartAnswer answer : answers) {
            Set<Integer> open = answer.shares().entrySet().stream()
                    .filter(share -> !answer.knowsTimeLocks()
                            && properties.seeksTimeLock(share.getKey())
                            && Interruption.unlessInterrupted(
                                            () -> TimeLockProof.fails(model, share.getKey(), share.getValue()))
                                    .orElse(true))
                    .map(Map.Entry::getKey)
                    .collect(Collectors.toCollection(HashSet::new));
            if (answer.knowsTimeLocks()) {
                answer.timeLocks()
                        .filter(witness ->
                                properties.seeksTimeLock(witness.goal().configuration()))
                        .forEach(witnesses::add);
            } else if (!open.isEmpty()) {
                TimeLockSample sample = Interruption.unlessInterrupted(() -> sample(answer))
                        .orElse(new TimeLockSample(List.of(), false));
                for (Witness witness :
                        answer.part().lift(sample.witnesses(), traces::admit).witnesses()) {
                    if (open.remove(witness.goal().configuration())) {
                        witnesses.add(witness);
                    }
                }
                undecided.addAll(sample.exhaustive() ? Set.of() : open);
            }
        }
        return new TimeLocks(witnesses, List.copyOf(undecided));
    }

    private static TimeLockSample sample(PartAnswer answer) {
        byte[] task = answer.part().canonical().bytes();
        TimeLockSample sample = SAMPLES.getIfPresent(ByteBuffer.wrap(task));
        if (sample == null) {
            BigInteger states =
                    answer.shares().values().stream().map(Share::states).reduce(BigInteger.ZERO, BigInteger::add);
            sample = TimeLockSample.of(CanonicalTask.decode(task), states);
            SAMPLES.put(ByteBuffer.wrap(task), sample);
        }
        return sample;
    }
}
