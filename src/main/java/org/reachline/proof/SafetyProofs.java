package org.reachline.proof;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static org.reachline.proof.cover.CoverQuery.NONE;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.proof.cover.SafetyQuery;
import org.reachline.proof.line.Cover;
import org.reachline.proof.line.CoverBuilder;
import org.reachline.proof.line.Lemmas;
import org.reachline.proof.line.Reads;
import org.reachline.proof.line.StationLine;

/**
 * Proves invariants, required events, bounds and all else that is about single states and steps. Each condition that is proved becomes a lemma for
 * the others. Several clusters may be proved at once.
 */
final class SafetyProofs {
    /** A slice with more neighbours gets no larger one for each. */
    private static final int MOST_SINGLE_NEIGHBOURS = 12;

    private static final int MOST_NARROW_SLICES = 48;
    private static final int CLOSE_LAYERS = 2;

    private final StationLine line;
    private final OpenDuties open;

    /** Those for which a real run has been sought that breaks them. */
    private final Set<SafetyDuty> sought = ConcurrentHashMap.newKeySet();

    /** By duty, the attempts that have ended without a proof of it. */
    private final Map<SafetyDuty, Set<Attempt>> failed = new ConcurrentHashMap<>();

    /** Invariants are only ever added, so the number of those that speak of a rung's stations stands for them. */
    private record Attempt(Rung rung, long invariants, Map<Lemmas.Input, List<BitSet>> arrivals) {
        static Attempt on(Rung rung, Lemmas lemmas) {
            return new Attempt(
                    rung,
                    lemmas.invariants().values().stream()
                            .flatMap(List::stream)
                            .filter(invariant -> invariant.readStations().intersects(rung.stations()))
                            .count(),
                    lemmas.arrivals());
        }

        @Override
        public int hashCode() {
            return rung.hashCode();
        }
    }

    /** Some duties, and the rungs that they are tried on in turn. */
    private record Ascent(List<Rung> rungs, List<SafetyDuty> duties) {}

    SafetyProofs(OpenDuties open, StationLine line) {
        this.open = open;
        this.line = line;
    }

    /** Goes on for as long as new lemmas help. Each stage is dearer than the one before, so it waits until that has no more lemmas to give. */
    void prove(ModeCluster cluster, Effort effort) {
        Map<SafetyDuty.Subject, BitSet> known = new HashMap<>();
        Function<SafetyDuty, BitSet> home =
                duty -> known.computeIfAbsent(duty.subject(), subject -> subject.home(line, cluster.modes));
        Function<SafetyDuty, Stream<BitSet>> wideHome =
                duty -> duty.subject().isShare() ? Stream.of() : Stream.of(home.apply(duty));
        Function<BitSet, List<Rung>> slices = own -> cluster.rungs.slices(own, effort);
        List<Function<List<SafetyDuty>, Stream<Ascent>>> stages = List.of(
                left -> ascents(left, home.andThen(Stream::of), own -> closeSlices(cluster, own, effort)),
                left -> ascents(left, wideHome, slices),
                left -> ascents(required(left), wideHome, own -> narrowSlices(cluster, own, effort)),
                left -> ascents(left, duty -> Stream.of(duty.subject().context(line, cluster.modes)), slices),
                left -> ascents(required(left), SafetyProofs::eachStationOf, slices),
                left -> Stream.of(new Ascent(cluster.rungs.commonLines(effort), left)),
                left -> ascents(left, home.andThen(Stream::of), own -> cluster.rungs.lines(own, effort)));
        for (int stage = 0; stage < stages.size(); ) {
            Lemmas before = cluster.lemmas;
            climb(
                    cluster,
                    effort,
                    stages.get(stage)
                            .apply(open.wantedIn(cluster.modes, effort))
                            .toList());
            stage = cluster.lemmas.equals(before) ? stage + 1 : 0;
        }
    }

