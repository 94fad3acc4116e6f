package org.reachline.cluster.policy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.reachline.model.task.Progress;
import org.reachline.model.task.Progress.Phase;
import org.reachline.model.task.SpeedUp;

class AllocatorTest {
    private static final TaskTurn FIRST_TURN = new TaskTurn(0, 0, 0);
    private static final long BYTES_PER_CORE = 1_000_000;
    private static final long LONG_AGO_MILLIS = 60_000;

    @Test
    void groupsAreSizedSoThatTheirTasksEndTogether() {
        assertThat(allocate(30, searching("ann", 200, 1), searching("ann", 100, 1)))
                .containsExactly(20, 10);
    }

    @Test
    void noTaskGetsCoresThatItCannotUse() {
        assertThat(allocate(400, searching("ann", 1_000, 1), composing("bob", 1_000)))
                .containsExactly(64, 1);
    }

    @Test
    void aGiantLeavesEveryOwnerAThirdOfAnEqualShare() {
        assertThat(allocate(60, searching("ann", 1e6, 60), waiting("bob", 50))).containsExactly(50, 10);
    }

    @Test
    void whenWorkExceedsCoresTheCriticalPathStartsAndThenTheShortest() {
        assertThat(allocate(
                        4,
                        waiting("ann", 10),
                        waiting("ann", 9),
                        waiting("ann", 8),
                        waiting("ann", 7),
                        waiting("ann", 6),
                        waiting("ann", 25),
                        waiting("ann", 20)))
                .containsExactly(0, 0, 0, 1, 1, 1, 1);
    }

    @Test
    void aCoreThatFallsIdleGoesToTheCriticalPathAlthoughShortTasksOverbookTheOthers() {
        List<Demand> demands = new ArrayList<>(Collections.nCopies(17, composing("ann", 1)));
        demands.addAll(List.of(waiting("bob", 0.5), waiting("bob", 130), waiting("bob", 140)));
        assertThat(Allocator.allocate(demands, new Capacity(16, BYTES_PER_CORE, 400, 1)))
                .endsWith(0, 0, 1);
        assertThat(Allocator.allocate(demands, new Capacity(16, BYTES_PER_CORE, 400, 0)))
                .endsWith(1, 0, 0);
    }

    @Test
    void theCriticalPathIsNotSuspendedWhileOtherLongTasksCanYield() {
        Demand waiter = demand("bob", true, 2_000, Progress.NONE, 0, 2_000, 2_000);
        Demand other = composing("ann", 40);
        assertThat(allocate(4, searching("ann", 1_000, 1), other, other, other, waiter))
                .containsExactly(1, 0, 1, 1, 1);
    }

    @Test
    void norBecauseTheOthersHaveNotHadTheirTurns() {
        Demand waiter = demand("bob", true, 2_000, Progress.NONE, 0, 2_000, 2_000);
        Demand other = demand("ann", true, 40_000, new Progress(0, 0, Phase.COMPOSING, 0, 1, 0), 1, 100, 100);
        assertThat(allocate(4, searching("ann", 1_000, 1), other, other, other, waiter))
                .containsExactly(1, 1, 1, 1, 0);
    }

    @Test
    void ownersTakeTurns() {
        List<Demand> demands = new ArrayList<>(Collections.nCopies(20, waiting("ann", 5)));
        demands.add(waiting("bob", 6));
        assertThat(allocate(2, demands.toArray(Demand[]::new))).startsWith(1, 0).endsWith(1);
    }

    @Test
    void aSmallImbalanceMovesNothing() {
        assertThat(allocate(40, searching("ann", 110, 20), searching("bob", 100, 20)))
                .containsExactly(20, 20);
    }

    @Test
    void aDonorKeepsTheCoresThatNoOtherGroupWouldMoveFor() {
        Demand resting = demand("ann", true, 1_000_000, progress(0, 64, 0), 15, LONG_AGO_MILLIS, 0);

        assertThat(allocate(80, searching("ann", 1_000, 46), searching("ann", 1_000, 4), resting, resting))
                .containsExactly(30, 20, 15, 15);
    }

    @Test
    void anUnknownTaskOvertakesAKnownOneAsItAges() {
        int[] young = allocate(60, unknown(0.5), searching("ann", 100, 1));
        int[] old = allocate(60, unknown(200), searching("ann", 100, 1));
        assertThat(young[0]).isLessThan(young[1]);
        assertThat(old[0]).isGreaterThan(2 * old[1]);
    }

