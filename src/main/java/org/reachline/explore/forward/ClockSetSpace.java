package org.reachline.explore.forward;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.shard.BackwardShards;
import org.reachline.explore.shard.Division;
import org.reachline.explore.shard.EncodingTrial;
import org.reachline.explore.shard.MemoryShards;
import org.reachline.explore.shard.Sample;
import org.reachline.explore.shard.Scout;
import org.reachline.explore.shard.ShardMap;
import org.reachline.explore.shard.StateSpace;
import org.reachline.explore.shard.StoredSlices;
import org.reachline.explore.shard.Stretches;
import org.reachline.explore.shard.Tuning;
import org.reachline.explore.shard.WorkLimits;
import org.reachline.explore.tables.ShardFunction;
import org.reachline.explore.words.HomeShards;
import org.reachline.model.State;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Task;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.semantics.step.Nets;
import org.reachline.states.encoding.Unboundedness;
import org.reachline.states.symbolic.ClockSetKind;
import org.reachline.states.symbolic.marking.MarkingCodec;

/** A task's states as markings with sets of clock values, as diagrams or zones, or with words where a {@link WordTrial} finds those faster. It suits every task. Thread-safe. */
public final class ClockSetSpace implements StateSpace {
    /**
     * A round is shared less evenly the more owners it has, so n of them need this much work in it times n squared. The
     * figures are in {@code journal/spreading-sets.md}.
     */
    private static final double WORK_PER_PAIR = 4_000;

    /** Owners do half as much work again as one alone, so rounds that suit fewer than these are faster on one. */
    private static final int FEWEST_OWNERS = 9;

    /** Threads that share their tables wait for no round, so each needs little work in one. */
    private static final long WORK_PER_THREAD = 1_000;

    private final Nets nets;
    private final GrowthWatch growth;
    private final WorkLimits portions;
    private @Nullable MarkingCodec open;

    public ClockSetSpace(Task task) {
        this(task, WorkLimits.DEFAULT);
    }

    public ClockSetSpace(Task task, WorkLimits portions) {
        this.portions = portions;
        nets = new Nets(task);
        growth = new GrowthWatch(nets);
    }

    @Override
    public Task task() {
        return nets.task();
    }

    @Override
    public void refuseIfUnbounded() {
        Unboundedness.check(nets, task().entries().stream().map(nets::declared).toList());
    }

    @Override
    public byte[] widen(byte[] encoding, State source) {
        Unboundedness.check(nets, List.of(source));
        SetEncoding old = SetEncoding.of(encoding);
        return new SetEncoding(codecOf(old).nextGenerosity(), old.seeding(), old.turns(), old.ofZones()).toBytes();
    }

    @Override
    public MemoryShards newShards(byte[] encoding, MemoryPool pool, long seed) {
        SetEncoding parts = SetEncoding.of(encoding);
        return parts.ofWords()
                ? newWords(codecOf(parts), pool, seed)
                : newTables(codecOf(parts), parts.kind(), parts.seeds(), pool, seed);
    }

    private WordShards newWords(MarkingCodec codec, MemoryPool pool, long seed) {
        Supplier<ClockSetShards> sets = () -> newTables(codec, ClockSetKind.DIAGRAMS, List.of(), pool, seed);
        return withAccount(pool, memory -> new WordShards(codec, growth, pool, memory, seed, portions, sets));
    }

    private ClockSetShards newTables(
            MarkingCodec codec, ClockSetKind kind, List<State> seeds, MemoryPool pool, long seed) {
        return withAccount(pool, memory -> new ClockSetShards(codec, kind, seeds, growth, memory, seed, portions));
    }

    @Override
    public Optional<Scout> scout(byte[] encoding, MemoryPool pool) {
        MarkingCodec codec = codecOf(SetEncoding.of(encoding));
        return codec.hasRegions() || SetEncoding.of(encoding).turns() > 0
                ? Optional.empty()
                : Optional.of(new DepthScout(
                        codec,
                        portions.work(),
                        new MemoryAccount(pool),
                        () -> newTables(codec, ClockSetKind.DIAGRAMS, List.of(), pool, 0)));
    }

    @Override
    public byte[] encodingFor(CheckOptions options, byte[] encoding) {
        SetEncoding present = SetEncoding.of(encoding);
        if (present.turns() > 0) {
            return encoding;
        }
        return switch (options.method()) {
            case WORDS -> present.turned();
            case ZONES -> present.withZones();
            case DIAGRAMS -> encoding;
            default ->
                ClockSetKind.suiting(nets) == ClockSetKind.ZONES && !isForExport(options)
                        ? present.withZones()
                        : encoding;
        };
    }

    /** An export numbers the states, which only diagrams can. */
    private static boolean isForExport(CheckOptions options) {
        return options.keepGraph() && options.method() == CheckOptions.Method.EXPLORE;
    }

    @Override
    public Optional<EncodingTrial> trial(byte[] encoding, MemoryPool pool) {
        SetEncoding present = SetEncoding.of(encoding);
        if (present.ofWords() || present.turns() == SetEncoding.MOST_TURNS) {
            return Optional.empty();
        }
        return Optional.of(new WordTrial(
                present, own -> newWords(codecOf(SetEncoding.of(present.turned())), own, 0), portions.work(), pool));
    }

