package org.reachline.check.plan;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Answer;
import org.reachline.check.CoveringTask;
import org.reachline.check.Failures;
import org.reachline.check.TaskRun;
import org.reachline.check.TaskRunner;
import org.reachline.explore.shard.Sighting;
import org.reachline.model.Model;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Progress;
import org.reachline.model.task.Witness;

/**
 * Joins identical tasks that are under way at the same time, where the options allow it. A shared run ends when nobody
 * wants it any more, and its work is credited to one of those who do. Thread-safe.
 */
public final class SharedRuns implements TaskRunner {
    private final TaskRunner runner;
    private final Map<Key, Shared> underWay = new HashMap<>();

    private record Key(ByteBuffer task, CheckOptions options) {}

    private record Shared(TaskRun run, RunRequest request, List<Claim> claims) {}

    private record Refused(CompletableFuture<Answer> answer) implements TaskRun {
        @Override
        public Progress progress() {
            return Progress.NONE;
        }

        @Override
        public void cancel() {}
    }

    public SharedRuns(TaskRunner runner) {
        this.runner = runner;
    }

    @Override
    public TaskRun start(byte[] task, CheckOptions options) {
        return start(task, options, List.of());
    }

    @Override
    public TaskRun start(byte[] task, CheckOptions options, List<String> claimNames) {
        return join(RunRequest.exactly(task, options, claimNames));
    }

    /** Joins the run of the same task, or else starts one if the request allows it. */
    public TaskRun join(RunRequest request) {
        Supplier<TaskRun> start = () -> runner.start(request.task(), request.options(), request.claimNames());
        if (!Planner.mayShareResults(request.options())) {
            return start.get();
        }
        Key key = new Key(ByteBuffer.wrap(request.task()), request.options());
        Claim claim;
        boolean first;
        synchronized (this) {
            first = !underWay.containsKey(key);
            Optional<Shared> serving = first && request.patient()
                    ? request.questions()
                            .bestServedBy(
                                    underWay.values(), other -> other.request().questions())
                    : Optional.empty();
            if (serving.isPresent()) {
                return new Refused(CompletableFuture.failedFuture(
                        new RunRequest.Overlap(serving.orElseThrow().request().task())));
            }
            Shared shared = underWay.computeIfAbsent(key, _ -> new Shared(start.get(), request, new ArrayList<>()));
            claim = new Claim(key, shared);
            shared.claims().add(claim);
        }
        if (first) {
            var _ = claim.shared
                    .run()
                    .answer()
                    .whenComplete((answer, failure) -> deliver(key, claim.shared, answer, failure));
        }
        return claim;
    }

    @Override
    public CompletableFuture<List<Witness>> trace(byte[] task, List<Sighting> sightings, Duration allowance) {
        return runner.trace(task, sightings, allowance);
    }

    @Override
    public CompletableFuture<Void> keepGraph(Model model, List<CoveringTask> cover) {
        return runner.keepGraph(model, cover);
    }

    private void deliver(Key key, Shared shared, Answer answer, @Nullable Throwable failure) {
        List<Claim> claims;
        synchronized (this) {
            underWay.remove(key, shared);
            claims = List.copyOf(shared.claims());
        }
        for (int index = 0; index < claims.size(); index++) {
            if (failure != null) {
                claims.get(index).answer.completeExceptionally(failure);
            } else {
                claims.get(index).answer.complete(index == 0 ? answer : Answer.reusing(answer.outcome()));
            }
        }
    }

    /** One job's interest in a shared run. */
    private final class Claim implements TaskRun {
        private final Key key;
        private final Shared shared;
        private final CompletableFuture<Answer> answer = new CompletableFuture<>();

        Claim(Key key, Shared shared) {
            this.key = key;
            this.shared = shared;
        }

        @Override
        public CompletableFuture<Answer> answer() {
            return answer;
        }

        @Override
        public Progress progress() {
            return shared.run().progress();
        }

        @Override
        public List<Sighting> sightings() {
            return shared.run().sightings();
        }

        @Override
        public Optional<Answer> interim() {
            return shared.run().interim();
        }

        @Override
        public CompletableFuture<Void> missedStore() {
            return shared.run().missedStore();
        }

        @Override
        public void confirm() {
            shared.run().confirm();
        }

        @Override
        public void cancel() {
            boolean last;
            synchronized (SharedRuns.this) {
                last = shared.claims().remove(this) && shared.claims().isEmpty() && underWay.remove(key, shared);
            }
            answer.completeExceptionally(Failures.cancelled());
            if (last) {
                shared.run().cancel();
            }
        }
    }
}
