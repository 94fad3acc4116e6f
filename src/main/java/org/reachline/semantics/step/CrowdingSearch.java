package org.reachline.semantics.step;

import com.google.common.primitives.Ints;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.model.Transition.Take;

/**
 * Tells a search for steps whether a branch is a dead end. Steps are maximal, so a forced transition that is left out
 * must be <i>crowded out</i>: those that join later must take a token that it needs. One thread uses it at a time.
 *
 * <p>It branches only on a rival of a transition that is left out, or on a cause of that rival. So the order in which
 * transitions are declared hides no dead end. The question is NP-complete, and some nets may still make it slow.
 */
public final class CrowdingSearch {
    private static final int NONE = -1;

    private final Take[][] takes;
    private final int[][][] needs;
    private final Tokens tokens;
    private final BooleanSupplier mayTry;

    /** The transitions in the branch at hand, and what they take. */
    private final BitSet chosen = new BitSet();

    private final long[] taken;

    /** The undecided transitions that could each still join it, and what they would take together. */
    private final BitSet possible = new BitSet();

    private final long[] demand;

    /** A transition, which a step can contain only with one transition of each of its {@code needs}. */
    public record Contender(List<Take> takes, List<List<Integer>> needs) {}

    /** All that the search reads of the marking. */
    @FunctionalInterface
    public interface Tokens {
        /** Whether a place holds at least so many. */
        boolean holds(int place, long count);
    }

    private record Branch(BitSet chosen, BitSet undecided) {}

    /** {@code mayTry} is asked before each piece of work of about the size of the net. */
    public CrowdingSearch(List<Contender> transitions, int placeCount, Tokens tokens, BooleanSupplier mayTry) {
        this.tokens = tokens;
        this.mayTry = mayTry;
        takes = transitions.stream()
                .map(transition -> transition.takes().toArray(Take[]::new))
                .toArray(Take[][]::new);
        needs = transitions.stream()
                .map(transition ->
                        transition.needs().stream().map(Ints::toArray).toArray(int[][]::new))
                .toArray(int[][][]::new);
        taken = new long[placeCount];
        demand = new long[placeCount];
    }

    /**
     * Whether no undecided transitions can join a feasible set so that all that are left out lack tokens. It is false
     * if the search may try no more.
     *
     * @param undecided each after its drivers
     */
    public boolean isDeadEnd(int[] members, int[] leftOut, int[] undecided) {
        Deque<Branch> branches = new ArrayDeque<>();
        branches.push(new Branch(setOf(members), setOf(undecided)));
        while (!branches.isEmpty()) {
            if (!mayTry.getAsBoolean()) {
                return false;
            }
            Branch branch = branches.pop();
            enter(branch, undecided);
            DemandBound bound = new DemandBound(takes, tokens, possible, taken, demand, this::fewestDrivers);
            int place = NONE;
            boolean hopeless = false;
            for (int index = 0; index < leftOut.length && !hopeless; index++) {
                if (fits(leftOut[index])) {
                    place = threatenedPlace(leftOut[index], bound);
                    hopeless = place == NONE;
                }
            }
            if (!hopeless) {
                if (place == NONE) {
                    return false;
                }
                divide(firstCause(takerOf(place)), branches);
            }
        }
        return true;
    }

    private void enter(Branch branch, int[] order) {
        clear(chosen, taken);
        clear(possible, demand);
        BitSet members = branch.chosen();
        for (int member = members.nextSetBit(0); member >= 0; member = members.nextSetBit(member + 1)) {
            add(member, chosen, taken);
        }
        for (int transition : order) {
            if (branch.undecided().get(transition) && fits(transition) && mayBeTriggered(transition)) {
                add(transition, possible, demand);
            }
        }
    }

    /** A transition whose tokens suffice whoever else joins is in nobody's way, so it is not tried without. */
    private void divide(int transition, Deque<Branch> branches) {
        BitSet rest = (BitSet) possible.clone();
        rest.clear(transition);
        if (scarcePlace(transition, NONE) != NONE) {
            branches.push(new Branch((BitSet) chosen.clone(), rest));
        }
        BitSet larger = (BitSet) chosen.clone();
        larger.set(transition);
        branches.push(new Branch(larger, rest));
    }

