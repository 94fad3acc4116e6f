package org.reachline.cluster.web;

/** The {@link ReplyRoom}s of one server. Each kind of reply that grows with a model has its own. */
record ReplyRooms(ReplyRoom results, ReplyRoom lists, ReplyRoom files, ReplyRoom timelines) {
    /** A page of a list. */
    static final int PAGE_BYTES = 1 << 20;

    /** The most that a model's files take on their way from the leader. */
    static final int PACKED_FILES_BYTES = 32 << 20;

    /** The most that they take while they are unpacked. */
    static final int FILES_BYTES = 64 << 20;

    /** A timeline holds a whole result and a model, so it takes all of its room. */
    static final int TIMELINE_BYTES = 1 << 30;

    ReplyRooms() {
        this(
                new ReplyRoom("results", 96 << 20),
                new ReplyRoom("lists", 128 * PAGE_BYTES),
                new ReplyRoom("models' files", 2 * FILES_BYTES),
                new ReplyRoom("timelines", TIMELINE_BYTES));
    }
}
