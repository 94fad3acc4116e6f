package org.reachline.proof;

import static java.util.Objects.requireNonNull;
import static org.reachline.proof.StationGraph.both;
import static org.reachline.proof.StationGraph.union;
import static org.reachline.proof.cover.CoverQuery.NONE;

import com.google.common.collect.Maps;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.reachline.model.Formula;
import org.reachline.model.StateFormula.Fires;
import org.reachline.proof.cover.Logic;
import org.reachline.proof.cover.WaitSides;
import org.reachline.proof.line.Boundary;
import org.reachline.proof.line.CoverBuilder;
import org.reachline.proof.line.LineCondition;
import org.reachline.proof.line.Reads;
import org.reachline.proof.line.StationLine;

/** The waits of a family in the modes of one cluster: all of them, or those that a part of its trigger begins. Immutable. */
final class Waits {
    final WaitFamily family;
    final Reads reads;

    private final ModeCluster cluster;
    private final Side trigger;
    private final Side response;
    private final Fires wholeTrigger;
    private final BitSet triggering;

    /** @param states by mode */
    private record Side(Map<Integer, LineCondition> states, Fires steps) {
        LineCondition in(int mode) {
            return requireNonNull(states.get(mode));
        }
    }

    static Waits of(ModeCluster cluster, WaitFamily family) {
        Side trigger = sideOf(family.trigger(), cluster);
        return new Waits(cluster, family, trigger, sideOf(family.response(), cluster), trigger.steps);
    }

    private static Side sideOf(WaitFamily.Side side, ModeCluster cluster) {
        return new Side(
                Maps.toMap(
                        cluster.modes,
                        mode -> cluster.line.condition(
                                mode, side.states().formulas().get(mode))),
                side.steps());
    }

    private Waits(ModeCluster cluster, WaitFamily family, Side trigger, Side response, Fires wholeTrigger) {
        this.cluster = cluster;
        this.family = family;
        this.trigger = trigger;
        this.response = response;
        this.wholeTrigger = wholeTrigger;
        triggering = stationsOf(trigger);
        reads = new Reads(
                Stream.of(trigger, response)
                        .flatMap(side -> side.states.values().stream())
                        .distinct()
                        .toList(),
                List.of(trigger.steps, response.steps));
    }

    Fires responseSteps() {
        return response.steps;
    }

    /** Returns the states that end a wait. */
    LineCondition responseIn(int mode) {
        return response.in(mode);
    }

    BitSet stations() {
        return reads.stations(cluster.line, cluster.modes);
    }

    /**
     * Splits the trigger by the stations of its steps, or of its alternatives. Each wait begins at one of the parts, and goes on and ends as it does
     * in the whole. So the longest is the longest of some part, and the shortest too.
     */
    List<Waits> parts() {
        StationLine line = cluster.line;
        Stream<Side> parts = family.beginsWithStep()
                ? new Reads(List.of(), List.of(trigger.steps))
                        .stations(line, cluster.modes).stream()
                                .mapToObj(station -> new Side(
                                        trigger.states,
                                        Boundary.partOf(trigger.steps, line, owner -> owner == station)))
                : trigger.states.values().stream()
                        .flatMap(Waits::alternativesOf)
                        .map(LineCondition::readStations)
                        .distinct()
                        .map(this::alternativesThatRead);
        return parts.map(part -> new Waits(cluster, family, part, response, wholeTrigger))
                .toList();
    }

    private Side alternativesThatRead(BitSet stations) {
        return new Side(
                Maps.toMap(
                        cluster.modes,
                        mode -> new LineCondition.Junction(
                                false,
                                alternativesOf(trigger.in(mode))
                                        .filter(one -> one.readStations().equals(stations))
                                        .toList())),
                trigger.steps);
    }

    private static Stream<LineCondition> alternativesOf(LineCondition condition) {
        return condition instanceof LineCondition.Junction(boolean needsAll, List<LineCondition> operands) && !needsAll
                ? operands.stream().flatMap(Waits::alternativesOf)
                : Stream.of(condition);
    }

    /** Its slice begins without the stations that only an {@code unless} reads, but for those that the others wait for. */
    GrowingSlice.Goal goal() {
        boolean hasSteps = !response.steps.isEmpty();
        BitSet own = hasSteps
                ? union(
                        stationsOf(trigger),
                        new Reads(List.of(), List.of(response.steps)).stations(cluster.line, cluster.modes))
                : stations();
        own.or(both(stations(), cluster.graph.withThoseReadBy(own)));
        return new GrowingSlice.Goal(
                own,
                new BitSet(),
                new BitSet(),
                reads,
                response.steps,
                hasSteps ? _ -> LineCondition.constant(false) : response::in);
    }

    private BitSet stationsOf(Side side) {
        return new Reads(List.copyOf(side.states.values()), List.of(side.steps)).stations(cluster.line, cluster.modes);
    }

    /** Returns the alternatives of the response that read other stations than the trigger. No wait is open while one of them holds. */
    LineCondition excuseIn(int mode) {
        return new LineCondition.Junction(
                false,
                alternativesOf(response.in(mode))
                        .filter(one -> !one.readStations().isEmpty()
                                && !one.readStations().intersects(triggering))
                        .toList());
    }

    /** @param judges the modes in which waits begin */
    WaitSides sidesIn(CoverBuilder builder, IntPredicate judges) {
        return sidesIn(builder, judges, Logic.FALSE);
    }

    /** @param excused further markings of the cover that stand only for states with the excuse */
    WaitSides sidesIn(CoverBuilder builder, IntPredicate judges, Formula excused) {
        if (!family.isLocal()) {
            builder.have(CoverBuilder.Switches.ALL);
        }
        IntFunction<LineCondition> begins = mode -> judges.test(mode) && !family.beginsWithStep()
                ? trigger.in(mode)
                : LineCondition.constant(judges.test(mode));
        return new WaitSides(
                builder.fact(begins, true),
                family.beginsWithStep() ? builder.signal(trigger.steps).orElseThrow() : NONE,
                builder.fact(mode -> Logic.join(false, List.of(builder.surely(response.in(mode)), excused))),
                builder.fact(response::in, true),
                builder.signal(response.steps).orElseThrow(),
                builder.fact(mode -> LineCondition.constant(isCycle(mode)), true),
                builder.mark(family::carries));
    }

    /** Whether its waits last from some steps to the next of them. */
    boolean isTakt() {
        return !response.steps.isEmpty() && cluster.modes.stream().allMatch(this::isCycle);
    }

    private boolean isCycle(int mode) {
        return Set.copyOf(wholeTrigger.transitions().get(mode))
                .equals(Set.copyOf(response.steps.transitions().get(mode)));
    }
}
