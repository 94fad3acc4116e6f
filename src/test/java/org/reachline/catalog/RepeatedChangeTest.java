package org.reachline.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.reachline.catalog.TestGroup.await;
import static org.reachline.catalog.TestGroup.awaitTrue;
import static org.reachline.testing.MemoryNetwork.peer;

import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.catalog.protocol.CatalogRequest;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.Listing;
import org.reachline.catalog.raft.MemberTuning;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.Topic;
import org.reachline.platform.transport.Transport;

/** Changes of members that meet writes, an old connection file, or what an interrupted command has left. */
class RepeatedChangeTest {
    @TempDir
    Path root;

    @Test
    void aLeaderThatIsReplacedWhileItWritesEndsItsLeadAndCanBeAddedAgain() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.put("job", "kept");
            group.awaitAllCaughtUp();
            group.start("spare");
            String leader = group.leader();
            Catalog.Lead lead = group.leads().get(leader);
            CompletableFuture<Void> writer = CompletableFuture.runAsync(() -> {
                while (!lead.ended().isDone()) {
                    // Without waiting, so that a write arrives at whatever moment Ratis closes.
                    var _ = lead.write(Map.of("busy", "yes".getBytes(UTF_8)), Set.of());
                    assertThat(group.member(leader).members()).isNotNull();
                    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
                }
            });

            group.admin().replace(leader, peer("spare"));

