package org.reachline.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.catalog.raft.MemberTuning;

/** A catalog whose values fill several files moves whole to another member, and into another group. */
class LargeCatalogTest {
    private static final int VALUES = 12;

    @TempDir
    Path root;

    @Test
    void aWipedMemberGetsAllValuesAndARecoveryKeepsThem() throws Exception {
        try (TestGroup group = new TestGroup(root, 3, MemberTuning.DEFAULT)) {
            for (int key = 0; key < VALUES; key++) {
                group.put("key" + key, value(key));
            }
            group.awaitAllCaughtUp();
            String wiped = group.except(group.leader()).getFirst();
            group.stop(wiped);
            group.wipe(wiped);
            group.start(wiped);
            group.awaitCaughtUp(wiped);
            group.stop(group.except(wiped));

            group.stop(wiped);
            group.start(wiped);
            TestGroup.await(() -> group.standing(wiped));
            group.admin().recover(List.of(), false);
            for (int key = 0; key < VALUES; key++) {
                assertThat(group.get("key" + key)).isEqualTo(value(key));
            }
        }
    }

    private static String value(int key) {
        return Character.toString('a' + key).repeat(5 << 20);
    }
}
