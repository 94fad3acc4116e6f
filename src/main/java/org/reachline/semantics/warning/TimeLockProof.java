package org.reachline.semantics.warning;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import com.google.common.graph.Graph;
import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.model.Configuration;
import org.reachline.model.Model;
import org.reachline.model.Rules;
import org.reachline.model.TokenCondition;
import org.reachline.model.Transition;
import org.reachline.model.ordering.StrongParts;
import org.reachline.model.task.Share;
import org.reachline.model.task.Task;
import org.reachline.platform.concurrent.Interruption;

/**
 * Proves from its structure that a configuration has no time lock. Use once.
 *
 * <p>In a time lock some transition is always due, so steps that start with a due transition can go round a loop in no
 * time. The proof starts with all transitions that could be in such a loop, and drops them until none is left. It
 * goes through cases: the places that the loop does not change have one number of tokens each, and the one token of a state
 * machine stays within one strongly connected part of it. A transition that is in no loop in any case is dropped.
 *
 * <p>The loop stands for the transitions that an endless instant fires infinitely often, so its markings need not repeat. Only one rule needs a
 * bound: that what is put on a place is taken away again. It is not used for the places that may be <i>growing</i>.
 */
public final class TimeLockProof {
    /** Counted in transitions looked at. */
    private static final long MOST_WORK = 5_000_000;

    /** A guard with more cases is split by only some of its places. */
    private static final int MOST_CASES = 64;

    private final Configuration net;
    private final List<Transition> transitions;
    private final BitSet growing;
    private BitSet loop;
    private long work;

    private TimeLockProof(Configuration net, BitSet growing, BitSet loop) {
        this.net = net;
        this.growing = growing;
        this.loop = loop;
        transitions = net.transitions();
    }

    /** Whether a configuration with this share is entered, and a time lock in it cannot be ruled out. */
    public static boolean fails(Model model, int configuration, Share share) {
        return share.states().signum() > 0
                && !succeeds(model.configurations().get(configuration), model.rules(), share.neverFired());
    }

    /** Returns the configurations in which a task must seek a time lock since it {@link #fails}, given the share of each. */
    public static List<Integer> suspects(Task task, List<Share> shares) {
        return IntStream.range(0, shares.size())
                .filter(index -> task.seeksTimeLock() && fails(task.model(), index, shares.get(index)))
                .boxed()
                .toList();
    }

    /** Takes a configuration with finitely many states. False if it cannot tell. */
    public static boolean succeeds(Configuration net, Rules rules, List<Integer> neverFired) {
        return succeeds(net, rules, neverFired, new BitSet());
    }

    /** Does the same for a net with some places that are not known to be bounded. */
    public static boolean succeeds(Configuration net, Rules rules, List<Integer> neverFired, BitSet growing) {
        if (Arrays.stream(net.clockStops()).allMatch(stop -> stop == 0)) {
            return true;
        }
        Set<Integer> idle = Set.copyOf(neverFired);
        return loopsOf(
                        net,
                        growing,
                        index -> !idle.contains(index)
                                && mayRepeatAtOnce(net.transitions().get(index), rules))
                .isEmpty();
    }

    /** Returns those of some transitions that may be on a cycle of markings on which no others fire. */
    public static BitSet loopsOf(Configuration net, IntPredicate candidate) {
        return loopsOf(net, new BitSet(), candidate);
    }

    /** Returns those of some transitions that may fire infinitely often while no others do, if all places but some are bounded. */
    public static BitSet loopsOf(Configuration net, BitSet growing, IntPredicate candidate) {
        BitSet all = new BitSet();
        all.set(0, net.transitions().size());
        BitSet loop = Repetition.among(net.transitions(), growing, all, candidate, () -> {});
        return loop.isEmpty() ? loop : new TimeLockProof(net, growing, loop).narrow();
    }

    /** Firing resets the clocks of its arcs, after which a delay closes it and a window lets it wait. */
    private static boolean mayRepeatAtOnce(Transition transition, Rules rules) {
        List<Transition.Take> takes = transition.takes();
        boolean mayWait = transition.spontaneous()
                && rules.timing() == Rules.Timing.WINDOWS
                && takes.stream().anyMatch(Transition.Take::hasDeadline)
                && takes.stream().allMatch(take -> take.latest() > 0);
        return !transition.anytime() && !mayWait && takes.stream().allMatch(take -> take.earliest() == 0);
    }

