package org.reachline.compose.diagram;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntBinaryOperator;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;

/** Makes and combines relations, and accounts for their memory until it is closed. */
public final class Relations implements AutoCloseable {
    private static final int BYTES_PER_RELATION = 256;
    private static final int BYTES_PER_ARC = 32;
    private static final int WORK_PER_VALUE = 8;

    /** Lists of more arcs are kept only while relations are small. Concurrent firing can give a value thousands. */
    private static final int MAX_ARCS_ALWAYS_KEPT = 64;

    private static final long SMALL_BYTES = 64 << 20;

    private final Forest forest;
    private long bytes;

    public Relations(Forest forest) {
        this.forest = forest;
    }

    /** Returns the relation that has these arcs for each value. */
    public Relation of(IntFunction<Arc> rule) {
        charge(BYTES_PER_RELATION);
        forest.meter.spend(WORK_PER_VALUE);
        return new Relation(forest.cache.newOperations(Relation.OPERATIONS), new MeteredRule(rule), this::keep);
    }

    /**
     * Returns a filter, which has at most one arc for each value, and that to the value itself.
     *
     * @param firstAlike gives the value that stands for one and for itself. Only those are put to the rule.
     */
    public Relation filter(IntUnaryOperator firstAlike, IntFunction<Arc> rule) {
        Relation[] filter = new Relation[1];
        filter[0] = of(value -> {
            int first = firstAlike.applyAsInt(value);
            if (first == value) {
                return rule.apply(value);
            }
            Arc same = filter[0].arcs(first);
            return same == Arc.END ? same : Arc.to(value, same.below);
        });
        return filter[0];
    }

    /** Returns the relation that leaves the first value alone. */
    public Relation above(Relation below) {
        return below == Relation.IDENTITY ? below : of(value -> Arc.to(value, below));
    }

    /** Takes for each level the relation that starts there, and returns all their pairs over whole vectors. */
    public Optional<Relation> fromTop(List<Optional<Relation>> byLevel) {
        Optional<Relation> below = Optional.empty();
        for (Optional<Relation> here : byLevel.reversed()) {
            List<Relation> members = Stream.concat(here.stream(), below.map(this::above).stream())
                    .toList();
            below = members.isEmpty() ? Optional.empty() : Optional.of(union(members));
        }
        return below;
    }

    /** Returns all pairs of some relations of one level, none of which is the identity. */
    public Relation union(List<Relation> members) {
        if (members.size() == 1) {
            return members.getFirst();
        }
        return of(value -> {
            Arc all = Arc.END;
            for (Relation member : members) {
                for (Arc arc = member.arcs(value); arc != Arc.END; arc = arc.next) {
                    all = new Arc(arc.target, arc.below, arc.labels, all);
                }
            }
            return all;
        });
    }

    /**
     * Returns the same paths with the same labels, but arcs that only pass a value on are joined into one. So one walk down
     * a set serves all steps that leave its upper levels alone.
     */
    public Relation joined(Relation relation) {
        return joined(List.of(relation), new HashMap<>());
    }

    private Relation joined(List<Relation> members, Map<List<Relation>, Relation> known) {
        return known.computeIfAbsent(
                members,
                _ -> of(value -> {
                    Arc all = Arc.END;
                    List<Relation> passing = new ArrayList<>();
                    for (Relation member : members) {
                        for (Arc arc = member.arcs(value); arc != Arc.END; arc = arc.next) {
                            if (arc.target == value && arc.labels.isEmpty() && arc.below != Relation.IDENTITY) {
                                passing.add(arc.below);
                            } else {
                                all = new Arc(arc.target, arc.below, arc.labels, all);
                            }
                        }
                    }
                    forest.meter.spend(members.size());
                    passing.sort(Comparator.comparingInt(below -> below.operations));
                    return passing.isEmpty() ? all : new Arc(value, joined(passing, known), List.of(), all);
                }));
    }

