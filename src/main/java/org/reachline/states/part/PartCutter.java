package org.reachline.states.part;

import com.google.common.collect.AbstractIterator;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Cuts an owner's markings into parts, in the order in which they come. It only reads the owner's sets, and holds about one part at a
 * time. One thread uses it at a time.
 */
public final class PartCutter extends AbstractIterator<PackedPart> {
    /** Drafts take some 50 bytes for each unit of their size. This keeps them to a few percent of the owner's tables. */
    private static final int TABLE_BYTES_PER_UNIT = 512;

    private static final int LEAST_UNITS = 1 << 15;
    private static final int MOST_UNITS = 1 << 20;

    /** A draft with more markings is finished when one comes that needs wider keys. A smaller one is packed anew. */
    private static final int MOST_REPACKED = 1024;

    private final Feed feed;
    private final ClockDiagrams diagrams;
    private final IntFunction<int[]> timedPlaces;
    private final int mostUnits;
    private final Map<Integer, Draft> drafts = new TreeMap<>();
    private final Map<Integer, MarkingKeys> widestKeys = new HashMap<>();
    private final Queue<PackedPart> finished = new ArrayDeque<>();
    private long units;
    private boolean fed;

    /** Gives an owner's markings, each once. */
    @FunctionalInterface
    public interface Feed {
        /** Calls {@link #add} for a few more, and returns false once it has given all. */
        boolean giveSome(PartCutter cutter);
    }

    /**
     * @param timedPlaces gives {@link GraphPart#timedPlaces} for a configuration
     * @param mostUnits how many branches and words of markings a part may have, unless one set alone has more
     */
    public PartCutter(Feed feed, ClockDiagrams diagrams, IntFunction<int[]> timedPlaces, int mostUnits) {
        this.feed = feed;
        this.diagrams = diagrams;
        this.timedPlaces = timedPlaces;
        this.mostUnits = mostUnits;
    }

    /** Returns the size of parts for an owner whose tables take so much memory. */
    public static int unitsFor(long tableBytes) {
        return Math.clamp(tableBytes / TABLE_BYTES_PER_UNIT, LEAST_UNITS, MOST_UNITS);
    }

    /** Takes a marking, and the number that its set has in the owner's diagrams. */
    public void add(int configuration, int[] tokens, int set) {
        Draft draft = drafts.get(configuration);
        if (draft == null) {
            draft = new Draft(
                    configuration,
                    widestKeys.computeIfAbsent(configuration, _ -> MarkingKeys.narrowest(tokens.length)));
            drafts.put(configuration, draft);
        }
        long before = draft.units();
        boolean fits = draft.markings.add(tokens, draft.copier.applyAsInt(set));
        if (!fits) {
            MarkingKeys wider = draft.markings.keys().widenedFor(tokens);
            widestKeys.put(configuration, wider);
            if (draft.markings.size() <= MOST_REPACKED) {
                draft.markings = draft.markings.under(wider, place -> place);
            }
        }
        units += draft.units() - before;
        if (!fits) {
            if (draft.markings.size() > MOST_REPACKED) {
                finish(draft);
            }
            add(configuration, tokens, set);
        } else if (units >= mostUnits) {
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
                draft.configuration, timedPlaces.apply(draft.configuration), draft.markings, draft.sets)));
    }

    /** The part that a configuration's next marking joins. */
    private final class Draft {
        final int configuration;
        final PartDiagrams sets = new PartDiagrams();
        final IntUnaryOperator copier = sets.copierFrom(diagrams);
        KeyedMarkings markings;

        Draft(int configuration, MarkingKeys keys) {
            this.configuration = configuration;
            markings = new KeyedMarkings(keys, 0);
        }

        long units() {
            return sets.branchCount() + (long) markings.size() * markings.keys().words();
        }
    }
}
