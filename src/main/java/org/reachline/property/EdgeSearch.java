package org.reachline.property;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import org.reachline.model.State;
import org.reachline.semantics.interpreter.Edge;
import org.reachline.semantics.interpreter.Interpreter;

/**
 * Looks for an edge from a state by asking about a batch of them at a time. A long wait or a wide step has more edges than
 * the heap or a message can hold. Use once.
 */
final class EdgeSearch {
    private static final int BATCH_EDGES = 1024;

    private final Interpreter interpreter;
    private final State source;
    private final Function<List<Edge>, Optional<Edge>> chooser;
    private final int batchEdges;
    private final List<Edge> batch = new ArrayList<>();
    private Optional<Edge> chosen = Optional.empty();

    /** {@code chooser} returns the wanted edge of a batch, if there is one. It may reorder the batch. */
    EdgeSearch(Interpreter interpreter, State source, Function<List<Edge>, Optional<Edge>> chooser) {
        this.interpreter = interpreter;
        this.source = source;
        this.chooser = chooser;
        batchEdges = source.mostAtOnce(BATCH_EDGES);
    }

    /**
     * Returns the first edge that is chosen.
     *
     * @param candidates is asked if the edges fill a batch. It shows some to a test, until that accepts one.
     * @param further are offered like edges
     */
    Optional<Edge> among(Predicate<Predicate<Edge>> candidates, List<Edge> further) {
        List<Edge> first = interpreter.firstEdges(source, batchEdges);
        boolean found = first.size() < batchEdges
                ? offerAll(first) || offerAll(further)
                : offerAll(further) || candidates.test(this::offer);
        if (!found && !batch.isEmpty()) {
            choose();
        }
        return chosen;
    }

    private boolean offerAll(List<Edge> edges) {
        return edges.stream().anyMatch(this::offer);
    }

    private boolean offer(Edge edge) {
        if (!edge.leadsOutside()) {
            batch.add(edge);
        }
        if (batch.size() == batchEdges) {
            choose();
        }
        return chosen.isPresent();
    }

    private void choose() {
        chosen = chooser.apply(batch);
        batch.clear();
    }
}