            awaitTrue(writer::isDone);
            writer.join();
            awaitTrue(() -> !group.member(leader).isMember());
            assertThat(group.admin().add(peer(leader))).hasSize(4);
            assertThat(group.get("job")).isEqualTo("kept");
        }
    }

    @Test
    void aMemberIsNoSuccessorWhateverTheFileSaysOfIt() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.put("job", "kept");
            Peer relabelled = new Peer("b", peer("b").host(), peer("b").port(), "another label");
            assertThatThrownBy(() -> group.admin().replace("a", relabelled))
                    .hasMessageContaining("b is a member already");
            assertThatThrownBy(() -> admin(group, List.of(peer("c"))).replace("a", peer("b")))
                    .hasMessageContaining("b is a member already");
            assertThat(group.admin().members()).hasSize(3);
        }
    }

    @Test
    void aReplacementIsFinishedFromAnyStepButNotMadeTwice() throws Exception {
        try (TestGroup group = new TestGroup(root, 1)) {
            group.put("job", "kept");
            group.start("spare");
            List<Peer> both = group.admin().beginToReplace("a", peer("spare"));

            assertThat(admin(group, both).replace("a", peer("spare"))).containsExactly(peer("spare"));
            awaitTrue(() -> !group.member("a").isMember());
            assertThat(admin(group, both).replace("a", peer("spare"))).containsExactly(peer("spare"));

            admin(group, both).add(peer("a"));
            assertThatThrownBy(() -> admin(group, both).replace("a", peer("spare")))
                    .hasMessageContaining("spare is a member already");
        }
    }

    @Test
    void aRecoveryThatTheFileDoesNotShowIsReportedAgain() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.put("job", "kept");
            group.awaitAllCaughtUp();
            group.stop(group.names);
            group.start(List.of("a", "spare"));
            await(() -> group.standing("a"));
            List<Peer> spare = List.of(peer("spare"));
            Recovery first = group.admin().recover(spare, false);

            Recovery again = group.admin().recover(spare, false);

            assertThat(again.earlier()).isTrue();
            assertThat(again.members()).isEqualTo(first.members());
            assertThat(again.unheard()).containsExactly(peer("b"), peer("c"));
            assertThat(again.catalogId()).isEqualTo(first.catalogId());
            Listing rewritten = new Listing("certificate", first.members(), first.catalogId());
            assertThatThrownBy(() -> TestGroup.promptAdmin(group.network.join("operator"), rewritten)
                            .recover(spare, false))
                    .hasMessageContaining("needs no recovery");
            assertThat(group.get("job")).isEqualTo("kept");
        }
    }

    @Test
    void aNodeThatTwoCommandsNameTakesThePlaceOfOneMember() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.put("job", "kept");
            group.start("spare");
            Catalog.Lead lead = group.leads().get(group.leader());
            assertThat(Successions.note(lead, new Group(group.peers()), "b", "spare")
                            .join())
                    .isTrue();

            group.admin().replace("a", peer("spare"));

            assertThatThrownBy(() -> group.admin().replace("b", peer("spare")))
                    .hasMessageContaining("spare is a member already");
        }
    }

    @Test
    void aChangeWhoseCopyTakesLongIsWaitedFor() throws Exception {
        try (TestGroup group = new TestGroup(root, 1)) {
            for (int value = 0; value < 26; value++) {
                group.put("job" + value, "x".repeat(1_000_000));
            }
            Duration eachPart = Duration.ofSeconds(1);
            try (CatalogMember _ = CatalogMember.start(
                    slowlyServing(group.network.join("spare"), eachPart),
                    group.folder("spare"),
                    TestGroup.listing(group.peers()),
                    MemberTuning.DEFAULT,
                    Optional.empty())) {
                var _ = new CatalogRequest.Regroup(new Group(List.of(peer("a"), peer("spare"))), false)
                        .send(group.network.join("interrupted"), peer("a"), Duration.ofMinutes(5));
                await(() -> group.run("a").filter(leader -> leader.joining() != null));

                assertThat(group.admin().add(peer("spare"))).hasSize(2);
            }
        }
    }

    @Test
    void aChangeWhoseCopyKeepsBreakingOffEndsAndNamesTheCause() throws Exception {
        try (TestGroup group = new TestGroup(root, 1)) {
            group.put("job", "x".repeat(3_000_000));
            awaitTrue(() -> Files.notExists(group.folder("a").resolve("1/snapshots/0000000000000000001")));
            AtomicInteger parts = new AtomicInteger();
            startRefusing(group, "small", call -> isPartOfSnapshot(call) && parts.incrementAndGet() % 2 == 0);

            assertThatThrownBy(new CatalogRequest.Regroup(new Group(List.of(peer("a"), peer("small"))), false)
                            .send(group.network.join("first"), peer(group.leader()), Duration.ofMinutes(2))::join)
                    .hasMessageContaining("keeps breaking off: small: java.io.IOException: refused");

            assertThat(group.add("spare")).containsExactly(peer("a"), peer("spare"));
        }
    }

    @Test
    void aPowerCutWhileOnlyTheLeaderHoldsItsOwnRemovalStallsNobody() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.put("job", "kept");
            group.stop(group.names);
            for (String name : group.names) {
                startRefusing(
                        group,
                        name,
                        call -> call instanceof CatalogRequest.Raft raft
                                && standsOutside(group, raft.caller().name()));
            }
            awaitTrue(() -> {
                group.leads().keySet().forEach(leader -> {
                    var _ = new CatalogRequest.Regroup(new Group(group.peers()).without(leader), false)
                            .send(group.network.join("operator"), peer(leader), Duration.ofSeconds(1));
                });
                return group.names.stream().anyMatch(name -> standsOutside(group, name));
            });
            // The entry is written just after it takes effect.
            Thread.sleep(200);
            group.stop(group.names);

            group.start(group.names);

            assertThat(group.get("job")).isEqualTo("kept");
        }
    }

    @Test
    void aRecoveryDoesNotPassOverAMemberThatMissesOneLook() throws Exception {
        try (TestGroup group = new TestGroup(root, 5)) {
            group.put("job", "early");
            group.awaitAllCaughtUp();
            group.stop("a");
            group.put("job", "kept");
            group.awaitAllCaughtUp();
            group.stop(group.names);
            group.start("a");
            AtomicBoolean busy = new AtomicBoolean();
            startRefusing(
                    group,
                    "b",
                    call -> call instanceof CatalogRequest.Look(var news) && news == null && busy.getAndSet(false));
            for (String name : List.of("a", "b")) {
                await(() -> group.standing(name));
            }
            busy.set(true);

            group.admin().recover(List.of(), false);

            assertThat(group.get("job")).isEqualTo("kept");
        }
    }

    private static boolean standsOutside(TestGroup group, String name) {
        List<Peer> members = Optional.ofNullable(group.member(name))
                .map(CatalogMember::members)
                .orElse(List.of());
        return !members.isEmpty() && !members.contains(peer(name));
    }

    private static boolean isPartOfSnapshot(CatalogRequest<?> call) {
        return call instanceof CatalogRequest.Raft raft && raft.kind() == CatalogRequest.Raft.Kind.SNAPSHOT;
    }

    private static void startRefusing(TestGroup group, String name, Predicate<CatalogRequest<?>> refused)
            throws IOException {
        Transport transport = holdingUp(
                group.network.join(name),
                call -> refused.test(call)
                        ? CompletableFuture.failedFuture(new IOException("refused"))
                        : CompletableFuture.completedFuture(null));
        group.start(transport, TestGroup.listing(group.peers()));
    }

    /** Returns a transport that takes in the parts of a snapshot slowly. */
    private static Transport slowlyServing(Transport transport, Duration eachPart) {
        return holdingUp(
                transport,
                call -> new CompletableFuture<Void>()
                        .completeOnTimeout(
                                null, isPartOfSnapshot(call) ? eachPart.toMillis() : 0, TimeUnit.MILLISECONDS));
    }

    /** Returns a transport that serves each call only once a future has completed. */
    static Transport holdingUp(Transport transport, Function<CatalogRequest<?>, CompletableFuture<Void>> gate) {
        return Reflection.newProxy(Transport.class, (_, method, arguments) -> {
            if (!method.getName().equals("serve") || arguments[0] != Topic.CATALOG) {
                return method.invoke(transport, arguments);
            }
            @SuppressWarnings("unchecked")
            var service = (Function<byte[], CompletableFuture<byte[]>>) arguments[1];
            transport.serve(
                    (Topic) arguments[0],
                    request -> gate.apply(Cbor.read(request, CatalogRequest.class))
                            .thenCompose(_ -> service.apply(request)));
            return null;
        });
    }

    private static CatalogAdmin admin(TestGroup group, List<Peer> known) {
        return TestGroup.promptAdmin(group.network.join("operator"), known);
    }
}
