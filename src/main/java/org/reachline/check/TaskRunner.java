package org.reachline.check;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.reachline.decide.Decisions;
import org.reachline.explore.shard.Sighting;
import org.reachline.model.Model;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Witness;

/** Answers tasks, on this machine or on a cluster. Thread-safe, and never waits for a task or another node. */
@FunctionalInterface
public interface TaskRunner {
    /** The subject of a task that has none of its own. */
    String FURTHER_QUESTION = "a further question";

    /** Starts on a task, given by its canonical bytes. The run is speculative until it is confirmed. */
    TaskRun start(byte[] task, CheckOptions options);

    /** Does the same, and gives the names of the task and of its claims to whoever else shows its progress. */
    default TaskRun start(byte[] task, CheckOptions options, String subject, List<String> claimNames) {
        return start(task, options);
    }

    default boolean hasDeciders() {
        return false;
    }

    /**
     * Starts the deciders on a whole model, if it {@link #hasDeciders}. The run's answers hold {@link Answer#decisions}. It is speculative
     * until it is confirmed, or until the job's other tasks have proved long.
     */
    default TaskRun decide(ParsedModel model, CheckOptions options) {
        throw new UnsupportedOperationException("it has no deciders");
    }

    /** Does the same, but the deciders give up once they have found no verdict for a while. */
    default TaskRun tryDeciding(ParsedModel model, CheckOptions options) {
        return decide(model, options);
    }

    /** Starts a few random walks on a whole model, as a task so short that it passes the deciders of other jobs. It answers as those do. */
    default Optional<TaskRun> walkBriefly(ParsedModel model, CheckOptions options) {
        return Optional.empty();
    }

    /** Starts a further slice of walks, on cores that nothing else wants. Each number gives other walks. It answers as the deciders do. */
    default Optional<TaskRun> walkFurther(ParsedModel model, int number, Decisions known) {
        return Optional.empty();
    }

    /** Stores what was known of a faulty model when its other verdicts had had their time. Completes once that is stored. */
    default CompletableFuture<Void> rememberCutOff(ParsedModel model, Decisions known) {
        return CompletableFuture.completedFuture(null);
    }

    /** Gives what {@link #rememberCutOff} has lately stored. */
    default CompletableFuture<Optional<Decisions>> earlierCutOff(ParsedModel model) {
        return CompletableFuture.completedFuture(Optional.empty());
    }

    /** Gives what the store has of the deciders' work on a model, and starts none. */
    default CompletableFuture<Optional<Answer>> storedDecisions(ParsedModel model, CheckOptions options) {
        return CompletableFuture.completedFuture(Optional.empty());
    }

    /** Tells whether the store has a {@link #noteContradiction contradiction} about any model. That costs less than to ask about one. */
    default CompletableFuture<Boolean> knowsOfContradictions() {
        return CompletableFuture.completedFuture(false);
    }

    /** Has later checks of a model do without its deciders, and begin with some real runs. Completes once that is stored. */
    default CompletableFuture<Void> noteContradiction(ParsedModel model, Decisions runs) {
        return CompletableFuture.completedFuture(null);
    }

    /**
     * Gives a witness for each {@link TaskRun#sightings sighting} of a run that is given up, with the paths that can be
     * found in some time.
     */
    default CompletableFuture<List<Witness>> trace(byte[] task, List<Sighting> sightings, Duration allowance) {
        return CompletableFuture.completedFuture(sightings.stream()
                .map(sighting -> Witness.untraced(sighting.goal(), Witness.Path.NOT_FOUND))
                .toList());
    }

    /** Whether the job's tasks have had cores for so long. In a night they may mostly have waited. */
    default boolean hasWorkedFor(Duration time) {
        return true;
    }

    /** Reads a clock that runs only while the cluster has no leader. That time counts towards no time limit. */
    default long leaderlessMillis() {
        return 0;
    }

    /** Returns a model's result without those changed modules that were only rewired. It never fails. */
    default CompletableFuture<Result> withoutRewiredModules(ParsedModel model, Result result) {
        return CompletableFuture.completedFuture(result);
    }

    /**
     * Publishes a model's whole graph, if those of the answered tasks that cover it are kept. Tells whether the store has all its states, and never
     * fails. A caller that no longer waits completes the future, which ends any retries.
     */
    default CompletableFuture<Boolean> keepGraph(Model model, List<CoveringTask> cover) {
        return CompletableFuture.completedFuture(false);
    }
}
