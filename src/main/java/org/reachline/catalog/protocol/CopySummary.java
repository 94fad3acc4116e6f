package org.reachline.catalog.protocol;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What a copy holds.
 *
 * @param intact whether it was read to its end, and nothing shows that it once held more
 * @param ragged whether its log ends in bytes that are no entry. A crash may have torn a write, or damage may have hit the last one.
 * @param last the end of the part of its log that can be read
 * @param acknowledged the last write that it knew to be committed, even if its log has since lost that
 * @param digest of its keys and values. Other nodes borrow it by this.
 * @param changedAtMillis when it last changed, by its leader's clock, or 0 if it never did
 * @param bytes the size of its values
 * @param someJobs the least fingerprints of its records of jobs. Copies with many jobs in common share some of these.
 * @param appointments as its table has them, unless its members have never been changed
 */
public record CopySummary(
        GroupId group,
        Condition condition,
        boolean intact,
        boolean ragged,
        Position last,
        Position acknowledged,
        long digest,
        long changedAtMillis,
        long bytes,
        Set<Long> someJobs,
        @Nullable Appointments appointments) {
    /** Every release has stored the record of a job under this prefix. */
    public static final String JOB_PREFIX = "job/";

    /** From the worst. */
    public enum Condition {
        /** Its snapshot is missing or damaged. */
        UNUSABLE,
        /** A read of its log has failed, so that may go on beyond its {@code last}. */
        PARTLY_READ,
        READ,
        /** A group runs on it, so it has no digest and cannot be lent. */
        RUNNING
    }

    /**
     * Puts the best copy last. A seed that nobody was elected on comes first, since it may be of a founding that no other
     * member remembers.
     */
    public static final Comparator<CopySummary> PREFERENCE = Comparator.comparing(CopySummary::hasHadLeader)
            .thenComparingLong(copy -> copy.group().serial())
            .thenComparing(CopySummary::last)
            .thenComparing(CopySummary::condition);

    /**
     * Returns the copy to found a group on. There is none if a write that one of them knew to be committed may be in no
     * log, since only the operator may accept that.
     *
     * @param recoveredUpTo the serial up to which a recovery has accepted it
     */
    public static Optional<CopySummary> bestOf(List<CopySummary> copies, long recoveredUpTo) {
        Predicate<CopySummary> accepted = copy -> recoveredUpTo > 0 && copy.group.serial() <= recoveredUpTo;
        return copies.stream()
                .filter(copy -> copy.condition == Condition.READ
                        || (copy.condition == Condition.PARTLY_READ && accepted.test(copy)))
                .max(PREFERENCE)
                .filter(best -> copies.stream().filter(accepted.negate()).noneMatch(copy -> copy.knewMoreThan(best)));
    }

    public static CopySummary unusable(GroupId group, Position acknowledged) {
        return new CopySummary(
                group, Condition.UNUSABLE, false, false, Position.NONE, acknowledged, 0, 0, 0, Set.of(), null);
    }

    public boolean hasHadLeader() {
        return last.index() > Position.SEED_INDEX;
    }

    /** Tells whether it holds no more than {@code cluster form} writes. */
    public boolean wasNeverUsed() {
        return !hasHadLeader() && changedAtMillis == 0;
    }

    /** A seed is no write: other members have it, or the copy that it was made from. */
    public boolean knewMoreThan(CopySummary other) {
        int order = Long.compare(group.serial(), other.group.serial());
        return acknowledged.index() > Position.SEED_INDEX
                && (order == 0 ? acknowledged.compareTo(other.last) > 0 : order > 0);
    }
}
