package org.reachline.states.encoding.part;

import com.google.common.base.Suppliers;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.reachline.platform.store.Store;
import org.reachline.semantics.space.Spaces;
import org.reachline.semantics.step.IndexedNet;
import org.reachline.semantics.step.Nets;
import org.reachline.states.encoding.hint.Hints;
import org.reachline.states.encoding.hint.Ranking;
import org.reachline.states.encoding.kernel.Kernel;
import org.reachline.states.encoding.kernel.PackedGraph;
import org.reachline.states.encoding.kernel.Packing;
import org.reachline.states.encoding.kernel.StatePrefix;
import org.reachline.states.graph.StateGraph;

/** Makes a task's graph with states packed as tuples of component states, where the task allows it. Thread-safe. */
public final class PartGraphs {
    /** Cutting takes time in the square of a configuration's size. */
    private static final int MAX_PLACES_AND_TRANSITIONS = 8192;

    private final Nets nets;
    private final Supplier<Spaces> spaces;

    /** A graph, and for each configuration the places that may outgrow it. All others are bounded. */
    public record Found(StateGraph graph, List<BitSet> cappedPlaces) {
        public boolean isCapped(int configuration, int place) {
            return cappedPlaces.get(configuration).get(place);
        }

        public boolean complete() {
            return cappedPlaces.stream().allMatch(BitSet::isEmpty);
        }
    }

    public PartGraphs(Nets nets, Store store) {
        this.nets = nets;
        spaces = Suppliers.memoize(() -> new Spaces(store));
    }

    /**
     * Returns nothing if a part is too large for tables.
     *
     * @param widths the bits of each place, which cap the modules that are unbounded alone
     */
    public Optional<Found> find(int[][] widths) {
        List<List<Piece>> pieces = new ArrayList<>();
        for (int configuration = 0; configuration < nets.size(); configuration++) {
            IndexedNet net = nets.get(configuration);
            long[] caps = Arrays.stream(widths[configuration])
                    .mapToLong(width -> (1L << width) - 1)
                    .toArray();
            Optional<List<Piece>> cut = suits(net) ? new Cutter(net, spaces, caps).cut() : Optional.empty();
            if (cut.isEmpty()) {
                return Optional.empty();
            }
            pieces.add(cut.get());
        }
        return new Assembler(nets, pieces).assemble().flatMap(this::tabulate);
    }

    private static boolean suits(IndexedNet net) {
        return net.placeCount() + net.transitionCount() <= MAX_PLACES_AND_TRANSITIONS;
    }

    private Optional<Found> tabulate(Assembly assembly) {
        List<Ranking> rankings = IntStream.range(0, nets.size())
                .mapToObj(index -> new Ranking(nets.get(index)))
                .toList();
        int hintBits = Hints.chooseBits(
                nets, bits -> pack(layOut(assembly, rankings, bits), bits).bits());
        List<PartLayout> layouts = layOut(assembly, rankings, hintBits);
        Packing packing = pack(layouts, hintBits);
        Map<Integer, PartSwitch> switches = new HashMap<>();
        assembly.kept()
                .forEach((index, kept) ->
                        switches.put(index, new PartSwitch(packing, layouts, nets.switchAt(index), kept)));
        List<Supplier<Kernel>> kernels = new ArrayList<>();
        for (PartLayout layout : layouts) {
            int configuration = kernels.size();
            PartTables tables = new PartTables(nets.get(configuration), layout, rankings.get(configuration), hintBits);
            if (!tables.usable()) {
                return Optional.empty();
            }
            kernels.add(() -> new PartKernel(packing, configuration, tables, switches));
        }
        return Optional.of(new Found(
                new PackedGraph(packing, kernels),
                assembly.parts().stream().map(PartGraphs::cappedPlaces).toList()));
    }

    private static BitSet cappedPlaces(List<Part> parts) {
        BitSet places = new BitSet();
        parts.stream()
                .filter(Part::capped)
                .flatMapToInt(part -> Arrays.stream(part.places()))
                .forEach(places::set);
        return places;
    }

    private List<PartLayout> layOut(Assembly assembly, List<Ranking> rankings, int hintBits) {
        int firstBit = new StatePrefix(hintBits, nets.size()).bits();
        return IntStream.range(0, nets.size())
                .mapToObj(index -> new PartLayout(assembly.parts().get(index), rankings.get(index), firstBit))
                .toList();
    }

    private Packing pack(List<PartLayout> layouts, int hintBits) {
        return new Packing(nets, new StatePrefix(hintBits, nets.size()), layouts);
    }
}
