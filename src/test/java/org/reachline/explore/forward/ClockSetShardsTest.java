package org.reachline.explore.forward;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.reachline.explore.forward.Owners.deliverAll;
import static org.reachline.explore.forward.Owners.takeTurn;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.explore.shard.Division;
import org.reachline.explore.shard.ShardExchange;
import org.reachline.explore.shard.ShardMap;
import org.reachline.explore.shard.Shards;
import org.reachline.explore.shard.WorkLimits;
import org.reachline.explore.tables.ShardFunction;
import org.reachline.explore.tables.StoreCursor;
import org.reachline.model.task.Share;
import org.reachline.model.task.Task;
import org.reachline.platform.concurrent.Crew;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.states.clocks.ClockSets;
import org.reachline.states.graph.Tally;
import org.reachline.states.words.BlindSearch;
import org.reachline.testing.Models;
import org.reachline.testing.PlainExplorer;

/** One model with thousands of markings and of sets, against the interpreter. */
class ClockSetShardsTest {
    private static final Task LOOP = Task.of(Models.parse(Models.PALLET_LOOP));

    private static final long AMPLE_BYTES = 256 << 20;
    private static List<Long> expected;

    @BeforeAll
    static void interpret() {
        Share share = PlainExplorer.explore(LOOP, 1_000_000).shares().getFirst();
        expected = List.of(share.states().longValue(), share.edges().longValue());
    }

    /** The first limits that suffice leave the memos no room to grow, and have the sets collected again and again. */
    @Test
    void tooLittleMemoryGivesNoVerdictAndJustEnoughGivesTheRightOne() {
        int refusals = 0;
        long bytes = 1 << 20;
        for (int answers = 0; answers < 3; bytes += bytes / 6) {
            try (Shards shards = newOwner(bytes, 1, 0)) {
                shards.addEntries();
                while (shards.expand()) {}
                assertThat(count(List.of(shards))).isEqualTo(expected);
                answers++;
            } catch (NoVerdictException refusal) {
                assertThat(refusal).hasMessageContaining("out of memory");
                refusals++;
            }
        }
        assertThat(refusals).isPositive();
    }

    /** A census of bits collects while its cursor is under way. */
    @Test
    void aCursorGivesTheRightPendingSetsAfterACollection() {
        try (ClockSetShards shards = (ClockSetShards) newOwner(AMPLE_BYTES, 1, 0)) {
            shards.addEntries();
            while (shards.pendingMarkings() < 100 && shards.expand()) {}
            ClockSets sets = shards.graph.sets().diagrams();
            Deque<Long> sizes = new ArrayDeque<>();
            for (StoreCursor cursor = new StoreCursor(shards.store, _ -> false); cursor.advance(); ) {
                sizes.add(sets.size(cursor.pending));
            }
            assertThat(sizes).hasSizeGreaterThanOrEqualTo(100);

            for (StoreCursor cursor = new StoreCursor(shards.store, _ -> false); cursor.advance(); ) {
                assertThat(sets.size(cursor.pending)).isEqualTo(sizes.remove());
                sets.collect(List.of(sets), shards.store, new Crew());
            }
        }
    }

    /** Groups are counted as they are expanded, or at the end, depending on when and how they move. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 5, 20, 60, 1_000_000})
    void everyStateIsCountedOnceWheneverItsShardMoves(int turnsBeforeMove) {
        List<Shards> owners =
                List.of(newOwner(AMPLE_BYTES, 1, 0), newOwner(AMPLE_BYTES, 1, -1), newOwner(AMPLE_BYTES, 1, -1));
        owners.getFirst().addEntries();
        for (int ownerCount : new int[] {3, 2, 3}) {
            for (int turn = 0; turn < turnsBeforeMove && takeTurn(owners); turn++) {}
            for (int self = 0; self < owners.size(); self++) {
                owners.get(self).assign(ShardMap.even(new byte[0], ownerCount), self < ownerCount ? self : -1);
            }
            deliverAll(owners);
        }
        while (takeTurn(owners)) {}
        assertThat(count(owners)).isEqualTo(expected);
        owners.forEach(Shards::close);
    }

    /** Each owner learns its steps in another order, and all must find the same homes. */
    @ParameterizedTest
    @ValueSource(ints = {0, 5, 60, 1_000_000})
    void everyStateIsCountedOnceWheneverItsOwnersLeaveOrEnterRounds(int turnsBeforeMove) {
        List<Shards> owners =
                List.of(newOwner(AMPLE_BYTES, 1, 0), newOwner(AMPLE_BYTES, 1, -1), newOwner(AMPLE_BYTES, 1, -1));
        byte[] free = ShardMap.functionForFreeOwners();
        BlindSearch scout = owners.getFirst().newScout(new MemoryAccount(new MemoryPool(AMPLE_BYTES)), turnsBeforeMove);
        owners.getFirst().addEntries();
        for (ShardMap map : List.of(
                ShardMap.even(free, 3),
                ShardMap.even(free, 2),
                ShardMap.even(new byte[0], 3),
                ShardMap.even(free, 3))) {
            for (int turn = 0; turn < turnsBeforeMove && takeTurn(owners); turn++) {}
            for (int self = 0; self < owners.size(); self++) {
                owners.get(self).assign(map, map.owners()[self] == self ? self : -1);
            }
            while (owners.stream().anyMatch(Shards::hasOutgoing)) {
                deliverAll(owners);
            }
            for (int seed = 0; seed < 300; seed++) {
                scout.advance();
                owners.getFirst().sow(scout.state());
            }
            deliverAll(owners);
        }
        while (takeTurn(owners)) {}
        assertThat(count(owners)).isEqualTo(expected);
        owners.forEach(Shards::close);
    }

