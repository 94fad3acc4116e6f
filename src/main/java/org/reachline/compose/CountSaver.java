package org.reachline.compose;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.reachline.compose.diagram.Forest;
import org.reachline.states.markings.MarkingDiagram;

/** Gives a {@link SavedCount} of one attempt to its {@link Budget}, whenever that asks for one and the diagrams allow it. */
final class CountSaver {
    /** That of a trial, whose progress nobody keeps. */
    static final CountSaver NONE = new CountSaver(_ -> {}, 0, 0, false);

    private final Budget budget;
    private final int layout;
    private final long earlierWork;
    private boolean savedAll;

    /** {@code savedAll} says that the attempt begins with a complete count. */
    CountSaver(Budget budget, int layout, long earlierWork, boolean savedAll) {
        this.budget = budget;
        this.layout = layout;
        this.earlierWork = earlierWork;
        this.savedAll = savedAll;
    }

    boolean isDue() {
        return !savedAll && budget.wantsSavedCount();
    }

    /** It makes no nodes, so it may be called in the middle of another operation. */
    void save(SymbolicTask task, ToIntFunction<SymbolicConfiguration> moments, boolean complete) {
        savedAll = complete;
        long work = earlierWork + task.forest.meter.work();
        Map<Integer, List<int[]>> levels = new TreeMap<>();
        task.modes.forEach(mode -> levels.put(mode.index(), mode.placesByLevel()));
        budget.saveCount(() -> {
            MomentCopier copier = new MomentCopier(task);
            List<Supplier<MarkingDiagram>> copies = task.modes.stream()
                    .filter(mode -> moments.applyAsInt(mode) != Forest.EMPTY)
                    .flatMap(mode -> copier.copy(mode, moments.applyAsInt(mode)).stream())
                    .toList();
            return copier.isFull()
                    ? Optional.empty()
                    : Optional.of(() -> new SavedCount(
                            layout,
                            work,
                            complete,
                            levels,
                            copies.stream().map(Supplier::get).toList()));
        });
    }
}
