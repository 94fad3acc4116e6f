package org.reachline.proof;

import static java.util.stream.Collectors.toCollection;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.reachline.model.Formula;
import org.reachline.model.Move;
import org.reachline.model.State;
import org.reachline.model.StateFormula.Fires;
import org.reachline.model.Transition;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.ordering.StrongParts;
import org.reachline.proof.line.LineCondition;
import org.reachline.proof.line.StationLine;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.testing.WholeGraph;

/** Answers what the lemmas on progress say, from the interpreter's graph of a small model. It uses no cover. */
final class ListedPaths {
    private final StationLine line;
    private final Set<State> states;
    private final ListMultimap<State, Arc> leaving = ArrayListMultimap.create();
    private final ListMultimap<State, Arc> entering = ArrayListMultimap.create();

    private record Arc(State source, Move move, State target) {
        boolean fires(Fires steps) {
            return move instanceof Move.Fire fire
                    && !Collections.disjoint(
                            fire.transitions(), steps.transitions().get(source.configuration()));
        }
    }

    ListedPaths(ParsedModel parsed, StationLine line) {
        this.line = line;
        states = new WholeGraph(parsed).states();
        Interpreter interpreter = new Interpreter(parsed.model());
        for (State state : states) {
            Stream.concat(interpreter.edges(state).stream(), interpreter.lateSwitches(state).stream())
                    .map(edge -> new Arc(state, edge.move(), edge.target()))
                    .forEach(arc -> {
                        leaving.put(arc.source, arc);
                        entering.put(arc.target, arc);
                    });
        }
    }

    Set<State> states() {
        return states;
    }

    /** Returns a new set. A station that a state's mode lacks has no tokens. */
    Set<State> where(LineCondition condition) {
        Formula formula = condition.whole();
        return states.stream().filter(state -> formula.holds(tokensOf(state))).collect(toCollection(HashSet::new));
    }

    int[] tokensOf(State state) {
        int[] tokens = new int[line.placeCount()];
        int[] linePlaces = line.mode(state.configuration()).linePlaces();
        int[] marking = state.marking();
        for (int place = 0; place < linePlaces.length; place++) {
            tokens[linePlaces[place]] = marking[place];
        }
        return tokens;
    }

    /** Returns the states with a path to some states or steps, each of whose steps starts with one transition that falls due or is an operator's. */
    Set<State> reaching(Set<State> goals, Fires steps, Fires operators) {
        Predicate<Arc> allowed = arc ->
                startersOf(arc).size() == 1 && (startersOf(arc).getFirst().fallsDue() || arc.fires(operators));
        Set<State> found = new HashSet<>(goals);
        leaving.values().stream()
                .filter(arc -> arc.fires(steps) && allowed.test(arc))
                .forEach(arc -> found.add(arc.source));
        return withSources(found, allowed);
    }

    private List<Transition> startersOf(Arc arc) {
        return arc.move instanceof Move.Fire fire
                ? fire.transitions().stream()
                        .map(line.mode(arc.source.configuration()).net().transitions()::get)
                        .filter(Transition::spontaneous)
                        .toList()
                : List.of();
    }

    private Set<State> withSources(Set<State> found, Predicate<Arc> allowed) {
        Deque<State> pending = new ArrayDeque<>(found);
        while (!pending.isEmpty()) {
            for (Arc arc : entering.get(pending.pop())) {
                if (!found.contains(arc.source) && allowed.test(arc)) {
                    found.add(arc.source);
                    pending.push(arc.source);
                }
            }
        }
        return found;
    }

    /** Returns the states from which one of some paths never has a goal. It ends at rest, or goes round a loop in which time passes. */
    Set<State> avoiding(ProgressGoal goal, ProgressProofs.AllPaths paths) {
        Set<State> atGoal = where(goal.state());
        Predicate<Arc> allowed = arc -> !atGoal.contains(arc.source)
                && !atGoal.contains(arc.target)
                && !arc.fires(goal.steps())
                && (!(arc.move instanceof Move.Reconfigure change)
                        || paths.switches().contains(line.switches().get(change.switchIndex())));
        List<Fires> fair = paths.fairness().fair();
        Set<State> endless = states.stream()
                .filter(state -> !atGoal.contains(state) && isAtRest(state) && !canFire(state, fair))
                .collect(toCollection(HashSet::new));
        addFairLoops(
                leaving.values().stream()
                        .filter(arc -> allowed.test(arc)
                                && paths.fairness().rare().stream().noneMatch(arc::fires))
                        .toList(),
                fair,
                endless);
        return withSources(endless, allowed);
    }

    private boolean isAtRest(State state) {
        return leaving.get(state).stream()
                .noneMatch(arc -> arc.move instanceof Move.Reconfigure change
                        ? line.switches().get(change.switchIndex()).declared().urgent()
                        : startersOf(arc).stream().anyMatch(Transition::fallsDue));
    }

    private boolean canFire(State state, List<Fires> lines) {
        return leaving.get(state).stream().anyMatch(arc -> lines.stream().anyMatch(arc::fires));
    }

    private void addFairLoops(List<Arc> arcs, List<Fires> fair, Set<State> endless) {
        ListMultimap<State, Arc> after = Multimaps.index(arcs, Arc::source);
        ListMultimap<State, Arc> before = Multimaps.index(arcs, Arc::target);
        for (Set<State> part : StrongParts.<State>of(
                after.keySet(),
                state -> Lists.transform(after.get(state), Arc::target),
                state -> Lists.transform(before.get(state), Arc::source))) {
            List<Arc> inner = part.stream()
                    .flatMap(state -> after.get(state).stream())
                    .filter(arc -> part.contains(arc.target))
                    .collect(toCollection(ArrayList::new));
            List<Fires> missed = fair.stream()
                    .filter(steps -> inner.stream().noneMatch(arc -> arc.fires(steps)))
                    .toList();
            if (inner.removeIf(arc -> canFire(arc.source, missed))) {
                addFairLoops(inner, fair, endless);
            } else if (inner.stream().anyMatch(arc -> arc.move.delay() > 0)) {
                endless.addAll(part);
            }
        }
    }
}
