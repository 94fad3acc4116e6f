package org.reachline.states.zones;

/** Lets time pass on zones. All rows but row 0 run, and none stops. One thread uses it at a time, and its receivers do not. */
public final class Waiting {
    private final ZoneStack parts = new ZoneStack();
    private final Zone moments = new Zone();

    /** The indexes of the deadlines that apply to the part at hand. */
    private int[] applying = {};

    /** Takes one part of a zone, and may change its moments. */
    @FunctionalInterface
    public interface Receiver {
        /**
         * Takes the points whose waits end by the same deadlines.
         *
         * @param moments all that the points of the part pass, their first and last included
         * @param ends whether a deadline ends their waits, which otherwise last {@link Zone#FOREVER}
         */
        void accept(Zone part, Zone moments, boolean ends);
    }

    /** Cuts a zone into disjoint parts, to all of whose points the same deadlines apply, and gives each with its moments. */
    public void forEachPart(Zone zone, Deadlines deadlines, Receiver receiver) {
        if (applying.length < deadlines.all.length) {
            applying = new int[deadlines.all.length];
        }
        parts.at(0).load(zone);
        cut(0, deadlines.all, 0, 0, receiver);
    }

    private void cut(int depth, Deadlines.Deadline[] deadlines, int first, int applyingBefore, Receiver receiver) {
        Zone part = parts.at(depth);
        int count = applyingBefore;
        for (int index = first; index < deadlines.length; index++) {
            Deadlines.Deadline deadline = deadlines[index];
            boolean applies = mayApply(deadline, part);
            for (int condition = 0; applies && condition < deadline.conditions().length; condition++) {
                Deadlines.Bound bound = deadline.conditions()[condition];
                if (part.at(bound.i(), bound.j()) > bound.value()) {
                    applies = bound.value() + part.at(bound.j(), bound.i()) >= 0;
                    if (applies) {
                        parts.at(depth + 1).load(part).constrain(bound.j(), bound.i(), -bound.value() - 1);
                        part.constrain(bound.i(), bound.j(), bound.value());
                        cut(depth + 1, deadlines, index + 1, count, receiver);
                    }
                }
            }
            if (applies && deadline.row() == 0) {
                receiver.accept(part, moments.load(part), true);
                return;
            }
            if (applies) {
                applying[count++] = index;
            }
        }
        moments.load(part).delay();
        int rows = part.size;
        for (int index = 0; index < count; index++) {
            Deadlines.Deadline deadline = deadlines[applying[index]];
            for (int row = rows; row < rows * rows; row += rows) {
                moments.cells[row] = Math.min(moments.cells[row], part.cells[row + deadline.row()] + deadline.value());
            }
        }
        receiver.accept(part, moments, count > 0);
    }

    private static boolean mayApply(Deadlines.Deadline deadline, Zone part) {
        for (Deadlines.Bound bound : deadline.conditions()) {
            if (bound.value() + part.at(bound.j(), bound.i()) < 0) {
                return false;
            }
        }
        return true;
    }
}
