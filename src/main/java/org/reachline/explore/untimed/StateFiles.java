package org.reachline.explore.untimed;

import com.github.luben.zstd.Zstd;
import java.util.stream.LongStream;
import org.reachline.explore.shard.SpillFiles;
import org.reachline.explore.untimed.table.StateWidths;

/** A list of packed states, in blocks. All but the last lie in files, which closing it deletes. One thread uses it. */
final class StateFiles implements AutoCloseable {
    private final SpillFiles files;
    private final BatchCodec codec;
    private final int words;
    private final int blockStates;
    private final long[] last;
    private final long[] loaded;
    private long loadedBlock = -1;
    private long size;

    StateFiles(StateWidths shape, SpillFiles files, int blockBytes) {
        this.files = files;
        codec = new BatchCodec(shape);
        words = shape.words();
        blockStates = Math.ceilDiv(blockBytes, words * Long.BYTES);
        last = new long[blockStates * words];
        loaded = new long[last.length];
    }

    long size() {
        return size;
    }

    void add(long[] states, int count) {
        for (int index = 0; index < count; index++) {
            System.arraycopy(states, index * words, last, (int) (size++ % blockStates) * words, words);
            if (size % blockStates == 0) {
                files.write(
                        size / blockStates - 1, Zstd.compress(codec.write(BatchKind.SUCCESSORS, last, blockStates), 1));
            }
        }
    }

    /** Copies at least one state from a position on, and at most {@code most}. Returns how many. */
    int read(long position, int most, long[] states) {
        long block = position / blockStates;
        boolean inFile = block < size / blockStates;
        if (inFile && block != loadedBlock) {
            codec.read(Zstd.decompress(files.read(block)), loaded);
            loadedBlock = block;
        }
        int first = (int) (position % blockStates);
        int count = (int) Math.min(Math.min(most, blockStates - first), size - position);
        System.arraycopy(inFile ? loaded : last, first * words, states, 0, count * words);
        return count;
    }

    @Override
    public void close() {
        LongStream.range(0, size / blockStates).forEach(files::delete);
        size = 0;
    }
}
