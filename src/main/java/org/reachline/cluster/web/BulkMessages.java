package org.reachline.cluster.web;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.reachline.cluster.protocol.JobSpec;
import org.reachline.cluster.protocol.JobUpdates;
import org.reachline.cluster.protocol.PackedSources;

/** What the command line and a member exchange about many jobs at once, as CBOR. The path holds their version. */
final class BulkMessages {
    static final String TYPE = "application/cbor";
    static final String ROOT = ApiRoutes.ROOT + "/bulk/";
    static final String JOBS = ROOT + "1/jobs";
    static final String UPDATES = ROOT + "1/updates";

    /** With a slash and an id, it names the {@link PackedSources} of a job. */
    static final String SOURCES = ROOT + "1/sources";

    /** The most jobs in one upload. */
    static final int MAX_JOBS = 64;

    private BulkMessages() {}

    /** An upload is an array of these. A job may leave out a part that an earlier one carries. */
    record Job(
            String key,
            String owner,
            String model,
            JobOptions options,
            PackedSources sources,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean query) {
        Job {
            checkArgument(
                    Stream.of(key, owner, model, options, sources).allMatch(Objects::nonNull), "a field is missing");
        }

        static Job of(JobSpec job, PackedSources sources) {
            return new Job(job.key(), job.owner(), job.model(), JobOptions.of(job.options()), sources, job.query());
        }

        JobSpec resolve(Caller caller) {
            return JobSpec.of(key, caller.owner(owner), model, options.resolve(), sources)
                    .asQuery(query);
        }
    }

    /** The reply to an upload has one of these for each job. */
    @JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
    sealed interface Receipt {
        /** The job is durable. */
        @JsonTypeName("Accepted")
        record Accepted(String job) implements Receipt {}

        /** Send the job again with the parts that have these digests. */
        @JsonTypeName("Incomplete")
        record Incomplete(List<String> digests) implements Receipt {}

        @JsonTypeName("Refused")
        record Refused(String error) implements Receipt {}
    }

    /** Asks for {@link JobUpdates}. */
    record Watch(List<String> jobs, long waitMillis, boolean withProgress) {
        Watch {
            jobs = List.copyOf(jobs);
            checkArgument(jobs.size() <= JobUpdates.MAX_JOBS && waitMillis >= 0, "too many jobs, or a negative wait");
        }
    }
}
