package org.reachline.states.symbolic;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import org.reachline.model.Formula;
import org.reachline.model.Invariant;
import org.reachline.model.Switch;
import org.reachline.model.task.Goal;
import org.reachline.states.symbolic.marking.Condition;
import org.reachline.states.symbolic.marking.MarkingBlock;
import org.reachline.states.symbolic.marking.MarkingCodec;

/** The goals that a marking meets whatever its clocks, and that were not yet met. One thread uses it at a time. */
public final class MarkingGoals {
    private final MarkingCodec codec;
    private final List<List<Open>> byConfiguration = new ArrayList<>();
    private final MarkingBlock block = new MarkingBlock();

    private record Open(Goal goal, Condition condition) {}

    public MarkingGoals(MarkingCodec codec, Predicate<Goal> wanted) {
        this.codec = codec;
        for (int configuration = 0; configuration < codec.nets().size(); configuration++) {
            byConfiguration.add(new ArrayList<>());
            List<Invariant> invariants =
                    codec.nets().get(configuration).configuration().invariants();
            for (int index = 0; index < invariants.size(); index++) {
                Formula violated = new Formula.Not(invariants.get(index).formula());
                add(new Goal(Goal.Kind.INVARIANT, configuration, index), violated, wanted);
            }
            for (int index : codec.nets().switchesFrom(configuration)) {
                Switch change = codec.nets().switchAt(index);
                if (change.target() == Switch.OUTSIDE) {
                    add(new Goal(Goal.Kind.EXIT, configuration, index), change.guard(), wanted);
                }
            }
        }
    }

    /** Tells of each goal that the marking whose words begin at {@code at} is the first to meet. */
    public void find(int[] markings, int at, Consumer<Goal> met) {
        block.markings = markings;
        block.starts[0] = at;
        block.size = 1;
        judge((goal, _) -> met.accept(goal));
    }

    /** Does the same for the sources with some indexes, and tells of the index too. */
    public void find(StateSets sources, IntArrayList indexes, ObjIntConsumer<Goal> met) {
        block.markings = sources.markings;
        for (int next = 0; next < indexes.size(); ) {
            int configuration = codec.configurationOf(sources.markings, indexes.getInt(next) * sources.words);
            for (block.size = 0; block.size < MarkingBlock.CAPACITY && next < indexes.size(); next++) {
                int at = indexes.getInt(next) * sources.words;
                if (codec.configurationOf(sources.markings, at) != configuration) {
                    break;
                }
                block.starts[block.size++] = at;
            }
            judge(met);
        }
    }

    private void judge(ObjIntConsumer<Goal> met) {
        List<Open> open = byConfiguration.get(codec.configurationOf(block.markings, block.starts[0]));
        for (int index = 0; index < open.size(); index++) {
            long meeting = open.get(index).condition().holdsIn(block);
            if (meeting != 0) {
                met.accept(
                        open.remove(index--).goal(), block.starts[Long.numberOfTrailingZeros(meeting)] / codec.words());
            }
        }
    }

    private void add(Goal goal, Formula formula, Predicate<Goal> wanted) {
        if (wanted.test(goal)) {
            byConfiguration.getLast().add(new Open(goal, Condition.of(formula, codec.fields(goal.configuration()))));
        }
    }
}
