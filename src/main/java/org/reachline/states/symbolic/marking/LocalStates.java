package org.reachline.states.symbolic.marking;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.objects.Object2IntOpenCustomHashMap;
import java.util.ArrayList;
import java.util.List;
import org.reachline.platform.concurrent.Interruption;

/**
 * Numbers the markings that the places of one {@link PlaceComponent} can have, whatever the rest of the model does. It gives
 * up if they are many. Immutable once it is made.
 */
final class LocalStates {
    private static final int MOST_STATES = 1 << 12;

    /** Steps mostly compare a fuller place with a few bounds, so its tokens are better kept as a number. */
    private static final int MOST_TOKENS = 16;

    private static final long MOST_WORK = 20_000_000;

    private final List<int[]> states = new ArrayList<>();
    private final Object2IntOpenCustomHashMap<int[]> numbers =
            new Object2IntOpenCustomHashMap<>(IntArrays.HASH_STRATEGY);
    private final long workLimit;
    private final long largestNumber;
    private long work;
    private boolean crowded;

    /** The nets are those of the configurations that have the places. */
    LocalStates(List<ComponentTransitions> nets, long mostWork) {
        workLimit = Math.min(MOST_WORK, mostWork);
        largestNumber = nets.stream()
                .mapToLong(ComponentTransitions::largestNumber)
                .max()
                .orElse(0);
        numbers.defaultReturnValue(-1);
        for (ComponentTransitions net : nets) {
            add(net.declared().stream().mapToInt(tokens -> tokens).toArray());
        }
        for (int next = 0; next < states.size() && isComplete(); next++) {
            Interruption.poll();
            for (ComponentTransitions net : nets) {
                addSuccessors(net, states.get(next));
            }
        }
    }

    boolean isComplete() {
        return !crowded && states.size() <= MOST_STATES && work <= workLimit;
    }

    /** See {@link ComponentTransitions#largestNumber}. */
    long largestNumber() {
        return largestNumber;
    }

    long work() {
        return work;
    }

    int size() {
        return states.size();
    }

    /** Callers do not change the array. */
    int[] get(int number) {
        return states.get(number);
    }

    /** Returns -1 for a marking that the places cannot have. */
    int numberOf(int[] tokens) {
        return numbers.getInt(tokens);
    }

    /** Whether the part that was listed suggests that a place never holds two tokens. */
    boolean seemsSafe(int place) {
        return !crowded && states.stream().allMatch(state -> state[place] <= 1);
    }

    private void addSuccessors(ComponentTransitions net, int[] state) {
        work += net.rules().size();
        List<ComponentTransitions.Rule> enabled = new ArrayList<>();
        for (ComponentTransitions.Rule rule : net.rules()) {
            if (rule.hasTokens(state) && rule.passesTests(state)) {
                enabled.add(rule);
            }
        }
        extend(net, enabled, state, state, false);
    }

    /** Adds each of some rules in turn to a step, which has left some tokens and would lead to a target. */
    private void extend(
            ComponentTransitions net,
            List<ComponentTransitions.Rule> rules,
            int[] left,
            int[] target,
            boolean started) {
        for (int index = 0; index < rules.size() && isComplete(); index++) {
            ComponentTransitions.Rule rule = rules.get(index);
            work++;
            if (rule.hasTokens(left) && !(started && rule.spontaneous())) {
                work += 4L * left.length;
                int[] stillLeft = left.clone();
                int[] next = target.clone();
                for (ComponentTransitions.Arc take : rule.takes()) {
                    stillLeft[take.place()] -= take.weight();
                    next[take.place()] -= take.weight();
                }
                for (ComponentTransitions.Arc put : rule.puts()) {
                    next[put.place()] += Math.min(put.weight(), MOST_TOKENS + 1);
                }
                add(next);
                boolean nowStarted = started || (rule.spontaneous() && !net.concurrent());
                extend(net, rules.subList(index + 1, rules.size()), stillLeft, next, nowStarted);
            }
        }
    }

    private void add(int[] state) {
        if (numbers.putIfAbsent(state, states.size()) < 0) {
            states.add(state);
            for (int tokens : state) {
                crowded |= tokens > MOST_TOKENS;
            }
        }
    }
}
