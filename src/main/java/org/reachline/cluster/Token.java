package org.reachline.cluster;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.io.BaseEncoding;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.reachline.platform.transport.Credentials;

/**
 * What admits one engineer's requests, in place of the cluster's secret. Its text holds the owner's name, so that a
 * command knows as whom it submits. The cluster goes only by what it has stored under the token's digest.
 */
public record Token(String owner, String text) {
    /** Bounds for how long an old disk can bring a revoked token back, unless the operator gives another lifetime. */
    public static final Duration DEFAULT_LIFETIME = Duration.ofDays(90);

    private static final Duration LONGEST_LIFETIME = Duration.ofDays(3_650);
    private static final Pattern FORM = Pattern.compile("token\\.([\\w-]++)\\.\\p{XDigit}{64}");
    private static final int RANDOM_BYTES = 20;
    private static final int SEAL_DIGITS = 24;
    private static final int LONGEST_NAME = 200;

    public static Token generate(String spelling, Credentials cluster) {
        requireName(spelling);
        String owner = OwnerNames.composed(spelling);
        byte[] random = new byte[RANDOM_BYTES];
        new SecureRandom().nextBytes(random);
        String name = BaseEncoding.base64Url().omitPadding().encode(owner.getBytes(UTF_8));
        return new Token(owner, sealed("token." + name + "." + HexFormat.of().formatHex(random), cluster));
    }

    /** Tells without the catalog whether a cluster has made this token, though not whether it counts. Those of 0.5.0 have no seal. */
    public boolean hasSealOf(Credentials cluster) {
        String expected = sealed(text.substring(0, text.length() - SEAL_DIGITS), cluster);
        return MessageDigest.isEqual(expected.getBytes(UTF_8), text.getBytes(UTF_8));
    }

    private static String sealed(String start, Credentials cluster) {
        byte[] key = (cluster.secret() + cluster.privateKey()).getBytes(UTF_8);
        return start
                + Hashing.hmacSha256(key).hashString(start, UTF_8).toString().substring(0, SEAL_DIGITS);
    }

    /** Returns nothing for a text that is not shaped like a token. */
    public static Optional<Token> parse(String text) {
        Matcher form = FORM.matcher(text);
        return form.matches() && BaseEncoding.base64Url().canDecode(form.group(1))
                ? Optional.of(new Token(new String(BaseEncoding.base64Url().decode(form.group(1)), UTF_8), text))
                : Optional.empty();
    }

    public static void requireLifetime(Duration lifetime) {
        checkArgument(
                lifetime.toSeconds() >= 1 && lifetime.compareTo(LONGEST_LIFETIME) <= 0,
                "a token lasts from 1 second to %s days",
                LONGEST_LIFETIME.toDays());
    }

    public static boolean occursIn(String text) {
        return text.contains("token.") && FORM.matcher(text).find();
    }

    public static void requireName(String owner) {
        checkArgument(
                !owner.isBlank()
                        && owner.length() <= LONGEST_NAME
                        && owner.chars().noneMatch(Character::isISOControl)
                        && UTF_8.newEncoder().canEncode(owner),
                "a token's name has 1 to %s characters, and no line break or other control character",
                LONGEST_NAME);
    }

    /** Returns all that a cluster stores of it. It depends on the cluster's secret, so a new secret ends every token. */
    public String digestUnder(Credentials cluster) {
        return Hashing.sha256().hashString(text + " " + cluster.secret(), UTF_8).toString();
    }

    @Override
    public String toString() {
        return "a token of " + owner;
    }
}
