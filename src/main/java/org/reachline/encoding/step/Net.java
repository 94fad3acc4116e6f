package org.reachline.encoding.step;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Ints;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.reachline.model.Configuration;
import org.reachline.model.Rules;
import org.reachline.model.Transition;
import org.reachline.model.Transition.Take;

/** A configuration with the indexes that stepping through it needs. Immutable; callers do not change its arrays. */
public final class Net {
    private final Configuration configuration;
    private final Rules rules;
    private final long[] stops;
    private final int[] timedPlaces;
    private final int[] spontaneous;
    private final Arcs[] arcs;
    private final int[][] followers;
    private final int[] causalOrder;
    private final int[] causalRanks;

    /** A transition's lists as arrays. */
    record Arcs(Take[] takes, Transition.Put[] puts, Transition.Test[] tests, int[][] triggers, boolean needsAll) {
        static Arcs of(Transition transition) {
            int[][] triggers = new int[transition.triggers().size()][];
            for (int name = 0; name < triggers.length; name++) {
                triggers[name] = Ints.toArray(transition.triggers().get(name));
            }
            return new Arcs(
                    transition.takes().toArray(new Take[0]),
                    transition.puts().toArray(new Transition.Put[0]),
                    transition.tests().toArray(new Transition.Test[0]),
                    triggers,
                    transition.needsAllTriggers());
        }

        boolean testsHold(int[] marking) {
            for (Transition.Test test : tests) {
                if (!test.holds(marking)) {
                    return false;
                }
            }
            return true;
        }
    }

    public Net(Configuration configuration, Rules rules) {
        this.configuration = configuration;
        this.rules = rules;
        stops = configuration.clockStops();
        arcs = configuration.transitions().stream().map(Arcs::of).toArray(Arcs[]::new);
        timedPlaces = IntStream.range(0, stops.length)
                .filter(place -> stops[place] > 0)
                .toArray();
        spontaneous = IntStream.range(0, arcs.length)
                .filter(index -> arcs[index].triggers().length == 0)
                .toArray();
        followers = findFollowers(arcs);
        causalOrder = sortCausally(followers);
        causalRanks = new int[arcs.length];
        for (int rank = 0; rank < arcs.length; rank++) {
            causalRanks[causalOrder[rank]] = rank;
        }
    }

    public Configuration configuration() {
        return configuration;
    }

    public Rules rules() {
        return rules;
    }

    public int placeCount() {
        return stops.length;
    }

    public int transitionCount() {
        return arcs.length;
    }

    public Transition transition(int index) {
        return configuration.transitions().get(index);
    }

    /** Returns the value at which a place's clock stops. */
    public long stop(int place) {
        return stops[place];
    }

    /** Returns the stops of all clocks. */
    public LongStream stops() {
        return Arrays.stream(stops);
    }

    public int[] spontaneous() {
        return spontaneous;
    }

    /** Whether it is a place/transition net: each step is one transition, and no time passes. */
    public boolean plain() {
        return timedPlaces.length == 0 && spontaneous.length == arcs.length && !concurrent();
    }

    /** Whether a step may start with several spontaneous transitions. */
    public boolean concurrent() {
        return rules.firing() == Rules.Firing.CONCURRENT;
    }

    /** Whether a transition passes its tests of unconnected conditions, which never change. */
    public boolean mayPassTests(int transition) {
        for (Transition.Test test : arcs[transition].tests()) {
            if (test.place() == Transition.Test.NO_PLACE && !test.holds(new int[0])) {
                return false;
            }
        }
        return true;
    }

    /** Returns a transition and all that it may force, directly or not. */
    public BitSet cascade(int transition) {
        BitSet cascade = new BitSet();
        Deque<Integer> pending = new ArrayDeque<>(List.of(transition));
        while (!pending.isEmpty()) {
            int next = pending.pop();
            if (!cascade.get(next)) {
                cascade.set(next);
                pending.addAll(Ints.asList(followers[next]));
            }
        }
        return cascade;
    }

    int[] timedPlaces() {
        return timedPlaces;
    }

    Arcs arcs(int transition) {
        return arcs[transition];
    }

    int[] followers(int transition) {
        return followers[transition];
    }

    /** Returns a transition's position in an order in which drivers come before what they force. */
    int causalRank(int transition) {
        return causalRanks[transition];
    }

    int atCausalRank(int rank) {
        return causalOrder[rank];
    }

    private static int[][] findFollowers(Arcs[] arcs) {
        List<List<Integer>> followers = new ArrayList<>();
        for (int transition = 0; transition < arcs.length; transition++) {
            followers.add(new ArrayList<>());
        }
        for (int transition = 0; transition < arcs.length; transition++) {
            for (int[] drivers : arcs[transition].triggers()) {
                for (int driver : drivers) {
                    followers.get(driver).add(transition);
                }
            }
        }
        return followers.stream().map(Ints::toArray).toArray(int[][]::new);
    }

    private static int[] sortCausally(int[][] followers) {
        int[] waitingFor = new int[followers.length];
        for (int[] forced : followers) {
            for (int follower : forced) {
                waitingFor[follower]++;
            }
        }
        int[] order = new int[followers.length];
        int placed = 0;
        for (int transition = 0; transition < followers.length; transition++) {
            if (waitingFor[transition] == 0) {
                order[placed++] = transition;
            }
        }
        for (int next = 0; next < placed; next++) {
            for (int follower : followers[order[next]]) {
                if (--waitingFor[follower] == 0) {
                    order[placed++] = follower;
                }
            }
        }
        checkArgument(placed == order.length, "transitions force each other in a cycle");
        return order;
    }
}
