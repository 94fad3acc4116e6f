package org.reachline.cluster.web;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.javalin.Javalin;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import org.junit.jupiter.api.Test;
import org.reachline.check.Result;
import org.reachline.check.Status;
import org.reachline.model.task.Progress;
import org.reachline.platform.transport.Credentials;

/** Requests whose first line or headers claim something that is not so. */
class RawRequestTest {
    private static final Credentials CREDENTIALS = Credentials.generate();
    private static final InetAddress HOST = InetAddress.ofLiteral("127.0.0.1");

    private final FakeJobs jobs = new FakeJobs();

    @Test
    void aPlainConnectionFromAfarIsRefusedWhateverSchemeItNames() throws IOException {
        Javalin server = Javalin.create(config -> {
                    config.routes.before(new Gate(CREDENTIALS, new FakeJobs(), new Connections(100), _ -> false));
                    config.routes.get("/", context -> context.result("served"));
                })
                .start(HOST.getHostAddress(), 0);
        try {
            assertThat(get(server.port(), "https://localhost/", "Accept: */*")).startsWith("HTTP/1.1 403");
        } finally {
            server.stop();
        }
    }

    @Test
    void aHeaderTurnsNoGetIntoAPost() throws IOException {
        assertThat(get("/api/v1/jobs/waiting/cancel", "X-HTTP-Method-Override: POST"))
                .startsWith("HTTP/1.1 400");
        assertThat(jobs.results.get("waiting").status()).isEqualTo(Status.QUEUED);
    }

    @Test
    void aFilterHoldsWhateverCharsetTheRequestNames() throws IOException {
        for (String charset : new String[] {"bogus", "utf-16"}) {
            String header = "Content-Type: text/plain; charset=" + charset;
            assertThat(get("/api/v1/jobs?owner=b%6Fb", header))
                    .startsWith("HTTP/1.1 200")
                    .doesNotContain("waiting");
            assertThat(get("/api/v1/jobs?owner=%61da", header)).contains("waiting");
        }
        assertThat(get("/api/v1/jobs?own%zzer=bob", "Accept: */*")).startsWith("HTTP/1.1 400");
    }

    @Test
    void aMalformedPathGetsItsCauseAsJson() throws IOException {
        assertThat(get("/api/v1/jobs/%zz", "Accept: */*"))
                .startsWith("HTTP/1.1 400")
                .contains("application/json", "{\"error\":\"");
    }

    private String get(String target, String header) throws IOException {
        jobs.results.put("waiting", new Result.Pending("m", "waiting", Status.QUEUED, Progress.NONE));
        try (ApiServer server = new ApiServer(jobs, CREDENTIALS, new InetSocketAddress(HOST, 0))) {
            return get(server.port(), target, header);
        }
    }

    private static String get(int port, String target, String header) throws IOException {
        try (Socket socket = new Socket(HOST, port)) {
            String request = String.join(
                    "\r\n",
                    "GET " + target + " HTTP/1.1",
                    "Host: localhost",
                    "Connection: close",
                    "Authorization: Bearer " + CREDENTIALS.secret(),
                    header,
                    "\r\n");
            socket.getOutputStream().write(request.getBytes(UTF_8));
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }
}
