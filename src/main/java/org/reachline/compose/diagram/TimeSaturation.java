package org.reachline.compose.diagram;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Closes sets under steps and under a tick, which spans all levels and so defeats plain saturation.
 *
 * <p>Going tick by tick ties all levels together through the time that has passed, and the sets on the way grow far
 * larger than the final one. But wherever the tick leaves the upper levels as they are, it is a relation of the lower
 * ones alone, and those are closed under it first, for all time at once. So the lower levels soon hold every mix of
 * their phases, which is a small diagram that ticking no longer changes.
 *
 * <p>When the set below a value has grown, only its {@link FollowUpChoice} is ticked and fired again.
 */
public final class TimeSaturation {
    private final Forest forest;
    private final SaturationScopes scopes;
    private final List<FollowUpChoice> frontiers = new ArrayList<>();
    /** From the top down, the nodes that are being closed, each with the value below which the next one lies. */
    private final List<Frame> frames = new ArrayList<>();

    private final Milestones milestones;

    /** Hears of the sets on the way. Each of their vectors has a path from the first set that stays within them. */
    public interface Milestones {

        default boolean isDue() {
            return false;
        }

        default void add(int set) {}

        /** Hears of one from which the closure can be {@link TimeSaturation#resume resumed}. The supplier serves only during the call. */
        default void add(int set, Supplier<List<Integer>> doneParts) {
            add(set);
        }
    }

    private record Frame(NodeBuilder node, NodeBuilder done, int value) {}

    public TimeSaturation(Forest forest, Saturation steps, Milestones milestones) {
        this.milestones = milestones;
        this.forest = forest;
        scopes = steps.scopes();
    }

    /**
     * Returns all that steps and ticks lead to. It tidies the forest on the way.
     *
     * @param set closed under steps
     * @param closedPart a subset that is closed under ticks too, and need not be looked at again
     * @param tick has at most one arc for each value, and reaches the identity only below the last level
     */
    public int close(int set, int closedPart, Relation tick) {
        return close(set, closedPart, List.of(), tick, scopes.top(), 0);
    }

    /**
     * Does the same, but goes on from a milestone, which may be one of another forest with the same levels.
     *
     * @param set the milestone, or any set that is closed and so its own only done part
     * @param doneParts one for each node that was being closed, from the top down: the values on the way to the node, followed by its
     *     part that had been ticked and fired. The later ones may be left out.
     */
    public int resume(int set, List<Integer> doneParts, Relation tick) {
        return resume(set, Forest.EMPTY, doneParts, tick, scopes.top(), 0);
    }

    private int resume(
            int set, int closedPart, List<Integer> doneParts, Relation tick, SaturationScope scope, int level) {
        return doneParts.isEmpty()
                ? close(set, closedPart, doneParts, tick, scope, level)
                : close(
                        set,
                        forest.union(closedPart, doneParts.getFirst()),
                        doneParts.subList(1, doneParts.size()),
                        tick,
                        scope,
                        level);
    }