    private BitSet narrow() {
        List<List<Integer>> machines = StateMachines.in(net);
        for (int before = -1; before != loop.cardinality() && !loop.isEmpty() && work < MOST_WORK; ) {
            before = loop.cardinality();
            splitByConstantPlaces();
            splitByMachines(machines);
            if (before == loop.cardinality()) {
                dropByOwnGuards();
            }
            if (before == loop.cardinality()) {
                splitByGuards();
            }
        }
        return loop;
    }

    /** Returns the tested places that the loop does not change, each with one number of tokens for each way that its tests can come out. */
    private SetMultimap<Integer, Integer> constantPlaces() {
        SetMultimap<Integer, Integer> thresholds = LinkedHashMultimap.create();
        members()
                .flatMap(Transition::tests)
                .forEach(test -> thresholds.putAll(
                        test.place(), List.of(0, test.place() == Transition.Test.NO_PLACE ? 0 : test.threshold())));
        members()
                .filter(member -> !keepsTokens(member))
                .flatMapToInt(Transition::touchedPlaces)
                .forEach(thresholds::removeAll);
        return thresholds;
    }

    private void splitByConstantPlaces() {
        Multimaps.asMap(constantPlaces())
                .forEach((place, numbers) -> split(numbers.stream()
                        .map(tokens -> mayPassWith(Map.of(place, tokens)))
                        .toList()));
    }

    /**
     * Drops each transition that cannot repeat while its own guard holds. What that says of constant places then holds throughout the loop. So the
     * turn of an arbiter, which skips a user only if some other one asks, cannot go round for ever: it stops at that one.
     */
    private void dropByOwnGuards() {
        Set<Integer> constant = constantPlaces().keySet();
        for (int index = loop.nextSetBit(0); index >= 0; index = loop.nextSetBit(index + 1)) {
            Interruption.poll();
            if (!mayRepeatIf(index, transitions.get(index).guard(), List.of(), constant)) {
                loop.clear(index);
                split(List.of(_ -> true));
            }
        }
    }

    /** Whether a member may repeat while some conditions hold, and some tests of constant places. Each "or" among them needs one such alternative. */
    private boolean mayRepeatIf(
            int member, List<TokenCondition> conditions, List<Transition.Test> known, Set<Integer> constant) {
        List<Transition.Test> holding = new ArrayList<>(known);
        List<TokenCondition.Junction> choices = new ArrayList<>();
        conditions.forEach(condition -> takeApart(condition, holding, choices));
        holding.removeIf(test -> !constant.contains(test.place()));
        if (work >= MOST_WORK) {
            return true;
        }
        work += loop.cardinality();
        Predicate<Transition.Test> mayHold = test -> holding.stream().noneMatch(other -> excludeEachOther(test, other));
        return repeating(transition -> transition.passesIf(mayHold)).get(member)
                && choices.stream()
                        .allMatch(choice -> choice.operands().stream()
                                .anyMatch(one -> mayRepeatIf(member, List.of(one), holding, constant)));
    }

    private static void takeApart(
            TokenCondition condition, List<Transition.Test> tests, List<TokenCondition.Junction> choices) {
        switch (condition) {
            case Transition.Test test -> tests.add(test);
            case TokenCondition.Junction all
            when all.needsAll() -> all.operands().forEach(one -> takeApart(one, tests, choices));
            case TokenCondition.Junction choice -> choices.add(choice);
        }
    }

    private static boolean excludeEachOther(Transition.Test one, Transition.Test other) {
        return one.place() == other.place()
                && one.atLeast() != other.atLeast()
                && (one.atLeast() ? one.threshold() >= other.threshold() : other.threshold() >= one.threshold());
    }

    /** Splits by all constant places of one guard at once. Only that tells {@code a and b} from its negation, as in a timer's start and reset. */
    private void splitByGuards() {
        SetMultimap<Integer, Integer> constant = constantPlaces();
        for (int index = loop.nextSetBit(0); index >= 0 && work < MOST_WORK; index = loop.nextSetBit(index + 1)) {
            split(casesOf(transitions.get(index), constant).stream()
                    .map(TimeLockProof::mayPassWith)
                    .toList());
        }
    }

