package org.reachline.proof.line;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.reachline.model.Formula;
import org.reachline.proof.cover.Automaton;
import org.reachline.proof.cover.Logic;

/**
 * The places of a cover, and the line's conditions in their terms. An exact station brings its own places. An interface brings one for each
 * phase, and then one for each observable, which is marked while that holds. If some of its edges leave its phase alone, one more place lets only one edge fire in a step. One thread uses it at a time.
 */
final class CoverPlaces {
    private static final int OF_INTERFACE = -1;
    private static final int MISSING = -1;
    private static final int MOST_UNKNOWN_TESTS = 10;

    final StationLine line;
    final BitSet exact;
    final Map<Integer, StationInterface> interfaces;
    /** The exact stations and those with an interface. */
    final BitSet inside;

    /** For each place, the line's, or {@link #OF_INTERFACE}. */
    private final List<Integer> linePlaces = new ArrayList<>();

    private final int[] firstOfStation;
    /** For each place of an exact station, the cover's. */
    private final int[] ofLinePlace;

    /** The modes of a cover mostly have the same guards, and each takes time for all values of its unknown tests. */
    private final Map<Formula, Formula> sureGuards = new HashMap<>();

    CoverPlaces(StationLine line, BitSet exact, Map<Integer, StationInterface> interfaces) {
        this.line = line;
        this.exact = exact;
        this.interfaces = interfaces;
        inside = (BitSet) exact.clone();
        interfaces.keySet().forEach(inside::set);
        firstOfStation = new int[line.stations().size()];
        ofLinePlace = new int[line.placeCount()];
        inside.stream().mapToObj(line.stations()::get).forEach(this::add);
    }

    private void add(Station station) {
        firstOfStation[station.index()] = linePlaces.size();
        if (exact.get(station.index())) {
            for (int place = station.firstPlace(); place < station.endPlace(); place++) {
                ofLinePlace[place] = linePlaces.size();
                linePlaces.add(place);
            }
        } else {
            linePlaces.addAll(Collections.nCopies(sizeOf(station), OF_INTERFACE));
        }
    }

    private int sizeOf(Station station) {
        StationInterface face = interfaces.get(station.index());
        return face == null
                ? station.placeCount()
                : face.automaton().phases().size()
                        + face.boundary().observables().size()
                        + (face.automaton().hasIdleArcs() ? 1 : 0);
    }

    List<Integer> tokenLimits(boolean generous) {
        return linePlaces.stream()
                .map(place -> place == OF_INTERFACE ? 1 : line.bounds().limitOf(place, generous))
                .toList();
    }

    StationInterface interfaceOf(int station) {
        return requireNonNull(interfaces.get(station));
    }

    int placeOf(int linePlace) {
        return ofLinePlace[linePlace];
    }

    int phasePlace(int station, int phase) {
        return firstOfStation[station] + phase;
    }

    int observablePlace(int station, int observable) {
        return phasePlace(station, interfaceOf(station).automaton().phases().size() + observable);
    }

    /** Returns the place that each edge of an interface with idle arcs takes from and fills again. */
    int turnPlace(int station) {
        return observablePlace(
                station, interfaceOf(station).boundary().observables().size());
    }

    List<Integer> declaredTokens(int mode) {
        List<Integer> tokens = new ArrayList<>(Collections.nCopies(linePlaces.size(), 0));
        ModeOfLine own = line.mode(mode);
        inside.stream().filter(own.stations()::get).forEach(index -> {
            Station station = line.stations().get(index);
            if (exact.get(index)) {
                IntStream.range(station.firstPlace(), station.endPlace())
                        .forEach(place -> tokens.set(placeOf(place), own.tokens()[place]));
            } else {
                int phase = interfaceOf(index).in(mode).declared();
                tokens.set(phasePlace(index, phase), 1);
                if (interfaceOf(index).automaton().hasIdleArcs()) {
                    tokens.set(turnPlace(index), 1);
                }
                interfaceOf(index).automaton().phases().get(phase).stream()
                        .forEach(observable -> tokens.set(observablePlace(index, observable), 1));
            }
        });
        // A station that the mode lacks has no tokens. Its observables must say the same as they would of an exact
        // copy.
        interfaces.forEach((station, face) -> {
            if (!own.stations().get(station)) {
                Logic.values(face.boundary().observables(), own.tokens()).stream()
                        .forEach(observable -> tokens.set(observablePlace(station, observable), 1));
            }
        });
        return tokens;
    }

    BitSet phasePlaces() {
        BitSet phases = new BitSet();
        interfaces.keySet().forEach(station -> phases.set(phasePlace(station, 0), observablePlace(station, 0)));
        return phases;
    }

    /** Returns all that one of the cover's markings says of the line's. */
    LineCondition appearanceOf(int[] tokens, int mode) {
        List<LineCondition> parts = new ArrayList<>();
        inside.stream().filter(line.mode(mode).stations()::get).forEach(station -> {
            List<Formula> known = new ArrayList<>();
            if (exact.get(station)) {
                int[] own = line.stations().get(station).places().stream().toArray();
                known.add(Formula.having(
                        own,
                        IntStream.of(own).map(place -> tokens[placeOf(place)]).toArray()));
            } else {
                for (Formula observable : interfaceOf(station).boundary().observables()) {
                    known.add(tokens[observablePlace(station, known.size())] > 0 ? observable : Logic.not(observable));
                }
            }
            BitSet alone = new BitSet();
            alone.set(station);
            parts.add(new LineCondition.Part(alone, Logic.join(true, known)));
        });
        return new LineCondition.Junction(true, parts);
    }

