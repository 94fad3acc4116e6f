package org.reachline.catalog;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.reachline.catalog.disk.Table;
import org.reachline.catalog.leftover.LocalPagedTable;
import org.reachline.catalog.leftover.PagedTable;
import org.reachline.catalog.protocol.CatalogRequest;
import org.reachline.catalog.protocol.Holding;
import org.reachline.catalog.protocol.ValuePage;
import org.reachline.catalog.raft.Replica;
import org.reachline.platform.concurrent.ThreadPools;

/** Tells a founder or an operator what this node holds, and lends a copy. For one thread. */
final class CopyReader {
    /** The one refusal that passes by itself. */
    static final String STILL_CLOSING = "this member is still closing its copy";

    private static final Duration WAIT_FOR_STOP = Duration.ofSeconds(2);
    private static final Duration PAUSE = Duration.ofMillis(20);
    private static final Duration LENT_FOR = Duration.ofSeconds(10);

    interface Reading<T> {
        T read(PagedTable table) throws IOException;
    }

    private record Lent(long digest, List<HeldCopy> copies, Table table) {}

    private final Seat seat;
    private final LocalCopyManager copies;
    private final ReplicaRunner runner;

    private final AtomicReference<@Nullable Lent> lent = new AtomicReference<>();

    CopyReader(Seat seat, LocalCopyManager copies, ReplicaRunner runner) {

        this.seat = seat;
        this.copies = copies;
        this.runner = runner;
    }

    CatalogRequest.Read.Reply answer(CatalogRequest.Read read) throws IOException {
        seat.learn(read.roster());
        Stopwatch time = Stopwatch.createStarted();
        while (runner.isChanging() && time.elapsed().compareTo(WAIT_FOR_STOP) < 0) {
            Uninterruptibles.sleepUninterruptibly(PAUSE);
        }
        Optional<Replica> running = runner.replica();
        // Files that a run still changes may be read short, and a founder relies on a member's. Those on a disk that
        // has hung for long stand still.

        if (seat.isPledged() && runner.isAtWork()) {
            throw new IOException(STILL_CLOSING);
        }
        List<Holding> found = running.isPresent()
                ? List.of(new Holding(running.get().summary(), seat.roster().orElse(null), false))
                : copies.inspect(read.roster());
        boolean isOriginal = running.isPresent() || copies.hasOriginal();
        return new CatalogRequest.Read.Reply(seat.pledge(), found, isOriginal, copies.reserved());
    }

    /** Reads the copy with a digest. This node may seed from it too, and sets it aside at some moment of that. */
    <T> T lend(long digest, Reading<T> reading) throws IOException {

        try {
            T page = reading.read(new LocalPagedTable(open(digest)));
            if (!isDamaged(page)) {
                return page;
            }
        } catch (IOException _) {
            // It is read again below.
        }
        copies.rescan(); // This waits for a move that is under way.
        T page = reading.read(new LocalPagedTable(open(digest)));
        if (isDamaged(page)) {
            copies.doubtAll();
        }
        return page;
    }

    /** Keeps the table for the next calls, unless its files move. */
    private Table open(long digest) throws IOException {
        Lent last = lent.get();
        List<HeldCopy> present = copies.own();
        if (last != null && last.digest() == digest && last.copies().equals(present)) {
            return last.table();
        }
        Lent opened = new Lent(digest, present, copies.open(digest));
        lent.set(opened);
        ThreadPools.delaying(LENT_FOR).execute(() -> lent.compareAndSet(opened, null));
        return opened.table();
    }

    private static boolean isDamaged(Object page) {
        return page instanceof ValuePage values && values.damage() != null;
    }
}
