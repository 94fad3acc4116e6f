package org.reachline.cluster.web;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.check.Counterexample;
import org.reachline.check.Result;
import org.reachline.check.Status;
import org.reachline.cluster.Submission;
import org.reachline.cluster.export.GraphService;
import org.reachline.model.language.Sources;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Progress;
import org.reachline.platform.transport.Credentials;
import org.reachline.testing.Models;

/** Clients that wait, go away or do not read cost a member little, and keep no other client out. */
@Timeout(180)
class SlowClientsTest {
    private static final Credentials CREDENTIALS = Credentials.generate();
    private static final String WAIT = "GET jobs/" + FakeJobs.ENDLESS + "?wait=60";

    private final FakeJobs jobs = new FakeJobs();
    private ApiServer server;
    private RawClient raw;

    @BeforeEach
    void start() throws IOException {
        server = new ApiServer(jobs, GraphService.NONE, CREDENTIALS, RawClient.ANY_PORT, true);
        raw = new RawClient(server);
    }

    @AfterEach
    void stop() throws IOException {
        raw.close();
        server.close();
    }

    @Test
    void waitsHoldNoThreadsAndEndWhenTheirClientsGo() throws Exception {
        List<CompletableFuture<?>> waits = new ArrayList<>();
        for (int client = 0; client < 300; client++) {
            var _ = raw.open(WAIT, CREDENTIALS.secret(), 0);
            waits.add(jobs.waits.take());
        }
        assertThat(Thread.getAllStackTraces().keySet())
                .filteredOn(thread -> thread.getName().startsWith("http"))
                .hasSizeLessThan(100);

        raw.close();

        assertThat(waits).allSatisfy(wait -> assertThatThrownBy(wait::get).isInstanceOf(CancellationException.class));
    }

    @Test
    void anEncryptedWaitEndsWhenItsClientGoes() throws Exception {
        CompletableFuture<?> wait;
        try (Socket socket = CREDENTIALS.clientContext().getSocketFactory().createSocket("127.0.0.1", server.port())) {
            String head = WAIT.replace(" ", " /api/v1/") + " HTTP/1.1\r\nHost: h\r\nAuthorization: Bearer "
                    + CREDENTIALS.secret();
            socket.getOutputStream().write((head + "\r\n\r\n").getBytes(UTF_8));
            wait = jobs.waits.take();
        }

        assertThatThrownBy(wait::get).isInstanceOf(CancellationException.class);
    }

    @Test
    void aClientThatClosesOnlyItsSendingSideIsAnswered() throws IOException {
        jobs.results.put(FakeJobs.ENDLESS, new Result.Pending("m", FakeJobs.ENDLESS, Status.QUEUED, Progress.NONE));
        Socket socket = raw.open(WAIT, CREDENTIALS.secret(), 0);

        socket.shutdownOutput();

        assertThat(RawClient.statusOn(socket)).isEqualTo("200");
    }

    /** The shorter leaves room for another, and the longer must make way. */
    @ParameterizedTest
    @ValueSource(ints = {1, 9})
    void aTimelineThatNobodyReadsKeepsNoOtherOut(int firedInStep) throws IOException {
        String clamps = IntStream.range(0, 100).mapToObj(n -> "c" + n).collect(Collectors.joining(" + "));
        List<String> instances =
                IntStream.range(0, firedInStep).mapToObj(n -> "m" + n).toList();
        Sources model =
                Models.sources("firing concurrent module M { place %s  transition up : -> %s } configuration A { %s }"
                        .formatted(
                                clamps.replace(" +", ","),
                                clamps,
                                instances.stream()
                                        .map("instance %s : M"::formatted)
                                        .collect(Collectors.joining(" "))));
        jobs.submit(new Submission("j", "ada", "m", model, CheckOptions.DEFAULT))
                .join();
        Counterexample.Entry step = new Counterexample.Entry(
                0, instances.stream().map(name -> name + ".up").toList(), null);
        Counterexample found = new Counterexample(
                Counterexample.Kind.DEADLOCK, null, null, "A", Collections.nCopies(200_000, step), null);
        jobs.results.put("j", new Result.Unanswered("m", "j", Status.FAILED, "too many", List.of(found)));

        for (int client = 0; client < 2; client++) {
            assertThat(RawClient.statusOn(raw.open("GET jobs/j/timeline", CREDENTIALS.secret(), 0)))
                    .isEqualTo("200");
        }
    }
}
