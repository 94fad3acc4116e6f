package org.reachline.explore.coordinator;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongBinaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.shard.FiredTransitions;
import org.reachline.explore.shard.SetOrder;
import org.reachline.explore.witness.PathsIntoSets;
import org.reachline.model.Claim;
import org.reachline.model.Formula;
import org.reachline.model.Move;
import org.reachline.model.State;
import org.reachline.model.StateFormula;
import org.reachline.model.canonical.FormulaBytes;
import org.reachline.model.task.Task;
import org.reachline.model.task.Witness;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.property.ExploredSets;
import org.reachline.property.MoveFilter;
import org.reachline.property.SetOperation;
import org.reachline.semantics.interpreter.Interpreter;

/**
 * Sets of states that lie with their owners. Only counts and single states ever reach the coordinator. Orders that need no
 * answer wait for the next one that does, and share its wave.
 */
final class OwnedSets implements ExploredSets {

    /** Among fewer states a search backwards is quick, and its paths are the shortest. */
    private static final long MANY_STATES = 1_000_000;
    // A search forwards may cost a small part of one backwards, and a few seconds of the one thread that it has.
    private static final long STATES_PER_VISIT = 100;
    private static final long MOST_VISITS = 1_000_000;

    private final Function<List<SetOrder>, List<SetOrder.Answer>> owners;
    private final PathsIntoSets forward;
    private final MarkingsFirst markingsFirst;
    private final Interpreter interpreter;
    private final FormulaBytes formulaBytes;
    private final List<SetOrder> waiting = new ArrayList<>();
    /** The sets of the states with some steps that are not made yet. Of most, it is only asked whether they are empty. */
    private final Map<Integer, SetOperation.Fires> unmade = new LinkedHashMap<>();
    /** The sets that are known to have all or none of each marking's states. */
    private final Set<Integer> whole = new HashSet<>(Set.of(ALL));

    private final Map<Integer, Boolean> empty = new HashMap<>();
    private final long states;
    private boolean linked;

    /** Its own sets, such as stays, count downward, and so keep clear of the caller's numbers. */
    private int lastOwnSet;

    /**
     * Begins with the set of all states.
     *
     * @param states about how many states held as diagrams would cost as much as the sets, or 0 if that is not known
     * @param owners blocks until some orders are done, and returns the answers
     */
    OwnedSets(Task task, long states, MemoryPool memory, Function<List<SetOrder>, List<SetOrder.Answer>> owners) {
        this.owners = owners;
        this.states = states;
        interpreter = new Interpreter(task.model());
        formulaBytes = new FormulaBytes(task.model());
        markingsFirst = new MarkingsFirst(this, task.model(), states >= MANY_STATES);
        forward = new PathsIntoSets(
                task, this, memory, states < MANY_STATES ? 0 : Math.min(MOST_VISITS, states / STATES_PER_VISIT));
    }

    @Override
    public void compute(int set, SetOperation operation) {
        switch (operation) {
            case SetOperation.Marking(List<Formula> formulas) ->
                tell(new SetOrder.Select(set, formulaBytes.write(formulas)));
            case SetOperation.Fires steps -> unmade.put(set, steps);
            case SetOperation.SomePath paths when whole.contains(paths.through()) -> markingsFirst.compute(set, paths);
            default -> tell(new SetOrder.Compute(set, operation));
        }
        if (isWhole(operation)) {
            whole.add(set);
        }
    }

    private boolean isWhole(SetOperation operation) {
        return switch (operation) {
            case SetOperation.Intersection(int left, int right) -> whole.contains(left) && whole.contains(right);
            case SetOperation.Union(int left, int right) -> whole.contains(left) && whole.contains(right);
            case SetOperation.Difference(int left, int right) -> whole.contains(left) && whole.contains(right);
            default -> operation instanceof SetOperation.Marking;
        };
    }

    int newNumber() {
        return --lastOwnSet;
    }

