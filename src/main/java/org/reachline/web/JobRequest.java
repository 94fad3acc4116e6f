package org.reachline.web;

import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.reachline.cluster.Submission;
import org.reachline.language.Sources;

/** A submission as JSON, in which only the sources are required. */
record JobRequest(
        @Nullable String key,
        @Nullable String owner,
        @Nullable String model,
        @Nullable Sources sources,
        @Nullable JobOptions options) {
    /** The most bytes of JSON in one request. */
    static final int LIMIT_BYTES = 24 << 20;

    static final String TOO_LARGE =
            "a submission holds at most " + (LIMIT_BYTES >> 20) + " MiB of JSON; gzip a large PNML file";

    Submission resolve() {
        if (sources == null) {
            throw new IllegalArgumentException("sources are missing");
        }
        return new Submission(
                Objects.requireNonNullElseGet(key, () -> UUID.randomUUID().toString()),
                Objects.requireNonNullElse(owner, "anonymous"),
                Objects.requireNonNullElse(model, sources.main()),
                sources,
                Objects.requireNonNullElse(options, JobOptions.DEFAULT).resolve());
    }
}
