package org.reachline.cluster.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.cluster.EndedTokenException;
import org.reachline.cluster.UnavailableException;
import org.reachline.cluster.leader.MemberClocks;
import org.reachline.cluster.leader.TokenRequestHandler;
import org.reachline.testing.MemoryNetwork;

/** The leader of three members, whose clocks differ. */
@Timeout(120)
class TokenClocksTest {
    private static final Duration DAY = Duration.ofDays(1);

    private TestLedger leader;
    private MemberClocks clocks;
    private TokenRequestHandler tokens;
    private long rightMillis;

    @BeforeEach
    void lead(@TempDir Path root) throws IOException {
        leader = TestLedger.form(root.resolve("a"), LedgerLimits.DEFAULT);
        clocks = new MemberClocks(
                leader.self, () -> List.of(leader.self, MemoryNetwork.peer("b"), MemoryNetwork.peer("c")), leader);
        tokens = new TokenRequestHandler(leader.tokens, leader.lead, clocks, Runnable::run);
        rightMillis = leader.wallMillis;
    }

    @AfterEach
    void close() throws IOException {
        leader.close();
    }

    @ParameterizedTest
    @ValueSource(longs = {-400, 400})
    void aLeadersWrongClockNeitherDatesNorEndsNorKeepsAToken(long skewDays) {
        leader.wallMillis += DAY.multipliedBy(skewDays).toMillis();
        clocks.hear("b", rightMillis);
        clocks.hear("c", rightMillis);
        clocks.hear("a worker", leader.wallMillis);

        assertThat(tokens.addToken("ada", "token", DAY).join())
                .isEqualTo(Instant.ofEpochMilli(rightMillis).plus(DAY));
        leader.monotonicMillis += DAY.toMillis() - 1;
        assertThat(tokens.admitsToken("token").join()).isTrue();

        leader.monotonicMillis++;
        assertThat(tokens.admitsToken("token").join()).isFalse();
        assertThatThrownBy(tokens.ifAdmitted("token", () -> CompletableFuture.completedFuture(1))::join)
                .hasCauseInstanceOf(EndedTokenException.class);
    }

    @Test
    void whileTheAnswerDependsOnAnUnheardClockThereIsNone() {
        leader.grant("ada", "token");
        assertThatThrownBy(tokens.admitsToken("token")::join).hasCauseInstanceOf(UnavailableException.class);

        clocks.hear("b", rightMillis + DAY.multipliedBy(400).toMillis());
        assertThatThrownBy(tokens.admitsToken("token")::join).hasCauseInstanceOf(UnavailableException.class);
        assertThatThrownBy(tokens.addToken("bob", "new", DAY)::join).hasCauseInstanceOf(UnavailableException.class);
        assertThat(tokens.admitsToken("unknown").join()).isFalse();

        clocks.hear("c", rightMillis);
        assertThat(tokens.admitsToken("token").join()).isTrue();
    }
}
