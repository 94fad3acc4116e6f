package org.reachline.states.encoding.structure;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import org.reachline.model.Transition;

/**
 * Which pairs of places may be marked at once, where a place paired with itself may hold two tokens. It errs only
 * towards "may". This is the least relation that holds for the declared marking and that firing preserves, if any
 * transition may fire whose input places are all paired. Immutable.
 */
final class Concurrency {
    /** The relation takes room and time in the square of the places. */
    static final int MAX_PLACES = 4096;

    private final BitSet markable = new BitSet();
    private final BitSet[] partners;
    private final Flow live;

    Concurrency(Flow flow) {
        partners = new BitSet[flow.placeCount()];
        Arrays.setAll(partners, _ -> new BitSet());
        List<Transition.Put> declared = new ArrayList<>();
        for (int place = 0; place < partners.length; place++) {
            if (flow.declared()[place] > 0) {
                declared.add(new Transition.Put(place, flow.declared()[place]));
            }
        }
        put(declared, new BitSet());
        List<Flow.Arcs> transitions = new ArrayList<>(flow.transitions());
        boolean changed = true;
        while (changed) {
            changed = false;
            for (Flow.Arcs transition : transitions) {
                changed |= mayFire(transition) && put(transition.puts(), bystanders(transition));
            }
            Collections.reverse(transitions);
        }
        live = new Flow(
                flow.declared(),
                flow.transitions().stream().filter(this::mayFire).toList());
    }

    /** Returns the flow without the transitions that are known never to fire. */
    Flow live() {
        return live;
    }

    /** Returns the places that may get one token, but never two. */
    BitSet safePlaces() {
        BitSet safe = new BitSet();
        markable.stream().filter(place -> !partners[place].get(place)).forEach(safe::set);
        return safe;
    }

    /** Callers do not change the set. */
    BitSet partners(int place) {
        return partners[place];
    }

    private boolean mayFire(Flow.Arcs transition) {
        for (Transition.Take take : transition.takes()) {
            if (!markable.get(take.place())) {
                return false;
            }
            for (Transition.Take other : transition.takes()) {
                boolean needsPair = other.place() != take.place() || take.weight() > 1;
                if (needsPair && !partners[take.place()].get(other.place())) {
                    return false;
                }
            }
        }
        return true;
    }

    /** Returns the places that may be marked once a transition has taken its tokens. */
    private BitSet bystanders(Flow.Arcs transition) {
        BitSet bystanders = (BitSet) markable.clone();
        for (Transition.Take take : transition.takes()) {
            bystanders.and(partners[take.place()]);
        }
        return bystanders;
    }

    /** Adds the pairs that arise from putting tokens, and returns whether anything is new. */
    private boolean put(List<Transition.Put> puts, BitSet bystanders) {
        BitSet marked = (BitSet) bystanders.clone();
        puts.forEach(put -> marked.set(put.place()));
        boolean changed = false;
        for (Transition.Put put : puts) {
            int place = put.place();
            BitSet fresh = (BitSet) marked.clone();
            fresh.set(place, put.weight() > 1 || bystanders.get(place));
            fresh.andNot(partners[place]);
            changed |= !fresh.isEmpty() || !markable.get(place);
            markable.set(place);
            partners[place].or(fresh);
            for (int other = fresh.nextSetBit(0); other >= 0; other = fresh.nextSetBit(other + 1)) {
                partners[other].set(place);
            }
        }
        return changed;
    }
}