    @Override
    public Optional<EncodingTrial> trialOfZones(byte[] encoding, CheckOptions options, MemoryPool pool) {
        SetEncoding present = SetEncoding.of(encoding);
        boolean isFree = !isForExport(options)
                && (options.method() == CheckOptions.Method.AUTO || options.method() == CheckOptions.Method.EXPLORE);
        if (present.ofZones() || !isFree || !ClockSetKind.mayGainByZones(nets)) {
            return Optional.empty();
        }
        byte[] zones = present.withZones();
        return Optional.of(new ZoneTrial(
                zones,
                own -> newTables(codecOf(SetEncoding.of(zones)), ClockSetKind.ZONES, List.of(), own, 0),
                portions.work(),
                pool));
    }

    @Override
    public Optional<byte[]> leanerThan(byte[] encoding) {
        return Optional.of(SetEncoding.of(encoding))
                .filter(present -> present.ofWords() && present.turns() < SetEncoding.WORDS_ON_DISK)
                .map(SetEncoding::turned);
    }

    @Override
    public Optional<byte[]> lastResort(byte[] encoding) {
        SetEncoding present = SetEncoding.of(encoding);
        if (present.ofZones() && ClockSetKind.hasLockstepConfiguration(nets)) {
            return Optional.of(present.withoutZones());
        }
        return Optional.of(present)
                .filter(SetEncoding::ofWords)
                .map(words -> new SetEncoding(words.generosity(), null, SetEncoding.MOST_TURNS).toBytes());
    }

    @Override
    public StateSpace under(byte[] encoding) {
        SetEncoding present = SetEncoding.of(encoding);
        return present.ofWords() ? new WordSpace(this) : present.ofZones() ? new ZoneSpace(this) : this;
    }

    @Override
    public Optional<Stretches> stretches(byte[] encoding) {
        return Optional.ofNullable(SetEncoding.of(encoding).seeding())
                .map(seeding -> new Stretches(ShardFunction.GROUPS, seeding.usefulOwners()));
    }

    @Override
    public BackwardShards turnBackward(byte[] encoding, StoredSlices stored, MemoryPool pool) {
        MarkingCodec codec = codecOf(SetEncoding.of(encoding));
        ShardMap alone = ShardMap.even(new byte[0], 1);
        short[] owners = stored.map().owners();
        ClockSetShards sets = newTables(codec, SetEncoding.of(encoding).kind(), List.of(), pool, 0);
        try {
            sets.assign(alone, 0);
            if (!SetEncoding.of(encoding).ofWords()) {
                return sets.turnBackward(stored, batches -> batches.forEach(sets::reload), (_, shard) -> owners[shard]);
            }
            HomeShards homes = new HomeShards(sets.graph, 1);
            Consumer<List<byte[]>> load = batches -> {
                try (WordShards words = newWords(codec, pool, 0)) {
                    words.assign(alone, 0);
                    batches.forEach(words::reload);
                    words.giveAll(sets);
                }
            };
            return sets.turnBackward(stored, load, (marking, _) -> owners[homes.shardOf(marking)]);
        } catch (RuntimeException | Error failure) {
            sets.close();
            throw failure;
        }
    }

    /** Makes what will close its own account. */
    private static <T> T withAccount(MemoryPool pool, Function<MemoryAccount, T> make) {
        MemoryAccount memory = new MemoryAccount(pool);
        try {
            return make.apply(memory);
        } catch (RuntimeException | Error failure) {
            memory.close();
            throw failure;
        }
    }

    /** The first owner builds it, and the others wait for it. */
    private synchronized MarkingCodec codecOf(SetEncoding encoding) {
        if (open == null || open.generosity() != encoding.generosity()) {
            open = new MarkingCodec(nets, encoding.generosity());
        }
        Seeding seeding = encoding.seeding();
        return seeding == null ? open : open.with(seeding.regions());
    }

    @Override
    public Division divide(List<Sample> samples, int owners, byte[] currentFunction) {
        return new Division(currentFunction, WorkMeter.shares(samples), ShardFunction.SHARDS_PER_GROUP);
    }

    @Override
    public Optional<Division> divideByWeight(List<Sample> weights) {
        return Optional.of(divide(weights, 1, new byte[0]));
    }

    @Override
    public Tuning tuning() {
        return Tuning.SETS;
    }

    @Override
    public boolean searchesBackward() {
        return true;
    }

    @Override
    public boolean refiresFromTables() {
        return true;
    }

    @Override
    public int usefulThreads(long pendingWork) {
        return Integer.highestOneBit(Math.clamp(pendingWork / WORK_PER_THREAD, 1, ShardFunction.GROUPS));
    }

    @Override
    public int usefulOwners(long pendingWork) {
        int owners = (int) Math.sqrt(pendingWork / WORK_PER_PAIR);
        return owners < FEWEST_OWNERS ? 1 : Math.min(owners, ShardMap.SHARDS);
    }
}
