package org.reachline.explore.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.explore.CheckpointLog;
import org.reachline.explore.forward.ClockSetSpace;
import org.reachline.explore.group.SearchSession;
import org.reachline.explore.message.CheckpointId;
import org.reachline.explore.message.FileRange;
import org.reachline.explore.message.KeptShards;
import org.reachline.explore.message.ReaderPatience;
import org.reachline.explore.message.SearchParty;
import org.reachline.explore.message.SearchPast;
import org.reachline.explore.message.StoredFile;
import org.reachline.explore.message.WaveOrder;
import org.reachline.explore.shard.ShardMap;
import org.reachline.explore.shard.StateSpace;
import org.reachline.explore.untimed.PackedSpace;
import org.reachline.model.task.Task;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.transport.Peer;
import org.reachline.testing.Models;

/** Which checkpoint a search may go on from, and who then takes the lost shards. */
class RepairPlanTest {
    private static final Peer NODE = new Peer("a", "127.0.0.1", 7400, "m");
    private static final ClockSetSpace SPACE = new ClockSetSpace(Task.of(Models.parse(Models.PALLET_LOOP)));
    private static final List<SearchParty> WORKERS = IntStream.range(0, 4)
            .mapToObj(number -> new SearchParty(number, NODE))
            .toList();
    private static final CheckpointId ID = new CheckpointId(3, 2);
    private static final Pointer POINTER =
            new Pointer(Pointer.format(), ID, new StoredFile(ID.manifest(), List.of(NODE)), 9, 0, List.of(), List.of());
    private static final Checkpoints.Saved SAVED = new Checkpoints.Saved(POINTER, Manifest.empty(new byte[0]));

    @Test
    void lostShardsAreLoadedFromACheckpointThatTheSurvivorsContain() {
        assertThat(planWith(List.of(ID), 0).checkpoint()).contains(SAVED);
    }

    /** A loaded state is not expanded again, so a successor that the survivors lack would never be found. */
    @Test
    void theyAreNotLoadedFromOneThatMayHaveMoreThanTheSurvivors() {
        assertThat(planWith(List.of(new CheckpointId(3, 1)), 0).checkpoint()).isEmpty();
    }

    /** Under another function or encoding, the states of a lost shard may lie in any owner's files. */
    @ParameterizedTest
    @CsvSource({"false, false, 1", "true, false, 4", "false, true, 4"})
    void onlyACheckpointThatNumbersShardsAlikeIsReadInPart(boolean otherFunction, boolean otherEncoding, int files) {
        byte[] function = otherFunction ? ShardMap.functionForFreeOwners() : new byte[0];
        short[] owners = new short[ShardMap.SHARDS];
        IntStream.range(0, owners.length).forEach(shard -> owners[shard] = (short) (shard * 4 / owners.length));
        Manifest saved = manifestOf(otherEncoding ? new byte[] {7} : new byte[0], function, 0, 0)
                .savedBy(ID, new WaveOrder.Assign(1, WORKERS, new ShardMap(function, owners)));

        RepairPlan plan = choose(List.of(ID), 0, saved).orElseThrow();

        assertThat(plan.files(SPACE).leftFor(plan.loads().getFirst())).hasSize(files);
    }

    /** The survivors have 300 states, and have been busy for 10 s. */
    @ParameterizedTest
    @CsvSource({"false, 390, 5, false", "false, 410, 5, true", "true, 9000, 5, false", "true, 9000, 20, true"})
    void aSearchGoesBackOnlyToACheckpointThatIsWellAhead(
            boolean otherEncoding, long states, int busySeconds, boolean goesBack) {
        Manifest saved = manifestOf(otherEncoding ? new byte[] {7} : new byte[0], new byte[0], states, busySeconds);

        assertThat(choose(List.of(), 10, saved).isEmpty()).isEqualTo(goesBack);
    }

