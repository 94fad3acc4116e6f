package org.reachline.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.platform.store.Folders;
import org.slf4j.LoggerFactory;

/**
 * Random faults under steady writes. The seed fixes the faults, though not the threads' timing. For a long run, set
 * {@code -Dreachline.torture.rounds} and {@code -Dreachline.torture.seed}.
 */
class TortureTest {
    private static final int ROUNDS = Integer.getInteger("reachline.torture.rounds", 1);
    private static final long SEED = Long.getLong("reachline.torture.seed", 1);
    private static final int FAULTS_PER_ROUND = 6;

    private interface Fault {
        void inject(TestGroup group, List<String> badDisks, Runnable write, SplittableRandom random) throws IOException;
    }

    @TempDir
    Path root;

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void noAcknowledgedWriteIsLost(int size) throws IOException {
        torture(new TestGroup(root, size), TortureTest::inject);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void norIsOneIfMembersGoOnFromTheirNotes(int size) throws IOException {
        torture(TestGroup.keepingMemory(root, size), (group, badDisks, write, random) -> {
            if (random.nextBoolean()) {
                inject(group, badDisks, write, random);
            } else {
                restartOneOfABareMajority(group, write, random);
            }
        });
    }

    private static void torture(TestGroup group, Fault faults) throws IOException {
        int size = group.names.size();
        SplittableRandom random = new SplittableRandom(SEED * 10 + size);
        History history = new History(random.split());
        try (group) {
            group.awaitAllCaughtUp();
            for (int round = 0; round < ROUNDS; round++) {
                List<String> shuffled = new ArrayList<>(group.names);
                Collections.shuffle(shuffled, random);
                List<String> badDisks = shuffled.subList(0, size / 2);
                for (int fault = 0; fault < FAULTS_PER_ROUND; fault++) {
                    writeForAWhile(group, history, random);
                    faults.inject(group, badDisks, () -> writeForAWhile(group, history, random), random);
                }
                writeForAWhile(group, history, random);
                group.network.heal();
                startAll(group);
                group.awaitAllCaughtUp();
                group.awaitNoLeftovers(group.except(badDisks.toArray(String[]::new)));
                history.check(TestGroup.await(() -> group.member(group.leader()).lead()));
                deleteDamagedCopies(group, badDisks);
            }
        }
        assertThat(history.acknowledgedWrites()).isPositive();
        LoggerFactory.getLogger(TortureTest.class)
                .info("{} members: {} writes in {} terms", size, history.acknowledgedWrites(), history.terms());
    }

    /** Does as an operator would, so that these disks can be the sound ones of the next round. */
    private static void deleteDamagedCopies(TestGroup group, List<String> badDisks) throws IOException {
        for (String name : badDisks) {
            group.stop(name);
            Folders.deleteIfExists(CopyFiles.aside(group, name));
            group.start(name);
            group.awaitCaughtUp(name);
        }
    }

    private static void writeForAWhile(TestGroup group, History history, SplittableRandom random) {
        for (int step = 10 + random.nextInt(300); step > 0; step--) {
            history.write(group.leads());
            LockSupport.parkNanos(2_000_000);
        }
    }

    private static void inject(TestGroup group, List<String> badDisks, Runnable write, SplittableRandom random)
            throws IOException {
        String any = pick(group.names, random);
        String leaderOrAny = group.leads().keySet().stream().findFirst().orElse(any);
        switch (random.nextInt(14)) {
            case 0 -> group.stop(any);
            case 1 -> group.stop(leaderOrAny);
            case 2 -> group.network.isolate(leaderOrAny);
            case 3 -> group.network.cut(any, pick(group.names, random));
            case 4 -> group.network.heal();
            case 5, 6 -> startAll(group);
            case 7 -> {
                group.stop(group.names);
                startAll(group);
            }
            case 8, 9 -> loseTheLastSoundHolder(group, badDisks, write);
            default -> tamper(group, pick(badDisks, random), random.split());
        }
    }

    private static void restartOneOfABareMajority(TestGroup group, Runnable write, SplittableRandom random)
            throws IOException {
        group.network.heal();
        startAll(group);
        group.awaitAllCaughtUp();
        List<String> shuffled = new ArrayList<>(group.names);
        Collections.shuffle(shuffled, random);
        shuffled.subList(0, shuffled.size() / 2).forEach(group.network::isolate);
        write.run();
        group.stop(shuffled.getLast());
        group.start(shuffled.getLast());
        write.run();
    }

    /** Lets writes reach only the bad disks and one sound one, then wipes the former and stops the latter. */
    private static void loseTheLastSoundHolder(TestGroup group, List<String> badDisks, Runnable write)
            throws IOException {
        List<String> sound = group.except(badDisks.toArray(String[]::new));
        sound.stream().skip(1).forEach(group.network::isolate);
        write.run();
        group.stop(sound.getFirst());
        group.stop(badDisks);
        for (String name : badDisks) {
            group.wipe(name);
        }
        group.network.heal();
        group.start(badDisks);
    }

    private static void tamper(TestGroup group, String name, SplittableRandom random) throws IOException {
        group.stop(name);
        int fault = random.nextInt(5);
        List<Path> files = Files.exists(group.folder(name)) ? group.files(name) : List.of();
        if (fault == 0 || files.isEmpty()) {
            group.wipe(name);
        } else if (fault == 1) {
            TestGroup.flipByte(pick(files, random), random.nextInt(Integer.MAX_VALUE));
        } else if (fault == 2) {
            Files.delete(pick(files, random));
        } else if (fault == 3 && Files.exists(group.folder(name + "-backup"))) {
            group.restore(name);
        } else {
            group.backUp(name);
        }
        group.start(name);
    }

    private static void startAll(TestGroup group) throws IOException {
        group.start(group.except(group.runningNames().toArray(String[]::new)));
    }

    private static <T> T pick(List<T> choices, SplittableRandom random) {
        return choices.get(random.nextInt(choices.size()));
    }
}
