package org.reachline.states.markings;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.states.markings.MarkingDiagram.Kind;

/**
 * Turns the packed markings of one owner into diagrams. If those grow too large or the memory is short, it gives up and
 * frees what it holds; it never fails. One thread uses it at a time.
 */
public final class MarkingCollector implements AutoCloseable {
    private static final List<Kind> KINDS = List.of(Kind.values());

    private final IntFunction<List<PackedField>> fields;
    private final int words;
    private final MemoryAccount memory;

    /** For each configuration in turn, those of each kind. */
    private final @Nullable MarkingRows[] rows;

    private final List<MarkingDiagram> diagrams = new ArrayList<>();
    private long bytesLeft;

    /**
     * @param fields gives those of a configuration
     * @param words the longs of a marking
     * @param memory is closed with this
     */
    public MarkingCollector(
            int configurations,
            IntFunction<List<PackedField>> fields,
            int words,
            long mostBytes,
            MemoryAccount memory) {
        this.fields = fields;
        this.words = words;
        this.memory = memory;
        rows = new MarkingRows[configurations * KINDS.size()];
        bytesLeft = mostBytes;
    }

    public boolean gaveUp() {
        return bytesLeft < 0;
    }

    /** Makes room for so many markings at once, which saves the memory that growing takes. */
    public void expect(int configuration, Kind kind, long markings) {
        try {
            if (!gaveUp()) {
                rowsOf(configuration, kind).reserve(markings);
            }
        } catch (NoVerdictException outOfMemory) {
            close();
        }
    }

    /** Takes a marking and the number of its states, which is 1 for {@link Kind#ALL_UNSORTED}. */
    public void add(int configuration, Kind kind, long[] marking, long states) {
        try {
            if (!gaveUp()) {
                rowsOf(configuration, kind).add(marking, states);
            }
        } catch (NoVerdictException outOfMemory) {
            close();
        }
    }

    /** Takes the markings of a diagram. */
    public void add(MarkingDiagram diagram) {
        diagrams.add(diagram);
        bytesLeft -= diagram.compressed().length;
    }

    /** Makes diagrams of the markings so far, which then take far less memory. Later ones share no nodes with them. */
    public void flush() {
        flush((_, _) -> {});
    }

    /** Does the same, and shows the sorted rows of each diagram, with their configuration. */
    public void flush(ObjIntConsumer<PackedRows> onSorted) {
        try {
            for (int index = 0; index < rows.length && !gaveUp(); index++) {
                MarkingRows own = rows[index];
                if (own != null) {
                    rows[index] = null;
                    own.rows.sort();
                    onSorted.accept(own.rows, index / KINDS.size());
                    add(own.finish(index / KINDS.size(), KINDS.get(index % KINDS.size())));
                }
            }
        } catch (NoVerdictException outOfMemory) {
            close();
        }
    }

    /** Returns diagrams of all the markings, unless it has given up. */
    public Optional<List<MarkingDiagram>> finish() {
        flush();
        Optional<List<MarkingDiagram>> all = gaveUp() ? Optional.empty() : Optional.of(List.copyOf(diagrams));
        close();
        return all;
    }

    @Override
    public void close() {
        bytesLeft = -1;
        Arrays.fill(rows, null);
        diagrams.clear();
        memory.close();
    }

    private PackedRows rowsOf(int configuration, Kind kind) {
        int index = configuration * KINDS.size() + KINDS.indexOf(kind);
        MarkingRows own = rows[index];
        if (own == null) {
            own = new MarkingRows(fields.apply(configuration), words, kind == Kind.ALL, memory);
            rows[index] = own;
        }
        return own.rows;
    }
}
