package org.reachline.explore.coordinator;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.reachline.model.task.WaitingClaims;
import org.reachline.platform.failure.NoVerdictException;

/** Finds more memory or disk for a search whose worker has met a limit, or else lets it do without a claim. Used by the coordinator's thread. */
final class RoomRemedies {
    private final SearchController.Parts parts;
    private final SpillPolicy spill;
    private final Scouting scouting;
    private final SearchStarts starts;
    private final boolean lastTry;
    private @Nullable NoVerdictException lackOfClaim;

    /** Only a {@code lastTry} gives up its newest checkpoint, since a later attempt might resume that with more room. */
    RoomRemedies(SearchController.Parts parts, Scouting scouting, SearchStarts starts, boolean lastTry) {
        this.lastTry = lastTry;
        this.parts = parts;
        this.scouting = scouting;
        this.starts = starts;
        spill = parts.spill();
    }

    /** Returns why a claim was passed over, if one was. The attempt fails with it once the others are judged. */
    Optional<NoVerdictException> lackOfClaim() {
        return Optional.ofNullable(lackOfClaim);
    }

    /** A worker has met a limit. Returns whether the search should go back to its checkpoint. Workers delete their states on disk as they leave. */
    boolean goesOnAfter(NoVerdictException limit, @Nullable AfterCount afterCount) {
        return switch (limit.reason()) {
            case OUT_OF_MEMORY ->
                findsMoreMemory(afterCount != null) || (spill.isExhausted() && passesOverClaim(limit, afterCount));
            case DISK_FULL -> {
                boolean roomier = spill.spilling() && parts.checkpoints().makeRoom();
                if (lastTry
                        && spill.spilling()
                        && (roomier || parts.checkpoints().forgo())) {
                    yield true;
                }
                yield passesOverClaim(limit, afterCount) || roomier;
            }
            case OVER_BUDGET -> passesOverClaim(limit, afterCount);
            default -> false;
        };
    }

    /** A worker has run out of memory. Returns whether the search should go back to its checkpoint, with more room. */
    private boolean findsMoreMemory(boolean counted) {
        if (scouting.yieldMemory()
                || (spill.spilling() && !counted && parts.kept().giveUp())) {
            return true;
        }
        Optional<Crowding> roomier = roomOnOtherNodes();
        if (roomier.isPresent()) {
            starts.crowding = roomier.orElseThrow();
            return true;
        }
        return (!counted && parts.kept().graph().isEmpty()) ? spill.ranOutOfMemory() : spill.ranOutOfMemoryAfterCount();
    }

    /** No more room can be had for the claim at hand. Returns whether others wait, for which the states should be counted again. */
    private boolean passesOverClaim(NoVerdictException lack, @Nullable AfterCount afterCount) {
        Optional<WaitingClaims> waiting = afterCount == null ? Optional.empty() : afterCount.waitingClaims();
        waiting.ifPresent(claims -> {
            parts.handle().shareClaims(claims);
            lackOfClaim = lack;
        });
        return waiting.isPresent();
    }

    Optional<Crowding> roomOnOtherNodes() {
        return spill.spilling()
                ? Optional.empty()
                : starts.controller()
                        .flatMap(SearchController::roomOnOtherNodes)
                        .filter(next -> next.compareTo(starts.crowding) > 0);
    }
}
