package org.reachline.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.reachline.cluster.UnavailableException;
import org.reachline.cluster.protocol.JobService;
import org.reachline.cluster.protocol.Packed;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.transport.Topic;
import org.reachline.testing.MemoryNetwork;

@Timeout(120)
class RemoteJobServiceTest {
    private static final int CLIENTS = 12;

    @Test
    void fewLargeResultsAreOnTheirWayAtOnceHoweverManyAreAskedFor() {
        Response large = Response.of(new Packed(new byte[1 << 20]));
        AtomicInteger now = new AtomicInteger();
        AtomicInteger most = new AtomicInteger();
        try (MemoryNetwork network = new MemoryNetwork()) {
            network.join("leader").serve(Topic.SCHEDULE, request -> {
                if (Cbor.read(request, ClientRequest.class) instanceof ClientRequest.IfSmall) {
                    return CompletableFuture.completedFuture(Cbor.write(large.heldBackIfLarge()));
                }
                most.accumulateAndGet(now.incrementAndGet(), Math::max);
                return CompletableFuture.supplyAsync(
                        () -> {
                            now.decrementAndGet();
                            return Cbor.write(large);
                        },
                        CompletableFuture.delayedExecutor(200, TimeUnit.MILLISECONDS));
            });
            JobService jobs = new RemoteJobService(
                    network.join("member"),
                    () -> Optional.of(MemoryNetwork.peer("leader")),
                    String::isEmpty,
                    List::of,
                    () -> Duration.ZERO);

            assertThat(IntStream.range(0, CLIENTS)
                            .mapToObj(_ -> jobs.otherResult("j", 1))
                            .toList())
                    .allMatch(result -> result.join().size() == 1 << 20);
        }
        assertThat(most).hasValueLessThanOrEqualTo(4);
    }

    @Test
    void aCallThatArrivesDuringAnElectionIsHeldForTheNewLeader() {
        AtomicInteger looks = new AtomicInteger();
        try (MemoryNetwork network = new MemoryNetwork()) {
            network.join("elected")
                    .serve(Topic.SCHEDULE, _ -> CompletableFuture.completedFuture(Cbor.write(Response.of("served"))));
            JobService jobs = new RemoteJobService(
                    network.join("member"),
                    () -> Optional.of(MemoryNetwork.peer("elected")).filter(_ -> looks.incrementAndGet() > 1),
                    String::isEmpty,
                    List::of,
                    () -> Duration.ZERO);

            assertThat(jobs.metrics().join()).isEqualTo("served");
        }
    }

    @Test
    void aCallWaitsLongerWhileTheMembersDisksAreSlow() {
        try (MemoryNetwork network = new MemoryNetwork()) {
            network.join("leader")
                    .serve(
                            Topic.SCHEDULE,
                            _ -> new CompletableFuture<byte[]>()
                                    .completeOnTimeout(
                                            Cbor.write(Response.of("served")),
                                            RequestServer.TIME_LIMIT
                                                    .plusSeconds(1)
                                                    .toMillis(),
                                            TimeUnit.MILLISECONDS));
            JobService jobs = new RemoteJobService(
                    network.join("member"),
                    () -> Optional.of(MemoryNetwork.peer("leader")),
                    String::isEmpty,
                    List::of,
                    () -> Duration.ofSeconds(24));

            assertThat(jobs.metrics().join()).isEqualTo("served");
        }
    }

    @Test
    void aMemberThatHasLongBeenWithoutALeaderHoldsNoCall() {
        try (MemoryNetwork network = new MemoryNetwork()) {
            JobService jobs = new RemoteJobService(
                    network.join("member"), Optional::empty, String::isEmpty, List::of, () -> Duration.ZERO);

            assertThatThrownBy(jobs.metrics()::join).hasCauseInstanceOf(UnavailableException.class);

            assertThat(jobs.withToken("digest").metrics().handle((_, failure) -> failure))
                    .isCompletedWithValueMatching(failure -> failure.getCause() instanceof UnavailableException);
        }
    }

    @Test
    void aWaitForAResultAtALeaderThatStandsStillGoesToItsSuccessor() {
        AtomicReference<String> leader = new AtomicReference<>("paused");
        try (MemoryNetwork network = new MemoryNetwork()) {
            network.join("paused").serve(Topic.SCHEDULE, _ -> new CompletableFuture<>());
            Response refusal = Response.ofFailure(new UnavailableException("the successor's reply"));
            network.join("elected").serve(Topic.SCHEDULE, _ -> CompletableFuture.completedFuture(Cbor.write(refusal)));
            JobService jobs = new RemoteJobService(
                    network.join("member"),
                    () -> Optional.of(MemoryNetwork.peer(leader.get())),
                    String::isEmpty,
                    List::of,
                    () -> Duration.ZERO);
            CompletableFuture<?> result = jobs.encodedResult("j", Duration.ofSeconds(4));
            leader.set("elected");

            assertThatThrownBy(result::join).hasRootCauseMessage("the successor's reply");
        }
    }

    @Test
    void aCallToALeaderThatStandsStillGoesToItsSuccessorOnceThatServes() {
        AtomicReference<String> leader = new AtomicReference<>("paused");
        AtomicInteger asked = new AtomicInteger();
        try (MemoryNetwork network = new MemoryNetwork()) {
            network.join("paused").serve(Topic.SCHEDULE, _ -> new CompletableFuture<>());
            network.join("elected")
                    .serve(
                            Topic.SCHEDULE,
                            _ -> CompletableFuture.completedFuture(Cbor.write(
                                    asked.incrementAndGet() < 3
                                            ? Response.ofFailure(new Response.NotLeadingException())
                                            : Response.of("served"))));
            JobService jobs = new RemoteJobService(
                    network.join("member"),
                    () -> Optional.of(MemoryNetwork.peer(leader.get())),
                    String::isEmpty,
                    List::of,
                    () -> Duration.ZERO);
            CompletableFuture<String> result = jobs.metrics();
            leader.set("elected");

            assertThat(result.join()).isEqualTo("served");
        }
    }
}
