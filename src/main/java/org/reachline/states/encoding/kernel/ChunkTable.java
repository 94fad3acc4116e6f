package org.reachline.states.encoding.kernel;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongBinaryOperator;
import java.util.function.LongUnaryOperator;

/** An entry for each value of a chunk: neighbouring slots that one look-up serves together. Immutable. */
public record ChunkTable(Slot slot, long[] entries) implements MaskTable {
    /** Tables of this many bits stay in the processor's nearest caches. */
    private static final int JOINED_WIDTH = 10;

    /** A function of the value of one slot, which is narrow enough for a table. */
    public record Term(Slot slot, LongUnaryOperator function) {}

    /** Returns tables whose entries have the same intersection as the terms. */
    public static ChunkTable[] ofMasks(List<Term> terms) {
        return join(terms, -1, (left, right) -> left & right);
    }

    /** Returns tables whose entries have the same sum as the terms. */
    public static ChunkTable[] ofSummands(List<Term> terms) {
        return join(terms, 0, Long::sum);
    }

    /** Returns tables whose entries combine to the same value as the terms. Those that change nothing are left out. */
    private static ChunkTable[] join(List<Term> terms, long identity, LongBinaryOperator combine) {
        List<ChunkTable> sorted = terms.stream()
                .map(ChunkTable::tabulate)
                .filter(table -> !table.isAll(identity))
                .sorted(Comparator.comparingInt(
                        table -> table.slot().word() * Long.SIZE + table.slot().shift()))
                .toList();
        List<ChunkTable> joined = new ArrayList<>();
        for (ChunkTable table : sorted) {
            boolean joins = !joined.isEmpty() && joined.getLast().reaches(table.slot());
            joined.add(joins ? joined.removeLast().with(table, combine) : table);
        }
        return joined.toArray(new ChunkTable[0]);
    }

    /** Returns the entry for a word of a state. */
    public long lookUp(long word) {
        return entries[(int) (word >>> slot.shift()) & (entries.length - 1)];
    }

    @Override
    public void restrict(StateBlock block, long[] masks) {
        long[] column = block.column(slot.word());
        for (int index = 0, size = block.size(); index < size; index++) {
            masks[index] &= lookUp(column[index]);
        }
    }

    /** Adds the entry of each state of a block to that state's sum. */
    public void addTo(StateBlock block, long[] sums) {
        long[] column = block.column(slot.word());
        for (int index = 0, size = block.size(); index < size; index++) {
            sums[index] += lookUp(column[index]);
        }
    }

    private static ChunkTable tabulate(Term term) {
        long[] entries = new long[1 << term.slot().width()];
        for (int value = 0; value < entries.length; value++) {
            entries[value] = term.function().applyAsLong(value);
        }
        return new ChunkTable(term.slot(), entries);
    }

    private boolean isAll(long value) {
        for (long entry : entries) {
            if (entry != value) {
                return false;
            }
        }
        return true;
    }

    private boolean reaches(Slot higher) {
        return higher.word() == slot.word() && widthWith(higher) <= Math.max(JOINED_WIDTH, slot.width());
    }

    private int widthWith(Slot higher) {
        return Math.max(slot.width(), higher.shift() + higher.width() - slot.shift());
    }

    private ChunkTable with(ChunkTable higher, LongBinaryOperator combine) {
        Slot chunk = new Slot(slot.word(), slot.shift(), widthWith(higher.slot));
        long[] combined = new long[1 << chunk.width()];
        for (int value = 0; value < combined.length; value++) {
            long word = (long) value << chunk.shift();
            combined[value] = combine.applyAsLong(lookUp(word), higher.lookUp(word));
        }
        return new ChunkTable(chunk, combined);
    }
}