    @Test
    void aSearchIsSuspendedForAFarShorterTaskButACompositionIsNot() {
        Demand waiter = demand("bob", true, 5_000, Progress.NONE, 0, 2_000, 2_000);
        assertThat(allocate(1, searching("ann", 1_000, 1), waiter)).containsExactly(0, 1);
        assertThat(allocate(1, composing("ann", 1_000), waiter)).containsExactly(1, 0);
    }

    @Test
    void aWaiterThatNeedsManyCoresSuspendsATaskThatHoldsMostOfTheMemory() {
        assertThat(allocate(395, holding(320, 320, LONG_AGO_MILLIS), holding(80, 0, 1_000)))
                .containsExactly(320, 0);
        assertThat(allocate(395, holding(320, 320, LONG_AGO_MILLIS), holding(80, 0, 2_000)))
                .containsExactly(0, 80);
    }

    @Test
    void aTaskThatNeedsAllCoresGivesWayAndThenSuspendsAllOthers() {
        Demand one = holding(1, 1, LONG_AGO_MILLIS);
        Demand some = holding(50, 50, LONG_AGO_MILLIS);
        assertThat(allocate(395, one, some, holding(395, 0, 5_000))).containsExactly(1, 50, 0);
        assertThat(allocate(395, one, some, holding(395, 0, LONG_AGO_MILLIS))).containsExactly(0, 0, 395);
    }

    @Test
    void whenMemoryIsShortTheSmallestGroupMakesRoomForTheLargest() {
        assertThat(allocate(100, holding(41, 40, 0), holding(35, 35, 0), holding(25, 25, 0)))
                .containsExactly(50, 35, 0);
    }

    @Test
    void aGroupThatLostANodeResumesAheadOfAllGrowth() {
        Demand full = holding(30, 30, 0);
        Demand other = holding(40, 40, LONG_AGO_MILLIS);
        assertThat(allocate(75, other, lost(full))).containsExactly(40, 30);
        assertThat(allocate(69, other, lost(full))).containsExactly(40, 29);
        assertThat(allocate(64, searching("bob", 1e6, 34), lost(searching("ann", 100, 30))))
                .containsExactly(34, 30);
    }

    @Test
    void aGroupLeavesRoomForOthersToGrowOnlyIfTheyUseIt() {
        Demand full = holding(40, 40, LONG_AGO_MILLIS);
        assertThat(allocate(75, full, holding(30, 0, 0))).containsExactly(40, 30);
        assertThat(allocate(75, full, holding(30, 0, 0), searching("bob", 100, 1)))
                .containsExactly(40, 0, 35);
    }

    @Test
    void aGroupDoesNotGrowToWhereItsOwnersMostlyWait() {
        assertThat(allocate(400, waitingPerPeer(0.125, waiting("ann", 1_000)))).containsExactly(25);
    }

    @Test
    void aFullClusterGivesItsCoresToTheTaskThatGainsFromThem() {
        int[] cores = allocate(40, waitingPerPeer(0.25, waiting("ann", 50)), waitingPerPeer(0.02, waiting("ann", 400)));
        assertThat(cores[1]).isGreaterThan(2 * cores[0]);
    }

    @Test
    void aLateMoveIsMadeOnlyIfItGainsMoreThanTheNewOwnersRepeat() {
        Demand late = demand("ann", true, 400_000, progress(400, 64, 0), 16, LONG_AGO_MILLIS, LONG_AGO_MILLIS);
        assertThat(allocate(24, waitingPerPeer(0.1, late))).containsExactly(16);
        assertThat(allocate(24, waitingPerPeer(0.001, late))).containsExactly(24);
    }

    @Test
    void aSpeculativeTaskGetsOnlyWhatNeededOnesCannotUse() {
        Demand speculative = demand("bob", false, 0, progress(1e4, 64, 0), 60, LONG_AGO_MILLIS, LONG_AGO_MILLIS);
        assertThat(allocate(80, speculative, searching("ann", 100, 20))).containsExactly(16, 64);
    }

    @Test
    void aSpeculativeTaskThatFillsMemoryIsSuspended() {
        Progress large = progress(100, 64, 2 * BYTES_PER_CORE);
        assertThat(allocate(8, demand("ann", false, 0, large, 8, LONG_AGO_MILLIS, 0)))
                .containsExactly(0);
    }

