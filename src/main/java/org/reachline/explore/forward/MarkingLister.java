package org.reachline.explore.forward;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.reachline.explore.tables.MarkingStore;
import org.reachline.explore.tables.StoreCursor;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.states.markings.MarkingCollector;
import org.reachline.states.markings.MarkingDiagram;
import org.reachline.states.markings.MarkingDiagram.Kind;
import org.reachline.states.markings.PackedField;
import org.reachline.states.markings.PlaceGroup;
import org.reachline.states.symbolic.SetGraph;
import org.reachline.states.symbolic.StateSets;
import org.reachline.states.symbolic.marking.MarkingCodec;
import org.reachline.states.symbolic.marking.MarkingField;

/** Lists an owner's finished markings as diagrams. One thread uses it at a time. */
final class MarkingLister implements AutoCloseable {
    /** Markings come group by group, so a part of them already shares most of what there is to share. */
    private static final int MARKINGS_AT_ONCE = 1 << 20;

    private final MarkingCodec codec;
    private final Feed feed;
    private final MarkingCollector collector;
    private final long[] marking;

    /** Gives an owner's markings, each once. */
    @FunctionalInterface
    interface Feed {
        /** Calls {@link #add(int[], int, long)} for one more, or returns false if it has given all. */
        boolean giveNext(MarkingLister lister);
    }

    MarkingLister(MarkingCodec codec, Feed feed, int mostBytes, MemoryAccount memory) {
        this.codec = codec;
        this.feed = feed;
        marking = new long[Math.ceilDiv(codec.words(), 2)];
        collector = new MarkingCollector(
                codec.nets().size(), this::fieldsOf, marking.length, mostBytes, memory.newAccount());
    }

    static Feed feedOf(SetGraph graph, MarkingStore store) {
        StoreCursor cursor = new StoreCursor(store);
        return lister -> {
            boolean any = cursor.advance();
            if (any) {
                lister.add(cursor.markings, cursor.at, graph.sets().diagrams().size(cursor.visited));
            }
            return any;
        };
    }

    /** Takes the marking that begins at {@code at}, which has so many states. */
    void add(int[] markings, int at, long states) {
        add(Kind.ALL, markings, at, states);
    }

    /** Takes all the states of a source, whose moves have been found. Every source with a state at rest must come here. Several threads may call this, each with its own graph. */
    void addIfAtRest(SetGraph own, StateSets states, int source) {
        int set = states.sets[source];
        if (own.anyAtRest(states, source, set)) {
            add(Kind.AT_REST, states.markings, source * states.words, 1);
            if (own.anyStuck(states, source, set)) {
                add(Kind.STUCK, states.markings, source * states.words, 1);
            }
        }
    }

    /** Returns whether more markings are left. */
    boolean listSome() {
        int listed = 0;
        while (listed < MARKINGS_AT_ONCE && !collector.gaveUp() && feed.giveNext(this)) {
            listed++;
        }
        collector.flush();
        return listed == MARKINGS_AT_ONCE;
    }

    /** Returns the diagrams, unless they were too large. */
    Optional<List<MarkingDiagram>> finish() {
        return collector.finish();
    }

    @Override
    public void close() {
        collector.close();
    }

    private synchronized void add(Kind kind, int[] markings, int at, long states) {
        Arrays.fill(marking, 0);
        for (int word = 0; word < codec.words(); word++) {
            marking[word / 2] |= Integer.toUnsignedLong(markings[at + word]) << (word % 2 * Integer.SIZE);
        }
        collector.add(codec.configurationOf(markings, at), kind, marking, states);
    }

    private List<PackedField> fieldsOf(int configuration) {
        return Arrays.stream(codec.fields(configuration).all())
                .map(field -> new PackedField(
                        field.word * Integer.SIZE + field.shift,
                        Integer.bitCount(field.mask),
                        new PlaceGroup(field.places, value -> tokensOf(field, value))))
                .toList();
    }

    private static long[] tokensOf(MarkingField field, int value) {
        return IntStream.range(0, field.places.length)
                .mapToLong(index -> field.tokens(value, index))
                .toArray();
    }
}
