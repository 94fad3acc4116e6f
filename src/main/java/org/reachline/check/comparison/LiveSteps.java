package org.reachline.check.comparison;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.hash.HashCode;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.reachline.model.Claim;
import org.reachline.model.Configuration;
import org.reachline.model.ReactionNames;
import org.reachline.model.StateFormula;
import org.reachline.model.Transition;

/**
 * The transitions of one configuration that a {@code live} is content with. Each further one makes it ask less: a station that
 * jams is still live if it gains a lamp. That does no harm if the further ones cannot go on firing without the earlier ones.
 */
final class LiveSteps implements Obligation.Extent {
    private final Configuration net;
    private final NetDigests digests;
    private final List<Integer> transitions;
    private final boolean mayRestart;
    private final Set<String> names;

    LiveSteps(CheckedModel side, int configuration, StateFormula.Fires steps, boolean seesSwitches) {
        net = side.nets().get(configuration);
        digests = side.digests(configuration);
        transitions = steps.transitions().get(configuration);
        mayRestart = seesSwitches && !side.model().switches().isEmpty();
        names = own().flatMap(one -> lastingName(one).stream()).collect(Collectors.toSet());
    }

    /** Returns the steps of a claim that is a {@code live}. No other formula of a model's text can name any. */
    static Optional<StateFormula.Fires> in(Claim claim) {
        return claim instanceof Claim.Holds holds
                ? holds.formula()
                        .parts()
                        .filter(StateFormula.Fires.class::isInstance)
                        .map(StateFormula.Fires.class::cast)
                        .findFirst()
                : Optional.empty();
    }

    /** A controller's reactions to one cause count as one. Its auxiliary transitions have no name, and fire only with those that have. */
    private static Optional<String> lastingName(Transition transition) {
        String name = transition.name();
        return ReactionNames.isGenerated(name)
                ? ReactionNames.told(name).map(told -> told.instance() + "." + ReactionNames.spelledCause(name))
                : Optional.of(name);
    }

    Set<String> names() {
        return names;
    }

    @Override
    public boolean covers(Obligation.Extent other) {
        return other instanceof LiveSteps old
                && (old.names.containsAll(names)
                        || transitions.stream().noneMatch(mayRepeatWithout(asGoodAs(old))::get));
    }

    /** Returns the names of the earlier transitions, of those that can fire just when one of them can, and of renamed ones. */
    private Set<String> asGoodAs(LiveSteps old) {
        Set<HashCode> enablings = written()
                .filter(one -> old.names.contains(one.name()))
                .map(digests::ofEnabling)
                .collect(Collectors.toSet());
        Set<HashCode> gone = old.written()
                .filter(one -> !names.contains(one.name()))
                .map(old.digests::ofRule)
                .collect(Collectors.toSet());
        return own().filter(one -> ReactionNames.isGenerated(one.name())
                        ? lastingName(one).filter(old.names::contains).isPresent()
                        : enablings.contains(digests.ofEnabling(one)) || gone.contains(digests.ofRule(one)))
                .map(Transition::name)
                .collect(Collectors.toSet());
    }

    private Stream<Transition> written() {
        return own().filter(one -> !ReactionNames.isGenerated(one.name()));
    }

    private Stream<Transition> own() {
        return transitions.stream().map(net.transitions()::get);
    }

    /** Strikes out, again and again, each transition that takes from a place which none of the rest fills, or that none of the rest drives. */
    private BitSet mayRepeatWithout(Set<String> excluded) {
        List<Transition> all = net.transitions();
        BitSet rest = new BitSet();
        rest.set(0, all.size());
        int[] fillers = new int[net.places().size()];
        ListMultimap<Integer, Integer> takers = ArrayListMultimap.create();
        ListMultimap<Integer, Integer> driven = ArrayListMultimap.create();
        Queue<Integer> struck = new ArrayDeque<>();
        for (int index = 0; index < all.size(); index++) {
            Transition transition = all.get(index);
            transition.puts().forEach(put -> fillers[put.place()]++);
            for (Transition.Take take : transition.takes()) {
                takers.put(take.place(), index);
            }
            for (int driver : Iterables.concat(transition.triggers())) {
                driven.put(driver, index);
            }
            if (excluded.contains(transition.name()) || !transition.isTriggeredBy(rest::get)) {
                struck.add(index);
            }
        }
        for (int place = 0; place < fillers.length; place++) {
            fillers[place] += mayRestart && net.places().get(place).tokens() > 0 ? 1 : 0;
            if (fillers[place] == 0) {
                struck.addAll(takers.get(place));
            }
        }
        while (!struck.isEmpty()) {
            int index = struck.remove();
            if (rest.get(index)) {
                rest.clear(index);
                for (Transition.Put put : all.get(index).puts()) {
                    if (--fillers[put.place()] == 0) {
                        struck.addAll(takers.get(put.place()));
                    }
                }
                driven.get(index).stream()
                        .filter(forced -> rest.get(forced) && !all.get(forced).isTriggeredBy(rest::get))
                        .forEach(struck::add);
            }
        }
        return rest;
    }
}
