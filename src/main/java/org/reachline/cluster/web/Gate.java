package org.reachline.cluster.web;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.javalin.http.BadRequestResponse;
import io.javalin.http.Context;
import io.javalin.http.ForbiddenResponse;
import io.javalin.http.Handler;
import io.javalin.http.HandlerType;
import io.javalin.http.Header;
import io.javalin.http.NotAcceptableResponse;
import io.javalin.http.UnauthorizedResponse;
import io.javalin.security.BasicAuthCredentials;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import org.eclipse.jetty.ee10.servlet.ServletContextRequest;
import org.eclipse.jetty.io.EndPoint;
import org.reachline.cluster.Token;
import org.reachline.cluster.protocol.TokenService;
import org.reachline.platform.transport.Credentials;

/**
 * Admits only requests that carry the cluster's secret or a token, over TLS unless they come from loopback.
 *
 * <p>A browser gives either as a password, and then adds it even to requests that other sites cause. So a password
 * only reads, or cancels together with a header that a browser lets only this server's own page send.
 */
final class Gate implements Handler {
    static final String BEARER = "Bearer ";

    private static final String METHOD_OVERRIDE = "X-HTTP-Method-Override";
    private static final String PAGE_HEADER = "X-Reachline-Page";

    private final Credentials credentials;
    private final TokenService tokens;
    private final Predicate<InetAddress> isLoopback;

    /** The question whether this member lives must not wait for a leader, so the digests of recent tokens do for it. */
    private final Cache<String, Boolean> admittedLately =
            CacheBuilder.newBuilder().expireAfterWrite(Duration.ofMinutes(2)).build();

    Gate(Credentials credentials, TokenService tokens, Predicate<InetAddress> isLoopback) {
        this.credentials = credentials;
        this.tokens = tokens;
        this.isLoopback = isLoopback;
    }

    @Override
    public void handle(Context context) {
        context.header(Header.CONTENT_SECURITY_POLICY, "default-src 'self'; img-src data:; frame-ancestors 'none'");
        context.header(Header.X_CONTENT_TYPE_OPTIONS, "nosniff");
        context.header(Header.CACHE_CONTROL, "no-store");
        // The request's own isSecure() follows the scheme that its first line claims.
        EndPoint connection = ServletContextRequest.getServletContextRequest(context.req())
                .getServletChannel()
                .getEndPoint();
        if (connection.getSslSessionData() == null
                && !isLoopback.test(((InetSocketAddress) connection.getRemoteSocketAddress()).getAddress())) {
            throw new ForbiddenResponse("use HTTPS");
        }
        // Javalin routes by this header, so that what a proxy takes for a GET could cancel a job.
        if (context.header(METHOD_OVERRIDE) != null) {
            throw new BadRequestResponse(METHOD_OVERRIDE + " is not supported; use the method itself");
        }
        // The commands before 0.4.0 would print "ok" for what is undecided. They are the JDK's client as it comes.
        if (context.header(Header.ACCEPT) == null
                && Objects.requireNonNullElse(context.userAgent(), "").startsWith("Java-http-client/")) {
            throw new NotAcceptableResponse(
                    "this reachline command is too old for the cluster; upgrade it. Any other program is served if it sends an Accept header");
        }
        admit(context).noteIn(context);
    }

    private Caller admit(Context context) {
        String presented = presentedSecret(context);
        if (credentials.accepts(presented)) {
            return Caller.OPERATOR;
        }
        Optional<Token> token = Token.parse(presented);
        if (token.isPresent() && admits(token.get().digestUnder(credentials), context)) {
            return new Caller(token.get().owner());
        }
        context.header(
                Header.WWW_AUTHENTICATE,
                "Basic realm=\"Reachline: any user, your token or the cluster's secret as password\"");
        throw new UnauthorizedResponse(
                token.isPresent()
                        ? "this token has been revoked, or is not this cluster's"
                        : "the cluster's secret is missing or wrong");
    }

    private boolean admits(String digest, Context context) {
        if (context.path().equals(ApiRoutes.ALIVE) && admittedLately.getIfPresent(digest) != null) {
            return true;
        }
        if (tokens.admitsToken(digest).join()) {
            admittedLately.put(digest, true);
            return true;
        }
        admittedLately.invalidate(digest);
        return false;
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
