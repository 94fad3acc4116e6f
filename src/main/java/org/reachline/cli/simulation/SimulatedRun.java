package org.reachline.cli.simulation;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Counterexample;
import org.reachline.check.report.SavedRun;
import org.reachline.check.report.Step;
import org.reachline.check.report.Wording;
import org.reachline.model.Configuration;
import org.reachline.model.Model;
import org.reachline.model.Move;
import org.reachline.model.Property;
import org.reachline.model.State;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.language.text.Allowance;
import org.reachline.model.language.text.FindingRules;
import org.reachline.model.language.text.RequiredEvent;
import org.reachline.property.OpenWait;
import org.reachline.semantics.interpreter.Choice;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.walk.WalkListener;
import org.reachline.walk.WalkNets;
import org.reachline.walk.WalkPath;
import org.reachline.walk.WalkState;
import org.reachline.walk.Walker;

/** One run of a model, which grows and shrinks at its end. The plain interpreter takes each move. Not thread-safe. */
final class SimulatedRun {
    /** As many as the traces of a result may have. */
    static final int MOST_STEPS = 250_000;

    private static final String TOO_MANY_STEPS = "a run has at most " + Wording.number(MOST_STEPS) + " steps";

    private final Model model;
    private final Interpreter interpreter;
    private final ListMultimap<Integer, RequiredEvent> requiredEvents;
    private final FindingRules rules;
    private final List<Move> moves = new ArrayList<>();
    private final List<Counterexample.Entry> entries = new ArrayList<>();
    /** The properties with a {@code within} that a run can be seen to miss. */
    private final List<Map.Entry<Property, OpenWait>> waits;

    private Step last;

    SimulatedRun(ParsedModel parsed) {
        model = parsed.model();
        rules = parsed.findingRules();
        interpreter = new Interpreter(model);
        requiredEvents = Multimaps.index(parsed.requiredEvents(), RequiredEvent::configuration);
        waits = parsed.properties().stream()
                .flatMap(property ->
                        OpenWait.of(model, property.claim()).map(wait -> Map.entry(property, wait)).stream())
                .toList();
        last = start();
    }

    Model model() {
        return model;
    }

    /** Returns the present state, and how it was reached. */
    Step last() {
        return last;
    }

    Configuration configuration() {
        return model.configurations().get(last.after().configuration());
    }

    List<Choice> choices(int limit) {
        return interpreter.choices(last.after(), limit);
    }

    boolean canTake(Move move) {
        return interpreter.followAtAnyMoment(last.after(), move).isPresent();
    }

    /** Takes a move that {@link #canTake can be taken}. */
    void take(Move move) {
        checkArgument(moves.size() < MOST_STEPS, TOO_MANY_STEPS);
        State before = last.after();
        State after = interpreter.followAtAnyMoment(before, move).orElseThrow();
        Counterexample.Entry entry = Counterexample.Entry.of(model, before.configuration(), move);
        waits.forEach(wait -> wait.getValue().follow(before.configuration(), move, after));
        moves.add(move);
        entries.add(entry);
        last = new Step(moves.size(), last.time() + move.delay(), entry, before, after);
    }

    /** Goes back by so many steps. The states on the way are not kept, so it follows the earlier moves again. */
    void undo(int steps) {
        checkArgument(steps <= moves.size(), "the run has only %s", Wording.count(moves.size(), "step"));
        replaceBy(List.copyOf(moves.subList(0, moves.size() - steps)));
    }

    /** Takes moves that lead on from the initial state. */
    void replaceBy(List<Move> others) {
        checkArgument(others.size() <= MOST_STEPS, TOO_MANY_STEPS);
        moves.clear();
        entries.clear();
        last = start();
        others.forEach(this::take);
    }

    /** Takes up to so many random moves, shows each to a viewer, and stops after the first that has a finding. Returns how many it took. */
    int walk(int steps, long seed, Consumer<Step> viewer) {
        checkArgument(steps <= MOST_STEPS - moves.size(), TOO_MANY_STEPS);
        int before = moves.size();
        List<Move> drawn = new ArrayList<>();
        var _ = new Walker(new WalkNets(model), new WalkListener() {
                    @Override
                    public void ended(WalkState end) {
                        drawn.addAll(end.moves());
                    }
                })
                .walk(WalkPath.of(moves), steps, seed);
        for (Move move : drawn.subList(before, drawn.size())) {
            take(move);
            viewer.accept(last);
            if (!findings().isEmpty()) {
                break;
            }
        }
        return moves.size() - before;
    }

    boolean isDeadlock() {
        return interpreter.isDeadlock(last.after());
    }

    /** Returns what the last state and step show to be wrong. Each trace is a view, which changes with the run. */
    List<Counterexample> findings() {
        Configuration net = configuration();
        List<Counterexample> found = new ArrayList<>();
        for (int index : interpreter.violated(last.after())) {
            found.add(finding(
                    Counterexample.Kind.INVARIANT, net.invariants().get(index).name(), null));
        }
        waits.stream()
                .filter(wait -> wait.getValue().isLate())
                .map(Map.Entry::getKey)
                .forEach(property -> found.add(new Counterexample(
                        Counterexample.Kind.PROPERTY,
                        null,
                        property.name(),
                        property.configuration(),
                        net.name(),
                        entries,
                        null,
                        null,
                        model.unit())));
        if (!lostEvents().isEmpty()) {
            found.add(finding(Counterexample.Kind.PROPERTY, null, Allowance.NO_EVENT_LOST.word()));
        }
        if (!rules.allows(Allowance.DEADLOCK, net.name()) && isDeadlock()) {
            found.add(finding(Counterexample.Kind.DEADLOCK, null, null));
        }
        return found;
    }

    /** Returns the required events that the last step has lost, unless the model allows that. */
    List<RequiredEvent> lostEvents() {
        int where = last.after().configuration();
        return moves.isEmpty()
                        || rules.allows(Allowance.NO_EVENT_LOST, configuration().name())
                ? List.of()
                : requiredEvents.get(where).stream()
                        .filter(event -> event.isLostBy(where, moves.getLast()))
                        .toList();
    }

    private Counterexample finding(Counterexample.Kind kind, @Nullable String invariant, @Nullable String property) {
        return new Counterexample(kind, invariant, property, configuration().name(), entries, null)
                .withUnit(model.unit());
    }

    /** Returns the first finding, if the run is a path of the graph. One with a switch that is later than any edge is none. */
    Optional<Counterexample> asCounterexample() {
        return findings().stream()
                .findFirst()
                .filter(found -> found.concernsOwnProperty()
                        || interpreter.replay(interpreter.initial(), moves).complete());
    }

    SavedRun asRun() {
        return new SavedRun(configuration().name(), List.copyOf(entries), model.unit());
    }

    private Step start() {
        waits.forEach(wait -> wait.getValue().start(interpreter.initial()));
        return new Step(0, 0, null, null, interpreter.initial());
    }
}
