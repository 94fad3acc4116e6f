package org.reachline.check.exchange;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Sets;
import com.google.common.graph.Graph;
import com.google.common.graph.GraphBuilder;
import com.google.common.graph.MutableGraph;
import com.google.common.graph.Traverser;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.reachline.model.ClaimScope;
import org.reachline.model.Model;
import org.reachline.model.StateFormula;
import org.reachline.platform.memory.JobBudget;

/**
 * Works out at which entries the parts of one property hold, from the inside out, and with that folds them for each region. Not
 * thread-safe.
 *
 * <p>A task is asked what an until does <i>inside</i> it, and which exits its paths can reach. Neither depends on the truth of that
 * until elsewhere, and the fixed point over the entries starts from nothing. So a ring of lines never justifies itself.
 */
final class EntryTruths {
    final Inquiry inquiry;
    final ClaimScope scope;

    private final Model model;
    private final @Nullable EntryTruths beforehand;

    /** In the order in which they were found: the reason for each lies inside its region, or leads to an earlier one. */
    private final IdentityHashMap<StateFormula, Set<Integer>> withPath = new IdentityHashMap<>();

    /** Each exit asks about its target, so without these the work would multiply with each nested operator. */
    private final IdentityHashMap<StateFormula, Map<Hope, Boolean>> truths = new IdentityHashMap<>();

    /** By the first entry of each region. */
    private final IdentityHashMap<StateFormula, Map<Hope, StateFormula>> folded = new IdentityHashMap<>();

    private record Hope(int entry, boolean hoped) {}

    /**
     * @param beforehand what was guessed before any answer, for all that might be entered. An exit to anything else than an entry is
     *     never open, and keeps that guess so that its region's questions stay the same.
     */
    EntryTruths(Inquiry inquiry, ClaimScope scope, @Nullable EntryTruths beforehand) {
        this.inquiry = inquiry;
        this.scope = scope;
        this.beforehand = beforehand;
        model = inquiry.model;
    }

    /**
     * Returns the formula that means the same in a region's states, if exits are no edges.
     *
     * @param hoped the value that speaks for the property, which is what is guessed
     */
    StateFormula fold(StateFormula formula, TaskRegion region, boolean hoped) {
        return remembered(
                folded, formula, new Hope(region.entries().getFirst(), hoped), () -> foldAnew(formula, region, hoped));
    }

    private static <T> T remembered(
            IdentityHashMap<StateFormula, Map<Hope, T>> all, StateFormula formula, Hope hope, Supplier<T> work) {
        Map<Hope, T> known = all.computeIfAbsent(formula, _ -> new HashMap<>());
        T value = known.get(hope);
        if (value == null) {
            JobBudget.spend(1);
            value = work.get();
            known.put(hope, value);
        }
        return value;
    }

    /** Returns how deep untils are nested on the left of others. To fold an until writes its left side twice. */
    static int doublings(StateFormula formula) {
        return switch (formula) {
            case StateFormula.Marking _, StateFormula.Fires _, StateFormula.FiresUnless _, StateFormula.Deadlock _ -> 0;
            case StateFormula.Not not -> doublings(not.operand());
            case StateFormula.And and ->
                and.operands().stream().mapToInt(EntryTruths::doublings).max().orElse(0);
            case StateFormula.ExistsNext next -> doublings(next.operand());
            case StateFormula.ExistsUntil until -> Math.max(1 + doublings(until.through()), doublings(until.goal()));
            case StateFormula.AllUntil until -> Math.max(1 + doublings(until.through()), doublings(until.goal()));
        };
    }

    private StateFormula foldAnew(StateFormula formula, TaskRegion region, boolean hoped) {
        return switch (formula) {
            case StateFormula.Marking marking ->
                Folding.marking(region.configurations().stream()
                        .map(marking.formulas()::get)
                        .toList());
            case StateFormula.Fires steps -> {
                StateFormula.Fires own = steps.select(region.configurations());
                yield own.isEmpty() ? Folding.FALSE : own;
            }
            case StateFormula.FiresUnless _ ->
                throw new IllegalArgumentException("a wait with an excuse is not exchanged");
            case StateFormula.Deadlock _ -> Folding.and(formula, StateFormula.not(region.opening(model, _ -> true)));
            case StateFormula.Not not -> StateFormula.not(fold(not.operand(), region, !hoped));
            case StateFormula.And and ->
                Folding.and(and.operands().stream()
                        .map(operand -> fold(operand, region, hoped))
                        .toList());
            case StateFormula.ExistsNext next ->
                Folding.or(
                        Folding.existsNext(fold(next.operand(), region, hoped)),
                        region.opening(model, target -> holdsAt(next.operand(), target, hoped)));
            case StateFormula.ExistsUntil until -> {
                StateFormula through = fold(until.through(), region, hoped);
                StateFormula leaving = through.equals(Folding.FALSE)
                        ? through
                        : region.opening(model, target -> holdsAt(until, target, hoped));
                yield Folding.existsUntil(
                        through, Folding.or(fold(until.goal(), region, hoped), Folding.and(through, leaving)));
            }
            case StateFormula.AllUntil until ->
                allUntil(until, region, region.opening(model, target -> !holdsAt(until, target, hoped)), hoped);
        };
    }

