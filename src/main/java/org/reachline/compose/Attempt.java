package org.reachline.compose;

import static java.util.Objects.requireNonNull;

import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.reachline.compose.diagram.Forest;
import org.reachline.compose.diagram.Meter;
import org.reachline.compose.layout.Level;
import org.reachline.compose.layout.LevelLayout;
import org.reachline.property.ClaimJudge;
import org.reachline.task.Outcome;
import org.reachline.task.Share;
import org.reachline.task.Task;
import org.reachline.task.Verdict;
import org.reachline.task.Witness;
import org.reachline.task.Work;

/** One try at a task, in one of its layouts. It holds memory only while it runs. */
final class Attempt {
    private static final BigInteger MAX_REPORTED = BigInteger.valueOf(Long.MAX_VALUE);

    private final Workshop workshop;
    private final Meter meter;
    private @Nullable Reachability searching;
    private boolean searched;
    private long statesKnown;
    private long nextEstimate;

    /** {@code poll} is called about every millisecond, and may block or throw. */
    Attempt(Workshop workshop, Consumer<Attempt> poll) {
        this.workshop = workshop;
        meter = new Meter(workshop.pools(), () -> {
            estimateIfDue();
            poll.accept(this);
        });
    }

    long work() {
        return meter.work();
    }

    /** Returns a number of moments that the task has at least, worked out now. */
    BigInteger statesFound() {
        return searching == null ? BigInteger.ZERO : searching.known();
    }

    long statesKnown() {
        return statesKnown;
    }

    /** Whether it is looking for the reachable moments, which is where the order of levels can go badly wrong, and can tell how far it is. */
    boolean searching() {
        return searching != null && !meter.inUpkeep();
    }

    /** Whether it has found all reachable moments. */
    boolean searched() {
        return searched;
    }

    /** Returns a composition without components, whose work holds only the explored states. */
    Composition run(Task task, Function<Meter, List<LevelLayout>> layOut) {
        return run(task, layOut, new Restoration(Map.of()));
    }

    Composition run(Task task, Function<Meter, List<LevelLayout>> layOut, Restoration restoration) {
        Tuning tuning = workshop.tuning();
        try (meter) {
            List<LevelLayout> layouts = restoration.arrange(task.model(), layOut.apply(meter));
            SymbolicTask symbolic = new SymbolicTask(task, layouts, new Forest(meter, tuning.tidyBytes()));
            Reachability reachability = new Reachability(symbolic);
            restoration.load(symbolic, reachability);
            searching = reachability;
            reachability.run();
            searching = null;
            estimate(reachability);
            searched = true;
            List<Share> shares = symbolic.modes.stream()
                    .map(mode -> restoration
                            .share(mode)
                            .map(kept -> Census.addingExits(1, kept, symbolic, mode, reachability))
                            .orElseGet(() -> Census.of(symbolic, mode, reachability)))
                    .toList();
            List<Witness> witnesses = new WitnessSearch(symbolic, reachability).find(tuning);
            List<Verdict> verdicts = task.claims().isEmpty()
                    ? List.of()
                    : ClaimJudge.judge(task, new ComposedSets(symbolic, reachability, tuning));
            long explored = layouts.stream()
                    .flatMap(layout -> layout.levels().stream())
                    .mapToLong(Level::exploredStates)
                    .sum();
            return new Composition(
                    new Outcome(true, shares, witnesses, new Work(explored, 0, 0, 0, 0, 0), verdicts, false),
                    List.of(),
                    new ComposedGraph(symbolic, reachability, shares, restoration.restored()));
        }
    }

    private void estimateIfDue() {
        if (searching() && meter.work() >= nextEstimate) {
            estimate(requireNonNull(searching));
        }
    }

    private void estimate(Reachability reachability) {
        nextEstimate = meter.work() + meter.work() / 4;
        statesKnown =
                Math.max(statesKnown, reachability.known().min(MAX_REPORTED).longValueExact());
    }
}
