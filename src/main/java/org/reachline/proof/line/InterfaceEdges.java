package org.reachline.proof.line;

import static org.reachline.proof.cover.CoverTransition.NO_OPTION;

import com.google.common.base.Suppliers;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.reachline.model.Formula;
import org.reachline.model.Transition;
import org.reachline.model.Transition.Put;
import org.reachline.model.Transition.Take;
import org.reachline.proof.cover.Automaton;
import org.reachline.proof.cover.CoverMode;
import org.reachline.proof.cover.CoverQuery;
import org.reachline.proof.cover.CoverTransition;
import org.reachline.proof.cover.CoverTransition.Origin;
import org.reachline.proof.cover.CoverTransition.Start;
import org.reachline.proof.cover.Logic;

/**
 * Writes the interfaces of one mode of a cover as transitions. An interface is no plain net: its edges are never due. Only its caps stop
 * time, and the tracked transitions of the station that surely are due. Use once, on one thread.
 */
final class InterfaceEdges {
    final SortedMap<Integer, Integer> caps = new TreeMap<>();
    final List<CoverMode.Option> options = new ArrayList<>();
    /** Where a tracked transition is surely due. */
    final List<Formula> urgent = new ArrayList<>();
    /** The phases that their stations are never in, in this mode. */
    final List<Formula> impossible = new ArrayList<>();

    private final CoverPlaces places;
    private final int modeIndex;
    private final ModeOfLine mode;
    private final ModeTransitions transitions;

    InterfaceEdges(CoverPlaces places, int mode, ModeTransitions transitions) {
        this.places = places;
        this.modeIndex = mode;
        this.mode = places.line.mode(mode);
        this.transitions = transitions;
    }

    /** @param firstPort the index of the station's first input among the mode's ports */
    void add(int station, int firstPort) {
        if (mode.stations().get(station)) {
            new Writer(places.interfaceOf(station), firstPort).write();
        }
    }

    private final class Writer {
        private final StationInterface face;
        private final int station;
        private final int firstPort;
        private final int inputCount;
        private final int firstOutput;
        private final Automaton.Part part;
        private final List<List<Integer>> signals;
        /** By the signal of a tracked transition. */
        private final Map<Integer, Integer> optionOf = new HashMap<>();

        private final Supplier<BitSet> firingWithoutIt = Suppliers.memoize(this::findFiringWithoutIt);

        Writer(StationInterface face, int firstPort) {
            this.face = face;
            this.firstPort = firstPort;
            station = face.boundary().station().index();
            inputCount = face.boundary().inputs().size();
            firstOutput = inputCount + face.boundary().tracked().size();
            part = face.in(modeIndex);
            signals = face.boundary().signalsIn(modeIndex, places.line);
        }

        void write() {
            for (int phase = 0; phase < part.caps().size(); phase++) {
                int cap = part.caps().get(phase);
                if (cap == Automaton.ABSENT) {
                    impossible.add(Logic.marked(places.phasePlace(station, phase)));
                } else if (cap != Automaton.UNBOUNDED) {
                    caps.put(places.phasePlace(station, phase), cap);
                }
            }
            List<ModeTransitions.Signal> own = new ArrayList<>();
            for (int signal = inputCount; signal < signals.size(); signal++) {
                own.add(new ModeTransitions.Signal(signals.get(signal), new ArrayList<>()));
                if (signal < firstOutput) {
                    addOption(signal, signals.get(signal).getFirst());
                }
            }
            for (Automaton.Arc arc : part.arcs()) {
                int edge = transitions.add(() -> edgeOf(arc));
                arc.label().signals().stream()
                        .filter(signal -> signal >= inputCount)
                        .forEach(signal -> own.get(signal - inputCount).edges().add(edge));
            }
            transitions.addSignals(station, own);
        }

        private void addOption(int signal, int tracked) {
            Transition real = mode.net().transitions().get(tracked);
            if (!real.spontaneous()) {
                return;
            }
            Formula enabled = Logic.and(
                    places.bound(places.line.hasTokens(modeIndex, tracked), false),
                    places.bound(mode.guards().get(tracked), false));
            if (ModeTransitions.isInstant(real)) {
                optionOf.put(signal, options.size());
                options.add(new CoverMode.Option(enabled, CoverQuery.NONE));
                if (real.fallsDue()) {
                    urgent.add(enabled);
                }
            } else {
                observableOfTimer(real).ifPresent(observable -> {
                    if (real.fallsDue()) {
                        addDeadlines(observable, real.takes().getFirst().earliest(), enabled);
                    } else {
                        optionOf.put(signal, options.size());
                        options.add(new CoverMode.Option(enabled, places.observablePlace(station, observable)));
                    }
                });
            }
        }

