package org.reachline.states.symbolic;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.states.symbolic.marking.MarkingBlock;
import org.reachline.states.symbolic.marking.MarkingCodec;

/** Finds the shapes and moves of markings of one configuration, a stage at a time. One thread uses it at a time. */
final class MoveFinder {
    private final TimingShapes shapes;
    private final StepTables tables;
    private final SwitchTable[] switches;
    private final @Nullable ConcurrentStarts concurrent;
    private final TreeWalk walk;
    private final StepLists steps;
    private final MarkingBlock block = new MarkingBlock();

    /** For each part, the word of the key that it gives bits of, and then 0 for the trees of starts. */
    private final int[] keyWords;

    /** What the finders of all configurations use together. */
    record Shared(
            MarkingCodec codec,
            List<TimingShape> shapes,
            DecisionTrees trees,
            StepLists steps,
            TreeWalk walk,
            Effects effects,
            MoveImages images,
            @Nullable SwitchTable[] switches,
            MemoryAccount memory) {}

    MoveFinder(Shared shared, int configuration) {
        MarkingCodec codec = shared.codec();
        walk = shared.walk();
        steps = shared.steps();
        shapes = new TimingShapes(codec, configuration, shared.shapes(), shared.memory());
        tables = new StepTables(shared, configuration, shapes);
        keyWords = new int[shapes.parts.size() + 1];
        for (int part = 0; part < shapes.parts.size(); part++) {
            keyWords[part] = shapes.parts.get(part).word();
        }
        switches = codec.nets().switchesFrom(configuration).stream()
                .map(index -> shared.switches()[index] = new SwitchTable(codec, index, shapes, shared.effects()))
                .toArray(SwitchTable[]::new);
        concurrent = codec.nets().get(configuration).concurrent()
                ? new ConcurrentStarts(shared, configuration, tables)
                : null;
    }

    /** The trees and steps have been cleared. */
    void forgetTrees() {
        tables.forgetTrees();
    }

    /** Adds the moves of the sources whose indexes are the first {@code count} of {@code members}. Unless {@code all} are wanted, see {@link SetGraph#findSingleSteps}. */
    void find(StateSets from, int[] members, int count, Moves moves, boolean all) {
        tables.forgetSources();
        walk.begin(from, members, count, shapes.keyWords());
        for (int part = 0; part < shapes.parts.size(); part++) {
            walk.enterAll(tables.treeOf(part), part, keyWords[part]);
        }
        finishWalk(from, members);
        if (all && switches.length > 0) {
            addSwitches(from, members, moves);
        }
        shapes.find(walk.keys, from, members, count);
        if (all && concurrent != null) {
            concurrent.enterStarts(from, members, count);
            finishWalk(from, members);
        }
        while (walk.foundCount > 0) {
            addSteps(from, members, moves, all);
        }
    }

    /** Learns a marking at a time, since each must be unpacked, and then walks those trees again. */
    private void finishWalk(StateSets from, int[] members) {
        walk.finish(keyWords);
        if (!walk.unknown.isEmpty()) {
            walk.unknown.unstableSort(null);
            for (int index = 0; index < walk.unknown.size(); index++) {
                int position = (int) (walk.unknown.getLong(index) >>> Integer.SIZE);
                int number = (int) walk.unknown.getLong(index);
                tables.leafOf(number, from, members[position]);
                walk.enter(tables.treeOf(number), number, position);
            }
            walk.unknown.clear();
            walk.finish(keyWords);
        }
    }

    /** Adds the first step of each list that was found, and leaves their rests in their place. */
    private void addSteps(StateSets from, int[] members, Moves moves, boolean readsSets) {
        int count = walk.foundCount;
        int first = moves.size;
        moves.makeRoom(count);
        long[] found = walk.found;
        int[] cells = steps.cells;
        int rests = 0;
        int leastEffect = Integer.MAX_VALUE;
        for (int index = 0; index < count; index++) {
            int step = TreeWalk.indexOf(found[index]);
            int position = TreeWalk.positionOf(found[index]);
            int effect = cells[step + StepLists.EFFECT];
            int next = cells[step + StepLists.NEXT];
            moves.set(first + index, members[position], effect, step);
            leastEffect = Math.min(leastEffect, effect);
            found[rests] = TreeWalk.entryOf(next, position);
            rests += -next >>> 31;
        }
        walk.foundCount = rests;
        moves.size += count;
        if (readsSets && leastEffect == StepLearner.DEPENDS_ON_SET) {
            replaceByStepsOfSets(first, from, moves);
        }
    }

    private void replaceByStepsOfSets(int first, StateSets from, Moves moves) {
        for (int move = moves.size - 1; move >= first; move--) {
            if (moves.effects[move] == StepLearner.DEPENDS_ON_SET) {
                int source = moves.sources[move];
                int step = tables.stepsOfSet(moves.changes[move], from, source);
                int last = --moves.size;
                moves.set(move, moves.sources[last], moves.effects[last], moves.changes[last]);
                for (; step != StepLists.NONE; step = steps.cells[step + StepLists.NEXT]) {
                    moves.add(source, steps.cells[step + StepLists.EFFECT], step);
                }
            }
        }
    }

    private void addSwitches(StateSets from, int[] members, Moves moves) {
        block.markings = from.markings;
        for (int first = 0; first < walk.count; first += block.size) {
            block.size = Math.min(MarkingBlock.CAPACITY, walk.count - first);
            for (int index = 0; index < block.size; index++) {
                block.starts[index] = members[first + index] * from.words;
            }
            for (SwitchTable change : switches) {
                for (long open = change.guard.holdsIn(block); open != 0; open &= open - 1) {
                    int position = first + Long.numberOfTrailingZeros(open);
                    addSwitch(change, from, members[position], position, moves);
                }
            }
        }
    }

    private void addSwitch(SwitchTable change, StateSets from, int source, int position, Moves moves) {
        from.openSwitches[source]++;
        walk.keys[0][position] |= change.urgent ? TimingShapes.INSTANT : 0;
        if (change.leadsOutside) {
            from.exits[source]++;
        } else {
            walk.keys[change.keptBit / Integer.SIZE][position] |=
                    change.keepsClock(walk.keys, position) ? 1 << change.keptBit : 0;
            moves.add(source, change.effect, ~change.index);
        }
    }
}
