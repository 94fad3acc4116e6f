package org.reachline.cluster.node;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.reachline.cluster.JobQuery;
import org.reachline.cluster.protocol.JobSpec;
import org.reachline.cluster.protocol.Packed;

/** A client's call on its way to the leader. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
sealed interface ClientRequest {
    /** A call of a token's holder. */
    record WithToken(String digest, ClientRequest request) implements ClientRequest {}

    /** A call for whose answer the member has made no room. A large one is held back. */
    record IfSmall(ClientRequest request) implements ClientRequest {
        static final int MOST_BYTES = 128 << 10;
    }

    record Submit(JobSpec job) implements ClientRequest {}

    record GetResult(String job, long waitMillis) implements ClientRequest {
        /** The result may be pending unless {@code ended} is set. */
        record Answer(Packed result, boolean ended) {}
    }

    record GetUpdates(List<String> jobs, long waitMillis, boolean withProgress) implements ClientRequest {}

    record GetOtherResult(String job, int number) implements ClientRequest {}

    record Cancel(String job, @Nullable String holder) implements ClientRequest {}

    record ListJobs(JobQuery query) implements ClientRequest {}

    record GetSpec(String job) implements ClientRequest {}

    record AddToken(String owner, String digest, long lifetimeMillis) implements ClientRequest {}

    record RevokeTokens(String owner, String request) implements ClientRequest {}

    record AdmitToken(String digest) implements ClientRequest {}

    record GetStatus() implements ClientRequest {}

    record GetNodeToDrain(String name) implements ClientRequest {}

    record GetMetrics() implements ClientRequest {}

    /** Any node answers this itself, with whether it is empty. */
    record Drain() implements ClientRequest {}

    /** Any node answers this itself. The caller says whether it must also be a catalog member. */
    record IsReady(boolean asMember) implements ClientRequest {}
}
