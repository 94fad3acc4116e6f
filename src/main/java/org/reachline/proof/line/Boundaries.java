package org.reachline.proof.line;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.reachline.model.Formula;
import org.reachline.model.StateFormula.Fires;
import org.reachline.model.Transition;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.proof.cover.Logic;

/**
 * Finds the {@link Boundary} that each station needs among the others. It shows what their guards and the switches read, the events that
 * cross it, whether it can take each of those, and where it waits for others or for an operator. Use once.
 */
public final class Boundaries {
    private static final int MOST_PARTS_AWAY = 32;

    private final StationLine line;
    private final BitSet inside;
    private final List<Set<Formula>> observables = new ArrayList<>();
    private final List<Set<Integer>> tracked = new ArrayList<>();
    /** For each trigger of a forced transition, the drivers in other stations, by mode. */
    private final Map<Trigger, List<List<Integer>>> senders = new LinkedHashMap<>();

    /** The triggers of transitions that force others in turn. */
    private final Set<Trigger> passedOn = new HashSet<>();

    private record Trigger(int station, int position, int name) {}

    private Boundaries(StationLine line, BitSet inside) {
        this.line = line;
        this.inside = inside;
        line.stations().forEach(_ -> {
            observables.add(new LinkedHashSet<>());
            tracked.add(new TreeSet<>());
        });
    }

    /** Returns one for each station. */
    public static List<Boundary> of(StationLine line) {
        BitSet all = new BitSet();
        all.set(0, line.stations().size());
        return List.copyOf(among(line, all, all).values());
    }

    /**
     * Returns one for each station of a slice, in their order, which shows only what those need of each other. It has the same inputs as in the whole line.
     *
     * @param watched the stations whose steps a question reads
     */
    public static Map<Integer, Boundary> among(StationLine line, BitSet slice, BitSet watched) {
        Boundaries finder = new Boundaries(line, slice);
        int[] concerned = withThoseDrivenBy(slice, line).stream().toArray();
        for (int mode = 0; mode < line.modes().size(); mode++) {
            Interruption.poll();
            BitSet driving = new BitSet();
            for (Transition transition : line.mode(mode).net().transitions()) {
                transition.triggers().forEach(drivers -> drivers.forEach(driving::set));
            }
            for (int station : concerned) {
                finder.scan(mode, station, driving);
            }
        }
        line.switches().forEach(change -> finder.observe(change.guard()));
        return finder.boundaries(watched);
    }

    /** No other station has a bearing on what those of the slice show. */
    private static BitSet withThoseDrivenBy(BitSet slice, StationLine line) {
        BitSet stations = (BitSet) slice.clone();
        for (ModeOfLine mode : line.modes()) {
            for (int index = 0; index < mode.stationOf().length; index++) {
                for (List<Integer> drivers : mode.net().transitions().get(index).triggers()) {
                    for (int driver : drivers) {
                        if (slice.get(mode.stationOf()[driver])) {
                            stations.set(mode.stationOf()[index]);
                        }
                    }
                }
            }
        }
        return stations;
    }

    private Map<Integer, Boundary> boundaries(BitSet watched) {
        Map<Integer, Map<Fires, List<Trigger>>> ports = new LinkedHashMap<>();
        senders.forEach((trigger, drivers) -> ports.computeIfAbsent(trigger.station, _ -> new LinkedHashMap<>())
                .computeIfAbsent(new Fires(drivers), _ -> new ArrayList<>())
                .add(trigger));
        Set<Fires> sent = new LinkedHashSet<>();
        ports.forEach((station, own) -> own.forEach((input, triggers) -> {
            Interruption.poll();
            if (!isQuiet(input)) {
                observeReadiness(triggers);
                observePartsAway(triggers.getFirst());
            }
            if (inside.get(station) || watched.get(station) || triggers.stream().anyMatch(passedOn::contains)) {
                sent.add(input);
            }
        }));

        Map<Integer, Boundary> boundaries = new TreeMap<>();
        inside.stream()
                .forEach(station -> boundaries.put(
                        station,
                        boundaryOf(
                                line.stations().get(station),
                                List.copyOf(
                                        ports.getOrDefault(station, Map.of()).keySet()),
                                sent)));
        return boundaries;
    }

