package org.reachline.encoding.part;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.reachline.encoding.hint.Hints;
import org.reachline.encoding.hint.Ranking;
import org.reachline.encoding.kernel.Frame;
import org.reachline.encoding.kernel.Kernel;
import org.reachline.encoding.kernel.PackedGraph;
import org.reachline.encoding.kernel.Packing;
import org.reachline.encoding.step.Net;
import org.reachline.encoding.step.Nets;
import org.reachline.graph.StateGraph;
import org.reachline.model.Rules;
import org.reachline.space.Spaces;

/** Makes a task's graph with states packed as tuples of component states, where the task allows it. Thread-safe. */
public final class PartGraphs {
    /** Cutting takes time in the square of a configuration's size. */
    private static final int MAX_PLACES_AND_TRANSITIONS = 8192;

    private final Nets nets;
    private final Spaces spaces;

    /** A graph, and whether its spaces hold every reachable state, which proves the task bounded. */
    public record Found(StateGraph graph, boolean complete) {}

    public PartGraphs(Nets nets, Spaces spaces) {
        this.nets = nets;
        this.spaces = spaces;
    }

    /**
     * Returns nothing if steps may start in many parts at once, or a part is too large for tables.
     *
     * @param widths the bits of each place, which cap the modules that are unbounded alone
     */
    public Optional<Found> find(int[][] widths) {
        List<List<Piece>> pieces = new ArrayList<>();
        for (int configuration = 0; configuration < nets.size(); configuration++) {
            Net net = nets.get(configuration);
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

    private static boolean suits(Net net) {
        return net.rules().firing() == Rules.Firing.SINGLE
                && net.placeCount() + net.transitionCount() <= MAX_PLACES_AND_TRANSITIONS;
    }

    private Optional<Found> tabulate(Assembly assembly) {
        List<Ranking> rankings = new ArrayList<>();
        for (List<Part> parts : assembly.parts()) {
            rankings.add(new Ranking(nets.get(rankings.size()), PartLayout.partOfPlace(parts), parts.size()));
        }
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
        boolean complete = assembly.parts().stream().flatMap(List::stream).noneMatch(Part::capped);
        return Optional.of(new Found(new PackedGraph(packing, kernels), complete));
    }

    private List<PartLayout> layOut(Assembly assembly, List<Ranking> rankings, int hintBits) {
        int firstBit = new Frame(hintBits, nets.size()).bits();
        return IntStream.range(0, nets.size())
                .mapToObj(index -> new PartLayout(
                        assembly.parts().get(index), rankings.get(index).unitOrder(), firstBit))
                .toList();
    }

    private Packing pack(List<PartLayout> layouts, int hintBits) {
        return new Packing(nets, new Frame(hintBits, nets.size()), layouts);
    }
}
