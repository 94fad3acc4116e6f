package org.reachline.explore.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.reachline.explore.Exploration;
import org.reachline.explore.forward.ClockSetSpace;
import org.reachline.explore.forward.WordEncodings;
import org.reachline.explore.shard.StateSpace;
import org.reachline.explore.shard.WorkLimits;
import org.reachline.explore.untimed.PackedSpace;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.JudgingRules;
import org.reachline.model.task.Task;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.store.Store;
import org.reachline.states.encoding.PackedGraphs;
import org.reachline.testing.Models;

/**
 * Resumes checkpoints that an earlier build wrote in the present format, one for each way to hold states.
 *
 * <p>If this fails, the format has changed. Raise {@code Pointer.VERSION}, unless that was done since the last release, and run this once with
 * {@code -Dcheckpoints.write=true}.
 */
class SavedCheckpointsTest {
    private static final Path SAMPLES = Path.of("src/test/resources/checkpoints");
    private static final WorkLimits PORTIONS = new WorkLimits(8, 64);
    private static final String LINE = """
            module Station {
              place idle = 1, busy, part, room = 2
              transition load : idle[0, 2] -> busy
              transition finish : busy[2, 5] + room -> idle + part
              transition ship : part[3, inf] -> room
            }
            module Lamp { place dark = 1, lit  transition light : dark[3, 4] -> lit  transition dim : lit[1, 1] -> dark }
            configuration Line { instance a : Station  instance b : Station  instance lamp : Lamp }
            """;

    /** The scan's places have no say in a marking's shard, and its period is part of how the zones are spelled. */
    private static final String SCANNED_LINE = """
            module Scan { output event solve = run  place waiting = 1, solving
              transition sample : waiting[2, 2] -> solving  transition run : solving[1, 1] -> waiting }
            module Press { input event solve  place moving = 1, out, dwelling
              transition arrive : moving[4, 9] -> out  transition see : out -> dwelling on solve
              transition leave : dwelling[5, inf] -> moving on solve }
            configuration Line { instance scan : Scan  instance a : Press  instance b : Press
              connect scan.solve -> a.solve  connect scan.solve -> b.solve }
            """;

    enum Kind {
        DIAGRAMS,
        ZONES,
        PRODUCTS,
        WORDS,
        PACKED,

        /** Packed states of a task that is large enough for them to have hints. */
        HINTED
    }

    /** An entry of the checkpoint log, and the only node's files. */
    record Sample(byte[] entry, Map<String, byte[]> files) {}

    @ParameterizedTest
    @EnumSource
    void anEarlierBuildsCheckpointIsResumedToTheRightAnswer(Kind kind) throws IOException {
        Path file = SAMPLES.resolve(Ascii.toLowerCase(kind.name()) + ".cbor");
        if (Boolean.getBoolean("checkpoints.write")) {
            Files.write(file, Cbor.write(saveHalfway(kind)));
        }
        SearchSimulation world = worldOf(kind);
        load(Cbor.read(Files.readAllBytes(file), Sample.class), world);

        Exploration resumed = world.startCalmly(world.peers, List.of());

        assertThat(world.awaitRightOutcome(resumed).work().resumedStates()).isPositive();
    }

    private static Sample saveHalfway(Kind kind) {
        SearchSimulation whole = worldOf(kind);
        whole.awaitRightOutcome(whole.startCalmly(whole.peers, List.of()));
        SearchSimulation world = worldOf(kind);
        Exploration search = world.startCalmly(world.peers, List.of());
        world.timeline.runUntil(() -> 2 * world.catalog.commits() >= whole.catalog.commits(), Duration.ofHours(1));
        assertThat(search.outcome()).isNotDone();
        SimulatedDisk disk = world.node(world.peers.getFirst()).disk;
        Map<String, byte[]> files = new TreeMap<>();
        disk.names().forEach(name -> files.put(name, disk.read(name)));
        return new Sample(world.catalog.open(world.attempt).entries().getFirst(), files);
    }

    /** New rules of judging end all checkpoints, but need no new samples. */
    private static void load(Sample sample, SearchSimulation world) {
        SimulatedDisk disk = world.node(world.peers.getFirst()).disk;
        sample.files().forEach((name, bytes) -> {
            world.catalog.writing(name, bytes);
            disk.write(name, bytes);
            disk.sync(name);
        });
        ObjectNode pointer = Cbor.read(sample.entry(), ObjectNode.class);
        pointer.put("release", pointer.get("release").asText().replaceAll("/.*", "/" + JudgingRules.CURRENT.engines()));
        var _ = world.catalog.open(++world.attempt).commit(Cbor.write(pointer));
        world.timeline.runUntil(() -> world.catalog.commits() == 1, Duration.ofHours(1));
    }

    private static SearchSimulation worldOf(Kind kind) {
        Task line = Task.of(Models.parse(kind == Kind.PRODUCTS ? SCANNED_LINE : LINE));
        Task task = switch (kind) {
            case PACKED -> UntimedTasks.of(line).orElseThrow();
            case HINTED -> Task.of(Models.markedCounters());
            default -> line;
        };
        StateSpace real = task.equals(line)
                ? new ClockSetSpace(task, PORTIONS)
                : new PackedSpace(task, new PackedGraphs(task, Store.NONE), PORTIONS);
        SmallSpace space = new SmallSpace(real, 1, 0, false, (_, _) -> Optional.empty());
        CheckOptions zones = new CheckOptions(false, CheckOptions.Method.ZONES, 0, Long.MAX_VALUE, false, 0);
        SearchSimulation world = new SearchSimulation(0, task, 0, 1);
        world.space = switch (kind) {
            case ZONES, PRODUCTS -> space.beginningWith(real.encodingFor(zones, new byte[0]));
            case WORDS -> space.beginningWith(WordEncodings.last());
            default -> space;
        };
        return world;
    }
}
