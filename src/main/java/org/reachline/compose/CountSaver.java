package org.reachline.compose;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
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

    /**
     * Some moments of a configuration.
     *
     * @param doneParts see {@link org.reachline.compose.diagram.TimeSaturation#resume}. None if they need not be closed under steps.
     */
    record Progress(int moments, List<Integer> doneParts) {
        static Progress closed(int moments) {
            return new Progress(moments, List.of(moments));
        }
    }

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
    void save(SymbolicTask task, Function<SymbolicConfiguration, Progress> progress, boolean complete) {
        savedAll = complete;
        long work = earlierWork + task.forest.meter.work();
        Map<Integer, List<int[]>> levels = new TreeMap<>();
        task.modes.forEach(mode -> levels.put(mode.index(), mode.placesByLevel()));
        budget.saveCount(() -> {
            MomentCopier copier = new MomentCopier(task);
            Map<SymbolicConfiguration, Supplier<MarkingDiagram>> copies = new LinkedHashMap<>();
            task.modes.stream()
                    .filter(mode -> progress.apply(mode).moments() != Forest.EMPTY)
                    .forEach(mode -> copier.copy(mode, progress.apply(mode).moments())
                            .ifPresent(copy -> copies.put(mode, copy)));
            if (copier.isFull()) {
                return Optional.empty();
            }
            List<Supplier<SavedCount.Moments>> all = new ArrayList<>();
            copies.forEach((mode, copy) -> all.add(withDoneParts(copier, mode, copy, progress.apply(mode))));
            return Optional.of(() -> new SavedCount(
                    layout,
                    work,
                    complete,
                    levels,
                    all.stream().map(Supplier::get).toList()));
        });
    }

    /** The later parts are left out if there is no room for them. */
    private static Supplier<SavedCount.Moments> withDoneParts(
            MomentCopier copier, SymbolicConfiguration mode, Supplier<MarkingDiagram> moments, Progress progress) {
        boolean closed = progress.equals(Progress.closed(progress.moments()));
        List<Supplier<MarkingDiagram>> parts = progress.doneParts().stream()
                .takeWhile(_ -> !closed && !copier.isFull())
                .flatMap(part -> copier.copy(mode, part).stream())
                .toList();
        return () -> new SavedCount.Moments(
                moments.get(), closed, parts.stream().map(Supplier::get).toList());
    }
}
