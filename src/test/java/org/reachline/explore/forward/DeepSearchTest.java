package org.reachline.explore.forward;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.explore.shard.Scout;
import org.reachline.explore.shard.ShardMap;
import org.reachline.explore.shard.Shards;
import org.reachline.explore.shard.Stretches;
import org.reachline.explore.shard.WorkLimits;
import org.reachline.explore.tables.ShardFunction;
import org.reachline.model.task.Task;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.semantics.step.Nets;
import org.reachline.states.graph.Tally;
import org.reachline.states.symbolic.marking.MarkingCodec;
import org.reachline.states.symbolic.marking.RegionFinder;
import org.reachline.testing.ExtremeModels;
import org.reachline.testing.KnownIssue;
import org.reachline.testing.Models;

/** Lines whose counters make a long cycle, searched from seeds and in regions, against the search without those. */
class DeepSearchTest {
    private static final WorkLimits PORTIONS = new WorkLimits(1 << 10, 1 << 12);
    private static final byte[] PLAIN = {};

    /** Labels come in rolls of 101, and bottles leave in pallets of 300. */
    private static Task line(String more) {
        return Task.of(Models.parse("""
                module Line {
                  place filling = 1, full, labels = 101, mounted = 1, splicing, table, open = 1, placing, count, closing
                  transition fill : filling[3, 5] -> full
                  transition release : full + labels -> filling + table when table < 6
                  transition run_out : mounted -> splicing when not labels
                  transition splice : splicing[7, 9] -> mounted + 101 * labels
                  transition pick : open + table -> placing when count < 300
                  transition placed : placing[4, 6] -> open + count
                  transition close : open + 300 * count -> closing
                  transition sealed : closing[20, 24] -> open
                  %s
                }
                configuration Plant { instance line : Line }""".formatted(more)));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "place stopped anytime transition stop : filling -> stopped transition go : stopped[2, 2] -> filling",
                "place jammed transition jam : closing[24, 24] + mounted + filling + full -> jammed"
            })
    void stretchesChangeNoCountAndShareTheWork(String more) {
        ClockSetSpace space = new ClockSetSpace(line(more), PORTIONS);
        List<Long> plain = new Search(space, PLAIN, 1).counts;
        byte[] better = scout(space).orElseThrow();
        assertThat(new Search(space, better, 1).counts).isEqualTo(plain);

        Search spread = new Search(space, better, 4);
        assertThat(spread.counts).isEqualTo(plain);
        assertThat(spread.leastStatesUnaided).isGreaterThan(plain.getFirst() / 8);
        assertThat(space.scout(better, newPool())).isEmpty();
    }

    @Test
    @KnownIssue(
            because = "each step of the scout reads the whole net, so it leaves a large one alone",
            failsWith = "what the scout found")
    void idlePlacesDoNotCostALongCycleItsSeeds() {
        Task task = line(ExtremeModels.repeat(20_000, "place spare#"));
        assertThat(scout(new ClockSetSpace(task, PORTIONS)))
                .as("what the scout found")
                .isPresent();
    }

    @Test
    void aCycleThatIsSoonOverGetsNoSeeds() {
        Task task = Task.of(Models.parse("""
                module Counter {
                  place a = 1, b, c = 1, d, todo = 4000, done
                  transition one : a[2, 3] + todo -> b + done transition two : b[1, 2] -> a
                  transition three : c[2, 4] -> d transition four : d[1, 1] -> c
                }
                configuration Plant { instance counter : Counter }"""));
        assertThat(scout(new ClockSetSpace(task, PORTIONS))).isEmpty();
    }

    /** A seed would know one phase of the long timer, and gain another with each few parts. */
    @Test
    void setsThatFillSlowlyGetNoSeeds() {
        Task task = line("place age = 1 transition service : age[100000, 100000] -> age");
        assertThat(scout(new ClockSetSpace(task, PORTIONS))).isEmpty();
    }

    @Test
    void aWalkMayStayInAConfigurationWithoutPlaces() {
        Task task = Task.of(Models.parse("configuration Off { } switch idle : Off -> Off"));
        assertThat(scout(new ClockSetSpace(task, PORTIONS))).isEmpty();
    }

    @Test
    void regionsOfManyPlacesAreFoundWithinAnAccount() {
        int places = 3_000;
        Nets nets = new Nets(Task.of(Models.parse(IntStream.range(0, places)
                .mapToObj(n -> "place p%d = %d transition t%1$d : p%1$d[1, 1] -> p%d\n"
                        .formatted(n, n == 0 ? 1 : 0, (n + 1) % places))
                .collect(Collectors.joining("", "module Ring {", "} configuration C { instance ring : Ring }")))));
        // A number for each place and each step would take 72 MB.
        MemoryAccount memory = new MemoryAccount(new MemoryPool(4 << 20));
        RegionFinder finder = new RegionFinder(new MarkingCodec(nets, 0).order(), memory);
        new Lap(nets, 2 * places).advance(finder::add);

        long[] weights = finder.find(1 << 14).weights();

        assertThat(Arrays.stream(weights).distinct()).as("one token goes round").hasSize(1);
        assertThat(memory.heldBytes()).isGreaterThan(places);
    }

    @Test
    void widerCountersKeepTheStretches() {
        ClockSetSpace space = new ClockSetSpace(line(""), PORTIONS);
        byte[] better = scout(space).orElseThrow();
        byte[] wider = space.widen(better, new Nets(space.task()).declared(0));
        assertThat(SetEncoding.of(wider).generosity()).isEqualTo(1);
        assertThat(space.stretches(wider)).isEqualTo(space.stretches(better));
        assertThat(new Search(space, wider, 2).counts).isEqualTo(new Search(space, PLAIN, 1).counts);
    }

    @Test
    void aGroupThatGrowsLeavesEachOwnerTheBeginningOfItsStretch() {
        Stretches stretches = new Stretches(8, 4);
        ShardMap two = stretches.deal(2);
        ShardMap four = stretches.deal(4, two.owners(), List.of());
        assertThat(IntStream.range(0, 8).map(group -> four.owners()[group * ShardMap.SHARDS / 8]))
                .containsExactly(0, 0, 2, 2, 1, 1, 3, 3);
    }

    @Test
    void aGroupThatGrowsLateMovesNothingThatHasBeenSearched() {
        Stretches stretches = new Stretches(16, 4);
        ShardMap four = stretches.deal(
                4,
                stretches.deal(2).owners(),
                List.of(Stretches.sampleOf(IntStream.range(0, 6)), Stretches.sampleOf(IntStream.range(8, 14))));
        assertThat(IntStream.range(0, 16).map(group -> four.owners()[group * ShardMap.SHARDS / 16]))
                .containsExactly(0, 0, 0, 0, 0, 0, 0, 2, 1, 1, 1, 1, 1, 1, 1, 3);
    }

    private static MemoryPool newPool() {
        return new MemoryPool(256 << 20);
    }

    private static Optional<byte[]> scout(ClockSetSpace space) {
        MemoryPool pool = newPool();
        Scout scout = space.scout(PLAIN, pool).orElseThrow();
        try (scout) {
            while (scout.advance()) {
                // Each call does a part.
            }
        }
        assertThat(pool.usedBytes()).isZero();
        return scout.encoding();
    }

    /** A whole search, whose owners exchange their batches whenever all are at rest. */
    private static final class Search {
        final List<Long> counts;

        /** The fewest states that an owner finds before it gets any batch. */
        final long leastStatesUnaided;

        Search(ClockSetSpace space, byte[] encoding, int ownerCount) {
            ShardMap map = new Stretches(ShardFunction.GROUPS, ownerCount).deal(ownerCount);
            List<Shards> owners = new ArrayList<>();
            for (int self = 0; self < ownerCount; self++) {
                owners.add(space.newShards(encoding, newPool(), self));
                owners.getLast().assign(map, self);
            }
            owners.getFirst().addEntries();
            owners.forEach(Search::bringToRest);
            leastStatesUnaided =
                    owners.stream().mapToLong(owner -> owner.states()[0]).min().orElseThrow();
            Owners.deliverAll(owners);
            while (owners.stream().anyMatch(owner -> owner.pendingMarkings() > 0)) {
                owners.forEach(Search::bringToRest);
                Owners.deliverAll(owners);
            }
            Tally sum = Owners.tally(owners);
            counts = List.of(sum.states().longValueExact(), sum.edges().longValueExact());
            owners.forEach(Shards::close);
        }

        private static void bringToRest(Shards owner) {
            while (owner.expand()) {
                // Each call does a part.
            }
        }
    }
}
