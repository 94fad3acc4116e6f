package org.reachline.check;

import java.util.List;
import org.reachline.decide.Decisions;
import org.reachline.model.task.VerdictsSoFar;

/** Where a job shows its verdicts before it has a result, and finds those that its earlier drivers have shown. */
public interface VerdictLog {
    VerdictLog NONE = (_, _) -> {};

    /**
     * Has the job's progress show these verdicts.
     *
     * @param news the rulings that it has not been given before, which a later driver needs to keep them
     */
    void show(VerdictsSoFar known, Decisions news);

    /** Returns the news of the job's earlier drivers, in any order. Each may be unpacked only when it is read. */
    default List<Decisions> shownEarlier() {
        return List.of();
    }
}
