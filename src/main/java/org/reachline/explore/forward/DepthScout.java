package org.reachline.explore.forward;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.google.common.primitives.Ints;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.shard.Scout;
import org.reachline.explore.tables.ShardFunction;
import org.reachline.model.State;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.states.graph.OutgrownException;
import org.reachline.states.symbolic.marking.MarkingCodec;
import org.reachline.states.symbolic.marking.RegionFinder;
import org.reachline.states.symbolic.marking.Regions;
import org.slf4j.LoggerFactory;

/**
 * Finds a {@link Seeding} for a graph that is deep and narrow. The figures are in {@code journal/deep-graphs.md}.
 *
 * <p>The cheap tests come first. A {@link Lap} must last for some legs, and a {@link SeedTrial} must succeed. The lap then
 * goes on to its end, and gives the seeds, the regions and an estimate of their work. All sizes are multiples of a portion
 * of work, so that tests can shrink them.
 */
final class DepthScout implements Scout {
    /** A leg of a larger net would hold up the coordinator for seconds, since each step reads all of it. */
    private static final int MOST_PLACES_AND_TRANSITIONS = 20_000;

    private static final int WORK_PER_LEG_STEP = 4;

    /** The moves of these legs choose the regions. */
    private static final int FIRST_LEGS = 6;

    /** With less, walking costs as much as it saves. */
    private static final int LEAST_WORK_PER_STEP = 20;

    /** An owner is useful for each so many portions, which take a second or two. */
    private static final int PORTIONS_PER_OWNER = 256;

    private static final int FEWEST_OWNERS = 3;

    /** The steps in which a seed's sets fill are searched twice. A stretch is at least so many times as long. */
    private static final int STRETCH_PER_FILL = 4;

    private static final int REGIONS_PER_OWNER = 2;
    private static final int MOST_MOVES_IN_A_REGION = 1 << 14;
    private static final int FEWEST_MOVES_IN_A_REGION = 1 << 7;

    /** Smaller regions would lose more by their borders than still more owners gain. */
    private static final int AMPLE_OWNERS = 40;

    private final int firstGenerosity;
    private final int portion;
    private final int legSteps;
    private final Supplier<ClockSetShards> newTables;
    private final List<ClockSetShards> tables = new ArrayList<>();
    private final MemoryAccount memory;
    private final Lap lap;
    private final RegionFinder finder;
    private MarkingCodec codec;
    private int legs;
    private long lapBytes;
    private @Nullable SeedTrial trial;
    private Optional<byte[]> encoding = Optional.empty();

    DepthScout(MarkingCodec codec, int portion, MemoryAccount memory, Supplier<ClockSetShards> newTables) {
        this.memory = memory;
        this.codec = codec;
        firstGenerosity = codec.generosity();
        this.portion = portion;
        this.newTables = newTables;
        legSteps = Math.ceilDiv(portion, WORK_PER_LEG_STEP);
        lap = new Lap(codec.nets(), legSteps);
        finder = new RegionFinder(codec.order(), memory);
    }

    @Override
    public boolean advance() {
        try {
            return isSmallEnough() && takeNextStep();
        } catch (NoVerdictException | OutgrownException leftToTheSearch) {
            return false;
        }
    }

    private boolean isSmallEnough() {
        return codec.nets().task().model().configurations().stream()
                .allMatch(net -> net.places().size() + net.transitions().size() <= MOST_PLACES_AND_TRANSITIONS);
    }

    private boolean takeNextStep() {
        if (legs < FIRST_LEGS) {
            legs++;
            walkOneLeg(finder::add);
            return !lap.hasEnded();
        }
        if (trial == null) {
            trial = new SeedTrial(openTables(), openTables(), portion, memory);
        }
        if (!trial.succeeded()) {
            return trial.advance() || (trial.succeeded() && trial.workPerStep() >= LEAST_WORK_PER_STEP);
        }
        if (!lap.hasEnded()) {
            walkOneLeg((_, _) -> {});
            return true;
        }
        encoding = plan(trial).map(seeding -> new SetEncoding(codec.generosity(), seeding, 0).toBytes());
        return false;
    }

    private void walkOneLeg(BiConsumer<State, State> moves) {
        lap.advance(moves);
        long moreBytes = Math.max(0, lap.bytes() - lapBytes);
        memory.take(moreBytes);
        lapBytes += moreBytes;
    }

    private ClockSetShards openTables() {
        tables.add(newTables.get());
        return tables.getLast();
    }

    /** Takes the largest regions that keep enough owners busy. */
    private Optional<Seeding> plan(SeedTrial done) {
        long forWork = Math.min(
                lap.length() * done.workPerStep() / portion / PORTIONS_PER_OWNER,
                lap.length() / (STRETCH_PER_FILL * done.stepsToFill() + 1));
        if (forWork < FEWEST_OWNERS) {
            return Optional.empty();
        }
        done.sampleMoves(finder::addOther);
        List<State> samples = lap.samples();
        widenFor(samples);
        for (int moves = MOST_MOVES_IN_A_REGION; moves >= FEWEST_MOVES_IN_A_REGION; moves /= 2) {
            Regions regions = finder.find(moves);
            MarkingCodec divided = codec.with(regions);
            Map<Integer, List<State>> byRegion = samples.stream()
                    .collect(
                            groupingBy(state -> divided.clockHash(codec.pack(state), 0), LinkedHashMap::new, toList()));
            int heaviest = byRegion.values().stream().mapToInt(List::size).max().orElseThrow();
            int owners = (int) Math.min(forWork, samples.size() / heaviest / REGIONS_PER_OWNER);
            if (owners >= (moves == FEWEST_MOVES_IN_A_REGION ? FEWEST_OWNERS : Math.min(forWork, AMPLE_OWNERS))) {
                LoggerFactory.getLogger(DepthScout.class)
                        .debug(
                                "a lap of {} steps has {} regions, for {} owners",
                                lap.length(),
                                byRegion.size(),
                                owners);
                return Optional.of(lineUp(regions, byRegion, samples.size(), owners));
            }
        }
        return Optional.empty();
    }

    private void widenFor(List<State> states) {
        while (!states.stream().allMatch(codec::fits)) {
            codec = new MarkingCodec(codec.nets(), codec.nextGenerosity());
        }
    }

    /** Fills the groups of shards evenly with the regions, in the order in which the lap entered them. */
    private static Seeding lineUp(Regions regions, Map<Integer, List<State>> byRegion, int samples, int owners) {
        IntArrayList names = new IntArrayList();
        Map<Integer, State> seedOfGroup = new LinkedHashMap<>();
        int passed = 0;
        for (List<State> ofRegion : byRegion.values()) {
            int group = passed * ShardFunction.GROUPS / samples;
            names.add(ShardFunction.clocksOfGroup(group));
            seedOfGroup.putIfAbsent(group, ofRegion.getFirst());
            passed += ofRegion.size();
        }
        return new Seeding(
                List.copyOf(seedOfGroup.values()),
                regions.named(Ints.toArray(byRegion.keySet()), names.toIntArray()),
                owners);
    }

    @Override
    public Optional<byte[]> encoding() {
        return encoding;
    }

    @Override
    public boolean suitsCheckpoints() {
        return codec.generosity() == firstGenerosity;
    }

    @Override
    public void close() {
        tables.forEach(ClockSetShards::close);
        tables.clear();
        memory.close();
    }
}
