package org.reachline.explore.coordinator;

import java.util.List;
import java.util.Optional;
import org.reachline.explore.message.CheckpointId;
import org.reachline.explore.message.KeptShards;
import org.reachline.explore.message.SearchParty;

/** The workers that were called after a fault, and the reports of those that hold tables of earlier attempts. */
record Muster(List<SearchParty> workers, List<KeptShards> reports) {
    Optional<SurvivingOwners> survivors() {
        return SurvivingOwners.among(workers, reports);
    }

    Optional<SurvivingOwners> survivorsAt(CheckpointId checkpoint) {
        return SurvivingOwners.rolledBack(workers, reports, checkpoint);
    }
}
