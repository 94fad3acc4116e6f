package org.reachline.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.catalog.protocol.CatalogRequest;
import org.reachline.catalog.protocol.Group;
import org.reachline.testing.MemoryNetwork;
import org.slf4j.LoggerFactory;

/**
 * Random faults under steady writes, while the leader changes the members by itself. A minority's worth of disks keeps going back to older images.
 * After other power cuts a node stays away, and the operator says that nothing was restored. The seed fixes the faults, though not the threads' timing.
 * For a long run, set {@code -Dreachline.torture.rounds} and {@code -Dreachline.torture.seed}.
 */
class HealingTortureTest {
    private static final int ROUNDS = Integer.getInteger("reachline.torture.rounds", 1);
    private static final long SEED = Long.getLong("reachline.torture.seed", 1);
    private static final int FAULTS_PER_ROUND = 4;

    private static final List<String> WORKERS = List.of("v", "w", "x");

    /** The longer ones outlast the wait for a silent member. */
    private static final List<Integer> PAUSES_MILLIS = List.of(100, 4_000, 4_000, 8_000);

    @TempDir
    Path root;

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void noAcknowledgedWriteIsLostAndNoRecoveryIsNeeded(int named) throws Exception {
        SplittableRandom random = new SplittableRandom(SEED * 10 + named);
        History history = new History(random.split());
        try (TestGroup group = new TestGroup(root, named)) {
            List<String> nodes = new ArrayList<>(group.names);
            nodes.addAll(WORKERS);
            List<String> badDisks = group.names.subList(0, named / 2);
            group.start(WORKERS);
            group.healFromNowOn();
            for (int round = 0; round < ROUNDS; round++) {
                for (int fault = 0; fault < FAULTS_PER_ROUND; fault++) {
                    Collections.shuffle(nodes, random);
                    inject(group, nodes, badDisks, history, random);
                    write(group, history, PAUSES_MILLIS.get(random.nextInt(PAUSES_MILLIS.size())));
                }
                group.network.heal();
                startAllOf(group, nodes);
                history.check(TestGroup.await(() -> group.member(group.leader()).lead()));
            }
        }
        assertThat(history.acknowledgedWrites()).isPositive();
        LoggerFactory.getLogger(HealingTortureTest.class)
                .info("{} members: {} writes in {} terms", named, history.acknowledgedWrites(), history.terms());
    }

    private static void inject(
            TestGroup group, List<String> shuffled, List<String> badDisks, History history, SplittableRandom random)
            throws Exception {
        switch (random.nextInt(6)) {
            case 0 -> group.stop(shuffled.subList(0, 1 + random.nextInt(2)));
            case 1 -> group.leads().keySet().forEach(group.network::isolate);
            case 2 -> {
                // The power goes at about the time at which the leader replaces a member.
                calmDown(group, shuffled, history);
                group.stop(group.names.get(random.nextInt(group.names.size())));
                write(group, history, 6_000 + random.nextInt(1_000));
                restartWithoutOne(group, shuffled);
            }
            case 3 -> {
                calmDown(group, shuffled, history);
                restartWithoutOne(group, shuffled);
            }
            default -> {
                // The last writes reach the bad disks, and as few others as the members allow.
                calmDown(group, shuffled, history);
                for (String name : badDisks) {
                    group.stop(name);
                    group.backUp(name);
                    group.start(name);
                    write(group, history, 1_000);
                }
                List<String> sound =
                        new ArrayList<>(group.awaitRun(group.leader()).members().names());
                sound.removeAll(badDisks);
                Collections.shuffle(sound, random);
                group.stop(sound.subList(1, 1 + sound.size() / 2));
                write(group, history, 2_000);
                cutPower(group, shuffled, sound.getFirst(), badDisks);
            }
        }
    }

    /** Ends all faults, and waits until the catalog has just its named members. */
    private static void calmDown(TestGroup group, List<String> nodes, History history) throws IOException {
        group.network.heal();
        startAllOf(group, nodes);
        TestGroup.awaitTrue(() -> {
            history.write(group.leads());
            return group.names.stream()
                    .allMatch(name -> group.standing(name)
                            .filter(node -> node.hasStored(new Group(group.peers()))
                                    && node.run() != null
                                    && node.run().caughtUp())
                            .isPresent());
        });
    }

    /** The command may refuse only if the absent node is one of just two members, or the cut has torn a write. */
    private static void restartWithoutOne(TestGroup group, List<String> shuffled) throws Exception {
        cutPower(group, shuffled, shuffled.getFirst(), List.of());
        try {
            group.admin().restart();
        } catch (IOException refusal) {
            boolean isTorn = new CatalogRequest.Read(null)
                            .sendToAll(
                                    group.network.join("operator"),
                                    Lists.transform(shuffled, MemoryNetwork::peer),
                                    Duration.ofSeconds(5))
                            .values()
                            .stream()
                            .flatMap(reply -> reply.copies().stream())
                            .anyMatch(held -> held.copy().ragged());
            if (!isTorn) {
                assertThat(refusal).hasMessageFindingMatch("needs most of the members \\[., .]");
            }
        }
    }

    private static void cutPower(TestGroup group, List<String> nodes, String absent, List<String> images)
            throws IOException {
        group.stop(group.runningNames());
        for (String name : images) {
            group.restoreAsImage(name);
        }
        group.network.heal();
        group.start(nodes.stream().filter(name -> !name.equals(absent)).toList());
    }

    private static void write(TestGroup group, History history, int millis) {
        for (Stopwatch time = Stopwatch.createStarted(); time.elapsed().compareTo(Duration.ofMillis(millis)) < 0; ) {
            history.write(group.leads());
            LockSupport.parkNanos(5_000_000);
        }
    }

    private static void startAllOf(TestGroup group, List<String> nodes) throws IOException {
        group.start(nodes.stream().filter(name -> group.member(name) == null).toList());
    }
}
