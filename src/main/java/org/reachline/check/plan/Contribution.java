package org.reachline.check.plan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.reachline.check.Answer;
import org.reachline.check.TaskRun;
import org.reachline.model.Claim;
import org.reachline.model.canonical.TaskBytes;
import org.reachline.model.canonical.TaskQuestions;
import org.reachline.model.task.Verdict;
import org.reachline.model.task.Witness;

/**
 * A run that gives a task its counts and some of its verdicts. Its own task differs from that one in the claims alone.
 *
 * @param claims for the index of each claim that it judges for the task, how that verdict follows from the run's verdicts
 * @param borrowed whether it was started for another task
 */
record Contribution(TaskRun run, Map<Integer, Function<List<Verdict>, Verdict>> claims, boolean borrowed) {
    private static final String FOREIGN_CLAIM = "another revision's property";

    /** Asks for a run of the claims with these indexes. */
    static Contribution own(
            SplitTask whole, List<Integer> indexes, boolean patient, Function<RunRequest, TaskRun> runs) {
        Map<Integer, Function<List<Verdict>, Verdict>> claims = new HashMap<>();
        for (int index : indexes) {
            int position = claims.size();
            claims.put(index, verdicts -> verdicts.get(position));
        }
        return new Contribution(runs.apply(whole.asking(indexes, patient)), claims, false);
    }

    /** Joins the run of another task. Returns nothing if the two have only hashes in common. */
    static Optional<Contribution> borrowed(SplitTask whole, byte[] task, Function<RunRequest, TaskRun> runs) {
        TaskBytes other = TaskBytes.of(task);
        if (!Arrays.equals(other.plain(), whole.bytes().plain())) {
            return Optional.empty();
        }
        List<Claim> wanted = whole.bytes().decodedClaims();
        List<Claim> offered = other.decodedClaims();
        Map<Claim, Integer> exact = new HashMap<>();
        Map<Claim, Integer> unbounded = new HashMap<>();
        for (int position = 0; position < offered.size(); position++) {
            exact.put(offered.get(position), position);
            unbounded.put(VerdictKey.withoutBounds(offered.get(position)), position);
        }
        List<String> names = new ArrayList<>(Collections.nCopies(offered.size(), FOREIGN_CLAIM));
        Map<Integer, Function<List<Verdict>, Verdict>> claims = new HashMap<>();
        for (int index = 0; index < wanted.size(); index++) {
            Claim claim = wanted.get(index);
            Integer position =
                    exact.containsKey(claim) ? exact.get(claim) : unbounded.get(VerdictKey.withoutBounds(claim));
            if (position != null) {
                claims.put(index, verdicts -> transferred(verdicts.get(position), offered.get(position), claim));
                names.set(
                        position,
                        whole.claimNames().isEmpty()
                                ? "a property"
                                : whole.claimNames().get(index));
            }
        }
        TaskQuestions questions = TaskQuestions.of(other, whole.options());
        TaskRun run = runs.apply(new RunRequest(task, whole.options(), names, questions, false));
        return Optional.of(new Contribution(run, claims, true));
    }

    /** Fills in the undecided ones among the task's verdicts, as far as a complete answer of the run allows. */
    void addVerdicts(Answer answer, List<Verdict> verdicts) {
        claims.forEach((index, verdict) -> {
            if (verdicts.get(index).equals(Verdict.UNDECIDED)) {
                verdicts.set(index, verdict.apply(answer.outcome().verdicts()));
            }
        });
    }

    /** A trace that gave way to those of other claims may fit without them. */
    private static Verdict transferred(Verdict verdict, Claim judged, Claim wanted) {
        Verdict.Trace trace = verdict.trace();
        if (trace != null && trace.path() == Witness.Path.CROWDED_OUT) {
            return Verdict.UNDECIDED;
        }
        return judged instanceof Claim.LeadsTo own && wanted instanceof Claim.LeadsTo other && !own.equals(other)
                ? verdict.underOtherBounds(own.limit(), other).orElse(Verdict.UNDECIDED)
                : verdict;
    }
}
