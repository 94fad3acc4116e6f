package org.reachline.check.export;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.reachline.model.Model;
import org.reachline.model.task.Progress;
import org.reachline.model.task.Task;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.semantics.step.Nets;

/**
 * Walks a whole state graph breadth first, holding its states and none of its edges. Blocks of states are expanded and
 * spelt in parallel, but numbered and written in order, so the output does not depend on the threads. Use once.
 */
final class GraphWalk {
    private static final int MOST_BLOCK_STATES = 1024;

    /** A block of about this size stays in the processor's cache. */
    private static final int BLOCK_BYTES = 1 << 19;

    private final StateNumbers numbers;
    private final GraphWriter writer;
    private final OutputStream output;
    private final Queue<Expansion> blocks = new ArrayDeque<>();
    private final Queue<CompletableFuture<byte[]>> texts = new ArrayDeque<>();
    private int handedOut;
    private int expanded;
    private long edges;
    private long bytes;

    /** Some states, and their block unless they have too many edges for one. */
    private record Expansion(int firstState, Codes states, CompletableFuture<Optional<GraphBlock>> block) {}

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
                    blocks.add(new Expansion(
                            first,
                            states,
                            CompletableFuture.supplyAsync(
                                    Interruption.shared(() -> makers.get().make(first, states)), pool)));
                }
                Expansion next = blocks.remove();
                Consumer<GraphBlock> taker = block -> take(block, pool, inFlight);
                next.block()
                        .join()
                        .ifPresentOrElse(taker, () -> makers.get().makeEach(next.firstState(), next.states(), taker));
                expanded += next.states().size();
                onProgress.accept(Progress.ofStates(numbers.size(), numbers.size() - expanded));
            }
            writeAllBut(0);
        } catch (UncheckedIOException failure) {
            throw failure.getCause();
        }
        return edges;
    }

    private void take(GraphBlock block, Executor pool, int inFlight) {
        Interruption.poll();
        int[] targets = numbers.number(block.targets());
        texts.add(CompletableFuture.supplyAsync(Interruption.shared(() -> block.spell(writer, targets)), pool));
        edges += targets.length;
        bytes += block.bytes();
        try {
            writeAllBut(inFlight);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private int blockStates() {
        return Math.clamp(BLOCK_BYTES * (expanded + 1L) / (bytes + 1), 1, MOST_BLOCK_STATES);
    }

    private void writeAllBut(int left) throws IOException {
        while (texts.size() > left) {
            output.write(texts.remove().join());
            Interruption.poll();
        }
    }
}
