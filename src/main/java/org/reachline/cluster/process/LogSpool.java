package org.reachline.cluster.process;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.base.Stopwatch;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import org.reachline.platform.concurrent.ThreadStarter;

/**
 * Passes a log on by a thread of its own, so that a reader that stops reading cannot stop the node. What does not fit
 * meanwhile is left out, and a line says so. It allocates nothing, since a full heap must be logged too. Thread-safe.
 */
public final class LogSpool extends OutputStream {
    private static final int BYTES = 1 << 20;

    /** While the reader keeps up, a line is awaited this long, so that the last words before a halt arrive. */
    private static final long PATIENCE_MILLIS = 200;

    private static final Duration LONGEST_DRAIN = Duration.ofSeconds(4);

    private static final byte[] GAP =
            "\nWARN Lines are missing here, since the log was not being read\n".getBytes(US_ASCII);

    private final OutputStream reader;
    private final ByteBuffer waiting = ByteBuffer.allocate(BYTES + GAP.length);
    private boolean inGap;

    LogSpool(OutputStream reader) {
        this.reader = reader;
        ThreadStarter.start("log", this::passOn);
    }

    public static LogSpool takeOverStandardError() {
        LogSpool spool = new LogSpool(System.err);
        System.setErr(new PrintStream(spool, false, System.err.charset()));
        return spool;
    }

    /** Gives a slow reader some seconds for what is waiting, before the process ends. */
    public synchronized void drain() {
        Stopwatch watch = Stopwatch.createStarted();
        try {
            while (waiting.position() > 0 && watch.elapsed().compareTo(LONGEST_DRAIN) < 0) {
                wait(PATIENCE_MILLIS);
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    @Override
    public void write(int oneByte) {
        write(new byte[] {(byte) oneByte}, 0, 1);
    }

    @Override
    @SuppressWarnings("WaitNotInLoop") // An early end of the wait does no harm.
    public synchronized void write(byte[] bytes, int offset, int length) {
        boolean keepsUp = waiting.position() == 0;
        boolean fits = length <= BYTES - waiting.position();
        if (fits) {
            waiting.put(bytes, offset, length);
        } else if (!inGap) {
            waiting.put(GAP);
        }
        inGap = !fits;
        if (keepsUp) {
            notifyAll();
        }
        // A virtual thread's timed wait needs a further thread, and never ends if that cannot be started.
        if (keepsUp && !Thread.currentThread().isVirtual()) {
            try {
                wait(PATIENCE_MILLIS);
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            }
        }
    }

    private void passOn() {
        int count = 0;
        while (true) {
            try {
                count = awaitBytesAfter(count);
                reader.write(waiting.array(), 0, count);
            } catch (IOException _) {
                // The reader is gone or its disk is full, and there is nobody to tell.
            } catch (InterruptedException _) {
                return;
            }
        }
    }

    /** Drops the bytes that have been passed on, and returns how many are waiting. Writers only append to those. */
    private synchronized int awaitBytesAfter(int passed) throws InterruptedException {
        waiting.flip().position(passed).compact();
        notifyAll();
        while (waiting.position() == 0) {
            wait();
        }
        return waiting.position();
    }
}
