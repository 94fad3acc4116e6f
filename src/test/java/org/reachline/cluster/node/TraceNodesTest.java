package org.reachline.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.check.Answer;
import org.reachline.check.Source;
import org.reachline.check.Status;
import org.reachline.cluster.protocol.TaskEnding;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Work;
import org.reachline.platform.failure.NoVerdictException;

/** The count fits two nodes, and the search for its traces needs the memory or the disks of five. */
final class TraceNodesTest {
    private static final Answer COUNTED =
            new Answer(new Outcome(true, List.of(), List.of(), Work.NONE, List.of(), true), Source.EXPLORED, List.of());

    @ParameterizedTest
    @CsvSource({"2, OUT_OF_MEMORY", "2, DISK_FULL", "0, DISK_FULL"})
    void aSearchThatLacksOnlyItsTracesGetsMoreNodes(int spread, NoVerdictException.Reason lack) {
        Simulation cluster = Simulation.settled(8);
        CheckOptions options = new CheckOptions(false, CheckOptions.Method.AUTO, spread, Long.MAX_VALUE, false, 5_000);
        SimulatedClient client = cluster.submit("ann", options, List.of(SimulatedTask.search(0, 100, 2)));

        for (int look = 0; look < 100 && !client.done(); look++) {
            cluster.time.pass(5_000);
            SimulatedAttempt last = cluster.attempts.getLast();
            if (last.running() && last.group.members().size() < 5) {
                last.interim = Optional.of(COUNTED);
                last.ending().complete(new TaskEnding.NoVerdict(lack, "no room for the traces"));
            }
        }

        assertThat(client.result().status()).isEqualTo(Status.COMPLETE);
        assertThat(cluster.attempts.getLast().ending().join()).isInstanceOf(TaskEnding.Answered.class);
    }
}