    @Test
    void randomDemandsAreServedWithinTheCores() {
        SplittableRandom random = new SplittableRandom(1);
        for (int round = 0; round < 2_000; round++) {
            int cores = random.nextInt(1, 100);
            List<Demand> demands = new ArrayList<>();
            for (int free = cores, count = random.nextInt(1, 40); demands.size() < count; ) {
                int held = random.nextBoolean() ? 0 : random.nextInt(free / 2 + 1);
                free -= held;
                Progress progress = progress(
                        Math.pow(10, random.nextDouble(0.5, 4)),
                        random.nextInt(1, 300),
                        random.nextLong(BYTES_PER_CORE) * held);
                demands.add(demand(
                        "owner-" + random.nextInt(5),
                        true,
                        0,
                        progress,
                        held,
                        random.nextLong(9_000),
                        random.nextLong(3_000)));
            }
            int[] granted = allocate(cores, demands.toArray(Demand[]::new));
            assertThat(Arrays.stream(granted).sum()).isBetween(1, cores);
            if (Arrays.stream(granted).anyMatch(given -> given == 0)) {
                assertThat(2 * Arrays.stream(granted).sum())
                        .as("cores in use while a task waits")
                        .isGreaterThanOrEqualTo(cores);
            }
        }
    }

    private static int[] allocate(int cores, Demand... demands) {
        return Allocator.allocate(List.of(demands), new Capacity(cores, BYTES_PER_CORE, 400));
    }

    /** Returns the demand of a task whose owners never wait. */
    private static Demand demand(
            String owner,
            boolean needed,
            long expectedMillis,
            Progress progress,
            int heldCores,
            long stateMillis,
            long steadyMillis) {
        Outlook outlook = new Outlook(expectedMillis, progress.cpuMillis(), new SpeedUp(1e-6));
        return new Demand(
                owner, List.of(), needed, outlook, progress, 1, heldCores, 0, stateMillis, steadyMillis, FIRST_TURN, 0);
    }

    private static Demand waitingPerPeer(double waiting, Demand linear) {
        Outlook outlook =
                new Outlook(linear.outlook().expectedMillis(), linear.outlook().doneMillis(), new SpeedUp(waiting));
        return new Demand(
                linear.owner(),
                List.of(),
                true,
                outlook,
                linear.progress(),
                1,
                linear.heldCores(),
                0,
                linear.stateMillis(),
                linear.steadyMillis(),
                FIRST_TURN,
                0);
    }

    private static Demand lost(Demand running) {
        return new Demand(
                running.owner(),
                List.of(),
                true,
                running.outlook(),
                running.progress(),
                1,
                0,
                running.heldCores(),
                0,
                0,
                FIRST_TURN,
                0);
    }

    private static Demand waiting(String owner, double cpuSeconds) {
        return demand(owner, true, (long) (cpuSeconds * 1_000), progress(0, 64, 0), 0, 0, 0);
    }

    private static Demand searching(String owner, double cpuSeconds, int cores) {
        return demand(
                owner, true, (long) (cpuSeconds * 1_000), progress(0, 64, 0), cores, LONG_AGO_MILLIS, LONG_AGO_MILLIS);
    }

    private static Demand composing(String owner, long cpuSeconds) {
        Progress progress = new Progress(0, 0, Phase.COMPOSING, 0, 1, 0);
        return demand(owner, true, cpuSeconds * 1_000, progress, 1, LONG_AGO_MILLIS, LONG_AGO_MILLIS);
    }

    /** Returns a narrow search that needs some cores for its memory. */
    private static Demand holding(int neededCores, int heldCores, long stateMillis) {
        Progress progress = progress(1_000, 1, neededCores * (7 * BYTES_PER_CORE / 10) - 1_000);
        return demand("ann", true, 0, progress, heldCores, stateMillis, LONG_AGO_MILLIS);
    }

    private static Demand unknown(double usedCpuSeconds) {
        return demand("ann", true, 0, progress(usedCpuSeconds, 64, 0), 1, LONG_AGO_MILLIS, LONG_AGO_MILLIS);
    }

    private static Progress progress(double usedCpuSeconds, int usefulCores, long memoryBytes) {
        return new Progress(1, 1, Phase.SEARCHING, (long) (usedCpuSeconds * 1_000), usefulCores, memoryBytes);
    }
}
