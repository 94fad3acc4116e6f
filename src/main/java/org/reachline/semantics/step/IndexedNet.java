package org.reachline.semantics.step;

import com.google.common.primitives.Ints;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;
import org.reachline.model.Configuration;
import org.reachline.model.Rules;
import org.reachline.model.TokenCondition;
import org.reachline.model.Transition;
import org.reachline.model.Transition.Take;
import org.reachline.model.ordering.Orders;
import org.reachline.model.ordering.Precedence;
import org.reachline.platform.failure.NoVerdictException;

/** A configuration with the indexes that stepping through it needs. Immutable; callers do not change its arrays. */
public final class IndexedNet {
    private final Configuration configuration;
    private final Rules rules;
    private final long[] stops;
    private final int[] timedPlaces;
    private final int[] spontaneous;
    private final Arcs[] arcs;
    private final boolean[] lingering;
    private final boolean[] anytime;
    private final boolean hasChoices;
    private final Precedence forcing;
    private final int[] causalOrder;
    private final int[] causalRanks;
    private final int[] firstPlaces;
    private final int[] firstWeights;

    /** A transition's lists as arrays. */
    record Arcs(
            Take[] takes,
            Take[] timedTakes,
            Transition.Put[] puts,
            Transition.Test[] tests,
            TokenCondition.Junction[] choices,
            int[][] triggers,
            boolean needsAll) {
        static Arcs of(Transition transition) {
            int[][] triggers = new int[transition.triggers().size()][];
            for (int name = 0; name < triggers.length; name++) {
                triggers[name] = Ints.toArray(transition.triggers().get(name));
            }
            return new Arcs(
                    transition.takes().toArray(new Take[0]),
                    transition.takes().stream()
                            .filter(take -> take.earliest() > 0 || take.hasDeadline())
                            .toArray(Take[]::new),
                    transition.puts().toArray(new Transition.Put[0]),
                    transition.requiredTests().toArray(new Transition.Test[0]),
                    transition.choices().toArray(new TokenCondition.Junction[0]),
                    triggers,
                    transition.needsAllTriggers());
        }

        boolean testsHold(int[] marking) {
            for (Transition.Test test : tests) {
                if (!test.holds(marking)) {
                    return false;
                }
            }
            for (TokenCondition.Junction choice : choices) {
                if (!choice.holds(marking)) {
                    return false;
                }
            }
            return true;
        }
    }

    public IndexedNet(Configuration configuration, Rules rules) {
        this.configuration = configuration;
        this.rules = rules;
        stops = configuration.clockStops();
        arcs = configuration.transitions().stream().map(Arcs::of).toArray(Arcs[]::new);
        hasChoices = Arrays.stream(arcs).anyMatch(own -> own.choices().length > 0);
        lingering = new boolean[arcs.length];
        anytime = new boolean[arcs.length];
        for (int index = 0; index < arcs.length; index++) {
            anytime[index] = transition(index).anytime();
            lingering[index] = rules.timing() == Rules.Timing.WINDOWS
                    && transition(index).takes().stream().anyMatch(Take::hasDeadline);
        }
        timedPlaces = IntStream.range(0, stops.length)
                .filter(place -> stops[place] > 0)
                .toArray();
        spontaneous = IntStream.range(0, arcs.length)
                .filter(index -> arcs[index].triggers().length == 0)
                .toArray();
        forcing = Precedence.of(configuration.transitions(), Transition::triggers);
        causalOrder = forcing.order();
        causalRanks = Orders.positions(causalOrder);
        firstPlaces = new int[arcs.length];
        firstWeights = new int[arcs.length];
        for (int index = 0; index < arcs.length; index++) {
            if (arcs[index].takes().length > 0) {
                firstPlaces[index] = arcs[index].takes()[0].place();
                firstWeights[index] = arcs[index].takes()[0].weight();
            }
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

    public int[] spontaneous() {
        return spontaneous;
    }

    /** Whether it is a place/transition net: each step is one transition, no guard has a choice, and no time passes. */
    public boolean plain() {
        return timedPlaces.length == 0 && spontaneous.length == arcs.length && !concurrent() && !hasChoices;
    }

    /** Whether a step may start with several spontaneous transitions. */
    public boolean concurrent() {
        return rules.firing() == Rules.Firing.CONCURRENT;
    }

    /** Whether a transition passes its tests of unconnected conditions, which never change. */
    public boolean mayPassTests(int transition) {
        return transition(transition).passesIf(Transition.Test::mayEverHold);
    }

    /** Returns the arcs of a transition that have an interval. */
    public Take[] timedTakes(int transition) {
        return arcs[transition].timedTakes();
    }

    /**
     * Whether a feasible spontaneous transition is due only once one of its arcs is at its deadline. If not, it is due
     * as soon as it is feasible.
     */
    public boolean lingers(int transition) {
        return lingering[transition];
    }

    /** Whether a spontaneous transition is never due. */
    public boolean anytime(int transition) {
        return anytime[transition];
    }

    /** Whether a spontaneous transition is due whenever it is enabled, whatever the clocks. */
    public boolean isInstant(int transition) {
        return arcs[transition].timedTakes().length == 0 && !anytime[transition];
    }

    /** Whether a marking has the tokens for a transition alone, and passes its tests. */
    public boolean isEnabled(int transition, int[] marking) {
        int weight = firstWeights[transition];
        return (weight == 0 || marking[firstPlaces[transition]] >= weight) && allArcsAllow(transition, marking);
    }

    private boolean allArcsAllow(int transition, int[] marking) {
        for (Take take : arcs[transition].takes()) {
            if (marking[take.place()] < take.weight()) {
                return false;
            }
        }
        return arcs[transition].testsHold(marking);
    }

    /** Whether a transition forces no other, whatever the marking. */
    public boolean startsNothingElse(int transition) {
        return followers(transition).length == 0;
    }

    /** Returns a transition and all that it may force, directly or not. */
    public BitSet cascade(int transition) {
        BitSet cascade = new BitSet();
        Deque<Integer> pending = new ArrayDeque<>(List.of(transition));
        while (!pending.isEmpty()) {
            int next = pending.pop();
            if (!cascade.get(next)) {
                cascade.set(next);
                pending.addAll(Ints.asList(followers(next)));
            }
        }
        return cascade;
    }

    /** Returns the failure for a place that would hold more tokens than an int. */
    public NoVerdictException overflow(int place) {
        String name = configuration.places().get(place).name();
        return new NoVerdictException(
                NoVerdictException.Reason.TOKEN_OVERFLOW,
                "token overflow: place " + name + " would hold more than " + Integer.MAX_VALUE + " tokens");
    }

    int[] timedPlaces() {
        return timedPlaces;
    }

    Arcs arcs(int transition) {
        return arcs[transition];
    }

    /** Returns the place of a transition's first input arc, without a look at its objects. */
    int firstPlace(int transition) {
        return firstPlaces[transition];
    }

    /** Returns that arc's weight, or 0 if the transition takes nothing. */
    int firstWeight(int transition) {
        return firstWeights[transition];
    }

    public int[] followers(int transition) {
        return forcing.followers(transition);
    }

    /** Returns a transition's position in an order in which drivers come before what they force. */
    int causalRank(int transition) {
        return causalRanks[transition];
    }

    int atCausalRank(int rank) {
        return causalOrder[rank];
    }
}