    private static Stream<Ascent> ascents(
            List<SafetyDuty> duties, Function<SafetyDuty, Stream<BitSet>> starts, Function<BitSet, List<Rung>> rungs) {
        Map<BitSet, List<SafetyDuty>> byStart = new LinkedHashMap<>();
        duties.forEach(duty -> starts.apply(duty)
                .forEach(start ->
                        byStart.computeIfAbsent(start, _ -> new ArrayList<>()).add(duty)));
        return byStart.entrySet().stream().map(own -> new Ascent(rungs.apply(own.getKey()), own.getValue()));
    }

    /** What keeps one station from harm is mostly one neighbour. What keeps several in step is mostly one that they all deal with, as a lock. */
    private static List<Rung> closeSlices(ModeCluster cluster, BitSet own, Effort effort) {
        StationGraph graph = cluster.graph;
        BitSet common = own.stream()
                .mapToObj(station -> graph.withNeighboursOf(StationGraph.only(station)))
                .reduce(graph.stations, StationGraph::both);
        Stream<BitSet> layers =
                Stream.iterate(own, graph::withClosestTo).limit(own.cardinality() > 1 ? CLOSE_LAYERS + 1 : 0);
        return rungsOn(
                cluster,
                own,
                Stream.of(Stream.of(own), withOneOf(common, own), layers).flatMap(some -> some),
                effort);
    }

    /** A layer of all neighbours may be too large where two of them in a row would do. */
    private static List<Rung> narrowSlices(ModeCluster cluster, BitSet own, Effort effort) {
        UnaryOperator<Stream<BitSet>> grown =
                slices -> slices.flatMap(slice -> withOneOf(cluster.graph.withNeighboursOf(slice), slice));
        // It has all or none, since a choice among them would depend on the order of the instances.
        List<BitSet> all = grown.apply(grown.apply(Stream.of(own))).distinct().toList();
        return all.size() > MOST_NARROW_SLICES ? List.of() : rungsOn(cluster, own, all.stream(), effort);
    }

    private static Stream<BitSet> withOneOf(BitSet others, BitSet slice) {
        BitSet further = StationGraph.without(others, slice);
        return further.cardinality() > MOST_SINGLE_NEIGHBOURS
                ? Stream.of()
                : further.stream().mapToObj(station -> StationGraph.union(slice, StationGraph.only(station)));
    }

    /** The whole line has rungs of its own. */
    private static List<Rung> rungsOn(ModeCluster cluster, BitSet own, Stream<BitSet> slices, Effort effort) {
        return slices.distinct()
                .filter(slice -> !slice.equals(cluster.graph.stations))
                .flatMap(slice -> cluster.rungs.onSlice(own, slice, effort).stream())
                .toList();
    }

    /** A mere warning is not worth many slices. */
    private List<SafetyDuty> required(List<SafetyDuty> duties) {
        return duties.stream().filter(duty -> open.isWanted(duty, Effort.LINE)).toList();
    }

    /** Any of the stations of a wide clause may be the one that keeps it. */
    private static Stream<BitSet> eachStationOf(SafetyDuty duty) {
        BitSet read = duty.subject() instanceof SafetyDuty.Always clause
                ? clause.condition().readStations()
                : new BitSet();
        return read.cardinality() > Clauses.FEW_STATIONS ? read.stream().mapToObj(StationGraph::only) : Stream.of();
    }

    /** All take their first rung, then all their second, and so on. So a hopeless duty holds up no other, and cheap lemmas come first. */
    private void climb(ModeCluster cluster, Effort effort, List<Ascent> ascents) {
        int height =
                ascents.stream().mapToInt(ascent -> ascent.rungs.size()).max().orElse(0);
        for (int level = 0; level < height; level++) {
            for (Ascent ascent : ascents) {
                if (level < ascent.rungs.size()) {
                    Rung rung = ascent.rungs.get(level);
                    List<SafetyDuty> left = ascent.duties.stream()
                            .filter(duty -> open.isWanted(duty, Effort.SLICES))
                            .toList();
                    var _ = open.errandFor(left, effort).run(() -> tryRung(cluster, rung, left));
                }
            }
        }
    }

