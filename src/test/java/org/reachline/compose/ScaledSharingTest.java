package org.reachline.compose;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.reachline.model.Property;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.ClaimSharing;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Task;
import org.reachline.model.task.Verdict;
import org.reachline.model.task.Witness;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.platform.store.Store;
import org.reachline.testing.Models;

final class ScaledSharingTest {
    @Test
    void anotherRunsVerdictKeepsItsTimesThoughAllBoundsShareAFactor() {
        ParsedModel parsed = ModelReader.parse(Models.sources("""
                module Oven { place heating = 1, cooling, ready = 1  transition scan : ready[10, inf] -> ready
                  transition hot : heating[4000, inf] -> cooling  transition cold : cooling[9000, inf] -> heating }
                configuration C { instance o : Oven }
                property cools : o.hot leads to o.cold after 20 within 90
                """));
        Task task = Task.of(parsed.model()).withClaims(Lists.transform(parsed.properties(), Property::claim));
        BigInteger time = BigInteger.valueOf(9000);
        Verdict given = new Verdict(false, time, time, Verdict.Trace.leftOut(Witness.Path.NOT_FOUND));
        List<Verdict> shown = new ArrayList<>();
        Budget budget = new Budget() {
            @Override
            public void poll(long statesKnown) {}

            @Override
            public void interim(Outcome outcome, List<ComponentUse> components) {
                if (outcome.undecidedClaims() == 0) {
                    shown.addAll(outcome.verdicts());
                }
            }

            @Override
            public ClaimSharing sharing() {
                return new ClaimSharing() {
                    @Override
                    public Optional<Verdict> untraced(int claim) {
                        return Optional.of(given);
                    }
                };
            }
        };

        var _ = new Composer(Store.NONE, new MemoryPool(1 << 28)).compose(task, budget);

        assertThat(shown).extracting(Verdict::value).containsOnly(time);
        assertThat(shown).extracting(Verdict::least).containsOnly(time);
    }
}
