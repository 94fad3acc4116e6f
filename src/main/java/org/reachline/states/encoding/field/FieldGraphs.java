package org.reachline.states.encoding.field;

import com.google.common.base.Suppliers;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.reachline.semantics.step.IndexedNet;
import org.reachline.semantics.step.Nets;
import org.reachline.states.encoding.hint.Hints;
import org.reachline.states.encoding.hint.Ranking;
import org.reachline.states.encoding.kernel.BitLayout;
import org.reachline.states.encoding.kernel.Kernel;
import org.reachline.states.encoding.kernel.PackedGraph;
import org.reachline.states.encoding.kernel.Packing;
import org.reachline.states.encoding.kernel.StatePrefix;
import org.reachline.states.encoding.structure.Structure;
import org.reachline.states.graph.StateGraph;

/** Makes a task's graph with states packed as fields. Thread-safe. */
public final class FieldGraphs {
    private final Nets nets;
    private final Supplier<List<Structure>> structures;

    public FieldGraphs(Nets nets) {
        this.nets = nets;
        structures = Suppliers.memoize(() -> IntStream.range(0, nets.size())
                .mapToObj(index -> new Structure(nets, index))
                .toList());
    }

    /** Returns a number that the tokens of a place never exceed, or {@link Structure#UNKNOWN}. */
    public long bound(int configuration, int place) {
        return structures.get().get(configuration).bound(place);
    }

    /**
     * Returns a graph that takes no time to make: each place has a field of the given width, and there are no hints.
     */
    public StateGraph simple(int[][] widths) {
        List<List<TokenField>> fields = new ArrayList<>();
        for (int[] placeWidths : widths) {
            List<TokenField> counts = new ArrayList<>();
            for (int place = 0; place < placeWidths.length; place++) {
                counts.add(new TokenField.Count(place, placeWidths[place], false));
            }
            fields.add(counts);
        }
        Packing packing = pack(fields, 0);
        List<Supplier<Kernel>> kernels = new ArrayList<>();
        for (int index = 0; index < nets.size(); index++) {
            int configuration = index;
            kernels.add(() -> new GeneralKernel(packing, configuration, StepFilter.NONE));
        }
        return new PackedGraph(packing, kernels);
    }

    /** Returns a graph with small states and hints. The widths serve for places whose bounds are unknown or loose. */
    public StateGraph compact(int[][] widths) {
        List<List<TokenField>> fields = new ArrayList<>();
        List<Ranking> rankings = new ArrayList<>();
        for (int configuration = 0; configuration < nets.size(); configuration++) {
            List<TokenField> chosen = FieldChooser.choose(structures.get().get(configuration), widths[configuration]);
            Ranking ranking = new Ranking(nets.get(configuration));
            rankings.add(ranking);
            fields.add(chosen.stream()
                    .sorted(Comparator.comparingDouble(field -> ranking.centre(field.places())))
                    .toList());
        }
        Packing packing = pack(
                fields,
                Hints.chooseBits(nets, hintBits -> pack(fields, hintBits).bits()));
        return new PackedGraph(
                packing,
                IntStream.range(0, nets.size())
                        .mapToObj(index -> kernels(packing, index, rankings.get(index)))
                        .toList());
    }

    private Packing pack(List<List<TokenField>> fields, int hintBits) {
        StatePrefix frame = new StatePrefix(hintBits, nets.size());
        List<BitLayout> layouts = new ArrayList<>();
        for (int configuration = 0; configuration < nets.size(); configuration++) {
            layouts.add(new FieldLayout(nets.get(configuration), fields.get(configuration), frame.bits()));
        }
        return new Packing(nets, frame, layouts);
    }

    private Supplier<Kernel> kernels(Packing packing, int configuration, Ranking ranking) {
        IndexedNet net = nets.get(configuration);
        if (net.plain()) {
            NetTables tables = new NetTables(packing, configuration, ranking);
            return () -> new NetKernel(packing, tables);
        }
        StepFilter filter = StepFilter.of(net, ranking, packing.frame().hintBits());
        return () -> new GeneralKernel(packing, configuration, filter);
    }
}
