package org.reachline.compose.diagram;

import static org.reachline.compose.diagram.Forest.EMPTY;

/**
 * Unites, intersects and subtracts sets by walking two nodes side by side. Near a fixed point most results are one of the
 * operands. The walks notice that, which spares a look-up among all nodes.
 */
final class SetOperations {
    /** Sorts after every edge. */
    private static final long NO_EDGE = Long.MAX_VALUE;

    private final Meter meter;
    private final Nodes nodes;
    private final ResultCache cache;
    private final EdgeStack stack;
    private final int uniting;
    private final int intersecting;
    private final int subtracting;

    SetOperations(Meter meter, Nodes nodes, ResultCache cache, EdgeStack stack) {
        this.meter = meter;
        this.nodes = nodes;
        this.cache = cache;
        this.stack = stack;
        uniting = cache.newOperations(1);
        intersecting = cache.newOperations(1);
        subtracting = cache.newOperations(1);
    }

    int union(int left, int right) {
        int older = Math.min(left, right);
        int newer = Math.max(left, right);
        if (older == newer || older == EMPTY) {
            return newer;
        }
        int known = cache.get(uniting, older, newer);
        return known != ResultCache.MISSING ? known : cache.put(uniting, older, newer, merge(older, newer));
    }

    int intersection(int left, int right) {
        int older = Math.min(left, right);
        return left == right || older == EMPTY ? older : filter(intersecting, older, Math.max(left, right));
    }

    int difference(int left, int right) {
        if (left == right || left == EMPTY) {
            return EMPTY;
        }
        return right == EMPTY ? left : filter(subtracting, left, right);
    }

    /** Returns the union of two sets and what the second adds to the first, packed for {@link #whole} and {@link #added}. */
    long absorb(int known, int more) {
        if (known == more || more == EMPTY) {
            return pair(known, EMPTY);
        }
        if (known == EMPTY) {
            return pair(more, more);
        }
        long result = cache.getPair(known, more);
        if (result == ResultCache.MISSING) {
            result = absorbEdges(known, more);
            cache.putPair(known, more, result);
        }
        return result;
    }

    static long pair(int whole, int added) {
        return (long) whole << Integer.SIZE | added;
    }

    static int whole(long absorbed) {
        return (int) (absorbed >>> Integer.SIZE);
    }

    static int added(long absorbed) {
        return (int) absorbed;
    }

    private int merge(int left, int right) {
        long[] leftPage = nodes.page(left);
        long[] rightPage = nodes.page(right);
        int leftAt = Nodes.first(left);
        int rightAt = Nodes.first(right);
        int leftEnd = Nodes.end(leftPage, left);
        int rightEnd = Nodes.end(rightPage, right);
        int widths = leftEnd - leftAt + rightEnd - rightAt;
        meter.spend(widths);
        int base = stack.push(widths);
        int top = base;
        long unlikeLeft = 0;
        long unlikeRight = 0;
        while (leftAt < leftEnd || rightAt < rightEnd) {
            long leftEdge = leftAt < leftEnd ? leftPage[leftAt] : NO_EDGE;
            long rightEdge = rightAt < rightEnd ? rightPage[rightAt] : NO_EDGE;
            long edge = Math.min(leftEdge, rightEdge);
            if (Edges.value(leftEdge) == Edges.value(rightEdge)) {
                if (leftEdge != rightEdge) {
                    edge = Edges.of(Edges.value(edge), union(Edges.child(leftEdge), Edges.child(rightEdge)));
                }
                leftAt++;
                rightAt++;
            } else if (leftEdge < rightEdge) {
                leftAt++;
            } else {
                rightAt++;
            }
            unlikeLeft |= edge ^ leftEdge;
            unlikeRight |= edge ^ rightEdge;
            stack.put(top++, edge);
        }
        stack.drop(base);
        return unlikeLeft == 0 ? left : unlikeRight == 0 ? right : stack.node(base, top, nodes);
    }

    /** The new part is mostly far narrower than what is known, so the union is put together only if something is added. */
    private long absorbEdges(int known, int more) {
        long[] page = nodes.page(known);
        long[] morePage = nodes.page(more);
        int at = Nodes.first(known);
        int moreAt = Nodes.first(more);
        int end = Nodes.end(page, known);
        int moreEnd = Nodes.end(morePage, more);
        int widths = end - at + moreEnd - moreAt;
        meter.spend(widths);
        int wholeBase = stack.push(widths);
        int addedBase = stack.push(moreEnd - moreAt);
        int wholeTop = wholeBase;
        int addedTop = addedBase;
        int wholeUnlikeMore = 0;
        int addedUnlikeMore = 0;
        for (; moreAt < moreEnd; moreAt++) {
            int value = Edges.value(morePage[moreAt]);
            int child = Edges.child(morePage[moreAt]);
            while (at < end && Edges.value(page[at]) < value) {
                stack.put(wholeTop++, page[at++]);
            }
            long grown = absorb(at < end && Edges.value(page[at]) == value ? Edges.child(page[at++]) : EMPTY, child);
            wholeUnlikeMore |= whole(grown) ^ child;
            addedUnlikeMore |= added(grown) ^ child;
            stack.put(wholeTop++, Edges.of(value, whole(grown)));
            if (added(grown) != EMPTY) {
                stack.put(addedTop++, Edges.of(value, added(grown)));
            }
        }
        stack.drop(wholeBase);
        if (addedTop == addedBase) {
            return pair(known, EMPTY);
        }
        while (at < end) {
            stack.put(wholeTop++, page[at++]);
        }
        boolean wholeIsMore = wholeUnlikeMore == 0 && wholeTop - wholeBase == moreEnd - Nodes.first(more);
        return pair(
                wholeIsMore ? more : stack.node(wholeBase, wholeTop, nodes),
                addedUnlikeMore == 0 ? more : stack.node(addedBase, addedTop, nodes));
    }

    private int filter(int operation, int left, int right) {
        int known = cache.get(operation, left, right);
        return known != ResultCache.MISSING
                ? known
                : cache.put(operation, left, right, filterEdges(operation, left, right));
    }

    private int filterEdges(int operation, int left, int right) {
        long[] leftPage = nodes.page(left);
        long[] rightPage = nodes.page(right);
        int leftAt = Nodes.first(left);
        int rightAt = Nodes.first(right);
        int leftEnd = Nodes.end(leftPage, left);
        int rightEnd = Nodes.end(rightPage, right);
        meter.spend(leftEnd - leftAt);
        int base = stack.push(leftEnd - leftAt);
        int top = base;
        int unlikeLeft = 0;
        for (; leftAt < leftEnd; leftAt++) {
            int value = Edges.value(leftPage[leftAt]);
            int own = Edges.child(leftPage[leftAt]);
            while (rightAt < rightEnd - 1 && Edges.value(rightPage[rightAt]) < value) {
                rightAt++;
            }
            int other = Edges.value(rightPage[rightAt]) == value ? Edges.child(rightPage[rightAt]) : EMPTY;
            int child = operation == subtracting ? difference(own, other) : intersection(own, other);
            unlikeLeft |= child ^ own;
            if (child != EMPTY) {
                stack.put(top++, Edges.of(value, child));
            }
        }
        stack.drop(base);
        return unlikeLeft == 0 ? left : stack.node(base, top, nodes);
    }
}