    /** Returns the places that a switch keeps, or those whose clocks it keeps. */
    BitSet keptBy(LineSwitch change, boolean clocks) {
        BitSet kept = new BitSet();
        inside.stream().mapToObj(line.stations()::get).filter(change::keeps).forEach(station -> {
            int first = firstOfStation[station.index()];
            if (clocks && exact.get(station.index())) {
                change.keptClocks().get(station.firstPlace(), station.endPlace()).stream()
                        .forEach(offset -> kept.set(first + offset));
            } else if (!clocks || change.keepsClocksOf(station)) {
                kept.set(first, first + sizeOf(station));
            } else {
                Automaton automaton = interfaceOf(station.index()).automaton();
                IntStream.range(0, automaton.phases().size())
                        .filter(phase -> !automaton.restarting().get(phase))
                        .forEach(phase -> kept.set(first + phase));
            }
        });
        return kept;
    }

    /** Whether a switch leaves all that the cover has as it is, if the declared markings of its two modes are alike. */
    boolean isUnchangedBy(LineSwitch change) {
        BitSet before = line.mode(change.source()).stations();
        BitSet after = line.mode(change.target()).stations();
        return inside.stream()
                .allMatch(station -> change.keepsClocksOf(line.stations().get(station))
                        || !(before.get(station) || after.get(station)));
    }

    /** Returns where a condition may hold, or where it surely does. */
    Formula bound(LineCondition condition, boolean may) {
        return switch (condition) {
            case LineCondition.Junction(boolean needsAll, List<LineCondition> operands) -> {
                List<Formula> bounds = new ArrayList<>(operands.size());
                operands.forEach(operand -> bounds.add(bound(operand, may)));
                yield Logic.join(needsAll, bounds);
            }
            case LineCondition.Part(BitSet stations, Formula formula) ->
                stations.cardinality() == 1
                        ? bound(stations.nextSetBit(0), formula, may)
                        : boundOfSeveral(formula, may);
        };
    }

    /** Returns where a guard over the line's places holds for each value of each of its tests of missing stations. */
    Formula surelyWhateverIsMissing(Formula guard) {
        return sureGuards.computeIfAbsent(guard, this::withoutMissingTests);
    }

    private Formula withoutMissingTests(Formula guard) {
        Set<Formula.Comparison> unknown = new LinkedHashSet<>();
        Formula rest = Logic.replace(guard, test -> {
            if (test.places().anyMatch(place -> !inside.get(line.stationOf(place)))) {
                unknown.add(test);
            }
            return test;
        });
        if (unknown.size() > MOST_UNKNOWN_TESTS) {
            return Logic.FALSE;
        }
        for (Formula.Comparison test : unknown) {
            rest = Logic.and(
                    Logic.replace(rest, other -> other.equals(test) ? Logic.TRUE : other),
                    Logic.replace(rest, other -> other.equals(test) ? Logic.FALSE : other));
        }
        return bound(LineCondition.of(rest, line::stationOf), false);
    }

    /** A comparison of several stations is known if each of its places is exact, or holds one token at most and is observed. */
    private Formula boundOfSeveral(Formula formula, boolean may) {
        return formula.places().allMatch(place -> standInOf(place) != MISSING)
                ? Logic.renumber(formula, this::standInOf)
                : Logic.constant(may);
    }

    private int standInOf(int linePlace) {
        int station = line.stationOf(linePlace);
        StationInterface face = interfaces.get(station);
        if (face == null) {
            return exact.get(station) ? placeOf(linePlace) : MISSING;
        }
        int observable = face.boundary().observables().indexOf(Logic.marked(linePlace));
        return observable >= 0 && line.bounds().isSafe(linePlace) ? observablePlace(station, observable) : MISSING;
    }

    /** The same for a formula that reads one station. */
    Formula bound(int station, Formula formula, boolean may) {
        if (exact.get(station)) {
            return Logic.renumber(formula, this::placeOf);
        }
        StationInterface face = interfaces.get(station);
        if (face == null) {
            return Logic.constant(may);
        }
        int observable = face.boundary().observables().indexOf(formula);
        if (observable >= 0) {
            return Logic.marked(observablePlace(station, observable));
        }
        return switch (formula) {
            case Formula.Not(Formula operand) -> Logic.not(bound(station, operand, !may));
            case Formula.And(List<Formula> operands) -> Logic.join(true, bounds(station, operands, may));
            case Formula.Or(List<Formula> operands) -> Logic.join(false, bounds(station, operands, may));
            case Formula.Comparison _ -> Logic.constant(may);
        };
    }

    List<Formula> bounds(int station, List<Formula> formulas, boolean may) {
        return formulas.stream().map(formula -> bound(station, formula, may)).toList();
    }
}
