package org.reachline.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.reachline.catalog.TestGroup.await;
import static org.reachline.catalog.TestGroup.awaitTrue;
import static org.reachline.testing.MemoryNetwork.peer;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.catalog.protocol.CatalogRequest;
import org.reachline.catalog.protocol.MemberStanding;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.Topic;
import org.reachline.platform.transport.Transport;

class CatalogAdminTest {
    @TempDir
    Path root;

    @Test
    void aDeadMemberIsReplacedAndStaysOutWhenItReturns() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.put("job", "kept");
            group.awaitAllCaughtUp();
            group.stop("c");
            group.start("spare");
            assertThat(group.admin().replace("c", peer("spare"))).containsExactly(peer("a"), peer("b"), peer("spare"));
            group.awaitAllCaughtUp();
            group.start("c");
            awaitTrue(() -> !group.member("c").isMember());
            group.stop("a");
            assertThat(group.get("job")).isEqualTo("kept");
        }
    }

    @Test
    void aNodeWhoseDiskWouldMakeTheCatalogRefuseJobsIsNotAdded() throws Exception {
        try (TestGroup group = new TestGroup(root, 1)) {
            Transport spare = group.network.join("spare");
            group.start(spare, TestGroup.listing(group.peers()));
            MemberStanding standing = await(() -> group.standing("spare"));
            spare.serve(
                    Topic.CATALOG,
                    call -> CompletableFuture.completedFuture(Cbor.write(
                            Cbor.read(call, CatalogRequest.class) instanceof CatalogRequest.Probe
                                    ? (Object) (20L << 20)
                                    : standing)));

            assertThatThrownBy(() -> group.admin().add(peer("spare"))).hasMessageContaining("spare has only 20 MiB");
            assertThat(group.admin().members()).containsExactly(peer("a"));
        }
    }

    @Test
    void theOnlyMemberHandsTheCatalogToAnotherNode() throws Exception {
        try (TestGroup group = new TestGroup(root, 1)) {
            group.put("job", "kept");
            group.start("spare");
            assertThat(group.admin().replace("a", peer("spare"))).containsExactly(peer("spare"));
            awaitTrue(() -> !group.member("a").isMember());
            assertThat(group.get("job")).isEqualTo("kept");
        }
    }

    @Test
    void oneMemberGrowsToThree() throws Exception {
        try (TestGroup group = new TestGroup(root, 1)) {
            group.put("job", "kept");
            group.start(List.of("b", "c"));
            group.admin().add(peer("b"));
            assertThat(group.admin().add(peer("c"))).containsExactly(peer("a"), peer("b"), peer("c"));
            group.awaitAllCaughtUp();
            group.stop("a");
            assertThat(group.get("job")).isEqualTo("kept");
        }
    }

    @Test
    void needlessOrImpossibleChangesAreRefused() throws Exception {
        try (TestGroup group = new TestGroup(root, 1)) {
            group.put("job", "kept");
            group.start("spare");
            CatalogAdmin admin = group.admin();
            assertThatThrownBy(() -> admin.recover(List.of(), false)).hasMessageContaining("needs no recovery");
            assertThatThrownBy(() -> admin.replace("a", peer("absent"))).hasMessageContaining("absent does not answer");
            assertThatThrownBy(() -> admin.replace("z", peer("spare"))).hasMessageContaining("z is not one of");
        }
    }

    @Test
    void recoveryKeepsTheBestCopyAndMembersThatReturnGiveWay() throws Exception {
        try (TestGroup group = new TestGroup(root, 5)) {
            group.put("job", "old");
            group.awaitAllCaughtUp();
            group.stop("a");
            group.put("job", "new");
            group.awaitAllCaughtUp();
            long term = group.awaitRun(group.leader()).term();
            group.stop(group.names);
            group.start(List.of("a", "b", "spare"));
            List.of("a", "b").forEach(name -> await(() -> group.standing(name)));

            Recovery recovery = group.admin().recover(List.of(peer("spare")), false);

            assertThat(recovery.sources()).contains(peer("b"));
            assertThat(recovery.lastChange()).isPresent();
            assertThat(recovery.unheard()).containsExactly(peer("c"), peer("d"), peer("e"));
            assertThat(recovery.members()).containsExactly(peer("a"), peer("b"), peer("spare"));
            assertThat(group.awaitRun(group.leader()).term()).isGreaterThan(term);
            group.start(List.of("c", "d", "e"));
            awaitTrue(() -> Stream.of("c", "d", "e")
                    .noneMatch(name -> group.member(name).isMember()));
            assertThat(group.get("job")).isEqualTo("new");
        }
    }

    @Test
    void aMemberIsNotReplacedByAnotherMember() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.put("job", "kept");
            assertThatThrownBy(() -> group.admin().replace("a", peer("b")))
                    .hasMessageContaining("b is a member already");
        }
    }

    @Test
    void recoveryDoesNotStartEmptyUnaskedWhileAMemberMayHoldACopy() throws Exception {
        try (TestGroup group = new TestGroup(root, 1)) {
            group.put("job", "kept");
            group.stop("a");
            group.start("spare");
            List<Peer> spare = List.of(peer("spare"));
            assertThatThrownBy(() -> group.admin().recover(spare, false)).hasMessageContaining("--start-empty");
            assertThat(group.member("spare").isMember()).isFalse();
            assertThat(group.admin().recover(spare, true).members()).isEqualTo(spare);
        }
    }

    @Test
    void membersThatHaveOnlyJustStartedAreNotRecovered() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.put("job", "kept");
            group.stop(group.names);
            group.start(group.names);
            group.names.forEach(name -> await(() -> group.standing(name)));
            assertThatThrownBy(() -> group.admin().recover(List.of(), true)).hasMessageContaining("needs no recovery");
            assertThat(group.get("job")).isEqualTo("kept");
        }
    }

    @Test
    void recoveryWithoutAnyCopySaysSoAndStartsEmpty() throws Exception {
        try (TestGroup group = new TestGroup(root, 1)) {
            group.put("job", "lost");
            group.stop("a");
            group.wipe("a");
            group.start("a");
            assertThatThrownBy(() -> group.admin().recover(List.of(), false)).hasMessageContaining("--start-empty");
            assertThat(group.admin().recover(List.of(), true).sources()).isEmpty();
            assertThat(group.get("job")).isEqualTo("absent");
        }
    }

    @Test
    void aCopyThatWasOnlyFormedCountsAsNone() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.put("job", "kept");
            group.stop(group.names);
            group.wipe("a");
            CatalogMember.form(group.folder("a"), TestGroup.listing(group.peers()));
            group.start("a");
            TestGroup.await(() -> group.standing("a"));

            assertThatThrownBy(() -> group.admin().recover(List.of(), false)).hasMessageContaining("--start-empty");

            assertThat(group.admin().recover(List.of(), true).sources()).isEmpty();
            assertThat(group.get("job")).isEqualTo("absent");
        }
    }
}
