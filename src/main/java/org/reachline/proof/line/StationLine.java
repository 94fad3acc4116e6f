package org.reachline.proof.line;

import static com.google.common.base.Preconditions.checkState;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.reachline.model.Configuration;
import org.reachline.model.Formula;
import org.reachline.model.Model;
import org.reachline.model.StateFormula.Fires;
import org.reachline.model.Switch;
import org.reachline.model.TokenCondition;
import org.reachline.model.Transition;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.proof.cover.Logic;

/** A whole model as stations, whose places have the same numbers in all modes. Immutable. */
public final class StationLine {
    static final int MANY_TOKENS = 3;

    private final Model model;
    private final List<Station> stations;
    private final int[] stationOfPlace;
    private final List<ModeOfLine> modes = new ArrayList<>();
    private final List<LineSwitch> switches;
    /** The places that some transition of some mode takes from or puts into. Any other has its mode's declared tokens. */
    private final BitSet changing = new BitSet();

    private final TokenBounds bounds;
    private final List<List<LineSwitch>> switchesBySource;
    private final BitSet entries = new BitSet();

    public StationLine(Model model) {
        this(model, true);
    }

    /** Returns the same line with each instance of a flat model by itself, if some of those are grouped in this one. */
    public Optional<StationLine> ungrouped() {
        return stations.stream().anyMatch(station -> station.instances().size() > 1)
                ? Optional.of(new StationLine(model, false))
                : Optional.empty();
    }

    private StationLine(Model model, boolean grouping) {
        this.model = model;
        StationFinder finder = new StationFinder(model, grouping);
        List<List<StationFinder.Members>> members = finder.members;
        stations = List.copyOf(finder.stations);
        stationOfPlace = new int[stations.isEmpty() ? 0 : stations.getLast().endPlace()];
        stations.forEach(own -> Arrays.fill(stationOfPlace, own.firstPlace(), own.endPlace(), own.index()));
        for (int mode = 0; mode < members.size(); mode++) {
            modes.add(newMode(model.configurations().get(mode), members.get(mode)));
        }
        for (int mode = 0; mode < modes.size(); mode++) {
            Interruption.poll();
            for (Transition transition : modes.get(mode).net().transitions()) {
                modes.get(mode)
                        .guards()
                        .add(condition(
                                mode,
                                TokenCondition.join(true, transition.guard()).formula()));
            }
        }
        switches = model.switches().stream().map(this::newSwitch).toList();
        switchesBySource = model.switchesBySource().stream()
                .map(indexes -> indexes.stream().map(switches::get).toList())
                .toList();
        entries.set(model.initial());
        switches.stream().filter(change -> !change.keepsAnything()).forEach(change -> entries.set(change.target()));
        bounds = new TokenBounds(modes, stationOfPlace.length);
    }

    private ModeOfLine newMode(Configuration net, List<StationFinder.Members> members) {
        BitSet present = new BitSet();
        int[] linePlaces = new int[net.places().size()];
        int[] tokens = new int[stationOfPlace.length];
        int[] stationOf = new int[net.transitions().size()];
        List<List<Integer>> transitionsOf = new ArrayList<>(Collections.nCopies(stations.size(), List.of()));
        for (StationFinder.Members own : members) {
            Station station = own.station();
            present.set(station.index());
            int next = station.firstPlace();
            for (int place : own.places()) {
                tokens[next] = net.places().get(place).tokens();
                linePlaces[place] = next++;
            }
            own.transitions().forEach(transition -> stationOf[transition] = station.index());
            transitionsOf.set(station.index(), own.transitions());
        }
        for (Transition transition : net.transitions()) {
            transition.takes().forEach(take -> changing.set(linePlaces[take.place()]));
            transition.puts().forEach(put -> changing.set(linePlaces[put.place()]));
        }
        return new ModeOfLine(net, present, linePlaces, tokens, stationOf, transitionsOf, new ArrayList<>());
    }

    private LineSwitch newSwitch(Switch change) {
        BitSet kept = new BitSet();
        BitSet keptClocks = new BitSet();
        for (Switch.KeptPlace place : change.kept()) {
            int own = modes.get(change.source()).linePlaces()[place.source()];
            checkState(own == modes.get(change.target()).linePlaces()[place.target()], "a kept instance has changed");
            kept.set(own);
            keptClocks.set(own, place.keepsClock());
        }
        return new LineSwitch(change, condition(change.source(), change.guard()), kept, keptClocks);
    }

