package org.reachline.cluster.web;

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
import java.util.Objects;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.reachline.cluster.Token;
import org.reachline.cluster.UnavailableException;
import org.reachline.cluster.protocol.JobService;
import org.reachline.cluster.protocol.Protocols;
import org.reachline.platform.transport.Credentials;

/**
 * Admits only requests that carry the cluster's secret or a token, over TLS unless they come from loopback.
 *
 * <p>A browser gives either as a password, and then adds it even to requests that other sites cause. So a password
 * only reads, or cancels together with a header that a browser lets only this server's own page send.
 */
final class Gate implements Handler {
    static final String BEARER = "Bearer ";

    /** Has the id of the catalog that a client means. A member of another says that it is unavailable, so that the client asks the next. */
    static final String CATALOG_HEADER = "X-Reachline-Catalog";

    /** How the command names itself. One with a lower number would misread today's results. */
    static final String COMMAND_AGENT = "reachline/" + Protocols.RESULTS;

    /** The one path that is open, for a supervisor's probe, which has no secret. Its reply is a status and nothing else. */
    static final String READY = "/ready";

    private static final Pattern COMMAND = Pattern.compile("reachline(?:/([0-9]{1,9}))?");
    private static final String METHOD_OVERRIDE = "X-HTTP-Method-Override";
    private static final String PAGE_HEADER = "X-Reachline-Page";
    private static final Pattern PAGE_FILE = Pattern.compile("/(\\w+\\.(js|css))?");

    private final Credentials credentials;
    private final JobService jobs;
    private final Admissions admissions;
    private final Connections connections;
    private final Predicate<InetAddress> isLoopback;

    Gate(Credentials credentials, JobService jobs, Connections connections, Predicate<InetAddress> isLoopback) {
        this.credentials = credentials;
        this.jobs = jobs;
        this.connections = connections;
        this.isLoopback = isLoopback;
        admissions = new Admissions(jobs);
    }

    @Override
    public void handle(Context context) {
        context.header(Header.CONTENT_SECURITY_POLICY, "default-src 'self'; img-src data:; frame-ancestors 'none'");
        context.header(Header.X_CONTENT_TYPE_OPTIONS, "nosniff");
        context.header(Header.CACHE_CONTROL, "no-store");
        if (context.path().equals(READY)) {
            return;
        }
        ClientLink link = ClientLink.of(context);
        if (!link.isEncrypted() && !link.comesFrom(isLoopback)) {
            throw new ForbiddenResponse("use HTTPS");
        }
        // Javalin routes by this header, so that what a proxy takes for a GET could cancel a job.
        if (context.header(METHOD_OVERRIDE) != null) {
            throw new BadRequestResponse(METHOD_OVERRIDE + " is not supported; use the method itself");
        }
        if (isEarlierCommand(context)) {
            throw new NotAcceptableResponse(
                    "this reachline command is too old for the cluster; upgrade it. Any other program is served if it sends an Accept header, and a User-Agent of its own");
        }
        String catalogId = context.header(CATALOG_HEADER);
        if (catalogId != null && !jobs.isOfCatalog(catalogId)) {
            throw new UnavailableException("it is not in the recovered catalog that the connection file names");
        }
        Caller caller = admit(context);
        caller.noteIn(context);
        jobs.members().ifPresent(members -> context.header(KnownMembers.HEADER, KnownMembers.encode(members)));
        connections.usedBy(link.socket(), caller.party());
    }

    /**
     * Says how a refused request should prove itself. Asked for a password, a browser would hold the open page's request behind a bare
     * dialog. So a page whose password has ended is not asked, and explains that itself.
     */
    static String challengeFor(Context context) {
        return context.header(PAGE_HEADER) != null && context.header(Header.AUTHORIZATION) != null
                ? "Bearer realm=\"Reachline\""
                : "Basic realm=\"Reachline: any user, your token or the cluster's secret as password\"";
    }

    /** Those before 0.6.0 are the JDK's client as it comes, and from 0.4.0 on only their paths tell them from other programs. */
    private static boolean isEarlierCommand(Context context) {
        String agent = Objects.requireNonNullElse(context.userAgent(), "");
        Matcher command = COMMAND.matcher(agent);
        if (command.matches()) {
            return command.group(1) == null || Integer.parseInt(command.group(1)) < Protocols.RESULTS;
        }
        return (context.header(Header.ACCEPT) == null || context.path().startsWith(BulkMessages.ROOT))
                && agent.startsWith("Java-http-client/");
    }

    private Caller admit(Context context) {
        String presented = presentedSecret(context);
        if (credentials.accepts(presented)) {
            return new Caller(null, jobs, () -> {});
        }
        Token token = Token.parse(presented)
                .orElseThrow(() -> new UnauthorizedResponse("the cluster's secret is missing or wrong"));
        String digest = token.digestUnder(credentials);
        if (context.path().equals(ApiRoutes.ALIVE)
                || PAGE_FILE.matcher(context.path()).matches()) {
            admissions.requireAsFarAsKnown(digest, token.hasSealOf(credentials));
        } else {
            admissions.require(digest);
        }
        return new Caller(token.owner(), jobs.withToken(digest), () -> admissions.require(digest));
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
