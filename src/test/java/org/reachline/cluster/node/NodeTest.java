package org.reachline.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.check.ConfigurationResult;
import org.reachline.check.Result;
import org.reachline.check.Status;
import org.reachline.cluster.ClusterFile;
import org.reachline.cluster.ConflictException;
import org.reachline.cluster.EncodedResult;
import org.reachline.cluster.JobPage;
import org.reachline.cluster.JobQuery;
import org.reachline.cluster.JobSummary;
import org.reachline.cluster.MissingPartsException;
import org.reachline.cluster.Submission;
import org.reachline.cluster.TooLargeException;
import org.reachline.cluster.UnavailableException;
import org.reachline.cluster.UnknownJobException;
import org.reachline.cluster.protocol.JobService;
import org.reachline.cluster.protocol.JobSpec;
import org.reachline.cluster.protocol.JobUpdates;
import org.reachline.cluster.protocol.PackedSources;
import org.reachline.cluster.protocol.SessionMessage;
import org.reachline.model.language.Sources;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Share;
import org.reachline.platform.transport.Peer;
import org.reachline.testing.Models;
import org.reachline.testing.PlainExplorer;
import org.reachline.testing.RandomModels;
import org.reachline.testing.ReservedPorts;

/** Three whole nodes in this process, with real sockets, folders and engines. */
@Timeout(300)
class NodeTest {
    private static final int MODELS = Integer.getInteger("reachline.models", 12);

    private static final List<Node> NODES = new ArrayList<>();

