package org.reachline.check.report;

import java.util.List;

/**
 * A module to look at first in a counterexample.
 *
 * @param reasons what it waits for at a deadlock; empty for other findings
 * @param cause whether the other modules' waits lead to its own
 */
public record Suspect(String module, List<String> reasons, boolean cause) {}
