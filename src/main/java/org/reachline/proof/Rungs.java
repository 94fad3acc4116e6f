package org.reachline.proof;

import static org.reachline.proof.StationGraph.both;
import static org.reachline.proof.StationGraph.only;
import static org.reachline.proof.StationGraph.union;
import static org.reachline.proof.StationGraph.without;
import static org.reachline.proof.cover.CoverQuery.MANY_ZONES;

import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Chooses the rungs for a question in some modes, cheapest first. Immutable. */
final class Rungs {
    /** Slices grow by so many layers of neighbours at most. */
    private static final int MOST_LAYERS = 6;

    /** A question with more neighbours gets no slice for each. */
    private static final int MOST_SINGLE_NEIGHBOURS = 12;

    private static final String ON_INTERFACES = "the whole line on interfaces";

    private final StationGraph graph;

    Rungs(StationGraph graph) {
        this.graph = graph;
    }

    /** The first has just the question's own stations. Several large ones are too many to have exactly. */
    List<Rung> slices(BitSet own, Effort effort) {
        return slices(exactOf(own), own, effort);
    }

    BitSet exactOf(BitSet own) {
        return both(own, graph.composite).cardinality() > 1 ? without(own, graph.composite) : own;
    }

    /** Returns the rungs of one slice, which has a question's own stations. */
    List<Rung> onSlice(BitSet own, BitSet slice, Effort effort) {
        Set<Rung> rungs = new LinkedHashSet<>();
        addSlice(union(exactOf(own), graph.counting), slice, own, effort, rungs);
        return List.copyOf(rungs);
    }

    /** Returns the rung of hulls for one slice, which has a question's own stations. */
    Rung ofSlice(BitSet own, BitSet exact, BitSet slice, long mostWork) {
        String words = own.cardinality() == 1 ? "its station" : "its stations";
        return rung(words + (slice.equals(own) ? " alone" : " and the neighbours"), exact, slice, 1, mostWork);
    }

    /** In the later passes, a slice comes first with interfaces for its buffers, then with the exact copies of its station, and at last without any interface. */
    List<Rung> slices(BitSet exact, BitSet own, Effort effort) {
        List<BitSet> slices = stationsOfSlices(own, effort);
        Set<Rung> rungs = new LinkedHashSet<>();
        if (effort.hasLemmas()) {
            slices.forEach(slice -> addSlice(without(exact, graph.counting), slice, own, effort, rungs));
            slices.forEach(slice ->
                    addSlice(union(without(exact, graph.counting), graph.copiesOf(exact)), slice, own, effort, rungs));
            slices.forEach(slice -> addSlice(exact, slice, own, effort, rungs));
        }
        slices.forEach(slice -> addSlice(union(exact, graph.counting), slice, own, effort, rungs));
        // A cell of several robots may cost as much as a small line. It is still the least that its own questions need.
        if (own.cardinality() == 1 && exact.equals(own) && own.intersects(graph.composite) && !effort.hasLemmas()) {
            rungs.add(rung("its station alone", own, own, 1, Math.max(effort.sliceWork, effort.lineWork)));
        }
        if (effort.hasLemmas()) {

            slices.forEach(slice -> addSlice(union(exact, graph.composite), slice, own, effort, rungs));
        }
        return List.copyOf(rungs);
    }

    private void addSlice(BitSet exact, BitSet slice, BitSet own, Effort effort, Set<Rung> rungs) {
        Rung rung = ofSlice(own, exact, slice, effort.sliceWork).withZones(MANY_ZONES);
        rungs.addAll(effort.hasLemmas() ? List.of(rung.withZones(1), rung) : List.of(rung, rung.withZones(1)));
    }

    /** A station that can have no interface is exact in any case. */
    Rung rung(String words, BitSet exact, BitSet stations, int mostZones, long mostWork) {
        BitSet reduced = without(union(graph.composite, graph.counting), exact);
        return new Rung(words, without(stations, reduced), stations, mostZones, mostWork);
    }

    /** Lemmas on progress seldom depend on how long anything takes. Only the last pass has the times. */
    Rung forProgress(Rung slice, Effort effort) {
        // Interfaces let the modes fall together, which pays for what they hide only if there are several.
        BitSet retimed = both(slice.exact(), graph.retimed);
        return effort == Effort.ALL
                ? slice
                : new Rung(
                        "",
                        retimed.cardinality() > 1 ? without(slice.exact(), retimed) : slice.exact(),
                        slice.stations(),
                        1,
                        slice.mostWork(),
                        true);
    }

