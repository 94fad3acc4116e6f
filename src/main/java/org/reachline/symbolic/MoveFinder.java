package org.reachline.symbolic;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.reachline.clocks.Sets;
import org.reachline.symbolic.marking.MarkingCodec;
import org.reachline.task.MemoryAccount;

/** Finds the shapes and moves of markings of one configuration, a stage at a time. One thread uses it at a time. */
final class MoveFinder {
    private final Shapes shapes;
    private final StepTables tables;
    private final SwitchTable[] switches;
    private final @Nullable ConcurrentStarts concurrent;
    private final TreeWalk walk;
    private final Steps steps;

    /** For each part, the word of the key that it gives bits of, and then 0 for the trees of starts. */
    private final int[] keyWords;

    /** What the finders of all configurations use together. */
    record Shared(
            MarkingCodec codec,
            List<Shape> shapes,
            DecisionTrees trees,
            Steps steps,
            TreeWalk walk,
            Effects effects,
            Images images,
            @Nullable SwitchTable[] switches,
            MemoryAccount memory) {}

    MoveFinder(Shared shared, int configuration) {
        MarkingCodec codec = shared.codec();
        walk = shared.walk();
        steps = shared.steps();
        shapes = new Shapes(codec, configuration, shared.shapes(), shared.memory());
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

    /** Adds the moves of the sources whose indexes are the first {@code count} of {@code members}. */
    void find(StateSets from, int[] members, int count, Moves moves) {
        tables.forgetSources();
        walk.begin(from, members, count, shapes.keyWords());
        for (int part = 0; part < shapes.parts.size(); part++) {
            walk.enterAll(tables.treeOf(part), part, keyWords[part]);
        }
        finishWalk(from, members);
        for (int position = 0; position < count; position++) {
            from.openSwitches[members[position]] = 0;
            from.exits[members[position]] = 0;
            from.moments[members[position]] = Sets.EMPTY;
        }
        for (SwitchTable change : switches) {
            addSwitch(change, from, members, moves);
        }
        shapes.find(walk.keys, from, members, count);
        if (concurrent != null) {
            concurrent.enterStarts(from, members, count);
            finishWalk(from, members);
        }
        for (int done = 0; done < walk.foundCount; ) {
            done = addSteps(done, from, members, moves);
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

    /** Adds the first step of each list that was found, from one on, and lists their rests. Returns where those begin. */
    private int addSteps(int start, StateSets from, int[] members, Moves moves) {
        int end = walk.foundCount;
        moves.makeRoom(end - start);
        for (int index = start; index < end; index++) {
            int step = TreeWalk.indexOf(walk.found[index]);
            int position = TreeWalk.positionOf(walk.found[index]);
            int effect = steps.cells[step + Steps.EFFECT];
            walk.addSteps(steps.cells[step + Steps.NEXT], position);
            if (effect == StepLearner.DEPENDS_ON_SET) {
                walk.addSteps(tables.stepsOfSet(step, from, members[position]), position);
            } else {
                moves.set(moves.size++, members[position], effect, step);
            }
        }
        return end;
    }

    private void addSwitch(SwitchTable change, StateSets from, int[] members, Moves moves) {
        for (int position = 0; position < walk.count; position++) {
            int source = members[position];
            if (change.guard.holds(from.markings, source * from.words)) {
                from.openSwitches[source]++;
                walk.keys[position] |= change.urgent ? Shapes.INSTANT : 0;
                if (change.leadsOutside) {
                    from.exits[source]++;
                } else {
                    walk.keys[position] |= change.keepsClock(walk.keys, position, walk.count) ? Shapes.EVERY_MOMENT : 0;
                    moves.add(source, change.effect, ~change.index);
                }
            }
        }
    }
}
