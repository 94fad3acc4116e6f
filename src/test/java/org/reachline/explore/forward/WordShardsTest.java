package org.reachline.explore.forward;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.explore.shard.MemoryShards;
import org.reachline.explore.shard.ShardMap;
import org.reachline.explore.shard.Shards;
import org.reachline.explore.shard.Sighting;
import org.reachline.explore.shard.WorkLimits;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Share;
import org.reachline.model.task.Task;
import org.reachline.model.task.Witness;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.states.graph.OutgrownException;
import org.reachline.states.graph.Tally;
import org.reachline.states.part.GraphPart;
import org.reachline.states.symbolic.marking.MarkingCodec;
import org.reachline.states.words.BlindSearch;
import org.reachline.testing.DenseModels;
import org.reachline.testing.ExtremeModels;
import org.reachline.testing.Models;
import org.reachline.testing.PartStates;
import org.reachline.testing.PlainExplorer;
import org.reachline.testing.RandomModels;

/** Words against the interpreter. For a long run, set {@code -Dreachline.seed=FIRST -Dreachline.seeds=COUNT}. */
class WordShardsTest {
    private static final long FIRST_SEED = Long.getLong("reachline.seed", 0);
    private static final int SEEDS = Integer.getInteger("reachline.seeds", 300);
    private static final byte[] SETS = new byte[MarkingCodec.WIDEST];
    private static final byte[] WORDS = SetEncoding.of(SETS).turned();
    private static final Task LOOP = Task.of(Models.parse(Models.PALLET_LOOP));
    private static final Outcome LOOP_OUTCOME = PlainExplorer.explore(LOOP, 1_000_000);
    private static final Pattern INTERVAL = Pattern.compile("\\[(\\w+), (\\w+)]");

    private final MemoryPool pool = new MemoryPool(2L << 30);

    /** Long timers cross the ends of words, and idle clocks make keys of several parts. */
    @ParameterizedTest
    @CsvSource({"1, 0", "5, 0", "20, 0", "70, 0", "1, 40", "12, 40"})
    void everyStateEdgeAndGoalIsThatOfTheInterpreter(int mostStretch, int idleClocks) {
        AtomicInteger compared = new AtomicInteger();
        LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS).parallel().forEach(seed -> {
            String text = withIdleClocks(stretched(seed, mostStretch), idleClocks);
            Task whole = Task.of(Models.parse(text));
            Task task = new Task(whole.model(), whole.entries(), true);
            PlainExplorer.tryExplore(task, RandomModels.STATE_LIMIT).ifPresent(expected -> {
                List<Shards> words = search(task, WORDS, 1 + (int) (seed % 3));
                List<Shards> sets = search(task, SETS, 1);
                assertRight(words, task, expected, "seed " + seed + "\n" + text);
                assertThat(statesOf(words, task)).as(text).isEqualTo(statesOf(sets, task));
                words.forEach(Shards::close);
                sets.forEach(Shards::close);
                compared.incrementAndGet();
            });
        });