    /** Returns a formula of one configuration in the line's terms. */
    public LineCondition condition(int mode, Formula formula) {
        ModeOfLine own = modes.get(mode);
        Formula renumbered = Logic.renumber(formula, place -> own.linePlaces()[place]);
        return LineCondition.of(Logic.replace(renumbered, test -> simplified(test, own)), this::stationOf);
    }

    /** Takes a formula that is over the line's places already. */
    public LineCondition conditionOver(Formula formula) {
        return LineCondition.of(formula, this::stationOf);
    }

    public int stationOf(int place) {
        return stationOfPlace[place];
    }

    private Formula simplified(Formula.Comparison test, ModeOfLine mode) {
        if (test.left().places().stream().noneMatch(changing::get)
                && test.right().places().stream().noneMatch(changing::get)) {
            return Logic.constant(test.holds(mode.tokens()));
        }
        return test.relation() == Formula.Relation.LESS
                ? Logic.not(new Formula.Comparison(test.left(), Formula.Relation.AT_LEAST, test.right()))
                : test;
    }

    /** Returns the condition that a transition has its tokens. */
    public LineCondition hasTokens(int mode, int transition) {
        return condition(
                mode,
                new Formula.And(modes.get(mode).net().transitions().get(transition).takes().stream()
                        .map(take -> new Transition.Test(take.place(), take.weight(), true).formula())
                        .toList()));
    }

    public Fires anytimeTransitions() {
        return new Fires(model.configurations().stream()
                .map(net -> IntStream.range(0, net.transitions().size())
                        .filter(index -> net.transitions().get(index).anytime())
                        .boxed()
                        .toList())
                .toList());
    }

    /** Returns each {@code anytime} transition of a station by itself. */
    public List<Fires> anytimeTransitionsOf(int station) {
        int count = modes.stream()
                .mapToInt(mode -> mode.transitionsOf().get(station).size())
                .max()
                .orElse(0);
        return IntStream.range(0, count)
                .mapToObj(position -> transitionAt(station, position))
                .map(steps -> steps.onlyIn(mode -> steps.transitions().get(mode).stream()
                        .allMatch(index ->
                                modes.get(mode).net().transitions().get(index).anytime())))
                .filter(steps -> !steps.isEmpty())
                .toList();
    }

    /** Returns the transition that has some position in a station's {@link ModeOfLine#transitionsOf}. */
    public Fires transitionAt(int station, int position) {
        return new Fires(modes.stream()
                .map(mode -> mode.transitionsOf().get(station).stream()
                        .skip(position)
                        .limit(1)
                        .toList())
                .toList());
    }

    /** Whether a basic station holds so many tokens that an interface may be much smaller than it is. */
    public boolean isCounting(Station station) {
        return !station.composite()
                && station.places().stream()
                        .anyMatch(place -> changing.get(place) && bounds.limitOf(place, false) >= MANY_TOKENS);
    }

    public Fires noTransitions() {
        return new Fires(Collections.nCopies(modes.size(), List.of()));
    }

    public Model model() {
        return model;
    }

    public List<Station> stations() {
        return stations;
    }

    public int placeCount() {
        return stationOfPlace.length;
    }

    /** Returns a station's places by their indexes in one configuration. */
    public BitSet placesOf(int station, int mode) {
        int[] linePlaces = modes.get(mode).linePlaces();
        BitSet own = new BitSet();
        for (int place = 0; place < linePlaces.length; place++) {
            own.set(place, stationOfPlace[linePlaces[place]] == station);
        }
        return own;
    }

    public List<ModeOfLine> modes() {
        return Collections.unmodifiableList(modes);
    }

    public ModeOfLine mode(int index) {
        return modes.get(index);
    }

    /** Returns the index of the first mode that has a station. */
    int firstModeWith(int station) {
        return IntStream.range(0, modes.size())
                .filter(mode -> mode(mode).stations().get(station))
                .findFirst()
                .orElseThrow();
    }

    public List<LineSwitch> switches() {
        return switches;
    }

    public List<LineSwitch> switchesFrom(int mode) {
        return switchesBySource.get(mode);
    }

    /** Whether the line may be started in a mode's declared state: at first, or by a switch that keeps nothing. */
    public boolean isEntry(int mode) {
        return entries.get(mode);
    }

    public TokenBounds bounds() {
        return bounds;
    }
}
