package org.reachline.cluster.protocol;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.util.List;
import org.reachline.cluster.Submission;
import org.reachline.store.Cbor;
import org.reachline.task.CheckOptions;

/** A submission with its id, and with its files compressed. */
public record JobSpec(String id, String key, String owner, String model, CheckOptions options, PackedSources sources) {
    private static final int ID_CHARACTERS = 20;

    /**
     * Derives the id from the whole submission. So an id never names another check, even if its job has expired and the
     * key is used again.
     */
    public static JobSpec of(Submission submission) {
        PackedSources sources = PackedSources.of(submission.sources());
        Hasher hasher = Hashing.sha256().newHasher();
        for (String text : List.of(submission.owner(), submission.key(), submission.model(), sources.fingerprint())) {
            PackedSources.putText(hasher, text);
        }
        String id = hasher.putBytes(Cbor.write(submission.options()))
                .hash()
                .toString()
                .substring(0, ID_CHARACTERS);
        return new JobSpec(id, submission.key(), submission.owner(), submission.model(), submission.options(), sources);
    }

    public Submission unpack() {
        return new Submission(key, owner, model, sources.unpack(), options);
    }

    public int size() {
        return sources.size();
    }
}
