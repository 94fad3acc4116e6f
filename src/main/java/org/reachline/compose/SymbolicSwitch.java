package org.reachline.compose;

import java.util.Optional;
import org.reachline.compose.diagram.Relation;
import org.reachline.compose.relation.Carry;

/** A switch of the task, by its index, with the filter for its guard; and its effect unless it leads outside. */
record SymbolicSwitch(int index, int source, int target, Relation guard, Optional<Carry> carry) {}
