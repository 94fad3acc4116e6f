package org.reachline.cli.output;

import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.reachline.check.Result;
import org.reachline.check.report.Printable;
import org.reachline.check.report.Wording;
import org.reachline.cli.checking.Ticket;
import org.reachline.model.task.Progress;
import org.reachline.platform.concurrent.SchedulingThread;

/**
 * Shows on standard error how far the work has come: as one line that is redrawn on a terminal, and as a line every
 * few seconds in a log. Thread-safe.
 */
public final class ProgressLine implements AutoCloseable {
    private static final Duration TERMINAL_PERIOD = Duration.ofMillis(500);
    private static final Duration LOG_PERIOD = Duration.ofSeconds(10);
    private static final int RATE_SAMPLES = 6;
    private static final String ERASE = "\r\033[K";
    private static final String WRAPPING_OFF = "\033[?7l";
    private static final String WRAPPING_ON = "\033[?7h";

    private final boolean terminal = Boolean.getBoolean("reachline.terminal");
    private final Duration period = terminal ? TERMINAL_PERIOD : LOG_PERIOD;
    private final PrintWriter err;
    private final Supplier<Progress> progress;
    private final Supplier<String> remark;
    private final Deque<Long> recentStates = new ArrayDeque<>();
    private final ScheduledExecutorService timer = new SchedulingThread("progress");
    private boolean drawn;

    public ProgressLine(PrintWriter err, Supplier<Progress> progress, Supplier<String> remark) {
        this.err = err;
        this.progress = progress;
        this.remark = remark;
        var _ = timer.scheduleAtFixedRate(this::draw, period.toMillis(), period.toMillis(), TimeUnit.MILLISECONDS);
    }

    static ProgressLine of(PrintWriter err, TicketTally tally) {
        ProgressLine line = new ProgressLine(err, tally::progress, tally::remark);
        var _ = line.timer.scheduleAtFixedRate(
                () -> line.tell(tally.news()),
                TERMINAL_PERIOD.toMillis(),
                TERMINAL_PERIOD.toMillis(),
                TimeUnit.MILLISECONDS);
        return line;
    }

    /** Prints where the line stood. It is drawn again below. */
    public synchronized void print(PrintWriter stream, String text) {
        erase();
        stream.println(Printable.lines(text));
    }

    @Override
    public synchronized void close() {
        timer.shutdownNow();
        erase();
    }

    /** Shows one check's progress until it has its result. */
    public static Result await(PrintWriter err, Ticket ticket) {
        TicketTally tally = new TicketTally(1);
        tally.add(ticket, "the model");
        try (ProgressLine _ = of(err, tally)) {
            return ticket.result().join();
        }
    }

    private synchronized void tell(List<String> news) {
        if (!timer.isShutdown()) {
            news.forEach(line -> print(err, line));
            err.flush();
        }
    }

    private synchronized void draw() {
        if (timer.isShutdown()) {
            return;
        }
        Progress now = progress.get();
        long rate = sampleRate(now.states());
        String line = "%s, frontier %s, %s%s%s"
                .formatted(
                        Wording.stored(now),
                        Wording.number(now.frontier()),
                        rate == 0 ? "" : Wording.number(rate) + (now.zones() > 0 ? " a second, " : " states/s, "),
                        now.cpuMillis() > 0 ? Printable.lines(now.activity()) + ", " : "",
                        remark.get());
        err.print(terminal ? ERASE + WRAPPING_OFF + line + WRAPPING_ON : line + "\n");
        err.flush();
        drawn = terminal;
    }

    /** Returns the states a second over the last few periods. A count of 0 may only mean that none has come in yet. */
    private long sampleRate(long states) {
        long rate = recentStates.isEmpty()
                ? 0
                : perSecond(states - recentStates.getFirst(), period.multipliedBy(recentStates.size()));
        if (states > 0) {
            recentStates.addLast(states);
        }
        if (recentStates.size() > RATE_SAMPLES) {
            recentStates.removeFirst();
        }
        return rate;
    }

    /** Revisions in milliseconds bring gains near the largest long. A loss counts as 0. */
    static long perSecond(long gain, Duration time) {
        return (long) (Math.max(0, gain) * 1000.0 / time.toMillis());
    }

    private void erase() {
        if (drawn) {
            err.print(ERASE);
            err.flush();
            drawn = false;
        }
    }
}