    /** Returns the pairs of a relation whose first vector passes a filter, which has at most one arc for each value. */
    public Relation where(Relation relation, Relation filter) {
        return where(relation, filter, new HashMap<>());
    }

    private Relation where(Relation relation, Relation filter, Map<List<Relation>, Relation> known) {
        if (filter == Relation.IDENTITY || relation == Relation.IDENTITY) {
            return filter == Relation.IDENTITY ? relation : filter;
        }
        return known.computeIfAbsent(
                List.of(relation, filter),
                _ -> of(value -> {
                    Arc passed = filter.arcs(value);
                    Arc all = Arc.END;
                    for (Arc arc = relation.arcs(value); passed != Arc.END && arc != Arc.END; arc = arc.next) {
                        all = new Arc(arc.target, where(arc.below, passed.below, known), arc.labels, all);
                    }
                    return all;
                }));
    }

    /** Returns the pairs of a relation over whole vectors that a test accepts at each level. */
    public Relation filtered(Relation relation, PairTest accepted) {
        return derive(
                relation,
                0,
                new HashMap<>(),
                (_, value) -> value,
                (level, value, target) -> accepted.test(level, value, target) ? target : NodeBuilder.NO_VALUE);
    }

    /**
     * Returns a filter that pairs a vector with itself once for each pair that the relation has for its view.
     *
     * @param view maps a level and a value to the value that the relation is asked about
     */
    public Relation test(Relation relation, IntBinaryOperator view) {
        return derive(relation, 0, new HashMap<>(), view, (_, value, _) -> value);
    }

    @Override
    public void close() {
        forest.meter.free(bytes);
        bytes = 0;
    }

    /** Tests what a relation does at one level. */
    public interface PairTest {
        boolean test(int level, int value, int target);
    }

    private interface Retarget {
        int apply(int level, int value, int target);
    }

    private Relation derive(
            Relation base, int level, Map<Relation, Relation> derived, IntBinaryOperator view, Retarget retarget) {
        if (base == Relation.IDENTITY) {
            return base;
        }
        return derived.computeIfAbsent(
                base,
                _ -> of(value -> {
                    Arc all = Arc.END;
                    for (Arc arc = base.arcs(view.applyAsInt(level, value)); arc != Arc.END; arc = arc.next) {
                        int target = retarget.apply(level, value, arc.target);
                        if (target != NodeBuilder.NO_VALUE) {
                            all = new Arc(
                                    target, derive(arc.below, level + 1, derived, view, retarget), arc.labels, all);
                        }
                    }
                    return all;
                }));
    }

    private boolean keep(Arc arcs) {
        int count = 0;
        for (Arc arc = arcs; arc != Arc.END; arc = arc.next) {
            count++;
        }
        forest.meter.spend(WORK_PER_VALUE + count);
        return keeps(count, BYTES_PER_ARC);
    }

    /** Whether a list of so many arcs is to be kept. If so, it is accounted for. */
    boolean keeps(int count, int bytesEach) {
        boolean kept = count <= MAX_ARCS_ALWAYS_KEPT || bytes < SMALL_BYTES;
        if (kept) {
            charge((long) bytesEach * count);
        }
        return kept;
    }

    /** Accounts for what the rules of its relations hold. */
    public void charge(long more) {
        forest.meter.allocate(more);
        bytes += more;
    }

    /** Accounts for the work of those rules, as {@link Meter#spend} does. */
    public void spend(int units) {
        forest.meter.spend(units);
    }

    private final class MeteredRule implements IntFunction<Arc> {
        private final IntFunction<Arc> rule;
        private int highestValue;

        MeteredRule(IntFunction<Arc> rule) {
            this.rule = rule;
        }

        @Override
        public Arc apply(int value) {
            charge((long) Long.BYTES * Math.max(0, value - highestValue));
            highestValue = Math.max(highestValue, value);
            return rule.apply(value);
        }
    }
}
