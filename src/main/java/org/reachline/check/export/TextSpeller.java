package org.reachline.check.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.reachline.states.numbered.EdgeAction;
import org.reachline.states.numbered.GraphVisitor;
import org.reachline.states.numbered.NumberedEdges;
import org.reachline.states.numbered.NumberedStates;

/** Spells the states and edges that it is shown, and hands the text on in chunks. One thread uses it. */
final class TextSpeller implements GraphVisitor {
    private static final int CHUNK_CHARACTERS = 1 << 17;
    private static final int MOST_CACHED_CHARACTERS = 1 << 20;

    private final GraphWriter writer;
    private final StringBuilder text = new StringBuilder();
    private final Map<Label, String> labels = new HashMap<>();
    private Consumer<byte[]> outlet = _ -> {};
    private long cachedCharacters;
    private long edges;

    private record Label(long delay, EdgeAction action) {}

    TextSpeller(GraphWriter writer) {
        this.writer = writer;
    }

    void begin(Consumer<byte[]> next) {
        outlet = next;
        edges = 0;
    }

    /** Hands on the rest, and returns the number of edges since the beginning. */
    long end() {
        flush();
        return edges;
    }

    @Override
    public int mostStates() {
        return 1;
    }

    @Override
    public void states(NumberedStates block, boolean anyEdges) {
        flushIfFull();
        writer.state(block.firstId(), () -> block.state(0), !anyEdges, text);
    }

    @Override
    public void edges(EdgeAction action, NumberedEdges block) {
        for (int edge = 0; edge < block.size(); edge++) {
            spell(block.source(edge), block.waitBefore(edge), action, block.target(edge));
        }
    }

    private void spell(long source, long wait, EdgeAction action, long target) {
        if (cachedCharacters > MOST_CACHED_CHARACTERS) {
            labels.clear();
            cachedCharacters = 0;
        }
        edges++;
        flushIfFull();
        writer.edge(source, labels.computeIfAbsent(new Label(wait, action), this::quote), target, text);
    }

    private String quote(Label label) {
        String plain = "wait " + label.delay() + ", " + label.action().label();
        cachedCharacters += plain.length();
        return writer.quote(plain);
    }

    private void flushIfFull() {
        if (text.length() >= CHUNK_CHARACTERS) {
            flush();
        }
    }

    private void flush() {
        outlet.accept(text.toString().getBytes(UTF_8));
        text.setLength(0);
    }
}
