package org.reachline.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.reachline.catalog.TestGroup.await;
import static org.reachline.catalog.TestGroup.awaitTrue;
import static org.reachline.catalog.TestGroup.succeeds;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.platform.transport.Peer;
import org.reachline.testing.MemoryNetwork;

class CatalogTest {
    @TempDir
    Path root;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 5})
    void writesSurviveARestartOfAllMembers(int size) throws IOException {
        try (TestGroup group = new TestGroup(root, size)) {
            group.put("job", "first");
            group.put("job", "second");
            long term = anyLead(group).term();
            group.stop(group.names);
            group.start(group.names);
            assertThat(group.get("job")).isEqualTo("second");
            assertThat(anyLead(group).term()).isGreaterThan(term);
            assertThat(group.member(group.leader()).members()).isEqualTo(group.peers());
        }
    }

    @Test
    void theFolderMayHaveAnyName() throws IOException {
        try (TestGroup group = new TestGroup(root.resolve("a,b ${user.name} "), 1)) {
            group.put("job", "kept");
            assertThat(group.get("job")).isEqualTo("kept");
        }
    }

    @Test
    void writesApplyInOrderAndAreScannedByPrefix() throws IOException {
        try (TestGroup group = new TestGroup(root, 1)) {
            Catalog.Lead lead = anyLead(group);
            var writes = IntStream.range(0, 5000)
                    .mapToObj(i ->
                            lead.write(Map.of("job/" + i, new byte[0], "last", new byte[i]), Set.of("job/" + (i - 2))))
                    .toList();
            assertThat(writes).allMatch(TestGroup::succeeds);
            assertThat(lead.scan("job/")).containsOnlyKeys("job/4998", "job/4999");
            assertThat(lead.get("last").orElseThrow()).hasSize(4999);
        }
    }

    @Test
    void aLargeWriteSurvivesTheLossOfTheLeader() throws IOException {
        try (TestGroup group = new TestGroup(root, 3)) {
            String large = "0123456789".repeat(300_000);
            group.put("sources", large);
            group.awaitAllCaughtUp();
            group.stop(group.leader());
            assertThat(group.get("sources").equals(large)).isTrue();
        }
    }

    @Test
    void aDeposedLeaderNeitherConfirmsNorWrites() throws IOException {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.put("job", "old");
            group.awaitAllCaughtUp();
            var leading = await(() -> group.leads().entrySet().stream().findFirst());
            Catalog.Lead deposed = leading.getValue();
            group.network.isolate(leading.getKey());
            var lost = deposed.write(Map.of("job", new byte[0]), Set.of());
            assertThat(succeeds(deposed.confirm())).isFalse();
            assertThat(succeeds(lost)).isFalse();
            assertThat(deposed.ended()).isCompleted();
            group.put("job", "new");
            group.network.heal();
            group.awaitAllCaughtUp();
            assertThat(succeeds(deposed.write(Map.of("job", new byte[0]), Set.of())))
                    .isFalse();
            assertThat(group.get("job")).isEqualTo("new");
        }
    }

    @Test
    void snapshotsReplaceTheLogAndReachAMemberThatWasAway() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.put("job", "kept");
            group.awaitAllCaughtUp();
            group.stop("c");
            while (group.files(group.leader()).stream()
                    .anyMatch(file -> file.getFileName().toString().matches("log_(inprogress_)?2(-.*)?"))) {
                group.put("filler", "x".repeat(8000));
            }
            group.start("c");
            group.awaitCaughtUp("c");
            group.stop(group.names);
            group.startFromTheCopyOf("c");
            assertThat(group.get("job")).isEqualTo("kept");
        }
    }

    @Test
    void aNodeThatIsNoMemberKeepsOnlyTheListOfMembers() throws IOException {
        try (TestGroup group = new TestGroup(root, 1)) {
            group.start("worker");
            group.put("job", "kept");
            assertThat(group.member("worker").isMember()).isFalse();
            assertThat(group.member("worker").members()).isEmpty();
            awaitTrue(() -> Files.exists(group.folder("worker").resolve("members")));
            assertThat(group.files("worker")).hasSize(1);
        }
    }

    @Test
    void aCatalogIsFormedOnlyOnce() throws IOException {
        List<Peer> members = List.of(MemoryNetwork.peer("a"));
        CatalogMember.form(root, TestGroup.listing(members));
        assertThatThrownBy(() -> CatalogMember.form(root, TestGroup.listing(members)))
                .hasMessageContaining("already holds a catalog");
    }

    private static Catalog.Lead anyLead(TestGroup group) {
        return await(() -> group.leads().values().stream().findFirst());
    }
}
