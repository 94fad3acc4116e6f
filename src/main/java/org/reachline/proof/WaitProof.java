package org.reachline.proof;

import static java.util.Comparator.comparing;
import static java.util.Comparator.naturalOrder;
import static java.util.Comparator.nullsLast;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Functions;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.common.graph.Traverser;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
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
import org.reachline.proof.line.LineSwitch;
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
    private final Waits waits;
    /** Those of the family that are judged in the cluster. */
    private final List<Integer> properties;

    /** The properties whose waits are proved to end in time, each with its bound if it has one. */
    private final Map<Integer, Ruling.Passed> ending = new HashMap<>();

    private final Map<Integer, Long> shortest = new HashMap<>();
    /** The sets of properties and the bounds for which a real run has been sought. */
    private final Set<List<?>> sought = new HashSet<>();

    /** A wait of the whole graph may pass through all modes, so its cluster has them all. */
    WaitProof(Board board, ModeCluster cluster, WaitFamily family) {
        this(
                board,
                cluster,
                Waits.of(cluster, family),
                family.properties().stream()
                        .filter(index -> cluster.modes.stream()
                                .anyMatch(board.questions().claim(index).scope()::judges))
                        .toList());
    }

    private WaitProof(Board board, ModeCluster cluster, Waits waits, List<Integer> properties) {
        this.board = board;
        this.cluster = cluster;
        this.waits = waits;
        this.properties = properties;
        line = cluster.line;
        family = waits.family;
    }

    void prove(Effort effort, TimeProofs time) {
        if (!canBeProved(time)) {
            return;
        }
        List<Rung> rungs = Stream.concat(
                        slices(effort).stream(), cluster.rungs.lines(waits.stations(), effort).stream())
                .toList();
        Runnable onRungs = () -> climb(rungs, effort, time, this::post);
        Runnable piecewise = () -> provePiecewise(effort, time);
        Runnable byStages = () -> proveByStages(effort);
        // A line that fits the first budget answers for less than the pieces would.
        List<Runnable> order = switch (effort) {
            case SLICES -> List.of(onRungs);
            case LINE -> List.of(onRungs, piecewise);
            case LEMMAS, LARGE_LINE, ALL ->
                waits.isTakt() ? List.of(byStages, piecewise, onRungs) : List.of(piecewise, byStages, onRungs);
        };
        order.forEach(Runnable::run);
    }

    boolean canBeProved(TimeProofs time) {
        return !properties.isEmpty()
                && time.rulesOutInstantLoops(
                        cluster,
                        cluster.modes,
                        family::carries,
                        family.fairness().rare());
    }

    /** Needs what {@link #canBeProved} shows. */
    void provePiecewise(Effort effort, TimeProofs time) {
        provePartByPart(effort, time);
        post();
        growSlice(effort);
        post();
    }

    private List<Rung> slices(Effort effort) {
        return cluster.rungs.slices(waits.stations(), cluster.onSlices(effort));
    }

    private void climb(List<Rung> rungs, Effort effort, TimeProofs time, Runnable afterEach) {
        // A wait that needs an operator has no bound, and it costs much to find that out on a whole line.
        if (effort != Effort.SLICES && !family.fairness().fair().isEmpty()) {
            rungs.forEach(rung -> proveEnding(rung, effort, time));
            afterEach.run();
        }
        for (Rung rung : rungs) {
            if (beginsWithHulls(rung)) {
                bound(rung, 1, false);
            }
            bound(rung, zonesInside(rung.mostZones()), false);
            bound(rung, zonesInside(rung.mostZones()), true);
            // The later rungs keep many zones outside the waits too, which a large line cannot afford.
            if (effort == Effort.ALL && rung.mostZones() == 1 && cluster.isWholeLine(rung)) {
                bound(rung, MORE_ZONES * zonesInside(rung.mostZones()), false);
            }
            afterEach.run();
        }
        rungs.forEach(rung -> proveEnding(rung, effort, time));
        afterEach.run();
    }

    static int zonesInside(int zonesOutside) {
        return Math.max(ZONES_INSIDE, MORE_ZONES * zonesOutside);
    }

    /** Proves the waits of each part of the trigger on slices of their own. A property needs all parts. */
    private void provePartByPart(Effort effort, TimeProofs time) {
        List<Waits> parts = waits.parts();
        List<Integer> left = open(_ -> parts.size() > 1);
        List<WaitProof> proofs = new ArrayList<>();
        while (!left.isEmpty() && proofs.size() < parts.size()) {
            WaitProof part = new WaitProof(board, cluster, parts.get(proofs.size()), left);
            part.growSlice(effort);
            part.climb(part.slices(effort), effort, time, () -> {});
            proofs.add(part);
            left = part.open(index -> !part.lacksEnd(index) && !part.lacksShortest(index));
        }
        for (int index : left) {
            List<Ruling.Passed> ends = proofs.stream()
                    .map(part -> requireNonNull(part.ending.get(index)))
                    .toList();
            // A part whose waits are only proved to end leaves the whole without a bound.
            ending.put(index, Collections.max(ends, comparing(Ruling.Passed::atMost, nullsLast(naturalOrder()))));
            proofs.stream()
                    .flatMap(part -> Stream.ofNullable(part.shortest.get(index)))
                    .min(naturalOrder())
                    .ifPresent(least -> shortest.put(index, least));
        }
    }

    private void growSlice(Effort effort) {
        List<Integer> left = open(this::lacksEnd);
        if (left.isEmpty()) {
            return;
        }
        GrowingSlice slice = new GrowingSlice(staysFor(left, effort), waits.goal(), cluster.onSlices(effort).sliceWork);
        whileSomeEnd(judged -> slice.bound(
                        (builder, clocks) -> waits.sidesIn(builder, judgesOf(judged), clocks.excused()),
                        loosestLimit(judged, false))
                .ifPresent(bound -> judged.forEach(index -> noteLongest(index, bound))));
    }

    /** Needs what {@link #canBeProved} shows. */
    void proveByStages(Effort effort) {
        List<Integer> left = open(this::lacksEnd);
        if (left.isEmpty() || waits.responseSteps().isEmpty()) {
            return;
        }
        StayProofs stays = staysFor(left, effort);
        whileSomeEnd(judged -> {
            Set<Integer> modes = judged.stream()
                    .flatMap(index -> modesOfWaits(index).stream())
                    .collect(Collectors.toSet());
            new Stages(
                            stays,
                            waits,
                            modes,
                            loosestLimit(judged, false),
                            Math.max(cluster.onSlices(effort).sliceWork, Effort.LARGE_LINE.sliceWork))
                    .prove()
                    .ifPresent(last -> judged.forEach(
                            index -> noteLongest(index, Stages.WORDS, last.timeIn(modesOfWaits(index)))));
        });
        post();
    }

    /** Repeats a proof for the properties that it has left, whose limits are tighter. */
    private void whileSomeEnd(Consumer<List<Integer>> proof) {
        List<Integer> left = open(this::lacksEnd);
        for (int before = -1; !left.isEmpty() && left.size() != before; left = open(this::lacksEnd)) {
            before = left.size();
            proof.accept(left);
        }
    }

    private StayProofs staysFor(List<Integer> judged, Effort effort) {
        return new StayProofs(
                cluster,
                waits,
                cluster.modes.stream().filter(judgesOf(judged)::test).collect(Collectors.toSet()),
                Math.min(cluster.onSlices(effort).sliceWork, Effort.LARGE_LINE.sliceWork),
                effort.hasLemmas()
                        ? Collections.min(
                                Lists.transform(judged, index -> claimOf(index).limit()))
                        : Claim.LeadsTo.NO_LIMIT);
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
            CoverBuilder builder = cluster.newCover(rung, waits.reads);
            WaitQuery posed = query.apply(builder);
            Cover cover = builder.build();
            cluster.ask(cover, posed, charged).ifPresent(bound -> {
                if (bound.proved() && lower) {
                    judged.stream()
                            .filter(index -> bound.time() >= claimOf(index).least())
                            .forEach(index -> shortest.put(index, bound.time()));
                } else if (bound.proved()) {
                    judged.forEach(index -> noteLongest(index, new GrowingSlice.Bound(rung.words(), cover, bound)));
                } else if (zonesInside > 1 && cluster.canGuideRuns(rung) && sought.add(List.of(judged, lower))) {
                    cluster.refuter.seek(
                            cluster, rung, waits.reads, other -> Functions.constant(query.apply(other))::apply);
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

    /** A property's waits begin where it is judged, and go only where switches carry them. */
    private Set<Integer> modesOfWaits(int property) {
        return Sets.newTreeSet(Traverser.<Integer>forGraph(mode -> line.switchesFrom(mode).stream()
                        .filter(family::carries)
                        .map(LineSwitch::target)
                        .toList())
                .breadthFirst(cluster.modes.stream()
                        .filter(claimOf(property).scope()::judges)
                        .toList()));
    }

    private void noteLongest(int property, GrowingSlice.Bound bound) {
        noteLongest(
                property,
                bound.words(),
                modesOfWaits(property).stream().mapToLong(bound::oldestIn).max().orElseThrow());
    }

    private void noteLongest(int property, String words, long time) {
        if (time <= claimOf(property).limit()) {
            ending.put(property, new Ruling.Passed(words, time, null));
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
        CoverBuilder builder = cluster.newCover(rung, FairLines.addTo(waits.reads, family.fairness()));
        PathFormula.FairSignals lines = FairLines.signalsIn(builder, family.fairness());
        if (effort.hasLemmas() && !cluster.isWholeLine(rung)) {
            lines = cluster.progressProofs(pathsOfWaits(), time)
                    .provedFor(waits.stations(), effort)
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
        return waits.sidesIn(builder, judgesOf(judged));
    }

    private IntPredicate judgesOf(List<Integer> judged) {
        return mode -> judged.stream().anyMatch(index -> claimOf(index).scope().judges(mode));
    }
}
