package org.reachline.property;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.graph.Traverser;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.model.Formula;
import org.reachline.model.Move;
import org.reachline.model.State;
import org.reachline.model.StateFormula;
import org.reachline.model.Switch;
import org.reachline.model.ordering.StrongParts;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.semantics.interpreter.SearchBudget;

/**
 * The longest waits for a response in a {@link ModelSlice}, whose states it lists at every moment. No wait of the whole model is
 * longer. Its work throws once a budget is spent.
 *
 * <p>It stops listing once it has met a wait without a bound. Such a slice proves nothing, and can be far larger than a wider one, since
 * its loose timers run independently.
 */
final class SliceWaits {
    private static final int MOST_MARKINGS = 8;

    /** It looks for a wait without a bound after so many moments, and again each time they have grown by a factor. */
    private static final int FIRST_LOOK = 1_000;

    private static final int LOOK_GROWTH = 3;

    private final ModelSlice slice;
    private final SearchBudget budget;
    private final Interpreter interpreter;
    private final List<List<Integer>> switchesFrom;
    private final StateFormula.Marking response;
    private final MoveFilter continuing;
    private final Map<State, Moment> moments = new HashMap<>();
    private final List<Moment> listed = new ArrayList<>();

    /** The moments at which a wait begins. */
    private List<Moment> starts = List.of();
    /** Those, and the moments that their waits pass or end at. */
    private List<Moment> cone = List.of();
    /** For each configuration, the starts of its longest wait. */
    private final Supplier<Map<Integer, List<State>>> worst = Suppliers.memoize(this::findWorst);

    /** Is absent if some wait has no bound. Only then can moments be missing. */
    private OptionalLong longestOfAll = OptionalLong.of(0);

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