    private void tryRung(ModeCluster cluster, Rung rung, List<SafetyDuty> left) {
        if (left.isEmpty() || !cluster.mayFit(SafetyQuery.class, rung)) {
            return;
        }
        Attempt now = Attempt.on(rung, cluster.lemmas);
        List<SafetyDuty> untried = left.stream()
                .filter(duty -> !failed.getOrDefault(duty, Set.of()).contains(now))
                .toList();
        if (!untried.isEmpty() && attempt(cluster, rung, untried)) {
            untried.stream()
                    .filter(duty -> open.isWanted(duty, Effort.SLICES))
                    .forEach(duty ->
                            failed.computeIfAbsent(duty, _ -> new HashSet<>()).add(now));
        }
        if (cluster.canGuideRuns(rung) && cluster.mayFit(SafetyQuery.class, rung)) {
            left.forEach(duty -> seekBreaking(cluster, rung, duty));
        }
    }

    /** Returns whether the search has come to its end. */
    private boolean attempt(ModeCluster cluster, Rung rung, List<SafetyDuty> duties) {
        List<SafetyDuty.Subject> subjects =
                duties.stream().map(SafetyDuty::subject).distinct().toList();
        CoverBuilder builder = cluster.newCover(
                rung,
                Reads.allOf(subjects.stream()
                        .flatMap(subject -> Stream.of(subject.reads(), subject.levels(cluster)))
                        .toList()));
        Map<SafetyDuty.Subject, SafetyQuery.Check> patterns = new HashMap<>();
        subjects.forEach(subject -> patterns.put(subject, checkOf(subject, builder)));
        Cover cover = builder.build();
        Map<SafetyQuery.Check, List<SafetyDuty>> byCheck = duties.stream()
                .collect(groupingBy(
                        duty -> requireNonNull(patterns.get(duty.subject())).in(cover.modeOf(duty.mode())),
                        LinkedHashMap::new,
                        toList()));
        List<List<SafetyDuty>> byIndex = List.copyOf(byCheck.values());
        Optional<SafetyQuery.Doubts> answer = cluster.ask(
                cover, new SafetyQuery(List.copyOf(byCheck.keySet()), new BitSet(), false, rung.mostZones()), rung);
        List<SafetyDuty> passing = answer.stream()
                .flatMap(doubts -> IntStream.range(0, byIndex.size())
                        .filter(index -> !doubts.checks().get(index))
                        .boxed())
                .flatMap(index -> byIndex.get(index).stream())
                .toList();
        for (SafetyDuty duty : passing) {
            if (!(duty.subject() instanceof SafetyDuty.Bounded(int station)) || builder.isExact(station)) {
                open.post(duty, rung.words());
            }
            if (duty.subject() instanceof SafetyDuty.Always always) {
                cluster.addInvariant(duty.mode(), always.condition());
            }
        }
        return answer.isPresent();
    }

    /** Seeks a real run once for each duty that is still wanted. It may also show a mode to be entered, or a trigger to come. */
    private void seekBreaking(ModeCluster cluster, Rung rung, SafetyDuty duty) {
        if (!(duty.subject() instanceof SafetyDuty.Bounded) && open.isWanted(duty, Effort.LINE) && sought.add(duty)) {
            cluster.refuter.seek(cluster, rung, duty.subject().reads(), builder -> {
                SafetyQuery.Check check = checkOf(duty.subject(), builder);
                return cover -> new SafetyQuery(
                        List.of(check.in(cover.modeOf(duty.mode()))), new BitSet(), false, rung.mostZones());
            });
        }
    }

    private static SafetyQuery.Check checkOf(SafetyDuty.Subject subject, CoverBuilder builder) {
        return switch (subject) {
            case SafetyDuty.Always always ->
                new SafetyQuery.Check(NONE, builder.fact(_ -> always.condition(), false), NONE, NONE);
            case SafetyDuty.Bounded _ -> new SafetyQuery.Check(NONE, NONE, NONE, NONE);
            case SafetyDuty.Taken taken ->
                new SafetyQuery.Check(
                        NONE,
                        NONE,
                        builder.signal(taken.sending()).orElseThrow(),
                        builder.signal(taken.taking()).orElseThrow());
        };
    }
}
