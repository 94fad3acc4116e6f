package org.reachline.states.part;

import com.google.common.primitives.Ints;
import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntAVLTreeSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.reachline.platform.store.NumberReader;
import org.reachline.platform.store.NumberWriter;
import org.reachline.states.markings.PackedField;
import org.reachline.states.markings.PackedRows;
import org.reachline.states.markings.PlaceGroup;

/**
 * The markings of a part, each with the number of its set. They stay packed as the search had them, since unpacking one takes about as long
 * as finding it. Tables say which tokens each value of each field stands for, so a reader needs nothing of that search. Immutable.
 */
public final class PartMarkings {
    private static final int RECENT_VALUES = 1 << 10;

    private final List<Table> tables;
    private final long[][] columns;
    private final int[] sets;

    /** A field whose group gives the tokens of just these values. */
    @SuppressWarnings("ArrayRecordComponent") // It is never changed or compared.
    private record Table(PackedField field, int[] values) {
        /** Asks the field for the tokens of each value once, in their order. */
        static Table of(PackedField field, int[] values) {
            Int2ObjectMap<long[]> tokens = new Int2ObjectOpenHashMap<>();
            for (int value : values) {
                tokens.put(value, field.group().tokens().apply(value));
            }
            return new Table(
                    new PackedField(
                            field.bit(),
                            field.width(),
                            new PlaceGroup(field.group().places(), tokens)),
                    values);
        }

        int[] places() {
            return field.group().places();
        }

        long[] tokensOf(int value) {
            return field.group().tokens().apply(value);
        }
    }

    private PartMarkings(List<Table> tables, long[][] columns, int[] sets) {
        this.tables = tables;
        this.columns = columns;
        this.sets = sets;
    }

    /** Takes sorted rows over. Every place is in one of the fields. */
    static PartMarkings of(PackedRows rows, IntUnaryOperator setOfRow, List<PackedField> fields) {
        long[][] columns = new long[rows.words()][];
        Arrays.setAll(columns, rows::column);
        int[] sets = new int[rows.size()];
        Arrays.setAll(sets, setOfRow);
        return new PartMarkings(
                fields.stream()
                        .map(field -> Table.of(field, valuesOf(field, rows)))
                        .toList(),
                columns,
                sets);
    }

    private static int[] valuesOf(PackedField field, PackedRows rows) {
        IntSet values = new IntAVLTreeSet();
        int[] recent = new int[RECENT_VALUES];
        Arrays.fill(recent, -1);
        long[] column = rows.column(field.word());
        for (int row = 0; row < rows.size(); row++) {
            int value = field.valueIn(column[row]);
            if (recent[value % RECENT_VALUES] != value) {
                recent[value % RECENT_VALUES] = value;
                values.add(value);
            }
        }
        return values.toIntArray();
    }

    public int size() {
        return sets.length;
    }

    public int setOf(int row) {
        return sets[row];
    }

    /** Writes a row's tokens into an array that holds those of the row before, unless this is the first. */
    public void unpackNext(int row, int[] tokens) {
        if (row == 0) {
            Arrays.fill(tokens, 0);
            tables.forEach(table -> add(table, valueOf(table, 0), 1, tokens));
            return;
        }
        for (Table table : tables) {
            int before = valueOf(table, row - 1);
            int value = valueOf(table, row);
            if (value != before) {
                add(table, before, -1, tokens);
                add(table, value, 1, tokens);
            }
        }
    }

    private int valueOf(Table table, int row) {
        return table.field().valueIn(columns[table.field().word()][row]);
    }

    private static void add(Table table, int value, int sign, int[] tokens) {
        int[] places = table.places();
        long[] own = table.tokensOf(value);
        for (int index = 0; index < places.length; index++) {
            tokens[places[index]] += sign * (int) own[index];
        }
    }