    boolean holdsAt(StateFormula formula, int entry, boolean hoped) {
        if (!isEntry(entry)) {
            return requireNonNull(beforehand).holdsAt(formula, entry, hoped);
        }
        return remembered(truths, formula, new Hope(entry, hoped), () -> judgeAt(formula, entry, hoped));
    }

    private boolean judgeAt(StateFormula formula, int entry, boolean hoped) {
        return switch (formula) {
            case StateFormula.Not not -> !holdsAt(not.operand(), entry, !hoped);
            case StateFormula.And and ->
                and.operands().stream()
                        .map(operand -> holdsAt(operand, entry, hoped))
                        .reduce(true, Boolean::logicalAnd);
            case StateFormula.ExistsUntil until -> withPath(until, hoped).contains(entry);
            case StateFormula.AllUntil until -> !withPath(until, hoped).contains(entry);
            default -> {
                TaskRegion region = inquiry.regionOf(entry);
                yield inquiry.holds(region, List.of(entry), fold(formula, region, hoped), scope, hoped);
            }
        };
    }

    boolean isEntry(int configuration) {
        return inquiry.isEntry(configuration);
    }

    /** Returns the entries from which a path makes an {@code E[p U q]} true, or an {@code A[p U q]} false. */
    Set<Integer> withPath(StateFormula until, boolean hoped) {
        Set<Integer> found = withPath.get(until);
        if (found == null) {
            found = spread(until, hoped);
            withPath.put(until, found);
        }
        return found;
    }

    /** Returns the formula of the states that such a path may leave, in a region. */
    StateFormula passing(StateFormula until, TaskRegion region, boolean hoped) {
        return until instanceof StateFormula.ExistsUntil some
                ? fold(some.through(), region, hoped)
                : StateFormula.not(fold(((StateFormula.AllUntil) until).goal(), region, hoped));
    }

    /** Returns the until of a region whose exits give no such path. */
    StateFormula inside(StateFormula until, TaskRegion region, boolean hoped) {
        return switch (until) {
            case StateFormula.ExistsUntil some ->
                Folding.existsUntil(fold(some.through(), region, hoped), fold(some.goal(), region, hoped));
            case StateFormula.AllUntil all -> allUntil(all, region, Folding.FALSE, hoped);
            default -> throw new IllegalArgumentException("no until: " + until);
        };
    }

    /** A state whose only edges are exits has no edge here. If one is urgent it must leave, and is as good as the goal unless one spoils it. */
    private StateFormula allUntil(StateFormula.AllUntil until, TaskRegion region, StateFormula spoilt, boolean hoped) {
        StateFormula through = Folding.and(fold(until.through(), region, hoped), StateFormula.not(spoilt));
        StateFormula urged = region.opening(
                model,
                region.exits().stream()
                        .filter(exit -> model.switches().get(exit).urgent())
                        .toList());
        StateFormula leaving = Folding.and(List.of(through, urged, new StateFormula.Deadlock()));
        return Folding.allUntil(through, Folding.or(fold(until.goal(), region, hoped), leaving));
    }

    private Set<Integer> spread(StateFormula until, boolean hoped) {
        boolean exists = until instanceof StateFormula.ExistsUntil;
        Set<Integer> found = new LinkedHashSet<>();
        MutableGraph<Integer> links =
                GraphBuilder.directed().allowsSelfLoops(true).build();
        for (TaskRegion region : inquiry.regions) {
            StateFormula inside = inside(until, region, hoped);
            StateFormula passing = passing(until, region, hoped);
            for (int entry : region.entries()) {
                links.addNode(entry);
                if (inquiry.holds(region, List.of(entry), inside, scope, hoped) == exists) {
                    found.add(entry);
                }
                // Which exits can be reached at all is cheap to tell and serves many properties, so it is always asked.
                if (!found.contains(entry) || passing.equals(Folding.TRUE)) {
                    link(region, entry, passing, exists, links);
                }
            }
        }
        ImmutableList.copyOf(Traverser.<Integer>forGraph(links::predecessors).breadthFirst(found))
                .forEach(found::add);
        if (!exists) {
            found.addAll(circling(links, found));
        }
        return found;
    }

    private void link(TaskRegion region, int entry, StateFormula passing, boolean exists, MutableGraph<Integer> links) {
        for (int target : region.targets(model)) {
            StateFormula leaving =
                    Folding.existsUntil(passing, Folding.and(passing, region.opening(model, other -> other == target)));
            if (inquiry.holdsUntraced(region, List.of(entry), leaving, scope, exists) && isEntry(target)) {
                links.putEdge(entry, target);
            }
        }
    }

    /** Returns the other entries from which links go on for ever. Whether such a path is fair, no single task can tell. */
    private Set<Integer> circling(Graph<Integer> links, Set<Integer> found) {
        Set<Integer> left = new LinkedHashSet<>(Sets.difference(links.nodes(), found));
        for (Queue<Integer> doubtful = new ArrayDeque<>(left); !doubtful.isEmpty(); ) {
            int entry = doubtful.remove();
            if (Collections.disjoint(left, links.successors(entry)) && left.remove(entry)) {
                doubtful.addAll(links.predecessors(entry));
            }
        }
        if (!left.isEmpty() && scope.hasFairness()) {
            inquiry.giveUpOnTasks();
        }
        return left;
    }
}
