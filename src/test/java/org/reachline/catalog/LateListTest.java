package org.reachline.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.reachline.catalog.TestGroup.await;
import static org.reachline.catalog.TestGroup.awaitTrue;
import static org.reachline.testing.MemoryNetwork.peer;

import java.nio.file.Path;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.catalog.disk.CatalogFolder;
import org.reachline.catalog.protocol.CatalogRequest;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.GroupId;
import org.reachline.catalog.protocol.Roster;

/** The power fails while a new list of members is being passed on. The keys {@code link/} are never merged. */
class LateListTest {

    @TempDir
    Path root;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNodeThatReturnsWithAListThatNoMemberStoredClosesNoLaterGroup(boolean isStandIn) throws Exception {
        try (TestGroup group = new TestGroup(root, isStandIn ? 4 : 3)) {
            group.awaitAllCaughtUp();
            group.awaitListStored();
            Roster before = await(() -> group.standing("a")).roster();
            group.start("w");
            Group wanted = before.group().with(peer("w"));
            awaitTrue(() -> TestGroup.succeeds(new CatalogRequest.Regroup(wanted, isStandIn)
                    .send(group.network.join("operator"), peer(group.leader()), Duration.ofMinutes(1))));
            group.awaitListStored();
            group.awaitAllCaughtUp();
            group.cutPower();
            for (String name : group.names) {
                new CatalogFolder(group.folder(name)).writeRoster(before);
            }
            group.start(group.names);
            group.put("link/0", "acknowledged");
            GroupId serving = group.awaitRun(group.leader()).group();

            group.start("w");
            awaitTrue(() -> group.member("w").isFormerMember() || group.run("w").isPresent());

            assertThat(group.get("link/0")).isEqualTo("acknowledged");
            assertThat(group.awaitRun(group.leader()).group()).isEqualTo(serving);
            assertThat(group.gaps()).isEmpty();
        }
    }

    @Test
    void nobodyHearsOfAListBeforeTheLeaderHasStoredIt() throws Exception {
        try (FaultyDisks disks = new FaultyDisks(root, new SplittableRandom(1));
                TestGroup group = new TestGroup(root, 3)) {
            group.awaitAllCaughtUp();
            group.awaitListStored();
            group.start("w");
            String leader = group.leader();
            AtomicBoolean isStoring = new AtomicBoolean();
            disks.hang((_, file) -> {
                boolean isList = group.folder(leader).equals(file.getParent());
                isStoring.compareAndSet(false, isList);
                return isList;
            });
            try {
                new CatalogRequest.Regroup(new Group(group.peers()).with(peer("w")), false)
                        .call(group.network.join("operator"), peer(leader), Duration.ofMinutes(1));
                awaitTrue(isStoring::get);

                assertThat(await(() -> group.standing(leader)).roster().group().names())
                        .isEqualTo(group.names);
            } finally {
                disks.mend();
            }
            group.awaitMembers("a", "b", "c", "w");
        }
    }
}
