package org.reachline.proof;

import static java.util.Objects.requireNonNull;
import static org.reachline.proof.cover.CoverQuery.NONE;

import com.google.common.collect.Maps;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.reachline.model.StateFormula.Fires;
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
        reads = new Reads(
                Stream.of(trigger, response)
                        .flatMap(side -> side.states.values().stream())
                        .distinct()
                        .toList(),
                List.of(trigger.steps, response.steps));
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

    /** @param judges the modes in which waits begin */
    WaitSides sidesIn(CoverBuilder builder, IntPredicate judges) {
        if (!family.isLocal()) {
            builder.have(CoverBuilder.Switches.ALL);
        }
        IntFunction<LineCondition> begins = mode -> judges.test(mode) && !family.beginsWithStep()
                ? trigger.in(mode)
                : LineCondition.constant(judges.test(mode));
        return new WaitSides(
                builder.fact(begins, true),
                family.beginsWithStep() ? builder.signal(trigger.steps).orElseThrow() : NONE,
                builder.fact(response::in, false),
                builder.fact(response::in, true),
                builder.signal(response.steps).orElseThrow(),
                builder.fact(mode -> LineCondition.constant(isCycle(mode)), true),
                builder.mark(family::carries));
    }

    private boolean isCycle(int mode) {
        return Set.copyOf(wholeTrigger.transitions().get(mode))
                .equals(Set.copyOf(response.steps.transitions().get(mode)));
    }
}
