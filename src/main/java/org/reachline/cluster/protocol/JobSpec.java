package org.reachline.cluster.protocol;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.util.List;
import java.util.stream.Stream;
import org.reachline.cluster.Submission;
import org.reachline.cluster.TooLargeException;
import org.reachline.model.task.CheckOptions;
import org.reachline.platform.store.Cbor;

/**
 * A submission with its id, and with its files compressed.
 *
 * @param query whether whoever packed the sources says that they hold a query, since the leader does not open them
 */
public record JobSpec(
        String id, String key, String owner, String model, CheckOptions options, PackedSources sources, boolean query) {
    private static final int ID_CHARACTERS = 20;
    private static final int LONGEST_LABEL = 4_096;

    public static JobSpec of(Submission submission) {
        return of(
                        submission.key(),
                        submission.owner(),
                        submission.model(),
                        submission.options(),
                        PackedSources.of(submission.sources()))
                .asQuery(submission.sources().holdQuery());
    }

    /**
     * Derives the id from the whole submission. So an id never names another check, even if its job has expired and the
     * key is used again.
     */
    public static JobSpec of(String key, String owner, String model, CheckOptions options, PackedSources sources) {
        Hasher hasher = Hashing.sha256().newHasher();
        for (String text : List.of(owner, key, model, sources.fingerprint())) {
            SourcePacker.putText(hasher, text);
        }
        String id = hasher.putBytes(Cbor.write(options)).hash().toString().substring(0, ID_CHARACTERS);
        return new JobSpec(id, key, owner, model, options, sources, false);
    }

    public JobSpec asQuery(boolean isQuery) {
        return new JobSpec(id, key, owner, model, options, sources, isQuery);
    }

    /** Throws {@link TooLargeException} or {@link IllegalArgumentException} if no cluster could ever take this job. */
    public void requireValid() {
        sources.requireFits();
        sources.requireWellFormed();
        checkArgument(
                Stream.of(key, owner, model).allMatch(label -> !label.isEmpty() && label.length() <= LONGEST_LABEL),
                "a job's key, owner and model name must each have 1 to %s characters",
                LONGEST_LABEL);
        checkArgument(
                options.spread() >= 0 && options.maxStates() > 0 && options.checkpointMillis() > 0,
                "the state limit and the checkpoint interval must be positive, and the spread not negative");
    }

    public Submission unpack() {
        return new Submission(key, owner, model, sources.unpack(), options);
    }

    public int size() {
        return sources.size();
    }
}
