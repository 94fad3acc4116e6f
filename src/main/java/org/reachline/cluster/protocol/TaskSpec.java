package org.reachline.cluster.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.reachline.check.RunRole;
import org.reachline.check.plan.RaceTerms;
import org.reachline.model.canonical.TaskQuestions;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Estimate;

/**
 * A task to be answered.
 *
 * @param run names the work over all its attempts; requests for the same run share one answer
 * @param race null unless the scheduler chooses the method. Its forecast then takes the place of the estimate.
 * @param subject what the job that asks calls the task, such as "configuration Auto"
 * @param claimNames what the job that asks calls the task's claims, for its progress
 * @param patient whether the job would rather hear of a run that answers some of its questions than have a new one made
 * @param decides whether the task is a whole model for the deciders. Like a composition it has no checkpoint, and it uses the cores of one node.
 */
public record TaskSpec(
        String run,
        Packed task,
        CheckOptions options,
        Estimate estimate,
        @Nullable RaceTerms race,
        String subject,
        List<String> claimNames,
        TaskQuestions questions,
        boolean patient,
        boolean decides) {
    /** Names the run by SHA-256 of all that can change its answer, and of a scope outside which it is not shared. */
    public static TaskSpec of(byte[] task, CheckOptions options, String scope, Estimate estimate) {
        return of(task, options, scope, estimate, false);
    }

    /** Does the same, and leaves the task of a local check unpacked. */
    public static TaskSpec of(byte[] task, CheckOptions options, String scope, Estimate estimate, boolean local) {
        String run = Hashing.sha256()
                .newHasher()
                .putInt(task.length)
                .putBytes(task)
                .putString(options.decisive(), UTF_8)
                .putString(scope, UTF_8)
                .hash()
                .toString();
        return new TaskSpec(
                run,
                local ? Packed.holding(task) : Packed.of(task),
                options,
                estimate,
                null,
                "a task",
                List.of(),
                TaskQuestions.NONE,
                false,
                false);
    }

    /** Returns the task of the deciders. No limit on a count bears on it. */
    public static TaskSpec deciding(byte[] model, boolean reuse, String scope, Estimate estimate, boolean local) {
        return ofDeciders(of(model, optionsOfDeciders(reuse, false), scope, estimate, local), "the proofs");
    }

    /** Returns a task in which the deciders work only while they find verdicts. Its {@link CheckOptions#verdictsOnly} tells them so. */
    public static TaskSpec tryingToDecide(byte[] model, boolean reuse, String scope, boolean local) {
        CheckOptions options = optionsOfDeciders(reuse, false).withVerdictsOnly(true);
        return ofDeciders(of(model, options, "trial " + scope, Estimate.UNKNOWN, local), "the proofs");
    }

    /** Returns a task in which the deciders only walk. Its {@link CheckOptions#failFast} tells them so. */
    public static TaskSpec walking(byte[] model, String scope, Estimate estimate, boolean local) {
        return ofDeciders(of(model, optionsOfDeciders(false, true), "walks " + scope, estimate, local), "the walks");
    }

    private static CheckOptions optionsOfDeciders(boolean reuse, boolean failFast) {
        CheckOptions usual = CheckOptions.DEFAULT;
        return new CheckOptions(reuse, usual.method(), 0, usual.maxStates(), failFast, usual.checkpointMillis());
    }

    private static TaskSpec ofDeciders(TaskSpec plain, String subject) {
        return new TaskSpec(
                plain.run,
                plain.task,
                plain.options,
                plain.estimate,
                null,
                subject,
                List.of(),
                TaskQuestions.NONE,
                false,
                true);
    }

    /** Whether it is a task of {@link #walking}. */
    public boolean onlyWalks() {
        return decides && options.failFast();
    }

    /** Returns that of the task's first run. */
    public RunRole firstRole() {
        return decides ? RunRole.COMPOSITION : RunRole.forcedBy(options);
    }

    /** Returns what to expect of a composition, or else of a search. */
    public Estimate estimate(boolean composed) {
        return race == null ? estimate : race.estimate(composed);
    }

    /** Leaves the choice of method to the scheduler. */
    public TaskSpec raced(RaceTerms terms) {
        return new TaskSpec(run, task, options, estimate, terms, subject, claimNames, questions, patient, decides);
    }

    /** Adds what a job says about its request. */
    public TaskSpec asked(String called, List<String> names, TaskQuestions asked, boolean patiently) {
        return new TaskSpec(run, task, options, estimate, race, called, names, asked, patiently, decides);
    }
}
