package org.reachline.states.numbered;

import org.reachline.platform.concurrent.Interruption;

/** Shows a visitor a few stretches from all over a graph, so that it can tell what the whole would take. */
public final class GraphSample implements GraphVisitor {
    private static final int STRETCHES = 32;
    private static final int STATES_OF_A_STRETCH = 8_192;

    /** One state can have billions. */
    private static final int MOST_EDGES_OF_A_STRETCH = 1 << 16;

    private final GraphVisitor visitor;
    private long states;
    private int edgesLeft;

    private GraphSample(GraphVisitor visitor) {
        this.visitor = visitor;
    }

    /** Returns how many times as many states the graph has as it has shown. */
    public static double show(NumberedGraph graph, GraphVisitor visitor) {
        GraphSample sample = new GraphSample(visitor);
        for (int index = 0; index < STRETCHES; index++) {
            IdRange share = new IdRange(0, graph.states()).share(index, STRETCHES);
            IdRange stretch = new IdRange(share.first(), Math.min(share.end(), share.first() + STATES_OF_A_STRETCH));
            sample.edgesLeft = MOST_EDGES_OF_A_STRETCH;
            Interruption.untilInterrupted(() ->
                    Interruption.run(() -> sample.edgesLeft < 0, () -> new GraphWalker(graph, sample).walk(stretch)));
            Interruption.poll();
        }
        return (double) graph.states() / sample.states;
    }

    @Override
    public int mostStates() {
        return visitor.mostStates();
    }

    @Override
    public void states(NumberedStates block, boolean anyEdges) {
        states += block.size;
        visitor.states(block, anyEdges);
    }

    @Override
    public void edges(EdgeAction action, NumberedEdges block) {
        edgesLeft -= block.size;
        visitor.edges(action, block);
    }
}
