package org.reachline.compose;

import java.util.List;
import org.reachline.model.task.Outcome;

/** The answer to a task, with the component spaces that it came from, and what may be kept of it. */
public record Composition(Outcome outcome, List<ComponentUse> components, ComposedGraph graph) {}
