package org.reachline.export;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.reachline.interpreter.Interpreter;
import org.reachline.model.Model;
import org.reachline.model.Move;
import org.reachline.model.State;
import org.reachline.model.Transition;
import org.reachline.task.Progress;

/**
 * Walks a whole state graph breadth first with the plain interpreter, holding its states and none of its edges. Blocks
 * of states are expanded in parallel and numbered in order, so the output does not depend on the threads. Use once.
 */
final class GraphWalk {
    private static final int BLOCK_STATES = 256;
    private static final int MOST_CACHED_LABELS = 100_000;

    private final Model model;
    private final Interpreter interpreter;
    private final StateCodec codec;
    private final StateNumbers numbers;
    private final GraphWriter writer;
    private final Map<LabelKey, String> labels = new ConcurrentHashMap<>();
    private long edges;

    private record LabelKey(int configuration, Move move) {}

    private record Arrow(String label, byte[] target, int targetHash) {}

    private record Expansion(String description, List<Arrow> arrows) {}

    GraphWalk(Model model, StateNumbers numbers, GraphWriter writer) {
        this.model = model;
        this.numbers = numbers;
        this.writer = writer;
        interpreter = new Interpreter(model);
        codec = new StateCodec(model);
    }

    /** Writes every state and edge, and returns the number of edges. */
    long run(int threads, Consumer<Progress> onProgress) throws IOException {
        byte[] initial = codec.pack(interpreter.initial());
        numbers.number(initial, hash(initial));
        Queue<CompletableFuture<List<Expansion>>> blocks = new ArrayDeque<>();
        try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
            int handedOut = 0;
            int written = 0;
            while (written < numbers.size()) {
                while (blocks.size() < 2 * threads && handedOut < numbers.size()) {
                    int end = Math.min(numbers.size(), handedOut + BLOCK_STATES);
                    List<byte[]> codes = IntStream.range(handedOut, end)
                            .mapToObj(numbers::code)
                            .toList();
                    blocks.add(CompletableFuture.supplyAsync(
                            () -> codes.stream().map(this::expand).toList(), pool));
                    handedOut = end;
                }
                for (Expansion expansion : blocks.remove().join()) {
                    write(written++, expansion);
                }
                onProgress.accept(new Progress(numbers.size(), numbers.size() - written));
            }
        }
        return edges;
    }

    private void write(int source, Expansion expansion) throws IOException {
        writer.state(source, expansion.description());
        for (Arrow arrow : expansion.arrows()) {
            writer.edge(source, arrow.label(), numbers.number(arrow.target(), arrow.targetHash()));
        }
        edges += expansion.arrows().size();
    }

    private Expansion expand(byte[] code) {
        State state = codec.unpack(code);
        List<Arrow> arrows = new ArrayList<>();
        interpreter.forEachEdge(state, edge -> {
            byte[] target = codec.pack(edge.target());
            arrows.add(new Arrow(label(new LabelKey(state.configuration(), edge.move())), target, hash(target)));
        });
        return new Expansion(writer.describe(state, arrows.isEmpty()), arrows);
    }

    private String label(LabelKey key) {
        String label = labels.get(key);
        if (label == null) {
            label = writer.quote("wait " + key.move().delay() + ", " + action(key));
            if (labels.size() < MOST_CACHED_LABELS) {
                labels.put(key, label);
            }
        }
        return label;
    }

    private String action(LabelKey key) {
        List<Transition> transitions =
                model.configurations().get(key.configuration()).transitions();
        return switch (key.move()) {
            case Move.Fire fire ->
                fire.transitions().stream()
                        .map(index -> transitions.get(index).name())
                        .sorted()
                        .collect(Collectors.joining(" ", "fire ", ""));
            case Move.Reconfigure change ->
                "switch " + model.switches().get(change.switchIndex()).name();
        };
    }

    private static int hash(byte[] code) {
        return Hashing.murmur3_32_fixed().hashBytes(code).asInt();
    }
}
