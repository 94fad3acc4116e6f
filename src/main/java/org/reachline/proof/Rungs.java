package org.reachline.proof;

import org.reachline.model.Transition;
import java.util.HashSet;
import org.reachline.model.StateFormula.Fires;
import java.util.TreeMap;
import java.util.Map;
import static org.reachline.proof.cover.CoverQuery.MANY_ZONES;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.reachline.proof.line.ModeOfLine;
import org.reachline.proof.line.StationLine;

/** Chooses the rungs for a question in some modes, cheapest first, by which stations read and drive which. Immutable. */
final class Rungs {
    /** Slices grow by so many layers of neighbours at most. */
    private static final int MOST_LAYERS = 6;

    final BitSet stations = new BitSet();

    /** Those that the guards of urgent switches read. In a slice without them, time may be frozen anywhere. */
    final BitSet freezing = new BitSet();

    private final BitSet composite = new BitSet();
 /** Those with two transitions that can replace each other. */
 private final BitSet choosing = new BitSet();

    /** By station, those that its guards read, and those that send it events. */
    private final List<BitSet> reads;

    private final List<BitSet> drivers;
    final boolean timed;

    private final StationLine line;
 private final List<Integer> modes;

 Rungs(StationLine line, List<Integer> modes) {
 this.line = line; this.modes = modes;
        reads = Stream.generate(BitSet::new).limit(line.stations().size()).toList();
        drivers = Stream.generate(BitSet::new).limit(line.stations().size()).toList();
        modes.stream().map(line::mode).forEach(this::add);
        modes.stream()
                .flatMap(mode -> line.switchesFrom(mode).stream())
                .filter(change -> change.declared().urgent())
                .forEach(change -> freezing.or(change.guard().readStations()));
        stations.stream()
                .filter(index -> line.stations().get(index).composite())
                .forEach(composite::set);
        timed = modes.stream()
                .flatMapToLong(mode -> Arrays.stream(line.mode(mode).net().clockStops()))
                .anyMatch(stop -> stop > 0);
    }

    private void add(ModeOfLine mode) {
        stations.or(mode.stations());
        Set<List<?>> alike = new HashSet<>();
        for (int index = 0; index < mode.stationOf().length; index++) {
            int station = mode.stationOf()[index];
            Transition transition = mode.net().transitions().get(index);
            if (!transition.anytime() && !alike.add(List.of(transition.takes(), transition.guard(), transition.triggers()))) {
                choosing.set(station);
            }
            mode.guards().get(index).forEachPart(part -> reads.get(station).or(part.stations()));
            mode.net().transitions().get(index).triggers().stream()
                    .flatMap(List::stream)
                    .forEach(driver -> drivers.get(station).set(mode.stationOf()[driver]));
        }
    }

    /** Returns all rungs for a question that reads some stations. */
    List<Rung> all(BitSet own, Effort effort) {
        return Stream.concat(slices(own, effort).stream(), lines(own, effort).stream())
                .toList();
    }

    /** The first has just the question's own stations. Several large ones are too many to have exactly. */
    List<Rung> slices(BitSet own, Effort effort) {
        return slices(compositeOf(own).cardinality() > 1 ? new BitSet() : own, own, effort);
    }

    List<Rung> slices(BitSet exact, BitSet own, Effort effort) {
        Set<BitSet> slices = new LinkedHashSet<>();
        slices.add(own);
        BitSet withFreezing = (BitSet) own.clone();
        withFreezing.or(freezing);
        slices.add(withFreezing);
        grow(own, List.of(reads), slices);
        slices.add(withNeighbours(own, List.of(drivers)));
        grow(own, List.of(reads, drivers), slices);
        grow(withFreezing, List.of(reads, drivers), slices);
        List<Rung> rungs = new ArrayList<>();
 List<Rung> unreduced = new ArrayList<>();
 for (BitSet slice : slices) {
            boolean alone = slice.equals(own);
            // A large slice mostly has more markings than the line, since nothing holds its inputs back.
            int most = alone || effort == Effort.ALL ? stations.cardinality() - 1 : (stations.cardinality() + 1) / 2;
            if (slice.cardinality() <= most || (alone && timed)) {
                String words = own.cardinality() == 1 ? "its station" : "its stations";
                Rung rung = new Rung(
                        words + (alone ? " alone" : " and the neighbours"), exact, slice, MANY_ZONES, effort.sliceWork);
                rungs.add(rung);
                rungs.add(rung.withZones(1));
                if (effort.compareTo(Effort.LARGE_LINE) >= 0 && !compositeOf(slice).equals(compositeOf(exact))) {
                    unreduced.add(new Rung(rung.words(), slice, slice, 1, effort.sliceWork));
                }
            } }
 rungs.addAll(unreduced);
 return rungs; }

