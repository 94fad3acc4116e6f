package org.reachline.check.job;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import org.reachline.model.Move;
import org.reachline.model.ReactionNames;
import org.reachline.model.State;
import org.reachline.model.StateFormula;
import org.reachline.model.Transition;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.semantics.interpreter.Edge;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.semantics.interpreter.SearchBudget;

/**
 * Explains a loop that avoids what a property awaits only by its choices: it names the {@code fair} or {@code rare} line that would
 * exclude it. It says nothing unless a brief search finds that what is awaited can still come, so a jam gets no such advice. Use once.
 */
final class IgnoredSteps {
    /** It takes some tenths of a second. */
    private static final long MOST_WORK = 20_000_000;

    private final Interpreter interpreter;
    private final StateFormula awaited;
    private final boolean takesSwitches;

    /** The transitions that the loop fires, by their names. */
    private final Map<String, Transition> fired = new LinkedHashMap<>();

    /** A path that has left the loop by a step with a transition that the loop never fires, or by any edge if that is empty. */
    private record WayOut(String ignored, State source, Edge last) {}

    IgnoredSteps(Interpreter interpreter, StateFormula awaited, boolean takesSwitches) {
        this.interpreter = interpreter.within(new SearchBudget(MOST_WORK));
        this.awaited = awaited;
        this.takesSwitches = takesSwitches;
    }

    /** Takes the moves of a loop, and the state in which it begins and ends. */
    Optional<String> advice(State start, List<Move> loop) {
        return NoVerdictException.unlessOverBudget(() -> search(start, loop)).flatMap(found -> found);
    }

    private Optional<String> search(State start, List<Move> loop) {
        List<WayOut> edges = new ArrayList<>();
        Set<State> seen = new HashSet<>();
        State state = start;
        for (Move move : loop) {
            State source = state;
            transitions(source, move).forEach(transition -> fired.put(transition.name(), transition));
            if (seen.add(source)) {
                interpreter.forEachEdgeAtBounds(source, edge -> edges.add(new WayOut("", source, edge)));
            }
            state = interpreter.followAtAnyMoment(source, move).orElseThrow();
        }
        Optional<String> rare = fired.values().stream()
                .filter(transition -> transition.anytime() && ReactionNames.canBeWritten(transition.name()))
                .findFirst()
                .map(transition -> "the loop fires %1$s again and again, and 'rare %1$s' would exclude it"
                        .formatted(transition.name()));
        List<WayOut> ignoring = edges.stream()
                .flatMap(way -> transitions(way.source(), way.last().move()).stream()
                        .filter(transition ->
                                !fired.containsKey(transition.name()) && !(rare.isPresent() && transition.anytime()))
                        .filter(transition -> ReactionNames.canBeWritten(transition.name()))
                        .min(Comparator.comparing(transition -> !transition.spontaneous()))
                        .map(transition -> new WayOut(transition.name(), way.source(), way.last()))
                        .stream())
                .toList();
        Optional<String> fair = nearest(ignoring, seen)
                .map(way -> "%1$s can fire in the loop but never does, and 'fair %1$s' would exclude it"
                        .formatted(way.ignored()));
        if (fair.isPresent()) {
            return Optional.of(rare.map(advice -> advice + "; also, ").orElse("") + fair.orElseThrow());
        }
        return rare.filter(_ -> nearest(edges, seen).isPresent());
    }

    /** Searches breadth first, so the step that is named is the one nearest to what is awaited. */
    private Optional<WayOut> nearest(List<WayOut> starts, Set<State> inLoop) {
        Set<State> seen = new HashSet<>(inLoop);
        for (Queue<WayOut> pending = new ArrayDeque<>(starts); !pending.isEmpty(); ) {
            WayOut way = pending.remove();
            State target = way.last().target();
            if (!takesSwitches && way.last().move() instanceof Move.Reconfigure) {
                continue;
            }
            if (brings(way.source(), way.last())) {
                return Optional.of(way);
            }
            if (seen.add(target)) {
                interpreter.forEachEdgeAtBounds(target, edge -> pending.add(new WayOut(way.ignored(), target, edge)));
            }
        }
        return Optional.empty();
    }

    private boolean brings(State source, Edge edge) {
        return switch (awaited) {
            case StateFormula.Fires steps -> steps.isFiredBy(source.configuration(), edge.move());
            case StateFormula.Marking marking ->
                marking.formulas()
                        .get(edge.target().configuration())
                        .holds(edge.target().marking());
            default -> false;
        };
    }

    private List<Transition> transitions(State source, Move move) {
        List<Transition> all =
                interpreter.model().configurations().get(source.configuration()).transitions();
        return move instanceof Move.Fire step
                ? step.transitions().stream().map(all::get).toList()
                : List.of();
    }
}
