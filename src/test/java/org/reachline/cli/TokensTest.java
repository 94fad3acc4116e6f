package org.reachline.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.check.Result;
import org.reachline.check.Status;
import org.reachline.cluster.ClusterFile;
import org.reachline.cluster.Token;
import org.reachline.cluster.web.ClusterClient;
import org.reachline.platform.store.Folders;
import org.reachline.platform.transport.Peer;
import org.reachline.testing.KnownIssue;
import org.reachline.testing.Models;
import org.reachline.testing.ReservedPorts;

/** Engineers with tokens, on a cluster of processes. */
@Timeout(300)
class TokensTest {
    private static final String OPERATOR = "--cluster=./cluster/cluster.json";
    private static final String ADA = "--cluster=./ada.json";
    private static final String BOB = "--cluster=./bob.json";

    @TempDir
    Path folder;

    @AfterEach
    void stop() throws Exception {
        CommandRun.reachline(folder, "cluster", "down", "--data", "cluster").expect(0);
    }

    @Test
    void aTokenSubmitsAsItsOwnerReadsAllCancelsItsOwnAndEndsWhenRevoked() throws Exception {
        Files.writeString(folder.resolve("pusher.tnces"), Models.PUSHER);
        Files.writeString(folder.resolve("endless.tnces"), Models.GROWS_BEHIND_TESTS_FOR_ZERO);
        CommandRun.clusterUp(folder, 3, ReservedPorts.take(6)).expect(0);
        run("token", "create", "Ada Müller", "-o", "./ada.json", OPERATOR).expect(0);
        run("token", "create", "bob", "-o", "./bob.json", OPERATOR).expect(0);
        ClusterFile cluster = ClusterFile.read(folder.resolve("cluster/cluster.json"));
        String token =
                ClusterFile.read(folder.resolve("ada.json")).credentials().secret();
        assertThat(folder.resolve("ada.json"))
                .content()
                .doesNotContain(
                        cluster.credentials().secret(), cluster.credentials().privateKey());
        assertThat(Files.getPosixFilePermissions(folder.resolve("ada.json")))
                .isEqualTo(PosixFilePermissions.fromString("rw-------"));

        String checked = run("check", "./pusher.tnces", "--json", ADA)
                .results()
                .getFirst()
                .job();
        assertThat(run("result", checked, "--json", BOB).results().getFirst().status())
                .isEqualTo(Status.COMPLETE);
        assertThat(run("status", BOB).expect(0).out()).containsPattern(checked + ".*Ada Müller");

        String adas = submitEndless(ADA);
        String bobs = submitEndless(BOB);
        CommandRun cancel = run("cancel", bobs, adas, ADA).expect(2);
        assertThat(cancel.err()).contains(bobs + " belongs to bob");
        assertThat(cancel.out()).contains(adas + " cancelled");
        assertThat(run("result", adas, BOB).expect(3).err()).contains("cancelled by Ada Müller");
        assertThat(run("cancel", bobs, "--json", OPERATOR).expect(0).out()).contains("cancelled by the operator");

        assertOnlyServesJobs(cluster, token);

        run("token", "revoke", "Ada Müller", OPERATOR).expect(0);
        assertThat(run("token", "revoke", "ada", OPERATOR).expect(2).err()).contains("no token of ada");
        run("token", "revoke", "c0de".repeat(16), OPERATOR).expect(2);
        assertThat(CommandRun.launch(folder, "grep", "-r", "the tokens of", "cluster/logs")
                        .out())
                .contains("Ada")
                .doesNotContain("c0dec0de");
        assertThat(cluster.catalog()).allMatch(member -> send(member, "/", token, null) == 401);
        stop();
        assertThat(storedText()).contains("tokens/grant/").doesNotContain(token.substring(token.lastIndexOf('.')));
        CommandRun.reachline(folder, "cluster", "up", "--data", "cluster").expect(0);
        assertThat(run("status", ADA).expect(3).err()).contains("revoked");
        run("status", BOB).expect(0);
        run("token", "create", "Ada Müller", "-o", "./ada.json", OPERATOR).expect(0);
        run("status", ADA).expect(0);
    }

