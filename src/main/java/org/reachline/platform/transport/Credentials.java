package org.reachline.platform.transport;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.hash.Hashing;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.HexFormat;
import javax.net.ssl.SSLContext;

/**
 * What admits a node or a client to one cluster. Made once, and carried in the connection file.
 *
 * @param secret proves membership on every link and request. A client's credentials have its token here.
 * @param certificate the one certificate that all nodes present, as Base64 of its DER form
 * @param privateKey that certificate's key, as Base64 of its PKCS #8 form. It is empty for a client.
 */
public record Credentials(String secret, String certificate, String privateKey) {
    /** Starts each generated secret, so that it can be told from a digest wherever it turns up. */
    public static final String SECRET_PREFIX = "secret.";

    private static final int SECRET_BYTES = 32;

    public Credentials {
        checkArgument(secret != null && !secret.isBlank(), "the cluster's secret is missing");
        // An HTTP client would refuse any other in a header, and quote the secret in its message.
        checkArgument(
                CharMatcher.inRange(' ', '~').matchesAllOf(secret),
                "the cluster's secret holds a line break, or another character that is not printable ASCII");
        checkArgument(certificate != null && privateKey != null, "the cluster's certificate or its key is missing");
    }

    public static Credentials generate() {
        byte[] secret = new byte[SECRET_BYTES];
        new SecureRandom().nextBytes(secret);
        return SelfSignedCertificate.issue(SECRET_PREFIX + HexFormat.of().formatHex(secret));
    }

    /** Returns credentials with which a client knows this cluster, and can neither join it nor pose as it. */
    public Credentials forClient(String token) {
        return new Credentials(token, certificate, "");
    }

    /** Throws IllegalArgumentException if these are only a client's. */
    public void requireOperator() {
        checkArgument(
                !privateKey.isEmpty(),
                "this connection file holds a token, which only serves for jobs; this needs the operator's file");
    }

    /** Tells whether this is the secret, in a time that does not depend on the secret. */
    public boolean accepts(String presentedSecret) {
        return MessageDigest.isEqual(presentedSecret.getBytes(UTF_8), secret.getBytes(UTF_8));
    }

    /** Returns a context that presents the cluster's certificate. */
    public SSLContext serverContext() {
        return new ClusterCertificate(this).serverContext();
    }

    /** Returns a context that trusts the cluster's certificate under any host name, and no other. */
    public SSLContext clientContext() {
        return new ClusterCertificate(this).clientContext();
    }

    /** Returns the HMAC-SHA256 of a message under the secret. */
    byte[] sign(byte[] message) {
        return Hashing.hmacSha256(secret.getBytes(UTF_8)).hashBytes(message).asBytes();
    }

    @Override
    public String toString() {
        return "Credentials[hidden]";
    }

    /** Loads the JDK's security providers ahead of their first use. */
    public static void prepare() {
        ClusterCertificate.loadProviders();
    }
}
