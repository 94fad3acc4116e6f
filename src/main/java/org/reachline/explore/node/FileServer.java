package org.reachline.explore.node;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import org.reachline.explore.message.Inventory;
import org.reachline.explore.message.Sweep;
import org.reachline.platform.store.Cbor;

/**
 * Answers other nodes' {@link CopiedFiles}. Thread-safe.
 *
 * <p>Requests outlast their senders' patience when the disk is slow, so it refuses those that it has no room to hold.
 */
final class FileServer {
    static final int MOST_WAITING_BYTES = 32 << 20;

    /** A request without content counts as this much, for its answer. */
    private static final int LEAST_BYTES = 64 << 10;

    private static final byte[] NOTHING = {};

    private final RunFolders folders;
    private final Departure departure;
    private final Executor disk;
    private final Executor syncs;
    private final Semaphore room = new Semaphore(MOST_WAITING_BYTES);

    /** Reads run on {@code disk}, so that they do not queue behind syncs. */
    FileServer(RunFolders folders, Departure departure, Executor disk, Executor syncs) {
        this.departure = departure;
        this.folders = folders;
        this.disk = disk;
        this.syncs = syncs;
    }

    CompletableFuture<byte[]> serve(byte[] payload) {
        CopiedFiles.Request request = Cbor.read(payload, CopiedFiles.Request.class);
        int bytes = Math.clamp(payload.length, LEAST_BYTES, MOST_WAITING_BYTES);
        if (!room.tryAcquire(bytes)) {
            return CompletableFuture.failedFuture(new IOException("the disk is busy"));
        }
        return CompletableFuture.supplyAsync(
                        () -> answer(request), request.operation() == CopiedFiles.Operation.READ ? disk : syncs)
                .whenComplete((_, _) -> room.release(bytes));
    }

    private byte[] answer(CopiedFiles.Request request) {
        switch (request.operation()) {
            case INVENTORY -> {
                return Cbor.write(new Inventory(folders.names(request.run()), departure.hasBegun()));
            }
            case READ -> {
                departure.noteWanted();
                return folders.read(request.run(), request.name()).orElse(NOTHING);
            }
            case LIST -> {
                return folders.numbers(request.run(), request.name()).toByteArray();
            }
            case KEEP -> {
                folders.write(request.run(), request.name(), request.content());
                folders.sync(request.run(), request.name());
                departure.noteWanted();
                return Cbor.write(departure.hasBegun());
            }
            case CLAIM -> departure.noteClaim(request.run(), Cbor.read(request.content(), Boolean.class));
            case DELETE -> folders.delete(request.run(), request.name());
            case SWEEP -> folders.deleteAll(request.run(), Cbor.read(request.content(), Sweep.class)::removes);
        }
        return NOTHING;
    }
}
