package org.reachline.cluster.web;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Streams;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.cluster.Submission;
import org.reachline.model.language.Questions;
import org.reachline.model.language.Sources;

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

    Submission resolve(Caller caller) {
        if (sources == null) {
            throw new IllegalArgumentException("sources are missing");
        }
        checkArgument(
                Stream.concat(Stream.of(key, owner, model), texts(sources))
                        .filter(Objects::nonNull)
                        .allMatch(UTF_8.newEncoder()::canEncode),
                "a name has half a surrogate pair, as a name gets that was not read in its own encoding");
        return new Submission(
                Objects.requireNonNullElseGet(key, () -> UUID.randomUUID().toString()),
                caller.owner(owner),
                Objects.requireNonNullElse(model, sources.main()),
                sources,
                Objects.requireNonNullElse(options, JobOptions.DEFAULT).resolve());
    }

    private static Stream<@Nullable String> texts(Sources sources) {
        Questions questions = sources.asked();
        return Streams.concat(
                Stream.of(sources.main()),
                sources.files().keySet().stream(),
                sources.links().keySet().stream(),
                sources.links().values().stream(),
                Stream.of(questions.formulas(), questions.query()),
                questions.ignoreToolData().stream(),
                questions.only().stream(),
                questions.blockOptions().stream(),
                questions.settings().keySet().stream(),
                sources.against() == null ? Stream.empty() : texts(sources.against()));
    }
}
