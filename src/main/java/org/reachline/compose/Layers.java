package org.reachline.compose;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Predicate;
import org.reachline.compose.diagram.Forest;

/**
 * A set for each unit of time. The sets of a long wait each name most values of its clock, and differ little. So a late one is held as
 * its difference from its <i>base</i>, whose index is its own without the lowest bit. That takes room in n log n, and not in the square.
 * No method tidies the forest.
 */
final class Layers implements AutoCloseable {
    /** Most waits end sooner, and so are spared the work. */
    private static final int FIRST_DIFFERENCE = 128;

    /** It is more than twice the longest row of bases. */
    private static final int MOST_RECENT = 64;

    private final SymbolicTask task;
    private final Forest forest;
    private final List<Layer> layers = new ArrayList<>();

    /** The sets of some differences, with the one that was used last at the end. */
    private final SequencedMap<Integer, TaskSet> recent = new LinkedHashMap<>();

    private sealed interface Layer {}

    private record Whole(TaskSet set) implements Layer {}

    private record Difference(TaskSet added, TaskSet removed) implements Layer {
        void close() {
            added.close();
            removed.close();
        }
    }

    Layers(SymbolicTask task) {
        this.task = task;
        forest = task.forest;
    }

    /** Takes over a set, which must not change any more. */
    void add(TaskSet set) {
        int index = layers.size();
        if (index >= FIRST_DIFFERENCE) {
            TaskSet base = get(baseOf(index));
            Difference difference = new Difference(set.without(base), base.without(set));
            if (difference.added().cells() + difference.removed().cells() <= set.cells()) {
                layers.add(difference);
                use(index, set);
                return;
            }
            difference.close();
        }
        layers.add(new Whole(set));
    }

    int size() {
        return layers.size();
    }

    /** The set stays valid while one other is fetched or added, and perhaps no longer. */
    TaskSet get(int index) {
        return switch (layers.get(index)) {
            case Whole(TaskSet set) -> set;
            case Difference difference -> {
                TaskSet known = recent.get(index);
                TaskSet set = known == null ? restore(get(baseOf(index)), difference) : known;
                use(index, set);
                yield set;
            }
        };
    }

    TaskSet getLast() {
        return get(layers.size() - 1);
    }

    /** Tells whether a layer has one moment, given a test for it. It makes no set. */
    boolean contains(int index, Predicate<TaskSet> hasMoment) {
        return switch (layers.get(index)) {
            case Whole(TaskSet set) -> hasMoment.test(set);
            case Difference(TaskSet added, TaskSet removed) ->
                hasMoment.test(added) || (!hasMoment.test(removed) && contains(baseOf(index), hasMoment));
        };
    }

    /** Returns the first index, from some one on, of a layer with a moment. There is such a layer. */
    int firstWith(Visit moment, int from) {
        int index = from;
        while (!contains(index, set -> set.contains(moment))) {
            index++;
        }
        return index;
    }

    @Override
    public void close() {
        recent.values().forEach(TaskSet::close);
        for (Layer layer : layers) {
            switch (layer) {
                case Whole(TaskSet set) -> set.close();
                case Difference difference -> difference.close();
            }
        }
    }

    private TaskSet restore(TaskSet base, Difference difference) {
        return new TaskSet(
                task,
                mode -> forest.union(
                        forest.difference(base.in(mode), difference.removed().in(mode)),
                        difference.added().in(mode)));
    }

    private void use(int index, TaskSet set) {
        recent.putLast(index, set);
        if (recent.size() > MOST_RECENT) {
            recent.pollFirstEntry().getValue().close();
        }
    }

    private static int baseOf(int index) {
        return index - Integer.lowestOneBit(index);
    }
}
