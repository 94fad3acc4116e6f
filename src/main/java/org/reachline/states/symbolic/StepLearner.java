package org.reachline.states.symbolic;

import it.unimi.dsi.fastutil.ints.Int2LongAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.reachline.model.Transition;
import org.reachline.semantics.step.ClockGuard;
import org.reachline.semantics.step.IndexedNet;
import org.reachline.semantics.step.StepRelation;
import org.reachline.states.symbolic.DecisionTrees.Question;
import org.reachline.states.symbolic.marking.Fields;
import org.reachline.states.symbolic.marking.MarkingCodec;
import org.reachline.states.symbolic.marking.MarkingField;

/**
 * Runs the step rules of one configuration on a marking, writes its {@link StepLists},
 * and notes all that they depend on. One thread uses it at a time.
 */
final class StepLearner {
    /** Stands for the effect of a start whose guard falls into so many cases that only those of a set are worked out. */
    static final int DEPENDS_ON_SET = 0;

    private static final int MOST_CASES = 16;

    private final MarkingCodec codec;
    private final int configuration;
    private final IndexedNet net;
    private final Fields fields;
    private final Effects effects;
    private final StepLists steps;
    private final StepRelation relation;
    private final boolean wholeGuards;
    private final Set<Question> questions = new LinkedHashSet<>();
    private int[] tokens = {};
    private int cases;
    private int list;

    /** @param wholeGuards whether a step may be applied to other states than it was found for, as an {@link IdleTurn} does */
    StepLearner(MarkingCodec codec, int configuration, Effects effects, StepLists steps, boolean wholeGuards) {
        this.wholeGuards = wholeGuards;
        this.steps = steps;
        this.codec = codec;
        this.configuration = configuration;
        this.effects = effects;
        net = codec.nets().get(configuration);
        fields = codec.fields(configuration);
        relation = new StepRelation(net, this::ask);
    }

    /** Turns to the marking whose words begin at {@code at}. */
    void load(int[] markings, int at) {
        tokens = codec.unpackTokens(markings, at);
        relation.moveTo(tokens);
    }

    /** Returns what has been asked of the marking, in order. The caller clears it. */
    Collection<Question> questions() {
        return questions;
    }

    boolean isMarked(int place) {
        ask(place, 1);
        return tokens[place] > 0;
    }

    boolean isEnabled(int transition) {
        return relation.isEnabled(transition);
    }

    /**
     * Puts the steps of a start for any clock values in front of a list, or a note that they {@link #DEPENDS_ON_SET depend on
     * the set}. Returns the longer list.
     */
    int addSteps(int[] start, int rest) {
        cases = 0;
        int all = addSteps(start, _ -> ++cases <= MOST_CASES, rest);
        return cases <= MOST_CASES
                ? all
                : steps.add(rest, DEPENDS_ON_SET, effects.numberOfStep(start, start.length), 0);
    }

    /** Does so with the steps of a start, but none under a part of its guard that is not wanted. */
    int addSteps(int[] start, Predicate<ClockGuard> wanted, int rest) {
        list = rest;
        relation.visitSteps(start, new StepRelation.Visitor() {
            @Override
            public void step(ClockGuard guard, int[] transitions, int count) {
                write(guard, transitions, count);
            }

            @Override
            public boolean wants(ClockGuard guard) {
                return wanted.test(guard);
            }

            @Override
            public boolean needsWholeGuards() {
                return wholeGuards;
            }
        });
        return list;
    }

    private void write(ClockGuard guard, int[] transitions, int count) {
        Int2LongAVLTreeMap changes = changesOf(transitions, count);
        List<Effect.Reset> resets = new ArrayList<>();
        int clockHashChange = 0;
        Set<MarkingField> changed = new LinkedHashSet<>();
        for (Int2LongMap.Entry change : changes.int2LongEntrySet()) {
            int place = codec.order().places(configuration)[change.getIntKey()];
            if (net.stop(place) > 0) {
                ask(place, 1 - change.getLongValue());
                boolean marked = tokens[place] + change.getLongValue() > 0;
                resets.add(new Effect.Reset(place, marked));
                clockHashChange += ((marked ? 1 : 0) - (isMarked(place) ? 1 : 0)) * fields.clockHashOf(place);
            }
            changed.add(fields.of(place));
        }
        list = steps.add(
                list, effects.ofStep(guard, resets), effects.numberOfStep(transitions, count), clockHashChange);
        for (MarkingField field : changed) {
            steps.addChange(list, field.word, increment(field, changes));
        }
    }

    /** Returns what some changes add to a field's word. */
    private int increment(MarkingField field, Int2LongMap changes) {
        int[] positions = codec.order().positions(configuration);
        if (field.isCounter()) {
            long change = changes.get(positions[field.places[0]]);
            return change > field.mask ? field.overflowBit() : (int) change << field.shift;
        }
        ask(field.places[0], 1);
        int after = field.valueOf(place -> tokens[place] + (int) changes.get(positions[place]));
        return (after - field.valueOf(place -> tokens[place])) << field.shift;
    }

    /** Returns the tokens that each place gains, by its position. */
    private Int2LongAVLTreeMap changesOf(int[] transitions, int count) {
        int[] positions = codec.order().positions(configuration);
        Int2LongAVLTreeMap changes = new Int2LongAVLTreeMap();
        for (int index = 0; index < count; index++) {
            Transition transition = net.transition(transitions[index]);
            transition.takes().forEach(take -> changes.addTo(positions[take.place()], -take.weight()));
            transition.puts().forEach(put -> changes.addTo(positions[put.place()], put.weight()));
        }
        return changes;
    }

    private void ask(int place, long least) {
        MarkingField field = fields.of(place);
        if (field.isCounter() ? least > 0 && least <= field.mask : field.mask != 0) {
            questions.add(new Question(field, field.isCounter() ? (int) least : 0));
        }
    }
}
