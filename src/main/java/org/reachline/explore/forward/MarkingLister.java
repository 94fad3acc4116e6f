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

    private final SetGraph graph;
    private final MarkingCodec codec;
    private final StoreCursor cursor;
    private final MarkingCollector collector;
    private final long[] marking;

    MarkingLister(SetGraph graph, MarkingStore store, int mostBytes, MemoryAccount memory) {
        this.graph = graph;
        codec = graph.codec();
        cursor = new StoreCursor(store);
        marking = new long[Math.ceilDiv(codec.words(), 2)];
        collector = new MarkingCollector(
                codec.nets().size(), this::fieldsOf, marking.length, mostBytes, memory.newAccount());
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
        for (; listed < MARKINGS_AT_ONCE && !collector.gaveUp() && cursor.advance(); listed++) {
            add(Kind.ALL, cursor.markings, cursor.at, graph.sets().diagrams().size(cursor.visited));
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
