package org.reachline.cluster.web;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import com.google.common.primitives.Bytes;
import io.javalin.Javalin;
import io.javalin.http.Handler;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.check.Result;
import org.reachline.check.Status;
import org.reachline.cli.checking.JobWatcher;
import org.reachline.cli.exit.CommandFailures;
import org.reachline.cluster.ClusterFile;
import org.reachline.cluster.JobQuery;
import org.reachline.cluster.JobSummary;
import org.reachline.cluster.RefusedException;
import org.reachline.cluster.Submission;
import org.reachline.cluster.UnavailableException;
import org.reachline.cluster.UnknownJobException;
import org.reachline.cluster.protocol.JobSpec;
import org.reachline.cluster.protocol.JobUpdates;
import org.reachline.cluster.protocol.SourcePart;
import org.reachline.model.language.Sources;
import org.reachline.model.task.CheckOptions;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.transport.Credentials;
import org.reachline.platform.transport.Peer;
import org.reachline.testing.Models;
import org.reachline.testing.ReservedPorts;

class ClusterClientTest {
    private static final Credentials CREDENTIALS = Credentials.generate();
    private static final int REVISION_BYTES = 350_000;
    private static final Submission SUBMISSION = new Submission(
            "key",
            "ada",
            "pusher",
            Models.sources(Models.PUSHER),
            new CheckOptions(false, CheckOptions.Method.EXPLORE, 3, 99, true, 250));

    private final List<ApiServer> servers = new ArrayList<>();

    @AfterEach
    void stopServers() {
        servers.forEach(ApiServer::close);
    }

    @Test
    void passesOverDeadPausedAndCutOffMembersWithOneKey() throws IOException {
        FakeJobs cutOff = new FakeJobs();
        cutOff.acknowledge = _ -> CompletableFuture.failedFuture(new UnavailableException("no leader"));
        FakeJobs healthy = new FakeJobs();
        int cutOffPort = serve(cutOff);
        int healthyPort = serve(healthy);

        try (ServerSocket paused = listen();
                ClusterClient client = client(
                        CREDENTIALS, System::nanoTime, closedPort(), paused.getLocalPort(), cutOffPort, healthyPort)) {
            assertThat(client.submit(JobSpec.of(SUBMISSION)).join()).isEqualTo("key");
        }
        assertThat(cutOff.submissions).isEqualTo(healthy.submissions).containsExactly(Map.entry("key", SUBMISSION));
    }

    @Test
    void passesOverAMemberOfACatalogThatTheFilesOwnHasReplaced() throws IOException {
        FakeJobs replaced = new FakeJobs();
        FakeJobs recovered = new FakeJobs();
        recovered.catalogId = "recovered";
        List<Peer> members = List.of(
                new Peer("a", "127.0.0.1", serve(replaced) - 1, "here"),
                new Peer("b", "127.0.0.1", serve(recovered) - 1, "here"));

        try (ClusterClient client =
                new ClusterClient(new ClusterFile(1, members, CREDENTIALS).withCatalogId("recovered"))) {
            client.submit(JobSpec.of(SUBMISSION)).join();
        }

        assertThat(replaced.submissions).isEmpty();
        assertThat(recovered.submissions).containsOnlyKeys("key");
    }

    @Test
    void aMemberThatStoodStillPassesOnNoJobOfACommandThatHasGone() throws IOException {
        FakeJobs jobs = new FakeJobs();
        CompletableFuture<Void> goesOn = new CompletableFuture<>();
        var usual = jobs.acknowledge;
        jobs.acknowledge = job -> {
            goesOn.join();
            return usual.apply(job);
        };
        byte[] body = Cbor.write(
                Stream.of(SUBMISSION, new Submission("late", "ada", "m", SUBMISSION.sources(), CheckOptions.DEFAULT))
                        .map(JobSpec::of)
                        .map(job -> BulkMessages.Job.of(job, job.sources()))
                        .toList());
        String head =
                "POST %s HTTP/1.1\r\nHost: localhost\r\nUser-Agent: test\r\nAccept: */*\r\nAuthorization: Bearer %s\r\nContent-Type: %s\r\nContent-Length: %d\r\n\r\n"
                        .formatted(BulkMessages.JOBS, CREDENTIALS.secret(), BulkMessages.TYPE, body.length);

        try (Socket command = new Socket(InetAddress.getLoopbackAddress(), serve(jobs))) {
            command.getOutputStream().write(Bytes.concat(head.getBytes(StandardCharsets.UTF_8), body));
            command.shutdownOutput();
            goesOn.complete(null);
            assertThat(command.getInputStream())
                    .asString(StandardCharsets.ISO_8859_1)
                    .startsWith("HTTP/1.1 200");
        }
        assertThat(jobs.submissions).doesNotContainKey("late");
    }

