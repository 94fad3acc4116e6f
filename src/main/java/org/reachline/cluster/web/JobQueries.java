package org.reachline.cluster.web;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import java.net.URLEncoder;
import java.time.Instant;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Status;
import org.reachline.cluster.JobQuery;

/** A {@link JobQuery} as the parameters of an address. */
final class JobQueries {
    static final List<String> PARAMETERS =
            List.of("owner", "status", "since", "until", "after", "limit", "job", "owner_contains", "model_contains");

    private static final int DEFAULT_JOBS = 500;
    private static final int MOST_JOBS = 5_000;

    private JobQueries() {}

    static JobQuery read(QueryParameters parameters) {
        return new JobQuery(
                parameters.text("owner").orElse(null),
                parameters.text("status").stream()
                        .flatMap(Splitter.on(',')::splitToStream)
                        .map(JobQueries::status)
                        .collect(Collectors.toSet()),
                parameters.time("since").orElse(null),
                parameters.time("until").orElse(null),
                parameters.number("after").orElse(null),
                parameters.number("limit", DEFAULT_JOBS, MOST_JOBS),
                new JobQuery.Search(
                        parameters.text("job").orElse(null),
                        parameters.text("owner_contains").orElse(null),
                        parameters.text("model_contains").orElse(null)));
    }

    static String write(JobQuery query) {
        StringJoiner parameters = new StringJoiner("&").add("limit=" + query.limit());
        addText(parameters, "owner", query.owner());
        addText(parameters, "job", query.search().job());
        addText(parameters, "owner_contains", query.search().owner());
        addText(parameters, "model_contains", query.search().model());
        if (!query.statuses().isEmpty()) {
            parameters.add("status=" + words(query.statuses().stream(), ","));
        }
        if (query.sinceMillis() != null) {
            parameters.add("since=" + Instant.ofEpochMilli(query.sinceMillis()));
        }
        if (query.untilMillis() != null) {
            parameters.add("until=" + Instant.ofEpochMilli(query.untilMillis()));
        }
        if (query.after() != null) {
            parameters.add("after=" + query.after());
        }
        return parameters.toString();
    }

    private static void addText(StringJoiner parameters, String name, @Nullable String text) {
        if (text != null) {
            parameters.add(name + "=" + URLEncoder.encode(text, UTF_8));
        }
    }

    private static Status status(String word) {
        return Stream.of(Status.values())
                .filter(status -> status.word().equals(word))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(
                        "unknown status " + word + "; the statuses are " + words(Stream.of(Status.values()), ", ")));
    }

    private static String words(Stream<Status> statuses, String separator) {
        return statuses.map(Status::word).collect(Collectors.joining(separator));
    }
}
