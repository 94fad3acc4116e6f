package org.reachline.proof;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.reachline.model.Transition;
import org.reachline.proof.line.ModeOfLine;
import org.reachline.proof.line.Station;
import org.reachline.proof.line.StationLine;

/** The stations of some modes: of which kinds they are, and which read and drive which. Immutable: callers change none of its sets. */
final class StationGraph {
    private static final int DEEP_TOKENS = 8;

    final BitSet stations = new BitSet();
    final BitSet composite = new BitSet();

    /** The others that hold many tokens, as buffers and belts do. An interface forgets how many. */
    final BitSet counting = new BitSet();

    /** The counting ones that start with so many tokens, or move so many at once, that they multiply the line's markings. */
    final BitSet deep = new BitSet();

    /** The others whose times differ between the modes. */
    final BitSet retimed = new BitSet();

    /** Those that the guards of urgent switches read. In a slice without them, time may be frozen anywhere. */
    final BitSet freezing = new BitSet();

    final boolean timed;

    /** By station, those that its guards read, and those that send it events. */
    private final List<BitSet> reads;

    private final List<BitSet> drivers;

    /** By station, those whose events make tokens in it out of nothing. */
    private final List<BitSet> sources;

    private final List<Station> all;

    StationGraph(StationLine line, List<Integer> modes) {
        all = line.stations();
        reads = Stream.generate(BitSet::new).limit(line.stations().size()).toList();
        drivers = Stream.generate(BitSet::new).limit(line.stations().size()).toList();
        sources = Stream.generate(BitSet::new).limit(line.stations().size()).toList();
        modes.stream().map(line::mode).forEach(this::add);
        modes.stream()
                .flatMap(mode -> line.switchesFrom(mode).stream())
                .filter(change -> change.declared().urgent())
                .forEach(change -> freezing.or(change.guard().readStations()));
        stations.stream().mapToObj(line.stations()::get).forEach(station -> {
            composite.set(station.index(), station.composite());
            counting.set(station.index(), line.isCounting(station));
        });
        deep.and(counting);
        without(stations, union(composite, counting)).stream()
                .forEach(station -> retimed.set(
                        station,
                        modes.stream()
                                        .map(line::mode)
                                        .filter(mode -> mode.stations().get(station))
                                        .map(mode -> windowsOf(station, mode))
                                        .distinct()
                                        .count()
                                > 1));
        timed = modes.stream()
                .flatMapToLong(mode -> Arrays.stream(line.mode(mode).net().clockStops()))
                .anyMatch(stop -> stop > 0);
    }

    private static List<List<Long>> windowsOf(int station, ModeOfLine mode) {
        return mode.transitionsOf().get(station).stream()
                .flatMap(index -> mode.net().transitions().get(index).takes().stream())
                .map(take -> List.of(take.earliest(), take.latest()))
                .toList();
    }

    private void add(ModeOfLine mode) {
        stations.or(mode.stations());
        for (int index = 0; index < mode.stationOf().length; index++) {
            int station = mode.stationOf()[index];
            Transition transition = mode.net().transitions().get(index);
            if (transition.takes().stream()
                    .anyMatch(take -> Math.max(
                                    take.weight(),
                                    mode.net().places().get(take.place()).tokens())
                            >= DEEP_TOKENS)) {
                deep.set(station);
            }
            mode.guards().get(index).forEachPart(part -> reads.get(station).or(part.stations()));
            transition.triggers().stream()
                    .flatMap(List::stream)
                    .map(driver -> mode.stationOf()[driver])
                    .forEach(sender -> {
                        drivers.get(station).set(sender);
                        if (transition.takes().isEmpty()) {
                            sources.get(station).set(sender);
                        }
                    });
        }
    }

    /** Returns the composite stations that have as many places as one of some. Those compete with it. */
    BitSet copiesOf(BitSet some) {
        BitSet copies = new BitSet();
        composite.stream()
                .filter(other -> both(some, composite).stream()
                        .anyMatch(own ->
                                all.get(own).placeCount() == all.get(other).placeCount()))
                .forEach(copies::set);
        return copies;
    }

    BitSet withThoseReadBy(BitSet some) {
        return with(some, reads);
    }

    BitSet withDriversOf(BitSet some) {
        return with(some, drivers);
    }

    /** Without those, a slice has no end of markings. */
    BitSet withSourcesOf(BitSet some) {
        return with(some, sources);
    }

    BitSet withNeighboursOf(BitSet some) {
        return union(withThoseReadBy(some), withDriversOf(some));
    }

    /**
     * Adds those neighbours that have the most links with some stations, in either direction. Such a one closes a loop of control, as a lock does
     * with its users, and what a slice lacks is mostly that.
     */
    BitSet withClosestTo(BitSet some) {
        Map<Integer, List<Integer>> byLinks = without(withNeighboursOf(some), some).stream()
                .boxed()
                .collect(Collectors.groupingBy(station -> linksOf(station, some)));
        BitSet more = (BitSet) some.clone();
        byLinks.entrySet().stream()
                .max(Map.Entry.comparingByKey())
                .ifPresent(closest -> closest.getValue().forEach(more::set));
        return more;
    }

    /** Adds the one of some candidates that has the most links with some stations. Names decide a tie, so that the order of declarations does not. */
    BitSet withClosestOf(BitSet candidates, BitSet some) {
        int closest = Collections.min(
                candidates.stream().boxed().toList(),
                Comparator.<Integer>comparingInt(station -> -linksOf(station, some))
                        .thenComparing(station -> all.get(station).instances().getFirst()));
        return union(some, only(closest));
    }

    private int linksOf(int station, BitSet others) {
        long needing = others.stream()
                .filter(other -> withNeighboursOf(only(other)).get(station))
                .count();
        return (int) needing + both(withNeighboursOf(only(station)), others).cardinality();
    }

    private static BitSet with(BitSet some, List<BitSet> relation) {
        BitSet more = (BitSet) some.clone();
        some.stream().mapToObj(relation::get).forEach(more::or);
        return more;
    }

    static BitSet only(int station) {
        BitSet own = new BitSet();
        own.set(station);
        return own;
    }

    static BitSet union(BitSet... sets) {
        BitSet all = new BitSet();
        Stream.of(sets).forEach(all::or);
        return all;
    }

    static BitSet both(BitSet one, BitSet other) {
        BitSet common = (BitSet) one.clone();
        common.and(other);
        return common;
    }

    static BitSet without(BitSet some, BitSet others) {
        BitSet rest = (BitSet) some.clone();
        rest.andNot(others);
        return rest;
    }
}
