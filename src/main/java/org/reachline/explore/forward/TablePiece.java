package org.reachline.explore.forward;

import com.google.common.primitives.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.reachline.platform.store.NumberReader;
import org.reachline.platform.store.NumberWriter;
import org.reachline.states.graph.Tally;

/**
 * Some markings of one group's table, with their visited sets, as they move to another owner or lie in a checkpoint. An
 * owner that has all its shards takes it in without routing each marking, and one that has none passes it on unread.
 *
 * @param shards the group's shards that the table held, as bits
 * @param tableSize how many markings all pieces of the table have, at most
 * @param counted by configuration, the sums of all visited states of those shards. Only a table's first piece has them,
 *     and only if they were known.
 * @param markings a batch of a {@link BatchWriter} that stands alone
 */
@SuppressWarnings("ArrayRecordComponent") // It is never changed or compared.
record TablePiece(int group, int shards, int tableSize, Map<Integer, Tally> counted, byte[] markings) {
    /** No other batch begins with two zeros, since one that stands alone is its writer's first. */
    static boolean areIn(byte[] batch) {
        return batch[0] == 0 && batch[1] == 0;
    }

    /** Returns the {@link org.reachline.explore.tables.Grouping#kind} of a batch of pieces. Its reader may have another. */
    static int groupingOf(byte[] batch) {
        return batch[2];
    }

    byte[] toBatch(int grouping) {
        NumberWriter out = beginBatch(new NumberWriter(), grouping);
        writeHead(group, shards, tableSize, counted, out);
        return Bytes.concat(out.writeWord(markings.length).toBytes(), markings);
    }

    static NumberWriter beginBatch(NumberWriter out, int grouping) {
        return out.write(0).write(0).write(grouping);
    }

    static List<TablePiece> readAll(byte[] batch) {
        NumberReader in = new NumberReader(batch);
        in.readInt();
        in.readInt();
        in.readInt();
        List<TablePiece> pieces = new ArrayList<>();
        while (!in.atEnd()) {
            pieces.add(new TablePiece(
                    in.readInt(), in.readWord(), in.readInt(), readCounted(in), in.readBytes(in.readWord())));
        }
        return pieces;
    }

    /** The length of the markings follows as a word, and then those. */
    static void writeHead(int group, int shards, int tableSize, Map<Integer, Tally> counted, NumberWriter out) {
        out.write(group).writeWord(shards).write(tableSize).write(counted.size());
        counted.forEach((configuration, tally) -> tally.write(out.write(configuration)));
    }

    private static Map<Integer, Tally> readCounted(NumberReader in) {
        Map<Integer, Tally> counted = new TreeMap<>();
        for (int left = in.readInt(); left > 0; left--) {
            counted.put(in.readInt(), Tally.read(in));
        }
        return counted;
    }
}
