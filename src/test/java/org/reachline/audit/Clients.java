package org.reachline.audit;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;

/**
 * The users of a cluster under audit. They submit, repeat, cancel, read, query and export until {@link #finish}. They judge nothing,
 * and need no access to the nodes' machines.
 */
final class Clients implements AutoCloseable {
    /** The owners of the searches among the long jobs have names that start so. */
    static final String SEARCHER = "searcher-";

    static final String COMPOSER = "composer";

    private static final int ENGINEERS = 3;
    private static final int LARGE_EXPLORATIONS = 2;
    private static final Duration TIME_TO_END = Duration.ofMinutes(4);
    private static final Duration RETRY_PAUSE = Duration.ofMillis(200);
    private static final Duration THINKING = Duration.ofMillis(600);

    private interface Request {
        Exchange send(String member) throws IOException, InterruptedException;
    }

    private interface Turn {
        void take(Submissions submissions, SplittableRandom random) throws IOException, InterruptedException;
    }

    private final Recorder recorder;
    private final Workload workload;
    private final Path exports;
    private final TokenUser tokens;
    private final SplittableRandom seeds;
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final List<Future<?>> running = new ArrayList<>();
    private final List<Exchange> accepted = new CopyOnWriteArrayList<>();
    private volatile boolean hasLongJobs;
    private volatile boolean finishing;
    private volatile long deadlineNanos;

    Clients(Recorder recorder, Workload workload, Path exports, long seed) {
        this.recorder = recorder;
        this.workload = workload;
        this.exports = exports;
        this.tokens = new TokenUser(recorder);
        this.seeds = new SplittableRandom(seed);
    }

    /** These last through several faults each, and are few enough to have cores all that time. */
    void startLongJobs() {
        hasLongJobs = true;
        repeatLong(SEARCHER + "zones", (submissions, random) -> watch(submissions.zones(), random));
        repeatLong(SEARCHER + "tenths", (submissions, random) -> watch(submissions.spreadSearch(), random));
        repeatLong(COMPOSER, (submissions, random) -> watch(submissions.composition(), random));
        repeatLong("prover", (submissions, random) -> watch(submissions.toDecide(random.nextInt(3) == 0), random));
    }

    /** Lets those that have been submitted run on. */
    void stopLongJobs() {
        hasLongJobs = false;
    }

    /** By themselves these leave whole nodes idle, which then help with exports. */
    void startGraphsAndTokens() {
        repeat("doorkeeper", THINKING, (_, random) -> tokens.takeTurn(anyMember(random), random));
        for (String owner : List.of("analyst", "archivist")) {
            var graphs = new GraphUser(recorder, workload, exports.resolve(owner));
            repeat(owner, THINKING, (submissions, random) -> {
                Exchange job = follow(submissions.withKnownGraph(owner.equals("archivist")), random);
                // The graph may have lost parts by the second time, or be held by other nodes.
                for (int time = 0; job.succeeded() && time < (finishing ? 1 : 2); time++) {
                    graphs.export(job, random);
                    graphs.query(job, random);
                }
            });
        }
    }

    /** These still leave cores idle, so their groups grow and shrink. */
    void startLongSearches() {
        for (String model : List.of(Workload.TIMED, Workload.UNTIMED)) {
            repeat(
                    Path.of(model).getParent().toString(),
                    THINKING,
                    (submissions, random) -> follow(submissions.longSearch(model), random));
        }
        repeat("passerby", Duration.ofSeconds(8), (submissions, random) -> follow(submissions.smallSearches(), random));
    }

    /** These keep every core busy and many tasks waiting. */
    void startRush() {
        for (int engineer = 0; engineer < ENGINEERS; engineer++) {
            repeat("engineer" + engineer, THINKING, (submissions, random) -> follow(submissions.revision(), random));
        }
        for (int engineer = 0; engineer < LARGE_EXPLORATIONS; engineer++) {
            repeat("large" + engineer, THINKING, (submissions, random) -> follow(submissions.large(), random));
        }
        repeat(
                "nightly",
                Duration.ofSeconds(30),
                (submissions, random) -> followAll(submissions.nightOfModes(), random));
        repeat("careless", Duration.ofSeconds(15), (submissions, random) -> follow(submissions.unbounded(), random));
        repeat("hasty", THINKING, (submissions, random) -> cancelSoon(submissions.revision(), random));
        repeat("script", Duration.ofSeconds(5), (submissions, _) -> submitByCommand(submissions.revision()));
        repeat("reader", RETRY_PAUSE, (_, random) -> readAgain(random));
        repeat(
                AuditedSubmission.BULKY_OWNER,
                Duration.ofSeconds(10),
                (submissions, random) -> follow(submissions.revision(), random));
        repeat("decider", THINKING, (submissions, random) -> watch(submissions.toDecide(false), random));
    }

