package org.reachline.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.reachline.platform.transport.Peer;
import org.reachline.testing.MemoryNetwork;

class ElectionPauseTest {
    private static final Optional<Peer> NOBODY = Optional.empty();
    private static final Optional<Peer> OLD = Optional.of(MemoryNetwork.peer("old"));
    private static final Optional<Peer> NEW = Optional.of(MemoryNetwork.peer("new"));

    private final List<CompletableFuture<Void>> pauses = new ArrayList<>();
    private final ElectionPause pause = new ElectionPause(_ -> {
        pauses.add(new CompletableFuture<>());
        return pauses.getLast();
    });

    @Test
    void eachChangeOfLeaderHasOnePauseThatEndsWhenTheNodesAreBack() {
        pause.review(OLD, OLD, true);
        pause.review(NOBODY, OLD, true);
        pause.review(NEW, OLD, true);
        pause.review(NOBODY, NOBODY, true);
        pause.review(NEW, NEW, false);
        assertThat(pauses).map(CompletableFuture::isDone).containsExactly(false);

        pause.review(NEW, NEW, true);
        pause.review(OLD, NEW, true);
        assertThat(pauses).map(CompletableFuture::isDone).containsExactly(true, false);
    }

    @Test
    void neitherAWorkerNorAMemberWhoseLeaderIsOnlyQuietPauses() {
        pause.review(NOBODY, OLD, true);
        pause.review(NOBODY, NEW, true);

        pause.review(NEW, NEW, true);
        pause.review(NEW, NOBODY, true);
        pause.review(NEW, NEW, false);

        assertThat(pauses).isEmpty();
    }
}
