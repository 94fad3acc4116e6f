package org.reachline.compose;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.reachline.compose.layout.Grain;
import org.reachline.compose.layout.TaskLayouts;
import org.reachline.model.task.ClaimSharing;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Task;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.platform.store.Store;
import org.reachline.semantics.space.Spaces;

/** Composes small tasks in every kind of layout, and in the ways that only large ones take by themselves. Thread-safe. */
public final class Compositions {
    /** Splits every composite, builds every space on demand, tidies all the time and seeks paths from both ends. */
    private static final CompositionTuning AS_IF_LARGE = new CompositionTuning(new Grain(0, 0), 0, 1, 0, 0);

    private static final CompositionTuning GUIDED =
            new CompositionTuning(CompositionTuning.DEFAULT.grain(), 0, Long.MAX_VALUE, 0, Long.MAX_VALUE);

    private final Composer usual;
    private final Composer strained;
    private final Workshop guided;

    public Compositions(MemoryPool memory) {
        usual = new Composer(Store.NONE, memory);
        strained = new Composer(Store.NONE, memory, AS_IF_LARGE);
        guided = new Workshop(new Spaces(Store.NONE), List.of(memory), GUIDED);
    }

    /** Returns each way's outcome, by its name. */
    public Map<String, Outcome> of(Task task) {
        Map<String, Outcome> outcomes = new LinkedHashMap<>();
        outcomes.put("composed", usual.compose(task, _ -> {}).outcome());
        outcomes.put("composed as if large", strained.compose(task, _ -> {}).outcome());
        TaskLayouts layouts = new TaskLayouts(task.model(), guided.spaces(), GUIDED.grain());
        for (int number = 1; layouts.has(number); number++) {
            // Components have too many layouts to try all, and those with one lifted are alike.
            if (number > TaskLayouts.SLOWEST_FIRST && !layouts.byPlaces() && layouts.has(number + 1)) {
                continue;
            }
            int layout = number;
            outcomes.put(
                    "composed in layout " + layout,
                    new CompositionAttempt(guided, _ -> {})
                            .run(
                                    task,
                                    meter -> layouts.build(layout, meter, (_, _) -> {}),
                                    Restoration.none(),
                                    ClaimSharing.ALONE)
                            .outcome());
        }
        return outcomes;
    }
}
