package org.reachline.compose;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.reachline.compose.diagram.Forest;

/** Keeps what long searches have found, while there is room. A claim that fails is judged once more for its trace. */
final class RememberedSearches {
    private final SymbolicTask task;
    private final long leastWork;
    private final List<Search> searches = new ArrayList<>();

    /** Its sets are all emptied at once, and stay right even then. */
    private record Search(Object kind, List<Forest.Root> through, List<Forest.Root> goal, List<Forest.Root> found) {}

    RememberedSearches(SymbolicTask task, long leastWork) {
        this.task = task;
        this.leastWork = leastWork;
    }

    /** Returns a new set. The search must find the same whenever the other arguments are equal, and nothing outside these sets. */
    TaskSet find(Object kind, TaskSet through, TaskSet goal, Supplier<TaskSet> search) {
        for (Search known : searches) {
            if (holds(known.goal, goal) && holds(known.through, through) && known.kind.equals(kind)) {
                return new TaskSet(task, mode -> known.found.get(mode.index()).get());
            }
        }
        long begun = task.forest.meter.work();
        TaskSet found = search.get();
        if (task.forest.meter.work() - begun > leastWork) {
            searches.add(new Search(kind, spare(through), spare(goal), spare(found)));
        }
        return found;
    }

    private boolean holds(List<Forest.Root> roots, TaskSet set) {
        return task.modes.stream().allMatch(mode -> roots.get(mode.index()).get() == set.in(mode));
    }

    private List<Forest.Root> spare(TaskSet set) {
        return task.modes.stream()
                .map(mode -> task.forest.holdIfRoom(set.in(mode)))
                .toList();
    }
}
