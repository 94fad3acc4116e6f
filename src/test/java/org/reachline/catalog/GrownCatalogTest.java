package org.reachline.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.reachline.catalog.TestGroup.awaitTrue;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.catalog.protocol.Appointments;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.transport.Peer;

/** The first start on a catalog that release 0.7.0 has grown by the workers v and w. They and a have a write that b and c lack. */
class GrownCatalogTest {
    private static final String PERMIT = "catalog/restart-permit/2";

    @TempDir
    Path root;

    @Test
    void itCountsTheAppointedMembersAndThenReleasesThem() throws Exception {
        try (TestGroup group = stoppedGrownGroup()) {
            group.wipe("a");
            group.start(group.names);
            group.assertStalls();

            group.start(List.of("v", "w"));

            assertThat(group.get(PERMIT)).isEqualTo("absent");
            assertNamedMembersAreLeftWithTheWrite(group);
            group.cutPower();
            group.start(group.names);
            assertThat(group.get("link/0")).isEqualTo("acknowledged");
        }
    }

    @Test
    void withoutThemItNeedsOnlyTheOperatorsWord() throws Exception {
        try (TestGroup group = stoppedGrownGroup()) {
            group.start(group.names);

            assertThat(group.admin().restart()).map(Peer::name).containsExactly("v", "w");

            assertNamedMembersAreLeftWithTheWrite(group);
            assertThat(group.gaps()).isEmpty();
        }
    }

    @Test
    void powerCutsWhileTheyAreReleasedLoseNothing() throws Exception {
        try (TestGroup group = stoppedGrownGroup()) {
            group.healFromNowOn();
            for (int members : List.of(4, 3)) {
                group.start(List.of("a", "b", "c", "v", "w"));
                awaitTrue(() -> group.names.stream()
                        .flatMap(name -> group.run(name).stream())
                        .anyMatch(run -> run.members().members().size() <= members));
                group.cutPower();
            }
            group.start(List.of("a", "b", "c", "v", "w"));

            assertNamedMembersAreLeftWithTheWrite(group);
            assertThat(group.gaps()).isEmpty();
        }
    }

    private static void assertNamedMembersAreLeftWithTheWrite(TestGroup group) {
        group.healFromNowOn();
        group.awaitMembers("a", "b", "c");
        group.awaitListStored();
        assertThat(group.get("link/0")).isEqualTo("acknowledged");
    }

    private TestGroup stoppedGrownGroup() throws Exception {
        TestGroup group = new TestGroup(root, 3);
        group.add("v", "w");
        group.awaitAllCaughtUp();
        group.awaitListStored();
        group.stop(List.of("b", "c"));
        byte[] appointments =
                Cbor.write(Map.of("catalogId", "", "appointed", Set.of("v", "w"), "displaced", List.of()));
        awaitTrue(() -> group.leads().values().stream()
                .anyMatch(lead -> TestGroup.succeeds(
                        lead.write(Map.of(Appointments.KEY, appointments, PERMIT, new byte[1]), Set.of()))));
        group.put("link/0", "acknowledged");
        group.cutPower();
        return group;
    }
}
