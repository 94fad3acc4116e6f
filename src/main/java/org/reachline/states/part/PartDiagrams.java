package org.reachline.states.part;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import org.reachline.platform.store.NumberReader;
import org.reachline.platform.store.NumberWriter;

/**
 * The sets of one part, with nodes of their own. Sets are numbered from 0. Nodes are numbered from {@link #FIRST_NODE}, each after
 * its children. One thread fills it, and any number may then read it.
 */
public final class PartDiagrams implements ClockDiagrams {
    public static final int FIRST_NODE = END + 1;

    private final List<int[]> layouts = new ArrayList<>();
    private final IntArrayList setLayouts = new IntArrayList();
    private final IntArrayList setRoots = new IntArrayList();

    /** The first branch of each node, and of the one to come. */
    private final IntArrayList firstBranches = IntArrayList.of(0);

    /** A branch's least value is in the upper half, and its end in the lower. */
    private final LongArrayList bounds = new LongArrayList();

    private final IntArrayList children = new IntArrayList();

    public int setCount() {
        return setRoots.size();
    }

    /** Returns the number that the next node would get. */
    public int nodeLimit() {
        return FIRST_NODE + firstBranches.size() - 1;
    }

    public int branchCount() {
        return children.size();
    }

    @Override
    public int[] levelsOf(int set) {
        return layouts.get(setLayouts.getInt(set));
    }

    @Override
    public int rootOf(int set) {
        return setRoots.getInt(set);
    }

    @Override
    public void visitBranches(int node, BranchVisitor visitor) {
        int limit = firstBranches.getInt(node - FIRST_NODE + 1);
        for (int branch = firstBranches.getInt(node - FIRST_NODE); branch < limit; branch++) {
            long both = bounds.getLong(branch);
            visitor.branch(both >>> Integer.SIZE, Integer.toUnsignedLong((int) both), children.getInt(branch));
        }
    }

    /** Returns the members below each node, by its number. */
    public long[] sizes() {
        long[] sizes = new long[nodeLimit()];
        sizes[END] = 1;
        for (int next = FIRST_NODE; next < sizes.length; next++) {
            int node = next;
            visitBranches(
                    node,
                    (low, end, child) ->
                            sizes[node] = Math.addExact(sizes[node], Math.multiplyExact(end - low, sizes[child])));
        }
        return sizes;
    }

    /** Returns what copies sets from other diagrams into these, and each node only once. The others must not move meanwhile. */
    public IntUnaryOperator copierFrom(ClockDiagrams source) {
        return new Copier(source)::copySet;
    }

    private final class Copier {
        private final ClockDiagrams source;
        private final Int2IntOpenHashMap sets = new Int2IntOpenHashMap();
        private final Int2IntOpenHashMap nodes = new Int2IntOpenHashMap();
        private final Map<IntList, Integer> layoutNumbers = new HashMap<>();

        /** The least value, the end and the copied child of each branch whose node is not finished. */
        private final LongArrayList pending = new LongArrayList();

        private final BranchVisitor copyBranch = this::copyBranch;

        Copier(ClockDiagrams source) {
            this.source = source;
            sets.defaultReturnValue(-1);
            nodes.put(END, END);
        }

        int copySet(int set) {
            int copy = sets.get(set);
            if (copy < 0) {
                copy = setCount();
                int[] levels = source.levelsOf(set);
                setLayouts.add((int) layoutNumbers.computeIfAbsent(IntArrayList.wrap(levels), _ -> {
                    layouts.add(levels);
                    return layouts.size() - 1;
                }));
                setRoots.add(copyNode(source.rootOf(set)));
                sets.put(set, copy);
            }
            return copy;
        }

        private int copyNode(int node) {
            int copy = nodes.get(node);
            if (copy == 0) {
                int base = pending.size();
                source.visitBranches(node, copyBranch);
                for (int at = base; at < pending.size(); at += 3) {
                    addBranch(pending.getLong(at), pending.getLong(at + 1), (int) pending.getLong(at + 2));
                }
                pending.size(base);
                copy = nodeLimit();
                firstBranches.add(branchCount());
                nodes.put(node, copy);
            }
            return copy;
        }

        private void copyBranch(long low, long end, int child) {
            int copy = copyNode(child);
            pending.add(low);
            pending.add(end);
            pending.add(copy);
        }
    }

    private void addBranch(long low, long end, int child) {
        bounds.add(low << Integer.SIZE | end);
        children.add(child);
    }

    /** Values and references go into separate lists, since each compresses better among its like. */
    void write(NumberWriter out) {
        out.write(layouts.size());
        layouts.forEach(out::writeList);
        NumberWriter references = new NumberWriter();
        out.write(nodeLimit());
        for (int node = FIRST_NODE, branch = 0; node < nodeLimit(); node++) {
            int limit = firstBranches.getInt(node - FIRST_NODE + 1);
            out.write(limit - branch);
            for (long last = 0; branch < limit; branch++) {
                long low = bounds.getLong(branch) >>> Integer.SIZE;
                long end = Integer.toUnsignedLong((int) bounds.getLong(branch));
                out.write(low - last).write(end - low);
                references.write(children.getInt(branch) == END ? 0 : node - children.getInt(branch));
                last = end;
            }
        }
        out.writeBytes(references.toBytes());
        out.writeList(setLayouts.toIntArray());
        for (int set = 0, last = 0; set < setCount(); last = setRoots.getInt(set++)) {
            int step = setRoots.getInt(set) - last;
            out.write(Integer.toUnsignedLong(step << 1 ^ step >> 31));
        }
    }

    static PartDiagrams read(NumberReader in) {
        PartDiagrams read = new PartDiagrams();
        read.layouts.addAll(in.readList(in::readInts));
        for (int nodeLimit = in.readInt(); read.nodeLimit() < nodeLimit; read.firstBranches.add(read.branchCount())) {
            long end = 0;
            for (int left = in.readInt(); left > 0; left--) {
                long low = end + in.readLong();
                end = low + in.readLong();
                read.addBranch(low, end, END);
            }
        }
        NumberReader references = new NumberReader(in.readBytes());
        for (int node = FIRST_NODE, branch = 0; node < read.nodeLimit(); node++) {
            for (; branch < read.firstBranches.getInt(node - FIRST_NODE + 1); branch++) {
                int distance = references.readInt();
                read.children.set(branch, distance == 0 ? END : node - distance);
            }
        }
        read.setLayouts.addElements(0, in.readInts());
        for (int root = 0; read.setCount() < read.setLayouts.size(); read.setRoots.add(root)) {
            int step = (int) in.readLong();
            root += step >>> 1 ^ -(step & 1);
        }
        return read;
    }
}
