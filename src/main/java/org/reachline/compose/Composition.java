package org.reachline.compose;

import java.util.List;
import java.util.function.Supplier;
import org.reachline.markings.MarkingDiagram;
import org.reachline.task.Outcome;

/** The answer to a task, with the component spaces that it came from, and its markings unless they were too many. */
public record Composition(Outcome outcome, List<ComponentUse> components, Supplier<List<MarkingDiagram>> markings) {}