    private Boundary boundaryOf(Station station, List<Fires> inputs, Set<Fires> sent) {
        Interruption.poll();
        BitSet quiet = new BitSet();
        for (int input = 0; input < inputs.size(); input++) {
            quiet.set(input, isQuiet(inputs.get(input)));
        }
        List<Fires> outputs = sent.stream()
                .map(event -> Boundary.partOf(event, line, owner -> owner == station.index()))
                .filter(own -> !own.isEmpty())
                .distinct()
                .toList();
        return new Boundary(
                station,
                List.copyOf(observables.get(station.index())),
                inputs,
                List.copyOf(tracked.get(station.index())),
                outputs,
                outputs.size(),
                quiet);
    }

    private boolean isQuiet(Fires input) {
        return Boundary.partOf(input, line, inside::get).isEmpty();
    }

    /** @param driving the mode's transitions that force others */
    private void scan(int mode, int station, BitSet driving) {
        ModeOfLine own = line.mode(mode);
        List<Integer> indexes = own.transitionsOf().get(station);
        BitSet leftByItself = new BitSet();
        for (int index : indexes) {
            Transition transition = own.net().transitions().get(index);
            if (transition.fallsDue()) {
                transition.takes().forEach(take -> leftByItself.set(take.place()));
            }
        }
        for (int position = 0; position < indexes.size(); position++) {
            int index = indexes.get(position);
            Transition transition = own.net().transitions().get(index);
            BitSet others = own.guards().get(index).readStations();
            others.clear(station);
            others.and(inside);
            // A fault competes with what the station does by itself. An operator acts where it would wait.
            boolean byOperator = transition.anytime()
                    && transition.takes().stream().noneMatch(take -> leftByItself.get(take.place()));
            if (inside.get(station) && (byOperator || !others.isEmpty())) {
                tracked.get(station).add(position);
                observe(own.guards().get(index));
                if (transition.spontaneous()) {
                    observe(line.hasTokens(mode, index));
                }
            }
            for (int name = 0; name < transition.triggers().size(); name++) {
                List<Integer> outer = transition.triggers().get(name).stream()
                        .filter(driver -> own.stationOf()[driver] != station)
                        .distinct()
                        .sorted()
                        .toList();
                if (!outer.isEmpty()) {
                    Trigger trigger = new Trigger(station, position, name);
                    if (driving.get(index)) {
                        passedOn.add(trigger);
                    }
                    senders.computeIfAbsent(
                                    trigger,
                                    _ -> new ArrayList<>(
                                            Collections.nCopies(line.modes().size(), List.of())))
                            .set(mode, outer);
                }
            }
        }
    }

    private void observe(LineCondition condition) {
        condition.forEachPart(part -> {
            if (part.stations().cardinality() == 1) {
                observables.get(part.stations().nextSetBit(0)).add(Boundary.positive(part.formula()));
            }
        });
    }

    /**
     * A store that gets back what it has given counts the parts that are away. Each other station holds about one, so an interface that knows that
     * number has few values of it, and rules out all markings that disagree.
     */
    private void observePartsAway(Trigger trigger) {
        ModeOfLine first = line.mode(line.firstModeWith(trigger.station));
        if (line.isCounting(line.stations().get(trigger.station))) {
            List<Transition> all = first.net().transitions();
            all.get(first.transitionsOf().get(trigger.station).get(trigger.position)).takes().stream()
                    .map(Transition.Take::place)
                    .filter(place -> first.net().places().get(place).tokens() == 0)
                    .filter(place -> all.stream().flatMap(Transition::tests).noneMatch(test -> test.place() == place))
                    .forEach(place -> IntStream.rangeClosed(
                                    2, Math.min(MOST_PARTS_AWAY, line.stations().size()))
                            .mapToObj(level -> new Transition.Test(first.linePlaces()[place], level, true).formula())
                            .forEach(observables.get(trigger.station)::add));
        }
    }

    /** Takes the triggers that one input has. */
    private void observeReadiness(List<Trigger> triggers) {
        int station = triggers.getFirst().station;
        int mode = line.firstModeWith(station);
        List<Integer> transitions = line.mode(mode).transitionsOf().get(station);
        Formula ready = Logic.join(
                false,
                triggers.stream()
                        .map(trigger -> line.hasTokens(mode, transitions.get(trigger.position))
                                .whole())
                        .toList());
        if (ready.places().findAny().isPresent()) {
            observables.get(station).add(Boundary.positive(ready));
        }
    }
}
