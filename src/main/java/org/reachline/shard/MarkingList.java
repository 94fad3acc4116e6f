package org.reachline.shard;

import com.github.luben.zstd.Zstd;
import java.util.Arrays;
import java.util.function.Consumer;
import org.reachline.store.NumberReader;
import org.reachline.store.NumberWriter;

/**
 * Reachable markings, each with what invariants and outgoing switches need to know of its states. A marking is written
 * as the places in which it differs from the one before. Immutable.
 */
public record MarkingList(int plainLength, byte[] compressed) {
    private static final int COMPRESSION_LEVEL = 1;

    /**
     * All the reachable states of one marking.
     *
     * @param switchesInside whether a switch inside the task is open
     * @param anyStuck whether time passes in one of the states, and no wait leads from it to a step
     * @param anyAtRest whether time passes in one of the states, and nothing ever falls due
     * @param standstill whether one of them was found to be a standstill; if there are any, some marking has this
     */
    public record Entry(
            int configuration,
            int[] tokens,
            long states,
            boolean switchesInside,
            boolean anyStuck,
            boolean anyAtRest,
            boolean standstill) {}

    /** Gives every entry. The array of its tokens is reused afterwards. */
    public void forEach(Consumer<Entry> action) {
        NumberReader in = new NumberReader(Zstd.decompress(compressed, plainLength));
        int[] tokens = new int[in.readInt()];
        while (!in.atEnd()) {
            int place = -1;
            for (int gap = in.readInt(); gap > 0; gap = in.readInt()) {
                place += gap;
                tokens[place] = in.readInt();
            }
            action.accept(new Entry(
                    in.readInt(), tokens, in.readLong(), in.readFlag(), in.readFlag(), in.readFlag(), in.readFlag()));
        }
    }

    /** Writes a list. Not thread-safe. */
    public static final class Builder {
        private final NumberWriter out = new NumberWriter();
        private final int[] previous;

        /** No configuration has more than {@code mostPlaces}; an entry that is read has that many. */
        public Builder(int mostPlaces) {
            previous = new int[mostPlaces];
            out.write(mostPlaces);
        }

        public void add(Entry entry) {
            int[] tokens = entry.tokens();
            int place = -1;
            while (true) {
                int equal = Arrays.mismatch(tokens, place + 1, tokens.length, previous, place + 1, tokens.length);
                if (equal < 0) {
                    break;
                }
                place += equal + 1;
                previous[place] = tokens[place];
                out.write(equal + 1).write(tokens[place]);
            }
            out.write(0)
                    .write(entry.configuration())
                    .write(entry.states())
                    .write(entry.switchesInside())
                    .write(entry.anyStuck())
                    .write(entry.anyAtRest())
                    .write(entry.standstill());
        }

        public int length() {
            return out.length();
        }

        public MarkingList build() {
            return new MarkingList(out.length(), Zstd.compress(out.toBytes(), COMPRESSION_LEVEL));
        }
    }
}
