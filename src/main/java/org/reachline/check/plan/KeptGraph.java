package org.reachline.check.plan;

import java.util.List;
import org.reachline.model.canonical.CanonicalNumbering;
import org.reachline.model.task.Outcome;
import org.reachline.states.markings.MarkingDiagram;

/**
 * What is kept of a task that either method has finished, in that task's own indexes.
 *
 * @param task its canonical bytes
 * @param numbering how those indexes relate to the task's {@link TaskDynamics}
 * @param cpuMillis the processor time that it took
 * @param diagrams all its markings
 */
record KeptGraph(
        byte[] task,
        CanonicalNumbering numbering,

        Outcome outcome,
        boolean composed,
        long cpuMillis,
        List<MarkingDiagram> diagrams) {}
