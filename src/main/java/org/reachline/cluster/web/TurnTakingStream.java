package org.reachline.cluster.web;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.concurrent.Semaphore;

/**
 * The body of a reply that takes long to write. Its thread works only in its turn, which it gives up whenever it sends
 * some bytes. So however many such replies there are, they leave processor time to the catalog and to heartbeats, and a
 * slow client holds up no other. One thread uses it.
 */
final class TurnTakingStream extends FilterOutputStream {
    private final Semaphore turns;

    /** Waits for the first turn. */
    TurnTakingStream(OutputStream body, Semaphore turns) {
        super(body);
        this.turns = turns;
        turns.acquireUninterruptibly();
    }

    @Override
    public void write(int oneByte) throws IOException {
        write(new byte[] {(byte) oneByte}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        turns.release();
        try {
            out.write(bytes, offset, length);
        } finally {
            turns.acquireUninterruptibly();
        }
    }

    /** Leaves it to the server when to send. */
    @Override
    public void flush() {}

    /** Ends its last turn, and leaves the body open. */
    void finish() {
        turns.release();
    }
}
