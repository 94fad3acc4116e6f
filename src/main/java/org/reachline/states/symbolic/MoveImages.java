package org.reachline.states.symbolic;

import static org.reachline.states.clocks.Sets.EMPTY;
import static org.reachline.states.symbolic.ShapeMemo.NUMBER;
import static org.reachline.states.symbolic.ShapeMemo.UNKNOWN;

import org.reachline.states.clocks.ClockSets;
import org.reachline.states.clocks.Prefetch;

/**
 * What moves do to the sets of their sources: their images, how many edges they have, and which states have none. Markings
 * share sets and shapes, so the memos of the {@link LabelledSets} have most answers. One thread uses it at a time.
 */
final class MoveImages {
    // Topics that no effect has.
    private static final int STUCK = NUMBER;
    private static final int STARTS = 2 | NUMBER;
    private static final int AT_REST = 4 | NUMBER;
    private static final int RESTING_WITH_STEP = 6 | NUMBER;

    private static final long MOST_EDGES_BESIDE_IMAGE = (1 << (ShapeMemo.ANSWER_BITS - ShapeMemo.SET_BITS)) - 1;

    private final SetKind kind;
    private final ClockSets sets;
    private final ClockEffects<?, ?> actions;
    private final ShapeMemo images;
    private final ShapeMemo counts;
    private final MemoPolicy policy;
    private final int[] unknown = new int[Prefetch.AT_ONCE];
    private final int[] results = new int[Prefetch.AT_ONCE];
    private final RepeatedMoves repeats = new RepeatedMoves();
    private int computed;

    MoveImages(LabelledSets labelled) {
        kind = labelled.kind;
        actions = kind.effects();
        sets = kind.store();
        images = labelled.images;
        counts = labelled.counts;
        policy = labelled.policy;
    }

    boolean areZones() {
        return kind instanceof ZoneKind;
    }

    /** Finds the images of some moves, and drops those that have none. */
    void find(StateSets from, Moves moves) {
        images.findRecords(from, from.records);
        computed = 0;
        for (int start = 0; start < moves.size; start += Prefetch.AT_ONCE) {
            int count = recall(images, from, moves, start, 0);
            if (count > 0) {
                computeUnknown(from, moves, repeats.setAside(from, moves, unknown, count));
                repeats.copyAnswers(moves);
            }
        }
        policy.record(moves.size, computed);
        moves.unpackAnswers();
    }

    /** Computes the answers for the {@link #unknown} moves. The images that are to be remembered are interned together. */
    private void computeUnknown(StateSets from, Moves moves, int count) {
        actions.prefetch(from, moves, unknown, count);
        int kept = 0;
        for (int index = 0; index < count; index++) {
            int move = unknown[index];
            int image = computeImage(from, moves.sources[move], moves.effects[move]);
            moves.edges[move] = image;
            if (remembers(from, moves.sources[move])) {
                unknown[kept] = move;
                results[kept++] = image;
            }
        }
        sets.internAll(results, kept);
        for (int index = 0; index < kept; index++) {
            int move = unknown[index];
            int source = moves.sources[move];
            long answer = recall(images, from.sets[source], from.shapes[source], topicOf(moves.effects[move]));
            moves.edges[move] =
                    answer != UNKNOWN ? answer : rememberImage(from, source, moves.effects[move], results[index]);
        }
    }

    /** Counts the edges of some moves. */
    void countEdges(StateSets from, Moves moves) {
        counts.findRecords(from, from.records);
        for (int start = 0; start < moves.size; start += Prefetch.AT_ONCE) {
            int count = recall(counts, from, moves, start, NUMBER);
            actions.prefetch(from, moves, unknown, count);
            for (int index = 0; index < count; index++) {
                int move = unknown[index];
                moves.edges[move] = edges(counts, from, moves.sources[move], moves.effects[move]);
            }
        }
    }

    /** Counts the edges that did not come with the images. */
    void completeEdges(StateSets from, Moves moves) {
        for (int move = 0; move < moves.size; move++) {
            if (moves.edges[move] == 0) {
                moves.edges[move] = edges(images, from, moves.sources[move], moves.effects[move]);
            }
        }
    }

    /** Puts a memo's answers for some moves from one on into their edges. Returns how many it lists as {@link #unknown}. */
    private int recall(ShapeMemo memo, StateSets from, Moves moves, int start, int topicFlag) {
        int count = 0;
        for (int move = start, end = Math.min(moves.size, start + Prefetch.AT_ONCE); move < end; move++) {
            long answer = memo.get(from.records[moves.sources[move]], topicOf(moves.effects[move]) | topicFlag);
            moves.edges[move] = answer;
            if (answer == UNKNOWN) {
                unknown[count++] = move;
            }
        }
        return count;
    }

