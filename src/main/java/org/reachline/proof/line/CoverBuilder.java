package org.reachline.proof.line;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.reachline.model.Formula;
import org.reachline.model.Move;
import org.reachline.model.StateFormula.Fires;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.proof.cover.CoverMode;
import org.reachline.proof.cover.CoverNet;
import org.reachline.proof.cover.CoverRun;
import org.reachline.proof.cover.CoverSwitch;
import org.reachline.proof.cover.CoverTransition;
import org.reachline.proof.cover.Logic;
import org.reachline.proof.cover.SurePath;

/**
 * Builds a cover of some modes of a line, to which no switch that keeps anything leads from any other. A run may begin wherever the model
 * does, and at each target of a switch that keeps nothing. Modes that look alike become one.
 *
 * <p>A caller first names the facts, signals and marks that its query needs, and gets their indexes. Use once, on one thread.
 */
public final class CoverBuilder {
    private final StationLine line;
    private final List<Boundary> plainBoundaries;
    private final List<Integer> modes;
    private final Lemmas lemmas;
    private final CoverPlaces places;
    private final List<Cover.Port> ports = new ArrayList<>();

    private final List<IntFunction<Formula>> facts = new ArrayList<>();
    private final List<IntFunction<List<Integer>>> signals = new ArrayList<>();
    private final List<Predicate<LineSwitch>> marks = new ArrayList<>();
    private final List<SurePath> surePaths = new ArrayList<>();
    private Switches wanted = Switches.KEEPING;
    private Predicate<LineSwitch> mayLoop = _ -> true;
    private StayClocks stays;
    private boolean generous;
    private boolean apart;
    private IntPredicate timeDiverges = _ -> false;

    /** Which switches a cover has. */
    public enum Switches {
        /** Those that keep something. That is enough for it to reach every state. */
        KEEPING,
        /** Also the others, as exits, and those that change nothing in it. */
        WITH_EXITS,
        /** Also the others, as switches. It then has all modes. */
        ALL
    }

    /** @param plainBoundaries one for each station. An interface that hides some observable of its own has no assumptions. */
    public CoverBuilder(
            StationLine line,
            List<Boundary> plainBoundaries,
            List<Integer> modes,
            BitSet exact,
            Map<Integer, StationInterface> interfaces,
            Lemmas lemmas) {
        this.line = line;
        this.plainBoundaries = plainBoundaries;
        this.modes = modes;
        this.lemmas = lemmas;
        places = new CoverPlaces(line, exact, interfaces);
        stays = new StayClocks(places, List.of(), _ -> true);
        places.inside.stream().forEach(station -> {
            for (int input = 0; input < plainBoundaries.get(station).inputs().size(); input++) {
                ports.add(new Cover.Port(station, input));
            }
        });
    }

    public boolean hasAll(BitSet stations) {
        return stations.stream().allMatch(places.inside::get);
    }

    public boolean isExact(int station) {
        return places.exact.get(station);
    }

    /** Whether each of the cover's markings tells if a condition holds. */
    public boolean knows(LineCondition condition) {
        return places.bound(condition, true).equals(places.bound(condition, false));
    }

    /** Adds the fact that a condition, which is given for each mode, may hold, or that it surely does. */
    public int fact(IntFunction<LineCondition> condition, boolean may) {
        return fact(mode -> places.bound(condition.apply(mode), may));
    }

    /** Adds a fact that is given in the cover's own places. */
    public int fact(IntFunction<Formula> byMode) {
        facts.add(byMode);
        return facts.size() - 1;
    }

    /** Leaves out the runs that break some limits, which are proved with one excuse and over those switches. */
    public StayClocks limitStays(List<StayLimit> limits, Predicate<LineSwitch> carries) {
        stays = new StayClocks(places, limits, carries);
        return stays;
    }

    /** Returns the cover's markings in which a condition surely holds. */
    public Formula surely(LineCondition condition) {
        return places.bound(condition, false);
    }

    /** Adds the signal of some transitions, unless an interface hides whether they fire. */
    public OptionalInt signal(Fires steps) {
        Interruption.poll();
        for (int mode : modes) {
            Set<Integer> all = new HashSet<>(steps.transitions().get(mode));
            Set<Integer> hidden = new HashSet<>(all);
            hidden.removeIf(
                    index -> !places.interfaces.containsKey(line.mode(mode).stationOf()[index]));
            for (int station : hidden.stream()
                    .map(index -> line.mode(mode).stationOf()[index])
                    .distinct()
                    .toList()) {
                Boundary boundary = places.interfaceOf(station).boundary();
                boundary.signalsIn(mode, line).stream()
                        .skip(boundary.inputs().size())
                        .filter(all::containsAll)
                        .forEach(shown -> shown.forEach(hidden::remove));
            }
            if (!hidden.isEmpty()) {
                return OptionalInt.empty();
            }
        }
        signals.add(steps.transitions()::get);
        return OptionalInt.of(signals.size() - 1);
    }

