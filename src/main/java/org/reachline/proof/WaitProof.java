package org.reachline.proof;

import static org.reachline.proof.cover.CoverQuery.NONE;

import com.google.common.base.Functions;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.reachline.decide.Board;
import org.reachline.decide.Question;
import org.reachline.decide.Ruling;
import org.reachline.model.Claim;
import org.reachline.proof.cover.PathFormula;
import org.reachline.proof.cover.PathQuery;
import org.reachline.proof.cover.WaitQuery;
import org.reachline.proof.cover.WaitSides;
import org.reachline.proof.line.Cover;
import org.reachline.proof.line.CoverBuilder;
import org.reachline.proof.line.LineCondition;
import org.reachline.proof.line.LineSwitch;
import org.reachline.proof.line.Reads;
import org.reachline.proof.line.StationLine;

/**
 * Proves one {@code leads to} in the modes of one cluster. It bounds the times of all waits together, and then again of those whose own
 * limits are tighter. Without a {@code within}, it is enough that every wait ends. Use once, on one thread.
 */
final class WaitProof {
    /** So many zones of a marking mostly give a wait's exact bound. */
    private static final int ZONES_INSIDE = 16;

    private static final int MORE_ZONES = 4;

    private final Board board;
    private final ModeCluster cluster;
    private final StationLine line;
    private final WaitFamily family;
    private final WaitFamily.Side trigger;
    private final WaitFamily.Side response;
    /** Those of the family that are judged in the cluster. */
    private final List<Integer> properties;

    private final Reads reads;

    /** The properties whose waits are proved to end in time, each with its bound if it has one. */
    private final Map<Integer, Ruling.Passed> ending = new HashMap<>();

    private final Map<Integer, Long> shortest = new HashMap<>();
    /** The sets of properties and the bounds for which a real run has been sought. */
    private final Set<List<?>> sought = new HashSet<>();

    /** A wait of the whole graph may pass through all modes, so its cluster has them all. */
    WaitProof(Board board, ModeCluster cluster, WaitFamily family) {
        this.board = board;
        this.cluster = cluster;
        this.family = family;
        line = cluster.line;
        trigger = family.trigger();
        response = family.response();
        properties = family.properties().stream()
                .filter(index -> cluster.modes.stream().anyMatch(claimOf(index).scope()::judges))
                .toList();
        reads = ClaimForms.readsOf(
                List.of(trigger.states(), trigger.steps(), response.states(), response.steps()), line, cluster.modes);
    }

    void prove(Effort effort, TimeProofs time) {
        if (properties.isEmpty()
                || !time.rulesOutInstantLoops(
                        cluster,
                        cluster.modes,
                        family::carries,
                        family.fairness().rare())) {
            return;
        }
        BitSet own = reads.stations(line, cluster.modes);
        List<Rung> rungs = Stream.concat(
                        cluster.rungs.slices(own, cluster.onSlices(effort)).stream(),
                        cluster.rungs.lines(own, effort).stream())
                .toList();
        // A wait that needs an operator has no bound, and it costs much to find that out on a whole line.
        if (effort != Effort.SLICES && !family.fairness().fair().isEmpty()) {
            rungs.forEach(rung -> proveEnding(rung, effort, time));
        }
        for (Rung rung : rungs) {
            int zones = Math.max(ZONES_INSIDE, MORE_ZONES * rung.mostZones());
            if (beginsWithHulls(rung)) {
                bound(rung, 1, false);
            }
            bound(rung, zones, false);
            bound(rung, zones, true);
            // The later rungs keep many zones outside the waits too, which a large line cannot afford.
            if (effort == Effort.ALL && rung.mostZones() == 1 && cluster.isWholeLine(rung)) {
                bound(rung, MORE_ZONES * zones, false);
            }
        }
        rungs.forEach(rung -> proveEnding(rung, effort, time));
    }

    /** On a large line, one hull within the wait costs a third, for a looser bound. */
    private static boolean beginsWithHulls(Rung rung) {
        return rung.mostZones() == 1 && rung.mostWork() >= Effort.LARGE_LINE.lineWork;
    }

    private Claim.LeadsTo claimOf(int property) {
        return (Claim.LeadsTo) board.questions().claim(property);
    }

    private List<Integer> open(IntPredicate wanted) {
        return properties.stream()
                .filter(index -> wanted.test(index) && board.isOpen(new Question.PropertyHolds(index)))
                .toList();
    }

    /** Each round settles some of the properties, by a proof or by a real run that breaks it. */
    private void bound(Rung rung, int zonesInside, boolean lower) {
        IntPredicate lacks = lower ? this::lacksShortest : this::lacksEnd;
        // If the zones of one wait are too many, the hulls of another may still fit.
        Rung charged = beginsWithHulls(rung) && zonesInside > 1 ? rung.withZones(zonesInside) : rung;
        List<Integer> left = open(lacks);
        for (int before = -1; !left.isEmpty() && left.size() != before && cluster.mayFit(WaitQuery.class, charged); ) {
            before = left.size();
            List<Integer> judged = left;
            Function<CoverBuilder, WaitQuery> query = builder -> new WaitQuery(
                    sidesIn(builder, judged), lower, loosestLimit(judged, lower), rung.mostZones(), zonesInside);
            CoverBuilder builder = cluster.newCover(rung, reads);
            WaitQuery posed = query.apply(builder);
            cluster.ask(builder.build(), posed, charged).ifPresent(bound -> {
                if (bound.proved()) {
                    judged.forEach(index -> note(index, bound.time(), lower, rung));
                    post();
                } else if (zonesInside > 1 && cluster.canGuideRuns(rung) && sought.add(List.of(judged, lower))) {
                    cluster.refuter.seek(cluster, rung, reads, other -> Functions.constant(query.apply(other))::apply);
                }
            });
            left = open(lacks);
        }
    }

