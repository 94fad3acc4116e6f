package org.reachline.tools.bench;

import com.google.common.base.Stopwatch;
import com.google.common.hash.Hashing;
import java.time.Duration;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.reachline.check.Result;
import org.reachline.check.Status;
import org.reachline.check.plan.Forecast;
import org.reachline.check.plan.RaceTerms;
import org.reachline.cluster.protocol.AttemptSpec;
import org.reachline.cluster.protocol.JobEnding;
import org.reachline.cluster.protocol.JobSpec;
import org.reachline.cluster.protocol.NodeSpeed;
import org.reachline.cluster.protocol.Packed;
import org.reachline.cluster.protocol.TaskEnding;
import org.reachline.cluster.protocol.TaskSpec;
import org.reachline.cluster.worker.Engine;
import org.reachline.explore.Assignment;
import org.reachline.explore.CheckpointLog;
import org.reachline.model.task.Estimate;
import org.reachline.model.task.Progress;
import org.reachline.platform.transport.Peer;

/**
 * An engine that checks nothing, so that one process can load a leader as a thousand busy nodes would. Each job asks for tasks of its own,
 * and each task, which leaves its method to the scheduler, sleeps for as long as its forecast says. Tasks, answers and results are random bytes, about as many as a night's have.
 */
final class SleepingEngine implements Engine {
    static final int TASKS_PER_JOB = 8;

    private static final int CARGO_BYTES = 4_000;
    private static final int RESULT_BYTES = 10_000;

    /** Half of the tasks take under a second, and one in twenty over ten. */
    private static final double SPREAD_OF_TIMES = 1.4;

    private static final long LONGEST_MILLIS = 20_000;

    private record Sleep(CompletableFuture<TaskEnding> ending, Stopwatch watch) implements Coordinator {
        @Override
        public Progress progress() {
            long millis = watch.elapsed().toMillis();
            return new Progress(millis, 1, Progress.Phase.COMPOSING, millis, 1, 0);
        }

        @Override
        public void resize(List<Assignment.Member> members) {}

        @Override
        public void lose(Peer leaver) {}

        @Override
        public void suspend() {
            cancel();
        }

        @Override
        public void cancel() {
            ending.complete(new TaskEnding.Interrupted("woken"));
        }
    }

    @Override
    public Driver drive(JobSpec job, Duration age, Duration spent, TaskRequests requests) {
        Random random =
                new Random(Hashing.sha256().hashUnencodedChars(job.model()).asLong());
        CompletableFuture<?>[] replies =
                new CompletableFuture<?>[job.model().startsWith(PastNights.FOLDER) ? 0 : TASKS_PER_JOB];
        Arrays.setAll(replies, _ -> {
            long millis = Math.min(LONGEST_MILLIS, (long) (1_000 * Math.exp(random.nextGaussian(0, SPREAD_OF_TIMES))));
            return requests.ask(
                    TaskSpec.of(cargo(random, CARGO_BYTES), job.options(), "", Estimate.UNKNOWN)
                            .raced(new RaceTerms(true, 0, new Forecast(true, millis, 1))),
                    true);
        });
        String filling = Base64.getEncoder().encodeToString(cargo(random, RESULT_BYTES));
        Result result =
                new Result.Unanswered(job.model(), job.id(), Status.FAILED, "a benchmark checks nothing: " + filling);
        return new Driver(CompletableFuture.allOf(replies).thenApply(_ -> JobEnding.of(result)), () -> {});
    }

    @Override
    public Coordinator start(AttemptSpec attempt, CheckpointLog checkpoints) {
        TaskEnding answer = new TaskEnding.Answered(0, new Packed(cargo(new Random(attempt.number()), CARGO_BYTES)));
        long millis = attempt.task().estimate(true).cpuMillis();
        return new Sleep(
                new CompletableFuture<TaskEnding>().completeOnTimeout(answer, millis, TimeUnit.MILLISECONDS),
                Stopwatch.createStarted());
    }

    @Override
    public void abort(String run, long attempt) {}

    @Override
    public Set<String> storedRuns() {
        return Set.of();
    }

    @Override
    public void discard(String run) {}

    @Override
    public void useNodes(List<Peer> store, List<Peer> spared) {}

    @Override
    public long usedMemoryBytes() {
        return 0;
    }

    @Override
    public long freeDiskBytes() {
        return Long.MAX_VALUE;
    }

    @Override
    public NodeSpeed speed() {
        return NodeSpeed.UNKNOWN;
    }

    @Override
    public boolean explores() {
        return false;
    }

    private static byte[] cargo(Random random, int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }
}
