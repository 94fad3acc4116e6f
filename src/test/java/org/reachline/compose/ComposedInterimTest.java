package org.reachline.compose;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.reachline.model.Property;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.ClaimAtHand;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Task;
import org.reachline.model.task.Verdict;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.platform.store.Store;
import org.reachline.testing.Models;

/** What a composition shows while it judges, which is all that a job has at its time limit. */
final class ComposedInterimTest {
    @Test
    void eachClaimIsJudgedWithTheCountsAndTheEarlierVerdictsOnShow() {
        ParsedModel parsed = ModelReader.parse(Models.sources("""
                module Order { place todo = 150, done  transition make : todo -> done }
                configuration A { instance a : Order  instance b : Order }
                property first : AF a.done == 150
                property second : AF b.done == 150
                property both : AF a.done + b.done == 300"""));
        Task task = new Task(parsed.model(), List.of(0), false, Lists.transform(parsed.properties(), Property::claim));
        Map<Integer, Outcome> shownAtClaim = new TreeMap<>();

        new Composer(Store.NONE, new MemoryPool(1 << 28)).compose(task, new Budget() {
            private Outcome shown;

            @Override
            public void poll(long statesKnown) {}

            @Override
            public void interim(Outcome outcome, List<ComponentUse> components) {
                shown = outcome;
            }

            @Override
            public void judging(ClaimAtHand claim) {
                if (claim != null) {
                    shownAtClaim.putIfAbsent(claim.number(), shown);
                }
            }
        });

        assertThat(shownAtClaim).containsOnlyKeys(1, 2, 3).allSatisfy((number, outcome) -> {
            assertThat(outcome.shares().getFirst().states()).isEqualTo(151 * 151);
            assertThat(outcome.verdicts()).filteredOn(Verdict::holds).hasSize(number - 1);
            assertThat(outcome.undecidedClaims()).isEqualTo(4 - number);
        });
    }
}
