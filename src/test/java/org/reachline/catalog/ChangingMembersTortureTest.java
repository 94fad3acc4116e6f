package org.reachline.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.reachline.catalog.TestGroup.await;
import static org.reachline.catalog.TestGroup.awaitTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.catalog.FaultyDisks.Operation;
import org.reachline.platform.transport.Peer;
import org.reachline.testing.MemoryNetwork;
import org.slf4j.LoggerFactory;

/**
 * The operator's changes, each followed by a fault, under steady writes. Disks may come back from any earlier time, and
 * so with any earlier members. Any number of them may fail to read, write or sync for a while, and every stop is a power
 * cut. The seed fixes the steps, though not the threads' timing. For a long run, set {@code
 * -Dreachline.torture.rounds} and {@code -Dreachline.torture.seed}.
 */
class ChangingMembersTortureTest {
    private static final int ROUNDS = Integer.getInteger("reachline.torture.rounds", 1);
    private static final long SEED = Long.getLong("reachline.torture.seed", 1);
    private static final int MOST_MEMBERS = 5;
    private static final int ERROR_STEPS = 50;

    private enum Change {
        ADD,
        REPLACE,
        RECOVER,
        RESTORE
    }

    private interface Command {
        List<Peer> run(CatalogAdmin admin) throws IOException, InterruptedException;
    }

    @TempDir
    Path root;

    private final Set<String> backedUp = new HashSet<>();
    private SplittableRandom random = new SplittableRandom(SEED);
    private History history = new History(random.split());
    private List<Peer> members = List.of();
    private FaultyDisks disks;
    private int newNodes;