    /** Makes a boundary's observables and signals the only facts and signals. The cover has just its station, exactly. */
    public void watch(Boundary boundary) {
        int station = boundary.station().index();
        boundary.observables().forEach(observable -> facts.add(_ -> places.bound(station, observable, true)));
        Map<Integer, List<List<Integer>>> byMode = new HashMap<>();
        modes.forEach(mode -> byMode.put(mode, boundary.signalsIn(mode, line)));
        while (signals.size()
                < boundary.inputs().size()
                        + boundary.tracked().size()
                        + boundary.outputs().size()) {
            int signal = signals.size();
            signals.add(mode -> requireNonNull(byMode.get(mode)).get(signal));
        }
    }

    public int mark(Predicate<LineSwitch> some) {
        marks.add(some);
        return marks.size() - 1;
    }

    public void add(SurePath lemma) {
        surePaths.add(lemma);
    }

    public void have(Switches some) {
        wanted = some;
    }

    /** Tells which urgent switches may be taken again and again in one instant. */
    public void urgentLoopsCanHave(Predicate<LineSwitch> some) {
        mayLoop = some;
    }

    /** Makes the cover's modes just the line's, in their order, even if some look alike. */
    public void keepModesApart() {
        apart = true;
    }

    /** Lets counters go far beyond the numbers that the nets name. */
    public void allowLargeCounters() {
        generous = true;
    }

    /** Tells for which modes {@link CoverMode#timeDiverges} is proved. */
    public void timeDivergesIn(IntPredicate some) {
        timeDiverges = some;
    }

    /** If so, the cover would be no net. Some station that relays events must then be exact. */
    public boolean hasEdgesThatForceEachOther() {
        return modes.stream()
                .anyMatch(mode -> ModeTransitions.forceEachOther(modeOf(mode).transitions()));
    }

    public Cover build() {
        List<CoverMode> distinct = new ArrayList<>();
        Map<CoverMode, Integer> alike = new HashMap<>();
        Map<Integer, Integer> modeOf = new HashMap<>();
        for (int mode : modes) {
            CoverMode own = stays.addTo(modeOf(mode), mode);
            int index = apart ? distinct.size() : alike.computeIfAbsent(own, _ -> distinct.size());
            if (index == distinct.size()) {
                distinct.add(own);
            }
            modeOf.put(mode, index);
        }
        BitSet entries = new BitSet();
        modes.stream()
                .filter(mode -> line.isEntry(mode)
                        && (wanted != Switches.ALL || mode == line.model().initial()))
                .forEach(mode -> entries.set(requireNonNull(modeOf.get(mode))));
        CoverNet net = new CoverNet(
                line.model().rules(),
                stays.addTo(places.tokenLimits(generous)),
                distinct,
                entries,
                switchesOf(modeOf),
                surePaths);
        return new Cover(net, modeOf, ports);
    }

    /** Returns the places that tell only an interface's phase. */
    public BitSet phasePlaces() {
        return places.phasePlaces();
    }

    /** Returns the condition that the line's marking in a mode is one that the cover's tokens can stand for. */
    public LineCondition appearanceOf(int[] tokens, int mode) {
        return places.appearanceOf(tokens, mode);
    }

    /** Returns the model's moves for a run of the cover, which has all stations exactly and keeps its modes apart. */
    public List<Move> realMovesOf(CoverRun run) {
        Map<Integer, Integer> modeOf = new HashMap<>();
        modes.forEach(mode -> modeOf.put(mode, modeOf.size()));
        Map<Integer, ModeTransitions> transitions = new HashMap<>();
        List<Move> moves = new ArrayList<>();
        for (CoverRun.TimedMove move : run.moves()) {
            Interruption.poll();
            int mode = modes.get(run.visits().get(moves.size()).mode());
            if (move.change() == null) {
                ModeTransitions own =
                        transitions.computeIfAbsent(mode, _ -> new ModeTransitions(places, line.mode(mode)));
                moves.add(new Move.Fire(move.delay(), own.realOf(move.transitions())));
            } else {
                Optional<CoverSwitch> taken = Optional.of(move.change().neverSure());
                LineSwitch real = line.switchesFrom(mode).stream()
                        .filter(change -> taken.equals(switchOf(change, modeOf).map(CoverSwitch::neverSure)))
                        .findFirst()
                        .orElseThrow();
                moves.add(new Move.Reconfigure(move.delay(), line.switches().indexOf(real)));
            }
        }
        return moves;
    }

