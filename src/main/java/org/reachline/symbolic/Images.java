package org.reachline.symbolic;

import static org.reachline.clocks.Sets.EMPTY;
import static org.reachline.clocks.Sets.UNIT;
import static org.reachline.symbolic.ShapeMemo.NUMBER;
import static org.reachline.symbolic.ShapeMemo.UNKNOWN;

import org.reachline.clocks.ClockSets;

/**
 * What moves do to the sets of their sources: their images, how many edges they have, and which states have none. Markings
 * share sets and shapes, so the memos of the {@link LabelledSets} have most answers. One thread uses it at a time.
 */
final class Images {
    // Topics that no effect has.
    private static final int STUCK = NUMBER;
    private static final int STARTS = Integer.MAX_VALUE;

    private final LabelledSets labelled;
    private final ClockSets sets;
    private final ClockEffects actions;
    private final ManyClocks manyClocks;
    private final ShapeMemo images;
    private final ShapeMemo counts;
    private final MemoPolicy policy;
    private final int[] countRecords = new int[StateSets.CAPACITY];
    private int computed;

    Images(LabelledSets labelled) {
        this.labelled = labelled;
        actions = labelled.actions;
        manyClocks = labelled.manyClocks;
        sets = labelled.diagrams();
        images = labelled.images;
        counts = labelled.counts;
        policy = labelled.policy;
    }

    /** Finds the images of some moves, and drops those that have none. */
    void find(StateSets from, Moves moves) {
        images.findRecords(from, from.records);
        computed = 0;
        int kept = 0;
        for (int move = 0; move < moves.size; move++) {
            int source = moves.sources[move];
            int effect = moves.effects[move];
            int image = images.get(from.records[source], effect);
            if (image == UNKNOWN) {
                image = image(from, source, effect);
            }
            moves.set(kept, source, effect, moves.changes[move]);
            moves.images[kept] = image;
            kept += -image >>> 31;
        }
        policy.record(moves.size, computed);
        moves.size = kept;
    }

    /** Counts the edges of some moves. */
    void countEdges(StateSets from, Moves moves, SetGraph.EdgeCounts sink) {
        counts.findRecords(from, countRecords);
        for (int move = 0; move < moves.size; move++) {
            int source = moves.sources[move];
            long edges = counts.get(countRecords[source], moves.effects[move] | NUMBER);
            if (edges == UNKNOWN) {
                edges = edges(from, source, moves.effects[move]);
            }
            sink.add(from.shapes[source].configuration, moves.step(move), edges);
        }
    }

    /** Whether a source passes a moment in the guard of an effect that is a test. */
    boolean passes(StateSets from, int source, int test) {
        return image(from, source, test) != EMPTY;
    }

    /** Whether answers about a source are remembered. */
    boolean remembers(StateSets from, int source) {
        return ClockSets.isInterned(from.sets[source]) && policy.remembers();
    }

    /** Returns the number that {@link #rememberStarts} was given for a source's set and shape, or {@link ShapeMemo#UNKNOWN}. */
    int recallStarts(StateSets from, int source) {
        return recall(images, from.sets[source], from.shapes[source], STARTS);
    }

    void rememberStarts(StateSets from, int source, int number) {
        remember(images, from.sets[source], from.shapes[source], STARTS, number);
    }

    /** Counts the states of a set from which no wait leads to a step. Where no time passes, there are none. */
    long countStuck(int set, Shape shape) {
        if (!shape.mayRest || set == EMPTY) {
            return 0;
        }
        long stuck = recall(images, set, shape, STUCK);
        if (stuck == UNKNOWN) {
            FewStates few = manyClocks.statesOf(set, shape);
            stuck = few != null ? few.countStuck() : timing(set, shape).countStuck(sets.unlabel(set));
            remember(images, set, shape, STUCK, stuck);
        }
        return stuck;
    }

    /** Counts the states of a set in which time passes and nothing ever falls due. */
    long countAtRest(int set, Shape shape) {
        if (!shape.mayRest || set == EMPTY || !shape.hasAnytime) {
            return countStuck(set, shape);
        }
        FewStates few = manyClocks.statesOf(set, shape);
        return few != null ? few.countAtRest() : timing(set, shape).countAtRest(sets.unlabel(set));
    }

    private Timing timing(int set, Shape shape) {
        return actions.timing(sets.labelOf(set), shape);
    }

    private int image(StateSets from, int source, int effect) {
        int set = from.sets[source];
        Shape shape = from.shapes[source];
        if (!remembers(from, source)) {
            return computeImage(from, source, effect);
        }
        int record = images.findRecord(set, shape.id);
        int image = images.get(record, effect);
        if (image == UNKNOWN) {
            computed++;
            image = sets.intern(computeImage(from, source, effect));
            record = images.put(record, set, shape.id, effect, image);
        }
        from.records[source] = record;
        return image;
    }

    private int computeImage(StateSets from, int source, int effect) {
        int set = from.sets[source];
        if (isIdentity(from.shapes[source], effect)) {
            return set;
        }
        int ofFew = manyClocks.image(set, from.shapes[source], effect);
        if (ofFew != ManyClocks.DECLINED) {
            return ofFew;
        }
        Action action = actions.action(sets.labelOf(set), from.shapes[source], effect);
        if (action.guard == null) {
            return EMPTY;
        }
        if (action.waits && from.moments[source] == EMPTY) {
            from.moments[source] = action.timing.moments(sets.unlabel(set));
        }
        int moments = action.waits ? from.moments[source] : sets.unlabel(set);
        if (action.tests) {
            return sets.meets(moments, action.restriction) ? UNIT : EMPTY;
        }
        int image = sets.project(moments, action.projection);
        return image == EMPTY ? EMPTY : labelled.convert(image, action.normalisation);
    }

    private long edges(StateSets from, int source, int effect) {
        int set = from.sets[source];
        Shape shape = from.shapes[source];
        long edges = recall(counts, set, shape, effect | NUMBER);
        if (edges == UNKNOWN) {
            edges = isIdentity(shape, effect) ? sets.size(set) : manyClocks.edges(set, shape, effect);
            if (edges == ManyClocks.DECLINED) {
                edges = actions.action(sets.labelOf(set), shape, effect).edges(sets, sets.unlabel(set));
            }
            remember(counts, set, shape, effect | NUMBER, edges);
        }
        return edges;
    }

    private static boolean isIdentity(Shape shape, int effect) {
        return effect == Effects.UNTIMED && shape.instant;
    }

    private static int recall(ShapeMemo memo, int set, Shape shape, int topic) {
        return memo.get(memo.findRecord(set, shape.id), topic);
    }

    private static void remember(ShapeMemo memo, int set, Shape shape, int topic, long number) {
        if (number <= Integer.MAX_VALUE && ClockSets.isInterned(set)) {
            memo.put(memo.findRecord(set, shape.id), set, shape.id, topic, (int) number);
        }
    }
}