    /** Senders and receivers collect at different times, while batches that name earlier sets are on their way. */
    @Test
    void linksStayInStepThroughCollectionsAndDelays() {
        int answers = 0;
        for (long bytes = 1 << 20; answers < 4; bytes += bytes / 8) {
            List<Shards> owners = List.of(newOwner(bytes, 3, 0), newOwner(bytes, 3, 1), newOwner(bytes, 3, 2));
            try {
                searchOverSlowLinks(owners, new SplittableRandom(bytes));
                assertThat(count(owners)).isEqualTo(expected);
                answers++;
            } catch (NoVerdictException refusal) {
                assertThat(refusal).hasMessageContaining("out of memory");
            } finally {
                owners.forEach(Shards::close);
            }
        }
    }

    @Test
    void aShardsWeightIsItsPartOfTheMarkingsWhoeverOwnsIt() {
        List<Shards> one = List.of(newOwner(AMPLE_BYTES, 1, 0));
        List<Shards> two = List.of(newOwner(AMPLE_BYTES, 2, 0), newOwner(AMPLE_BYTES, 2, 1));
        double[] alone = sharesOfGroups(one);
        assertThat(Arrays.stream(alone).filter(share -> share > 1e-3).count()).isBetween(10L, 200L);
        assertThat(sharesOfGroups(two)).containsExactly(alone, within(1e-6));
    }

    private static double[] sharesOfGroups(List<Shards> owners) {
        owners.getFirst().addEntries();
        deliverAll(owners);
        while (takeTurn(owners) || owners.stream().anyMatch(owner -> owner.pendingMarkings() > 0)) {}
        Division division = new ClockSetSpace(LOOP)
                .divideByWeight(owners.stream()
                        .map(owner -> owner.weigh().orElseThrow())
                        .toList())
                .orElseThrow();
        owners.forEach(Shards::close);
        double[] shares = new double[ShardFunction.GROUPS];
        for (int shard = 0; shard < ShardMap.SHARDS; shard++) {
            shares[ShardFunction.groupOf(shard)] += division.shares()[shard];
        }
        return shares;
    }

    private static void searchOverSlowLinks(List<Shards> owners, SplittableRandom random) {
        List<Deque<Runnable>> links = Stream.<Deque<Runnable>>generate(ArrayDeque::new)
                .limit((long) owners.size() * owners.size())
                .toList();
        owners.getFirst().addEntries();
        do {
            for (int sender = 0; sender < owners.size(); sender++) {
                Shards owner = owners.get(sender);
                List<Deque<Runnable>> own = links.subList(sender * owners.size(), (sender + 1) * owners.size());
                owner.beginRound(random.nextInt(4) == 0);
                while (owner.expand()) {}
                while (owner.hasOutgoing()) {
                    owner.drain(new OrderedOutlet(owners, own));
                }
            }
            for (Deque<Runnable> link : links) {
                while (!link.isEmpty() && random.nextInt(8) > 0) {
                    link.remove().run();
                }
            }
        } while (links.stream().anyMatch(link -> !link.isEmpty())
                || owners.stream().anyMatch(owner -> owner.pendingMarkings() > 0));
    }

    private record OrderedOutlet(List<Shards> owners, List<Deque<Runnable>> links) implements ShardExchange.Outlet {
        @Override
        public void send(int owner, byte[] batch) {
            links.get(owner).add(() -> owners.get(owner).absorb(batch));
        }

        @Override
        public boolean keepsOrder() {
            return true;
        }
    }

    private static Shards newOwner(long bytes, int ownerCount, int self) {
        Shards shards = new ClockSetSpace(LOOP, new WorkLimits(1 << 11, 1 << 12))
                .newShards(new byte[0], new MemoryPool(bytes), bytes + self);
        shards.assign(ShardMap.even(new byte[0], ownerCount), self);
        return shards;
    }

    private static List<Long> count(List<Shards> owners) {
        Tally sum = Owners.tally(owners);
        return List.of(sum.states().longValueExact(), sum.edges().longValueExact());
    }
}
