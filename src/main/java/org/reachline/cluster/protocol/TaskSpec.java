package org.reachline.cluster.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.util.List;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Estimate;
import org.reachline.platform.store.Cbor;

/**
 * A task to be answered.
 *
 * @param run names the work over all its attempts; requests for the same run share one answer
 * @param claimNames what the job that asks calls the task's claims, for its progress
 */
public record TaskSpec(String run, Packed task, CheckOptions options, Estimate estimate, List<String> claimNames) {
    /** Names the run by SHA-256 of all that can change its answer, and of a scope outside which it is not shared. */
    public static TaskSpec of(byte[] task, CheckOptions options, String scope, Estimate estimate) {
        String run = Hashing.sha256()
                .newHasher()
                .putInt(task.length)
                .putBytes(task)
                .putBytes(Cbor.write(options.decisive()))
                .putString(scope, UTF_8)
                .hash()
                .toString();
        return new TaskSpec(run, Packed.of(task), options, estimate, List.of());
    }

    public TaskSpec withClaimNames(List<String> names) {
        return new TaskSpec(run, task, options, estimate, names);
    }
}
