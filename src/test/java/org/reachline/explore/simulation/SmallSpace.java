package org.reachline.explore.simulation;

import com.google.common.primitives.Ints;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import org.reachline.explore.forward.ClockSetSpace;
import org.reachline.explore.shard.BackwardShards;
import org.reachline.explore.shard.Division;
import org.reachline.explore.shard.EncodingTrial;
import org.reachline.explore.shard.MemoryShards;
import org.reachline.explore.shard.PathSearch;
import org.reachline.explore.shard.Sample;
import org.reachline.explore.shard.Scout;
import org.reachline.explore.shard.SpillFiles;
import org.reachline.explore.shard.StateSpace;
import org.reachline.explore.shard.StoredSlices;
import org.reachline.explore.shard.Stretches;
import org.reachline.explore.shard.Tuning;
import org.reachline.explore.shard.WorkLimits;
import org.reachline.explore.untimed.PackedSpace;
import org.reachline.model.State;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Task;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.platform.store.Store;
import org.reachline.states.encoding.PackedGraphs;
import org.reachline.testing.PlainExplorer;
import org.reachline.testing.TinySlices;

/** The real ways to hold states, in portions so small that a small model takes many steps and keeps many owners busy. */
record SmallSpace(
        StateSpace real,
        int markingsPerOwner,
        long bytesPerState,
        boolean inRounds,
        BiFunction<byte[], MemoryPool, Optional<Scout>> scouts,
        Optional<byte[]> firstOfWords,
        Optional<Supplier<EncodingTrial>> zoneTrials)
        implements StateSpace {
    SmallSpace(
            StateSpace real,
            int markingsPerOwner,
            long bytesPerState,
            boolean inRounds,
            BiFunction<byte[], MemoryPool, Optional<Scout>> scouts) {
        this(real, markingsPerOwner, bytesPerState, inRounds, scouts, Optional.empty(), Optional.empty());
    }

    /** A third of the spaces are packed, where the task allows it. Their task is the given one without its windows. */
    static SmallSpace of(Task task, long bytesPerState, boolean scouts, SplittableRandom random) {
        WorkLimits portions = new WorkLimits(2 << random.nextInt(7), 32 << random.nextInt(8));
        Optional<Task> untimed =
                random.nextInt(3) > 0 || !task.claims().isEmpty() ? Optional.empty() : UntimedTasks.of(task);
        StateSpace real = untimed.<StateSpace>map(packable -> new PackedSpace(
                        packable,
                        new TightGraphs(new PackedGraphs(packable, Store.NONE), Math.max(0, random.nextInt(-2, 3))),
                        portions))
                .orElseGet(() -> new ClockSetSpace(task, portions));
        // All states together demand as much memory as those of the given task would.
        long demand = bytesPerState > 0 && untimed.isPresent()
                ? bytesPerState * statesOf(task) / statesOf(untimed.get())
                : bytesPerState;
        return new SmallSpace(
                real,
                1 << random.nextInt(3),
                demand,
                random.nextBoolean(),
                // Smaller portions would make its walks too short to tell anything.
                scouts && real instanceof ClockSetSpace
                        ? new ClockSetSpace(task, new WorkLimits(128, 128))::scout
                        : (_, _) -> Optional.empty());
    }

    SmallSpace scoutingBy(Function<MemoryPool, Scout> scout) {
        return new SmallSpace(
                real,
                markingsPerOwner,
                bytesPerState,
                inRounds,
                (_, memory) -> Optional.of(scout.apply(memory)),
                firstOfWords,
                zoneTrials);
    }

    /** Returns a space of clocks that begins with an encoding, and may turn between sets and words. */
    SmallSpace beginningWith(byte[] first) {
        return new SmallSpace(real, markingsPerOwner, bytesPerState, inRounds, scouts, Optional.of(first), zoneTrials);
    }

    /** Returns a space of clocks that has such a trial beside each search without zones. */
    SmallSpace tryingZones(Supplier<EncodingTrial> trials) {
        return new SmallSpace(
                real, markingsPerOwner, bytesPerState, inRounds, scouts, firstOfWords, Optional.of(trials));
    }

    SmallSpace demanding(long bytesForEachState) {
        return new SmallSpace(real, markingsPerOwner, bytesForEachState, inRounds, scouts, firstOfWords, zoneTrials);
    }

    SmallSpace around(StateSpace other) {
        return new SmallSpace(other, markingsPerOwner, bytesPerState, inRounds, scouts);
    }

    private static long statesOf(Task task) {
        return PlainExplorer.explore(task).work().exploredStates();
    }

    @Override
    public Task task() {
        return real.task();
    }

    @Override
    public byte[] chooseEncoding() {
        return firstOfWords.orElseGet(real::chooseEncoding);
    }

    @Override
    public Optional<EncodingTrial> trial(byte[] encoding, MemoryPool memory) {
        return firstOfWords.flatMap(_ -> real.trial(encoding, memory)).map(trial -> new EagerTrial(trial, encoding));
    }

    @Override
    public Optional<EncodingTrial> trialOfZones(byte[] encoding, CheckOptions options, MemoryPool memory) {
        return zoneTrials.filter(_ -> !under(encoding).countsZones()).map(Supplier::get);
    }

    @Override
    public boolean countsZones() {
        return real.countsZones();
    }

    @Override
    public Optional<byte[]> leanerThan(byte[] encoding) {
        return real.leanerThan(encoding);
    }

    @Override
    public Optional<byte[]> lastResort(byte[] encoding) {
        return real.lastResort(encoding);
    }

    @Override
    public StateSpace under(byte[] encoding) {
        StateSpace other = real.under(encoding);
        // Words count about ten times as much pending work for a marking.
        return other.equals(real)
                ? this
                : new SmallSpace(other, 10 * markingsPerOwner, bytesPerState, false, scouts, firstOfWords, zoneTrials);
    }

    @Override
    public byte[] widen(byte[] encoding, State source) {
        return real.widen(encoding, source);
    }

    @Override
    public void refuseIfUnbounded() {
        real.refuseIfUnbounded();
    }

    @Override
    public MemoryShards newShards(byte[] encoding, MemoryPool memory, long seed) {
        return DemandingShards.of(real.newShards(encoding, memory, seed), memory, bytesPerState);
    }

    @Override
    public Optional<Scout> scout(byte[] encoding, MemoryPool memory) {
        return scouts.apply(encoding, memory);
    }

    @Override
    public Optional<Stretches> stretches(byte[] encoding) {
        return real.stretches(encoding);
    }

    @Override
    public Tuning tuning() {
        Tuning tuning = real.tuning();
        return new Tuning(
                inRounds,
                tuning.canLeaveRounds(),
                tuning.gainsByScouts() && (markingsPerOwner == 1 || !tuning.needsRounds()),
                false,
                tuning.outrunsPaths(),
                tuning.sharesTables());
    }

    @Override
    public Division divide(List<Sample> samples, int owners, byte[] currentFunction) {
        Division chosen = real.divide(samples, owners, currentFunction);
        // Packed states seldom change their function unless they are many. Any number of low bits is a valid one.
        return real instanceof PackedSpace && markingsPerOwner < 4
                ? new Division(Ints.toByteArray(2 + (owners + samples.size()) % 4), chosen.shares())
                : chosen;
    }

    @Override
    public byte[] firstFunction(byte[] encoding, int owners, MemoryPool memory) {
        return real.firstFunction(encoding, owners, memory);
    }

    @Override
    public Optional<Division> divideByWeight(List<Sample> weights) {
        return real.divideByWeight(weights);
    }

    @Override
    public boolean searchesBackward() {
        return real.searchesBackward();
    }

    @Override
    public boolean refiresFromTables() {
        return real.refiresFromTables();
    }

    /** Most owners swap at every turn, and put all their letters into files. */
    @Override
    public BackwardShards turnBackward(byte[] encoding, StoredSlices stored, MemoryPool memory) {
        return real.turnBackward(encoding, markingsPerOwner == 1 ? stored : TinySlices.of(stored, 1), memory);
    }

    @Override
    public PathSearch frugalPaths(byte[] encoding, List<Goal> goals, MemoryPool memory, SpillFiles files) {
        return real.frugalPaths(encoding, goals, memory, files);
    }

    @Override
    public int usefulThreads(long pendingWork) {
        return usefulOwners(pendingWork);
    }

    @Override
    public int usefulOwners(long pendingWork) {
        return Math.clamp(pendingWork / markingsPerOwner, 1, Integer.MAX_VALUE);
    }
}
