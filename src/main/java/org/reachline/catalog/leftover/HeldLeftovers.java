package org.reachline.catalog.leftover;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.reachline.catalog.disk.Copy;
import org.reachline.platform.transport.Peer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This node's leftovers under their handles, and how far each has come. Thread-safe; calls may wait for the disk. */
final class HeldLeftovers {
    private static final Logger LOG = LoggerFactory.getLogger(HeldLeftovers.class);

    private final Peer self;
    private final LeftoverCopies copies;
    private final Map<Copy, Leftover> held = new LinkedHashMap<>();

    HeldLeftovers(Peer self, LeftoverCopies copies) {
        this.self = self;
        this.copies = copies;
    }

    synchronized LeftoverCall.Offer offer() throws IOException {
        List<Copy> present = copies.list();
        held.keySet().retainAll(present);
        present.forEach(copy -> held.computeIfAbsent(
                copy,
                _ -> new Leftover(
                        self.name(),
                        copy.folder().toString(),
                        UUID.randomUUID().toString(),
                        Leftover.State.WAITING,
                        "")));
        return new LeftoverCall.Offer(self, List.copyOf(held.values()));
    }

    synchronized Copy copyOf(String handle) throws IOException {
        return held.entrySet().stream()
                .filter(entry -> entry.getValue().handle().equals(handle))
                .map(Map.Entry::getKey)
                .findAny()
                .orElseThrow(() -> new IOException(self.name() + " has restarted, or no longer has that copy"));
    }

    /** Has a copy offered anew, under another handle. */
    synchronized void forget(Copy copy) {
        held.remove(copy);
    }

    synchronized LeftoverCall.Offer release(String handle) throws IOException {
        Copy copy = copyOf(handle);
        try {
            copies.release(copy);
        } catch (IOException e) {
            return retain(handle, Leftover.State.STUCK, "it is merged, but cannot be deleted: " + e);
        }
        if (copies.list().contains(copy)) {
            return retain(handle, Leftover.State.KEPT, "it is merged, but may be damaged or another cluster's");
        }
        held.remove(copy);
        LOG.info("Deleted {}: all that it held is in the catalog", copy.folder());
        return offer();
    }

    synchronized LeftoverCall.Offer retain(String handle, Leftover.State state, String cause) throws IOException {
        Copy copy = copyOf(handle);
        Leftover before = requireNonNull(held.get(copy));
        held.put(copy, before.as(state, cause));
        if (!cause.equals(before.cause())) {
            LOG.warn("Keeping the copy of the catalog in {}: {}", copy.folder(), cause);
        }
        return offer();
    }
}
