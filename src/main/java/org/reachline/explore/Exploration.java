package org.reachline.explore;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.reachline.explore.shard.Sighting;
import org.reachline.model.task.ClaimSharing;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Progress;
import org.reachline.platform.transport.Peer;
import org.reachline.states.markings.MarkingDiagram;
import org.reachline.states.part.GraphManifest;

/** A running attempt. Thread-safe. */
public interface Exploration {
    /**
     * Completes with the answer. Fails with {@link NoVerdictException} if there is none, and with {@link
     * InterruptedAttemptException} if another attempt can carry on.
     */
    CompletableFuture<Outcome> outcome();

    Progress progress();

    /**
     * Reads a clock that runs while the coordinator computes, or a worker is long at one piece of work. It tells whether
     * anything is done while the {@link #progress} stands still.
     */
    default long workClockNanos() {
        return 0;
    }

    /** Returns a reachable marking for each goal that it has met so far. */
    default List<Sighting> sightings() {
        return List.of();
    }

    /** Returns, once the counts and the claims' verdicts are known, the outcome with the paths and time locks so far. */
    default Optional<Outcome> interim() {
        return Optional.empty();
    }

    /**
     * Returns, once the outcome is complete, diagrams that hold every reachable marking. There are none if they would
     * have cost too much, or if the options forbid reuse.
     */
    default List<MarkingDiagram> markings() {
        return List.of();
    }

    /**
     * Returns, once the states are {@link #counted}, the graph that its owners have stored, if they were to keep it and all could.
     */
    default Optional<GraphManifest> keptGraph() {
        return Optional.empty();
    }

    /** Completes when all states are counted, before any claim is judged. It may never complete. */
    default CompletableFuture<?> counted() {
        return outcome();
    }

    /** Asks for the {@link #markings} however long they take to list. It has no effect once the states are being counted. */
    default void wantMarkings() {}

    /**
     * Moves the attempt to another group with the same first member, in place and in the background. The latest call
     * wins.
     */
    void resize(List<Assignment.Member> members);

    /** Says that a node which a {@link #resize} took away is gone. That interrupts the attempt only if it still needs the node. */
    default void lose(Peer leaver) {}

    /** Has it leave to other runs the claims that they have settled. */
    default void shareClaims(ClaimSharing sharing) {}

    /** Says whether the first member has an idle core besides its workers', on which paths may be sought during the search. */
    default void offerSpareCore(boolean offered) {}

    /** Changes the time between checkpoints that its options ask for. */
    default void checkpointEvery(long millis) {}

    /** Says that a fault has ended an earlier attempt, so that this one should save early. */
    default void expectFaults() {}

    /** Commits a checkpoint and then ends the attempt as interrupted, so that another group can take over. */
    void suspend();

    void cancel();
}