    private List<BitSet> stationsOfSlices(BitSet own, Effort effort) {
        BitSet running = union(own, graph.freezing);
        Set<BitSet> slices = new LinkedHashSet<>(List.of(own, running));
        grow(own, graph::withThoseReadBy, slices);
        slices.add(graph.withDriversOf(own));
        grow(own, graph::withNeighboursOf, slices);
        grow(running, graph::withNeighboursOf, slices);
        BitSet neighbours = without(graph.withNeighboursOf(own), own);
        if (effort.hasLemmas() && neighbours.cardinality() <= MOST_SINGLE_NEIGHBOURS) {
            slices.add(union(running, graph.withThoseReadBy(own)));
            neighbours.stream().forEach(one -> slices.add(union(running, only(one))));
            neighbours.stream().forEach(one -> slices.add(union(running, graph.withThoseReadBy(only(one)))));
        }
        Set<BitSet> close = new LinkedHashSet<>();
        if (effort.hasLemmas()) {
            grow(own, graph::withClosestTo, close);
            List.copyOf(close).forEach(slice -> close.add(union(slice, graph.freezing)));
            close.add(union(running, graph.withThoseReadBy(own), graph.copiesOf(own)));
            close.remove(graph.stations);
            slices.addAll(close);
        }
        // A large slice mostly has more markings than the line, since nothing holds its inputs back.
        int count = graph.stations.cardinality();
        int most = effort == Effort.ALL ? count - 1 : (count + 1) / 2;
        Stream<BitSet> small = slices.stream()
                .filter(slice -> slice.equals(own)
                        ? graph.timed || own.cardinality() < count
                        : slice.cardinality() <= most || close.contains(slice));
        return (effort.hasLemmas() ? small.sorted(Comparator.comparingInt(BitSet::cardinality)) : small).toList();
    }

    private static void grow(BitSet own, UnaryOperator<BitSet> widened, Set<BitSet> slices) {
        Stream.iterate(own, widened).limit(MOST_LAYERS + 1).forEach(slices::add);
    }

    /**
     * Returns the rungs that have all stations, and that serve any question. Deep buffers are interfaces at first. Without timers or interfaces it is
     * one with a small budget, since the exact engines do a large one better.
     */
    List<Rung> commonLines(Effort effort) {
        if (effort.lineWork == 0) {
            return List.of();
        }
        if (!graph.timed && graph.composite.isEmpty()) {
            return List.of(line(new BitSet(), MANY_ZONES, Effort.SLICES.sliceWork));
        }
        Rung exactBuffers = line(new BitSet(), 1, effort.lineWork);
        return graph.deep.isEmpty()
                ? List.of(exactBuffers)
                : List.of(
                        rung(ON_INTERFACES, without(graph.counting, graph.deep), graph.stations, 1, effort.lineWork),
                        exactBuffers);
    }

    /** Returns those, and then the others that have all stations. */
    List<Rung> lines(BitSet own, Effort effort) {
        Set<Rung> rungs = new LinkedHashSet<>(commonLines(effort));
        BitSet ownComposite = both(own, graph.composite);
        if (effort.lineWork > 0 && ownComposite.cardinality() == 1) {
            rungs.add(line(ownComposite, 1, Math.min(effort.lineWork, 10 * Effort.LARGE_LINE.lineWork)));
        }
        if (effort.preciseWork > 0 && graph.timed) {
            rungs.add(line(new BitSet(), MANY_ZONES, effort.preciseWork));
            rungs.add(line(graph.composite, graph.composite.isEmpty() ? MANY_ZONES : 1, effort.preciseWork));
            rungs.add(line(graph.composite, MANY_ZONES, effort.preciseWork));
        }
        return List.copyOf(rungs);
    }

    private Rung line(BitSet exact, int mostZones, long mostWork) {
        String words = exact.equals(graph.composite) ? "the whole line" : ON_INTERFACES;
        return rung(words, union(exact, graph.counting), graph.stations, mostZones, mostWork);
    }
}