    @Test
    void uploadsWhatRevisionsShareOnceAlsoFromSeveralClients() throws IOException {
        FakeJobs jobs = new FakeJobs();
        int port = serve(jobs);
        for (int first = 0; first < 200; first += 100) {
            try (ClusterClient client = client(CREDENTIALS, System::nanoTime, port)) {
                List<Submission> night = IntStream.range(first, first + 100)
                        .mapToObj(ClusterClientTest::revision)
                        .toList();
                night.stream().map(JobSpec::of).map(client::submit).toList().forEach(CompletableFuture::join);
                assertThat(jobs.submissions.values()).containsAll(night);
            }
        }
        assertThat(jobs.receivedBytes)
                .isEqualTo(
                        jobs.parts.values().stream().mapToLong(SourcePart::size).sum());
        assertThat(jobs.receivedBytes).isLessThan(200L * REVISION_BYTES / 5);
    }

    @Test
    void sendsPartsAgainThatTheCatalogHasForgotten() throws IOException {
        FakeJobs jobs = new FakeJobs();
        try (ClusterClient client = client(CREDENTIALS, System::nanoTime, serve(jobs))) {
            client.submit(JobSpec.of(revision(1))).join();
            jobs.parts.clear();
            assertThat(jobs.submissions.get(
                            client.submit(JobSpec.of(revision(2))).join()))
                    .isEqualTo(revision(2));
        }
    }

    @Test
    void aLostReplyCostsNoSecondUpload() throws IOException {
        FakeJobs jobs = new FakeJobs();
        jobs.acknowledge = _ -> {
            jobs.acknowledge = CompletableFuture::completedFuture;
            return CompletableFuture.failedFuture(new UnavailableException("the leader does not answer"));
        };
        try (ClusterClient client = client(CREDENTIALS, System::nanoTime, serve(jobs))) {
            assertThat(client.submit(JobSpec.of(revision(1))).join()).isEqualTo("r1");
        }
        assertThat(jobs.receivedBytes).isEqualTo(JobSpec.of(revision(1)).size());
    }

    @Test
    void aSubmissionThatMayHaveArrivedNamesItsJob() throws IOException {
        AtomicLong clock = new AtomicLong();
        FakeJobs jobs = new FakeJobs();
        jobs.acknowledge = _ -> {
            clock.addAndGet(Duration.ofSeconds(10).toNanos());
            return CompletableFuture.failedFuture(new UnavailableException("the leader does not answer"));
        };
        JobSpec job = JobSpec.of(SUBMISSION);
        try (ClusterClient client = client(CREDENTIALS, clock::get, serve(jobs))) {
            assertThatThrownBy(client.submit(job)::join).hasMessageContaining("reachline result " + job.id());
        }
    }

    @Test
    void aRefusedJobHoldsUpNoOther() throws IOException {
        FakeJobs jobs = new FakeJobs();
        jobs.acknowledge = key -> key.equals("r3")
                ? CompletableFuture.failedFuture(new RefusedException("no"))
                : CompletableFuture.completedFuture(key);
        try (ClusterClient client = client(CREDENTIALS, System::nanoTime, serve(jobs))) {
            assertThat(IntStream.range(1, 6)
                            .mapToObj(number -> client.submit(JobSpec.of(revision(number))))
                            .toList())
                    .map(id -> id.exceptionally(Throwable::getMessage).join())
                    .containsExactly("r1", "r2", "no", "r4", "r5");
        }
    }

