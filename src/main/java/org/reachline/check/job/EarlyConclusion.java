package org.reachline.check.job;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.reachline.check.Result;
import org.reachline.model.task.Witness;
import org.reachline.model.task.Work;

/**
 * A second conclusion of a job with a time limit, which waits for no trace. It begins from the answers so far of tasks that still
 * seek theirs, and ends each further task at its verdicts. It counts only if the job gives up. Only the job's steps use it.
 */
record EarlyConclusion(Conclusion conclusion, FollowUps followUps) {
    /**
     * Returns its own result if that has all the verdicts of the job's, and more.
     *
     * @param paths those that the job has found by now
     */
    Result.Complete improve(Result.Complete late, String cause, List<Witness> paths, JobLabel label, Work work) {
        if (late.undecided().isEmpty()) {
            return late;
        }
        followUps.takeInterims(cause);
        followUps.abandon(cause);
        conclusion.addPaths(paths);
        Result.Complete own = conclusion.result(label, work.plus(followUps.work()));
        boolean agrees = own.states().equals(late.states()) && verdictsOf(own).containsAll(verdictsOf(late));
        return agrees && own.undecided().size() < late.undecided().size() ? own : late;
    }

    private static Set<Map.Entry<String, Boolean>> verdictsOf(Result.Complete result) {
        return result.properties().stream()
                .map(property -> Map.entry(property.title(), property.holds()))
                .collect(Collectors.toSet());
    }
}