        /**
         * Takes a transition with one arc whose window opens late and stays open. Returns the observable of that place, if each step that
         * restarts its clock changes that, and so is visible.
         */
        private OptionalInt observableOfTimer(Transition real) {
            if (real.takes().size() != 1 || real.takes().getFirst().hasDeadline()) {
                return OptionalInt.empty();
            }
            int own = real.takes().getFirst().place();
            int place = mode.linePlaces()[own];
            int observable = face.boundary().observables().indexOf(Logic.marked(place));
            boolean refills = mode.transitionsOf().get(station).stream()
                    .map(mode.net().transitions()::get)
                    .anyMatch(other -> other.takes().stream().anyMatch(take -> take.place() == own)
                            && other.puts().stream().anyMatch(put -> put.place() == own));
            return observable >= 0 && places.line.bounds().isSafe(place) && !refills
                    ? OptionalInt.of(observable)
                    : OptionalInt.empty();
        }

        /** The timer has run for at least as long as the interface's clock. */
        private void addDeadlines(int observable, long delay, Formula enabled) {
            for (int phase = 0; phase < part.caps().size(); phase++) {
                if (face.automaton().phases().get(phase).get(observable)
                        && part.caps().get(phase) > delay) {
                    Take wait = new Take(places.phasePlace(station, phase), 1, delay, Take.INFINITY);
                    transitions.add(() -> CoverTransition.deadline(List.of(wait), enabled));
                }
            }
        }

        private CoverTransition edgeOf(Automaton.Arc arc) {
            long latest = arc.latest() >= part.caps().get(arc.source()) ? Take.INFINITY : arc.latest();
            List<Take> takes = new ArrayList<>();
            List<Put> puts = new ArrayList<>();
            List<Formula> guards = new ArrayList<>();
            if (arc.isIdle()) {
                guards.add(Logic.marked(places.phasePlace(station, arc.source())));
            } else {
                takes.add(new Take(places.phasePlace(station, arc.source()), 1, arc.earliest(), latest));
                puts.add(new Put(places.phasePlace(station, arc.target()), 1));
            }
            if (face.automaton().hasIdleArcs()) {
                takes.add(new Take(places.turnPlace(station), 1, 0, Take.INFINITY));
                puts.add(new Put(places.turnPlace(station), 1));
            }
            BitSet before = face.automaton().phases().get(arc.source());
            BitSet after = face.automaton().phases().get(arc.target());
            for (int index = 0; index < Math.max(before.length(), after.length()); index++) {
                if (before.get(index) && !after.get(index)) {
                    takes.add(new Take(places.observablePlace(station, index), 1, 0, Take.INFINITY));
                } else if (after.get(index) && !before.get(index)) {
                    puts.add(new Put(places.observablePlace(station, index), 1));
                }
            }
            Start start = arc.label().start();
            BitSet label = arc.label().signals();
            BitSet inputs = new BitSet();
            int option = NO_OPTION;
            for (int signal = label.nextSetBit(0);
                    signal >= 0 && signal < firstOutput;
                    signal = label.nextSetBit(signal + 1)) {
                if (signal < inputCount) {
                    inputs.set(firstPort + signal);
                } else {
                    guards.add(
                            places.bound(mode.guards().get(signals.get(signal).getFirst()), true));
                    option = start == Start.SEVERAL ? NO_OPTION : optionOf.getOrDefault(signal, option);
                }
            }
            return new CoverTransition(
                    takes,
                    puts,
                    Logic.join(true, guards),
                    start == Start.FORCED ? List.of(firstSenders(label)) : List.of(),
                    false,
                    start,
                    Origin.EDGE,
                    option,
                    inputs);
        }

        /** An edge sends all its events as soon as the first of its inputs comes. So an input that only answers them triggers nothing. */
        private List<Integer> firstSenders(BitSet label) {
            boolean sends = label.length() > firstOutput;
            return transitions.standingFor(label.get(0, inputCount).stream()
                    .mapToObj(signals::get)
                    .filter(senders -> !sends || senders.stream().anyMatch(firingWithoutIt.get()::get))
                    .flatMap(List::stream)
                    .toList());
        }

        /** Returns the transitions that may be in a step which has none of the station's. */
        private BitSet findFiringWithoutIt() {
            BitSet firing = new BitSet();
            List<Transition> all = mode.net().transitions();
            for (int before = -1; before != firing.cardinality(); ) {
                before = firing.cardinality();
                for (int index = 0; index < all.size(); index++) {
                    if (mode.stationOf()[index] != station && all.get(index).isTriggeredBy(firing::get)) {
                        firing.set(index);
                    }
                }
            }
            return firing;
        }
    }
}
