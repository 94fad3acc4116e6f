package org.reachline.states.numbered;

import java.util.HashMap;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Map;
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
            // The part's order is that of whichever task was explored first.
            int[] inPart = new PlacedPart(part, section.configuration(), section.places()).timedPlaces();
            int[] timedPlaces = Arrays.stream(inPart).sorted().toArray();
            KeyedMarkings markings = new KeyedMarkings(part.markings(), keys, section.places());
            try (SortedLevels sorted = new SortedLevels(part.sets(), memory)) {
                IndexedNet net = nets.get(section.configuration());
                // Markings that share a set have clocks with the same stops, but may differ in how the model orders those.
                Map<IntList, Integer> known = new HashMap<>();
                int[] copies = new int[markings.size()];
                int[] tokens = new int[keys.placeCount()];
                int[] positions = new int[keys.placeCount()];
                for (int row = 0; row < markings.size(); row++) {
                    IntArrayList clocksAndSet = new IntArrayList();
                    if (timedPlaces.length > 0) {
                        markings.unpack(row, tokens);
                        addClocks(inPart, timedPlaces, tokens, positions, clocksAndSet);
                    }
                    int set = markings.setOf(row);
                    clocksAndSet.add(set);
                    copies[row] = known.computeIfAbsent(clocksAndSet, key -> {
                        Interruption.poll();
                        return sorted.add(
                                set,
                                key.subList(0, key.size() - 1).toIntArray(),
                                Arrays.stream(timedPlaces).filter(place -> tokens[place] > 0).mapToLong(net::stop).toArray());
                    });
                }
                return new MarkingRun(
                        section.configuration(),
                        timedPlaces,
                        write(markings, sorted.diagrams(), copies),
                        markings.size());
            }
        }

        /** Adds the position that each of a marking's clocks has in the part, in the model's order. */
        private static void addClocks(int[] inPart, int[] inModel, int[] tokens, int[] positions, IntList clocks) {
            int next = 0;
            for (int place : inPart) {
                positions[place] = tokens[place] > 0 ? next++ : -1;
            }
            for (int place : inModel) {
                if (positions[place] >= 0) {
                    clocks.add(positions[place]);
                }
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
                int set = copies[row];
                rows.add(sizes[diagrams.rootOf(set)]);
                rows.add(firstSet + set);
            }
            return runs.append(rows);
        }
    }
}
