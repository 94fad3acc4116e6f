package org.reachline.proof.line;

import static org.reachline.proof.cover.CoverTransition.NO_OPTION;

import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.reachline.model.Formula;
import org.reachline.model.Transition;
import org.reachline.model.Transition.Put;
import org.reachline.model.Transition.Take;
import org.reachline.proof.cover.CoverTransition;
import org.reachline.proof.cover.CoverTransition.Origin;
import org.reachline.proof.cover.CoverTransition.Start;
import org.reachline.proof.cover.Logic;

/**
 * Collects the transitions of one mode of a cover, and knows which of them stand for which real ones. It begins with those of the exact
 * stations. A transition of a missing station is added, with all that can force it, once something needs it. Use once, on one thread.
 */
final class ModeTransitions {
    private static final BitSet NO_INPUTS = new BitSet();

    private final CoverPlaces places;
    private final ModeOfLine mode;

    /** Each is made at the end, since its triggers may name later ones. */
    private final List<Supplier<CoverTransition>> planned = new ArrayList<>();
    /** By real transition of an exact or missing station, those that stand for it. */
    private final Map<Integer, List<Integer>> standIns = new HashMap<>();
    /** By station with an interface, the sets of its transitions that its edges tell of. */
    private final Map<Integer, List<Signal>> signals = new HashMap<>();

    /** A step fires one of some real transitions just if it has one of some edges. */
    record Signal(List<Integer> transitions, List<Integer> edges) {}

    ModeTransitions(CoverPlaces places, ModeOfLine mode) {
        this.places = places;
        this.mode = mode;
        places.exact.stream()
                .forEach(station -> mode.transitionsOf().get(station).forEach(this::addExact));
    }

    private void addExact(int real) {
        Formula may = places.bound(mode.guards().get(real), true);
        Formula must = places.bound(mode.guards().get(real), false);
        List<Integer> own = new ArrayList<>(2);
        if (!must.equals(Logic.FALSE)) {
            own.add(add(() -> standIn(real, must, Origin.EXACT)));
        }
        if (!may.equals(must)) {
            own.add(add(() -> standIn(real, Logic.and(may, Logic.not(must)), Origin.DOUBTFUL)));
            addDeadline(real, must);
            addChoices(real);
        }
        standIns.put(real, own);
    }

    /** A timer that runs while an unknown condition holds is often left at once if that fails. So its place is left in time either way. */
    private void addDeadline(int real, Formula must) {
        Transition timed = mode.net().transitions().get(real);
        if (!timed.fallsDue() || isInstant(timed)) {
            return;
        }
        List<Formula> ways = new ArrayList<>(List.of(mode.guards().get(real).whole()));
        for (int other : mode.transitionsOf().get(mode.stationOf()[real])) {
            Transition rival = mode.net().transitions().get(other);
            if (rival.fallsDue()
                    && isInstant(rival)
                    && rival.takes().stream().allMatch(take -> takesAtLeast(timed, take))) {
                ways.add(mode.guards().get(other).whole());
            }
        }
        Formula anyWay = ways.size() == 1 ? must : places.surelyWhateverIsMissing(Logic.join(false, ways));
        if (!anyWay.equals(must) && !anyWay.equals(Logic.FALSE)) {
            add(() -> CoverTransition.deadline(takesOf(timed), anyWay));
        }
    }

    /** An arbiter serves a user that asks, and skips one that does not. So one of two such rivals is due at once, even if that user is missing. */
    private void addChoices(int real) {
        Transition one = mode.net().transitions().get(real);
        if (!one.fallsDue() || !isInstant(one)) {
            return;
        }
        for (int other : mode.transitionsOf().get(mode.stationOf()[real])) {
            Transition rival = mode.net().transitions().get(other);
            if (other > real
                    && rival.fallsDue()
                    && isInstant(rival)
                    && rival.takes().stream().anyMatch(take -> takesAtLeast(one, take))) {
                BitSet shared = mode.guards().get(real).readStations();
                shared.and(mode.guards().get(other).readStations());
                shared.andNot(places.inside);
                Formula either = shared.isEmpty()
                        ? Logic.FALSE
                        : places.surelyWhateverIsMissing(
                                Logic.join(false, List.of(surelyEnabled(real, shared), surelyEnabled(other, shared))));
                if (!either.equals(Logic.FALSE)) {
                    add(() -> CoverTransition.deadline(List.of(), either));
                }
            }
        }
    }