    /** Whether a source passes a moment in the guard of an effect that is a test. */
    boolean passes(StateSets from, int source, int test) {
        if (from.guardTest != null) {
            return from.guardTest.passes(source, test);
        }
        if (!remembers(from, source)) {
            return computeImage(from, source, test) != EMPTY;
        }
        long answer = recall(images, from.sets[source], from.shapes[source], topicOf(test));
        if (answer == UNKNOWN) {
            answer = rememberImage(from, source, test, sets.intern(computeImage(from, source, test)));
        }
        return answer != EMPTY;
    }

    /** Whether answers about a source are remembered. */
    boolean remembers(StateSets from, int source) {
        return from.guardTest == null && ClockSets.isInterned(from.sets[source]) && policy.remembers();
    }

    /** Returns the number that {@link #rememberStarts} was given for a source's set and shape, or {@link ShapeMemo#UNKNOWN}. */
    int recallStarts(StateSets from, int source) {
        return (int) recall(images, from.sets[source], from.shapes[source], STARTS);
    }

    void rememberStarts(StateSets from, int source, int number) {
        remember(images, from.sets[source], from.shapes[source], STARTS, number);
    }

    /** Whether a set has such a state at rest. Where no time passes, there are none. */
    boolean any(SetKind.Rest wanted, int set, TimingShape shape) {
        if (!shape.mayRest || set == EMPTY || (!shape.hasAnytime && wanted == SetKind.Rest.WITH_STEP)) {
            return false;
        }
        int topic = !shape.hasAnytime || wanted == SetKind.Rest.STUCK
                ? STUCK
                : wanted == SetKind.Rest.ANY ? AT_REST : RESTING_WITH_STEP;
        long answer = recall(images, set, shape, topic);
        if (answer == UNKNOWN) {
            answer = kind.any(topic == STUCK ? SetKind.Rest.STUCK : wanted, set, shape) ? 1 : 0;
            remember(images, set, shape, topic, answer);
        }
        return answer != 0;
    }

    /** Returns a move's interned image, and above that its edges if those are known and few, or else 0. */
    private long rememberImage(StateSets from, int source, int effect, int image) {
        int set = from.sets[source];
        TimingShape shape = from.shapes[source];
        computed++;
        long edges = image != EMPTY && from.counted[source] ? computeEdges(set, shape, effect) : 0;
        long answer = image | (edges <= MOST_EDGES_BESIDE_IMAGE ? edges << ShapeMemo.SET_BITS : 0);
        remember(images, set, shape, topicOf(effect), answer);
        if (edges > MOST_EDGES_BESIDE_IMAGE) {
            remember(images, set, shape, topicOf(effect) | NUMBER, edges);
        }
        return answer;
    }

    private int computeImage(StateSets from, int source, int effect) {
        return isIdentity(from.shapes[source], effect) ? from.sets[source] : kind.image(from, source, effect);
    }

    /** Returns 0 unless the source is counted. */
    private long edges(ShapeMemo memo, StateSets from, int source, int effect) {
        if (!from.counted[source]) {
            return 0;
        }
        long edges = recall(memo, from.sets[source], from.shapes[source], topicOf(effect) | NUMBER);
        if (edges == UNKNOWN) {
            edges = computeEdges(from.sets[source], from.shapes[source], effect);
            remember(memo, from.sets[source], from.shapes[source], topicOf(effect) | NUMBER, edges);
        }
        return edges;
    }

    private long computeEdges(int set, TimingShape shape, int effect) {
        return isIdentity(shape, effect) ? sets.size(set) : kind.edges(set, shape, effect);
    }

    private static int topicOf(int effect) {
        return (effect + 3) << 1;
    }

    private static boolean isIdentity(TimingShape shape, int effect) {
        return effect == Effects.UNTIMED && shape.instant;
    }

    private static long recall(ShapeMemo memo, int set, TimingShape shape, int topic) {
        return memo.get(memo.findRecord(set, shape.id), topic);
    }

    private static void remember(ShapeMemo memo, int set, TimingShape shape, int topic, long number) {
        if (ClockSets.isInterned(set)) {
            memo.put(memo.findRecord(set, shape.id), set, shape.id, topic, number);
        }
    }
}
