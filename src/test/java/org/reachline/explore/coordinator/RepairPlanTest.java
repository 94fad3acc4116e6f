package org.reachline.explore.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.reachline.explore.CheckpointLog;
import org.reachline.explore.forward.ClockSetSpace;
import org.reachline.explore.group.SearchSession;
import org.reachline.explore.message.CheckpointId;
import org.reachline.explore.message.KeptShards;
import org.reachline.explore.message.ReaderPatience;
import org.reachline.explore.message.SearchParty;
import org.reachline.explore.message.SearchPast;
import org.reachline.explore.message.StoredFile;
import org.reachline.explore.shard.ShardMap;
import org.reachline.model.task.Task;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.store.Release;
import org.reachline.platform.transport.Peer;
import org.reachline.testing.Models;

/** Which checkpoint a search may go on from. */
class RepairPlanTest {
    private static final Peer NODE = new Peer("a", "127.0.0.1", 7400, "m");
    private static final CheckpointId ID = new CheckpointId(3, 2);
    private static final Pointer POINTER =
            new Pointer(Release.version(), ID, new StoredFile(ID.manifest(), List.of(NODE)), 9, 0, List.of());
    private static final Checkpoints.Saved SAVED = new Checkpoints.Saved(POINTER, Manifest.empty(new byte[0]));

    @Test
    void lostShardsAreLoadedFromACheckpointThatTheSurvivorsContain() {
        assertThat(planWith(List.of(ID)).checkpoint()).contains(SAVED);
    }

    /** A loaded state is not expanded again, so a successor that the survivors lack would never be found. */
    @Test
    void theyAreNotLoadedFromOneThatMayHaveMoreThanTheSurvivors() {
        assertThat(planWith(List.of(new CheckpointId(3, 1))).checkpoint()).isEmpty();
    }

    @Test
    void aSearchThatStartsAfreshReturnsToNoCheckpointOfItsEarlierEncoding() {
        SearchSession session = new SearchSession(null, "run", 4, null, _ -> {});
        Checkpoints checkpoints = new Checkpoints(session, null, logOf(POINTER), List::of);
        CheckpointChooser chooser = new CheckpointChooser(session, null, checkpoints, List::of, Map.of());
        List<Manifest> found = new ArrayList<>();

        chooser.startAfresh(new byte[] {7});
        chooser.findNewest(found::add);

        assertThat(checkpoints.committed()).containsExactly(POINTER);
        assertThat(found).singleElement().satisfies(start -> {
            assertThat(start.encoding()).containsExactly(7);
            assertThat(start.ranges()).isEmpty();
        });
    }

    private static RepairPlan planWith(List<CheckpointId> contained) {
        long[] shards = ShardMap.even(new byte[0], 2).shardsOf(0).toLongArray();
        KeptShards kept = new KeptShards(
                0,
                new SearchPast(new SearchPast.Start(3, 0), List.of(), 0, 0, contained),
                new byte[0],
                new byte[0],
                1,
                0,
                true,
                shards,
                shards,
                new KeptShards.BatchCounts(new int[2], new int[2], new int[2]),
                100,
                1,
                0);
        return RepairPlan.choose(
                        new ClockSetSpace(Task.of(Models.parse(Models.PALLET_LOOP))),
                        SurvivingOwners.among(List.of(new SearchParty(0, NODE)), List.of(kept))
                                .orElseThrow(),
                        Optional.of(SAVED),
                        ReaderPatience.ENDLESS)
                .orElseThrow();
    }

    private static CheckpointLog logOf(Pointer pointer) {
        return new CheckpointLog() {
            @Override
            public List<byte[]> entries() {
                return List.of(Cbor.write(pointer));
            }

            @Override
            public CompletableFuture<Void> commit(byte[] entry) {
                throw new AssertionError("nothing is saved");
            }
        };
    }
}
