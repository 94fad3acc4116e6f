package org.reachline.compose;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.math.BigInteger;
import java.util.List;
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
    /** The states at each distance from the goal take far more room than all states together. */
    @Test
    void aTraceThatLacksMemoryCostsNeitherTheCountsNorAnyVerdict() {
        ParsedModel parsed =
                ModelReader.parse(Models.sources("""
                module Counter { place left = 160, done  transition count : left -> done }
                configuration Grid { %s }
                property far : not E[ c0.left U not (c1.left or c2.left or c3.left) ]
                property ends : EF c0.done
                """.formatted(ExtremeModels.repeat(4, "instance c# : Counter"))));
        Task task = new Task(parsed.model(), List.of(0), false, Lists.transform(parsed.properties(), Property::claim));

        Outcome outcome = new Composer(Store.NONE, new MemoryPool(4 << 20))
                .compose(task, _ -> {})
                .outcome();

        assertThat(outcome.shares().getFirst().states())
                .isEqualTo(BigInteger.valueOf(161).pow(4));
        assertThat(outcome.verdicts()).extracting(Verdict::holds).containsExactly(false, true);
        assertThat(outcome.verdicts().getFirst().trace().path()).isEqualTo(Witness.Path.NOT_FOUND);
    }
}
