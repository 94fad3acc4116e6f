package org.reachline.proof.line;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.reachline.model.Formula;
import org.reachline.model.StateFormula.Fires;
import org.reachline.proof.cover.Logic;

/**
 * What a station's interface shows. Its <i>signals</i> are, in this order, the inputs, the tracked transitions and the outputs. Immutable.
 *
 * @param observables formulas over the station's places. None begins with "not".
 * @param inputs for each event that it takes, the transitions of other stations that send it
 * @param tracked those of its transitions that wait for other stations or for an operator, by their positions in {@link
 *     ModeOfLine#transitionsOf}
 * @param outputs sets of its own transitions that others watch
 * @param sentEvents so many of the first outputs are events for other stations. Only questions read the rest.
 * @param quietInputs those that only stations outside the cover send. One that changes no observable leaves the interface in its phase.
 */
public record Boundary(
        Station station,
        List<Formula> observables,
        List<Fires> inputs,
        List<Integer> tracked,
        List<Fires> outputs,
        int sentEvents,
        BitSet quietInputs) {
    /** Returns the boundary that also shows what a question reads of the station. */
    public Boundary showing(Reads reads, StationLine line) {
        Set<Formula> more = new LinkedHashSet<>(observables);
        reads.conditions()
                .forEach(condition -> condition.forEachPart(part -> {
                    if (isAlone(part.stations(), station.index())) {
                        more.add(positive(part.formula()));
                    } else {
                        part.formula()
                                .places()
                                .filter(place -> line.stationOf(place) == station.index()
                                        && line.bounds().isSafe(place))
                                .forEach(place -> more.add(Logic.marked(place)));
                    }
                }));
        Set<Fires> further = new LinkedHashSet<>(outputs);
        reads.steps().stream()
                .map(steps -> partOf(steps, line, owner -> owner == station.index()))
                .filter(own -> !own.isEmpty())
                .forEach(further::add);
        return new Boundary(station, List.copyOf(more), inputs, tracked, List.copyOf(further), sentEvents, quietInputs);
    }

    /** Returns the signals of the events that it takes from other stations, or sends to them. */
    public BitSet eventSignals() {
        BitSet events = new BitSet();
        events.set(0, inputs.size());
        events.set(inputs.size() + tracked.size(), inputs.size() + tracked.size() + sentEvents);
        return events;
    }

    public List<LineCondition> observedConditions() {
        BitSet alone = new BitSet();
        alone.set(station.index());
        return observables.stream()
                .<LineCondition>map(formula -> new LineCondition.Part(alone, formula))
                .toList();
    }

    static boolean isAlone(BitSet stations, int station) {
        return stations.cardinality() == 1 && stations.get(station);
    }

    static Formula positive(Formula formula) {
        return formula instanceof Formula.Not(Formula operand) ? operand : formula;
    }

    /** Keeps the transitions of the stations that a test accepts. */
    public static Fires partOf(Fires steps, StationLine line, IntPredicate stations) {
        return new Fires(IntStream.range(0, line.modes().size())
                .mapToObj(mode -> steps.transitions().get(mode).stream()
                        .filter(index -> stations.test(line.mode(mode).stationOf()[index]))
                        .distinct()
                        .sorted()
                        .toList())
                .toList());
    }

    /** Returns the transitions of each signal in one mode. */
    List<List<Integer>> signalsIn(int mode, StationLine line) {
        List<Integer> own = line.mode(mode).transitionsOf().get(station.index());
        List<List<Integer>> signals = new ArrayList<>();
        inputs.forEach(input -> signals.add(input.transitions().get(mode)));
        tracked.forEach(position -> signals.add(own.isEmpty() ? List.of() : List.of(own.get(position))));
        outputs.forEach(output -> signals.add(output.transitions().get(mode)));
        return signals;
    }
}
