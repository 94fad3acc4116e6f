package org.reachline.symbolic;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.reachline.clocks.Sets;
import org.reachline.symbolic.marking.MarkingCodec;

/** Finds the shapes and moves of markings of one configuration, a stage at a time. One thread uses it at a time. */
final class MoveFinder {
    private final Shapes shapes;
    private final StepTables tables;
    private final SwitchTable[] switches;
    private final @Nullable ConcurrentStarts concurrent;
    private final int keyWords;

    // These are by a marking's position among those of this configuration.
    private int[] keys = {};
    private int[] starts = {};
    private int[] results = {};

    /** Pairs of a source and a leaf that has steps. */
    private int[] stepLeaves = {};

    private int stepLeavesEnd;

    /** A position in the high half, and a part that has no leaf for it in the low half. */
    private final LongArrayList unknown = new LongArrayList();

    /** Pairs of a source and an open switch inside the task. */
    private final IntArrayList openSwitches = new IntArrayList();

    MoveFinder(
            MarkingCodec codec,
            int configuration,
            Instances<Shape> allShapes,
            DecisionTrees trees,
            Effects effects,
            LabelledSets sets) {
        shapes = new Shapes(codec, configuration, allShapes);
        tables = new StepTables(codec, configuration, shapes, trees, effects, sets);
        keyWords = shapes.keyWords();
        switches = codec.nets().switchesFrom(configuration).stream()
                .map(index -> new SwitchTable(codec, index, shapes, effects))
                .toArray(SwitchTable[]::new);
        concurrent = codec.nets().get(configuration).concurrent()
                ? new ConcurrentStarts(codec.nets().get(configuration), tables, effects, sets)
                : null;
    }

    /** Adds the moves of the sources whose indexes are the first {@code count} of {@code members}. */
    void find(StateSets from, int[] members, int count, Moves moves) {
        begin(from, members, count);
        for (int part = 0; part < tables.treeOfPart.length; part++) {
            lookUp(part, from, members, count);
        }
        if (!unknown.isEmpty()) {
            learn(from, members);
        }
        for (int index = 0; index < switches.length; index++) {
            findOpen(index, from, members, count);
        }
        for (int position = 0; position < count; position++) {
            from.shapes[members[position]] = shapes.find(keys, position * keyWords);
        }
        for (int index = 0; index < stepLeavesEnd; index += 2) {
            tables.addSteps(stepLeaves[index + 1], from, stepLeaves[index], moves);
        }
        for (int position = 0; concurrent != null && position < count; position++) {
            concurrent.addSteps(from, members[position], moves);
        }
        for (int index = 0; index < openSwitches.size(); index += 2) {
            switches[openSwitches.getInt(index + 1)].addMove(from, openSwitches.getInt(index), moves);
        }
    }

    private void begin(StateSets from, int[] members, int count) {
        tables.forgetSources();
        stepLeavesEnd = 0;
        openSwitches.clear();
        keys = IntArrays.grow(keys, count * keyWords);
        starts = IntArrays.grow(starts, count);
        results = IntArrays.grow(results, count);
        Arrays.fill(keys, 0, count * keyWords, 0);
        for (int position = 0; position < count; position++) {
            int source = members[position];
            keys[position * keyWords] = shapes.header();
            starts[position] = source * from.words;
            from.openSwitches[source] = 0;
            from.exits[source] = 0;
            from.moments[source] = Sets.EMPTY;
        }
    }

    private void lookUp(int part, StateSets from, int[] members, int count) {
        tables.trees.find(tables.treeOfPart[part], from.markings, starts, count, results);
        stepLeaves = IntArrays.grow(stepLeaves, stepLeavesEnd + 2 * count);
        int word = shapes.parts.get(part).word();
        for (int position = 0; position < count; position++) {
            if (results[position] == DecisionTrees.UNKNOWN) {
                unknown.add((long) position << Integer.SIZE | part);
            } else {
                take(~results[position], word, position, members[position]);
            }
        }
    }

    /** Goes a marking at a time, since each must be unpacked. */
    private void learn(StateSets from, int[] members) {
        unknown.unstableSort(null);
        stepLeaves = IntArrays.grow(stepLeaves, stepLeavesEnd + 2 * unknown.size());
        for (int index = 0; index < unknown.size(); index++) {
            int position = (int) (unknown.getLong(index) >>> Integer.SIZE);
            int part = (int) unknown.getLong(index);
            int leaf = tables.leafOfPart(part, from, members[position]);
            take(leaf, shapes.parts.get(part).word(), position, members[position]);
        }
        unknown.clear();
    }

    private void take(int leaf, int word, int position, int source) {
        int[] cells = tables.trees.cells;
        keys[position * keyWords] |= cells[leaf + StepTables.FLAGS];
        keys[position * keyWords + word] |= cells[leaf + StepTables.BITS];
        stepLeaves[stepLeavesEnd] = source;
        stepLeaves[stepLeavesEnd + 1] = leaf;
        stepLeavesEnd += -cells[leaf + StepTables.STEP_CELLS] >>> 31 << 1;
    }

    private void findOpen(int index, StateSets from, int[] members, int count) {
        SwitchTable change = switches[index];
        for (int position = 0; position < count; position++) {
            if (change.guard.holds(from.markings, starts[position])) {
                int key = position * keyWords;
                from.openSwitches[members[position]]++;
                keys[key] |= change.urgent ? Shapes.INSTANT : 0;
                if (change.leadsOutside) {
                    from.exits[members[position]]++;
                } else {
                    keys[key] |= change.keepsClock(keys, key) ? Shapes.EVERY_MOMENT : 0;
                    openSwitches.add(members[position]);
                    openSwitches.add(index);
                }
            }
        }
    }
}
