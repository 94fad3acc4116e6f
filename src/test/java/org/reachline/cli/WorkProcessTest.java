package org.reachline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.platform.store.Folders;
import org.reachline.testing.ReservedPorts;

/** Members work in child processes, which end here as they would under a job that takes all memory. */
@Timeout(600)
class WorkProcessTest {
    private static final String MODEL = """
            module Tank { place room = 55, level  anytime transition fill : room -> level  anytime transition drain : level -> room }
            configuration Farm { instance one : Tank  instance two : Tank  instance three : Tank  instance four : Tank }
            """;

    @TempDir
    Path folder;

    @AfterEach
    void stop() throws Exception {
        CommandRun.reachline(folder, "cluster", "down", "--data", "cluster").expect(0);
    }

    @Test
    void theCatalogAndTheJobOutlastTheEndOfAllWorkOnAllMembers() throws Exception {
        CommandRun.clusterUp(folder, 3, ReservedPorts.take(6)).expect(0);
        List<ProcessHandle> members = members(3);
        Path model = Files.writeString(folder.resolve("farm.tnces"), MODEL);
        String job = onCluster("submit", "--method=explore", "--spread=3", "--checkpoint-every=0.2", model)
                .expect(0)
                .out()
                .strip()
                .split("\\s", 2)[0];
        Path checkpoints = folder.resolve("cluster/node-1/checkpoints");
        await(() ->
                Files.exists(checkpoints) && Folders.list(checkpoints).stream().anyMatch(Files::isDirectory));

        members.stream().flatMap(ProcessHandle::children).toList().forEach(ProcessHandle::destroyForcibly);

        assertThat(onCluster("result", "--wait", job).out()).contains("9,834,496 states");
        assertThat(members).allMatch(ProcessHandle::isAlive);
        assertThat(logs()).contains("work process has ended with code 137", "has broken down");
    }

    @Test
    void aChildLeavesItsEndToItsMemberAndDoesNotOutliveIt() throws Exception {
        CommandRun.clusterUp(folder, 1, ReservedPorts.take(2)).expect(0);
        ProcessHandle member = members(1).getFirst();
        ProcessHandle child = member.children().findAny().orElseThrow();

        child.destroy();
        onCluster("check", Path.of("examples/pusher.tnces").toAbsolutePath()).expect(1);
        assertThat(member.children()).containsExactly(child);

        member.destroyForcibly();
        // A process that nobody has reaped has no command line.
        await(() -> child.info().command().isEmpty());
    }

    private static void await(Callable<Boolean> condition) throws Exception {
        while (!condition.call()) {
            Thread.sleep(20);
        }
    }

    private List<ProcessHandle> members(int count) throws IOException {
        List<ProcessHandle> members = new ArrayList<>();
        for (int number = 1; number <= count; number++) {
            String id = Files.readString(folder.resolve("cluster/pids/node-" + number));
            members.add(ProcessHandle.of(Long.parseLong(id)).orElseThrow());
        }
        return members;
    }

    private String logs() throws IOException {
        StringBuilder text = new StringBuilder();
        for (int number = 1; number <= 3; number++) {
            text.append(Files.readString(folder.resolve("cluster/logs/node-" + number + ".log")));
        }
        return text.toString();
    }

    private CommandRun onCluster(Object... arguments) throws Exception {
        return CommandRun.reachline(
                folder,
                Stream.concat(Stream.of(arguments), Stream.of("--cluster", "cluster/cluster.json"))
                        .toArray());
    }
}
