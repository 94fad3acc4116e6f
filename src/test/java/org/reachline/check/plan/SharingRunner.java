package org.reachline.check.plan;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.reachline.check.Answer;
import org.reachline.check.Failures;
import org.reachline.check.TaskRun;
import org.reachline.check.TaskRunner;

/** Stands in for a scheduler: requests for one task share its run, and a patient one is referred to a run that serves it. */
final class SharingRunner {
    private final TaskRunner engine;
    private final Map<ByteBuffer, Shared> underWay = new LinkedHashMap<>();

    private record Shared(TaskRun run, RunRequest request, List<CompletableFuture<Answer>> askers) {}

    private record Interest(Shared shared, CompletableFuture<Answer> answer) implements TaskRun {
        @Override
        public Optional<Answer> interim() {
            return shared.run().interim();
        }

        @Override
        public void confirm() {
            shared.run().confirm();
        }

        @Override
        public void cancel() {
            answer.completeExceptionally(Failures.cancelled());
            if (shared.askers().stream().allMatch(CompletableFuture::isDone)) {
                shared.run().cancel();
            }
        }
    }

    SharingRunner(TaskRunner engine) {
        this.engine = engine;
    }

    TaskRun join(RunRequest request) {
        underWay.values().removeIf(shared -> shared.run().answer().isDone());
        ByteBuffer key = ByteBuffer.wrap(request.task());
        Optional<Shared> serving = request.patient() && !underWay.containsKey(key)
                ? request.questions()
                        .bestServedBy(
                                underWay.values(), other -> other.request().questions())
                : Optional.empty();
        if (serving.isPresent()) {
            return new Interest(
                    serving.get(),
                    CompletableFuture.failedFuture(
                            new RunRequest.Overlap(serving.get().request().task())));
        }
        Shared shared = underWay.computeIfAbsent(
                key, _ -> new Shared(engine.start(request.task(), request.options()), request, new ArrayList<>()));
        boolean first = shared.askers().isEmpty();
        shared.askers()
                .add(shared.run().answer().thenApply(answer -> first ? answer : Answer.reusing(answer.outcome())));
        return new Interest(shared, shared.askers().getLast());
    }
}
