package org.reachline.proof.bottom;

import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.reachline.model.TokenCondition;
import org.reachline.model.Transition.Test;

/**
 * Gives a {@link BottomSearch} those rules at once that the {@link Pairs} show. Its witnesses would teach most of them too, but one by one. Use once.
 */
final class LocalRules {
    private final Solver solver;
    private final Net net;
    private final Pairs pairs;
    private final ComponentClaims claims;

    /** A condition that holds in some state of the component has a true literal here. */
    private final ConditionLiterals sometimes;

    /** By literal, the starters whose enabling tests it. */
    private final List<BitSet> needing;

    LocalRules(Solver solver, Net net, Pairs pairs, ComponentClaims claims) {
        this.solver = solver;
        this.net = net;
        this.pairs = pairs;
        this.claims = claims;
        sometimes = new ConditionLiterals(solver, test -> claims.sometimes[pairs.literals.of(test)]);
        needing = Net.sets(pairs.literals.size());
        net.spontaneous.stream()
                .forEach(index -> net.enabling
                        .get(index)
                        .tests()
                        .forEach(test -> needing.get(pairs.literals.of(test)).set(index)));
    }

    void addAll() {
        addStateWith(net.mode.frozen(), claims.frozen);
        for (int place = 0; place < net.places; place++) {
            // This claim is exact, since a place is marked after each step that fills it.
            Test marked = new Test(place, 1, true);
            addStateWith(marked, sometimes.of(marked));
        }
        List<BitSet> mates = Net.sets(net.size);
        net.spontaneous.stream()
                .mapToObj(net::withForced)
                .forEach(step -> step.stream().forEach(index -> mates.get(index).or(step)));
        for (int index = 0; index < net.size; index++) {
            addState(possibleAfter(index, mates.get(index)), claims.fires[index]);
            addStateWith(net.enabling.get(index), claims.fires[index]);
            addDrivers(index);
            if (claims.canWait(index)) {
                addDisturbers(index);
            }
        }
    }

    /** Returns the literals that may hold after a step with a transition, which has no others but some. */
    private BitSet possibleAfter(int index, BitSet mates) {
        BitSet possible = pairs.where(net.enabling.get(index), pairs.single);
        mates.stream()
                .flatMap(mate -> net.transition(mate).touchedPlaces())
                .forEach(place -> pairs.literals.addTo(possible, place, _ -> true));
        possible.and(pairs.single);
        return pairs.where(
                TokenConditions.join(
                        true,
                        net.transition(index).puts().stream()
                                .<TokenCondition>map(put -> new Test(put.place(), 1, true))
                                .toList()),
                possible);
    }

    /** Says that if a claim is true, some state of the component has a condition. */
    private void addStateWith(TokenCondition condition, int claim) {
        BitSet possible = pairs.where(condition, pairs.single);
        solver.add(-claim, sometimes.of(within(possible, condition)));
        addState(possible, claim);
    }

    /** Says that if a claim is true, some state of the component has only some literals. */
    private void addState(BitSet possible, int claim) {
        if (possible.isEmpty()) {
            solver.add(-claim);
            return;
        }
        BitSet excluded = (BitSet) pairs.single.clone();
        excluded.andNot(possible);
        excluded.stream().forEach(literal -> solver.add(-claim, claims.sometimes[literal ^ 1]));
        BitSet helped = new BitSet();
        excluded.stream().forEach(literal -> helped.or(needing.get(literal ^ 1)));
        helped.stream().forEach(index -> {
            TokenCondition enabling = net.enabling.get(index);
            if (pairs.mayHold(enabling, possible)) {
                claims.addEnabled(index, -claim, sometimes.of(within(possible, enabling.negated())));
            }
        });
    }

    private TokenCondition within(BitSet possible, TokenCondition condition) {
        return TokenConditions.replace(
                condition, test -> possible.get(pairs.literals.of(test)) ? test : TokenConditions.FALSE);
    }

    /** A forced transition needs its drivers. If one is enough, and it is always feasible, then it or a rival fires with that. */
    private void addDrivers(int index) {
        List<List<Integer>> triggers = net.transition(index).neededTriggers();
        for (List<Integer> drivers : triggers) {
            solver.add(drivers.stream().mapToInt(driver -> claims.fires[driver]), -claims.fires[index]);
            for (int driver : triggers.size() == 1 ? drivers : List.<Integer>of()) {
                BitSet possible = pairs.where(net.enabling.get(driver), pairs.single);
                int disabled =
                        sometimes.of(within(possible, net.enabling.get(index).negated()));
                claims.unlessOpen(index)
                        .ifPresent(excuses -> solver.add(
                                IntStream.concat(excuses, claims.anyFires(net.rivals(index))),
                                -claims.fires[driver],
                                disabled,
                                claims.fires[index]));
            }
        }
    }

    private void addDisturbers(int index) {
        TokenCondition enabling = net.enabling.get(index);
        BitSet possible = pairs.where(enabling, pairs.single);
        BitSet disturbers = claims.restarting(index);
        enabling.tests()
                .forEach(test -> disturbers.or((test.atLeast() ? net.drainers : net.fillers).get(test.place())));
        disturbers.andNot(claims.patientRivals(index));
        disturbers.andNot(net.anytime);
        solver.add(
                disturbers.stream()
                        .filter(other -> pairs.mayHold(net.enabling.get(other), possible))
                        .map(other -> claims.fires[other]),
                -claims.disturbed[index]);
        addStateWith(enabling, claims.disturbed[index]);
    }
}
