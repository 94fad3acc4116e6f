package org.reachline.catalog.leftover;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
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

    /** Why merged copies could not be reopened, by handle. */
    private final Map<String, String> unmoved = new HashMap<>();

    HeldLeftovers(Peer self, LeftoverCopies copies) {
        this.self = self;
        this.copies = copies;
    }

    synchronized LeftoverCall.Offer offer() throws IOException {
        // In this order, a copy that is being set aside counts at least once.
        boolean more = copies.isAboutToGrow();
        List<Copy> present = copies.list();
        held.keySet().retainAll(present);
        // A certificate that the catalog has learnt of since may show whose a copy is.
        held.entrySet()
                .removeIf(entry ->
                        entry.getValue().state() == Leftover.State.FOREIGN && copies.isSurelyOwn(entry.getKey()));
        present.forEach(copy -> held.computeIfAbsent(copy, _ -> waiting(copy, copies.isSurelyOwn(copy))));
        return new LeftoverCall.Offer(
                self,
                copies.lineage().id(),
                Stream.concat(
                                held.values().stream(),
                                copies.retired().entrySet().stream()
                                        .map(each -> merged(each.getKey(), each.getValue())))
                        .toList(),
                more);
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

    /** Has a copy merged on the operator's word. */
    synchronized LeftoverCall.Offer accept(String handle) throws IOException {
        Copy copy = copyOf(handle);
        held.put(copy, waiting(copy, true));
        return offer();
    }

    synchronized LeftoverCall.Offer release(String handle) throws IOException {
        Copy copy = copyOf(handle);
        try {
            if (copies.isStillNeeded(copy)) {
                // It stays on offer, so the leader releases it again.
                return offer();
            }
            copies.release(copy, handle);
        } catch (IOException e) {
            return retain(handle, Leftover.State.STUCK, "it is merged, but cannot be deleted: " + e);
        }
        if (copies.list().contains(copy)) {
            return retain(handle, Leftover.State.KEPT, "it is damaged, and all that can be read of it is merged");
        }
        held.remove(copy);
        LOG.info("Deleted {}: all that it held is in the catalog", copy.folder());
        return offer();
    }

    synchronized LeftoverCall.Offer reopen(String handle) throws IOException {
        try {
            copies.reopen(handle);
        } catch (IOException e) {
            unmoved.put(handle, "the catalog may lack what it holds, but it cannot be moved to be merged again: " + e);
        }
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

    private Leftover merged(String handle, Path folder) {
        Leftover merged = new Leftover(
                self.name(),
                folder.toString(),
                handle,
                true,
                Leftover.State.MERGED,
                "it was not made under the present secret");
        return unmoved.containsKey(handle) ? merged.as(Leftover.State.KEPT, unmoved.get(handle)) : merged;
    }

    private Leftover waiting(Copy copy, boolean own) {
        return new Leftover(
                self.name(), copy.folder().toString(), UUID.randomUUID().toString(), own, Leftover.State.WAITING, "");
    }
}