    @Test
    void aRestoreEndsAllTokensAndTheLaterDiskBringsNoneBack() throws Exception {
        int port = ReservedPorts.take(4);
        CommandRun.clusterUp(folder, 1, port).expect(0);
        run("token", "create", "ada", "-o", "./ada.json", OPERATOR).expect(0);
        stop();
        CommandRun.launch(folder, "cp", "-a", "cluster/node-1/catalog", "backup")
                .expect(0);
        CommandRun.clusterUp(folder, 1, port).expect(0);
        Files.writeString(folder.resolve("pusher.tnces"), Models.PUSHER);
        String job = run("check", "./pusher.tnces", "--json", ADA)
                .results()
                .getFirst()
                .job();
        run("token", "revoke", "ada", OPERATOR).expect(0);
        stop();

        Path catalog = folder.resolve("cluster/node-1/catalog");
        Path later = Files.move(catalog, folder.resolve("later"));
        Folders.deleteIfExists(catalog.getParent());
        Files.move(
                folder.resolve("backup"),
                Files.createDirectory(catalog.getParent()).resolve("catalog"));
        CommandRun.clusterUpAfterReboot(folder, 1, port).expect(0);
        assertThat(run("status", ADA).expect(3).err()).contains("restore");
        run("token", "create", "ada", "-o", "./again.json", OPERATOR).expect(0);
        run("token", "create", "bob", "-o", "./bob.json", OPERATOR).expect(0);
        Files.move(
                later, Files.createDirectory(folder.resolve("cluster/node-2")).resolve("catalog"));
        CommandRun.clusterUp(folder, 2, port).expect(0);

        while (!run("status", OPERATOR).out().contains(job)) {
            Thread.sleep(200);
        }
        assertThat(run("status", ADA).expect(3).err()).contains("revoked");
        assertThat(run("status", "--cluster=./again.json").expect(3).err()).contains("revoked");
        run("status", "--cluster=./bob.json").expect(0);
        run("token", "create", "ada", "-o", "./third.json", OPERATOR).expect(0);
        run("status", "--cluster=./third.json").expect(0);
    }

    @Test
    void noRevokedTokenReturnsWithAWholeDataFolderOfAnEarlierRelease() throws Exception {
        int port = ReservedPorts.take(2);
        Path data = folder.resolve("cluster/node-1");
        CommandRun.clusterUp(folder, 1, port).expect(0);
        run("token", "create", "ada", "-o", "./ada.json", OPERATOR).expect(0);
        ClusterFile ada = ClusterFile.read(folder.resolve("ada.json"));
        stop();
        CommandRun.launch(folder, "cp", "-a", data, "backup").expect(0);
        // Release 0.5.0 wrote neither of these.
        for (String mark : List.of("birthmark-*", "catalog-marks")) {
            CommandRun.launch(folder, "find", "backup", "-name", mark, "-delete")
                    .expect(0);
        }
        CommandRun.clusterUp(folder, 1, port).expect(0);
        run("token", "revoke", "ada", OPERATOR).expect(0);
        stop();

        Folders.deleteIfExists(data);
        Files.move(folder.resolve("backup"), data);
        CommandRun.clusterUpAfterReboot(folder, 1, port).expect(3);
        run("catalog", "recover", OPERATOR).expect(0);

        assertThat(listJobs(ada)).as("the reply to the revoked token").isEqualTo(401);
    }

    @Test
    @KnownIssue(
            because = "after a restore, nothing is left that has heard of the newer secret",
            failsWith = "[the reply to the old secret after the restore] expected: 401 but was: 200")
    void noOldSecretReturnsWithTheConnectionFileOfABackup() throws Exception {
        int port = ReservedPorts.take(2);
        Path data = folder.resolve("cluster/node-1");
        Path connection = folder.resolve("cluster/cluster.json");
        CommandRun.clusterUp(folder, 1, port).expect(0);
        stop();
        ClusterFile old = ClusterFile.read(connection);
        CommandRun.launch(folder, "cp", "-a", data.resolve("catalog"), "backup").expect(0);
        new ClusterFile(
                        old.version(),
                        old.catalog(),
                        ClusterFile.create(old.catalog()).credentials(),
                        old.catalogId(),
                        old.clusterId())
                .write(connection);
        CommandRun.clusterUp(folder, 1, port).expect(0);
        assertThat(listJobs(old)).isEqualTo(401);
        stop();

        Folders.deleteIfExists(data);
        Files.move(folder.resolve("backup"), Files.createDirectory(data).resolve("catalog"));
        old.write(connection);
        CommandRun.clusterUp(folder, 1, port).expect(0);

        assertThat(listJobs(old))
                .as("the reply to the old secret after the restore")
                .isEqualTo(401);
    }

    @Test
    void aCommandThatLosesTheClusterSaysNothingFalseOfItsJob() throws Exception {
        Files.writeString(folder.resolve("endless.tnces"), Models.GROWS_BEHIND_TESTS_FOR_ZERO);
        CommandRun.clusterUp(folder, 1, ReservedPorts.take(2)).expect(0);
        run("token", "create", "ada", "-o", "./ada.json", OPERATOR).expect(0);
        FutureTask<CommandRun> check =
                new FutureTask<>(() -> run("check", "./endless.tnces", "--no-reuse", "--json", ADA));
        Thread.ofPlatform().start(check);
        while (!run("status", "--status=running", OPERATOR).out().contains("endless")) {
            Thread.sleep(200);
        }

        run("token", "revoke", "ada", OPERATOR).expect(0);

        // On a slow machine, the reply to the submission may already have been refused.
        assertThat(check.get().expect(3).results())
                .singleElement()
                .matches(result ->
                        result instanceof Result.Pending || result.job().isEmpty());
        assertThat(check.get().out()).contains("revoked");
        stop();
        assertThat(run("submit", "./endless.tnces", OPERATOR).expect(3).err())
                .contains("this model was not sent")
                .doesNotContain("job");
    }

