package org.reachline.audit;

import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/** The kinds of harm that the nemesis does. */
enum Fault {
    KILL,
    PAUSE,
    KILL_LEADER,
    PAUSE_LEADER,
    KILL_ALL,
    /** Flips bits in all running nodes' stores and checkpoints. */
    FLIP_STORES,
    /** Flips bits anywhere in a stopped node's folder. */
    FLIP_DISK,
    WIPE_DISK,
    OLD_DISK,
    /** Leaves up only members that missed the last writes, or forgot them with an old disk. */
    STALE_MAJORITY,
    PARTITION,
    PARTITION_LEADER,
    ONE_WAY_PARTITION,
    CUT_LINK,
    FULL_DISK,
    /** Leaves 100 kB free, like the next two. */
    FULL_LEADER_DISK,
    FULL_MEMBER_DISKS,
    FULL_FOLLOWER_AND_NEW_LEADER,
    /** Sets a clock off by 2 hours, 31 days or 10 years, one way and then the other. */
    WRONG_CLOCK,
    WRONG_LEADER_CLOCK,
    /** Kills all nodes, and starts the workers 10 s after the members. */
    LATE_WORKERS,
    KILL_IN_RESIZE,
    /** Lets a node run for 20 ms in every 100. */
    SLOW,
    /** Lets a node run for 0.1 s in every 2. */
    STUTTER,
    /** Has a node hand its work over and exit, while the next faults hit. */
    TERM,
    TERM_LEADER,
    /** Sends TERM to the node that has last begun a composition, once the long one has a count that is worth saving. */
    TERM_COMPOSER,
    /** Kills all nodes, which also lose what their machines had in memory. */
    POWER_CUT,
    /** Drains a node. If the command says that it can be stopped, its machine is given away. */
    DRAIN,
    /** Kills a member for so long that a worker must take its place. It returns with an empty disk. */
    LOSE_MEMBER;

    /** Returns the faults that can be done on these machines. */
    static List<Fault> possibleOn(Machines machines) throws IOException, InterruptedException {
        boolean clocks = Clock.canBeSet();
        return Stream.of(values())
                .filter(fault -> machines instanceof Machines.Isolated || !fault.needsRoot())
                .filter(fault -> clocks || !fault.setsClock())
                .toList();
    }

    private boolean needsRoot() {
        return switch (this) {
            case STALE_MAJORITY, PARTITION, PARTITION_LEADER, ONE_WAY_PARTITION, CUT_LINK, POWER_CUT -> true;
            default -> fillsDisk();
        };
    }

    boolean setsClock() {
        return this == WRONG_CLOCK || this == WRONG_LEADER_CLOCK;
    }

    boolean fillsDisk() {
        return switch (this) {
            case FULL_DISK, FULL_LEADER_DISK, FULL_MEMBER_DISKS, FULL_FOLLOWER_AND_NEW_LEADER -> true;
            default -> false;
        };
    }

    /** Whether a member may lose writes that it has acknowledged. The catalog survives that on a minority. */
    boolean losesWrites() {
        return this == FLIP_DISK
                || this == WIPE_DISK
                || this == OLD_DISK
                || this == STALE_MAJORITY
                || this == LOSE_MEMBER;
    }

    /** Whether the cluster must answer it in a given time, which other faults could rightly keep it from. Later ones may overlap. */
    boolean opensRound() {
        return this == DRAIN || this == LOSE_MEMBER;
    }

    boolean aimsAtLeader() {
        return switch (this) {
            case KILL_LEADER, PAUSE_LEADER, TERM_LEADER, PARTITION_LEADER, STALE_MAJORITY -> true;
            case FULL_LEADER_DISK, FULL_FOLLOWER_AND_NEW_LEADER, WRONG_LEADER_CLOCK -> true;
            default -> false;
        };
    }

    boolean hasOneVictim() {
        return switch (this) {
            case KILL_ALL, FLIP_STORES, FULL_MEMBER_DISKS, LATE_WORKERS, POWER_CUT, LOSE_MEMBER, TERM_COMPOSER -> false;
            default -> true;
        };
    }
}