    /** Returns the slices on which an input may be shown to come. Each has one sender, with what its steps read, or all that it reads. A sender whose interface would hide a choice is exact. */
    Set<Rung> slicesOfInput(int station, Fires senders, long mostWork) {
        Map<Integer, BitSet> narrow = new TreeMap<>();
        for (int mode : modes) {
            for (int sender : senders.transitions().get(mode)) {
                narrow.computeIfAbsent(line.mode(mode).stationOf()[sender], _ -> new BitSet())
                        .or(line.mode(mode).guards().get(sender).readStations());
            }
        }
        Set<Rung> slices = new LinkedHashSet<>(); narrow.forEach((sender, read) -> Stream.of(read, withThoseReadBy(sender)).forEach(some -> {
            BitSet slice = (BitSet) some.clone();
            slice.set(sender);
            slice.set(station);
            slice.or(freezing);
            BitSet exact = new BitSet();
            exact.set(sender, choosing.get(sender) && composite.get(sender));
            slices.add(new Rung("", exact, slice, 1, mostWork));
        }));
        return slices;
    }

    BitSet withThoseReadBy(int station) {
        BitSet own = (BitSet) reads.get(station).clone();
        own.set(station);
        return own;
    }

    BitSet withDriversOf(BitSet some) {
        return withNeighbours(some, List.of(drivers));
    }

    private static void grow(BitSet own, List<List<BitSet>> relations, Set<BitSet> slices) {
        BitSet slice = own;
        for (int layer = 0; layer <= MOST_LAYERS; layer++) {
            slices.add(slice);
            slice = withNeighbours(slice, relations);
        }
    }

    private static BitSet withNeighbours(BitSet some, List<List<BitSet>> relations) {
        BitSet more = (BitSet) some.clone();
        relations.forEach(relation -> some.stream().mapToObj(relation::get).forEach(more::or));
        return more;
    }

    /** Returns the rungs that have all stations. Without timers or interfaces it is one with a small budget, since the exact engines do a large one better. */
    List<Rung> lines(BitSet own, Effort effort) {
        Set<Rung> rungs = new LinkedHashSet<>();
        if (effort.lineWork > 0 && (timed || !composite.isEmpty())) {
            rungs.add(line(new BitSet(), 1, effort.lineWork));
            if (compositeOf(own).cardinality() == 1) {
                rungs.add(line(compositeOf(own), 1, Math.min(effort.lineWork, 10 * Effort.LARGE_LINE.lineWork)));
            }
        } else if (effort.lineWork > 0) {
            rungs.add(line(new BitSet(), MANY_ZONES, Effort.SLICES.sliceWork));
        }
        if (effort.preciseWork > 0 && timed) {
            rungs.add(line(new BitSet(), MANY_ZONES, effort.preciseWork));
            rungs.add(line(composite, composite.isEmpty() ? MANY_ZONES : 1, effort.preciseWork));
            rungs.add(line(composite, MANY_ZONES, effort.preciseWork));
        }
        return List.copyOf(rungs);
    }

    private Rung line(BitSet exact, int mostZones, long mostWork) {
        String words = exact.equals(composite) ? "the whole line" : "the whole line on interfaces";
        return new Rung(words, exact, stations, mostZones, mostWork);
    }

    private BitSet compositeOf(BitSet some) {
        BitSet both = (BitSet) some.clone();
        both.and(composite);
        return both;
    }
}