    /** See {@link SetOrder.Fired}. */
    FiredTransitions firedWithin(int set, MoveFilter steps) {
        tell(new SetOrder.Fired(set, steps));
        return FiredTransitions.of(ask(new SetOrder.EndPass()));
    }

    @Override
    public void computeProgressing(int set, int within, int ends, MoveFilter moves, int row) {
        tell(new SetOrder.Progressing(set, within, ends, moves, row));
    }

    @Override
    public void computeStaying(int set, int within, MoveFilter moves, long time) {
        tell(new SetOrder.Staying(set, within, moves, time));
    }

    @Override
    public BigInteger smallWork() {
        BigInteger byCount = ExploredSets.super.smallWork();
        return states == 0
                ? byCount
                : byCount.min(BigInteger.valueOf(states).multiply(BigInteger.valueOf(WORK_PER_STATE)));
    }

    @Override
    public void computeCone(int set, int from, @Nullable MoveFilter first, int through, MoveFilter moves) {
        tell(new SetOrder.Cone(set, from, first, through, moves));
        whole.add(set);
    }

    @Override
    public boolean mayStepForEver(int within, MoveFilter moves) {
        int suspects = --lastOwnSet;
        tell(new SetOrder.Stepping(suspects, within, moves));
        boolean any = !isEmpty(suspects);
        release(suspects);
        return any;
    }

    @Override
    public void release(int set) {
        whole.remove(set);
        empty.remove(set);
        if (unmade.remove(set) == null) {
            waiting.add(new SetOrder.Release(set));
        }
    }

    @Override
    public BigInteger count(int set) {
        return ask(new SetOrder.Count(set)).stream()
                .map(SetOrder.Answer::toCount)
                .reduce(BigInteger.ZERO, BigInteger::add);
    }

    @Override
    public List<State> sample(int set, Map<Integer, long[]> wanted, int most) {
        return ask(new SetOrder.Sample(set, wanted, most)).stream()
                .flatMap(answer -> answer.states().stream())
                .toList();
    }

    @Override
    public boolean isEmpty(int set) {
        SetOperation.Fires steps = unmade.get(set);
        SetOrder question = steps == null
                ? new SetOrder.Any(set)
                : new SetOrder.AnyMove(MoveFilter.ALL.firing(new StateFormula.Fires(steps.transitions())));
        return empty.computeIfAbsent(set, _ -> numbers(question, Math::max)[0] == 0);
    }

    @Override
    public BitSet members(int set, List<State> states) {
        long[] found = numbers(new SetOrder.LookUp(set, false, List.copyOf(states)), Math::max);
        BitSet members = new BitSet();
        IntStream.range(0, found.length).filter(index -> found[index] != 0).forEach(members::set);
        return members;
    }

    @Override
    public Optional<List<Move>> path(State start, int through, int goal, MoveFilter filter) {
        Optional<List<Move>> guessed =
                through == ALL && filter.equals(MoveFilter.ALL) ? forward.find(start, goal) : Optional.empty();
        return guessed.or(() -> Optional.of(pathBackwards(start, through, goal, filter)));
    }

    private List<Move> pathBackwards(State start, int through, int goal, MoveFilter filter) {
        List<Move> moves = new ArrayList<>();
        long firings = 0;
        State end = start;

        tell(new SetOrder.Seek(end, through, goal, filter));
        for (List<State> further = statesAfter(end); !further.isEmpty(); further = statesAfter(end)) {
            for (State next : further) {
                int configuration = end.configuration();
                moves.add(interpreter
                        .moveBetween(end, next, move -> filter.takes(configuration, move))
                        .orElseThrow());
                firings += moves.getLast().firings();
                end = next;
            }
            if (moves.size() > Witness.MAX_MOVES || firings > Witness.MAX_FIRINGS) {
                break;
            }
        }
        forward.remember(start, moves, end);
        return moves;
    }

    private List<State> statesAfter(State state) {
        return ask(new SetOrder.Walk(state)).getFirst().states();
    }

