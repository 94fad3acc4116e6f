package org.reachline.symbolic;

import static org.reachline.clocks.Sets.EMPTY;
import static org.reachline.clocks.Sets.UNIT;
import static org.reachline.symbolic.ShapeMemo.NUMBER;
import static org.reachline.symbolic.ShapeMemo.UNKNOWN;

import org.reachline.clocks.ClockSets;
import org.reachline.clocks.Prefetch;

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
    private final SmallSets smallSets;
    private final ShapeMemo images;
    private final ShapeMemo counts;
    private final MemoPolicy policy;
    private final int[] unknown = new int[Prefetch.AT_ONCE];
    private int computed;

    Images(LabelledSets labelled) {
        this.labelled = labelled;
        actions = labelled.actions;
        smallSets = labelled.smallSets;
        sets = labelled.diagrams();
        images = labelled.images;
        counts = labelled.counts;
        policy = labelled.policy;
    }

    /** Finds the images of some moves, and drops those that have none. */
    void find(StateSets from, Moves moves) {
        images.findRecords(from, from.records);
        computed = 0;
        for (int start = 0; start < moves.size; start += Prefetch.AT_ONCE) {
            int count = recall(images, from, moves, start, 0);
            for (int index = 0; index < count; index++) {
                int move = unknown[index];
                moves.images[move] = image(from, moves.sources[move], moves.effects[move]);
            }
        }
        policy.record(moves.size, computed);
        moves.dropEmpty();
    }

    /** Counts the edges of some moves. */
    void countEdges(StateSets from, Moves moves) {
        counts.findRecords(from, from.records);
        for (int start = 0; start < moves.size; start += Prefetch.AT_ONCE) {
            int count = recall(counts, from, moves, start, NUMBER);
            for (int move = start; move < Math.min(moves.size, start + Prefetch.AT_ONCE); move++) {
                moves.edges[move] = moves.images[move];
            }
            for (int index = 0; index < count; index++) {
                int move = unknown[index];
                moves.edges[move] = edges(from, moves.sources[move], moves.effects[move]);
            }
        }
    }

    /** Puts a memo's answers for some moves from one on into their images. Returns how many it lists as {@link #unknown}. */
    private int recall(ShapeMemo memo, StateSets from, Moves moves, int start, int topicFlag) {
        int count = 0;
        for (int move = start, end = Math.min(moves.size, start + Prefetch.AT_ONCE); move < end; move++) {
            int answer = memo.get(from.records[moves.sources[move]], moves.effects[move] | topicFlag);
            moves.images[move] = answer;
            if (answer == UNKNOWN) {
                unknown[count++] = move;
            }
        }
        if (count > 1) {
            actions.prefetch(from, moves, unknown, count);
        }
        return count;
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
            FewStates few = smallSets.statesOf(set, shape);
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
        FewStates few = smallSets.statesOf(set, shape);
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
            images.put(record, set, shape.id, effect, image);
        }
        return image;
    }

    private int computeImage(StateSets from, int source, int effect) {
        int set = from.sets[source];
        if (isIdentity(from.shapes[source], effect)) {
            return set;
        }
        int ofFew = smallSets.image(set, from.shapes[source], effect);
        if (ofFew != SmallSets.DECLINED) {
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
            edges = isIdentity(shape, effect) ? sets.size(set) : smallSets.edges(set, shape, effect);
            if (edges == SmallSets.DECLINED) {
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
