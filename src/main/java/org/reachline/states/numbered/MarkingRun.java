package org.reachline.states.numbered;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.platform.store.ScratchFile;
import org.reachline.semantics.step.IndexedNet;
import org.reachline.semantics.step.Nets;
import org.reachline.states.part.GraphManifest;
import org.reachline.states.part.GraphPart;
import org.reachline.states.part.KeyedMarkings;
import org.reachline.states.part.MarkingKeys;
import org.reachline.states.part.PartDiagrams;
import org.reachline.states.part.PlacedPart;
import org.reachline.states.symbolic.SortedLevels;

/**
 * Where the sorted markings of one part lie in a file of words. Each has its key, its number of states and its set in the {@link
 * RankedSets}.
 *
 * @param timedPlaces the model's index of each timed place, in the order of their clocks
 */
@SuppressWarnings("ArrayRecordComponent") // It is never changed or compared.
record MarkingRun(int configuration, int[] timedPlaces, long start, int rows) {
    /** Writes parts into the files of a graph. Thread-safe. */
    record Writer(Nets nets, ScratchFile runs, ScratchFile sets, MemoryPool memory) {
        /** Writes a part of a section, with the keys that its configuration has in the graph. */
        MarkingRun write(GraphPart part, GraphManifest.Section section, MarkingKeys keys) {
            int[] timedPlaces = new PlacedPart(part, section.configuration(), section.places()).timedPlaces();
            KeyedMarkings markings = new KeyedMarkings(part.markings(), keys, section.places());
            try (SortedLevels sorted = new SortedLevels(part.sets(), memory)) {
                IndexedNet net = nets.get(section.configuration());
                // Markings that share a set have clocks with the same stops.
                int[] copies = new int[part.sets().setCount()];
                Arrays.fill(copies, -1);
                int[] tokens = new int[keys.placeCount()];
                for (int row = 0; row < markings.size(); row++) {
                    if (copies[markings.setOf(row)] < 0) {
                        Interruption.poll();
                        markings.unpack(row, tokens);
                        copies[markings.setOf(row)] = sorted.add(
                                markings.setOf(row),
                                Arrays.stream(timedPlaces)
                                        .filter(place -> tokens[place] > 0)
                                        .mapToLong(net::stop)
                                        .toArray());
                    }
                }
                return new MarkingRun(
                        section.configuration(),
                        timedPlaces,
                        write(markings, sorted.diagrams(), copies),
                        markings.size());
            }
        }

        private long write(KeyedMarkings markings, PartDiagrams diagrams, int[] copies) {
            LongArrayList setWords = RankedSets.wordsOf(diagrams);
            long firstSet = sets.append(setWords) + setWords.size() - diagrams.setCount();
            long[] sizes = diagrams.sizes();
            int keyWords = markings.keys().words();
            LongArrayList rows = new LongArrayList(markings.size() * MarkingTable.strideOf(markings.keys()));
            for (int row = 0; row < markings.size(); row++) {
                for (int word = 0; word < keyWords; word++) {
                    rows.add(markings.word(row, word));
                }
                int set = copies[markings.setOf(row)];
                rows.add(sizes[diagrams.rootOf(set)]);
                rows.add(firstSet + set);
            }
            return runs.append(rows);
        }
    }
}
