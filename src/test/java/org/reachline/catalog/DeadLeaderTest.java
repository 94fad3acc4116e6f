package org.reachline.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.catalog.protocol.CatalogRequest;
import org.reachline.catalog.raft.MemberTuning;

class DeadLeaderTest {
    /** On a machine that stands still for a second, Ratis's timeout may come first. */
    private static final int MOST_DEATHS = 4;

    private final List<CatalogRequest.Raft> votes = new CopyOnWriteArrayList<>();

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void oneCandidateSucceedsItInOneRound(int members, @TempDir Path root) throws IOException {
        try (TestGroup group = new TestGroup(root, members, MemberTuning.DEFAULT)) {
            group.stop(group.names);
            for (String name : group.names) {
                startNotingVotes(group, name);
            }
            for (int death = 1; !isSucceededAtOnce(group, "value " + death); death++) {
                assertThat(death).as("deaths that were left to Ratis").isLessThan(MOST_DEATHS);
            }
        }
    }

    private boolean isSucceededAtOnce(TestGroup group, String value) throws IOException {
        group.put("key", value);
        group.awaitAllCaughtUp();
        String dead = group.leader();
        long term = group.awaitRun(dead).term();
        votes.clear();

        group.stop(dead);

        String successor = group.leader();
        assertThat(group.get("key")).isEqualTo(value);
        List<RequestVoteRequestProto> requests = new ArrayList<>();
        for (CatalogRequest.Raft vote : votes) {
            requests.add(RequestVoteRequestProto.parseFrom(vote.message()));
        }
        boolean atOnce = votes.stream().allMatch(vote -> vote.caller().name().equals(successor))
                && requests.stream()
                        .allMatch(request -> !request.getPreVote() && request.getCandidateTerm() == term + 1);
        assertThat(requests).isNotEmpty();
        startNotingVotes(group, dead);
        return atOnce;
    }

    private void startNotingVotes(TestGroup group, String name) throws IOException {
        group.start(
                RepeatedChangeTest.holdingUp(group.network.join(name), call -> {
                    if (call instanceof CatalogRequest.Raft raft && raft.kind() == CatalogRequest.Raft.Kind.VOTE) {
                        votes.add(raft);
                    }
                    return CompletableFuture.completedFuture(null);
                }),
                TestGroup.listing(group.peers()));
    }
}