    /** From now on, guesses no path. It suits goals that are sought forwards too. */
    void guessNoPaths() {
        forward.stopGuessing();
    }

    @Override
    public LongestStays longestStays(int within, MoveFilter moves) {
        int cone = --lastOwnSet;
        computeCone(cone, within, null, within, moves);
        LongestStays stays = staysAmong(cone, within, moves, true);
        release(cone);
        return stays;
    }

    @Override
    public Stays shortestStays(int within, MoveFilter moves) {
        return staysAmong(ALL, within, moves, false);
    }

    private OwnedStays staysAmong(int states, int within, MoveFilter moves, boolean longest) {
        int outside = --lastOwnSet;
        compute(outside, new SetOperation.Difference(states, within));
        OwnedStays stays = new OwnedStays(within, outside, moves, longest, Claim.LeadsTo.NO_LIMIT, false);
        release(outside);
        return stays;
    }

    @Override
    public @Nullable LongestStays tryLongestStays(int within, int ends, MoveFilter moves, long limit, boolean brief) {
        OwnedStays found = new OwnedStays(within, ends, moves, true, limit, brief);
        // Times stop growing at the longest stay, so a search round a long cycle can end before it has noticed its
        // limit.
        if (numbers(new SetOrder.Uncovered(within, found.stays), Math::max)[0] == 0
                && !(hasCutTimes() && found.longest(within) == Stays.TOO_LONG)) {
            return found;
        }
        found.close();
        return null;
    }

    private boolean hasCutTimes() {
        return numbers(new SetOrder.CutTimes(), Math::max)[0] > 0;
    }

    private final class OwnedStays implements LongestStays {
        private final int stays = --lastOwnSet;
        private final boolean longest;

        OwnedStays(int within, int ends, MoveFilter moves, boolean longest, long limit, boolean brief) {
            this.longest = longest;
            tell(new SetOrder.Stays(stays, within, ends, moves, longest, limit, brief));
        }

        @Override
        public long longest(int subset) {
            long time = numbers(new SetOrder.Longest(stays, subset), Math::max)[0];
            return time == LONGEST_STAY && hasCutTimes() ? TOO_LONG : time;
        }

        @Override
        public void computeMeeting(int set, long time, int among) {
            tell(new SetOrder.Lasting(set, stays, among, longest ? time : LONGEST_STAY - time));
        }

        @Override
        public long[] from(List<State> states) {
            return Arrays.stream(numbers(new SetOrder.LookUp(stays, true, List.copyOf(states)), Math::max))
                    .map(time -> longest ? time : time == 0 ? TOO_LONG : LONGEST_STAY - time)
                    .toArray();
        }

        @Override
        public void close() {
            release(stays);
        }
    }

    private long[] numbers(SetOrder question, LongBinaryOperator combine) {
        List<SetOrder.Answer> answers = ask(question);
        long[] total = new long[answers.getFirst().numbers().length];
        answers.forEach(
                answer -> Arrays.setAll(total, index -> combine.applyAsLong(total[index], answer.numbers()[index])));
        return total;
    }

    void tell(SetOrder order) {
        enqueue(order);
        if (order.needsBatches()) {
            send();
        }
    }

    private List<SetOrder.Answer> ask(SetOrder order) {
        enqueue(order);
        return send();
    }

    private void enqueue(SetOrder order) {
        if (!linked && (order.needsLinks() || !unmade.isEmpty())) {
            linked = true;
            waiting.add(new SetOrder.Link());
            send();
        }
        if (!(order instanceof SetOrder.AnyMove)) {
            unmade.forEach((set, steps) -> waiting.add(new SetOrder.Compute(set, steps)));
            unmade.clear();
        }
        waiting.add(order);
    }

    private List<SetOrder.Answer> send() {
        List<SetOrder> orders = List.copyOf(waiting);
        waiting.clear();
        return owners.apply(orders);
    }
}
