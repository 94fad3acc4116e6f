package org.reachline.check.plan;

import java.util.List;
import org.reachline.model.canonical.TaskQuestions;
import org.reachline.model.task.CheckOptions;

/**
 * A request for a task's run, which all who ask for the same task share.
 *
 * @param claimNames what the job calls the task's claims, or nothing
 * @param patient whether a new run is refused with {@link Overlap} while another answers some of its questions
 */
public record RunRequest(
        byte[] task, CheckOptions options, List<String> claimNames, TaskQuestions questions, boolean patient) {

    /** Returns a request whose run serves identical tasks alone. */
    public static RunRequest exactly(byte[] task, CheckOptions options, List<String> claimNames) {
        return new RunRequest(task, options, claimNames, TaskQuestions.NONE, false);
    }

    /** Ends a patient request, and names a task under way that answers some of its questions. */
    public static final class Overlap extends RuntimeException {
        private final byte[] task;

        public Overlap(byte[] task) {
            super(null, null, false, false);
            this.task = task;
        }

        byte[] task() {
            return task;
        }
    }
}