    @AfterEach
    void closeDisks() throws IOException {
        disks.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 5})
    void noAcknowledgedWriteIsLost(int size) throws Exception {
        random = new SplittableRandom(SEED * 10 + size);
        disks = new FaultyDisks(root, random.split());
        try (TestGroup group = new TestGroup(root, size)) {
            members = group.peers();
            settle(group);
            for (int round = 0; round < ROUNDS; round++) {
                int step = 0;
                for (Change change : shuffled(List.of(Change.values()))) {
                    LoggerFactory.getLogger(getClass()).info("Next: {} on {}", change, names());
                    if (step++ % 2 == 0) {
                        writeThroughIoErrors(group);
                    }
                    backUpSome(group);
                    make(group, change);
                    settle(group);
                    bringBackBadDisks(group);
                    settle(group);
                }
            }
        }
        assertThat(history.acknowledgedWrites()).isPositive();
    }

    private void make(TestGroup group, Change change) throws Exception {
        String any = shuffled(names()).getFirst();
        switch (change) {
            case ADD -> {
                if (members.size() < MOST_MEMBERS) {
                    Peer node = startNewNode(group);
                    runUnderWrites(group, node, admin -> admin.add(node));
                }
            }
            case REPLACE -> {
                Peer node = startNewNode(group);
                if (members.size() > 2 && random.nextBoolean()) {
                    stop(group, List.of(any));
                }
                runUnderWrites(group, node, admin -> admin.replace(any, node));
                if (group.member(any) == null) {
                    group.start(any);
                }
            }
            case RECOVER -> {
                if (members.size() > 1) {
                    recover(group, any);
                }
            }
            case RESTORE -> restore(group, any);
        }
    }

    /** May kill the newcomer in the middle, and make disks fail. */
    private void runUnderWrites(TestGroup group, Peer newcomer, Command command)
            throws IOException, InterruptedException, ExecutionException {
        CatalogAdmin admin = group.admin(members);
        FutureTask<List<Peer>> task = new FutureTask<>(() -> command.run(admin));
        Thread.ofPlatform().daemon().start(task);
        boolean kills = random.nextBoolean() && members.size() > 2;
        boolean meetsErrors = random.nextInt(3) == 0;
        while (!task.isDone()) {
            write(group, 1);
            if (kills && group.member(newcomer.name()).isMember()) {
                kills = false;
                stop(group, List.of(newcomer.name()));
                start(group, List.of(newcomer.name()));
            }
            if (meetsErrors && group.member(newcomer.name()).isMember()) {
                meetsErrors = false;
                failSome(group.runningNames(), List.of(Operation.values()));
                write(group, ERROR_STEPS);
                disks.mend();
                // Members that start again from their disks may need the answer of one that is down.
                start(group, stopped(group, names()));
            }
        }
        members = task.get();
    }

    /** Nothing may be lost, since the survivor has caught up. The others return with the old connection file. */
    private void recover(TestGroup group, String survivor) throws IOException, InterruptedException {
        List<Peer> former = members;
        List<String> others =
                names().stream().filter(name -> !name.equals(survivor)).toList();
        stop(group, names());
        start(group, List.of(survivor));
        await(() -> group.standing(survivor));
        Peer node = startNewNode(group);
        members = group.admin(former).recover(List.of(node), false).members();
        for (String name : others) {
            group.start(name, former);
            awaitTrue(() -> !group.member(name).isMember());
        }
    }

    /** Only the writes since the backup may be lost. Other backups then hold the history that was cut off. */
    private void restore(TestGroup group, String source) throws IOException, InterruptedException {
        stop(group, group.runningNames());
        group.backUp(source);
        backedUp.add(source);
        start(group, names());
        History kept = history;
        history = new History(random.split());
        settle(group);
        long lostTerm = group.awaitRun(group.leader()).term();
        stop(group, names());
        for (String name : names()) {
            if (!name.equals(source)) {
                group.backUp(name);
                backedUp.add(name);
            }
            group.wipe(name);
        }
        group.restore(source);
        history = kept;
        TestGroup.awaitClock(lostTerm);
        start(group, names());
        assertThat(group.recoverFromTheseDisks(members).members()).isEqualTo(members);
    }

    /** Ends with a write that is acknowledged after the errors, and which the next power cut must not take. */
    private void writeThroughIoErrors(TestGroup group) {
        int before = disks.errors();
        failSome(names(), List.of(Operation.WRITE, Operation.FORCE));
        awaitTrue(() -> {
            write(group, ERROR_STEPS);
            return disks.errors() > before;
        });
        disks.mend();
        int acknowledged = history.acknowledgedWrites();
        awaitTrue(() -> {
            write(group, 1);
            return history.acknowledgedWrites() > acknowledged;
        });
    }

    /** Half of the time all disks fail, as if they shared a controller. */
    private void failSome(Collection<String> nodes, List<Operation> operations) {
        List<String> failing = shuffled(List.copyOf(nodes))
                .subList(0, random.nextBoolean() ? nodes.size() : 1 + random.nextInt(nodes.size()));
        Operation operation = shuffled(operations).getFirst();
        double chance = random.nextBoolean() ? 1 : 0.2;
        LoggerFactory.getLogger(getClass()).info("{} fails on {} with chance {}", operation, failing, chance);
        disks.fail(failing, Set.of(operation), chance);
    }

    /** The next start may meet errors. */
    private void backUpSome(TestGroup group) throws IOException {
        stop(group, names());
        for (String name : names()) {
            if (random.nextInt(3) == 0 || !backedUp.contains(name)) {
                group.backUp(name);
                backedUp.add(name);
            }
        }
        if (random.nextBoolean()) {
            failSome(names(), List.of(Operation.values()));
        }
        start(group, names());
        write(group, ERROR_STEPS);
        disks.mend();
        settle(group);
    }

    /**
     * After a power cut, the bad disks start first. Two members bear one bad disk, since both hold every write,
     * and one bears the damage of a file of its snapshot.
     */
    private void bringBackBadDisks(TestGroup group) throws IOException {
        List<String> order = shuffled(names());
        List<String> bad = order.subList(0, members.size() / 2);
        stop(group, members.size() > 2 && random.nextBoolean() ? bad : order);
        if (members.size() == 1) {
            List<Path> files = group.files(order.getFirst()).stream()
                    .filter(file -> file.toString().contains("snapshot"))
                    .toList();
            TestGroup.flipByte(shuffled(files).getFirst(), random.nextInt(2000));
        }
        for (String name : bad) {
            int fault = random.nextInt(5);
            List<Path> files = group.files(name);
            if (fault == 0) {
                TestGroup.flipByte(shuffled(files).getFirst(), random.nextInt(2000));
            } else if (fault == 1) {
                Files.delete(shuffled(files).getFirst());
            } else if (fault == 2 || !backedUp.contains(name)) {
                group.wipe(name);
            } else {
                group.restore(name);
            }
            LoggerFactory.getLogger(getClass()).info("Fault {} on {}", fault, name);
        }
        start(group, bad);
        write(group, 400);
        start(group, stopped(group, order));
    }

    /** Writes for a while, checks all that was acknowledged, and waits until every member has it on disk. */
    private void settle(TestGroup group) {
        awaitTrue(() -> names().stream()
                .allMatch(name -> group.member(name).caughtUp()
                        && group.member(name).members().equals(members)));
        history.check(await(() -> group.member(group.leader()).lead()));
        write(group, 50);
        group.put("settled", "yes");
        names().forEach(group::awaitCaughtUp);
        awaitTrue(() -> names().stream().allMatch(name -> group.member(name).hasSyncedLog()));
    }

    private void write(TestGroup group, int steps) {
        for (int step = 0; step < steps; step++) {
            history.write(group.leads());
            LockSupport.parkNanos(2_000_000);
        }
    }

    private Peer startNewNode(TestGroup group) throws IOException {
        String name = "new-" + newNodes++;
        start(group, List.of(name));
        return MemoryNetwork.peer(name);
    }

    private void stop(TestGroup group, Collection<String> nodes) throws IOException {
        disks.cutPower(nodes, () -> group.stop(nodes));
    }

    private void start(TestGroup group, List<String> nodes) throws IOException {
        for (String name : nodes) {
            group.start(name, members);
        }
    }

    private static List<String> stopped(TestGroup group, List<String> nodes) {
        return nodes.stream().filter(name -> group.member(name) == null).toList();
    }

    private List<String> names() {
        return members.stream().map(Peer::name).toList();
    }

    private <T> List<T> shuffled(List<T> choices) {
        List<T> order = new ArrayList<>(choices);
        Collections.shuffle(order, random);
        return order;
    }
}