    private long loosestLimit(List<Integer> judged, boolean lower) {
        return lower
                ? judged.stream()
                        .mapToLong(index -> claimOf(index).least())
                        .min()
                        .orElseThrow()
                : judged.stream()
                        .mapToLong(index -> claimOf(index).limit())
                        .max()
                        .orElseThrow();
    }

    private void note(int property, long time, boolean lower, Rung rung) {
        if (lower && time >= claimOf(property).least()) {
            shortest.put(property, time);
        } else if (!lower && time <= claimOf(property).limit()) {
            ending.put(property, new Ruling.Passed(rung.words(), time, null));
        }
    }

    private boolean lacksEnd(int property) {
        return !ending.containsKey(property);
    }

    private boolean lacksShortest(int property) {
        return claimOf(property).least() != Claim.LeadsTo.NO_LEAST && !shortest.containsKey(property);
    }

    private void proveEnding(Rung rung, Effort effort, TimeProofs time) {
        List<Integer> left = open(index -> lacksEnd(index) && claimOf(index).limit() == Claim.LeadsTo.NO_LIMIT);
        if (left.isEmpty() || !cluster.mayFit(PathQuery.class, rung)) {
            return;
        }
        CoverBuilder builder = cluster.newCover(rung, FairLines.addTo(reads, family.fairness()));
        PathFormula.FairSignals lines = FairLines.signalsIn(builder, family.fairness());
        if (effort.hasLemmas() && !cluster.isWholeLine(rung)) {
            lines = cluster.progressProofs(pathsOfWaits(), time)
                    .provedFor(reads.stations(line, cluster.modes), effort)
                    .withLemmas(lines, builder, rung);
        }
        PathFormula formula = new PathFormula.WaitsEnd(sidesIn(builder, left), lines);
        Cover cover = builder.build();
        Optional<PathQuery.Proofs> proofs =
                cluster.ask(cover, new PathQuery(List.of(new PathQuery.Asked(formula, true)), rung.mostZones()), rung);
        for (int index : left) {
            Stream<Integer> judged =
                    cluster.modes.stream().filter(claimOf(index).scope()::judges);
            if (proofs.isPresent()
                    && judged.map(cover::modeOf)
                            .allMatch(proofs.get().everywhere().getFirst()::get)) {
                ending.put(index, new Ruling.Passed(rung.words()));
            }
        }
        post();
    }

    private ProgressProofs.AllPaths pathsOfWaits() {
        Set<LineSwitch> carrying = cluster.modes.stream()
                .flatMap(mode -> line.switchesFrom(mode).stream())
                .filter(family::carries)
                .collect(Collectors.toSet());
        return new ProgressProofs.AllPaths(family.fairness(), carrying, !family.isLocal());
    }

    private void post() {
        for (int index : open(own -> !lacksShortest(own))) {
            Ruling.Passed longest = ending.get(index);
            Long least = shortest.get(index);
            if (longest != null) {
                board.pass(
                        new Question.PropertyHolds(index),
                        new Ruling.Passed(
                                longest.provedBy(),
                                longest.atMost(),
                                least == null || least == Long.MAX_VALUE ? null : least));
            }
        }
    }

    /** Waits begin only where some of the properties are judged. */
    private WaitSides sidesIn(CoverBuilder builder, List<Integer> judged) {
        IntPredicate judges =
                mode -> judged.stream().anyMatch(index -> claimOf(index).scope().judges(mode));
        if (!family.isLocal()) {
            builder.have(CoverBuilder.Switches.ALL);
        }
        IntFunction<LineCondition> begins = mode -> judges.test(mode) && !family.beginsWithStep()
                ? stateOf(trigger, mode)
                : LineCondition.constant(judges.test(mode));
        return new WaitSides(
                builder.fact(begins, true),
                family.beginsWithStep() ? builder.signal(trigger.steps()).orElseThrow() : NONE,
                builder.fact(mode -> stateOf(response, mode), false),
                builder.fact(mode -> stateOf(response, mode), true),
                builder.signal(response.steps()).orElseThrow(),
                builder.fact(mode -> LineCondition.constant(isCycle(mode)), true),
                builder.mark(family::carries));
    }

    private LineCondition stateOf(WaitFamily.Side side, int mode) {
        return line.condition(mode, side.states().formulas().get(mode));
    }

    private boolean isCycle(int mode) {
        return Set.copyOf(trigger.steps().transitions().get(mode))
                .equals(Set.copyOf(response.steps().transitions().get(mode)));
    }
}
