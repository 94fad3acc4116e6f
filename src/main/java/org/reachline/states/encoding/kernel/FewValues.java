package org.reachline.states.encoding.kernel;

/**
 * The values of those words in which a block's states hardly differ. In a wide net with few tokens that is most words,
 * and a few look-ups then rule a transition out for the whole block. One thread uses it at a time.
 */
public final class FewValues {
    private static final int MOST = StateBlock.CAPACITY / 8;

    private final long[][] values;

    /** For each word, the number of its values, or {@link #MOST} if there may be more. */
    private final int[] counts;

    public FewValues(int words) {
        values = new long[words][MOST];
        counts = new int[words];
    }

    /** Notes, for each word, the first state's value and all others that differ from it. */
    public void collect(StateBlock block) {
        for (int word = 0; word < values.length; word++) {
            long[] column = block.column(word);
            values[word][0] = column[0];
            int count = 1;
            for (int index = 1; index < block.size() && count < MOST; index++) {
                if (column[index] != column[0]) {
                    values[word][count++] = column[index];
                }
            }
            counts[word] = count;
        }
    }

    /** Returns false only if the tables allow nothing in any state of the block. */
    public boolean mayAllow(MaskTable[] tables) {
        long allowed = -1;
        for (MaskTable table : tables) {
            if (table instanceof ChunkTable chunk && counts[chunk.slot().word()] < MOST) {
                int word = chunk.slot().word();
                long somewhere = 0;
                for (int index = 0; index < counts[word]; index++) {
                    somewhere |= chunk.lookUp(values[word][index]);
                }
                allowed &= somewhere;
            }
        }
        return allowed != 0;
    }
}
