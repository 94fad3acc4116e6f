package org.reachline.shard.timed;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.reachline.graph.OutgrownException;
import org.reachline.model.State;
import org.reachline.shard.Scout;
import org.reachline.symbolic.marking.MarkingCodec;
import org.reachline.symbolic.marking.RegionFinder;
import org.reachline.symbolic.marking.Regions;
import org.reachline.task.NoVerdictException;
import org.slf4j.LoggerFactory;

/**
 * Finds a {@link Seeding} for a graph that is deep and narrow. The figures are in {@code journal/deep-graphs.md}.
 *
 * <p>The cheap tests come first. A {@link Lap} must last for some legs, and a {@link SeedTrial} must succeed. The lap then
 * goes on to its end, and gives the seeds, the regions and an estimate of their work. All sizes are multiples of a portion
 * of work, so that tests can shrink them.
 */
final class DepthScout implements Scout {
    private static final int WORK_PER_LEG_STEP = 4;

    /** The moves of these legs choose the regions. */
    private static final int FIRST_LEGS = 6;

    /** With less, walking costs as much as it saves. */
    private static final int LEAST_WORK_PER_STEP = 20;

    /** An owner is useful for each so many portions, which take a second or two. */
    private static final int PORTIONS_PER_OWNER = 256;

    private static final int FEWEST_OWNERS = 3;

    /** The stretch in which a seed's sets fill is searched twice. Seeds lie so many such stretches apart. */
    private static final int SPACING_PER_FILL = 16;

    private static final int MOST_SEEDS_PER_LEG = 4;
    private static final int MOST_SEEDS = 2048;
    private static final int MOST_MOVES_IN_A_REGION = 1 << 12;
    private static final int FEWEST_MOVES_IN_A_REGION = 1 << 7;

    /** Smaller regions would lose more by their borders than still more owners gain. */
    private static final int AMPLE_OWNERS = 40;

    private final int portion;
    private final int legSteps;
    private final Supplier<ClockSetShards> newTables;
    private final List<ClockSetShards> tables = new ArrayList<>();
    private final Lap lap;
    private final RegionFinder finder;
    private MarkingCodec codec;
    private int legs;
    private @Nullable SeedTrial trial;
    private Optional<byte[]> encoding = Optional.empty();

    DepthScout(MarkingCodec codec, int portion, Supplier<ClockSetShards> newTables) {
        this.codec = codec;
        this.portion = portion;
        this.newTables = newTables;
        legSteps = Math.ceilDiv(portion, WORK_PER_LEG_STEP);
        lap = new Lap(codec.nets(), legSteps);
        finder = new RegionFinder(codec.order());
    }

    @Override
    public boolean advance() {
        try {
            return takeNextStep();
        } catch (NoVerdictException | OutgrownException leftToTheSearch) {
            return false;
        }
    }

    private boolean takeNextStep() {
        if (legs < FIRST_LEGS) {
            legs++;
            lap.advance(finder::add);
            return !lap.hasEnded();
        }
        if (trial == null) {
            trial = new SeedTrial(openTables(), openTables(), portion);
        }
        if (!trial.succeeded()) {
            return trial.advance() || (trial.succeeded() && trial.workPerStep() >= LEAST_WORK_PER_STEP);
        }
        if (!lap.hasEnded()) {
            lap.advance((_, _) -> {});
            return true;
        }
        encoding = plan(trial).map(seeding -> new SetEncoding(codec.generosity(), seeding).toBytes());
        return false;
    }

    private ClockSetShards openTables() {
        tables.add(newTables.get());
        return tables.getLast();
    }

    /** Takes the largest regions that keep enough owners busy. */
    private Optional<Seeding> plan(SeedTrial done) {
        long ownersForWork = lap.length() * done.workPerStep() / portion / PORTIONS_PER_OWNER;
        if (ownersForWork < FEWEST_OWNERS) {
            return Optional.empty();
        }
        done.sampleMoves(finder::addOther);
        List<int[]> markings = packSamples();
        int spacing = Math.max(
                Math.max(Math.ceilDiv(legSteps, MOST_SEEDS_PER_LEG), (int) (lap.length() / MOST_SEEDS)),
                SPACING_PER_FILL * done.stepsToFill());
        List<State> seeds = lap.samples(spacing);
        for (int moves = MOST_MOVES_IN_A_REGION; ; moves /= 2) {
            Regions regions = finder.find(moves);
            int[] weights = weigh(codec.with(regions), markings);
            int forRegions = markings.size() / Arrays.stream(weights).max().orElseThrow();
            if (forRegions >= Math.min(ownersForWork, AMPLE_OWNERS) || moves == FEWEST_MOVES_IN_A_REGION) {
                int owners = (int) Math.min(ownersForWork, Math.min(forRegions, seeds.size()));
                LoggerFactory.getLogger(DepthScout.class)
                        .debug(
                                "{} steps of {} work, full after {}: {} seeds, regions of {} moves, {} owners",
                                lap.length(),
                                done.workPerStep(),
                                done.stepsToFill(),
                                seeds.size(),
                                moves,
                                owners);
                return owners < FEWEST_OWNERS
                        ? Optional.empty()
                        : Optional.of(new Seeding(seeds, regions, weights, owners));
            }
        }
    }

    /** Widens the codec until all samples fit. */
    private List<int[]> packSamples() {
        while (true) {
            try {
                return lap.samples(1).stream().map(codec::pack).toList();
            } catch (OutgrownException tooNarrow) {
                codec = new MarkingCodec(codec.nets(), codec.nextGenerosity());
            }
        }
    }

    private static int[] weigh(MarkingCodec divided, List<int[]> markings) {
        int[] byGroup = new int[ShardFunction.GROUPS];
        markings.forEach(marking -> byGroup[ShardFunction.groupOfClocks(divided.clockHash(marking, 0))]++);
        return byGroup;
    }

    @Override
    public Optional<byte[]> encoding() {
        return encoding;
    }

    @Override
    public void close() {
        tables.forEach(ClockSetShards::close);
        tables.clear();
    }
}
