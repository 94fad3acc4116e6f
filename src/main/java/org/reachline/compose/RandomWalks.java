package org.reachline.compose;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.reachline.compose.diagram.Meter;
import org.reachline.compose.diagram.VectorSuccessors;

/**
 * Walks at random through a configuration without time. Where hundreds of transitions are enabled at once, a search
 * that weighs every successor crawls, while a goal that is hard to avoid is met by the first walk. Deterministic.
 */
final class RandomWalks {
    private static final int FIRST_LENGTH = 256;
    private static final int MAX_LENGTH = 8_192;
    private static final int VALUES_COPIED_PER_WORK = 64;

    private final SymbolicConfiguration mode;
    private final Meter meter;
    private final VectorSuccessors successors;
    private final SplittableRandom random = new SplittableRandom(0);

    RandomWalks(SymbolicConfiguration mode, Meter meter) {
        this.mode = mode;
        this.meter = meter;
        successors = new VectorSuccessors(meter);
    }

    /** Shows each state of ever longer walks, by a path without loops, until that is enough or the work is spent. */
    void run(long work, Consumer<Visit> observer, BooleanSupplier done) {
        long end = meter.work() + work;
        for (long length = FIRST_LENGTH;
                meter.work() < end && !done.getAsBoolean();
                length = Math.min(2 * length, MAX_LENGTH)) {
            Map<Visit, Visit> passed = new HashMap<>();
            Visit visit = new Visit(mode, mode.declared(), null, 0, Visit.NO_SWITCH);
            for (long step = 0; step < length && meter.work() < end && !done.getAsBoolean(); step++) {
                visit = passed.computeIfAbsent(visit, first -> first);
                observer.accept(visit);
                List<int[]> next = new ArrayList<>();
                successors.forEach(visit.state, mode.dynamics().step(), next::add);
                meter.spend(visit.state.length + next.size() * (1 + visit.state.length / VALUES_COPIED_PER_WORK));
                if (next.isEmpty()) {
                    break;
                }
                visit = new Visit(mode, next.get(random.nextInt(next.size())), visit, 0, Visit.NO_SWITCH);
            }
        }
    }
}