    /** The survivors have 300 of 400 states. */
    @ParameterizedTest
    @CsvSource({"200, 0, false", "2000, 0, true", "200, 420, false", "200, 4000, true"})
    void packedStatesAreLoadedOnlyIfTheyAreSlowToFindOrSavedFarAhead(
            long nanosPerState, long savedStates, boolean loaded) {
        StateSpace packed = new PackedSpace(Task.of(Models.markedCounters()));

        RepairPlan plan = choose(
                        packed, List.of(ID), 400 * nanosPerState, manifestOf(new byte[0], new byte[0], savedStates, 0))
                .orElseThrow();

        assertThat(plan.checkpoint().isPresent()).isEqualTo(loaded);
        assertThat(plan.rollsBack()).isFalse();
    }

    @Test
    void aNewcomerTakesAllShardsOfALightOwner() {
        assertThat(shardsAfter(planWith(List.of(ID), 1))).containsExactly(4096, 4096, 4096, 4096);
    }

    @Test
    void aNewcomerTakesHalfOfAHeavyOwnersShardsAndTheOthersShareTheRest() {
        int[] shards = shardsAfter(planWith(List.of(ID), 600));

        assertThat(shards[3]).isEqualTo(2048);
        assertThat(Arrays.stream(shards).limit(3))
                .allSatisfy(count -> assertThat(count).isBetween(4750, 4810));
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

    /** Returns a checkpoint with one file of each worker. */
    private static Manifest manifestOf(byte[] encoding, byte[] function, long states, int busySeconds) {
        List<FileRange> ranges = new ArrayList<>();
        WORKERS.forEach(worker -> ranges.add(new FileRange(ID.snapshotPrefix(worker.number()), 0, 1, List.of(NODE))));
        long busyNanos = TimeUnit.SECONDS.toNanos(busySeconds);
        return new Manifest(ranges, List.of(), encoding, function, states, 0, List.of(), 0, 0, busyNanos, false);
    }

    private static RepairPlan planWith(List<CheckpointId> contained, int busySeconds) {
        return choose(contained, busySeconds, SAVED.manifest()).orElseThrow();
    }

    /** The last of four owners is lost, after the search has been busy for some time. */
    private static Optional<RepairPlan> choose(List<CheckpointId> contained, int busySeconds, Manifest saved) {
        return choose(SPACE, contained, TimeUnit.SECONDS.toNanos(busySeconds), saved);
    }

    private static Optional<RepairPlan> choose(
            StateSpace space, List<CheckpointId> contained, long busyNanos, Manifest saved) {
        SearchPast past = new SearchPast(
                new SearchPast.Start(3, 0),
                List.of(),
                busyNanos,
                0,
                contained.stream().map(SearchPast.Contained::new).toList());
        KeptShards.BatchCounts none = new KeptShards.BatchCounts(new int[4], new int[4], new int[4]);
        List<KeptShards> kept = new ArrayList<>();
        for (int owner = 0; owner < 3; owner++) {
            BitSet own = new BitSet();
            own.set(owner * ShardMap.SHARDS / 4, (owner + 1) * ShardMap.SHARDS / 4);
            long[] shards = own.toLongArray();
            kept.add(new KeptShards(
                    owner,
                    past,
                    new byte[0],
                    new byte[0],
                    1,
                    owner,
                    true,
                    shards,
                    shards,
                    KeptShards.Behind.NONE,
                    none,
                    100,
                    1,
                    0,
                    new KeptShards.Recall(contained, true, List.of(), List.of())));
        }
        return new RepairChoice(
                        space,
                        new Muster(WORKERS, kept),
                        Optional.of(new Checkpoints.Saved(POINTER, saved)),
                        ReaderPatience.ENDLESS)
                .choose();
    }

    /** Returns how many shards each owner has, once a newcomer has joined. */
    private static int[] shardsAfter(RepairPlan plan) {
        ShardMap map = plan.deal(SPACE, WORKERS);
        return IntStream.range(0, WORKERS.size())
                .map(owner -> map.shardsOf(owner).cardinality())
                .toArray();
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
