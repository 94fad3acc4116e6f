package org.reachline.proof.bottom;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.reachline.model.TokenCondition;
import org.reachline.model.Transition;

/**
 * Closes one mode's {@link Pairs} under its steps, whatever their times. The pairs that are left out are invariants: a belt that is granted to a press
 * never meets that press idle.
 *
 * <p>A transition <i>gives</i> the literals "at least" of each place that it puts into, and the literals "less than" of each that it leaves emptier.
 * A literal that is true after a step, and that nothing in the step gives, was true before. So a new pair has two given literals, or a given one and
 * one that has outlasted the step. Steps may be too many to list, so it looks only at <i>chains</i>: a starter, and a path of forced transitions from
 * it to the giver. Not thread-safe.
 */
final class PairSteps {
    /** Chains are listed by recursion. */
    private static final int LONGEST_CHAIN = 100;

    private static final long WORK_PER_PAIR = 20;

    private final SolverMeter meter;
    private final Net net;
    private final Pairs pairs;
    private final int[] limits;
    private final List<FlatMode.Handshake> kept;
    private final List<Group> groups = new ArrayList<>();

    /** By transition, the literals that it gives, and those that are false after it unless the step gives them. */
    private final List<BitSet> given;

    private final List<BitSet> ended;

    /** The chains that can be in one step, and all their transitions. */
    private record Group(List<Chain> chains, BitSet members, BitSet mayEnd) {}

    /** @param needs holds before each step that has it */
    private record Chain(BitSet members, int last, TokenCondition needs) {}

    PairSteps(KnownMode known, SolverMeter meter) {
        this.meter = meter;
        net = known.net();
        pairs = known.pairs();
        limits = known.limits();
        kept = known.kept();
        given = Net.sets(net.size);
        ended = Net.sets(net.size);
        BitSet possible = new BitSet();
        for (int index = 0; index < net.size; index++) {
            BitSet filled = addLiterals(index);
            possible.set(
                    index,
                    known.lemmas().stream()
                            .allMatch(lemma -> lemma.holdsIf(test -> !filled.get(pairs.literals.of(test)))));
        }
        known.idle().forEach(possible::clear);
        for (int starter : net.spontaneous.stream().toArray()) {
            if (groups.isEmpty() || !net.isConcurrent()) {
                groups.add(new Group(new ArrayList<>(), new BitSet(), new BitSet()));
            }
            addChains(new Chain(new BitSet(), starter, TokenConditions.TRUE), starter, possible);
        }
    }

    /** Returns the literals that are false after each step with a transition. */
    private BitSet addLiterals(int index) {
        Literals literals = pairs.literals;
        BitSet filled = new BitSet();
        for (Transition.Put put : net.transition(index).puts()) {
            literals.addTo(
                    given.get(index), put.place(), test -> test.atLeast() && test.threshold() <= limits[put.place()]);
            literals.addTo(filled, put.place(), test -> !test.atLeast() && test.threshold() <= put.weight());
        }
        ended.get(index).or(filled);
        for (Transition.Take take : net.transition(index).takes()) {
            int left = limits[take.place()] - take.weight();
            literals.addTo(ended.get(index), take.place(), test -> test.atLeast() && test.threshold() > left);
            if (net.drainers.get(take.place()).get(index)) {
                literals.addTo(given.get(index), take.place(), test -> !test.atLeast());
            }
        }
        given.get(index).andNot(filled);
        return filled;
    }

    private void addChains(Chain before, int next, BitSet possible) {
        Group group = groups.getLast();
        group.members.set(next);
        if (before.members.get(next) || !possible.get(next)) {
            return;
        }
        meter.keep(SolverMeter.BYTES_PER_CLAUSE + net.size / Byte.SIZE);
        meter.spend(group.chains.size());
        if (before.members.cardinality() >= LONGEST_CHAIN) {
            throw SolverMeter.overBudget();
        }
        BitSet members = (BitSet) before.members.clone();
        members.set(next);
        List<TokenCondition> needs = new ArrayList<>(List.of(before.needs, net.enabling.get(next)));
        for (FlatMode.Handshake event : kept) {
            if (event.drivers().contains(next)) {
                needs.add(TokenConditions.join(
                        false, event.reactions().stream().map(net.enabling::get).toList()));
            }
        }
        Chain chain = new Chain(members, next, TokenConditions.join(true, needs));
        group.chains.add(chain);
        group.mayEnd.or(ended.get(next));
        net.driven.get(next).stream().forEach(forced -> addChains(chain, forced, possible));
    }

    void close() {
        for (long before = -1; before != pairs.count(); ) {
            before = pairs.count();
            for (Group group : groups) {
                meter.spend(WORK_PER_PAIR * group.chains.size() * group.chains.size());
                group.chains.forEach(chain -> add(chain, group));
            }
        }
    }

    private void add(Chain chain, Group group) {
        BitSet possible = pairs.where(chain.needs, pairs.single);
        if (possible.isEmpty() || !pairs.mayHold(chain.needs, possible)) {
            return;
        }
        BitSet gives = given.get(chain.last);
        for (Chain other : group.chains) {
            if (!compete(chain, other) && !pairs.where(other.needs, possible).isEmpty()) {
                pairs.add(gives, given.get(other.last));
            }
        }
        BitSet lasting = (BitSet) possible.clone();
        BitSet doubtful = (BitSet) group.mayEnd.clone();
        doubtful.and(possible);
        meter.spend((long) doubtful.cardinality() * group.members.cardinality());
        doubtful.stream()
                .filter(literal -> isEnded(literal, chain, group, pairs.where(pairs.literals.test(literal), possible)))
                .forEach(lasting::clear);
        pairs.add(gives, lasting);
    }

    /** Whether some place cannot hold all that two different transitions of two chains take from it. */
    private boolean compete(Chain one, Chain other) {
        return one.members.stream()
                .anyMatch(own -> other.members.stream()
                        .anyMatch(rival -> rival != own
                                && net.transition(own).takes().stream()
                                        .anyMatch(take -> net.transition(rival).takes().stream()
                                                .anyMatch(same -> same.place() == take.place()
                                                        && (long) same.weight() + take.weight()
                                                                > limits[take.place()]))));
    }

    /**
     * Whether each step with a chain, from a marking with some possible literals, has a transition that ends one. A forced transition that is triggered
     * and feasible is in the step, unless one that takes from the same place is.
     */
    private boolean isEnded(int literal, Chain chain, Group group, BitSet possible) {
        BitSet firing = (BitSet) chain.members.clone();
        for (int before = 0; before != firing.cardinality(); ) {
            before = firing.cardinality();
            if (firing.stream().anyMatch(index -> ended.get(index).get(literal))) {
                return true;
            }
            for (int forced : group.members.stream().toArray()) {
                if (isForced(forced, firing, possible)) {
                    BitSet either = net.rivals(forced);
                    either.and(group.members);
                    either.stream()
                            .filter(rival -> !pairs.mayHold(net.enabling.get(rival), possible))
                            .boxed()
                            .toList()
                            .forEach(either::clear);
                    firing.set(forced, either.isEmpty());
                    either.set(forced);
                    if (either.stream().allMatch(index -> ended.get(index).get(literal))) {
                        return true;
                    }
                }
            }
        }
        return false;
    }

    private boolean isForced(int index, BitSet firing, BitSet possible) {
        return !firing.get(index)
                && !net.spontaneous.get(index)
                && pairs.surelyHolds(net.enabling.get(index), possible)
                && net.isAlwaysOpen(index)
                && net.transition(index).isTriggeredBy(firing::get);
    }
}
