package org.reachline.states.encoding.field;

import java.util.Arrays;
import java.util.BitSet;
import org.reachline.states.encoding.kernel.Kernel;
import org.reachline.states.encoding.kernel.MaskTable;
import org.reachline.states.encoding.kernel.Packing;
import org.reachline.states.encoding.kernel.Picks;
import org.reachline.states.encoding.kernel.StateBlock;
import org.reachline.states.graph.OutgrownException;
import org.reachline.states.graph.StateBuffer;

/** Expands a place/transition net by table look-up, 64 transitions at a time. One thread uses it at a time. */
final class NetKernel implements Kernel {
    private final Packing packing;
    private final NetTables tables;
    private final int words;
    private final long hintMask;
    private final StateBlock sources;
    private final StateBlock predecessors;
    private final long[] enabled = new long[StateBlock.CAPACITY];
    private final long[] fitting = new long[StateBlock.CAPACITY];
    private final long[] enabledBefore = new long[StateBlock.CAPACITY];
    private final Picks picks = new Picks();
    private final long[] firedRanks;

    NetKernel(Packing packing, NetTables tables) {
        this.packing = packing;
        this.tables = tables;
        words = packing.words();
        hintMask = packing.frame().hintMask();
        sources = new StateBlock(tables.implied().words());
        predecessors = new StateBlock(tables.implied().words());
        firedRanks = new long[tables.banks().length];
    }

    @Override
    public void step(StateBlock block, StateBuffer out) {
        sources.copyFrom(block);
        tables.implied().fill(sources);
        if (tables.looksBack()) {
            findPredecessors(block);
        }
        Arrays.fill(block.edges(), 0, block.size(), 0);
        for (NetTables.Bank bank : tables.banks()) {
            MaskTable.intersect(bank.enabling(), bank.possible(), sources, enabled);
            long anywhere = countEdges(block);
            firedRanks[bank.firstRank() / Long.SIZE] |= anywhere;
            if ((anywhere & bank.moving()) != 0) {
                checkRoom(bank, block);
                skip(bank, block);
                emit(bank, block, out);
            }
        }
    }

    @Override
    public void reconfigure(int switchIndex, StateBlock block, int index, StateBuffer out) {
        UnpackedSwitches.reconfigure(packing, switchIndex, block, index, out);
    }

    @Override
    public BitSet fired() {
        return tables.ranking().starters(firedRanks);
    }

    /** Returns the transitions that are enabled in any state. */
    private long countEdges(StateBlock block) {
        int[] edges = block.edges();
        long anywhere = 0;
        for (int index = 0, size = block.size(); index < size; index++) {
            edges[index] += Long.bitCount(enabled[index]);
            anywhere |= enabled[index];
        }
        return anywhere;
    }

    /** An entry state has no predecessor, but its hint skips nothing whatever is found here. */
    private void findPredecessors(StateBlock block) {
        long[] deltas = tables.deltas();
        long[] first = block.column(0);
        for (int word = 0; word < words; word++) {
            long[] from = block.column(word);
            long[] to = predecessors.column(word);
            for (int index = 0, size = block.size(); index < size; index++) {
                to[index] = from[index] - deltas[(int) (first[index] & hintMask) * words + word];
            }
        }
        predecessors.setSize(block.size());
        tables.implied().fill(predecessors);
    }

    private void checkRoom(NetTables.Bank bank, StateBlock block) {
        if (bank.room().length > 0) {
            MaskTable.intersect(bank.room(), -1, sources, fitting);
            for (int index = 0; index < block.size(); index++) {
                if ((enabled[index] & ~fitting[index]) != 0) {
                    throw new OutgrownException(packing.unpack(block, index));
                }
            }
        }
    }

    private void skip(NetTables.Bank bank, StateBlock block) {
        if (tables.looksBack()) {
            MaskTable.intersect(bank.enabling(), -1, predecessors, enabledBefore);
        } else {
            Arrays.fill(enabledBefore, 0, block.size(), -1);
        }
        long[] first = block.column(0);
        long[] skipped = bank.skipped();
        long[] undoing = bank.undoing();
        for (int index = 0, size = block.size(); index < size; index++) {
            int hint = (int) first[index] & (skipped.length - 1);
            long covered = skipped[hint] & (enabledBefore[index] | undoing[hint]);
            enabled[index] = bank.withoutTwins(enabled[index] & ~covered);
        }
    }

    private void emit(NetTables.Bank bank, StateBlock block, StateBuffer out) {
        int count = picks.list(enabled, block.size(), bank.moving());
        long[] successors = out.reserve(count * words);
        long[] deltas = tables.deltas();
        for (int word = 0; word < words; word++) {
            long[] column = block.column(word);
            long keep = word == 0 ? ~hintMask : -1;
            int firstDelta = bank.firstRank() * words + word;
            int start = out.length() + word;
            for (int pick = 0; pick < count; pick++) {
                successors[start + pick * words] =
                        (column[picks.state(pick)] & keep) + deltas[firstDelta + picks.bit(pick) * words];
            }
        }
        out.setLength(out.length() + count * words);
    }
}
