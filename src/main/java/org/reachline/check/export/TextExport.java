package org.reachline.check.export;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.reachline.model.language.text.Allowance;
import org.reachline.platform.concurrent.Parallel;
import org.reachline.states.numbered.GraphSample;
import org.reachline.states.numbered.GraphWalker;
import org.reachline.states.numbered.IdRange;
import org.reachline.states.numbered.NumberedGraph;

/** Streams a graph as one text, in the order of its states' ids. The text does not depend on the threads. */
public record TextExport(NumberedGraph graph, Marks marks, int threads, ExportWatch watch) {
    private static final int STATES_OF_A_BLOCK = 2_048;

    /** So many blocks are under way or noted at once, however large the graph is. */
    private static final int MOST_BLOCKS = 1 << 16;

    /** The file formats. */
    public enum Format {
        AUT,
        DOT
    }

    /**
     * Writes the graph, and returns its number of edges. It fails unless that is what the check has counted.
     *
     * @param edges is empty if the check could not give them; they are then counted first
     * @param place see {@link ExportWatch#begin}
     */
    public long write(OptionalLong edges, Format format, OutputStream output, @Nullable Path place) throws IOException {
        long expected = edges.orElseGet(() -> walk(new AutWriter(), OutputStream.nullOutputStream()));
        watch.begin(graph.states(), estimateBytes(writerOf(format, Marks.NONE)), place);
        GraphWriter writer = writerOf(format, marks);
        output.write(writer.beginning(graph.states(), expected).getBytes(UTF_8));
        long written = walk(writer, output);
        checkState(written == expected, "the graph has %s edges, but its check reported %s", written, expected);
        output.write(writer.ending().getBytes(UTF_8));
        return written;
    }

    /** Writes a table of the states, with their markings and findings. */
    public void writeMarkings(OutputStream output) throws IOException {
        GraphWriter writer = new MarkingsWriter(graph.model(), findings(marks));
        output.write(writer.beginning(graph.states(), 0).getBytes(UTF_8));
        walk(writer, output);
    }

    private GraphWriter writerOf(Format format, Marks shown) {
        return switch (format) {
            case AUT -> new AutWriter();
            case DOT -> new DotWriter(graph.model(), findings(shown));
        };
    }

    private Supplier<StateFindings> findings(Marks shown) {
        LongPredicate timeLocks = shown.failedProperties().containsValue(Allowance.NO_TIME_LOCK)
                ? TimeLockedStates.in(graph)
                : _ -> false;
        return ThreadLocal.withInitial(() -> new StateFindings(graph.model(), shown, timeLocks))::get;
    }

    private long estimateBytes(GraphWriter writer) {
        AtomicLong bytes = new AtomicLong();
        TextSpeller speller = new TextSpeller(writer);
        speller.begin(text -> bytes.addAndGet(text.length));
        double factor = GraphSample.show(graph, speller);
        speller.end();
        return Math.round(factor * bytes.get());
    }

    private record Walker(TextSpeller speller, GraphWalker states) {}

    private long walk(GraphWriter writer, OutputStream output) {
        ThreadLocal<Walker> walkers = ThreadLocal.withInitial(() -> {
            TextSpeller speller = new TextSpeller(writer);
            return new Walker(speller, new GraphWalker(graph, speller));
        });
        long edges = 0;
        for (IdRange batch : new IdRange(0, graph.states()).split((long) STATES_OF_A_BLOCK * MOST_BLOCKS)) {
            List<IdRange> blocks = batch.split(STATES_OF_A_BLOCK);
            OrderedOutput ordered = new OrderedOutput(output, threads);
            List<Long> counts =
                    Parallel.map(IntStream.range(0, blocks.size()).boxed().toList(), threads, block -> {
                        Walker walker = walkers.get();
                        walker.speller().begin(text -> ordered.add(block, text));
                        walker.states().walk(blocks.get(block));
                        long count = walker.speller().end();
                        ordered.end(block);
                        watch.advance(blocks.get(block).size());
                        return count;
                    });
            edges += counts.stream().mapToLong(Long::longValue).sum();
        }
        return edges;
    }
}
