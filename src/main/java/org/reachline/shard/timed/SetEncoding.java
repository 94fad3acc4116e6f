package org.reachline.shard.timed;

import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.reachline.store.NumberReader;
import org.reachline.store.NumberWriter;
import org.reachline.symbolic.marking.Regions;

/**
 * What all owners of a search must agree on. Its bytes are a 0 for each degree of generosity, and then the rest if it has
 * seeds.
 *
 * @param generosity see {@link org.reachline.symbolic.marking.MarkingCodec}
 * @param seedSpacing the steps between two {@link Seeds}, or 0 if there are none
 * @param regions what groups the markings in place of their timed places, only if there are seeds
 */
record SetEncoding(
        int generosity, int seedSpacing, @Nullable Regions regions) {
    static SetEncoding of(byte[] bytes) {
        int generosity = 0;
        while (generosity < bytes.length && bytes[generosity] == 0) {
            generosity++;
        }
        NumberReader in = new NumberReader(Arrays.copyOfRange(bytes, generosity, bytes.length));
        int seedSpacing = in.atEnd() ? 0 : in.readInt();
        if (in.atEnd()) {
            return new SetEncoding(generosity, seedSpacing, null);
        }
        int[] shifts =
                in.readList(in::readInt).stream().mapToInt(shift -> shift).toArray();
        long[] weights = LongStream.generate(in::readLong).limit(shifts.length).toArray();
        return new SetEncoding(generosity, seedSpacing, new Regions(weights, shifts));
    }

    byte[] toBytes() {
        NumberWriter out = new NumberWriter();
        IntStream.range(0, generosity).forEach(_ -> out.write(0));
        if (seedSpacing > 0) {
            out.write(seedSpacing);
        }
        if (regions != null) {
            out.writeList(regions.shifts());
            Arrays.stream(regions.weights()).forEach(out::write);
        }
        return out.toBytes();
    }
}
