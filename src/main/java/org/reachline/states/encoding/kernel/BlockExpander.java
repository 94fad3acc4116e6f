package org.reachline.states.encoding.kernel;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.reachline.semantics.interpreter.StandstillSearch;
import org.reachline.states.graph.StateBuffer;
import org.reachline.states.graph.StateExpander;
import org.reachline.states.graph.Tally;

/** Sorts states into blocks by configuration, and has each block expanded. One thread uses it at a time. */
final class BlockExpander implements StateExpander {
    private final StatePrefix frame;
    private final int words;
    private final ConfigurationExpander[] expanders;
    private final StateBlock[] blocks;
    private final List<Sighting> sightings = new ArrayList<>();

    BlockExpander(Packing packing, List<Kernel> kernels, List<BitSet> provenInvariants) {
        frame = packing.frame();
        words = packing.words();
        expanders = new ConfigurationExpander[kernels.size()];
        StandstillSearch standstills =
                new StandstillSearch(packing.nets().task().model()).rationed();
        Arrays.setAll(
                expanders,
                index -> new ConfigurationExpander(
                        packing, index, kernels.get(index), provenInvariants.get(index), standstills, sightings));
        blocks = Arrays.stream(expanders).map(ConfigurationExpander::block).toArray(StateBlock[]::new);
    }

    @Override
    public int expand(long[] states, int from, int to, StateBuffer out) {
        sightings.clear();
        int next = from;
        boolean full = false;
        while (next < to && !full) {
            int configuration = frame.configurationOf(states[next * words]);
            StateBlock block = blocks[configuration];
            int end = endOfRun(states, next, Math.min(to, next + block.room()));
            block.add(states, next, end);
            next = end;
            if (block.room() == 0) {
                expanders[configuration].flush(out);
                full = out.full();
            }
        }
        for (ConfigurationExpander expander : expanders) {
            expander.flush(out);
        }
        return next;
    }

    /** Returns the index of the first state after {@code from} that is of another configuration, or {@code limit}. */
    private int endOfRun(long[] states, int from, int limit) {
        if (blocks.length == 1) {
            return limit;
        }
        int configuration = frame.configurationOf(states[from * words]);
        int end = from + 1;
        while (end < limit && frame.configurationOf(states[end * words]) == configuration) {
            end++;
        }
        return end;
    }

    @Override
    public List<Sighting> sightings() {
        return List.copyOf(sightings);
    }

    @Override
    public List<Tally> tallies() {
        return Arrays.stream(expanders).map(ConfigurationExpander::tally).toList();
    }
}
