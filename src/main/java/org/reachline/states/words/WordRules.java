package org.reachline.states.words;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.objects.ObjectArrayList;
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
    private static final long BYTES_PER_EFFECT = 32;

    private final SetGraph graph;
    private final MemoryAccount memory;
    private final Map<LongArrayList, ClockFields> fieldsByStops = new HashMap<>();
    private final Map<List<Object>, WordTiming> timingsByDescription = new HashMap<>();
    private final Map<LongArrayList, Integer> actionsByDescription = new HashMap<>();
    private final ObjectArrayList<WordAction> actions = new ObjectArrayList<>();

    // These are by the numbers of the shapes.
    private final ObjectArrayList<TimingShape> shapes = new ObjectArrayList<>();
    private final ObjectArrayList<WordTiming> timings = new ObjectArrayList<>();

    /** By a shape in the high half, and an effect in the low. */
    private final Long2IntOpenHashMap actionsByEffect = new Long2IntOpenHashMap();

    WordRules(SetGraph graph, MemoryAccount memory) {
        this.graph = graph;
        this.memory = memory;
    }

    /** Returns the number by which the other methods know a shape. */
    int learn(TimingShape shape) {
        if (shape.id >= shapes.size() || shapes.get(shape.id) == null) {
            addShape(shape);
        }
        return shape.id;
    }

    TimingShape shape(int number) {
        return shapes.get(number);
    }

    WordTiming timingOf(int shape) {
        return timings.get(shape);
    }

    /** Returns the number of an {@link #action}. */
    int actionOf(int shape, int effect) {
        long key = (long) shape << Integer.SIZE | effect;
        int number = actionsByEffect.getOrDefault(key, -1);
        if (number < 0) {
            memory.take(BYTES_PER_EFFECT);
            number = findAction(shape(shape), graph.effect(effect));
            actionsByEffect.put(key, number);
        }
        return number;
    }

    WordAction action(int number) {
        return actions.get(number);
    }

    ClockFields fieldsOf(IndexedNet net, int[] places) {
        long[] stops = new long[places.length];
        Arrays.setAll(stops, clock -> net.stop(places[clock]));
        return fieldsOf(stops);
    }

    private void addShape(TimingShape shape) {
        IndexedNet net = graph.codec().nets().get(shape.configuration);
        WordTiming timing = new WordTiming(shape, net, fieldsOf(net, shape.clocks));
        while (shapes.size() <= shape.id) {
            shapes.add(null);
            timings.add(null);
        }
        shapes.set(shape.id, shape);
        timings.set(shape.id, timingsByDescription.computeIfAbsent(timing.description(), _ -> {
            memory.take(BYTES_EACH + BYTES_PER_CLOCK * timing.deadlines.length);
            return timing;
        }));
    }

    private int findAction(TimingShape shape, Effect effect) {
        ClockFields source = timingOf(shape.id).fields;
        TargetClocks clocks = graph.targetsOf(shape, effect);
        return actionsByDescription.computeIfAbsent(WordAction.describe(shape, source, effect, clocks), description -> {
            memory.take(BYTES_EACH + (long) Long.BYTES * description.size());
            actions.add(new WordAction(shape, source, effect, clocks, fieldsOf(clocks.stops())));
            return actions.size() - 1;
        });
    }

    private ClockFields fieldsOf(long[] stops) {
        return fieldsByStops.computeIfAbsent(LongArrayList.wrap(stops), _ -> {
            memory.take(BYTES_EACH + BYTES_PER_CLOCK * stops.length);
            return new ClockFields(fieldsByStops.size(), stops);
        });
    }
}
