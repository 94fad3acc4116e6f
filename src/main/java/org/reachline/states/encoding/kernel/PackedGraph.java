package org.reachline.states.encoding.kernel;

import static com.google.common.base.Preconditions.checkState;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import org.reachline.model.Invariant;
import org.reachline.model.State;
import org.reachline.states.graph.StateBuffer;
import org.reachline.states.graph.StateExpander;
import org.reachline.states.graph.StateGraph;
import org.reachline.states.markings.PackedField;

/** The state graph that a packing and its kernels make. Immutable. */
public final class PackedGraph implements StateGraph {
    private final Packing packing;
    private final List<Supplier<Kernel>> kernels;
    private final List<BitSet> provenInvariants = new ArrayList<>();

    /** Takes a source of fresh kernels for each configuration. */
    public PackedGraph(Packing packing, List<Supplier<Kernel>> kernels) {
        this.packing = packing;
        this.kernels = List.copyOf(kernels);
        for (int configuration = 0; configuration < kernels.size(); configuration++) {
            List<Invariant> invariants =
                    packing.nets().get(configuration).configuration().invariants();
            BitSet proven = new BitSet();
            for (int index = 0; index < invariants.size(); index++) {
                proven.set(
                        index,
                        packing.layout(configuration)
                                .alwaysHolds(invariants.get(index).formula()));
            }
            provenInvariants.add(proven);
        }
    }

    @Override
    public int stateBits() {
        return packing.bits() - hintBits();
    }

    @Override
    public int hintBits() {
        return packing.frame().hintBits();
    }

    @Override
    public long[] entry(int configuration) {
        StateBuffer buffer = new StateBuffer();
        checkState(packing.append(packing.nets().declared(configuration), 0, buffer), "an entry state does not fit");
        return Arrays.copyOf(buffer.words(), buffer.length());
    }

    @Override
    public State unpack(long[] states, int index) {
        return packing.unpack(states, index);
    }

    @Override
    public int configurationOf(long firstWord) {
        return packing.frame().configurationOf(firstWord);
    }

    @Override
    public List<PackedField> fields(int configuration) {
        return packing.layout(configuration).fields();
    }

    @Override
    public StateExpander newExpander() {
        return new BlockExpander(packing, kernels.stream().map(Supplier::get).toList(), provenInvariants);
    }
}
