package org.reachline.states.words;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.semantics.step.IndexedNet;
import org.reachline.states.symbolic.Effect;
import org.reachline.states.symbolic.SetGraph;
import org.reachline.states.symbolic.TargetClocks;
import org.reachline.states.symbolic.TimingShape;

/**
 * Finds the {@link WordTiming} of each shape, and the {@link WordAction}s of effects under it. Equal ones are one object, so that they
 * stay in the processor's cache. One thread uses it at a time.
 */
final class WordRules {
    // About what one such object takes of the heap.
    private static final long BYTES_EACH = 400;
    private static final long BYTES_PER_CLOCK = 24;

    private final SetGraph graph;
    private final MemoryAccount memory;
    private final Map<LongArrayList, ClockFields> fieldsByStops = new HashMap<>();
    private final List<WordTiming> timings = new ArrayList<>();
    private final List<WordAction> actions = new ArrayList<>();

    /** The indexes of those, by their descriptions. */
    private final Map<List<Object>, Integer> indexes = new HashMap<>();

    /** For each shape, the index of its timing, and then pairs of an effect and the index of its action, by rising effects. */
    private final List<int[]> rows = new ArrayList<>();

    WordRules(SetGraph graph, MemoryAccount memory) {
        this.graph = graph;
        this.memory = memory;
    }

    WordTiming timingOf(TimingShape shape) {
        return timings.get(rowOf(shape)[0]);
    }

    WordAction actionOf(TimingShape shape, int effect) {
        int[] row = rowOf(shape);
        int first = 0;
        for (int pairs = row.length / 2; pairs > 0; pairs /= 2) {
            first += pairs - pairs / 2 & (row[2 * (first + pairs / 2) + 1] - effect) >> 31;
        }
        int at = 2 * first + 1;
        return actions.get(at < row.length && row[at] == effect ? row[at + 1] : addAction(shape, effect, at));
    }

    ClockFields fieldsOf(IndexedNet net, int[] places) {
        long[] stops = new long[places.length];
        Arrays.setAll(stops, clock -> net.stop(places[clock]));
        return fieldsOf(stops);
    }

    private int[] rowOf(TimingShape shape) {
        return shape.id < rows.size() && rows.get(shape.id).length > 0 ? rows.get(shape.id) : addRow(shape);
    }

    private int[] addRow(TimingShape shape) {
        while (rows.size() <= shape.id) {
            rows.add(IntArrays.EMPTY_ARRAY);
        }
        IndexedNet net = graph.codec().nets().get(shape.configuration);
        WordTiming timing = new WordTiming(shape, net, fieldsOf(net, shape.clocks));
        int[] row = memory.newInts(1);
        row[0] = indexOf(timing, timing.description(), timings, timing.deadlines.length);
        rows.set(shape.id, row);
        return row;
    }

    private int addAction(TimingShape shape, int id, int at) {
        Effect effect = graph.effect(id);
        TargetClocks clocks = graph.targetsOf(shape, effect);
        WordAction action = new WordAction(shape, timingOf(shape).fields, effect, clocks, fieldsOf(clocks.stops()));
        int[] row = memory.resize(rowOf(shape), rowOf(shape).length + 2L);
        System.arraycopy(row, at, row, at + 2, row.length - at - 2);
        row[at] = id;
        row[at + 1] = indexOf(action, action.description(), actions, 0);
        rows.set(shape.id, row);
        return row[at + 1];
    }

    private <T> int indexOf(T rule, List<Object> description, List<T> all, int clocks) {
        return indexes.computeIfAbsent(description, _ -> {
            memory.take(BYTES_EACH + BYTES_PER_CLOCK * clocks);
            all.add(rule);
            return all.size() - 1;
        });
    }

    private ClockFields fieldsOf(long[] stops) {
        return fieldsByStops.computeIfAbsent(LongArrayList.wrap(stops), _ -> {
            memory.take(BYTES_EACH + BYTES_PER_CLOCK * stops.length);
            return new ClockFields(stops);
        });
    }
}
