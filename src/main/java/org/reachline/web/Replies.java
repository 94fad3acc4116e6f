package org.reachline.web;

import java.net.http.HttpResponse;
import java.util.List;
import java.util.Objects;
import org.reachline.cluster.JobSummary;
import org.reachline.report.Json;

/** The small JSON objects that the API answers with. */
final class Replies {
    private Replies() {}

    record Accepted(String job) {}

    record Jobs(List<JobSummary> jobs) {}

    record Problem(String error) {
        /** Returns the cause that a failed request was given. A proxy or another server may not have sent one. */
        static String in(HttpResponse<byte[]> response) {
            String status = "HTTP status " + response.statusCode();
            try {
                return Objects.requireNonNullElse(
                        Json.read(response.body(), Problem.class).error(), status);
            } catch (IllegalArgumentException _) {
                return status;
            }
        }
    }
}
