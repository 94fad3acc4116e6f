package org.reachline.states.zones;

import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.reachline.platform.concurrent.Interruption;

/** Cuts some stored zones, the <i>others</i>, out of a zone. One thread uses it at a time. */
final class Subtraction {
    static final long NO_LIMIT = -1;

    private static final int CUTS_PER_POLL = 1 << 12;

    /** How many pairs of zones it has compared. */
    long comparisons;

    private final ZoneStack pieces = new ZoneStack();
    private final Separation separation = new Separation();

    /** The others, and above them, for each depth, those that may meet its piece. */
    private long[][] stack = new long[16][];

    private int top;
    private long cutsLeft;

    /** Whether the zones are {@link ProductForm products}, whose pieces must be products too. */
    private final boolean ofProducts;

    Subtraction(boolean ofProducts) {
        this.ofProducts = ofProducts;
    }

    /** Takes these as the others. */
    void load(ZoneList others) {
        top = 0;
        for (int index = 0; index < others.count; index++) {
            push(others.zones[index]);
        }
    }

    void push(long[] other) {
        if (top == stack.length) {
            stack = Arrays.copyOf(stack, 2 * top);
        }
        stack[top++] = other;
    }

    boolean anyMeets(Separation point) {
        comparisons += top;
        for (int index = 0; index < top; index++) {
            if (!point.isApart(stack[index])) {
                return true;
            }
        }
        return false;
    }

    /** Whether the others hold all of a zone. It says no if so many cuts do not show it. */
    boolean covers(Zone zone, long mostCuts) {
        cutsLeft = mostCuts;
        pieces.at(0).load(zone);
        return cut(0, 0, _ -> false);
    }

    /** Gives disjoint zones that make up the part of a zone outside the others. The receiver may change each, and returns whether to go on. */
    void forEachOutside(Zone zone, Predicate<Zone> receiver) {
        cutsLeft = NO_LIMIT;
        pieces.at(0).load(zone);
        var _ = cut(0, 0, receiver);
    }

    /** Takes the piece at a depth, and the others from an index on. Returns false if it has stopped early. */
    private boolean cut(int depth, int from, Predicate<Zone> receiver) {
        if (cutsLeft-- == 0) {
            return false;
        }
        if (cutsLeft % CUTS_PER_POLL == -2) {
            Interruption.poll();
        }
        Zone piece = pieces.at(depth);
        long[] cells = piece.cells;
        int count = piece.size * piece.size;
        int end = top;
        long fewestSides = Long.MAX_VALUE;
        int best = 0;
        if (from == end) {
            return receiver.test(piece);
        }
        comparisons += end - from;
        separation.aimAtZone(cells, piece.size, 0);
        for (int index = from; index < end; index++) {
            long[] other = stack[index];
            if (!separation.isApart(other)) {
                long sides = sidesCutting(other, cells, count);
                if (sides == 0) {
                    top = end;
                    return true;
                }
                if (sides < fewestSides) {
                    fewestSides = sides;
                    best = top;
                }
                push(other);
            }
        }
        if (top == end) {
            return receiver.test(piece);
        }
        long[] chosen = stack[best];
        stack[best] = stack[--top];
        boolean going = cutBy(chosen, depth, end, receiver);
        top = end;
        return going;
    }

    private static long sidesCutting(long[] other, long[] cells, int count) {
        long sides = 0;
        for (int cell = 0; cell < count; cell++) {
            sides += (other[cell] - cells[cell]) >>> 63;
        }
        return sides;
    }

    /** Gives the whole part of a zone beyond each of enough sides of another, which it meets. The receiver may change each. */
    void forEachBeyondSide(Zone zone, long[] other, Consumer<Zone> receiver) {
        Zone inside = pieces.at(0).load(zone);
        for (int side = deepestSide(other, inside); side != 0; side = deepestSide(other, inside)) {
            int i = side / zone.size;
            int j = side - i * zone.size;
            Zone beyond = pieces.at(1).load(zone);
            beyond.constrain(j, i, -other[side] - 1);
            receiver.accept(beyond);
            inside.constrain(i, j, other[side]);
        }
    }

    private int deepestSide(long[] other, Zone piece) {
        return ofProducts
                ? deepestSideOfProduct(other, piece.cells, piece.size)
                : deepestSide(other, piece.cells, piece.size * piece.size);
    }

    /** Returns the cell in which a piece passes another zone furthest, or 0 if it lies within that. */
    private static int deepestSide(long[] other, long[] cells, int count) {
        long most = 0;
        for (int cell = 0; cell < count; cell++) {
            most = Math.max(most, cells[cell] - other[cell]);
        }
        int deepest = 0;
        while (cells[deepest] - other[deepest] != most) {
            deepest++;
        }
        return deepest;
    }

    private static int deepestSideOfProduct(long[] other, long[] cells, int rows) {
        int deepest = 0;
        for (int i = 0; i < rows; i++) {
            for (int j = 0, cell = i * rows; j < rows; j++, cell++) {
                if (cells[cell] - other[cell] > cells[deepest] - other[deepest] && ProductForm.areOfOneZone(i, j)) {
                    deepest = cell;
                }
            }
        }
        return deepest;
    }

    /** Passes on the part of a piece beyond each side of one other, the deepest first. */
    private boolean cutBy(long[] other, int depth, int from, Predicate<Zone> receiver) {
        Zone piece = pieces.at(depth);
        int rows = piece.size;
        while (true) {
            int deepest = deepestSide(other, piece);
            if (deepest == 0) {
                return true;
            }
            int i = deepest / rows;
            int j = deepest - i * rows;
            pieces.at(depth + 1).load(piece).constrain(j, i, -other[deepest] - 1);
            if (!cut(depth + 1, from, receiver)) {
                return false;
            }
            if (!piece.constrain(i, j, other[deepest])) {
                return true;
            }
        }
    }
}
