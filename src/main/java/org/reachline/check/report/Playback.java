package org.reachline.check.report;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Counterexample;
import org.reachline.decide.KeepLoss;
import org.reachline.model.Configuration;
import org.reachline.model.Model;
import org.reachline.model.Move;
import org.reachline.model.ReactionNames;
import org.reachline.model.State;
import org.reachline.model.Switch;
import org.reachline.model.Transition;
import org.reachline.model.language.ParsedModel;
import org.reachline.semantics.interpreter.Interpreter;

/** Fires counterexamples by their names with the plain interpreter. One thread uses it at a time. */
public final class Playback {
    private final Model model;
    private final ParsedModel parsed;
    private final Interpreter interpreter;
    private final Map<String, Integer> switchIndexes;
    private final Map<Integer, Map<String, Integer>> transitionIndexes = new HashMap<>();

    /**
     * Where a playback ended.
     *
     * @param fault is why the counterexample is none, or null if it holds. Whether it shows a standstill, a time lock or the
     *     failure of one of the model's own properties takes a search, and is left to {@link PropertyReplay}.
     */
    public record End(
            State state, List<Move> moves, @Nullable String fault) {}

    public Playback(Model model) {
        this(new ParsedModel(model, List.of()));
    }

    public Playback(ParsedModel parsed) {
        model = parsed.model();
        this.parsed = parsed;
        interpreter = new Interpreter(model);
        switchIndexes = indexes(model.switches().stream().map(Switch::name).toList());
    }

    Model model() {
        return model;
    }

    /** It has no properties or required events if only the model was given. */
    ParsedModel parsed() {
        return parsed;
    }

    /** Shows the initial state and each step to the viewer, until the trace ends or an entry is no edge. */
    public End play(Counterexample counterexample, Consumer<Step> viewer) {
        if (counterexample.traceLeftOut() != null) {
            return new End(follow(List.of(), viewer).state(), List.of(), counterexample.traceLeftOut());
        }
        End end = follow(counterexample.trace(), counterexample.concernsOwnProperty(), viewer);
        return end.fault() != null ? end : new End(end.state(), end.moves(), disproof(counterexample, end.state()));
    }

    /** Does the same for a run that claims nothing. It may take a switch at any moment of a wait. */
    public End follow(List<Counterexample.Entry> trace, Consumer<Step> viewer) {
        return follow(trace, true, viewer);
    }

    private End follow(List<Counterexample.Entry> trace, boolean atAnyMoment, Consumer<Step> viewer) {
        Step step = new Step(0, 0, null, null, interpreter.initial());
        viewer.accept(step);
        List<Move> moves = new ArrayList<>();
        for (Counterexample.Entry entry : trace) {
            State state = step.after();
            Optional<Move> named = move(entry, state);
            named.ifPresent(moves::add);
            Optional<State> next = named.flatMap(
                    move -> atAnyMoment ? interpreter.followAtAnyMoment(state, move) : interpreter.follow(state, move));
            step = new Step(step.number() + 1, step.time() + entry.delay(), entry, state, next.orElse(state));
            if (next.isEmpty()) {
                return new End(
                        state,
                        moves,
                        "entry %s is not an edge: wait %s, %s"
                                .formatted(step.number(), model.time(entry.delay()), step.action()));
            }
            viewer.accept(step);
        }
        return new End(step.after(), moves, null);
    }

    private Optional<Move> move(Counterexample.Entry entry, State state) {
        if (entry.fire() == null) {
            return Optional.ofNullable(switchIndexes.get(entry.switchName()))
                    .map(index -> new Move.Reconfigure(entry.delay(), index));
        }
        Map<String, Integer> indexes = transitionIndexes.computeIfAbsent(
                state.configuration(),
                _ -> indexes(configuration(state).transitions().stream()
                        .map(Transition::name)
                        .toList()));
        if (entry.switchName() != null) {
            return Optional.empty();
        }
        if (!indexes.keySet().containsAll(entry.fire())) {
            return reaction(entry, state);
        }
        return Optional.of(new Move.Fire(
                entry.delay(), entry.fire().stream().map(indexes::get).sorted().toList()));
    }

    /** A controller's reaction is listed by its story alone, so the step is sought that has just these names. */
    private Optional<Move> reaction(Counterexample.Entry entry, State state) {
        List<String> names = entry.names().stream().sorted().toList();
        if (names.stream().allMatch(name -> ReactionNames.toldInList(name).isEmpty())) {
            return Optional.empty();
        }
        List<Transition> transitions = configuration(state).transitions();
        return interpreter.stepAfter(
                state,
                entry.delay(),
                starter -> names.contains(
                        ReactionNames.spelled(transitions.get(starter).name())),
                step -> Counterexample.Entry.of(model, state.configuration(), step)
                        .names()
                        .equals(names));
    }

    private @Nullable String disproof(Counterexample claim, State end) {
        Configuration configuration = configuration(end);
        if (!configuration.name().equals(claim.configuration())) {
            return "the trace ends in " + configuration.name() + ", not in " + claim.configuration();
        }
        if (PropertyReplay.appliesTo(claim)) {
            return null;
        }
        return switch (claim.kind()) {
            case DEADLOCK -> interpreter.isDeadlock(end) ? null : "the last state is no deadlock";
            case PROPERTY ->
                KeepLoss.PROPERTY.equals(claim.property())
                                && KeepLoss.in(model).stream().anyMatch(loss -> loss.occursIn(end))
                        ? null
                        : "the last state does not break a property named " + claim.property();
            case INVARIANT ->
                interpreter.violated(end).stream()
                                .anyMatch(index -> configuration
                                        .invariants()
                                        .get(index)
                                        .name()
                                        .equals(claim.invariant()))
                        ? null
                        : "the last state does not violate an invariant named " + claim.invariant();
        };
    }

    private Configuration configuration(State state) {
        return model.configurations().get(state.configuration());
    }

    private static Map<String, Integer> indexes(List<String> names) {
        Map<String, Integer> indexes = new HashMap<>();
        for (int index = 0; index < names.size(); index++) {
            indexes.put(names.get(index), index);
        }
        return indexes;
    }
}