    /** The value that {@code doneBelow} begins with has the first turn, before tidying can make those sets invalid. */
    private int close(
            int set, int closedPart, List<Integer> doneBelow, Relation tick, SaturationScope scope, int level) {
        if (set == closedPart || tick == Relation.IDENTITY) {
            return set;
        }
        ClosedImage ticking = requireNonNull(scopes.image(tick, scope, scope));
        int operation = ticking.operation + 1;
        int known = forest.cache.get(operation, set);
        if (known != ResultCache.MISSING) {
            return known;
        }
        if (level == frontiers.size()) {
            frontiers.add(new FollowUpChoice(forest));
        }
        FollowUpChoice frontier = frontiers.get(level);
        NodeBuilder result = forest.open();
        NodeBuilder done = forest.open();
        Nodes nodes = forest.nodes;
        for (int edge = 0, width = nodes.width(set); edge < width; edge++) {
            int value = nodes.value(set, edge);
            result.add(value, nodes.child(set, edge));
            done.add(value, nodes.childAt(closedPart, value));
            if (done.child(value) != result.child(value)) {
                result.enqueue(value);
            }
        }
        int resumed = valueOf(doneBelow);
        List<Integer> doneParts = resumed == NodeBuilder.NO_VALUE
                ? List.of()
                : doneBelow.stream().map(part -> nodes.childAt(part, resumed)).toList();
        try (Forest.Root key = forest.hold(set);
                Forest.Root fresh = forest.hold(Forest.EMPTY)) {
            for (int value = doneParts.isEmpty() ? result.dequeue() : resumed;
                    value != NodeBuilder.NO_VALUE;
                    value = result.dequeue()) {
                forest.meter.spend(1);
                boolean resting = rests(tick, value);
                if (resting) {
                    Relation below = tick.arcs(value).below;
                    frames.add(new Frame(result, done, value));
                    result.replace(
                            value,
                            resume(
                                    result.child(value),
                                    done.child(value),
                                    doneParts,
                                    below,
                                    scope.below(value),
                                    level + 1));
                    frames.removeLast();
                }
                doneParts = List.of();
                if (!resting || scope.canMove(value)) {
                    fresh.set(frontier.of(result.child(value), done.child(value)));
                }
                done.replace(value, result.child(value));
                propagate(value, fresh, result, done, tick, ticking, scope, frontier);
            }
            forest.finish(done);
            return forest.cache.put(operation, key.get(), forest.finish(result));
        }
    }

    /**
     * Follows what is fresh below a value to the end of that value's wait, and leaves {@code fresh} empty. Whatever the wait
     * leads to has then gathered all of it before its own turn comes.
     *
     * @param done for each value, the part of its child that has been ticked and fired, or is in {@code fresh}
     */
    private void propagate(
            int first,
            Forest.Root fresh,
            NodeBuilder result,
            NodeBuilder done,
            Relation tick,
            ClosedImage ticking,
            SaturationScope scope,
            FollowUpChoice frontier) {
        for (int value = first; fresh.get() != Forest.EMPTY; value = tick.arcs(value).target) {
            forest.meter.spend(1);
            if (scope.canMove(value)) {
                scope.moves().addTo(result, value, fresh.get(), true);
            }
            Arc wait = tick.arcs(value);
            int next = wait.target;
            int later = wait == Arc.END || next == value ? Forest.EMPTY : ticking.follow(value, fresh.get());
            if (later == Forest.EMPTY || rests(tick, next) || result.child(next) != done.child(next)) {
                fresh.set(Forest.EMPTY);
                if (result.add(next, later)) {
                    result.enqueue(next);
                }
            } else {
                long grown = frontier.absorb(result.child(next), later);
                fresh.set(SetOperations.added(grown));
                result.replace(next, SetOperations.whole(grown));
                done.replace(next, SetOperations.whole(grown));
            }
            forest.tidy();
        }
        if (milestones.isDue()) {
            int known = forest.copy(result, first, result.child(first));
            for (Frame frame : frames.reversed()) {
                known = forest.copy(frame.node, frame.value, known);
            }
            milestones.add(known, () -> doneParts(new Frame(result, done, first)));
        }
    }

    private List<Integer> doneParts(Frame lowest) {
        List<Integer> parts = new ArrayList<>();
        for (int level = 0; level <= frames.size(); level++) {
            Frame own = level < frames.size() ? frames.get(level) : lowest;
            int part = forest.copy(own.done, own.value, own.done.child(own.value));
            for (Frame above : frames.subList(0, level).reversed()) {
                part = part == Forest.EMPTY ? part : forest.nodes.make(above.value, part);
            }
            parts.add(part);
        }
        return parts;
    }

    /** Returns the one value that some done parts begin with, unless all are empty. */
    private int valueOf(List<Integer> doneParts) {
        for (int part : doneParts) {
            if (part != Forest.EMPTY) {
                return forest.nodes.value(part, 0);
            }
        }
        return NodeBuilder.NO_VALUE;
    }

    private static boolean rests(Relation tick, int value) {
        Arc wait = tick.arcs(value);
        return wait != Arc.END && wait.target == value;
    }
}
