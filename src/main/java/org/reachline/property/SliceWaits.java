package org.reachline.property;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.reachline.model.Model;
import org.reachline.model.Move;
import org.reachline.model.State;
import org.reachline.model.StateFormula;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.semantics.interpreter.SearchBudget;

/**
 * The longest waits for a response in a {@link ModelSlice}, whose states it lists at every moment. No wait of the whole model is
 * longer. Its work throws once a budget is spent.
 */
final class SliceWaits {
    private final ModelSlice slice;
    private final SearchBudget budget;
    private final Interpreter interpreter;
    private final List<List<Integer>> switchesFrom;
    private final StateFormula.Marking response;
    private final Map<State, Moment> moments = new HashMap<>();
    private final List<Moment> listed = new ArrayList<>();

    /** The moments at which a wait begins. */
    private final List<Moment> starts;

    private static final class Moment {
        final State state;
        final boolean waits;

        // These are listed only if it waits. The last comes one unit later, and is absent if no time can pass.
        final List<Moment> atOnce = new ArrayList<>(0);
        final List<Moment> later = new ArrayList<>(0);

        long longest;

        Moment(State state, boolean waits) {
            this.state = state;
            this.waits = waits;
        }
    }

    SliceWaits(
            Model whole,
            List<Integer> entries,
            StateFormula.Marking trigger,
            StateFormula.Marking response,
            SearchBudget budget) {
        this.budget = budget;
        slice = new ModelSlice(whole, List.of(trigger, response), budget);
        this.response = slice.project(response);
        interpreter = new Interpreter(slice.model).within(budget);
        switchesFrom = slice.model.switchesBySource();
        entries.forEach(entry -> momentOf(State.declared(slice.model, entry)));
        for (int next = 0; next < listed.size(); next++) {
            expand(listed.get(next));
        }
        StateFormula.Marking begins = slice.project(trigger);
        starts = listed.stream()
                .filter(moment -> moment.waits && holds(begins, moment.state))
                .toList();
    }

    /** Works out the longest waits, and returns whether each ends within a limit. Cycles that take no time are left aside. */
    boolean endWithin(long limit) {
        List<Moment> cone = new ArrayList<>(starts);
        Set<Moment> known = new HashSet<>(starts);
        for (int next = 0; next < cone.size(); next++) {
            Moment moment = cone.get(next);
            if (moment.waits && interpreter.longestWait(moment.state) == Long.MAX_VALUE) {
                return false;
            }
            moment.atOnce.stream().filter(known::add).forEach(cone::add);
            moment.later.stream().filter(known::add).forEach(cone::add);
        }
        for (boolean grew = true; grew; ) {
            grew = false;
            for (Moment moment : cone.reversed()) {
                budget.spend(4L + moment.atOnce.size());
                long longest = moment.later.isEmpty() ? 0 : 1 + moment.later.getFirst().longest;
                for (Moment next : moment.atOnce) {
                    longest = Math.max(longest, next.longest);
                }
                if (longest > limit) {
                    return false;
                }
                grew |= longest > moment.longest;
                moment.longest = longest;
            }
        }
        return true;
    }

    /** Returns the longest wait that begins in each configuration. */
    long[] longestByConfiguration() {
        long[] longest = new long[switchesFrom.size()];
        starts.forEach(start ->
                longest[start.state.configuration()] = Math.max(longest[start.state.configuration()], start.longest));
        return longest;
    }

    /** Returns how long a wait can go on at most that passes a state of the whole model. It is 0 where the response holds. */
    long from(State whole) {
        return requireNonNull(moments.get(slice.project(whole))).longest;
    }

    private void expand(Moment moment) {
        State state = moment.state;
        Consumer<State> atOnce = target -> link(moment, target, moment.atOnce);
        interpreter.anyEdge(state, edge -> {
            boolean wanted = edge.move() instanceof Move.Fire && edge.move().delay() == 0;
            if (wanted) {
                atOnce.accept(edge.target());
            }
            return !wanted;
        });
        for (int index : switchesFrom.get(state.configuration())) {
            interpreter.follow(state, new Move.Reconfigure(0, index)).ifPresent(atOnce);
        }
        int rest = slice.model
                        .configurations()
                        .get(state.configuration())
                        .transitions()
                        .size()
                - 1;
        interpreter
                .follow(state, new Move.Fire(1, List.of(rest)))
                .ifPresent(target -> link(moment, target, moment.later));
    }

    private void link(Moment source, State target, List<Moment> targets) {
        Moment next = momentOf(target);
        if (source.waits) {
            targets.add(next);
        }
    }

    private Moment momentOf(State state) {
        return moments.computeIfAbsent(state, _ -> {
            budget.spend(4 * State.heapBytes(state.marking().length));
            listed.add(new Moment(state, !holds(response, state)));
            return listed.getLast();
        });
    }

    private static boolean holds(StateFormula.Marking formula, State state) {
        return formula.formulas().get(state.configuration()).holds(state.marking());
    }
}