    @Test
    void followsAJobToItsEnd() throws IOException {
        try (ClusterClient client = client(CREDENTIALS, System::nanoTime, serve(new FakeJobs()))) {
            String job = client.submit(JobSpec.of(SUBMISSION)).join();

            assertThat(client.result(job, Duration.ZERO).status()).isEqualTo(Status.QUEUED);
            assertThat(client.sources(job)).isEqualTo(SUBMISSION.sources());
            assertThat(client.cancel(job).status()).isEqualTo(Status.CANCELLED);
            JobUpdates updates = client.updates(List.of(job, "other"), Duration.ZERO, false);
            assertThat(ClusterClient.decode(updates.ended().get(job))).isEqualTo(client.result(job, Duration.ZERO));
            assertThat(updates.unknown()).containsExactly("other");
            assertThat(client.jobs(JobQuery.newest(5)))
                    .singleElement()
                    .matches(summary -> summary.status() == Status.CANCELLED);
            assertThat(client.status().nodes().getFirst().peer()).isEqualTo(FakeJobs.NODE);
            assertThatThrownBy(() -> client.cancel("other")).isInstanceOf(UnknownJobException.class);
            assertThatThrownBy(() -> client.cancel("../status")).isInstanceOf(UnknownJobException.class);
        }
    }

    @Test
    void aRefusalAndAWrongSecretAreFinal() throws IOException {
        FakeJobs full = new FakeJobs();
        full.acknowledge = _ -> CompletableFuture.failedFuture(new RefusedException("the queue is full"));
        int port = serve(full);

        try (ClusterClient member = client(CREDENTIALS, System::nanoTime, port);
                ClusterClient stranger = client(Credentials.generate(), System::nanoTime, port)) {
            assertThatThrownBy(() -> member.submit(JobSpec.of(SUBMISSION)).join())
                    .cause()
                    .isInstanceOf(RefusedException.class)
                    .hasMessage("the queue is full");
            assertThatThrownBy(stranger::status)
                    .isInstanceOf(RefusedException.class)
                    .hasMessageContaining("secret");
        }
    }

