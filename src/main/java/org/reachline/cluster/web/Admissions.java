package org.reachline.cluster.web;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.reachline.cluster.EndedTokenException;
import org.reachline.cluster.protocol.TokenService;

/**
 * Tells one member which tokens count. The leader's yes holds for a {@link #LEASE} from the moment at which it was asked for,
 * and a revocation is acknowledged only after that long. So a token is cheap to check at each step of a request. Thread-safe.
 */
final class Admissions {
    private static final Duration LEASE = Duration.ofSeconds(1);

    /** Allows for members whose clocks run at different rates. */
    private static final Duration MARGIN = Duration.ofMillis(100);

    private static final Duration GLANCE = Duration.ofMillis(500);

    private record Answer(long askedNanos, CompletableFuture<Boolean> admitted) {
        boolean servesAt(long nanos) {
            return nanos - askedNanos < LEASE.toNanos()
                    && admitted.exceptionally(_ -> false).getNow(true);
        }
    }

    private final TokenService tokens;
    private final Cache<String, Answer> answers =
            CacheBuilder.newBuilder().expireAfterWrite(LEASE).build();
    /** The leader's last word on each token. */
    private final Cache<String, Boolean> lastAnswers =
            CacheBuilder.newBuilder().maximumSize(10_000).build();

    Admissions(TokenService tokens) {
        this.tokens = tokens;
    }

    /** Returns when no member can rely any more on what the leader has said so far. */
    static void outwaitLeases() {
        Uninterruptibles.sleepUninterruptibly(LEASE.plus(MARGIN));
    }

    /** Throws {@link EndedTokenException} if a revocation of the token was acknowledged before this call. */
    void require(String digest) {
        require(ask(digest));
    }

    /** For requests that show nothing of the cluster, and must not need a leader. If none answers, its last word counts, or else the token's seal. */
    void requireAsFarAsKnown(String digest, boolean sealed) {
        CompletableFuture<Boolean> answer = ask(digest);
        require(
                Objects.requireNonNullElse(lastAnswers.getIfPresent(digest), sealed)
                        ? answer.exceptionally(_ -> true)
                                .completeOnTimeout(true, GLANCE.toMillis(), TimeUnit.MILLISECONDS)
                        : answer);
    }

    private static void require(CompletableFuture<Boolean> admitted) {
        if (!admitted.join()) {
            throw new EndedTokenException();
        }
    }

    private CompletableFuture<Boolean> ask(String digest) {
        long nowNanos = System.nanoTime();
        Answer last = answers.getIfPresent(digest);
        if (last != null && last.servesAt(nowNanos)) {
            return last.admitted();
        }
        CompletableFuture<Boolean> answer = tokens.admitsToken(digest).thenApply(admitted -> {
            lastAnswers.put(digest, admitted);
            return admitted;
        });
        answers.put(digest, new Answer(nowNanos, answer));
        return answer;
    }
}
