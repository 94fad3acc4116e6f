package org.reachline.explore.forward;

import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.reachline.explore.tables.StretchCursor;
import org.reachline.explore.tables.TableStretch;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.states.clocks.ClockSets;
import org.reachline.states.markings.MarkingCollector;
import org.reachline.states.markings.MarkingDiagram;
import org.reachline.states.markings.MarkingDiagram.Kind;
import org.reachline.states.symbolic.SetGraph;
import org.reachline.states.symbolic.StateSets;
import org.reachline.states.symbolic.marking.MarkingCodec;

/** Lists an owner's finished markings as diagrams. One thread uses it at a time. */
final class MarkingLister implements AutoCloseable {
    /** Markings come group by group, so a part of them already shares most of what there is to share. */
    private static final int MARKINGS_AT_ONCE = 1 << 20;

    private final MarkingCodec codec;
    private final int mostBytes;
    private final MemoryAccount memory;
    private final MarkingCollector collector;
    private final LongMarkings longs;

    /** Gives an owner's markings, each once. */
    @FunctionalInterface
    interface Feed {
        /** Calls {@link #add(int[], int, long)} for one more, or returns false if it has given all. */
        boolean giveNext(MarkingLister lister);
    }

    MarkingLister(MarkingCodec codec, int mostBytes, MemoryAccount memory) {
        this.codec = codec;
        this.mostBytes = mostBytes;
        this.memory = memory;
        longs = new LongMarkings(codec);
        collector = new MarkingCollector(
                codec.nets().size(), longs::fieldsOf, longs.words(), mostBytes, memory.newAccount());
    }

    /** Takes the marking that begins at {@code at}, which has so many states. */
    void add(int[] markings, int at, long states) {
        if (states == ClockSets.TOO_MANY) {
            close();
        } else {
            add(Kind.ALL, markings, at, states);
        }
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
    boolean listSome(Feed feed) {
        int listed = 0;
        while (listed < MARKINGS_AT_ONCE && !collector.gaveUp() && feed.giveNext(this)) {
            listed++;
        }
        collector.flush();
        return listed == MARKINGS_AT_ONCE;
    }

    /** Lets each thread of a crew, which has one of the graphs, list some markings of the stretches. Returns whether more are left. */
    boolean listSome(List<SetGraph> graphs, Deque<TableStretch> stretches) {
        graphs.getFirst().sets().crew().run(member -> {
            ClockSets sets = graphs.get(member).sets().store();
            try (StretchCursor cursor = new StretchCursor(stretches, graphs.get(member));
                    MarkingLister own = new MarkingLister(codec, mostBytes, memory)) {
                Consumer<TableStretch> adder = next -> own.add(next.table.cells, next.slot, sets.size(next.visited()));
                own.listSome(_ -> cursor.giveNext(adder));
                take(own.finish());
            }
        });
        return !collector.gaveUp() && !stretches.isEmpty();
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
        collector.add(codec.configurationOf(markings, at), kind, longs.of(markings, at), states);
    }

    private synchronized void take(Optional<List<MarkingDiagram>> listed) {
        listed.ifPresentOrElse(diagrams -> diagrams.forEach(collector::add), collector::close);
    }
}