    @Test
    void givesUpOnAClusterThatStaysDown() throws IOException {
        AtomicLong clock = new AtomicLong();

        try (ClusterClient client =
                client(CREDENTIALS, () -> clock.addAndGet(Duration.ofSeconds(1).toNanos()), closedPort())) {
            assertThatThrownBy(client::status)
                    .isInstanceOf(UnavailableException.class)
                    .hasMessageContaining("cannot connect");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {408, 500, 502, 504, 522})
    void passesOverAMemberThatItsProxyDoesNotReach(int status) throws IOException {
        Javalin proxy = proxy(context -> context.status(status));
        try (ClusterClient client = client(CREDENTIALS, System::nanoTime, proxy.port(), serve(new FakeJobs()))) {
            assertThat(client.submit(JobSpec.of(SUBMISSION)).join()).isEqualTo("key");
        } finally {
            proxy.stop();
        }
    }

    @ParameterizedTest
    @ValueSource(doubles = {0, 0.5, 0.999})
    void passesOverAMemberWhoseProxyCutsItsReplies(double share) throws IOException {
        int port = serve(new FakeJobs());
        try (HttpClient http = HttpClient.newHttpClient()) {
            Javalin proxy = proxy(context -> {
                HttpRequest request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + context.path()))
                        .headers("Authorization", context.header("Authorization"), "User-Agent", "proxy")
                        .method(context.method().name(), HttpRequest.BodyPublishers.ofByteArray(context.bodyAsBytes()))
                        .build();
                byte[] whole = http.send(request, HttpResponse.BodyHandlers.ofByteArray())
                        .body();
                context.result(Arrays.copyOf(whole, (int) (share * whole.length)));
            });
            try (ClusterClient bulk = client(CREDENTIALS, System::nanoTime, proxy.port(), port);
                    ClusterClient plain = client(CREDENTIALS, System::nanoTime, proxy.port(), port)) {
                assertThat(bulk.submit(JobSpec.of(SUBMISSION)).join()).isEqualTo("key");
                assertThat(plain.status().leader()).isEqualTo(FakeJobs.NODE.name());
            } finally {
                proxy.stop();
            }
        }
    }

    @Test
    void aJobThatMayHaveArrivedIsNamedAndIsNotCalledRefused() throws IOException {
        FakeJobs jobs = new FakeJobs();
        jobs.acknowledge = _ -> CompletableFuture.failedFuture(new UnavailableException("the leader does not answer"));
        int port = serve(jobs);
        JobSpec job = JobSpec.of(SUBMISSION);
        AtomicLong minutes = new AtomicLong();
        LongSupplier clock = () -> TimeUnit.MINUTES.toNanos(minutes.incrementAndGet());
        try (ClusterClient heard = client(CREDENTIALS, clock, port);
                ClusterClient unheard = client(CREDENTIALS, clock, closedPort());
                ClusterClient revoked = client(Credentials.generate(), System::nanoTime, port);
                JobWatcher watcher = new JobWatcher(revoked)) {
            assertThat(Stream.of(
                            heard.submit(job),
                            unheard.submit(job),
                            watcher.await(CompletableFuture.completedFuture("j"))
                                    .result()))
                    .map(call -> call.handle((_, failure) -> CommandFailures.asResult("m", "", failure))
                            .join())
                    .allMatch(result -> result.status() == Status.FAILED)
                    .map(Result::job)
                    .containsExactly(job.id(), "", "j");
        }
    }

    @Test
    void outwaitsTheChangeFromALeaderWhoseDiskHangs() throws IOException {
        AtomicLong seconds = new AtomicLong();
        FakeJobs jobs = new FakeJobs();
        jobs.beforeStatus = () -> {
            if (seconds.addAndGet(10) <= 40) {
                throw new UnavailableException("no leader");
            }
        };
        try (ClusterClient client = client(CREDENTIALS, () -> TimeUnit.SECONDS.toNanos(seconds.get()), serve(jobs))) {
            assertThat(client.status().leader()).isEqualTo(FakeJobs.NODE.name());
        }
    }

    @Test
    void callsThatFollowOneThatGaveUpDoNotWaitAgainAndLaterOnesDo() {
        AtomicLong clock = new AtomicLong();
        AtomicLong requests = new AtomicLong();
        Javalin proxy = proxy(context -> {
            if (!context.path().equals(ApiRoutes.ALIVE)) {
                requests.incrementAndGet();
                clock.addAndGet(Duration.ofMinutes(1).toNanos());
            }
            context.status(504);
        });
        try (ClusterClient client = client(CREDENTIALS, clock::get, proxy.port())) {
            for (int call = 0; call < 5; call++) {
                assertThatThrownBy(client::status).isInstanceOf(UnavailableException.class);
            }
            assertThat(requests).hasValue(1);

            clock.addAndGet(Duration.ofMinutes(1).toNanos());
            assertThatThrownBy(client::status).isInstanceOf(UnavailableException.class);
            assertThat(requests).hasValue(2);
        } finally {
            proxy.stop();
        }
    }

    @Test
    void aClientThatStopsNamesTheJobOnItsWayAndNoneThatWasNotSent() throws IOException {
        FakeJobs jobs = new FakeJobs();
        CompletableFuture<Void> arrived = new CompletableFuture<>();
        CompletableFuture<String> reply = new CompletableFuture<>();
        jobs.acknowledge = _ -> {
            arrived.complete(null);
            return reply;
        };
        try (ClusterClient client = client(CREDENTIALS, System::nanoTime, serve(jobs))) {
            JobSpec first = JobSpec.of(SUBMISSION);
            CompletableFuture<String> id = client.submit(first);
            arrived.join();
            var _ = client.submit(JobSpec.of(revision(1)));

            assertThat(client.stopSubmitting(Duration.ZERO)).containsExactly(first.id());
            reply.complete(first.id());
            id.join();
            assertThat(client.stopSubmitting(Duration.ofSeconds(30))).containsExactly(first.id());
        }
    }

    @Test
    void waitsForAReplyThatTakesLongOnAMemberThatIsAlive() throws IOException {
        List<FakeJobs> members = List.of(new FakeJobs(), new FakeJobs(), new FakeJobs());
        members.forEach(member -> member.acknowledge =
                key -> new CompletableFuture<String>().completeOnTimeout(key, 4, TimeUnit.SECONDS));
        try (ClusterClient client = client(
                CREDENTIALS, System::nanoTime, serve(members.get(0)), serve(members.get(1)), serve(members.get(2)))) {
            assertThat(client.submit(JobSpec.of(SUBMISSION)).join()).isEqualTo("key");
        }
    }

    @Test
    void aMemberIsLeftWithoutATimeoutOnceAnotherAnswersALaterQuestionFirst() throws IOException {
        try (ServerSocket paused = listen();
                HttpClient http = HttpClient.newHttpClient()) {
            HttpRequest request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + paused.getLocalPort() + "/"))
                    .build();
            MemberCall call = new MemberCall(http, request, () -> CompletableFuture.completedFuture(true));

            assertTimeoutPreemptively(
                    Duration.ofMinutes(1),
                    () -> assertThatThrownBy(() -> call.complete(Duration.ofHours(1), Duration.ofHours(1)))
                            .isInstanceOf(TimeoutException.class));
        }
    }

    @Test
    void selectsJobsAcrossPages() throws IOException {
        try (ClusterClient client = client(CREDENTIALS, System::nanoTime, serve(new FakeJobs()))) {
            for (int job = 0; job < 9; job++) {
                String owner = job == 4 ? "a" : "a&b +";
                client.submit(JobSpec.of(
                                new Submission("j" + job, owner, "m", SUBMISSION.sources(), CheckOptions.DEFAULT)))
                        .join();
            }
            client.cancel("j1");

            assertThat(client.jobs(new JobQuery("a&b +", Set.of(Status.QUEUED, Status.FAILED), 0L, 1L, null, 5)))
                    .extracting(JobSummary::job)
                    .containsExactly("j0", "j2", "j3", "j5", "j6");
            assertThat(client.jobs(new JobQuery(null, Set.of(), 1L, null, null, 5)))
                    .isEmpty();
        }
    }

    /** Its text does not compress, and has one byte more than that of all the others, at a place of its own. */
    private static Submission revision(int number) {
        byte[] text = new byte[REVISION_BYTES];
        new SplittableRandom(1).nextBytes(text);
        int edit = new SplittableRandom(number).nextInt(text.length);
        byte[] edited =
                Bytes.concat(Arrays.copyOf(text, edit), new byte[1], Arrays.copyOfRange(text, edit, text.length));
        String name = "r" + number;
        return new Submission(name, "ada", name, new Sources(name, Map.of(name, edited)), CheckOptions.DEFAULT);
    }

    private int serve(FakeJobs jobs) throws IOException {
        servers.add(new ApiServer(jobs, CREDENTIALS, new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0)));
        return servers.getLast().port();
    }

    private static Javalin proxy(Handler answer) {
        return Javalin.create(config -> {
                    config.routes.get("/*", answer);
                    config.routes.post("/*", answer);
                })
                .start("127.0.0.1", 0);
    }

    private static ServerSocket listen() throws IOException {
        return new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
    }

    private static int closedPort() {
        return ReservedPorts.take(1);
    }

    private static ClusterClient client(Credentials credentials, LongSupplier nanoClock, int... apiPorts) {
        List<Peer> members = IntStream.of(apiPorts)
                .mapToObj(port -> new Peer("n" + port, "127.0.0.1", port - 1, "here"))
                .toList();
        return new ClusterClient(new ClusterFile(1, members, credentials), new ClientPatience(nanoClock));
    }
}