    /** Returns tokens for some constant places, so that every marking fits one case. A case that decides the guard is not split further. */
    private List<Map<Integer, Integer>> casesOf(Transition member, SetMultimap<Integer, Integer> constant) {
        List<Map<Integer, Integer>> cases = List.of(Map.of());
        int[] places = member.tests()
                .mapToInt(Transition.Test::place)
                .filter(constant::containsKey)
                .distinct()
                .toArray();
        for (int index = 0; index < places.length && cases.size() < MOST_CASES; index++) {
            List<Map<Integer, Integer>> finer = new ArrayList<>();
            for (Map<Integer, Integer> known : cases) {
                if (passes(member, known, true) == passes(member, known, false)) {
                    finer.add(known);
                    continue;
                }
                for (int tokens : constant.get(places[index])) {
                    finer.add(new HashMap<>(known));
                    finer.getLast().put(places[index], tokens);
                }
            }
            work += finer.size();
            cases = finer;
        }
        return cases;
    }

    private static Predicate<Transition> mayPassWith(Map<Integer, Integer> tokens) {
        return transition -> passes(transition, tokens, true);
    }

    /** Whether a guard holds with the tokens of some places, if all its tests of other places come out one way. */
    private static boolean passes(Transition transition, Map<Integer, Integer> tokens, boolean others) {
        return transition.passesIf(test -> {
            Integer known = tokens.get(test.place());
            return known == null ? others : test.holdsWith(known);
        });
    }

    private void splitByMachines(List<List<Integer>> machines) {
        Set<Integer> inMachines = machines.stream().flatMap(List::stream).collect(Collectors.toSet());
        Set<Integer> touched = new HashSet<>();
        MutableGraph<Integer> moves =
                GraphBuilder.directed().allowsSelfLoops(true).build();
        members().forEach(member -> {
            member.tests().forEach(test -> touched.add(test.place()));
            member.touchedPlaces().forEach(touched::add);
            List<Integer> from = member.takes().stream()
                    .map(Transition.Take::place)
                    .filter(inMachines::contains)
                    .toList();
            List<Integer> to = member.puts().stream()
                    .map(Transition.Put::place)
                    .filter(inMachines::contains)
                    .toList();
            if (from.size() == 1 && to.size() == 1) {
                moves.putEdge(from.getFirst(), to.getFirst());
            }
        });
        for (List<Integer> places : machines) {
            if (places.stream().anyMatch(touched::contains)) {
                Set<Integer> machine = Set.copyOf(places);
                places.forEach(moves::addNode);
                Graph<Integer> own = Graphs.inducedSubgraph(moves, places);
                work += places.size() + own.edges().size();
                split(StrongParts.of(own).stream()
                        .<Predicate<Transition>>map(part -> transition -> fits(transition, machine, part))
                        .toList());
            }
        }
    }

    /** Whether a transition may fire while a machine's token stays in some of its places. */
    private static boolean fits(Transition transition, Set<Integer> machine, Set<Integer> part) {
        Predicate<Transition.Test> mayHold = test -> part.contains(test.place())
                ? test.holdsWith(1) || (test.holdsWith(0) && part.size() > 1)
                : test.holdsWith(0) || !machine.contains(test.place());
        return transition.passesIf(mayHold)
                && transition.touchedPlaces().allMatch(place -> part.contains(place) || !machine.contains(place));
    }

    /** Keeps what can repeat in one of some cases, which between them cover every loop. */
    private void split(List<Predicate<Transition>> cases) {
        Interruption.poll();
        work += (long) cases.size() * loop.cardinality();
        if (work < MOST_WORK) {
            BitSet kept = new BitSet();
            for (Predicate<Transition> fits : cases) {
                kept.or(work >= MOST_WORK ? loop : repeating(fits));
            }
            loop = kept;
        }
    }

    private BitSet repeating(Predicate<Transition> fits) {
        return Repetition.among(
                transitions,
                growing,
                loop,
                index -> fits.test(transitions.get(index)),
                () -> work += loop.cardinality());
    }

    private static boolean keepsTokens(Transition transition) {
        return transition.takes().stream()
                .map(take -> new Transition.Put(take.place(), take.weight()))
                .collect(Collectors.toSet())
                .equals(Set.copyOf(transition.puts()));
    }

    private Stream<Transition> members() {
        return loop.stream().mapToObj(transitions::get);
    }
}
