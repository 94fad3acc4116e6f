package org.reachline.states.symbolic;

import com.google.common.primitives.Ints;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.reachline.model.State;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.semantics.step.IndexedNet;
import org.reachline.states.clocks.ClockSets;
import org.reachline.states.graph.OutgrownException;
import org.reachline.states.part.PartMarkings;
import org.reachline.states.part.PlacedPart;
import org.reachline.states.symbolic.marking.Fields;
import org.reachline.states.symbolic.marking.MarkingCodec;
import org.reachline.states.symbolic.marking.MarkingField;

/** Gives the states of a part as the packed markings and interned sets of a {@link SetGraph}. Use once, and with no collection meanwhile. */
public final class PartRestorer {
    private final MarkingCodec codec;

    private final PlacedPart placed;
    private final IndexedNet net;
    private final LabelledSets sets;

    /** Is null if the part and the graph hold zones. */
    private final @Nullable PartLoader loader;

    /** The timed places in the part's order, which may differ from the graph's. */
    private final int[] timedPlaces;

    private final boolean sameOrder;

    /** By the number of a set in the part, and unless the orders are the same, by the places whose clocks it has. */
    private final Map<IntList, Integer> loaded = new HashMap<>();

    public PartRestorer(SetGraph graph, PlacedPart placed) {
        this.placed = placed;
        codec = graph.codec();

        net = codec.nets().get(placed.configuration());
        sets = graph.sets();
        loader = sets.kind instanceof DiagramKind kind
                ? new PartLoader(
                        kind.sets, kind.layouts, kind.conversions, placed.part().sets())
                : null;
        timedPlaces = placed.timedPlaces();
        sameOrder = Arrays.equals(timedPlaces, inGraphOrder(timedPlaces));
    }

    /** Throws {@link OutgrownException} if a marking does not fit the codec. */
    public void giveAll(SetGraph.Sink sink) {
        PartMarkings markings = placed.part().markings();
        Fields fields = codec.fields(placed.configuration());
        int[] read = new int[net.placeCount()];
        int[] tokens = new int[net.placeCount()];
        int[] marking = new int[codec.words()];
        marking[0] = placed.configuration();
        BitSet changed = new BitSet();
        changed.set(0, fields.all().length);
        for (int row = 0; row < markings.size(); row++) {
            // Neighbours differ in few fields, and only those are packed anew.
            markings.unpackNext(row, read);
            for (int place = 0; place < read.length; place++) {
                if (tokens[placed.places()[place]] != read[place]) {
                    tokens[placed.places()[place]] = read[place];
                    changed.set(fields.of(placed.places()[place]).index);
                }
            }
            for (int index = changed.nextSetBit(0); index >= 0; index = changed.nextSetBit(index + 1)) {
                MarkingField field = fields.all()[index];
                if (field.isCounter() && tokens[field.places[0]] > field.mask) {
                    throw new OutgrownException(new State(placed.configuration(), tokens, new long[tokens.length]));
                }
                marking[field.word] &= ~(field.mask << field.shift);
                marking[field.word] |= field.valueOf(place -> tokens[place]) << field.shift;
            }
            changed.clear();
            sink.accept(marking, setOf(markings.setOf(row), tokens));
        }
    }

    private int setOf(int set, int[] tokens) {
        IntArrayList key = IntArrayList.of(set);
        if (!sameOrder) {
            key.addElements(1, clockPlaces(tokens));
        }
        return loaded.computeIfAbsent(key, _ -> load(set, clockPlaces(tokens)));
    }

    private int load(int set, int[] clockPlaces) {
        Interruption.poll();
        int[] ordered = inGraphOrder(clockPlaces);
        int[] levels = loader == null
                ? placed.part().zones().get(set).levels()
                : placed.part().sets().levelsOf(set);
        int[] orderedLevels = Arrays.stream(ordered)
                .map(place -> levels[Ints.indexOf(clockPlaces, place)])
                .toArray();
        long[] stops = Arrays.stream(ordered).mapToLong(net::stop).toArray();
        if (loader != null) {
            return loader.load(set, stops, orderedLevels, orderedLevels);
        }
        ClockSets store = sets.store();
        int zones = store.intern(((ZoneKind) sets.kind)
                .read(
                        sets.layouts().of(stops, orderedLevels),
                        placed.part().zones().get(set).zones()));
        store.tidy();
        return zones;
    }

    private int[] clockPlaces(int[] tokens) {
        return Arrays.stream(timedPlaces).filter(place -> tokens[place] > 0).toArray();
    }

    private int[] inGraphOrder(int[] places) {
        int[] positions = codec.order().positions(placed.configuration());
        int[] all = codec.order().places(placed.configuration());
        return Arrays.stream(places)
                .map(place -> positions[place])
                .sorted()
                .map(position -> all[position])
                .toArray();
    }
}
