package org.reachline.cluster.web;

import org.reachline.check.Counterexample;
import org.reachline.model.Model;

/** The {@link TransferRoom}s of one server. Each kind of reply that grows with a model has its own. */
record ReplyRooms(TransferRoom results, TransferRoom lists, TransferRoom files, TransferRoom timelines) {
    /** A page of a list. */
    static final int PAGE_BYTES = 1 << 20;

    /** The most that a model's files take on their way from the leader. */
    static final int PACKED_FILES_BYTES = 32 << 20;

    /** The most that they take while they are unpacked. */
    static final int FILES_BYTES = 64 << 20;

    /** A timeline begins by reading a whole result and a model, of any size, so only one does that at a time. */
    static final int TIMELINE_BYTES = 1 << 30;

    /** The room beside it, for those that are being sent. */
    private static final int SENT_TIMELINES_BYTES = 128 << 20;

    private static final int BYTES_PER_ELEMENT = 600;
    private static final int BYTES_PER_NAME = 80;

    ReplyRooms() {
        this(
                new TransferRoom("results", 96 << 20),
                new TransferRoom("lists", 128 * PAGE_BYTES),
                new TransferRoom("models' files", 2 * FILES_BYTES),
                new TransferRoom("timelines", TIMELINE_BYTES + SENT_TIMELINES_BYTES));
    }

    /** Estimates what a timeline holds while it is sent. */
    static long bytesOfTimeline(Model model, Counterexample found) {
        long elements = model.configurations().stream()
                .mapToLong(
                        each -> (long) each.places().size() + each.transitions().size())
                .sum();
        return elements * BYTES_PER_ELEMENT + bytesOfTimeline(found);
    }

    static long bytesOfTimeline(Counterexample found) {
        long names = found.trace().stream()
                .mapToLong(
                        entry -> 1L + (entry.fire() == null ? 0 : entry.fire().size()))
                .sum();
        return PAGE_BYTES + names * BYTES_PER_NAME;
    }
}
