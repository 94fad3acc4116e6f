package org.reachline.proof;

import static org.reachline.proof.StationGraph.union;
import static org.reachline.proof.StationGraph.without;
import static org.reachline.proof.cover.CoverQuery.NONE;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.reachline.model.Claim;
import org.reachline.model.StateFormula.Fires;
import org.reachline.proof.cover.Logic;
import org.reachline.proof.cover.WaitSides;
import org.reachline.proof.line.CoverBuilder;
import org.reachline.proof.line.LineCondition;
import org.reachline.proof.line.Reads;
import org.reachline.proof.line.StayClocks;

/**
 * Bounds the waits for a step by cases on where a part is, such as a takt that holds since <em>some</em> of several parallel stations comes first.
 *
 * <p>A stage is a condition with a time: from each state in which it holds, an open wait ends within that time. A new one is proved as a wait of its
 * own, which begins in <em>each</em> state with its condition, and ends with the real wait or at a stage that is proved already. Its time is that
 * bound and the longest time of those stages. So no stage rests on itself, and it does not matter if a run leaves one again: the time counts from
 * the state in which it held. The last stage is "true". It holds where a real wait begins, and so its time bounds them all.
 *
 * <p>A real wait may reach a stage in any mode that switches carry it to. So the waits of a stage begin in all those modes, go on over the same
 * switches, and count with their greatest age in any. Their number is finite, so a real wait that is caught in no time would catch one of them.
 *
 * <p>Use once, on one thread.
 */
final class Stages {
    static final String WORDS = "the stages of a part's way";

    private final StayProofs stays;
    private final ModeCluster cluster;
    private final Waits waits;
    private final Set<Integer> modes;
    private final long limit;
    private final long mostWork;
    private final PartFlow flow;
    private final Map<PartFlow.Spot, Stage> proved = new LinkedHashMap<>();

    /** One thread uses it. */
    static final class Stage {
        private final LineCondition condition;

        /** On its own waits, which end at the stages ahead. */
        private final GrowingSlice.Bound bound;

        private final List<Stage> ahead;
        private final Map<Set<Integer>, Long> times = new HashMap<>();

        private Stage(LineCondition condition, GrowingSlice.Bound bound, List<Stage> ahead) {
            this.condition = condition;
            this.bound = bound;
            this.ahead = ahead;
        }

        /** @param modes some of the proof's, from which no switch carries a wait to any other */
        long timeIn(Set<Integer> modes) {
            return times.computeIfAbsent(
                    modes,
                    _ -> modes.stream().mapToLong(bound::oldestIn).max().orElseThrow() + longestOf(ahead, modes));
        }
    }

    /** @param modes those in which the waits begin, and all that switches carry them to */
    Stages(StayProofs stays, Waits waits, Set<Integer> modes, long limit, long mostWork) {
        this.stays = stays;
        this.waits = waits;
        this.modes = modes;
        this.limit = limit;
        this.mostWork = mostWork;
        cluster = stays.cluster;
        flow = new PartFlow(cluster.line, modes, waits.responseSteps());
    }

    /** Goes upstream from the response as far as it can, and returns the last stage. That one covers the sources, whose time would else count twice. */
    Optional<Stage> prove() {
        for (PartFlow.Spot spot : flow.spots) {
            List<Stage> next = stagesAt(other -> flow.suppliersOf(other).contains(spot));
            boolean suppliesEnd = flow.suppliersOf(PartFlow.END).contains(spot);
            if (suppliesEnd || (!next.isEmpty() && !flow.suppliersOf(spot).isEmpty())) {
                prove(
                                cluster.line.conditionOver(spot.hasPart()),
                                next,
                                suppliesEnd,
                                flow.stationsApartFrom(List.of(spot)))
                        .ifPresent(stage -> proved.put(spot, stage));
            }
        }
        Map<PartFlow.Spot, Stage> first = Maps.filterValues(
                proved, stage -> proved.values().stream().noneMatch(other -> other.ahead.contains(stage)));
        return first.isEmpty()
                ? Optional.empty()
                : prove(
                        LineCondition.constant(true),
                        List.copyOf(first.values()),
                        false,
                        flow.stationsApartFrom(first.keySet()));
    }

    private List<Stage> stagesAt(Predicate<PartFlow.Spot> some) {
        return List.copyOf(Maps.filterKeys(proved, some::test).values());
    }

    private static List<Stage> withAllAhead(List<Stage> stages) {
        return stages.stream()
                .flatMap(stage -> Stream.concat(Stream.of(stage), stage.ahead.stream()))
                .distinct()
                .toList();
    }

    private static LineCondition anyOf(List<Stage> stages) {
        return new LineCondition.Junction(false, Lists.transform(stages, stage -> stage.condition));
    }

    /**
     * All that lies ahead ends its waits. So whatever could block a part there is empty, in its slice and in those of its limits.
     *
     * @param hasSteps whether the slice has the stations of the response's steps. If not, it does not watch those.
     * @param apart stations that the slice does not get, unless they lie ahead. So a stage that fails does so cheaply.
     */
    private Optional<Stage> prove(LineCondition condition, List<Stage> next, boolean hasSteps, BitSet apart) {
        List<Stage> ahead = withAllAhead(next);
        Fires steps = hasSteps ? waits.responseSteps() : cluster.line.noTransitions();
        BitSet own = new Reads(List.of(condition, anyOf(next)), List.of(steps)).stations(cluster.line, cluster.modes);
        Reads reads = new Reads(
                Streams.concat(
                                Stream.of(condition),
                                ahead.stream().map(stage -> stage.condition),
                                cluster.modes.stream().map(waits::responseIn).distinct())
                        .toList(),
                List.of(steps));
        return new GrowingSlice(
                        ahead.isEmpty() ? stays : stays.excusedAlsoBy(anyOf(ahead)),
                        new GrowingSlice.Goal(
                                own,
                                new BitSet(),
                                without(apart, union(own, anyOf(ahead).readStations())),
                                reads,
                                steps,
                                _ -> anyOf(next)),
                        mostWork)
                .bound(
                        (builder, clocks) -> sidesIn(builder, clocks, condition, anyOf(ahead), steps),
                        limit == Claim.LeadsTo.NO_LIMIT ? limit : limit - longestOf(ahead, modes))
                .map(bound -> new Stage(condition, bound, ahead));
    }

    private WaitSides sidesIn(
            CoverBuilder builder, StayClocks clocks, LineCondition condition, LineCondition arrived, Fires steps) {
        if (!stays.isLocal()) {
            builder.have(CoverBuilder.Switches.ALL);
        }
        builder.keepModesApart();
        int begins = builder.fact(mode -> modes.contains(mode) ? condition : LineCondition.constant(false), true);
        int over = builder.fact(mode -> Logic.join(
                false, List.of(builder.surely(waits.responseIn(mode)), builder.surely(arrived), clocks.excused())));
        return new WaitSides(
                begins,
                NONE,
                over,
                over,
                builder.signal(steps).orElseThrow(),
                over,
                builder.mark(waits.family::carries));
    }

    private static long longestOf(List<Stage> stages, Set<Integer> modes) {
        return stages.stream().mapToLong(stage -> stage.timeIn(modes)).max().orElse(0);
    }
}
