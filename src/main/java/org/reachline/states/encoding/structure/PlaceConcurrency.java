package org.reachline.states.encoding.structure;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Which places of a net may be marked together, after Kovalyov and Esparza. A place is concurrent with itself if
 * it may hold two tokens. The relation errs on one side only: places that it calls exclusive are never marked together
 * in a marking that is reachable from the declared one, and a transition that it calls dead never fires.
 */
public final class PlaceConcurrency {
    private final List<List<PlaceEffect>> transitions;
    private final IntConsumer onWork;
    private final List<List<Integer>> needing;
    private final BitSet[] concurrent;
    private final BitSet markable = new BitSet();
    private final BitSet fireable = new BitSet();
    private final BitSet pending = new BitSet();

    /** The fireable transitions in the order of their first firing, which follows the flow of tokens. */
    private final List<Integer> inFlowOrder = new ArrayList<>();

    /** Transitions that may have become fireable. */
    private final Queue<Integer> candidates = new ArrayDeque<>();

    private final BitSet changed = new BitSet();
    private final BitSet needingNothing = new BitSet();

    /** Takes the effects of each transition. {@code onWork} is told the size of each piece of work, and may throw. */
    public PlaceConcurrency(int[] declared, List<List<PlaceEffect>> transitions, IntConsumer onWork) {
        this.transitions = transitions;
        this.onWork = onWork;
        needing = Stream.<List<Integer>>generate(ArrayList::new)
                .limit(declared.length)
                .toList();
        concurrent = Stream.generate(BitSet::new).limit(declared.length).toArray(BitSet[]::new);
        for (int index = 0; index < transitions.size(); index++) {
            needingNothing.set(index);
            for (PlaceEffect effect : transitions.get(index)) {
                if (effect.least() > 0) {
                    needing.get(effect.place()).add(index);
                    needingNothing.clear(index);
                }
            }
        }
        IntStream.range(0, declared.length).filter(place -> declared[place] > 0).forEach(markable::set);
        markable.stream().forEach(place -> {
            concurrent[place].or(markable);
            concurrent[place].set(place, declared[place] > 1);
        });
        pending.set(0, transitions.size());
        while (!pending.isEmpty()) {
            // In this order one sweep carries a change down a whole line, however the transitions are numbered.
            List.copyOf(inFlowOrder).forEach(this::fireIfPending);
            pending.stream().filter(index -> !fireable.get(index)).forEach(candidates::add);
            while (!candidates.isEmpty()) {
                fireIfPending(candidates.remove());
            }
            changed.stream().forEach(place -> needing.get(place).forEach(pending::set));
            changed.clear();
        }
    }

    /** Returns the places that may be marked together with one. Callers do not change the set. */
    public BitSet with(int place) {
        return concurrent[place];
    }

    public boolean isMarkable(int place) {
        return markable.get(place);
    }

    /** Whether a place never holds two tokens. */
    public boolean isSafe(int place) {
        return !concurrent[place].get(place);
    }

    /** Returns those of the transitions, given in the same order, that are not known to be dead. */
    public <T> List<T> fireable(List<T> all) {
        return fireable.stream().mapToObj(all::get).toList();
    }

    private void fireIfPending(int index) {
        if (pending.get(index)) {
            pending.clear(index);
            onWork.accept(transitions.get(index).size() * (1 + concurrent.length / 1024));
            fire(index);
        }
    }

    /** Inhibitor arcs are left out, which can only add markings. */
    private void fire(int index) {
        List<PlaceEffect> effects = transitions.get(index);
        // The places that may hold a token beside those that the transition needs.
        BitSet beside = (BitSet) markable.clone();
        for (PlaceEffect effect : effects) {
            if (effect.least() > 0) {
                if (!beside.get(effect.place()) || (effect.least() > 1 && isSafe(effect.place()))) {
                    return;
                }
                beside.and(concurrent[effect.place()]);
            }
        }
        if (!fireable.get(index)) {
            fireable.set(index);
            inFlowOrder.add(index);
        }
        BitSet after = new BitSet();
        effects.stream().filter(effect -> effect.leastAfter() > 0).forEach(effect -> after.set(effect.place()));
        for (PlaceEffect effect : effects) {
            // A place that gains nothing was marked before, together with all that gains nothing either.
            if (effect.change() > 0) {
                BitSet others = (BitSet) after.clone();
                others.set(effect.place(), effect.leastAfter() > 1);
                others.or(beside);
                add(effect.place(), others);
            }
        }
    }

    private void add(int place, BitSet others) {
        others.andNot(concurrent[place]);
        if (!markable.get(place)) {
            markable.set(place);
            candidates.addAll(needing.get(place));
            pending.or(needingNothing);
        } else if (others.isEmpty()) {
            return;
        }
        concurrent[place].or(others);
        needing.get(place).forEach(pending::set);
        onWork.accept(others.cardinality() / 16);
        for (int other = others.nextSetBit(0); other >= 0; other = others.nextSetBit(other + 1)) {
            concurrent[other].set(place);
            changed.set(other);
        }
    }
}
