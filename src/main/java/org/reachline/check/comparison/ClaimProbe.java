package org.reachline.check.comparison;

import org.reachline.model.Claim;
import org.reachline.model.Formula;

/** What an obligation would ask of a configuration in which it does not bind. */
sealed interface ClaimProbe {
    int configuration();

    record OfStates(int configuration, Formula formula) implements ClaimProbe {}

    record OfPaths(int configuration, Claim claim) implements ClaimProbe {}
}
