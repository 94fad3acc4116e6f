package org.reachline.check.export.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.io.CountingOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Consumer;
import org.reachline.check.plan.WholeGraphs;
import org.reachline.model.Configuration;
import org.reachline.model.Model;
import org.reachline.states.numbered.EdgeAction;
import org.reachline.states.numbered.GraphSample;
import org.reachline.states.numbered.GraphVisitor;
import org.reachline.states.numbered.GraphWalker;
import org.reachline.states.numbered.IdRange;
import org.reachline.states.numbered.NumberedEdges;
import org.reachline.states.numbered.NumberedGraph;
import org.reachline.states.numbered.NumberedStates;

/** Makes the files of a graph that this process has loaded. */
public final class GraphStretches implements StretchWriter {
    private final NumberedGraph graph;
    private final StateColumns columns;
    private final String digest;

    public GraphStretches(NumberedGraph graph) {
        this.graph = graph;
        columns = new StateColumns(graph.model());
        digest = digestOf(graph, columns);
    }

    /** Returns the names of the columns that are not just their places' names. */
    public List<String> numberedColumns() {
        return List.copyOf(columns.numbered.values());
    }

    @Override
    public String graph() {
        return digest;
    }

    @Override
    public long states() {
        return graph.states();
    }

    @Override
    public long write(IdRange ids, OutputStream states, OutputStream edges, OutputStream steps) throws IOException {
        try (StepList.Appender list = new StepList.Appender(steps)) {
            Rows rows = new Rows(states, edges, list::add);
            new GraphWalker(graph, rows).walk(ids);
            return rows.finish();
        }
    }

    @Override
    public long estimateBytes() {
        CountingOutputStream bytes = new CountingOutputStream(OutputStream.nullOutputStream());
        try {
            Rows rows = new Rows(bytes, bytes, _ -> {});
            double factor = GraphSample.show(graph, rows);
            rows.finish();
            return Math.round(factor * bytes.getCount());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static String digestOf(NumberedGraph graph, StateColumns columns) {
        Model model = graph.model();
        Hasher hasher = Hashing.sha256()
                .newHasher()
                .putBytes(WholeGraphs.subjectOf(model))
                .putBytes(graph.numbering());
        Consumer<String> name = text -> hasher.putInt(text.length()).putString(text, UTF_8);
        for (Configuration net : model.configurations()) {
            name.accept(net.name());
            net.places().forEach(place -> name.accept(place.name()));
            net.transitions().forEach(transition -> name.accept(transition.name()));
        }
        model.switches().forEach(change -> name.accept(change.name()));
        columns.numbered.values().forEach(name);
        return hasher.hash().toString();
    }

    private final class Rows implements GraphVisitor {
        private final StateRows states;
        private final EdgeRows edges;

        Rows(OutputStream stateFile, OutputStream edgeFile, Consumer<EdgeAction> newActions) throws IOException {
            states = new StateRows(columns, digest, stateFile);
            edges = new EdgeRows(digest, edgeFile, newActions);
        }

        @Override
        public void states(NumberedStates block, boolean anyEdges) {
            states.add(block);
        }

        @Override
        public void edges(EdgeAction action, NumberedEdges block) {
            edges.add(action, block);
        }

        long finish() throws IOException {
            states.finish();
            edges.finish();
            return edges.count();
        }
    }
}
