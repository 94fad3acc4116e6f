package org.reachline.cluster.web;

import com.google.common.base.Throwables;
import com.google.common.io.Resources;
import io.javalin.Javalin;
import io.javalin.compression.CompressionStrategy;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Handler;
import io.javalin.http.HttpStatus;
import io.javalin.util.JavalinException;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.BooleanSupplier;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.DetectorConnectionFactory;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.NetworkConnectionLimit;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.server.SslConnectionFactory;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.eclipse.jetty.util.thread.VirtualThreadPool;
import org.reachline.cluster.export.GraphService;
import org.reachline.cluster.protocol.JobService;
import org.reachline.platform.concurrent.ThreadStarter;
import org.reachline.platform.transport.Credentials;

/** Serves the API, the metrics and the web page, all behind the {@link Gate}. Each request has a virtual thread, so one that waits holds none of the system's. */
public final class ApiServer implements AutoCloseable {
    private static final int MAX_CONNECTIONS = 4_096;

    /** Beyond one for each processor. That is more than the rooms and turns let do long work at once. */
    private static final int SPARE_CARRIERS = 12;

    private static final int ACCEPT_QUEUE = 512;

    private static final List<String> SCRIPTS = List.of(
            "activity",
            "address",
            "answers",
            "api",
            "counterexamples",
            "dom",
            "edits",
            "filters",
            "job",
            "lanes",
            "main",
            "matrix",
            "night",
            "nodes",
            "query",
            "questions",
            "standing",
            "timeline",
            "verdicts");

    private final Javalin server;
    private volatile BooleanSupplier ready = () -> false;

    /** Makes one that has no graphs. */
    public ApiServer(JobService jobs, Credentials credentials, InetSocketAddress listen) throws IOException {
        this(jobs, GraphService.NONE, credentials, listen);
    }

    public ApiServer(JobService jobs, GraphService graphs, Credentials credentials, InetSocketAddress listen)
            throws IOException {
        this(jobs, graphs, credentials, listen, !listen.getAddress().isLoopbackAddress());
    }

    ApiServer(JobService jobs, GraphService graphs, Credentials credentials, InetSocketAddress listen, boolean secure)
            throws IOException {
        this(jobs, graphs, credentials, listen, secure, MAX_CONNECTIONS);
    }

    ApiServer(
            JobService jobs,
            GraphService graphs,
            Credentials credentials,
            InetSocketAddress listen,
            boolean secure,
            int maxConnections)
            throws IOException {
        Connections connections = new Connections(maxConnections);
        server = Javalin.create(config -> {
            config.startup.showJavalinBanner = false;
            config.startup.showOldJavalinVersionWarning = false;
            config.startup.startupWatcherEnabled = false;
            config.jetty.threadPool = threads();
            config.http.compressionStrategy = CompressionStrategy.NONE;
            config.jetty.addConnector(
                    (jetty, http) -> connector(jetty, http, connections, credentials, listen, secure));
            // This only holds new connections back until others have made way.
            config.jetty.modifyServer(
                    jetty -> jetty.addBean(new NetworkConnectionLimit(maxConnections + ACCEPT_QUEUE, jetty)));
            config.jetty.modifyServer(
                    jetty -> jetty.setErrorHandler(ApiErrors.beforeRoutes(new CredentialFilter(credentials))));
            config.routes.before(new Gate(credentials, jobs, connections, InetAddress::isLoopbackAddress));
            new ApiRoutes(credentials).addTo(config.routes);
            new GraphRoutes(graphs, new CredentialFilter(credentials)).addTo(config.routes);
            addPage(config.routes);
            Handler probe = context ->
                    context.status(ready.getAsBoolean() ? HttpStatus.NO_CONTENT : HttpStatus.SERVICE_UNAVAILABLE);
            config.routes.get(Gate.READY, probe);
            config.routes.head(Gate.READY, probe);
        });
        try {
            server.start();
        } catch (JavalinException e) {
            throw new IOException(
                    "cannot serve HTTP on " + listen.getHostString() + ":" + listen.getPort() + ": "
                            + Throwables.getRootCause(e).getMessage(),
                    e);
        }
    }

    /** Says what {@code GET /ready} answers. Until then it is no. */
    public void readyWhile(BooleanSupplier condition) {
        ready = condition;
    }

    public int port() {
        return server.port();
    }

    @Override
    public void close() {
        server.stop();
    }

    /** Virtual threads are not preempted, but their carriers are. With only one for each core, a large reply would hold up every other request. */
    private static VirtualThreadPool threads() {
        ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class)
                .setParallelism(Runtime.getRuntime().availableProcessors() + SPARE_CARRIERS);
        ThreadStarter.keepACarrier();
        // The connections limit the tasks.
        return new VirtualThreadPool(Integer.MAX_VALUE) {
            @Override
            public void execute(Runnable task) {
                ThreadStarter.startVirtual(task);
            }
        };
    }

    /** Beyond loopback the port speaks TLS. It still takes plain requests, so that the gate can admit local ones. */
    private static ServerConnector connector(
            Server jetty,
            HttpConfiguration http,
            Connections connections,
            Credentials credentials,
            InetSocketAddress listen,
            boolean secure) {
        http.setSendServerVersion(false);
        ServerConnector connector = new ServerConnector(jetty, 0, 1, new HttpConnectionFactory(http)) {
            @Override
            protected void onEndPointOpened(EndPoint socket) {
                super.onEndPointOpened(socket);
                connections.opened(socket);
            }

            @Override
            protected void onEndPointClosed(EndPoint socket) {
                connections.closed(socket);
                super.onEndPointClosed(socket);
            }
        };
        if (secure) {
            SslContextFactory.Server tls = new SslContextFactory.Server();
            tls.setSslContext(credentials.serverContext());
            // All nodes share one certificate, which clients pin instead of matching a host name.
            http.addCustomizer(new SecureRequestCustomizer(false));
            connector.addFirstConnectionFactory(
                    new DetectorConnectionFactory(new SslConnectionFactory(tls, "HTTP/1.1")));
        }
        connector.setHost(listen.getAddress().getHostAddress());
        connector.setPort(listen.getPort());
        connector.setAcceptQueueSize(ACCEPT_QUEUE);
        return connector;
    }

    private static void addPage(RoutesConfig routes) {
        addFile(routes, "/", "index.html", "text/html");
        addFile(routes, "/style.css", "style.css", "text/css");
        for (String script : SCRIPTS) {
            addFile(routes, "/" + script + ".js", script + ".js", "text/javascript");
        }
    }

    private static void addFile(RoutesConfig routes, String path, String file, String type) {
        routes.get(
                path,
                context -> context.contentType(type + "; charset=utf-8")
                        .result(Resources.toByteArray(Resources.getResource(ApiServer.class, file))));
    }
}