    /** Returns a place from which the possible transitions might take what one that is left out needs. */
    private int threatenedPlace(int leftOut, DemandBound bound) {
        for (Take take : takes[leftOut]) {
            int place = take.place();
            long needed = taken[place] + take.weight();
            if (!tokens.holds(place, needed + demand[place]) && !tokens.holds(place, needed + bound.of(place))) {
                return place;
            }
        }
        return NONE;
    }

    /** Returns a place, but for one, that lacks the tokens for a transition beside all that are chosen or possible. */
    private int scarcePlace(int transition, int ignoredPlace) {
        for (Take take : takes[transition]) {
            int place = take.place();
            long own = possible.get(transition) ? 0 : take.weight();
            if (place != ignoredPlace && !tokens.holds(place, taken[place] + demand[place] + own)) {
                return place;
            }
        }
        return NONE;
    }

    /** Prefers one that something else may keep from firing. Once those are decided, the place's demand is exact. */
    private int takerOf(int place) {
        int taker = NONE;
        for (int next = possible.nextSetBit(0); next >= 0; next = possible.nextSetBit(next + 1)) {
            if (takesFrom(next, place)) {
                if (missingDriver(next) != NONE || scarcePlace(next, place) != NONE) {
                    return next;
                }
                taker = next;
            }
        }
        return taker;
    }

    private boolean takesFrom(int transition, int place) {
        for (Take take : takes[transition]) {
            if (take.place() == place) {
                return true;
            }
        }
        return false;
    }

    /** Goes back from a possible transition through its missing drivers, to one that the chosen ones trigger. */
    private int firstCause(int transition) {
        int cause = transition;
        for (int driver = missingDriver(cause); driver != NONE; driver = missingDriver(cause)) {
            cause = driver;
        }
        return cause;
    }

    private int missingDriver(int transition) {
        for (int[] drivers : needs[transition]) {
            if (firstIn(chosen, drivers) == NONE) {
                return firstIn(possible, drivers);
            }
        }
        return NONE;
    }

    /** Returns the fewest possible transitions without any of which this one cannot join. They are none if it is triggered. */
    private int[] fewestDrivers(int transition) {
        return Stream.of(needs[transition])
                .filter(drivers -> firstIn(chosen, drivers) == NONE)
                .map(drivers ->
                        IntStream.of(drivers).filter(possible::get).distinct().toArray())
                .min(Comparator.comparingInt(drivers -> drivers.length))
                .orElseGet(() -> new int[0]);
    }

    private boolean mayBeTriggered(int transition) {
        for (int[] drivers : needs[transition]) {
            if (firstIn(chosen, drivers) == NONE && firstIn(possible, drivers) == NONE) {
                return false;
            }
        }
        return true;
    }

    private boolean fits(int transition) {
        for (Take take : takes[transition]) {
            if (!tokens.holds(take.place(), taken[take.place()] + take.weight())) {
                return false;
            }
        }
        return true;
    }

    private void add(int transition, BitSet set, long[] sums) {
        set.set(transition);
        for (Take take : takes[transition]) {
            sums[take.place()] += take.weight();
        }
    }

    private void clear(BitSet set, long[] sums) {
        for (int member = set.nextSetBit(0); member >= 0; member = set.nextSetBit(member + 1)) {
            for (Take take : takes[member]) {
                sums[take.place()] = 0;
            }
        }
        set.clear();
    }

    private static int firstIn(BitSet set, int[] transitions) {
        for (int transition : transitions) {
            if (set.get(transition)) {
                return transition;
            }
        }
        return NONE;
    }

    private static BitSet setOf(int[] transitions) {
        BitSet set = new BitSet();
        for (int transition : transitions) {
            set.set(transition);
        }
        return set;
    }
}