        assertThat(compared).hasValueGreaterThanOrEqualTo(SEEDS / 3);
        assertThat(pool.usedBytes()).isZero();
    }

    @Test
    void severalEntriesAndSwitchesOutOfTheTaskAreCounted() {
        LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS).parallel().forEach(seed -> {
            Task task = seed % 2 == 0
                    ? RandomModels.task(seed)
                    : DenseModels.sampleWithChoices(seed).task();
            List<Shards> owners = search(task, WORDS, 2);
            assertRight(owners, task, PlainExplorer.explore(task), "seed " + seed);
            owners.forEach(Shards::close);
        });
    }

    /** The steps of such an event are worked out only for the clock values at hand, and remembered for other markings. */
    @Test
    void anEventMayDriveManyTimedReceiversThatAlsoReadTheMarking() {
        Task task = Task.of(Models.parse("""
                module S { output event e = t output condition odd = b place p = 1, a = 1, b
                  transition t : p[1, 2] -> p  transition x : a[3, 3] -> b  transition y : b[2, 2] -> a }
                module R(d) { input event e input condition odd place a = 1, b
                  transition t : a[d, inf] -> b when odd on e  transition u : b[2, inf] -> a on e }
                configuration C { instance s : S
                """
                + IntStream.rangeClosed(2, 7)
                        .mapToObj(
                                "instance r%1$d : R(%1$d) connect s.e -> r%1$d.e connect s.odd -> r%1$d.odd\n"
                                        ::formatted)
                        .collect(Collectors.joining("", "", "}"))));
        Outcome expected = PlainExplorer.explore(task, 1_000_000);
        for (byte[] encoding : List.of(SETS, WORDS)) {
            List<Shards> owners = search(task, encoding, 2);
            assertRight(owners, task, expected, "the receivers");
            owners.forEach(Shards::close);
        }
    }

    @Test
    void whatAScoutSowsChangesNoCount() {
        LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS).parallel().forEach(seed -> {
            String text = withIdleClocks(stretched(seed, 20), seed % 4 == 0 ? 40 : 0);
            Task task = Task.of(Models.parse(text));
            PlainExplorer.tryExplore(task, RandomModels.STATE_LIMIT).ifPresent(expected -> {
                List<Shards> owners = newOwners(task, WORDS, 2, pool);
                BlindSearch scout = owners.getLast().newScout(new MemoryAccount(new MemoryPool(1 << 26)), seed);
                for (int step = 0; step < 200; step++) {
                    scout.advance();
                    owners.getLast().sow(scout.state());
                }
                owners.getFirst().addEntries();
                while (takeTurn(owners)) {}
                assertRight(owners, task, expected, "seed " + seed + "\n" + text);
                owners.forEach(Shards::close);
            });
        });
    }

    /** The queue grows only while the feeder is at its quickest and the station at its slowest, by a part in 20 such cycles. */
    @Test
    void mostScoutsFindWhatOnlyALongDriftLeadsTo() {
        Task task = Task.of(Models.parse("""
                module Line { place fetching = 1, queue, idle = 1, working
                  transition feed : fetching[20, 30] -> fetching + queue when queue < 9
                  transition load : idle + queue -> working  transition finish : working[12, 21] -> idle }
                module Other(n) { place p = 1 transition t : p[n, n + 3] -> p }
                configuration C { instance line : Line instance a : Other(33) instance b : Other(37) instance c : Other(41) }"""));
        try (Shards shards = newOwners(task, WORDS, 1, pool).getFirst()) {
            long far = LongStream.range(0, 8)
                    .mapToObj(seed -> shards.newScout(new MemoryAccount(new MemoryPool(1 << 26)), seed))
                    .filter(scout -> IntStream.range(0, 500_000).anyMatch(_ -> {
                        scout.advance();
                        return Ints.max(scout.state().marking()) == 8;
                    }))
                    .count();
            assertThat(far).isGreaterThan(4);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 20, 300, 1_000_000})
    void everyStateIsCountedOnceWheneverItMovesOrIsSaved(int turns) {
        List<Shards> owners = newOwners(LOOP, WORDS, 3, pool);
        owners.getFirst().addEntries();
        for (int count : new int[] {1, 3, 2}) {
            for (int turn = 0; turn < turns && takeTurn(owners); turn++) {}
            Owners.deliverAll(owners);
            for (int self = 0; self < owners.size(); self++) {
                owners.get(self).assign(ShardMap.even(new byte[0], count), self < count ? self : -1);
            }
            Owners.deliverAll(owners);
        }
        List<Shards> restored = newOwners(LOOP, WORDS, 4, pool);
        owners.forEach(owner -> owner.snapshot().forEachRemaining(restored.getLast()::absorb));
        while (takeTurn(restored)) {}

        assertRight(restored, LOOP, LOOP_OUTCOME, "the loop");
        owners.forEach(Shards::close);
        restored.forEach(Shards::close);
        assertThat(pool.usedBytes()).isZero();
    }

    @Test
    void aCounterThatOutgrowsItsFieldIsReported() {
        Task task = Task.of(Models.parse("""
                module M { place p = 1, parts transition t : p[2, inf] -> p + parts }
                configuration C { instance m : M }"""));
        assertThatThrownBy(() -> search(task, WordEncodings.first(), 1)).isInstanceOf(OutgrownException.class);
    }

    @Test
    void tooLittleMemoryGivesNoVerdictAndAllOfItBack() {
        int refusals = 0;
        for (long bytes = 1 << 10; ; bytes += bytes / 2) {
            MemoryPool small = new MemoryPool(bytes);
            try (Shards shards = newOwners(LOOP, WORDS, 1, small).getFirst()) {
                shards.addEntries();
                while (shards.expand()) {}
                assertRight(List.of(shards), LOOP, LOOP_OUTCOME, "the loop");
                break;
            } catch (NoVerdictException refusal) {
                assertThat(refusal).hasMessageContaining("out of memory");
                assertThat(small.usedBytes()).isZero();
                refusals++;
            }
        }

        assertThat(refusals).isGreaterThan(5);
    }

    /** Returns a model whose bounds keep their order, but lie further apart. */
    private static String stretched(long seed, int most) {
        SplittableRandom random = new SplittableRandom(seed);
        int factor = 1 + random.nextInt(most);
        return INTERVAL.matcher(DenseModels.sampleOfWholeLanguage(seed).text()).replaceAll(interval -> {
            String times = " * %d + %d".formatted(factor, most == 1 ? 0 : Math.max(0, random.nextInt(-2, 3)));
            return random.nextInt(4) == 0
                    ? "$0"
                    : "[$1" + times + ", $2" + (interval.group(2).equals("inf") ? "" : times) + "]";
        });
    }

    private static String withIdleClocks(String text, int clocks) {
        return clocks == 0
                ? text
                : IntStream.range(0, clocks)
                                .mapToObj(index -> "place p%1$d = 1 transition t%1$d : none + p%1$d[%2$d, inf] ->\n"
                                        .formatted(index, 1 + index % 2))
                                .collect(Collectors.joining("", "module Idle { place none\n", "}\n"))
                        + text.replaceAll("configuration \\w+ \\{", "$0 instance idle : Idle\n");
    }

    private List<Shards> search(Task task, byte[] encoding, int count) {
        List<Shards> owners = newOwners(task, encoding, count, pool);
        owners.getFirst().addEntries();
        while (takeTurn(owners)) {}
        return owners;
    }

    private static boolean takeTurn(List<Shards> owners) {
        Owners.takeTurn(owners);
        return owners.stream().anyMatch(owner -> owner.pendingMarkings() > 0);
    }

    private static List<Shards> newOwners(Task task, byte[] encoding, int count, MemoryPool memory) {
        ClockSetSpace space = new ClockSetSpace(task, new WorkLimits(1 << 6, 1 << 10));
        List<Shards> owners = new ArrayList<>();
        for (int self = 0; self < count; self++) {
            owners.add(space.newShards(encoding, memory, self));
            owners.getLast().assign(ShardMap.even(new byte[0], count), self);
        }
        return owners;
    }

    private static void assertRight(List<Shards> owners, Task task, Outcome expected, String description) {
        List<List<Tally>> tallies = new ArrayList<>();
        for (Shards owner : owners) {
            Optional<List<Tally>> counted = Optional.empty();
            while (counted.isEmpty()) {
                counted = owner.countSome();
            }
            tallies.add(counted.get());
        }
        for (int index = 0; index < expected.shares().size(); index++) {
            int configuration = index;
            Share share = tallies.stream()
                    .map(own -> own.get(configuration))
                    .reduce(Tally::plus)
                    .orElseThrow()
                    .toShare(task.model()
                            .configurations()
                            .get(index)
                            .transitions()
                            .size());
            assertThat(share).as(description).isEqualTo(expected.shares().get(index));
        }
        assertThat(owners.stream()
                        .flatMap(owner -> owner.takeSightings().stream())
                        .map(Sighting::goal))
                .as(description)
                .hasSameElementsAs(Lists.transform(expected.witnesses(), Witness::goal));
    }

    private static Set<String> statesOf(List<Shards> owners, Task task) {
        Set<String> states = new HashSet<>();
        owners.forEach(owner -> owner.parts().forEachRemaining(packed -> {
            GraphPart part = packed.unpack().orElseThrow();
            int places = task.model()
                    .configurations()
                    .get(part.configuration())
                    .places()
                    .size();
            PartStates.of(
                            part,
                            task.model(),
                            part.configuration(),
                            IntStream.range(0, places).toArray())
                    .forEach(state -> states.add(state.configuration()
                            + Arrays.toString(state.marking())
                            + Arrays.toString(state.clocks())));
        }));
        return states;
    }

    @Test
    void aCensusNeedsNoWordsWhereAnEventHasManyTimedReceivers() {
        Task task = Task.of(Models.parse(
                """
                module Scan { output event tick = t  place p = 1  transition t : p[1, inf] -> p }
                module Timer(d) { input event tick  place a = 1  transition t : a[d, inf] -> a on tick }
                configuration C { instance s : Scan %s }""".formatted(ExtremeModels.repeat(20, "instance i# : Timer(# + 2) connect s.tick -> i#.tick"))));
        try (MemoryShards first = (MemoryShards) newOwners(task, WORDS, 1, pool).getFirst()) {
            first.addEntries();

            assertThat(first.sampleBits(true).markings()).hasSize(1);
        }
    }

    /** With many sets of kept clocks, their bits fill more than one word of a shape's key. */
    @ParameterizedTest
    @ValueSource(ints = {1, 70})
    void aClosedSwitchCostsSetsNoMoments(int lamps) {
        Task task = Task.of(Models.parse("""
                module Oven(delay) { place cold = 1, hot
                  transition start : cold[delay, inf] -> hot  transition finish : hot[86400000, inf] -> hot }
                module Lamp { place ok = 1, none  transition never : ok[1, inf] + none -> ok }
                configuration C { instance a : Oven(1)  instance b : Oven(2)  instance lamp : Lamp %s }
                switch again : C -> C keep lamp %s
                switch closed : C -> C when lamp.none keep all %s""".formatted(
                        ExtremeModels.repeat(lamps, "instance l# : Lamp"),
                        ExtremeModels.repeat(lamps, ", l#"),
                        ExtremeModels.repeat(lamps, "switch s# : C -> C keep l#"))));
        List<Shards> owners = newOwners(task, SETS, 1, new MemoryPool(64 << 20));
        owners.getFirst().addEntries();
        while (takeTurn(owners)) {}

        assertRight(owners, task, PlainExplorer.explore(task), "the ovens");
        owners.forEach(Shards::close);
    }
}
