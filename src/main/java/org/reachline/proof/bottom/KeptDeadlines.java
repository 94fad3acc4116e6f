package org.reachline.proof.bottom;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.reachline.model.Rules;
import org.reachline.model.TokenCondition;
import org.reachline.model.Transition;
import org.reachline.model.Transition.Take;
import org.reachline.model.Transition.Test;
import org.reachline.proof.line.LineSwitch;

/**
 * Finds the windows that are never missed. A clock starts at 0 whenever the tokens of its place change, and cannot pass a value at which some
 * transition is due whatever the other places hold. A switch that keeps the clock must come from a mode in which it cannot pass that same value. Immutable.
 */
final class KeptDeadlines {
    /** Guards that make more tests between them are not taken to cover all cases. */
    private static final int MOST_TESTS = 10;

    /** By mode. */
    private final List<Set<Deadline>> kept = new ArrayList<>();

    /** While a place has so many tokens, its clock is at most this. */
    private record Deadline(int place, int weight, long latest) {
        boolean followsFrom(Set<Deadline> others) {
            return others.stream().anyMatch(own -> own.place == place && own.weight == weight && own.latest <= latest);
        }
    }

    /** @param modes the transitions of each, over the line's places */
    KeptDeadlines(List<List<Transition>> modes, List<LineSwitch> switches, Rules rules) {
        modes.forEach(transitions -> kept.add(keptBy(transitions, rules)));
        for (boolean dropping = true; dropping; ) {
            dropping = false;
            for (LineSwitch change : switches) {
                Set<Deadline> before = kept.get(change.source());
                dropping |= kept.get(change.target())
                        .removeIf(own -> change.keptClocks().get(own.place) && !own.followsFrom(before));
            }
        }
    }

    /** Returns those of a mode's transitions that miss none of their windows. */
    BitSet neverLate(int mode, List<Transition> transitions) {
        BitSet some = new BitSet();
        for (int index = 0; index < transitions.size(); index++) {
            some.set(
                    index,
                    transitions.get(index).takes().stream()
                            .allMatch(take -> !take.hasDeadline()
                                    || new Deadline(take.place(), take.weight(), take.latest())
                                            .followsFrom(kept.get(mode))));
        }
        return some;
    }

    private static Set<Deadline> keptBy(List<Transition> transitions, Rules rules) {
        Map<Integer, List<Transition>> leaving = new HashMap<>();
        transitions.stream()
                .filter(own -> own.fallsDue() && own.takes().size() == 1)
                .forEach(own -> leaving.computeIfAbsent(own.takes().getFirst().place(), _ -> new ArrayList<>())
                        .add(own));
        Set<Deadline> kept = new HashSet<>();
        for (Transition transition : transitions) {
            for (Take take : transition.takes()) {
                if (take.hasDeadline()) {
                    stopsOf(take, leaving.getOrDefault(take.place(), List.of()), rules)
                            .forEach(moment -> kept.add(new Deadline(take.place(), take.weight(), moment)));
                }
            }
        }
        return kept;
    }

    /** Returns the values up to the end of a window at which some transition is due, whatever the other places hold. */
    private static LongStream stopsOf(Take take, List<Transition> leaving, Rules rules) {
        List<Transition> able = leaving.stream()
                .filter(own -> own.takes().getFirst().weight() <= take.weight())
                .toList();
        return able.stream()
                .mapToLong(own -> firstDue(own.takes().getFirst(), rules))
                .filter(moment -> moment <= take.latest())
                .filter(moment -> alwaysHolds(TokenConditions.join(
                        false,
                        able.stream()
                                .filter(own -> firstDue(own.takes().getFirst(), rules) <= moment
                                        && moment <= own.takes().getFirst().latest())
                                .map(own -> TokenConditions.join(true, own.guard()))
                                .toList())));
    }

    /** Returns the least value of the clock at which a transition with just this arc is due. */
    static long firstDue(Take take, Rules rules) {
        return rules.timing() == Rules.Timing.WINDOWS && take.hasDeadline() ? take.latest() : take.earliest();
    }

    private static boolean alwaysHolds(TokenCondition condition) {
        List<Test> tests =
                condition.tests().map(KeptDeadlines::positive).distinct().toList();
        if (tests.size() > MOST_TESTS) {
            return false;
        }
        for (int values = 0; values < 1 << tests.size(); values++) {
            int own = values;
            if (!condition.holdsIf(test -> ((own >> tests.indexOf(positive(test)) & 1) == 1) == test.atLeast())) {
                return false;
            }
        }
        return true;
    }

    private static Test positive(Test test) {
        return test.atLeast() ? test : test.negated();
    }
}
