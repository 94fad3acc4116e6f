package org.reachline.proof;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.model.Formula;
import org.reachline.proof.cover.Logic;
import org.reachline.proof.line.Boundary;
import org.reachline.proof.line.Cover.Port;
import org.reachline.proof.line.ModeOfLine;
import org.reachline.proof.line.StationLine;
import org.reachline.walk.WalkListener;
import org.reachline.walk.WalkNets;
import org.reachline.walk.WalkState;
import org.reachline.walk.WalkTour;

/** Guesses when each composite station gets its events: under those values of its observables at which random walks see them come. */
final class ArrivalGuess implements WalkListener {
    private static final long LEAST_MOVES = 2_000;
    private static final long MOVES_PER_TRANSITION = 20;
    private static final long MOST_MOVES = 400_000;

    private final Map<Port, Set<BitSet>> seen = new HashMap<>();
    private final StationLine line;

    /** An event that a station may ignore is mostly meant for another one. It comes in any state, of which walks see too few, so it gets no guess. */
    private final Set<Port> ignored = new HashSet<>();
    /** By mode and transition, the inputs that it sends. */
    private final List<List<List<Receiver>>> receivers = new ArrayList<>();

    /** An input's values so far, and its station's observables in the terms of one configuration. */
    private record Receiver(Port port, Set<BitSet> values, List<Formula> observables) {}

    private ArrivalGuess(StationLine line, List<Boundary> boundaries) {
        this.line = line;
        for (int mode = 0; mode < line.modes().size(); mode++) {
            ModeOfLine own = line.mode(mode);
            int[] configurationPlaces = new int[line.placeCount()];
            IntStream.range(0, own.linePlaces().length)
                    .forEach(place -> configurationPlaces[own.linePlaces()[place]] = place);
            receivers.add(Stream.<List<Receiver>>generate(ArrayList::new)
                    .limit(own.stationOf().length)
                    .toList());
            for (Boundary boundary : boundaries) {
                if (boundary.station().composite()) {
                    add(mode, boundary, configurationPlaces);
                }
            }
        }
    }

    private void add(int mode, Boundary boundary, int[] configurationPlaces) {
        List<Formula> observables = boundary.observables().stream()
                .map(formula -> Logic.renumber(formula, place -> configurationPlaces[place]))
                .toList();
        for (int input = 0; input < boundary.inputs().size(); input++) {
            Port port = new Port(boundary.station().index(), input);
            Receiver receiver = new Receiver(port, seen.computeIfAbsent(port, _ -> new HashSet<>()), observables);
            boundary.inputs()
                    .get(input)
                    .transitions()
                    .get(mode)
                    .forEach(sender -> receivers.get(mode).get(sender).add(receiver));
        }
    }

    /** Returns the values for each input of each composite station, in any mode. It always gives the same for one model. */
    static Map<Port, Set<BitSet>> of(StationLine line, List<Boundary> boundaries, Supplier<WalkNets> nets) {
        ArrivalGuess guess = new ArrivalGuess(line, boundaries);
        if (!guess.seen.isEmpty()) {
            long transitions = guess.receivers.stream().mapToLong(List::size).sum();
            new WalkTour(nets.get(), 0, guess)
                    .run(Math.clamp(MOVES_PER_TRANSITION * transitions, LEAST_MOVES, MOST_MOVES));
        }
        guess.seen.keySet().removeAll(guess.ignored);
        return guess.seen;
    }

    @Override
    public void firing(WalkState before, long wait, int[] transitions, int count) {
        for (int index = 0; index < count; index++) {
            for (Receiver receiver : receivers.get(before.configuration()).get(transitions[index])) {
                receiver.values.add(Logic.values(receiver.observables, before.marking()));
                int[] stationOf = line.mode(before.configuration()).stationOf();
                if (Arrays.stream(transitions, 0, count)
                        .noneMatch(fired -> stationOf[fired] == receiver.port.station())) {
                    ignored.add(receiver.port);
                }
            }
        }
    }
}