    private void assertOnlyServesJobs(ClusterFile cluster, String token) throws Exception {
        assertThat(CommandRun.reachline(folder, "node", "--data", "rogue", "--threads", 1, "--memory", "200m", ADA)
                        .expect(2)
                        .err())
                .contains("holds a token");
        assertThat(run("catalog", "recover", ADA).expect(2).err()).contains("holds a token");
        assertThat(run("token", "revoke", "bob", ADA).expect(2).err()).contains("holds a token");
        assertThat(run("token", "create", "eve", "-o", "./cluster/cluster.json", OPERATOR)
                        .expect(2)
                        .err())
                .contains("only secret");

        Peer member = cluster.catalog().getFirst();
        String job = "{%s\"sources\": {\"main\": \"m\", \"files\": {\"m\": \"\"}}}";
        assertThat(send(member, "/", token, null)).isEqualTo(200);
        assertThat(send(member, "/api/v1/jobs", token, job.formatted(""))).isEqualTo(201);
        assertThat(send(member, "/api/v1/jobs", token, job.formatted("\"owner\": \"bob\", ")))
                .isEqualTo(403);
        assertThat(send(member, "/api/v1/tokens", token, "{\"name\": \"eve\"}")).isEqualTo(403);
        assertThat(send(member, "/api/v1/tokens/revoke", token, "{\"name\": \"bob\"}"))
                .isEqualTo(403);
        String renamed = "token.Ym9i" + token.substring(token.lastIndexOf('.'));
        assertThat(Token.parse(renamed).map(Token::owner)).hasValue("bob");
        assertThat(send(member, "/", renamed, null)).isEqualTo(401);
    }

    private static int listJobs(ClusterFile connection) {
        return send(
                connection.catalog().getFirst(),
                "/api/v1/jobs",
                connection.credentials().secret(),
                null);
    }

    /** Gives the token as a browser does, or with a body as a program does. Returns the status. */
    private static int send(Peer member, String path, String token, String body) {
        try (HttpClient http = HttpClient.newHttpClient()) {
            HttpRequest.Builder request = HttpRequest.newBuilder(
                            ClusterClient.page(member).resolve(path))
                    .header("Accept", "*/*");
            if (body == null) {
                request.header(
                        "Authorization",
                        "Basic " + Base64.getEncoder().encodeToString(("any:" + token).getBytes(UTF_8)));
            } else {
                request.header("Authorization", "Bearer " + token).POST(HttpRequest.BodyPublishers.ofString(body));
            }
            return http.send(request.build(), HttpResponse.BodyHandlers.discarding())
                    .statusCode();
        } catch (IOException | InterruptedException e) {
            throw new AssertionError(e);
        }
    }

    /** Returns the bytes of the nodes' logs and of their copies of the catalog. */
    private String storedText() throws IOException {
        StringBuilder text = new StringBuilder();
        for (Path file : MoreFiles.fileTraverser().depthFirstPreOrder(folder.resolve("cluster"))) {
            if (Files.isRegularFile(file)
                    && (file.toString().contains("/catalog/") || file.toString().endsWith(".log"))) {
                text.append(Files.readString(file, StandardCharsets.ISO_8859_1));
            }
        }
        return text.toString();
    }

    @Test
    void aTokenEndsByItselfOnceItsLifetimeIsOver() throws Exception {
        CommandRun.clusterUp(folder, 1, ReservedPorts.take(2)).expect(0);
        assertThat(run("token", "create", "bob", "-o", "./bob.json", OPERATOR)
                        .expect(0)
                        .out())
                .contains("It expires at");
        run("token", "create", "ada", "-o", "./ada.json", "--expires-in=1s", OPERATOR)
                .expect(0);

        Thread.sleep(1_100);

        assertThat(run("status", ADA).expect(3).err()).contains("expired");
        run("status", BOB).expect(0);
        assertThat(run("token", "create", "cy", "-o", "./cy.json", "--expires-in=9999d", OPERATOR)
                        .expect(2)
                        .err())
                .contains("3650 days");
    }

    private String submitEndless(String connection) throws Exception {
        return run("submit", "./endless.tnces", "--method=explore", connection)
                .expect(0)
                .out()
                .strip()
                .split("\\s", -1)[0];
    }

    /** Runs a client's command in this process, with "./" for the test's folder. */
    private CommandRun run(String... arguments) {
        return CommandRun.of(Stream.of(arguments)
                .map(word -> word.replace("./", folder + "/"))
                .toArray());
    }
}
