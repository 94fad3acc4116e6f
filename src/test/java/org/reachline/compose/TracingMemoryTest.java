package org.reachline.compose;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.google.common.collect.Lists;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.reachline.language.ModelReader;
import org.reachline.language.ParsedModel;
import org.reachline.model.Property;
import org.reachline.store.Store;
import org.reachline.task.MemoryPool;
import org.reachline.task.Outcome;
import org.reachline.task.Task;
import org.reachline.task.Verdict;
import org.reachline.task.Witness;
import org.reachline.testing.ExtremeModels;
import org.reachline.testing.Models;

final class TracingMemoryTest {
    @Test
    void aTraceThatLacksMemoryCostsNeitherTheCountsNorAnyVerdict() {
        Outcome outcome = new Composer(Store.NONE, new MemoryPool(4 << 20))
                .compose(counters(4, "not"), _ -> {})
                .outcome();

        assertThat(outcome.shares().getFirst().states())
                .isEqualTo(BigInteger.valueOf(161).pow(4));
        assertThat(outcome.verdicts()).extracting(Verdict::holds).containsExactly(false, true);
        assertThat(outcome.verdicts().getFirst().trace().path()).isEqualTo(Witness.Path.NOT_FOUND);
    }

    /** A poll stands for a fixed amount of work, so this is a time limit that reads no clock. */
    @Test
    void aTraceThatTakesFarLongerThanItsVerdictDoesNotCostIt() {
        Composer composer = new Composer(Store.NONE, new MemoryPool(1 << 28));
        AtomicInteger withoutTrace = new AtomicInteger();
        composer.compose(counters(16, ""), _ -> withoutTrace.incrementAndGet());
        AtomicInteger polls = new AtomicInteger();
        List<Outcome> shown = new ArrayList<>();
        Budget limit = new Budget() {
            @Override
            public void poll(long statesKnown) {
                if (polls.incrementAndGet() > 3 * withoutTrace.get()) {
                    throw new CancellationException();
                }
            }

            @Override
            public void interim(Outcome outcome, List<ComponentUse> components) {
                shown.add(outcome);
            }
        };

        assertThatExceptionOfType(CancellationException.class)
                .isThrownBy(() -> composer.compose(counters(16, "not"), limit));

        assertThat(shown).isNotEmpty().allSatisfy(outcome -> {
            assertThat(outcome.shares().getFirst().states())
                    .isEqualTo(BigInteger.valueOf(161).pow(16));
            assertThat(outcome.verdicts()).extracting(Verdict::holds).containsExactly(false, true);
            assertThat(outcome.definitive()).isFalse();
        });
    }

    /** The states at each distance from the goal take far more room than all states together. */
    private static Task counters(int count, String negation) {
        ParsedModel parsed = ModelReader.parse(Models.sources("""
                module Counter { place left = 160, done  transition count : left -> done }
                configuration Grid { instance first : Counter  %s }
                property far : %s E[ first.left U (%s first.left) ]
                property ends : EF first.done
                """.formatted(
                        ExtremeModels.repeat(count - 1, "instance c# : Counter"),
                        negation,
                        ExtremeModels.repeat(count - 1, "not c#.left and"))));
        return new Task(parsed.model(), List.of(0), false, Lists.transform(parsed.properties(), Property::claim));
    }
}
