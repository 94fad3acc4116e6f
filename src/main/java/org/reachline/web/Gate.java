package org.reachline.web;

import io.javalin.http.Context;
import io.javalin.http.ForbiddenResponse;
import io.javalin.http.Handler;
import io.javalin.http.HandlerType;
import io.javalin.http.Header;
import io.javalin.http.UnauthorizedResponse;
import io.javalin.security.BasicAuthCredentials;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Objects;
import org.reachline.transport.Credentials;

/**
 * Admits only requests that carry the cluster's secret, over TLS unless they come from loopback.
 *
 * <p>A browser gives the secret as a password, and then adds it even to requests that other sites cause. So a password
 * only reads, or cancels together with a header that a browser lets only this server's own page send.
 */
final class Gate implements Handler {
    static final String BEARER = "Bearer ";

    private static final String PAGE_HEADER = "X-Reachline-Page";

    private final Credentials credentials;

    Gate(Credentials credentials) {
        this.credentials = credentials;
    }

    @Override
    public void handle(Context context) throws UnknownHostException {
        context.header(Header.CONTENT_SECURITY_POLICY, "default-src 'self'; img-src data:; frame-ancestors 'none'");
        context.header(Header.X_CONTENT_TYPE_OPTIONS, "nosniff");
        context.header(Header.CACHE_CONTROL, "no-store");
        if (!context.req().isSecure()
                && !InetAddress.getByName(context.req().getRemoteAddr()).isLoopbackAddress()) {
            throw new ForbiddenResponse("use HTTPS");
        }
        if (!credentials.accepts(presentedSecret(context))) {
            context.header(
                    Header.WWW_AUTHENTICATE, "Basic realm=\"Reachline: any user, the cluster's secret as password\"");
            throw new UnauthorizedResponse("the cluster's secret is missing or wrong");
        }
    }

    private static boolean takesPassword(Context context) {
        return context.method().equals(HandlerType.GET)
                || (context.method().equals(HandlerType.POST)
                        && context.path().endsWith("/cancel")
                        && context.header(PAGE_HEADER) != null
                        && Objects.requireNonNullElse(context.header("Sec-Fetch-Site"), "same-origin")
                                .equals("same-origin"));
    }

    private static String presentedSecret(Context context) {
        String authorization = Objects.requireNonNullElse(context.header(Header.AUTHORIZATION), "");
        if (authorization.regionMatches(true, 0, BEARER, 0, BEARER.length())) {
            return authorization.substring(BEARER.length());
        }
        try {
            BasicAuthCredentials login = context.basicAuthCredentials();
            return login != null && takesPassword(context) ? login.getPassword() : "";
        } catch (IllegalArgumentException | IndexOutOfBoundsException _) {
            return ""; // it is not the Base64 of "user:password"
        }
    }
}
