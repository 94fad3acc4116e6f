package org.reachline.audit;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;

/** The HTTP API of the members in a connection file. Each call is one request to one member. Thread-safe. */
final class Api implements AutoCloseable {
    private static final Duration CONNECT_LIMIT = Duration.ofSeconds(2);
    private static final Duration REPLY_LIMIT = Duration.ofSeconds(8);

    record Reply(int status, JsonNode body) {}

    private final List<String> members;
    private final String secret;
    private final HttpClient client;

    Api(Path connectionFile) throws IOException {
        members = new ArrayList<>();
        JsonNode file = AuditJson.MAPPER.readTree(connectionFile.toFile());
        for (JsonNode member : file.path("catalog")) {
            String host = member.path("host").asText();
            members.add("%s://%s:%d"
                    .formatted(
                            host.startsWith("127.") ? "http" : "https",
                            host,
                            member.path("port").asInt() + 1));
        }
        secret = file.at("/credentials/secret").asText();
        byte[] certificate =
                Base64.getDecoder().decode(file.at("/credentials/certificate").asText());
        client = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .connectTimeout(CONNECT_LIMIT)
                .sslContext(new PinnedCertificate(certificate).context())
                .build();
    }

    private Api(Api shared, String secret) {
        this.members = shared.members;
        this.client = shared.client;
        this.secret = secret;
    }

    /** Returns the API as a token's holder calls it. Closing either closes both. */
    Api withSecret(String token) {
        return new Api(this, token);
    }

    List<String> members() {
        return List.copyOf(members);
    }

    Reply get(String member, String path) throws InterruptedException {
        return send(request(member, path).build());
    }

    Reply post(String member, String path, String body) throws InterruptedException {
        return send(request(member, path)
                .POST(HttpRequest.BodyPublishers.ofString(body))
                .build());
    }

    private HttpRequest.Builder request(String member, String path) {
        return HttpRequest.newBuilder(URI.create(member + "/api/v1/" + path))
                .header("Accept", "*/*")
                .timeout(REPLY_LIMIT)
                .header("Authorization", "Bearer " + secret);
    }

    private Reply send(HttpRequest request) throws InterruptedException {
        try {
            HttpResponse<String> response = client.send(request, HttpResponse.BodyHandlers.ofString());
            return new Reply(response.statusCode(), AuditJson.reply(response.body()));
        } catch (IOException e) {
            return new Reply(Exchange.NO_REPLY, AuditJson.reply(e.toString()));
        }
    }

    @Override
    public void close() {
        client.shutdownNow();
    }
}
