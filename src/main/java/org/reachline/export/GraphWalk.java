package org.reachline.export;

import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.reachline.model.Model;
import org.reachline.semantics.Nets;
import org.reachline.task.Progress;
import org.reachline.task.Task;

/**
 * Walks a whole state graph breadth first, holding its states and none of its edges. Blocks of states are expanded and
 * spelt in parallel, but numbered and written in order, so the output does not depend on the threads. Use once.
 */
final class GraphWalk {
    private static final int MOST_BLOCK_STATES = 1024;

    /** A block with about this many edges stays in the processor's cache. */
    private static final int BLOCK_EDGES = 4096;

    private final StateNumbers numbers;
    private final GraphWriter writer;
    private final OutputStream output;
    private final Queue<CompletableFuture<Block>> blocks = new ArrayDeque<>();
    private final Queue<CompletableFuture<byte[]>> texts = new ArrayDeque<>();
    private int handedOut;
    private int expanded;
    private long edges;

    GraphWalk(StateNumbers numbers, GraphWriter writer, OutputStream output) {
        this.numbers = numbers;
        this.writer = writer;
        this.output = output;
    }

    /** Writes every state and edge, and returns the number of edges. */
    long run(Model model, int threads, Consumer<Progress> onProgress) throws IOException {
        Nets nets = new Nets(Task.of(model));
        Codes initial = new Codes();
        new StateCodec(model).pack(nets.declared(model.initial()), initial);
        numbers.number(initial);
        ThreadLocal<BlockMaker> makers = ThreadLocal.withInitial(() -> new BlockMaker(nets, writer));
        int inFlight = 4 * threads;
        try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
            while (expanded < numbers.size()) {
                while (blocks.size() < inFlight && handedOut < numbers.size()) {
                    int first = handedOut;
                    handedOut = Math.min(numbers.size(), first + blockStates());
                    Codes states = numbers.codes(first, handedOut);
                    blocks.add(CompletableFuture.supplyAsync(() -> makers.get().make(first, states), pool));
                }
                Block block = blocks.remove().join();
                int[] targets = numbers.number(block.targets());
                texts.add(CompletableFuture.supplyAsync(() -> block.spell(writer, targets), pool));
                expanded += block.edgeEnds().length;
                edges += targets.length;
                writeAllBut(inFlight);
                onProgress.accept(Progress.ofStates(numbers.size(), numbers.size() - expanded));
            }
            writeAllBut(0);
        }
        return edges;
    }

    private int blockStates() {
        return Math.clamp(BLOCK_EDGES * (expanded + 1L) / (edges + 1), 1, MOST_BLOCK_STATES);
    }

    private void writeAllBut(int left) throws IOException {
        while (texts.size() > left) {
            output.write(texts.remove().join());
        }
    }
}
