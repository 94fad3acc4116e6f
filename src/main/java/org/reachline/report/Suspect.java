package org.reachline.report;

import java.util.List;

/**
 * A module to look at first in a counterexample.
 *
 * @param reasons what it waits for at a deadlock; empty for other findings
 */
public record Suspect(String module, List<String> reasons) {}
