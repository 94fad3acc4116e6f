package org.reachline.states.part;

import com.google.common.collect.AbstractIterator;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.states.markings.FieldLevels;
import org.reachline.states.markings.PackedField;
import org.reachline.states.markings.PackedRows;

/**
 * Cuts an owner's markings into parts, in the order in which they come. It only reads the owner's sets, and holds about one part at a
 * time. One thread uses it at a time.
 */
public final class GraphPartCutter extends AbstractIterator<PackedPart> {
    /** Drafts take some 50 bytes for each unit of their size. This keeps them to a few percent of the owner's tables. */
    private static final int TABLE_BYTES_PER_UNIT = 512;

    private static final int LEAST_UNITS = 1 << 15;
    private static final int MOST_UNITS = 1 << 20;

    private final Feed feed;
    private final ClockDiagrams diagrams;
    private final IntFunction<List<PackedField>> fields;
    private final IntFunction<int[]> timedPlaces;
    private final int mostUnits;
    private final Map<Integer, Draft> drafts = new TreeMap<>();
    private final Queue<PackedPart> finished = new ArrayDeque<>();
    private long units;
    private boolean fed;
    private @Nullable IntFunction<ZonePiece> spellZones;

    /** Gives an owner's markings, each once. */
    @FunctionalInterface
    public interface Feed {
        /** Calls {@link #add} for a few more, and returns false once it has given all. */
        boolean giveSome(GraphPartCutter cutter);
    }

    /**
     * @param fields gives those of a configuration
     * @param timedPlaces gives {@link GraphPart#timedPlaces} for a configuration
     * @param mostUnits how many branches and words of markings a part may have, unless one set alone has more
     */
    public GraphPartCutter(
            Feed feed,
            ClockDiagrams diagrams,
            IntFunction<List<PackedField>> fields,
            IntFunction<int[]> timedPlaces,
            int mostUnits) {
        this.feed = feed;
        this.fields = fields;
        this.diagrams = diagrams;
        this.timedPlaces = timedPlaces;
        this.mostUnits = mostUnits;
    }

    /** Has it take the owner's sets to be zones, which a function spells out, in place of its diagrams. It has not begun. */
    public GraphPartCutter withZones(IntFunction<ZonePiece> spell) {
        spellZones = spell;
        return this;
    }

    /** Returns the size of parts for an owner whose tables take so much memory. */
    public static int unitsFor(long tableBytes) {
        return Math.clamp(tableBytes / TABLE_BYTES_PER_UNIT, LEAST_UNITS, MOST_UNITS);
    }

    /** Cuts the sorted states of a configuration without clocks, all at once. */
    public static List<PackedPart> cutUntimed(
            int configuration, PackedRows sorted, List<PackedField> fields, int mostUnits) {
        List<PackedField> levels = List.of(FieldLevels.of(fields));
        PartDiagrams sets = new PartDiagrams();
        int set = sets.copierFrom(ClockDiagrams.UNTIMED).applyAsInt(0);
        List<PackedPart> parts = new ArrayList<>();
        for (int from = 0, to; from < sorted.size(); from = to) {
            Interruption.poll();
            to = from + Math.min(sorted.size() - from, Math.ceilDiv(mostUnits, sorted.words()));
            PartMarkings markings = PartMarkings.of(new PackedRows(sorted, from, to), _ -> set, levels);
            parts.add(PackedPart.of(new GraphPart(configuration, new int[0], markings, sets, List.of())));
        }
        return parts;
    }

    /** Takes a packed marking, and the number that its set has in the owner's diagrams. */
    public void add(int configuration, long[] marking, int set) {
        Draft draft = drafts.get(configuration);
        if (draft == null) {
            draft = new Draft(configuration, marking.length);
            drafts.put(configuration, draft);
        }
        long before = draft.units();
        draft.markings.add(
                marking, spellZones == null ? draft.copier.applyAsInt(set) : draft.copyZones(set, spellZones));
        units += draft.units() - before;
        if (units >= mostUnits) {
            finish(Collections.max(drafts.values(), Comparator.comparingLong(Draft::units)));
        }
    }

    @Override
    protected @Nullable PackedPart computeNext() {
        while (finished.isEmpty() && !fed) {
            fed = !feed.giveSome(this);
        }
        if (finished.isEmpty() && !drafts.isEmpty()) {
            finish(drafts.values().iterator().next());
        }
        return finished.isEmpty() ? endOfData() : finished.remove();
    }

    private void finish(Draft draft) {
        drafts.remove(draft.configuration);
        units -= draft.units();
        draft.markings.sort();
        finished.add(PackedPart.of(new GraphPart(
                draft.configuration,
                timedPlaces.apply(draft.configuration),
                PartMarkings.of(draft.markings, row -> (int) draft.markings.numberOf(row), draft.levels),
                draft.sets,
                draft.zones)));
    }

    /** The part that a configuration's next marking joins. */
    private final class Draft {
        final int configuration;
        final PartDiagrams sets = new PartDiagrams();
        final IntUnaryOperator copier = sets.copierFrom(diagrams);
        final List<ZonePiece> zones = new ArrayList<>();
        final Int2IntOpenHashMap zoneNumbers = new Int2IntOpenHashMap();
        long zoneUnits;
        final List<PackedField> levels;
        final PackedRows markings;

        Draft(int configuration, int words) {
            this.configuration = configuration;
            levels = List.of(FieldLevels.of(fields.apply(configuration)));
            // A draft is small, and an owner whose memory is full must still be able to cut it.
            markings = new PackedRows(levels, words, true, new MemoryAccount(new MemoryPool(Long.MAX_VALUE)));
        }

        int copyZones(int set, IntFunction<ZonePiece> spell) {
            return zoneNumbers.computeIfAbsent(set, (int _) -> {
                zones.add(spell.apply(set));
                zoneUnits += 2 + zones.getLast().zones().length / Long.BYTES;
                return zones.size() - 1;
            });
        }

        long units() {
            return zoneUnits + sets.branchCount() + (long) markings.size() * markings.words();
        }
    }
}
