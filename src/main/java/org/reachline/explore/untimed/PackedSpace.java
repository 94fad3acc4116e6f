package org.reachline.explore.untimed;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.shard.Division;
import org.reachline.explore.shard.MemoryShards;
import org.reachline.explore.shard.PathSearch;
import org.reachline.explore.shard.Sample;
import org.reachline.explore.shard.ShardMap;
import org.reachline.explore.shard.SpillFiles;
import org.reachline.explore.shard.StateSpace;
import org.reachline.explore.shard.WorkLimits;
import org.reachline.model.State;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Task;
import org.reachline.platform.failure.OptionalWork;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.platform.store.Store;
import org.reachline.states.encoding.PackedGraphs;
import org.reachline.states.graph.OutgrownException;
import org.reachline.states.graph.StateGraph;
import org.reachline.states.graph.StateGraphs;

/** The states of a task without clocks, as packed words in hash tables. Thread-safe. */
public final class PackedSpace implements StateSpace {
    /** With fewer, an owner's batches are too small to pay for their messages. */
    private static final int PENDING_STATES_PER_OWNER = 1024;

    /** The words of states and successors that a search for the first function goes through, in about a tenth of a second. */
    private static final int PILOT_WORK = 1 << 19;

    private static final int PILOT_SAMPLE = 4_000;

    private final Task task;
    private final WorkLimits portions;
    private final StateGraphs graphs;
    private byte[] openEncoding = {};
    private @Nullable StateGraph open;

    public PackedSpace(Task task) {
        this(task, new PackedGraphs(task, Store.NONE), WorkLimits.DEFAULT);
    }

    public PackedSpace(Task task, StateGraphs graphs, WorkLimits portions) {
        this.portions = portions;
        this.task = task;
        this.graphs = graphs;
    }

    @Override
    public Task task() {
        return task;
    }

    @Override
    public byte[] chooseEncoding() {
        return graphs.chooseEncoding();
    }

    @Override
    public byte[] widen(byte[] encoding, State source) {
        return graphs.widen(encoding, source);
    }

    @Override
    public MemoryShards newShards(byte[] encoding, MemoryPool memory, long seed) {
        return new PackedShards(task, graphOf(encoding), memory, seed, portions);
    }

    /** The first owner builds the tables, and the others wait for them. */
    private synchronized StateGraph graphOf(byte[] encoding) {
        if (open == null || !Arrays.equals(openEncoding, encoding)) {
            open = graphs.open(encoding);
            openEncoding = encoding;
        }
        return open;
    }

    @Override
    public Division divide(List<Sample> samples, int owners, byte[] currentFunction) {
        return new BitSelection(samples).divide(owners, currentFunction);
    }

    /** Searches the beginning of the graph alone, and samples the frontier. A small graph gets no function of its own. */
    @Override
    public byte[] firstFunction(byte[] encoding, int owners, MemoryPool memory) {
        List<Sample> samples = new ArrayList<>();
        OptionalWork.run("the choice of a shard function", () -> {
            try (MemoryShards pilot = newShards(encoding, memory, 0)) {
                pilot.assign(ShardMap.even(new byte[0], 1), 0);
                pilot.addEntries();
                for (long work = 0; work < PILOT_WORK && pilot.expand(); ) {
                    work += portions.work();
                }
                samples.add(pilot.takeSample(PILOT_SAMPLE));
            } catch (OutgrownException _) {
                // The search will find that too, and start again.
            }
        });
        return samples.isEmpty()
                ? new byte[0]
                : divide(samples, owners, new byte[0]).function();
    }

    @Override
    public PathSearch frugalPaths(byte[] encoding, List<Goal> goals, MemoryPool memory, SpillFiles files) {
        return new BreadthFirstPaths(task, graphOf(encoding), goals, memory, files, portions);
    }

    @Override
    public int usefulOwners(long pendingWork) {
        return Math.clamp(pendingWork / PENDING_STATES_PER_OWNER, 1, Integer.MAX_VALUE);
    }
}