    @BeforeAll
    static void start(@TempDir Path folder) throws IOException {
        List<Peer> peers = List.of(peer("a"), peer("b"), peer("c"));
        ClusterFile cluster = ClusterFile.create(peers);
        for (Peer peer : peers) {
            Path data = folder.resolve(peer.name());
            Node.formCatalog(cluster, data);
            NODES.add(Node.start(new NodeConfig(cluster, peer, peer.host(), data, 1, 256 << 20, Duration.ofDays(1))));
        }
        while (call(0, JobService::status).nodes().size() < peers.size()) {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(50));
        }
    }

    @AfterAll
    static void stop() throws IOException {
        for (Node node : NODES) {
            node.close();
        }
    }

    @ParameterizedTest
    @CsvSource({"true, 0", "false, 0", "false, 3"})
    void randomModelsGetThePlainExplorersCounts(boolean reuse, int spread) {
        CheckOptions options = new CheckOptions(reuse, CheckOptions.Method.AUTO, spread, 1_000_000, false, 5_000);
        List<String> jobs = IntStream.range(0, MODELS)
                .mapToObj(seed -> submit(RandomModels.draft(seed).sources(), options))
                .toList();
        for (int seed = 0; seed < MODELS; seed++) {
            assertThat(complete(jobs.get(seed)).configurations().stream().map(ConfigurationResult::states))
                    .as("seed %s", seed)
                    .containsExactlyElementsOf(PlainExplorer.explore(RandomModels.model(seed)).shares().stream()
                            .map(Share::states)
                            .toList());
        }
    }

    @Test
    void aRepeatedSubmissionIsOneJobOnEveryMemberAndItsKeyFitsNoOtherModel() {
        Submission submission =
                new Submission("key", "bob", "pusher", Models.sources(Models.PUSHER), CheckOptions.DEFAULT);
        String job = call(0, jobs -> jobs.submit(submission));
        assertThat(NodeTest.<String>call(1, jobs -> jobs.submit(submission))).isEqualTo(job);
        assertThat(NodeTest.<Submission>call(2, jobs -> jobs.spec(job).thenApply(JobSpec::unpack)))
                .isEqualTo(submission);
        Result result = complete(job);
        assertThat(call(1, jobs -> jobs.cancel(job, null)).decode()).isEqualTo(result);
        assertThat(call(2, jobs -> jobs.jobs(JobQuery.newest(1_000))).jobs())
                .filteredOn(summary -> summary.owner().equals("bob"))
                .singleElement()
                .matches(summary -> summary.status() == Status.COMPLETE
                        && !summary.verdicts().isEmpty());
        assertThat(call(0, JobService::metrics))
                .contains(
                        "reachline_nodes 3.0",
                        "reachline_jobs_submitted_total",
                        "reachline_nodes_lost_total",
                        "reachline_attempts_failed_total{cause=\"crashed\"} 0",
                        "reachline_jobs_ended_seconds_count{status=\"stopped\"} 0")
                .doesNotContainPattern("# HELP \\w+ *\n");
        Submission other = new Submission("key", "bob", "pusher", Models.sources("other"), CheckOptions.DEFAULT);
        assertThatThrownBy(() -> call(0, jobs -> jobs.submit(other))).hasCauseInstanceOf(ConflictException.class);
    }

    @Test
    void theModuleThatNoJobHadBeforeIsNamed() {
        String edited = Models.PUSHER.replace("Cylinder(5)", "Cylinder(41)");

        Result.Complete result = complete(submit(Models.sources(edited), CheckOptions.DEFAULT));

        assertThat(result.configurations().getLast().reuse().changed()).contains("Cylinder");
    }

    @Test
    void aBadModelIsInvalidAndAnUnknownJobIsSaidToBe() {
        assertThat(result(submit(Models.sources("module {"), CheckOptions.DEFAULT))
                        .status())
                .isEqualTo(Status.INVALID);
        assertThatThrownBy(() -> result("nothing")).hasCauseInstanceOf(UnknownJobException.class);
    }

    @Test
    void aSubmissionThatCanNeverBeTakenIsToldApartFromOverload() {
        byte[] noise = new byte[SessionMessage.MAX_CARGO_BYTES + 1];
        new SplittableRandom(1).nextBytes(noise);
        assertThatThrownBy(() -> submit(new Sources("m", Map.of("m", noise)), CheckOptions.DEFAULT))
                .hasCauseInstanceOf(TooLargeException.class);
        Submission keyless = new Submission("", "bob", "pusher", Models.sources(Models.PUSHER), CheckOptions.DEFAULT);
        assertThatThrownBy(() -> call(0, jobs -> jobs.submit(keyless)))
                .hasCauseInstanceOf(IllegalArgumentException.class);
    }

    @Test
    void oneRequestWaitsForAJobAndNamesThoseThatAreNotKnown() {
        String job = submit(
                Models.sources(Models.PUSHER), new CheckOptions(false, CheckOptions.Method.AUTO, 0, 99, false, 5_000));
        JobUpdates updates;
        do {
            updates = call(1, jobs -> jobs.updates(List.of(job), Duration.ofSeconds(4), true));
            assertThat(updates.unknown()).isEmpty();
        } while (updates.ended().isEmpty());
        assertThat(updates.ended().get(job).unpack(Result.class)).isEqualTo(complete(job));
        assertThat(NodeTest.<JobUpdates>call(2, jobs -> jobs.updates(List.of("none"), Duration.ofSeconds(4), false))
                        .unknown())
                .containsExactly("none");
    }

    @Test
    void aJobThatLeavesOutNewPartsIsToldWhich() {
        PackedSources digests =
                PackedSources.of(new Sources("unseen", Map.of())).carrying(_ -> false);
        JobSpec job = JobSpec.of("bare", "bob", "unseen", CheckOptions.DEFAULT, digests);
        assertThatThrownBy(() -> call(0, jobs -> jobs.submit(job)))
                .cause()
                .isInstanceOfSatisfying(
                        MissingPartsException.class,
                        missing -> assertThat(missing.digests()).isEqualTo(digests.digests()));
    }

    @Test
    void aCountThatMeetsItsLimitEndsItsJobWithTheCause() {
        CheckOptions twoStates = new CheckOptions(false, CheckOptions.Method.AUTO, 0, 2, false, 5_000);
        assertThat(result(submit(Models.sources(Models.PUSHER), twoStates)))
                .isInstanceOfSatisfying(
                        Result.Decided.class,
                        decided -> assertThat(decided.error()).contains("states"));
    }

    @Test
    void aQueryWithNoAnswerIsListedAsAQuery() {
        Sources model = Models.sources(
                "module C { place a = 20, b  transition t : a -> b } configuration A { instance x : C }");
        CheckOptions twoStates = new CheckOptions(false, CheckOptions.Method.EXPLORE, 0, 2, false, 5_000);
        Supplier<List<String>> queries =
                () -> call(1, jobs -> jobs.jobs(new JobQuery("quinn", Set.of(), null, null, null, 10))).jobs().stream()
                        .filter(JobSummary::answersQuery)
                        .map(JobSummary::job)
                        .toList();
        String check = call(0, jobs -> jobs.submit(new Submission("check", "quinn", "m", model, twoStates)));
        String query = call(
                0, jobs -> jobs.submit(new Submission("query", "quinn", "m", model.withQuery("EF x.b"), twoStates)));

        assertThat(queries.get()).containsExactly(query);
        assertThat(result(check).status()).isEqualTo(Status.DECIDED);
        assertThat(result(query).status()).isEqualTo(Status.FAILED);
        assertThat(queries.get()).containsExactly(query);
    }

    @Test
    void aLongListLeavesTheLeaderInSmallPagesThatMissNoJob() {
        String owner = "\u20ac".repeat(4_000);
        List<String> submitted = IntStream.range(0, 100)
                .mapToObj(key -> new Submission("k" + key, owner, owner, Models.sources(""), CheckOptions.DEFAULT))
                .map(submission -> NodeTest.<String>call(0, jobs -> jobs.submit(submission)))
                .toList();

        List<String> listed = new ArrayList<>();
        for (JobQuery rest = new JobQuery(owner, Set.of(), null, null, null, 5_000); rest != null; ) {
            JobQuery query = rest;
            JobPage page = call(1, jobs -> jobs.jobs(query));
            assertThat(page.jobs()).hasSizeBetween(1, 50);
            page.jobs().forEach(job -> listed.add(job.job()));
            rest = query.rest(page).orElse(null);
        }
        assertThat(listed).isEqualTo(submitted.reversed());
    }

    private static String submit(Sources sources, CheckOptions options) {
        Submission submission = new Submission(UUID.randomUUID().toString(), "ann", "model", sources, options);
        return call(0, jobs -> jobs.submit(submission));
    }

    private static Result result(String job) {
        return call(1, jobs -> jobs.encodedResult(job, Duration.ofHours(1)).thenApply(EncodedResult::decode));
    }

    private static Result.Complete complete(String job) {
        Result result = result(job);
        assertThat(result).isInstanceOf(Result.Complete.class);
        return (Result.Complete) result;
    }

    /** Repeats a call for as long as the cluster is unavailable, as a client does. */
    private static <T> T call(int node, Function<JobService, CompletableFuture<T>> call) {
        while (true) {
            try {
                return call.apply(NODES.get(node).jobs()).join();
            } catch (CompletionException failure) {
                if (!(failure.getCause() instanceof UnavailableException)
                        || Thread.currentThread().isInterrupted()) {
                    throw failure;
                }
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(50));
            }
        }
    }

    private static Peer peer(String name) {
        return new Peer(name, "127.0.0.1", ReservedPorts.take(2), "here");
    }
}