    private CoverMode modeOf(int mode) {
        Interruption.poll();
        ModeTransitions transitions = new ModeTransitions(places, line.mode(mode));
        InterfaceEdges edges = new InterfaceEdges(places, mode, transitions);
        int firstPort = 0;
        for (int station : places.inside.stream().toArray()) {
            if (!isExact(station)) {
                edges.add(station, firstPort);
            }
            firstPort += plainBoundaries.get(station).inputs().size();
        }
        List<CoverMode.Port> ownPorts =
                ports.stream().map(port -> portOf(port, mode, transitions)).toList();
        List<List<Integer>> ownSignals = signals.stream()
                .map(signal -> transitions.standingFor(signal.apply(mode)))
                .toList();
        List<CoverTransition> all = transitions.build();
        List<Formula> mayBeFrozen = new ArrayList<>();
        for (LineSwitch change : line.switchesFrom(mode)) {
            if (change.declared().urgent()) {
                edges.urgent.add(places.bound(change.guard(), false));
                mayBeFrozen.add(places.bound(change.guard(), true));
            }
        }
        for (LineCondition invariant : lemmas.invariants().getOrDefault(mode, List.of())) {
            edges.impossible.add(Logic.not(places.bound(invariant, true)));
        }
        return new CoverMode(
                places.declaredTokens(mode),
                all,
                edges.caps,
                ownPorts,
                edges.options,
                Logic.join(false, edges.urgent),
                Logic.join(false, mayBeFrozen),
                Logic.join(false, edges.impossible),
                timeDiverges.test(mode),
                facts.stream().map(fact -> fact.apply(mode)).toList(),
                ownSignals);
    }

    private CoverMode.Port portOf(Cover.Port port, int mode, ModeTransitions transitions) {
        Boundary boundary = plainBoundaries.get(port.station());
        List<BitSet> allowed = lemmas.arrivals().get(new Lemmas.Input(mode, port.station(), port.input()));
        return new CoverMode.Port(
                transitions.standingFor(
                        boundary.inputs().get(port.input()).transitions().get(mode)),
                !isExact(port.station()),
                allowed == null || !boundary.observedConditions().stream().allMatch(this::knows)
                        ? null
                        : new CoverMode.Arrivals(places.bounds(port.station(), boundary.observables(), true), allowed));
    }

    private List<CoverSwitch> switchesOf(Map<Integer, Integer> modeOf) {
        Map<CoverSwitch, Set<Integer>> sources = new LinkedHashMap<>();
        for (int mode : modes) {
            for (LineSwitch change : line.switchesFrom(mode)) {
                switchOf(change, modeOf)
                        .ifPresent(own -> sources.computeIfAbsent(own, _ -> new HashSet<>())
                                .add(mode));
            }
        }
        Multiset<Integer> alike = HashMultiset.create(modeOf.values());
        return sources.entrySet().stream()
                .map(entry -> wanted == Switches.WITH_EXITS
                                && entry.getValue().size()
                                        == alike.count(entry.getKey().source())
                        ? entry.getKey()
                        : entry.getKey().neverSure())
                .distinct()
                .toList();
    }

    private Optional<CoverSwitch> switchOf(LineSwitch change, Map<Integer, Integer> modeOf) {
        Interruption.poll();
        int source = requireNonNull(modeOf.get(change.source()));
        int target = change.keepsAnything() || wanted == Switches.ALL
                ? requireNonNull(modeOf.get(change.target()))
                : CoverSwitch.EXIT;
        boolean loops = change.declared().urgent() && mayLoop.test(change);
        boolean idle = target == CoverSwitch.EXIT
                || (target == source && !loops && places.isUnchangedBy(change) && stays.areUnchangedBy(change));
        if (idle && wanted != Switches.WITH_EXITS) {
            return Optional.empty();
        }
        BitSet ownMarks = new BitSet();
        for (int mark = 0; mark < marks.size(); mark++) {
            ownMarks.set(mark, marks.get(mark).test(change));
        }
        return Optional.of(new CoverSwitch(
                source,
                target,
                places.bound(change.guard(), true),
                places.bound(change.guard(), false),
                stays.addTo(places.keptBy(change, false), change),
                stays.addTo(places.keptBy(change, true), change),
                change.declared().urgent(),
                loops,
                ownMarks));
    }
}
