package org.reachline.explore.coordinator;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.Assignment;
import org.reachline.explore.CheckpointLog;
import org.reachline.explore.Exploration;
import org.reachline.explore.InterruptedAttemptException;
import org.reachline.explore.group.Actor;
import org.reachline.explore.group.SearchSession;
import org.reachline.explore.message.CheckpointId;
import org.reachline.explore.message.Note;
import org.reachline.explore.message.SearchMessage;
import org.reachline.explore.message.SearchParty;
import org.reachline.explore.message.WaveReport;
import org.reachline.explore.shard.Sighting;
import org.reachline.model.State;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.FailureWithWitnesses;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Progress;
import org.reachline.model.task.Share;
import org.reachline.model.task.TraceAllowance;
import org.reachline.model.task.Verdict;
import org.reachline.model.task.WaitingClaims;
import org.reachline.model.task.Witness;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.transport.Peer;
import org.slf4j.LoggerFactory;

/** Finds more memory or disk for a search whose worker has met a limit, or else lets it do without a claim. Used by the coordinator's thread. */
final class RoomRemedies {
private final SearchController.Parts parts;
private final SpillPolicy spill;
private final Scouting scouting;
private final SearchStarts starts;
private @Nullable NoVerdictException lackOfClaim;

RoomRemedies(SearchController.Parts parts, Scouting scouting, SearchStarts starts) {
this.parts = parts; this.scouting = scouting; this.starts = starts; spill = parts.spill();
}

/** Returns why a claim was passed over, if one was. The attempt fails with it once the others are judged. */
Optional<NoVerdictException> lackOfClaim() { return Optional.ofNullable(lackOfClaim); }

    /** A worker has met a limit. Returns whether the search should go back to its checkpoint. Workers delete their states on disk as they leave. */
    boolean goesOnAfter(NoVerdictException limit, @Nullable AfterCount afterCount) {
        return switch (limit.reason()) {
            case OUT_OF_MEMORY -> findsMoreMemory(afterCount != null) || (spill.isExhausted() && passesOverClaim(limit, afterCount));
            case DISK_FULL -> {
                boolean roomier = spill.spilling() && parts.checkpoints().makeRoom();
                yield passesOverClaim(limit, afterCount) || roomier;
            }
            case OVER_BUDGET -> passesOverClaim(limit, afterCount);
            default -> false;
        };
    }

    /** A worker has run out of memory. Returns whether the search should go back to its checkpoint, with more room. */
    private boolean findsMoreMemory(boolean counted) {
        if (scouting.yieldMemory() || (spill.spilling() && !counted && parts.kept().giveUp())) {
            return true;
        }
        Optional<Crowding> roomier = roomOnOtherNodes();
        if (roomier.isPresent()) {
            starts.crowding = roomier.orElseThrow();
            return true;
        }
        return (!counted && parts.kept().graph().isEmpty())
                ? spill.ranOutOfMemory()
                : spill.ranOutOfMemoryAfterCount();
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
