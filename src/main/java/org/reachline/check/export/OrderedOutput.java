package org.reachline.check.export;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CancellationException;
import org.reachline.platform.concurrent.Interruption;

/**
 * Writes numbered blocks of text in their order, though several threads make them at once. The text of a block whose turn has not come
 * is held, up to a limit at which its thread waits. Blocks are begun in their order, so the one whose turn it is always has a thread.
 */
final class OrderedOutput {
    private static final long HELD_BYTES_PER_THREAD = 2 << 20;
    private static final long MILLIS_PER_POLL = 20;

    private final OutputStream output;
    private final long mostHeldBytes;
    private final ListMultimap<Integer, byte[]> held = ArrayListMultimap.create();
    private final Set<Integer> ended = new HashSet<>();
    private long heldBytes;
    private int turn;

    OrderedOutput(OutputStream output, int threads) {
        this.output = output;
        mostHeldBytes = HELD_BYTES_PER_THREAD * threads;
    }

    synchronized void add(int block, byte[] text) {
        while (block != turn && heldBytes > mostHeldBytes) {
            Interruption.poll();
            try {
                wait(MILLIS_PER_POLL);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new CancellationException();
            }
        }
        if (block == turn) {
            write(text);
        } else {
            held.put(block, text);
            heldBytes += text.length;
        }
    }

    synchronized void end(int block) {
        ended.add(block);
        while (ended.remove(turn)) {
            turn++;
            for (byte[] text : held.removeAll(turn)) {
                write(text);
                heldBytes -= text.length;
            }
        }
        notifyAll();
    }

    private void write(byte[] text) {
        try {
            output.write(text);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        Interruption.poll();
    }
}
