package org.reachline.check.plan;

import java.util.function.Consumer;

/**
 * A task that either method may answer, as its driver sees it.
 *
 * @param history keeps what the task took, for the forecasts of similar ones
 */
public record PlannedRace(RaceTerms terms, Consumer<Forecast> history) {}
