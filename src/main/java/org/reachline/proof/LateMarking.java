package org.reachline.proof;

import static org.reachline.proof.StationGraph.only;
import static org.reachline.proof.StationGraph.without;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.reachline.model.Transition;
import org.reachline.proof.line.CoverBuilder;
import org.reachline.proof.line.LineCondition;
import org.reachline.proof.line.ModeOfLine;
import org.reachline.proof.line.StationLine;

/** A marking of a slice in which a wait has lasted too long. What it tells only chooses the next proof, so nothing rests on it. Immutable. */
final class LateMarking {
    final StationLine line;
    final int mode;
    final BitSet slice;

    private final CoverBuilder builder;
    private final int[] tokens;

    LateMarking(StationLine line, int mode, BitSet slice, CoverBuilder builder, int[] tokens) {
        this.line = line;
        this.mode = mode;
        this.slice = slice;
        this.builder = builder;
        this.tokens = tokens;
    }

    boolean isExact(int station) {
        return builder.isExact(station);
    }

    boolean surely(LineCondition condition) {
        return builder.surely(condition).holds(tokens);
    }

    /** Returns the other stations whose conditions or events a transition needs. */
    BitSet neededBy(int transition) {
        ModeOfLine own = line.mode(mode);
        BitSet needed = own.guards().get(transition).readStations();
        own.net().transitions().get(transition).triggers().stream()
                .flatMap(List::stream)
                .forEach(driver -> needed.set(own.stationOf()[driver]));
        needed.clear(own.stationOf()[transition]);
        return needed;
    }

    /** Returns the other transitions that take from a place that one takes from. */
    Stream<Integer> rivalsOf(int transition) {
        return othersBeside(transition).filter(other -> !Collections.disjoint(inputsOf(other), inputsOf(transition)));
    }

    /** Whether a transition ends the turn of one user of a shared station: its tokens wait for that user alone, and go where those of other users do. */
    boolean endsTurn(int transition) {
        List<Transition> all = line.mode(mode).net().transitions();
        return rivalsOf(transition)
                        .allMatch(rival ->
                                without(neededBy(rival), neededBy(transition)).isEmpty())
                && othersBeside(transition)
                        .filter(other -> !neededBy(other).isEmpty()
                                && Collections.disjoint(inputsOf(other), inputsOf(transition)))
                        .filter(other -> !neededBy(other).equals(neededBy(transition))
                                || neededBy(other).cardinality() > 1)
                        .anyMatch(other -> !Collections.disjoint(
                                all.get(other).puts(), all.get(transition).puts()));
    }

    private Stream<Integer> othersBeside(int transition) {
        ModeOfLine own = line.mode(mode);
        return own.transitionsOf().get(own.stationOf()[transition]).stream().filter(other -> other != transition);
    }

    private List<Integer> inputsOf(int transition) {
        return line.mode(mode).net().transitions().get(transition).takes().stream()
                .map(Transition.Take::place)
                .toList();
    }

    /** Returns how a station looks to the rest of the slice: what those and the response read of it, and which of its dealings with them it is not ready for. */
    LineCondition lookOf(int station, LineCondition response) {
        ModeOfLine own = line.mode(mode);
        BitSet others = without(slice, only(station));
        Set<LineCondition> look = new LinkedHashSet<>();
        List<LineCondition> read = partsOn(station, response);
        BitSet dealing = new BitSet();
        others.stream()
                .boxed()
                .flatMap(other -> own.transitionsOf().get(other).stream())
                .forEach(index -> {
                    read.addAll(partsOn(station, own.guards().get(index)));
                    own.net().transitions().get(index).triggers().forEach(drivers -> drivers.forEach(dealing::set));
                });
        read.stream()
                .flatMap(part -> Stream.of(part, part.negated()))
                .filter(this::surely)
                .forEach(look::add);
        for (int index : own.transitionsOf().get(station)) {
            if (dealing.get(index) || neededBy(index).intersects(others)) {
                List<LineCondition> ready = partsOn(station, own.guards().get(index));
                ready.add(line.hasTokens(mode, index));
                ready.removeIf(part -> !builder.knows(part));
                LineCondition unready = new LineCondition.Junction(true, List.copyOf(ready)).negated();
                if (surely(unready)) {
                    look.add(unready);
                }
            }
        }
        return new LineCondition.Junction(true, List.copyOf(look));
    }

    private static List<LineCondition> partsOn(int station, LineCondition condition) {
        List<LineCondition> parts = new ArrayList<>();
        condition.forEachPart(part -> {
            if (part.stations().equals(only(station))) {
                parts.add(part);
            }
        });
        return parts;
    }
}
