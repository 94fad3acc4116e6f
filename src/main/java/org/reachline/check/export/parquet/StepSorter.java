package org.reachline.check.export.parquet;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import com.google.common.io.ByteArrayDataInput;
import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.platform.store.ScratchFile;
import org.reachline.states.numbered.EdgeAction;

/** Sorts steps and drops the repeated ones, on a disk if they are many. One thread uses it. */
final class StepSorter implements AutoCloseable {
    private static final long MOST_HELD_BYTES = 16 << 20;

    /** Merging holds one block of each run. */
    private static final long BLOCK_BYTES = 32 << 10;

    private static final int BYTES_PER_OBJECT = 64;

    private final Comparator<EdgeAction> order;
    private final SortedSet<EdgeAction> held;
    private final ScratchFile file;
    private final List<Iterator<EdgeAction>> runs = new ArrayList<>();
    private long heldBytes;

    /** Steps are the same if the order does not tell them apart. */
    StepSorter(Comparator<EdgeAction> order, Path scratchFolder) {
        this.order = order;
        held = new TreeSet<>(order);
        file = new ScratchFile(scratchFolder);
    }

    void add(EdgeAction action) {
        Interruption.poll();
        heldBytes += held.add(action) ? heapOf(action) : 0;
        if (heldBytes > MOST_HELD_BYTES) {
            spill();
        }
    }

    /** It is called once, after the last step was added. */
    Iterator<EdgeAction> sorted() {
        runs.add(held.iterator());
        PeekingIterator<EdgeAction> all = Iterators.peekingIterator(Iterators.mergeSorted(runs, order));
        return Iterators.filter(all, action -> !all.hasNext() || order.compare(action, all.peek()) != 0);
    }

    /** Takes the next steps, until they fill about so much of the heap. */
    static List<EdgeAction> take(Iterator<EdgeAction> actions, long bytes) {
        List<EdgeAction> taken = new ArrayList<>();
        for (long left = bytes; left > 0 && actions.hasNext(); left -= heapOf(taken.getLast())) {
            taken.add(actions.next());
        }
        return taken;
    }

    @Override
    public void close() {
        file.close();
    }

    private void spill() {
        LongArrayList bounds = LongArrayList.of(file.length());
        for (Iterator<EdgeAction> actions = held.iterator(); actions.hasNext(); ) {
            List<EdgeAction> block = take(actions, BLOCK_BYTES);
            ByteArrayDataOutput bytes = ByteStreams.newDataOutput();
            bytes.writeInt(block.size());
            block.forEach(action -> StepList.write(action, bytes));
            file.append(ByteBuffer.wrap(bytes.toByteArray()));
            bounds.add(file.length());
        }
        runs.add(Iterators.concat(IntStream.range(1, bounds.size())
                .mapToObj(index -> readBlock(bounds.getLong(index - 1), bounds.getLong(index)))
                .iterator()));
        held.clear();
        heldBytes = 0;
    }

    private Iterator<EdgeAction> readBlock(long start, long end) {
        ByteArrayDataInput bytes = ByteStreams.newDataInput(file.read(start, Math.toIntExact(end - start)));
        return IntStream.range(0, bytes.readInt())
                .mapToObj(_ -> StepList.read(bytes).orElseThrow())
                .iterator();
    }

    private static long heapOf(EdgeAction action) {
        return 2L * action.label().length()
                + BYTES_PER_OBJECT * (action.transitions().size() + 3L);
    }
}
