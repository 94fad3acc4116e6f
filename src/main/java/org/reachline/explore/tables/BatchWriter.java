package org.reachline.explore.tables;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.function.IntConsumer;
import org.reachline.platform.store.NumberWriter;
import org.reachline.states.clocks.SetWriter;
import org.reachline.states.symbolic.ClockLayouts;
import org.reachline.states.symbolic.LabelledSets;
import org.reachline.states.symbolic.SetGraph;

/**
 * Writes batches for one {@link BatchReader}, which reads them in order. Each layout, set and node is spelled out once in
 * all of them, and later named by a number. It is of no use after a collection.
 *
 * <p>A batch begins with its sender plus 1, or 0 if it stands alone, and its kind. Then come, for
 * each marking, its words, its label, its visited set and its pending set. A label is a number below 2^30 that means something to the caller. It takes a byte if it is close to the one before.
 * A batch of a table has only the words and the visited set.
 *
 * <p>A batch of <i>runs</i> is for sets that are not interned, and so are soon gone at both ends. Each run is a count and so many markings,
 * and names no node of an earlier run.
 */
public final class BatchWriter {
    public static final int ALONE = -1;

    // The kinds of batches. One of a table or of runs stands alone.
    static final int LATER = 0;
    static final int FIRST = 1;
    static final int OF_TABLE = 2;
    static final int OF_RUNS = 3;

    private final ClockLayouts layouts;
    private final SetWriter sets;
    private final int words;
    private final int sender;
    private final Int2IntOpenHashMap layoutNumbers = new Int2IntOpenHashMap();
    private final IntConsumer writeLayout = this::writeLayout;
    private NumberWriter out;
    private int lastLabel;

    BatchWriter(LabelledSets store, int words, int sender, int kind) {
        this.words = words;
        this.sender = sender;
        layouts = store.layouts();
        sets = store.store().newWriter();
        out = new NumberWriter().write(sender + 1).write(kind);
    }

    /** Returns a writer whose batch stands alone. */
    public static BatchWriter alone(SetGraph graph) {
        return new BatchWriter(graph.sets(), graph.codec().words(), ALONE, FIRST);
    }

    /** The marking's words begin at {@code at}. */
    public void add(int[] markings, int at, int visited, int pending) {
        add(markings, at, visited, pending, 0);
    }

    void add(int[] markings, int at, int visited, int pending, int label) {
        out.writeWords(markings, at, words);
        out.write(label >= lastLabel ? 2 * (label - lastLabel) : 2 * (lastLabel - label) - 1);
        lastLabel = label;
        sets.writeLabelled(visited, out, writeLayout);
        sets.writeLabelled(pending, out, writeLayout);
    }

    /** Forgets all that it has written, and begins a batch of a table at the end of some other bytes. */
    public void beginTable(NumberWriter into) {
        sets.forget();
        layoutNumbers.clear();
        out = into.write(ALONE + 1).write(OF_TABLE);
    }

    /** Adds a marking to a batch of a table. */
    public void addVisited(int[] markings, int at, int visited) {
        out.writeWords(markings, at, words);
        sets.writeLabelled(visited, out, writeLayout);
    }

    /** Returns the bytes of the present batch so far. */
    public int length() {
        return out.length();
    }

    /** Returns how many nodes it and its reader remember. */
    int remembered() {
        return sets.size();
    }

    /** Ends a batch, and begins the next. */
    public byte[] finish() {
        byte[] batch = out.toBytes();
        out = new NumberWriter().write(sender + 1).write(LATER);
        return batch;
    }

    /** So many markings follow, at most {@link org.reachline.states.symbolic.StateSets#CAPACITY}. */
    void beginRun(int markings) {
        sets.forget();
        out.write(markings);
    }

    /** A pending set is about to be added. */
    void prefetch(int pending) {
        sets.prefetch(pending);
    }

    private void writeLayout(int layout) {
        int number = layoutNumbers.get(layout);
        out.write(number);
        if (number == 0) {
            layoutNumbers.put(layout, layoutNumbers.size() + 1);
            ClockLayouts.write(layouts.get(layout), out);
        }
    }
}
