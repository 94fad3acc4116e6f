package org.reachline.explore.forward;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.explore.node.LocalExplorer;
import org.reachline.explore.shard.StateSpace;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Task;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.testing.ExtremeModels;
import org.reachline.testing.Models;

final class LastTurnTest {
    /** The disk cannot split the words of one marking. */
    @Test
    void wordsThatFillTheMemoryASecondTimeGiveWayToSets(@TempDir Path folder) {
        byte[] task = CanonicalTask.of(Task.of(
                        Models.parse("module W { place p = 1  transition t : p[1, 60] -> p } configuration C { %s }"
                                .formatted(ExtremeModels.repeat(6, "instance w# : W")))))
                .bytes();

        assertThat(explore(task, SetEncoding.WORDS_ON_DISK, folder).shares())
                .isEqualTo(explore(task, SetEncoding.MOST_TURNS, folder).shares());
    }

    /** The window asks for zones, but before it each state is a zone of its own, and all have one marking. */
    @Test
    void zonesThatFillTheMemoryWithExactLoopsGiveWay(@TempDir Path folder) {
        byte[] task = CanonicalTask.of(Task.of(Models.parse("""
                module Loop(n) { place p = 1  transition t : p[n, inf] -> p }
                module Window { place p = 1  transition t : p[1, 600] -> p }
                module RunIn { place run = 1, over  transition t : run[40000000, inf] -> over }
                configuration A { instance s : RunIn  instance a : Loop(1009)  instance b : Loop(1013)  instance c : Loop(1019) }
                configuration B { instance w : Window }
                initial A
                urgent switch go : A -> B when s.over
                """))).bytes();

        assertThat(explore(task, 0, folder).shares())
                .isEqualTo(explore(task, 1, folder).shares());
    }

    private static Outcome explore(byte[] task, int turns, Path folder) {
        StateSpace real = new ClockSetSpace(CanonicalTask.decode(task));
        StateSpace turned = Reflection.newProxy(
                StateSpace.class,
                (_, method, arguments) -> method.getName().equals("chooseEncoding")
                        ? new SetEncoding(0, null, turns).toBytes()
                        : method.invoke(real, arguments));
        try (LocalExplorer explorer = new LocalExplorer(folder, new MemoryPool(32 << 20), _ -> turned)) {
            return explorer.start(task, CheckOptions.DEFAULT, 1).outcome().join();
        }
    }
}
