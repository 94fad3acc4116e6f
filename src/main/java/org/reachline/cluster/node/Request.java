package org.reachline.cluster.node;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import org.reachline.cluster.JobQuery;
import org.reachline.cluster.protocol.JobSpec;
import org.reachline.cluster.protocol.Packed;

/** A client's call on its way to the leader. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
sealed interface Request {
    record Submit(JobSpec job) implements Request {}

    record GetResult(String job, long waitMillis) implements Request {
        /** The result may be pending unless {@code ended} is set. */
        record Answer(Packed result, boolean ended) {}
    }

    record GetUpdates(List<String> jobs, long waitMillis, boolean withProgress) implements Request {}

    record Cancel(String job) implements Request {}

    record ListJobs(JobQuery query) implements Request {}

    record GetSpec(String job) implements Request {}

    record GetStatus() implements Request {}

    record GetMetrics() implements Request {}

    /** The one request that any node answers itself. The caller says whether it must also be a catalog member. */
    record IsReady(boolean asMember) implements Request {}
}
