package org.reachline.explore.words;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import org.reachline.model.State;
import org.reachline.states.symbolic.StateSets;
import org.reachline.states.symbolic.TimingShape;
import org.reachline.states.symbolic.marking.MarkingCodec;
import org.reachline.states.words.ClockFields;
import org.reachline.states.words.WordGraph;
import org.reachline.states.words.WordList;

/** Visits a few markings of a {@link WordStore} at a time. It expands and counts their new words, and posts the successors. One thread uses it. */
public final class WordExpander implements WordGraph.Visitor {
    /** Work is counted in words that are read or written. A visit and a letter cost about this much besides. */
    public static final int WORK_PER_VISIT = 8;

    private static final int WORK_PER_LETTER = 2;

    /** So many words stay in the processor's cache while they are expanded. */
    private static final int WORDS_AT_ONCE = 1 << 11;

    public final WordGraph graph;

    private final MarkingCodec codec;
    private final WordStore store;
    private final WordPost post;
    private final WordCensus census;
    private final Watch watch;
    private final StateSets sources;
    private final IntArrayList firstVisits = new IntArrayList();
    private final int[] taken = new int[StateSets.CAPACITY];

    // These are by source.
    private final int[] keyBytes = new int[StateSets.CAPACITY];
    private final int[] depths = new int[StateSets.CAPACITY];

    private int atOnce = 1;
    private long work;

    /** Is shown the {@link WordGraph#sources}. */
    public interface Watch {
        /** Some, at least one, were never visited before. */
        void seeMarkings(IntArrayList sources);

        /** One has a state that no edge leaves. */
        void seeDeadlock(int source);

        void recordWork(int shard, long work);
    }

    public WordExpander(
            WordGraph graph, MarkingCodec codec, WordStore store, WordPost post, WordCensus census, Watch watch) {
        this.graph = graph;
        this.codec = codec;
        this.store = store;
        this.post = post;
        this.census = census;
        this.watch = watch;
        sources = graph.sources;
    }

    /** Adds a state at the present depth. It is reachable, and fits the codec. */
    public void offer(State state) {
        post.send(
                LetterKind.OFFER,
                codec.pack(state),
                0,
                depths[0],
                graph.wordOf(state),
                graph.fieldsOf(state).keyBytes());
        post.deliver();
    }

    /** Visits some markings, with at most about so many words, and returns the work. */
    public long visitSome(int mostWords) {
        begin();
        int count = store.takeTurns(taken, atOnce);
        int done = 0;
        while (done < count && work <= Math.min(mostWords, WORDS_AT_ONCE)) {
            visit(taken[done++], mostWords);
        }
        atOnce = done < count ? done : Math.min(2 * atOnce, sources.capacity());
        while (count > done) {
            store.putBack(taken[--count]);
        }
        if (!firstVisits.isEmpty()) {
            watch.seeMarkings(firstVisits);
        }
        return expand();
    }

    /**
     * A pass over the visited words in a {@link org.reachline.explore.shard.ShardRepair}. It counts them anew, since the former sums were of the
     * states that this owner had expanded, wherever those are now. No marking is visited meanwhile.
     */
    public final class Refiring {
        private final BitSet lost;
        private int number = store.after(0);
        private int slot;

        public Refiring(BitSet lost) {
            this.lost = lost;
            census.clear();
        }

        public boolean isDone() {
            return number == 0;
        }

        /** Expands about so many words again, and returns the work. */
        public long advance(int mostWords) {
            begin();
            int most = Math.min(mostWords, WORDS_AT_ONCE);
            while (number != 0 && work <= most && sources.size < sources.capacity()) {
                int before = graph.words.size;
                slot = store.readVisited(number, slot, most, graph.words);
                work += WORK_PER_VISIT + graph.words.size - before;
                if (graph.words.size > before) {
                    addSource(store.markingOf(number), 0, store.depthOf(number), store.keyBytesOf(number));
                }
                number = slot == 0 ? store.after(number) : number;
            }
            post.sendOnlyTo(lost);
            long done = expand();
            post.sendOnlyTo(null);
            return done;
        }
    }

    private void begin() {
        graph.clear();
        firstVisits.clear();
        work = 1;
    }

    private void visit(int number, int mostWords) {
        WordList words = graph.words;
        int before = words.size;
        boolean first = store.statesOf(number) == 0;
        int read = store.visit(number, mostWords, words);
        int fresh = words.size - before;
        work += WORK_PER_VISIT + read;
        watch.recordWork(store.shardOf(number), WORK_PER_VISIT + read + 2L * fresh);
        if (fresh > 0) {
            if (first) {
                firstVisits.add(sources.size);
            }
            addSource(store.markingOf(number), 0, store.depthOf(number), store.keyBytesOf(number));
        }
    }

    private void addSource(int[] markings, int at, int depth, int bytes) {
        depths[sources.size] = depth;
        keyBytes[sources.size] = bytes;
        graph.addSource(markings, at);
    }

    private long expand() {
        long imageWork = graph.expand(this);
        for (int source = 0; source < sources.size; source++) {
            TimingShape shape = graph.shapeOf(source);
            census.addStates(shape.configuration, graph.statesOf(source), graph.moves.exits(graph.listOf(source)));
            if (shape.instant && hasOpenSwitch(source) && isUrgent(source)) {
                flag(source);
            }
        }
        post.deliver();
        return work + imageWork;
    }

    @Override
    public void rests(int source, boolean stuck) {
        flag(source);
        if (stuck && hasOpenSwitch(source)) {
            census.noteSwitchOnly(graph.shapeOf(source).configuration);
        } else if (stuck) {
            watch.seeDeadlock(source);
        }
    }

    @Override
    public void moves(int source, int move, int steps, long edges, WordList image, ClockFields fields) {
        census.addEdges(graph.shapeOf(source).configuration, graph.moves.stepOf(move), edges);
        post.sendAlong(move, depths[source] + steps, image, fields.keyBytes());
        work += WORK_PER_LETTER;
    }

    private boolean hasOpenSwitch(int source) {
        return graph.moves.hasOpenSwitch(graph.listOf(source));
    }

    private boolean isUrgent(int source) {
        int configuration = graph.shapeOf(source).configuration;
        return codec.nets().hasUrgentSwitch(configuration)
                && codec.nets().isUrgent(configuration, codec.unpackTokens(sources.markings, source * sources.words));
    }

    private void flag(int source) {
        post.send(LetterKind.FLAG, sources.markings, source * sources.words, 0, graph.words, keyBytes[source]);
    }
}
