package org.reachline.check.plan;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.reachline.compose.ComposedGraph;
import org.reachline.compose.KeptStates;
import org.reachline.model.canonical.CanonicalNumbering;
import org.reachline.model.task.Share;
import org.reachline.model.task.Task;
import org.reachline.platform.failure.OptionalWork;

/** Keeps the states that composition found for each {@link Stage}, so that it need not find them again. Thread-safe. */
final class StageReuse {
    private final StoredResults results;

    /** A stage's stored value, in the indexes of the task that it was found in. */
    record KeptStage(CanonicalNumbering numbering, Map<Integer, KeptStates> states) {}

    StageReuse(StoredResults results) {
        this.results = results;
    }

    /** Blocks until they are stored. */
    void keep(Task task, ComposedGraph graph) {
        for (Stage stage : Stage.of(task)) {
            Map<Integer, KeptStates> states = new HashMap<>();
            stage.configurations().forEach(index -> graph.states(index).ifPresent(own -> states.put(index, own)));
            if (states.size() == stage.configurations().size()) {
                results.storeStage(stage, new KeptStage(stage.numbering(), states));
            }
        }
    }

    /** Looks up all stages at once, and gives the known states of some configurations. The supplier may block. */
    Supplier<Map<Integer, KeptStates.Known>> lookUp(Task task, Executor executor) {
        List<CompletableFuture<Map<Integer, KeptStates.Known>>> stages = Stage.of(task).stream()
                .map(stage -> CompletableFuture.supplyAsync(
                        () -> OptionalWork.attempt("stored states", () -> Optional.of(known(stage)))
                                .orElse(Map.of()),
                        executor))
                .toList();
        return () -> {
            Map<Integer, KeptStates.Known> known = new HashMap<>();
            stages.forEach(stage -> known.putAll(stage.join()));
            return known;
        };
    }

    private Map<Integer, KeptStates.Known> known(Stage stage) {
        Map<Integer, KeptStates.Known> known = new HashMap<>();
        results.stage(stage).ifPresent(kept -> {
            Renumbering renumbering = new Renumbering(kept.numbering(), stage.numbering());
            kept.states().forEach((index, states) -> {
                Share share = renumbering.share(index, states.share());
                known.put(
                        renumbering.configuration(index),
                        new KeptStates.Known(states, share, renumbering.places(index)));
            });
        });
        return known;
    }
}
