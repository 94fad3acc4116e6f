package org.reachline.catalog.guard;

import java.security.SecureRandom;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.GroupId;
import org.reachline.catalog.protocol.Position;

/**
 * The guard of one run of a member. It is kept in memory only, and is made before the run, when the member pledges itself
 * to a founding or begins a survey. Thread-safe.
 *
 * <p>A vote that a member cast just before it restarted may still be counted in an election that no survey shows. To
 * end such elections, a member votes only for a candidate that got its current ticket before the election began, and it
 * draws a new ticket whenever it answers the survey of a new run, or the members change.
 */
public final class Guard {
    private static final SecureRandom RANDOM = new SecureRandom();

    private final long group;
    private final long run = RANDOM.nextLong();
    private final Map<String, Long> runsOfOthers = new HashMap<>();
    private long ticket = RANDOM.nextLong();
    private Floor floor = new Floor(0, Position.NONE);
    private @Nullable Group members;
    private volatile boolean closed;

    public Guard(long group) {
        this.group = group;
    }

    /** Returns the {@linkplain GroupId#random group} that the run is for. */
    public long group() {
        return group;
    }

    /** Tells this run of the member from all others. */
    public long run() {
        return run;
    }

    public synchronized Floor floor() {
        return floor;
    }

    /** Must be called before the run starts. */
    public synchronized void admit(Floor found) {
        floor = found;
    }

    /** Promises to follow no earlier term, and to give no other vote in this one. Tells whether it could. */
    public synchronized boolean promise(long term) {
        if (term <= floor.term()) {
            return false;
        }
        floor = new Floor(term, floor.log());
        return true;
    }

    /** From now on the run acknowledges nothing, or never starts. This waits for no disk. */
    public void close() {
        closed = true;
    }

    public boolean isClosed() {
        return closed;
    }

    public synchronized long ticket() {
        return ticket;
    }

    /** Returns the ticket, which is a new one if the members are others than at the last call. */
    public synchronized long ticketAmong(Group present) {
        if (members != null && !members.isSameAs(present)) {
            ticket = RANDOM.nextLong();
        }
        members = present;
        return ticket;
    }

    /** Must be called before answering a survey. */
    public synchronized void noteSurvey(String asker, long askerRun) {
        if (!Objects.equals(runsOfOthers.put(asker, askerRun), askerRun)) {
            ticket = RANDOM.nextLong();
        }
    }
}
