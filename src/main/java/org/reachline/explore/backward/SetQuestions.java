package org.reachline.explore.backward;

import static org.reachline.states.clocks.Sets.EMPTY;

import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.function.LongBinaryOperator;
import org.reachline.explore.shard.SetOrder;
import org.reachline.model.State;
import org.reachline.property.MoveFilter;
import org.reachline.states.clocks.ClockSets;

/** Answers one owner's {@link SetOrder.Question}s, each once the sweeps before it are done. One thread uses it at a time. */
final class SetQuestions {
    private final GraphPass.Ground ground;
    private final ClockSets clockSets;
    private final NumberedSets sets;
    private final Sweeps sweeps;
    private final Consumer<SetOrder.Answer> answers;

    SetQuestions(GraphPass.Ground ground, NumberedSets sets, Sweeps sweeps, Consumer<SetOrder.Answer> answers) {
        this.ground = ground;
        this.sets = sets;
        this.sweeps = sweeps;
        this.answers = answers;
        clockSets = ground.graph().sets().store();
    }

    void plan(SetOrder.Question question) {
        switch (question) {
            case SetOrder.Sample(int set, Map<Integer, long[]> wanted, int most) -> {
                StateSample sample = new StateSample(ground, sets.get(set), wanted, (int)
                        Math.ceil(most * ground.share() / Math.max(1, wanted.size())));
                sweeps.forEachOf(sets.get(set), sample::offer);
                sweeps.then(() -> answers.accept(SetOrder.Answer.of(sample.states())));
            }
            case SetOrder.Any(int set) -> {
                StateColumn states = sets.get(set);
                tell(() -> !states.isEmpty());
            }
            case SetOrder.AnyMove(MoveFilter moves) ->
                tell(() -> ground.labels().anyTakenBy(moves));
            case SetOrder.Count(int set) -> {
                StateColumn states = sets.get(set);
                BigInteger[] total = {BigInteger.ZERO};
                sweeps.forEachOf(states, marking -> total[0] = total[0].add(clockSets.exactSize(states.get(marking))));
                sweeps.then(() -> answers.accept(SetOrder.Answer.of(total[0])));
            }
            case SetOrder.Uncovered(int set, int stays) -> {
                StateColumn states = sets.get(set);
                StateColumn timed = sets.get(stays);
                reduce(
                        states,
                        marking -> clockSets.difference(states.get(marking), timed.get(marking)) == EMPTY ? 0 : 1,
                        Math::max);
            }
            case SetOrder.Longest(int stays, int subset) -> {
                StateColumn timed = sets.get(stays);
                StateColumn states = sets.get(subset);
                reduce(states, marking -> longestTime(timed.get(marking), states.get(marking)), Math::max);
            }
            case SetOrder.CutTimes _ -> tell(clockSets::hasCutTimes);
            case SetOrder.LookUp(int set, boolean timed, List<State> states) -> {
                StateColumn column = sets.get(set);
                sweeps.then(() -> answers.accept(SetOrder.Answer.of(states.stream()
                        .mapToLong(state -> lookUp(column, timed, state))
                        .toArray())));
            }
        }
    }

    private void tell(BooleanSupplier truth) {
        sweeps.then(() -> answers.accept(SetOrder.Answer.of(truth.getAsBoolean() ? 1 : 0)));
    }

    private void reduce(StateColumn set, IntToLongFunction numberOf, LongBinaryOperator combine) {
        long[] total = {0};
        sweeps.forEachOf(set, marking -> total[0] = combine.applyAsLong(total[0], numberOf.applyAsLong(marking)));
        sweeps.then(() -> answers.accept(SetOrder.Answer.of(total)));
    }

    private long longestTime(int timed, int states) {
        return ground.preimages().longestTime(clockSets.intersection(timed, states));
    }

    private long lookUp(StateColumn set, boolean timed, State state) {
        int marking = ground.markings().own.numberOf(state);
        if (marking == OwnMarkings.ABSENT || !set.has(marking)) {
            return 0;
        }
        if (timed) {
            return longestTime(
                    set.get(marking), ground.graph().only(ground.markings().all(marking), state));
        }
        return ground.graph().contains(set.get(marking), state) ? 1 : 0;
    }
}
