package org.reachline.states.zones;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.reachline.states.zones.Deadlines.Bound;
import org.reachline.states.zones.Deadlines.Deadline;

/** Lets time pass on zones. All rows but row 0 run, and none stops. The thread of its form uses it. */
public final class Waiting {
    private final ZoneForm form;

    /** Takes one part of a zone, and may change its moments. */
    @FunctionalInterface
    public interface Receiver {
        /**
         * Takes the points whose waits end by the same deadlines.
         *
         * @param moments those that the points of the part pass, their first and last included. They may come in several disjoint pieces.
         * @param ends whether a deadline ends their waits, which otherwise last {@link Zone#FOREVER}
         */
        void accept(Zone part, Zone moments, boolean ends);
    }

    /** The deadlines that apply to a part, as a list. */
    record Applying(Deadline deadline, @Nullable Applying others) {}

    public Waiting(ZoneForm form) {
        this.form = form;
    }

    /** Cuts a zone into disjoint parts, to all of whose points the same deadlines apply, and gives each with its moments. It changes the zone. */
    public void forEachPart(Zone zone, Deadlines deadlines, Receiver receiver) {
        cut(zone, deadlines.all, 0, null, receiver);
    }

    /** Cuts a part by whether each deadline from an index on applies. */
    private void cut(Zone part, Deadline[] all, int first, @Nullable Applying applying, Receiver receiver) {
        for (int index = first; index < all.length; index++) {
            Deadline deadline = all[index];
            if (mayApply(deadline, part)) {
                int next = index + 1;
                cutByConditions(
                        part,
                        deadline.conditions(),
                        0,
                        deadline.row() == 0
                                ? due -> giveAtOnce(due, receiver)
                                : bound -> cut(bound, all, next, new Applying(deadline, applying), receiver),
                        free -> cut(free, all, next, applying, receiver));
                return;
            }
        }
        Zone moments = form.push(part);
        form.delay(moments, applying);
        giveUpTo(moments, applying, passed -> receiver.accept(part, passed, applying != null));
        form.pop();
    }

    private boolean mayApply(Deadline deadline, Zone part) {
        for (Bound condition : deadline.conditions()) {
            if (condition.value() + form.bound(part, condition.j(), condition.i()) < 0) {
                return false;
            }
        }
        return true;
    }

    private void cutByConditions(Zone part, Bound[] all, int first, Consumer<Zone> meeting, Consumer<Zone> failing) {
        for (int index = first; index < all.length; index++) {
            Bound condition = all[index];
            if (form.bound(part, condition.i(), condition.j()) > condition.value()) {
                int next = index + 1;
                Consumer<Zone> goOn = met -> cutByConditions(met, all, next, meeting, failing);
                form.split(part, condition.i(), condition.j(), condition.value(), goOn, failing);
                return;
            }
        }
        meeting.accept(part);
    }

    private void giveAtOnce(Zone part, Receiver receiver) {
        receiver.accept(part, form.push(part), true);
        form.pop();
    }

    /** Gives the moments that pass none of some deadlines. */
    private void giveUpTo(Zone moments, @Nullable Applying applying, Consumer<Zone> receiver) {
        for (Applying left = applying; left != null; left = left.others()) {
            Deadline deadline = left.deadline();
            if (form.bound(moments, deadline.row(), 0) > deadline.value()) {
                Applying others = left.others();
                form.forEachBounded(
                        moments, deadline.row(), 0, deadline.value(), early -> giveUpTo(early, others, receiver));
                return;
            }
        }
        receiver.accept(moments);
    }
}