    /**
     * Call once the faults have stopped. Waits for every job, reads it once more, tries every token, and lists the jobs at each member.
     */
    void finish() throws IOException, InterruptedException, ExecutionException {
        deadlineNanos = System.nanoTime() + TIME_TO_END.toNanos();
        finishing = true;
        for (Future<?> client : running) {
            client.get();
        }
        for (Exchange job : accepted) {
            awaitEnd(job, seeds);
        }
        tokens.useAllEverywhere();
        for (String member : recorder.members()) {
            insist(_ -> recorder.list(member), seeds);
        }
    }

    private void repeatLong(String owner, Turn turn) {
        repeat(owner, THINKING, () -> hasLongJobs, turn);
    }

    private void repeat(String owner, Duration pause, Turn turn) {
        repeat(owner, pause, () -> true, turn);
    }

    private void repeat(String owner, Duration pause, BooleanSupplier goesOn, Turn turn) {
        SplittableRandom random = seeds.split();
        var submissions = new Submissions(workload, owner, random);
        running.add(threads.submit(() -> {
            while (!finishing && goesOn.getAsBoolean()) {
                turn.take(submissions, random);
                Thread.sleep(random.nextLong(pause.toMillis()));
            }
            return null;
        }));
    }

    private Exchange follow(AuditedSubmission submission, SplittableRandom random)
            throws IOException, InterruptedException {
        Exchange job = submit(submission, random);
        if (job.succeeded()) {
            awaitEnd(job, random);
            if (random.nextInt(4) == 0) {
                insist(member -> recorder.submit(member, submission), random);
            }
        }
        return job;
    }

    /** Reads a job often, so that the record has the verdicts that it shows early. */
    private void watch(AuditedSubmission submission, SplittableRandom random) throws IOException, InterruptedException {
        Exchange job = submit(submission, random);
        Exchange reply = job;
        while (reply.succeeded() && !reply.showsEnd() && !finishing) {
            Thread.sleep(RETRY_PAUSE);
            reply = insist(member -> recorder.read(member, job, 0), random);
        }
    }

    private void followAll(List<AuditedSubmission> night, SplittableRandom random)
            throws IOException, InterruptedException {
        var jobs = new ArrayList<Exchange>();
        for (AuditedSubmission submission : night) {
            jobs.add(submit(submission, random));
        }
        for (Exchange job : jobs) {
            if (job.succeeded()) {
                awaitEnd(job, random);
            }
        }
    }

    private void cancelSoon(AuditedSubmission submission, SplittableRandom random)
            throws IOException, InterruptedException {
        Exchange job = submit(submission, random);
        if (job.succeeded()) {
            insist(member -> recorder.submit(member, submission), random);
            Thread.sleep(random.nextLong(THINKING.toMillis()));
            insist(member -> recorder.cancel(member, job), random);
        }
    }

    private Exchange submit(AuditedSubmission submission, SplittableRandom random)
            throws IOException, InterruptedException {
        return remember(insist(member -> recorder.submit(member, submission), random));
    }

    private void submitByCommand(AuditedSubmission submission) throws IOException, InterruptedException {
        remember(recorder.submitByCommand(submission.label(), submission.model()));
    }

    private Exchange remember(Exchange submitted) {
        if (submitted.succeeded()) {
            accepted.add(submitted);
        }
        return submitted;
    }

    /** Prefers the newest jobs, which a member with an old copy would miss first. */
    private void readAgain(SplittableRandom random) throws IOException, InterruptedException {
        int count = accepted.size();
        if (count > 0) {
            int age = random.nextInt(random.nextBoolean() ? count : Math.min(count, ENGINEERS));
            recorder.read(anyMember(random), accepted.get(count - 1 - age), 0);
        }
    }

    private void awaitEnd(Exchange job, SplittableRandom random) throws IOException, InterruptedException {
        Duration extra = workload.extraTimeFor(job.submission().model());
        Exchange reply;
        do {
            reply = insist(member -> recorder.read(member, job, 3), random);
        } while (reply.succeeded() && !reply.showsEnd() && hasTime(extra));
    }

    private Exchange insist(Request request, SplittableRandom random) throws IOException, InterruptedException {
        Exchange reply = request.send(anyMember(random));
        while (reply.unserved() && hasTime(Duration.ZERO)) {
            Thread.sleep(RETRY_PAUSE);
            reply = request.send(anyMember(random));
        }
        return reply;
    }

    private String anyMember(SplittableRandom random) {
        return recorder.members().get(random.nextInt(recorder.members().size()));
    }

    private boolean hasTime(Duration extra) {
        return !finishing || System.nanoTime() - deadlineNanos < extra.toNanos();
    }

    @Override
    public void close() {
        threads.shutdownNow();
        threads.close();
    }
}
