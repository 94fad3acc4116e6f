package org.reachline.explore.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.model.Claim;
import org.reachline.model.Model;
import org.reachline.model.Move;
import org.reachline.model.StateFormula;
import org.reachline.property.ClaimJudge;
import org.reachline.property.GoalSearch;
import org.reachline.shard.BackwardShards;
import org.reachline.shard.ShardMap;
import org.reachline.shard.Shards;
import org.reachline.shard.timed.ClockSetSpace;
import org.reachline.symbolic.marking.MarkingCodec;
import org.reachline.task.Goal;
import org.reachline.task.MemoryPool;
import org.reachline.task.Outcome;
import org.reachline.task.Task;
import org.reachline.task.Verdict;
import org.reachline.task.Witness;
import org.reachline.task.Work;
import org.reachline.testing.DenseModels;
import org.reachline.testing.Models;
import org.reachline.testing.Outcomes;
import org.reachline.testing.PlainExplorer;
import org.reachline.testing.RandomModels;

/** Drives one real owner without the protocol, which the simulation covers. */
class OwnedSetsTest {
    private static final int SEEDS = Integer.getInteger("reachline.seeds", 400);

    @Test
    void everyKindOfGoalHasAPathThatReplays() {
        Multiset<Goal.Kind> kinds = HashMultiset.create();
        for (long seed = 0; seed < SEEDS; seed++) {
            Task task = seed % 4 == 0
                    ? RandomModels.task(seed)
                    : DenseModels.sampleOfWholeLanguage(seed).task();
            Outcome expected = PlainExplorer.explore(task);
            try (BackwardShards owner = counted(task)) {
                GoalSearch search = new GoalSearch(task, setsOf(task, owner));
                List<Witness> witnesses = new ArrayList<>(search.timeLocks(
                        IntStream.range(0, expected.shares().size()).boxed().toList()));
                expected.witnesses().forEach(plain -> witnesses.add(search.witness(plain.goal())));
                witnesses.forEach(witness -> kinds.add(witness.goal().kind()));

                Outcomes.assertAgree(
                        task,
                        expected,
                        new Outcome(true, expected.shares(), witnesses, Work.NONE, List.of(), true),
                        "seed " + seed);
            }
        }
        assertThat(Goal.Kind.values()).allMatch(kind -> kinds.count(kind) >= SEEDS / 100);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 40_000, 2_000_000_000})
    void theLongestTimeAndItsTraceCostNothingForTheLengthOfATimer(int timer) {
        Model model = Models.parse("""
                module Oven { place cold = 1, hot, done, door = 1, open
                  transition heat : cold[%1$d, inf] -> hot  transition bake : hot[%1$d, inf] -> done
                  transition lift : door[2, 2] -> open }
                configuration Line { instance oven : Oven  invariant early : not oven.done }""".formatted(timer));
        StateFormula waiting = new StateFormula.Marking(List.of(
                model.configurations().getFirst().invariants().getFirst().formula()));
        Task task =
                new Task(model, List.of(0), false, List.of(new Claim.LeadsTo(waiting, StateFormula.not(waiting), 1)));
        try (BackwardShards owner = counted(task)) {
            Verdict verdict = ClaimJudge.judge(task, setsOf(task, owner)).getFirst();

            assertThat(verdict.value()).isEqualTo(2L * timer);
            assertThat(verdict.trace().moves()).extracting(Move::delay).containsExactly(2L, timer - 2L, (long) timer);
        }
    }

    private static BackwardShards counted(Task task) {
        Shards shards = new ClockSetSpace(task).newShards(new byte[MarkingCodec.WIDEST], new MemoryPool(1 << 28), 1);
        ShardMap map = ShardMap.even(new byte[0], 1);
        shards.assign(map, 0);
        shards.addEntries();
        while (shards.expand()) {}
        return shards.turnBackward(map, 0);
    }

    private static OwnedSets setsOf(Task task, BackwardShards owner) {
        return new OwnedSets(task.model(), orders -> {
            owner.obey(orders);
            while (owner.expand()) {}
            return owner.takeAnswers();
        });
    }
}