    /** Returns where a transition is enabled, as far as that follows from the cover's stations and some more. */
    private Formula surelyEnabled(int real, BitSet more) {
        List<Formula> needs = new ArrayList<>(
                List.of(mode.guards().get(real).surelyBy(station -> places.inside.get(station) || more.get(station))));
        for (Take take : mode.net().transitions().get(real).takes()) {
            needs.add(new Transition.Test(mode.linePlaces()[take.place()], take.weight(), true).formula());
        }
        return Logic.join(true, needs);
    }

    static boolean isInstant(Transition transition) {
        return transition.takes().stream().allMatch(take -> take.earliest() == 0 && !take.hasDeadline());
    }

    private static boolean takesAtLeast(Transition transition, Take other) {
        return transition.takes().stream()
                .anyMatch(take -> take.place() == other.place() && take.weight() >= other.weight());
    }

    private List<Take> takesOf(Transition transition) {
        List<Take> takes = new ArrayList<>(transition.takes().size());
        for (Take take : transition.takes()) {
            takes.add(new Take(placeOf(take.place()), take.weight(), take.earliest(), take.latest()));
        }
        return takes;
    }

    private List<Integer> addOuter(int real) {
        Formula may = places.bound(mode.guards().get(real), true);
        return may.equals(Logic.FALSE) ? List.of() : List.of(add(() -> standIn(real, may, Origin.OUTER)));
    }

    /** Returns the index of a further transition. */
    int add(Supplier<CoverTransition> transition) {
        planned.add(transition);
        return planned.size() - 1;
    }

    void addSignals(int station, List<Signal> own) {
        signals.put(station, own);
    }

    private CoverTransition standIn(int real, Formula guard, Origin origin) {
        Transition transition = mode.net().transitions().get(real);
        List<Take> takes = origin == Origin.OUTER ? List.of() : takesOf(transition);
        List<Put> puts = new ArrayList<>(transition.puts().size());
        if (origin != Origin.OUTER) {
            transition.puts().forEach(put -> puts.add(new Put(placeOf(put.place()), put.weight())));
        }
        List<List<Integer>> triggers = new ArrayList<>(transition.triggers().size());
        transition.triggers().forEach(drivers -> triggers.add(standingFor(drivers)));
        Start start = transition.anytime() ? Start.ANYTIME : transition.spontaneous() ? Start.DUE : Start.FORCED;
        return new CoverTransition(
                takes, puts, guard, triggers, transition.needsAllTriggers(), start, origin, NO_OPTION, NO_INPUTS);
    }

    private int placeOf(int place) {
        return places.placeOf(mode.linePlaces()[place]);
    }

    /** Returns the transitions of which a step has one just if its real step has one of some. The interfaces must show those. */
    List<Integer> standingFor(List<Integer> real) {
        Set<Integer> found = new TreeSet<>();
        Set<Integer> behindInterfaces = new HashSet<>();
        for (int index : real) {
            if (places.interfaces.containsKey(mode.stationOf()[index])) {
                behindInterfaces.add(index);
            } else {
                found.addAll(standIns.computeIfAbsent(index, this::addOuter));
            }
        }
        Set<Integer> shown = new HashSet<>();
        for (int index : behindInterfaces) {
            for (Signal signal : signals.getOrDefault(mode.stationOf()[index], List.of())) {
                if (behindInterfaces.containsAll(signal.transitions())) {
                    shown.addAll(signal.transitions());
                    found.addAll(signal.edges());
                }
            }
        }
        if (!shown.equals(behindInterfaces)) {
            throw new IllegalStateException("an interface hides a step that is watched");
        }
        return List.copyOf(found);
    }

    /** Returns the real transitions of some that stand for those of exact stations, in ascending order. */
    List<Integer> realOf(List<Integer> some) {
        return standIns.keySet().stream()
                .filter(real -> standIns.getOrDefault(real, List.of()).stream().anyMatch(some::contains))
                .sorted()
                .toList();
    }

    List<CoverTransition> build() {
        List<CoverTransition> all = new ArrayList<>();
        while (all.size() < planned.size()) {
            all.add(planned.get(all.size()).get());
        }
        return all;
    }

    /** Whether some of a mode's transitions force each other, as edges can that each take one event and send another. */
    static boolean forceEachOther(List<CoverTransition> all) {
        MutableGraph<Integer> forcing =
                GraphBuilder.directed().allowsSelfLoops(true).build();
        for (int index = 0; index < all.size(); index++) {
            for (List<Integer> drivers : all.get(index).triggers()) {
                for (int driver : drivers) {
                    if (all.get(driver).start() == Start.FORCED) {
                        forcing.putEdge(driver, index);
                    }
                }
            }
        }
        return Graphs.hasCycle(forcing);
    }
}
