package org.reachline.proof;

import static org.reachline.proof.cover.CoverQuery.NONE;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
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
import org.reachline.proof.line.Reads;
import org.reachline.proof.line.StationLine;

/**
 * Proves one {@code leads to} in the modes of one cluster. It bounds the times of all waits together, and then again of those whose own
 * limits are tighter. Without a {@code within}, it is enough that every wait ends. Use once, on one thread.
 */
final class WaitProof {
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
        if (properties.isEmpty() || !time.rulesOutInstantLoops(cluster.modes, family::carries)) {
            return;
        }
        List<Rung> rungs = cluster.rungs.all(reads.stations(line, cluster.modes), effort);
        for (Rung rung : rungs) {
            boundLongest(rung);
            boundShortest(rung);
        }
        rungs.forEach(this::proveEnding);
    }

    private Claim.LeadsTo claimOf(int property) {
        return (Claim.LeadsTo) board.questions().claim(property);
    }

    private List<Integer> open(IntPredicate wanted) {
        return properties.stream()
                .filter(index -> wanted.test(index) && board.isOpen(new Question.PropertyHolds(index)))
                .toList();
    }

    private void boundLongest(Rung rung) {
        for (List<Integer> left = open(this::lacksEnd); !left.isEmpty(); left = open(this::lacksEnd)) {
            long limit = left.stream()
                    .mapToLong(index -> claimOf(index).limit())
                    .max()
                    .orElseThrow();
            Long time = timeOn(rung, left, false, limit);
            if (time == null) {
                return;
            }
            left.stream()
                    .filter(index -> time <= claimOf(index).limit())
                    .forEach(index -> ending.put(index, new Ruling.Passed(rung.words(), time, null)));
            post();
        }
    }

    private void boundShortest(Rung rung) {
        for (List<Integer> left = open(this::lacksShortest); !left.isEmpty(); left = open(this::lacksShortest)) {
            long least = left.stream()
                    .mapToLong(index -> claimOf(index).least())
                    .min()
                    .orElseThrow();
            Long time = timeOn(rung, left, true, least);
            if (time == null) {
                return;
            }
            left.stream().filter(index -> time >= claimOf(index).least()).forEach(index -> shortest.put(index, time));
            post();
        }
    }

    private boolean lacksEnd(int property) {
        return !ending.containsKey(property);
    }

    private boolean lacksShortest(int property) {
        return claimOf(property).least() != Claim.LeadsTo.NO_LEAST && !shortest.containsKey(property);
    }

    private @Nullable Long timeOn(Rung rung, List<Integer> judged, boolean lower, long limit) {
        if (!cluster.mayFit(WaitQuery.class, rung)) {
            return null;
        }
        CoverBuilder builder = cluster.newCover(rung, reads);
        WaitQuery query = new WaitQuery(sidesIn(builder, judged), lower, limit, rung.mostZones());
        return cluster.ask(builder.build(), query, rung)
                .filter(WaitQuery.TimeBound::proved)
                .map(WaitQuery.TimeBound::time)
                .orElse(null);
    }

    private void proveEnding(Rung rung) {
        List<Integer> left = open(index -> lacksEnd(index) && claimOf(index).limit() == Claim.LeadsTo.NO_LIMIT);
        if (left.isEmpty() || !cluster.mayFit(PathQuery.class, rung)) {
            return;
        }
        CoverBuilder builder = cluster.newCover(rung, FairLines.addTo(reads, family.fairness()));
        PathFormula formula =
                new PathFormula.WaitsEnd(sidesIn(builder, left), FairLines.signalsIn(builder, family.fairness()));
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
