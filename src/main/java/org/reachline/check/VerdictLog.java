package org.reachline.check;

import java.util.List;
import org.reachline.decide.Decisions;
import org.reachline.model.task.VerdictsSoFar;

/** Where a job shows its verdicts before it has a result, and finds those that its earlier drivers have shown. */
public interface VerdictLog {
    VerdictLog NONE = (_, _) -> {};

    /**
     * What a log has not been given before.
     *
     * @param rulings a later driver needs them to keep the verdicts
     * @param found the counterexamples among them, for a job that ends without a driver
     */
    record News(Decisions rulings, List<Counterexample> found) {}

    /** Has the job's progress show these verdicts. */
    void show(VerdictsSoFar known, News news);

    /** Returns the rulings of the job's earlier drivers, in any order. Each may be unpacked only when it is read. */
    default List<Decisions> shownEarlier() {
        return List.of();
    }
}
