package org.reachline.cli.output;

import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Result;
import org.reachline.check.report.Wording;
import org.reachline.cli.checking.Ticket;
import org.reachline.model.task.Progress;

/** Adds up the progress of many models, and keeps only a number of each that has ended. Thread-safe. */
final class TicketTally {
    private final int total;
    private final Set<Ticket> open = new LinkedHashSet<>();
    private int ended;
    private Progress ofEnded = Progress.NONE;

    TicketTally(int total) {
        this.total = total;
    }

    synchronized void add(Ticket ticket) {
        open.add(ticket);
    }

    /** The result is null if it cannot be had. */
    synchronized void end(Ticket ticket, @Nullable Result result) {
        long explored =
                result instanceof Result.Complete complete ? complete.work().exploredStates() : 0;
        ofEnded = ofEnded.plus(
                Progress.ofStates(Math.max(explored, ticket.progress().get().states()), 0));
        open.remove(ticket);
        ended++;
    }

    synchronized Progress progress() {
        return open.stream().map(ticket -> ticket.progress().get()).reduce(ofEnded, Progress::plus);
    }

    synchronized String remark() {
        return ended + " of " + Wording.count(total, "revision") + " done";
    }
}
