package org.reachline.catalog.raft;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import com.google.common.collect.Collections2;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.reachline.catalog.guard.Tickets;
import org.reachline.catalog.protocol.CatalogRequest;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.GroupId;
import org.reachline.catalog.protocol.Position;
import org.reachline.catalog.protocol.RunStanding;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.Topic;
import org.reachline.platform.transport.Transport;
import org.reachline.testing.MemoryNetwork;

/** The leader is dead, unless a test puts it on the network. */
class LeaderWatchTest {
    private static final Peer LEADER = MemoryNetwork.peer("leader");
    private static final Duration TIMEOUT = Duration.ofSeconds(1);
    private static final Position LAST = new Position(7, 100);

    @AutoClose
    private final MemoryNetwork network = new MemoryNetwork();

    private final Map<String, LeaderWatch> watches = new TreeMap<>();
    private final Map<String, Position> logEnds = new ConcurrentHashMap<>();
    private final Map<String, Long> terms = new ConcurrentHashMap<>();
    private final Set<String> candidates = ConcurrentHashMap.newKeySet();
    private final AtomicLong nowNanos = new AtomicLong();

    @Test
    void exactlyOneMemberStandsInWhicheverOrderTheyNotice() {
        for (List<String> names : List.of(List.of("a", "b"), List.of("a", "b", "c", "d"))) {
            for (List<String> order : Collections2.permutations(names)) {
                follow(names.toArray(String[]::new));
                assertThat(candidatesAfterLooksBy(order.toArray(String[]::new))).containsExactly("a");
            }
        }
    }

    @Test
    void theLongestLogGoesBeforeTheFirstName() {
        follow("a", "b", "c", "d");
        logEnds.put("c", new Position(LAST.term(), LAST.index() + 1));

        assertThat(candidatesAfterLooksBy("a", "b", "c", "d")).containsExactly("c");
    }

    @Test
    void itTakesAMajority() {
        follow("a", "b", "c", "d");
        network.leave("a");
        assertThat(candidatesAfterLooksBy("b", "c", "d")).containsExactly("b");

        network.leave("b");
        assertThat(candidatesAfterLooksBy("c", "d")).isEmpty();

        follow("a");
        assertThat(candidatesAfterLooksBy("a")).isEmpty();
    }

    @Test
    void oneMemberThatHasHeardTheLeaderAgainStopsTheOthers() {
        follow("a", "b", "c", "d");
        assertThat(candidatesAfterLooksBy("d")).isEmpty();
        watches.get("d").heard();

        assertThat(candidatesAfterLooksBy("a", "b", "c")).isEmpty();
    }

    @Test
    void anElectionThatHasBegunIsNotDisturbed() {
        follow("a", "b");
        terms.put("b", LAST.term() + 1);

        assertThat(candidatesAfterLooksBy("a", "b")).isEmpty();
    }

    @Test
    void aLeaderWhoseLinksAreResetStays() {
        follow("a", "b");
        AtomicInteger calls = new AtomicInteger();
        network.join(LEADER)
                .serve(
                        Topic.CATALOG,
                        _ -> calls.getAndIncrement() % 2 == 0
                                ? failedFuture(new IOException("connection reset"))
                                : completedFuture(reply(false)));

        assertThat(candidatesAfterLooksBy("a", "b")).isEmpty();
    }

    @Test
    void aLeaderThatIsSlowToAnswerIsNotGivenUpOrAskedAgain() throws InterruptedException {
        follow("a", "b");
        AtomicInteger calls = new AtomicInteger();
        CountDownLatch called = new CountDownLatch(1);
        CompletableFuture<byte[]> reply = new CompletableFuture<>();
        network.join(LEADER).serve(Topic.CATALOG, _ -> {
            calls.incrementAndGet();
            called.countDown();
            return reply;
        });
        var _ = lookLater("b");
        called.await();
        CompletableFuture<Void> look = lookLater("b");

        assertThat(watches.get("b").supports(new CatalogRequest.Canvass("a", GroupId.NONE, LAST.term(), LAST)))
                .isFalse();
        reply.complete(reply(false));
        look.join();
        watches.get("b").review(LEADER).join();
        assertThat(calls).hasValue(1);
    }

    /** Each looks twice, since the first to notice finds that the others have not yet. */
    private Set<String> candidatesAfterLooksBy(String... names) {
        candidates.clear();
        Stream.concat(Stream.of(names), Stream.of(names))
                .forEach(name -> lookLater(name).join());
        return candidates;
    }

    private CompletableFuture<Void> lookLater(String name) {
        nowNanos.addAndGet(TIMEOUT.toNanos());
        return watches.get(name).review(LEADER);
    }

    private static byte[] reply(boolean supports) {
        return Cbor.write(new CatalogRequest.Canvass.Reply(supports, 0));
    }

    private void follow(String... names) {
        Group group =
                new Group(Stream.concat(Stream.of(LEADER), Stream.of(names).map(MemoryNetwork::peer))
                        .toList());
        Ticker clock = new Ticker() {
            @Override
            public long read() {
                return nowNanos.get();
            }
        };
        for (String name : names) {
            Transport transport = network.join(name);
            LeaderWatch watch = new LeaderWatch(
                    transport,
                    new Tickets(),
                    () -> new RunStanding(
                            GroupId.NONE,
                            group,
                            null,
                            terms.getOrDefault(name, LAST.term()),
                            logEnds.getOrDefault(name, LAST),
                            false,
                            true,
                            0),
                    (_, _) -> candidates.add(name),
                    TIMEOUT,
                    clock);
            transport.serve(
                    Topic.CATALOG,
                    bytes -> completedFuture(reply(watch.supports(Cbor.read(bytes, CatalogRequest.Canvass.class)))));
            watches.put(name, watch);
        }
    }
}
