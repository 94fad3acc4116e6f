package org.reachline.encoding;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.reachline.encoding.field.Field;
import org.reachline.encoding.field.FieldLayout;
import org.reachline.encoding.field.GeneralKernel;
import org.reachline.encoding.kernel.Frame;
import org.reachline.encoding.kernel.Kernel;
import org.reachline.encoding.kernel.PackedGraph;
import org.reachline.encoding.kernel.Packing;
import org.reachline.encoding.step.Net;
import org.reachline.encoding.step.Nets;
import org.reachline.graph.StateGraph;
import org.reachline.graph.StateGraphs;
import org.reachline.model.State;
import org.reachline.store.Store;
import org.reachline.task.Task;

/** Makes the packed state graph of one task. Thread-safe. */
public final class PackedGraphs implements StateGraphs {
    private final Nets nets;

    public PackedGraphs(Task task, Store store) {
        nets = new Nets(task);
    }

    @Override
    public byte[] chooseEncoding() {
        int largest = 1;
        for (int configuration = 0; configuration < nets.size(); configuration++) {
            for (int tokens : nets.declared(configuration).marking()) {
                largest = Math.max(largest, tokens);
            }
        }
        return new byte[] {(byte) Frame.bitsFor(largest)};
    }

    @Override
    public byte[] widen(byte[] encoding, State source) {
        return new byte[] {(byte) Math.min(2 * encoding[0], Field.Count.MAX_WIDTH)};
    }

    @Override
    public StateGraph open(byte[] encoding) {
        Frame frame = new Frame(0, nets.size());
        List<FieldLayout> layouts = new ArrayList<>();
        for (int configuration = 0; configuration < nets.size(); configuration++) {
            Net net = nets.get(configuration);
            List<Field> fields = IntStream.range(0, net.placeCount())
                    .<Field>mapToObj(place -> new Field.Count(place, encoding[0], false))
                    .toList();
            layouts.add(new FieldLayout(net, fields, frame.bits()));
        }
        Packing packing = new Packing(nets, frame, layouts);
        return new PackedGraph(
                packing,
                IntStream.range(0, nets.size())
                        .<Supplier<Kernel>>mapToObj(index -> () -> new GeneralKernel(packing, index))
                        .toList());
    }
}
