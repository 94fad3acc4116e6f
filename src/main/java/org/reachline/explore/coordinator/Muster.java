package org.reachline.explore.coordinator;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.message.CheckpointId;
import org.reachline.explore.message.KeptShards;
import org.reachline.explore.message.SearchParty;

/** The workers that were called after a fault, and the reports of those that hold tables of earlier attempts. */
record Muster(List<SearchParty> workers, List<KeptShards> reports) {
    /** Returns those that could take part in a repair from a checkpoint, or from nothing. */
    Optional<SurvivingOwners> survivorsFor(@Nullable CheckpointId checkpoint) {
        return SurvivingOwners.among(
                workers,
                reports.stream().map(one -> one.repairedFrom(checkpoint)).toList());
    }

    Optional<SurvivingOwners> survivorsAt(CheckpointId checkpoint) {
        return SurvivingOwners.rolledBack(workers, reports, checkpoint);
    }
}
