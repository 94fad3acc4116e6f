package org.reachline.model.language.iec.st;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Where the value of a term or a variable goes unchanged. FORTE converts between integers without cutting off the bits that do not
 * fit. Arithmetic ignores them, but they show again in a wider type, an index or the distance of a shift: there,
 * {@code INT_TO_SINT(300)} is 300 and not 44. So such a result is only tracked if it can reach none of these.
 *
 * <p>It is set up while the network is built, and not changed afterwards. Not thread-safe.
 */
final class ValueFlow {
    private final List<ValueFlow> givers = new ArrayList<>();
    private boolean showsAllBits;

    boolean showsAllBits() {
        return showsAllBits;
    }

    /** Notes that the value, which has one type, is passed on as another. */
    void into(ValueFlow taker, DataType from, DataType to) {
        if (!from.isInteger() || !to.isTracked()) {
            return;
        }
        if (taker.showsAllBits || to.bits() > from.bits()) {
            showAllBits();
        } else {
            taker.givers.add(this);
        }
    }

    void showAllBits() {
        for (Deque<ValueFlow> open = new ArrayDeque<>(List.of(this)); !open.isEmpty(); ) {
            ValueFlow flow = open.pop();
            flow.showsAllBits = true;
            open.addAll(flow.givers);
            flow.givers.clear();
        }
    }
}
