package org.reachline.states.numbered;

import com.google.common.primitives.Ints;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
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
 */
record MarkingRun(int configuration, long start, int rows) {
    /** Writes parts into the files of a graph. Thread-safe. */
    record Writer(Nets nets, ScratchFile runs, ScratchFile sets, MemoryPool memory) {
        /** Writes a part of a section, with the keys and the order of timed places that its configuration has in the graph. */
        MarkingRun write(GraphPart part, GraphManifest.Section section, MarkingKeys keys, int[] timedPlaces) {
            int[] inPart = new PlacedPart(part, section.configuration(), section.places()).timedPlaces();
            boolean sameOrder = Arrays.equals(inPart, timedPlaces);
            KeyedMarkings markings = new KeyedMarkings(part.markings(), keys, section.places());
            IndexedNet net = nets.get(section.configuration());
            LongArrayList rows = new LongArrayList(markings.size() * MarkingTable.strideOf(keys));
            int[] tokens = new int[keys.placeCount()];
            for (int row = 0; row < markings.size(); ) {
                try (SortedLevels sorted = new SortedLevels(part.sets(), memory)) {
                    // Markings that share a set have clocks with the same stops, but another order may move those
                    // differently.
                    Map<IntList, Integer> known = new HashMap<>();
                    IntList copies = new IntArrayList();
                    do {
                        int marking = row;
                        IntArrayList key = IntArrayList.of(markings.setOf(marking));
                        if (!sameOrder) {
                            markings.unpack(marking, tokens);
                            key.addElements(1, positions(marked(timedPlaces, tokens), marked(inPart, tokens)));
                        }
                        copies.add((int) known.computeIfAbsent(key, _ -> {
                            Interruption.poll();
                            markings.unpack(marking, tokens);
                            int[] clocks = marked(timedPlaces, tokens);
                            return sorted.add(
                                    markings.setOf(marking),
                                    positions(clocks, marked(inPart, tokens)),
                                    Arrays.stream(clocks).mapToLong(net::stop).toArray());
                        }));
                    } while (++row < markings.size() && !sorted.isFull());
                    addRows(markings, row - copies.size(), sorted.diagrams(), copies, rows);
                }
            }
            return new MarkingRun(section.configuration(), runs.append(rows), markings.size());
        }

        private static int[] marked(int[] places, int[] tokens) {
            return Arrays.stream(places).filter(place -> tokens[place] > 0).toArray();
        }

        private static int[] positions(int[] places, int[] among) {
            return Arrays.stream(places)
                    .map(place -> Ints.indexOf(among, place))
                    .toArray();
        }

        private void addRows(
                KeyedMarkings markings, int firstRow, PartDiagrams diagrams, IntList copies, LongArrayList rows) {
            LongArrayList setWords = RankedSets.wordsOf(diagrams);
            long firstSet = sets.append(setWords) + setWords.size() - diagrams.setCount();
            long[] sizes = diagrams.sizes();
            int keyWords = markings.keys().words();
            for (int index = 0; index < copies.size(); index++) {
                for (int word = 0; word < keyWords; word++) {
                    rows.add(markings.word(firstRow + index, word));
                }
                int set = copies.getInt(index);
                rows.add(sizes[diagrams.rootOf(set)]);
                rows.add(firstSet + set);
            }
        }
    }
}
