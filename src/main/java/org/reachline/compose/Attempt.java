package org.reachline.compose;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.reachline.compose.diagram.Forest;
import org.reachline.compose.diagram.Meter;
import org.reachline.compose.layout.ComponentLayouts;
import org.reachline.compose.layout.Layout;
import org.reachline.compose.layout.Level;
import org.reachline.compose.layout.PlaceLayouts;
import org.reachline.model.Instance;
import org.reachline.space.Spaces;
import org.reachline.task.MemoryPool;
import org.reachline.task.Outcome;
import org.reachline.task.Share;
import org.reachline.task.Task;
import org.reachline.task.Witness;
import org.reachline.task.Work;

/** One run of the composer on one task. */
final class Attempt {
    private static final BigInteger MAX_REPORTED = BigInteger.valueOf(Long.MAX_VALUE);

    private final Budget budget;
    private final Meter meter;
    private final List<ComponentUse> components = new ArrayList<>();
    private @Nullable Reachability reachability;
    private long statesKnown;
    private long nextEstimate;

    Attempt(List<MemoryPool> pools, Budget budget) {
        this.budget = budget;
        meter = new Meter(pools, this::poll);
    }

    Composition run(Task task, Spaces spaces) {
        try (meter) {
            budget.poll(0);
            List<Layout> layouts = PlaceLayouts.of(task.model(), meter)
                    .map(List::of)
                    .orElseGet(() -> ComponentLayouts.of(task.model(), spaces, meter, this::used));
            long t0 = System.nanoTime();
            SymbolicTask symbolic = new SymbolicTask(task, layouts, meter);
            Reachability found = new Reachability(symbolic);
            reachability = found;
            found.run();
            long t1 = System.nanoTime();
            estimate(found);
            reachability = null;
            List<Share> shares = symbolic.modes.stream()
                    .map(mode -> Census.of(symbolic, mode, found))
                    .toList();
            long t2 = System.nanoTime();
            List<Target> reachable = symbolic.modes.stream()
                    .flatMap(mode -> Target.all(symbolic, mode).stream()
                            .filter(target -> target.select().applyAsInt(found.moments(mode)) != Forest.EMPTY))
                    .toList();
            List<Witness> witnesses = WitnessSearch.find(symbolic, reachable);
            if (Boolean.getBoolean("t"))
                System.err.printf(
                        "[reach %d census %d witness %d work %dk] ",
                        (t1 - t0) / 1000000,
                        (t2 - t1) / 1000000,
                        (System.nanoTime() - t2) / 1000000,
                        meter.work() / 1000);
            return new Composition(new Outcome(true, shares, witnesses, work(layouts)), List.copyOf(components));
        }
    }

    private void used(int configuration, Instance instance, boolean built) {
        components.add(new ComponentUse(configuration, instance.path(), built));
        budget.used(components.getLast());
    }

    private Work work(List<Layout> layouts) {
        long built = components.stream().filter(ComponentUse::built).count();
        long explored = layouts.stream()
                .flatMap(layout -> layout.levels().stream())
                .mapToLong(Level::exploredStates)
                .sum();
        return new Work(explored, built, components.size() - built, 0, 0, 0);
    }

    private void poll() {
        if (reachability != null && meter.work() >= nextEstimate) {
            estimate(reachability);
        }
        budget.poll(statesKnown);
    }

    private void estimate(Reachability found) {
        nextEstimate = meter.work() + meter.work() / 4;
        statesKnown = Math.max(statesKnown, found.known().min(MAX_REPORTED).longValueExact());
    }
}