        Iterable<Moment> next() {
            return Iterables.concat(atOnce, later);
        }
    }

    /** The formulas are those of the whole model. A switch that {@code continuing} does not take ends a wait. */
    SliceWaits(
            ModelSlice slice,
            List<Integer> entries,
            StateFormula.Marking trigger,
            StateFormula.Marking response,
            MoveFilter continuing,
            SearchBudget budget) {
        this.budget = budget;
        this.slice = slice;
        this.continuing = continuing;
        this.response = slice.project(response);
        interpreter = new Interpreter(slice.model).within(budget);
        switchesFrom = slice.model.switchesBySource();
        entries.forEach(entry -> momentOf(State.declared(slice.model, entry)));
        StateFormula.Marking begins = slice.project(trigger);
        int expanded = 0;
        for (long enough = FIRST_LOOK; expanded < listed.size() && longestOfAll.isPresent(); enough *= LOOK_GROWTH) {
            while (expanded < Math.min(enough, listed.size())) {
                expand(listed.get(expanded++));
            }
            starts = listed.stream()
                    .filter(moment -> moment.waits && holds(begins, moment.state))
                    .toList();
            cone = ImmutableList.copyOf(Traverser.forGraph(Moment::next).breadthFirst(starts));
            longestOfAll = findLongest();
        }
    }

    /** Returns a slice that knows more of what can happen during a wait, or else more of anything, unless it knows all. */
    Optional<ModelSlice> widerSlice() {
        List<BitSet> marked =
                Stream.generate(BitSet::new).limit(switchesFrom.size()).toList();
        for (Moment moment : cone) {
            for (int place = 0; moment.waits && place < moment.state.marking().length; place++) {
                if (moment.state.marking()[place] > 0) {
                    marked.get(moment.state.configuration()).set(place);
                }
            }
        }
        return slice.tightening(
                        (configuration, transition) ->
                                slice.takesOnly(configuration, transition, marked.get(configuration)),
                        budget)
                .or(() -> slice.tightening((_, _) -> true, budget));
    }

    /** Whether each wait ends within a limit. Cycles that take no time are left aside. */
    boolean endWithin(long limit) {
        return longestOfAll.isPresent() && longestOfAll.orElseThrow() <= limit;
    }

    /** Returns nothing if some wait has no bound. Moments that lead to each other do so in no time, or else time passes on a cycle. */
    private OptionalLong findLongest() {
        if (cone.stream().anyMatch(moment -> moment.waits && interpreter.longestWait(moment.state) == Long.MAX_VALUE)) {
            return OptionalLong.empty();
        }
        ListMultimap<Moment, Moment> sources = ArrayListMultimap.create();
        cone.forEach(moment -> moment.next().forEach(next -> sources.put(next, moment)));
        long ofAll = 0;
        for (Set<Moment> part : StrongParts.of(cone, Moment::next, sources::get).reversed()) {
            Interruption.poll();
            long longest = 0;
            for (Moment moment : part) {
                for (Moment next : moment.later) {
                    if (part.contains(next)) {
                        return OptionalLong.empty();
                    }
                    longest = Math.max(longest, 1 + next.longest);
                }
                for (Moment next : moment.atOnce) {
                    longest = Math.max(longest, next.longest);
                }
            }
            for (Moment moment : part) {
                moment.longest = longest;
            }
            ofAll = Math.max(ofAll, longest);
        }
        return OptionalLong.of(ofAll);
    }

    /** Returns the longest wait that begins in some configurations. This and the following come after {@link #endWithin} has held. */
    long longest(IntPredicate configurations) {
        return worst.get().entrySet().stream()
                .filter(own -> configurations.test(own.getKey()))
                .mapToLong(own -> requireNonNull(moments.get(own.getValue().getFirst())).longest)
                .max()
                .orElse(0);
    }

    /** Returns those of some configurations in which that wait can begin. */
    IntPredicate withLongest(IntPredicate configurations) {
        long longest = longest(configurations);
        return index -> configurations.test(index)
                && worst.get().getOrDefault(index, List.of()).stream()
                        .anyMatch(start -> requireNonNull(moments.get(start)).longest == longest);
    }

    /** Returns a formula of the whole model, for some markings in which each of some configurations can begin its longest wait. */
    StateFormula.Marking worstStarts(IntPredicate configurations) {
        return new StateFormula.Marking(IntStream.range(0, switchesFrom.size())
                .<Formula>mapToObj(index -> new Formula.Or(worst.get().getOrDefault(index, List.of()).stream()
                        .filter(_ -> configurations.test(index))
                        .map(slice::markingsLike)
                        .distinct()
                        .limit(MOST_MARKINGS)
                        .toList()))
                .toList());
    }

    /** Returns the highest clocks with which they can. */
    Map<Integer, long[]> worstClocks(IntPredicate configurations) {
        return new TreeMap<>(
                Maps.transformValues(Maps.filterKeys(worst.get(), configurations::test), slice::highestClocks));
    }

    private Map<Integer, List<State>> findWorst() {
        long[] longest = new long[switchesFrom.size()];
        starts.forEach(start ->
                longest[start.state.configuration()] = Math.max(longest[start.state.configuration()], start.longest));
        return starts.stream()
                .filter(start -> start.longest == longest[start.state.configuration()])
                .map(start -> start.state)
                .collect(Collectors.groupingBy(State::configuration));
    }

    /** Returns how long a wait can go on at most that passes a state of the whole model. It is 0 where the response holds. */
    long from(State whole) {
        return requireNonNull(moments.get(slice.project(whole))).longest;
    }

    /** Whether a wait outlasts a move of the whole model. If not, the time {@link #from} its target is that of another wait. */
    boolean goOnAfter(State whole, Move move) {
        return continuing.takes(whole.configuration(), move);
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
            if (slice.model.switches().get(index).target() != Switch.OUTSIDE) {
                interpreter
                        .follow(state, new Move.Reconfigure(0, index))
                        .ifPresent(continuing.takesSwitch(index) ? atOnce : this::momentOf);
            }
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
