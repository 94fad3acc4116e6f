package org.reachline.check.export;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.reachline.check.report.Wording;
import org.reachline.model.Model;
import org.reachline.model.task.Progress;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.memory.MemoryPool;

/**
 * Streams the state graph of a checked model, and fails unless it has the very counts that the check reported. Every
 * walk numbers the states alike.
 */
public record GraphExport(Model model, Marks marks, int threads, MemoryPool memory, Consumer<Progress> onProgress) {
    public static final int MOST_STATES = 1_000_000_000;

    private static final int BUFFER_BYTES = 1 << 16;

    /** The file formats. */
    public enum Format {
        AUT,
        DOT
    }

    /**
     * Writes the graph, and returns its number of edges.
     *
     * @param edges is null if the check could not give them; they are then counted first
     */
    public long write(BigInteger states, @Nullable BigInteger edges, Format format, OutputStream output)
            throws IOException {
        int stateCount = withinLimit(states);
        long edgeCount = edges == null
                ? walk(stateCount, new AutWriter(), OutputStream.nullOutputStream())
                : edges.longValueExact();
        GraphWriter writer = switch (format) {
            case AUT -> new AutWriter();
            case DOT -> new DotWriter(model, findings());
        };
        OutputStream text = new BufferedOutputStream(output, BUFFER_BYTES);
        text.write(writer.beginning(stateCount, edgeCount).getBytes(UTF_8));
        long written = walk(stateCount, writer, text);
        checkState(written == edgeCount, "the graph has %s edges, but its check reported %s", written, edgeCount);
        text.write(writer.ending().getBytes(UTF_8));
        text.flush();
        return written;
    }

    /** Writes a table of the states, with their markings and findings. */
    public void writeMarkings(BigInteger states, OutputStream output) throws IOException {
        GraphWriter writer = new MarkingsWriter(model, findings());
        OutputStream text = new BufferedOutputStream(output, BUFFER_BYTES);
        text.write(writer.beginning(withinLimit(states), 0).getBytes(UTF_8));
        walk(withinLimit(states), writer, text);
        text.flush();
    }

    private Supplier<StateFindings> findings() {
        return ThreadLocal.withInitial(() -> new StateFindings(model, marks))::get;
    }

    private static int withinLimit(BigInteger states) {
        if (states.compareTo(BigInteger.valueOf(MOST_STATES)) > 0) {
            throw new NoVerdictException(
                    NoVerdictException.Reason.STATE_LIMIT,
                    "the graph has " + Wording.count(states, "state") + ", and export writes at most "
                            + Wording.number(MOST_STATES));
        }
        return states.intValueExact();
    }

    private long walk(int states, GraphWriter writer, OutputStream output) throws IOException {
        try (StateNumbers numbers = new StateNumbers(states, memory)) {
            long edges = new GraphWalk(numbers, writer, output).run(model, threads, onProgress);
            checkState(
                    numbers.size() == states,
                    "the graph has %s states, but its check reported %s",
                    numbers.size(),
                    states);
            return edges;
        }
    }
}