    /** Returns a word of each row's key. A key is a sum of tokens, so each value of a field adds a constant. */
    long[] keyWords(MarkingKeys keys, int[] places, int word) {
        long[] sums = new long[size()];
        long[] key = new long[keys.words()];
        for (Table table : tables) {
            if (Arrays.stream(table.places()).noneMatch(place -> keys.wordOf(places[place]) == word)) {
                continue;
            }
            Int2LongOpenHashMap terms = new Int2LongOpenHashMap(table.values().length, Hash.VERY_FAST_LOAD_FACTOR);
            for (int value : table.values()) {
                long[] tokens = table.tokensOf(value);
                key[word] = 0;
                for (int index = 0; index < tokens.length; index++) {
                    keys.add(key, places[table.places()[index]], tokens[index]);
                }
                terms.put(value, key[word]);
            }
            long[] column = columns[table.field().word()];
            for (int row = 0; row < sums.length; row++) {
                sums[row] += terms.get(table.field().valueIn(column[row]));
            }
        }
        return sums;
    }

    /** Returns, for each place, a number of bits that holds its tokens in every row. */
    int[] widths() {
        int lastPlace = tables.stream()
                .flatMapToInt(table -> Arrays.stream(table.places()))
                .max()
                .orElse(-1);
        long[] most = new long[lastPlace + 1];
        for (Table table : tables) {
            for (int index = 0; index < table.places().length; index++) {
                long own = Long.MIN_VALUE;
                for (int value : table.values()) {
                    own = Math.max(own, table.tokensOf(value)[index]);
                }
                most[table.places()[index]] += own;
            }
        }
        return Arrays.stream(most)
                .mapToInt(tokens -> Integer.SIZE - Integer.numberOfLeadingZeros(Ints.saturatedCast(tokens) | 1))
                .toArray();
    }

    /** Neighbours differ little. So each word is written as its difference from the last, and like bytes of those together, unless all are 0. */
    void write(NumberWriter out) {
        out.write(tables.size());
        for (Table table : tables) {
            out.write(table.field().bit())
                    .write(table.field().width())
                    .writeList(table.places())
                    .writeList(table.values());
            for (int value : table.values()) {
                Arrays.stream(table.tokensOf(value)).forEach(out::write);
            }
        }
        out.writeList(sets).write(columns.length);
        long[] differences = new long[size()];
        byte[] plane = new byte[size()];
        for (long[] column : columns) {
            long usedBits = 0;
            for (int row = 0; row < differences.length; row++) {
                differences[row] = column[row] - (row == 0 ? 0 : column[row - 1]);
                usedBits |= differences[row];
            }
            out.write(usedBits);
            for (int shift : shiftsOf(usedBits)) {
                for (int row = 0; row < plane.length; row++) {
                    plane[row] = (byte) (differences[row] >>> shift);
                }
                out.writeBytes(plane);
            }
        }
    }

    static PartMarkings read(NumberReader in) {
        List<Table> tables = in.readList(() -> {
            int bit = in.readInt();
            int width = in.readInt();
            int[] places = in.readInts();
            PlaceGroup unread = new PlaceGroup(
                    places,
                    _ -> LongStream.generate(in::readLong).limit(places.length).toArray());
            return Table.of(new PackedField(bit, width, unread), in.readInts());
        });
        int[] sets = in.readInts();
        long[][] columns = new long[in.readInt()][sets.length];
        for (long[] column : columns) {
            for (int shift : shiftsOf(in.readLong())) {
                byte[] plane = in.readBytes();
                for (int row = 0; row < column.length; row++) {
                    column[row] |= Byte.toUnsignedLong(plane[row]) << shift;
                }
            }
            for (int row = 1; row < column.length; row++) {
                column[row] += column[row - 1];
            }
        }
        return new PartMarkings(tables, columns, sets);
    }

    private static int[] shiftsOf(long usedBits) {
        return IntStream.range(0, Long.BYTES)
                .map(index -> index * Byte.SIZE)
                .filter(shift -> (byte) (usedBits >>> shift) != 0)
                .toArray();
    }
}
