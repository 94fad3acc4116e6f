package org.reachline.cluster.schedule;

import java.util.List;
import java.util.OptionalLong;
import org.reachline.cluster.protocol.Order;
import org.reachline.task.Progress;

/** A run under way on a group of nodes. */
final class Attempt {
    final Run run;
    final long number;
    final Job payer;
    final List<Seat> seats;
    final int cores;
    final long startedMillis;
    private final Outlook outlook;
    Progress progress = Progress.NONE;

    /** A trial holds no core: it runs for a moment beside other work. */
    private boolean trial;

    private OptionalLong suspendedMillis = OptionalLong.empty();

    Attempt(Run run, long number, Job payer, List<Seat> seats, boolean trial, long startedMillis) {
        this.run = run;
        this.number = number;
        this.payer = payer;
        this.seats = List.copyOf(seats);
        this.cores = seats.stream().mapToInt(Seat::threads).sum();
        this.trial = trial;
        this.startedMillis = startedMillis;
        this.outlook = new Outlook(run.seenStates);
    }

    Host coordinator() {
        return seats.getFirst().host();
    }

    void report(Progress latest) {
        progress = latest;
        outlook.see(latest);
    }

    /** Guesses how many states are still to come, or returns 0. */
    long remainingStates() {
        return outlook.remainingStates(progress, run.expectedStates());
    }

    boolean trial() {
        return trial;
    }

    /** Tells whether it has stored states, and so can be suspended. */
    boolean exploring() {
        return progress.states() > 0;
    }

    OptionalLong suspendedMillis() {
        return suspendedMillis;
    }

    boolean suspended() {
        return suspendedMillis.isPresent();
    }

    boolean sharesNodes() {
        return seats.stream().anyMatch(seat -> seat.host().attempts.size() > 1);
    }

    void takeSeats() {
        run.attempt = this;
        seats.forEach(seat -> seat.host().attempts.add(this));
        count(1);
    }

    void leaveSeats() {
        run.attempt = null;
        seats.forEach(seat -> seat.host().attempts.remove(this));
        count(-1);
    }

    /** Turns a trial into an attempt that holds its core. */
    void promote() {
        count(-1);
        trial = false;
        count(1);
    }

    void suspend(long nowMillis) {
        suspendedMillis = OptionalLong.of(nowMillis);
        coordinator().send(new Order.Suspend(number));
    }

    private void count(int sign) {
        payer.charge(sign * cores);
        for (Seat seat : seats) {
            if (trial) {
                seat.host().trials += sign;
            } else {
                seat.host().heldCores += sign * seat.threads();
            }
        }
    }
}
