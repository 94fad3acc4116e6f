package org.reachline.catalog.guard;

import java.security.SecureRandom;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The guard of one run of a member. It is kept in memory only, so each run starts without a floor. Thread-safe.
 *
 * <p>A vote that a member cast just before it restarted may still be counted in an election that no survey shows. To
 * end such elections, a member votes only for a candidate that got its current ticket before the election began, and it
 * draws a new ticket whenever it answers the survey of a new run.
 */
public final class Guard {
    private final SecureRandom random = new SecureRandom();
    private final long run = random.nextLong();
    private final Map<String, Long> runsOfOthers = new HashMap<>();
    private long ticket = random.nextLong();
    private @Nullable Floor floor;
    private long promisedTerm;
    private boolean fenced;

    /** Tells this run of the member from all others. */
    public long run() {
        return run;
    }

    /** Returns nothing until this member is admitted. Until then it neither votes, nor stands, nor takes entries. */
    public synchronized Optional<Floor> floor() {
        return Optional.ofNullable(floor);
    }

    /** Admits this member. A later survey may lower the floor's log, if the only holder of that log has lost it. */
    public synchronized void admit(Floor found) {
        promisedTerm = Math.max(promisedTerm, found.term());
        floor = fenced ? null : new Floor(promisedTerm, found.log());
    }

    /** Promises to follow no earlier term, and to give no other vote in this one. Tells whether it could. */
    public synchronized boolean promise(long term) {
        if (floor == null || term <= floor.term()) {
            return false;
        }
        admit(new Floor(term, floor.log()));
        return true;
    }

    /** Takes the admission back, since it rested on the answers of other members than the present ones. */
    public synchronized void suspend() {
        floor = null;
    }

    /** Takes the admission back for the rest of this run, since a recovery is about to supersede its copy. */
    public synchronized void fence() {
        fenced = true;
        floor = null;
    }

    public synchronized boolean isFenced() {
        return fenced;
    }

    public synchronized long ticket() {
        return ticket;
    }

    /** Must be called before answering a survey. */
    public synchronized void noteSurvey(String asker, long askerRun) {
        if (!Objects.equals(runsOfOthers.put(asker, askerRun), askerRun)) {
            ticket = random.nextLong();
        }
    }
}
