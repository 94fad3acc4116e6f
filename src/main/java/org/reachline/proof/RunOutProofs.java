package org.reachline.proof;

import static org.reachline.proof.cover.CoverQuery.NONE;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.model.Fairness;
import org.reachline.model.StateFormula.Fires;
import org.reachline.proof.cover.PathFormula;
import org.reachline.proof.cover.PathQuery;
import org.reachline.proof.cover.SurePath;
import org.reachline.proof.line.Cover;
import org.reachline.proof.line.CoverBuilder;
import org.reachline.proof.line.LineCondition;
import org.reachline.proof.line.LineSwitch;
import org.reachline.proof.line.Reads;

/**
 * Proves that switches which wait for many stations at once can be opened, without a cover that has them all. Under the {@link RunOutPolicy},
 * one station after another sends its last event, and the parts of the guards come to hold for good. Each is shown on a station and those that it
 * reads, given the events that have ceased. Immutable once built.
 */
final class RunOutProofs {

    private final ModeCluster cluster;
    private final Effort effort;
    private final RunOutPolicy policy;
    private final ProgressProofs inputs;

    /** For a part of a guard, the modes in which it comes to hold for good. */
    private final Map<LineCondition, BitSet> holding = new HashMap<>();

    /** For an event, the modes in which it comes only finitely often. */
    private final Map<Fires, BitSet> ceasing = new HashMap<>();

    /** The switches that some path opens. */
    final List<LineSwitch> opening;

    RunOutProofs(ModeCluster cluster, TimeProofs time, Fairness declared, Effort effort) {
        this.effort = effort;
        this.cluster = cluster;
        policy = RunOutPolicy.of(cluster, declared);

        List<LineSwitch> switches = cluster.modes.stream()
                .filter(mode -> time.rulesOutInstantLoops(
                        cluster, List.of(mode), _ -> false, policy.fairness().rare()))
                .flatMap(mode -> cluster.line.switchesFrom(mode).stream())
                .toList();
        Set<LineCondition.Part> parts = new LinkedHashSet<>();
        switches.forEach(change -> change.guard().forEachPart(parts::add));
        inputs = cluster.progressProofs(new ProgressProofs.AllPaths(policy.fairness(), Set.of(), false), time)
                .provedFor(
                        StationGraph.union(
                                parts.stream().map(LineCondition.Part::stations).toArray(BitSet[]::new)),
                        effort);
        for (long before = -1; before != ceasedCount(); ) {
            before = ceasedCount();
            cluster.graph.stations.stream()
                    .forEach(station -> slicesOf(station).forEach(rung -> settle(station, rung, parts)));
        }
        opening = switches.stream()
                .filter(change -> comesToHold(change.guard(), change.source()))
                .toList();
    }

    private long ceasedCount() {
        return ceasing.values().stream().mapToLong(BitSet::cardinality).sum();
    }

    /** A buffer shows that its stock runs out only if it is exact, and the station itself may have to be. One at a time is enough. */
    private Stream<Rung> slicesOf(int station) {
        BitSet slice = cluster.graph.withThoseReadBy(StationGraph.only(station));
        Stream<BitSet> buffers =
                StationGraph.union(StationGraph.only(station), StationGraph.both(slice, cluster.graph.counting))
                        .stream()
                        .mapToObj(StationGraph::only);
        return Stream.concat(Stream.of(new BitSet()), buffers)
                .map(exact -> cluster.rungs.forProgress(
                        cluster.rungs.rung("", exact, slice, 1, cluster.onSlices(effort).lemmaWork),
                        cluster.onSlices(effort)))
                .distinct();
    }

    private void settle(int station, Rung rung, Set<LineCondition.Part> allParts) {
        List<LineCondition.Part> parts = allParts.stream()
                .filter(part -> part.stations().get(station) && isOpen(holding.get(part)))
                .toList();
        List<Fires> events = cluster.eventsSentBy(station).stream()
                .filter(event -> isOpen(ceasing.get(event)))
                .toList();
        if ((parts.isEmpty() && events.isEmpty()) || cluster.isTooLarge(PathQuery.class, rung)) {
            return;
        }
        Fairness lines = Fairness.of(
                policy.fairness().fair(),
                Stream.concat(policy.fairness().rare().stream(), ceasedInputsOf(rung.stations()))
                        .toList());
        CoverBuilder builder = cluster.newCover(rung, FairLines.addTo(new Reads(List.of(), events), lines));
        PathFormula.FairSignals signals = inputs.withLemmas(FairLines.signalsIn(builder, lines), builder, rung);
        List<PathQuery.Asked> asked = new ArrayList<>();
        List<BitSet> results = new ArrayList<>();
        for (LineCondition.Part part : parts) {
            asked.add(settles(builder.fact(_ -> part, false), NONE, signals));
            results.add(holding.computeIfAbsent(part, _ -> new BitSet()));
        }
        for (Fires event : events) {
            asked.add(settles(NONE, builder.signal(event).orElseThrow(), signals));
            results.add(ceasing.computeIfAbsent(event, _ -> new BitSet()));
        }
        Cover cover = builder.build();
        cluster.ask(cover, new PathQuery(asked, 1), rung).ifPresent(proofs -> {
            for (int index = 0; index < results.size(); index++) {
                results.get(index).or(cover.lineModesOf(proofs.everywhere().get(index)));
            }
        });
    }

    private static PathQuery.Asked settles(int fact, int signal, PathFormula.FairSignals signals) {
        return new PathQuery.Asked(new PathFormula.Settles(fact, signal, signals), false);
    }

    private boolean isOpen(@Nullable BitSet modes) {
        return modes == null || modes.cardinality() < cluster.modes.size();
    }

    /** Returns the events that have ceased, of the stations that send some others any. */
    private Stream<Fires> ceasedInputsOf(BitSet stations) {
        return cluster.graph.withDriversOf(stations).stream()
                .boxed()
                .flatMap(station -> cluster.eventsSentBy(station).stream())
                .map(event -> event.onlyIn(ceasing.getOrDefault(event, new BitSet())::get));
    }

    private boolean comesToHold(LineCondition guard, int mode) {
        return switch (guard) {
            case LineCondition.Part part ->
                holding.getOrDefault(part, new BitSet()).get(mode);
            case LineCondition.Junction(boolean needsAll, List<LineCondition> operands) ->
                needsAll
                        ? operands.stream().allMatch(operand -> comesToHold(operand, mode))
                        : operands.stream().anyMatch(operand -> comesToHold(operand, mode));
        };
    }

    /** Gives the games on a cover a path to each switch that opens. Its interfaces show the {@code anytime} steps of operators. */
    void addSurePaths(CoverBuilder builder) {
        builder.signal(policy.operators())
                .ifPresent(operators -> opening.forEach(change -> builder.add(new SurePath(
                        builder.fact(mode -> LineCondition.constant(mode == change.source()), false),
                        NONE,
                        NONE,
                        builder.mark(change::equals),
                        operators))));
    }
}
