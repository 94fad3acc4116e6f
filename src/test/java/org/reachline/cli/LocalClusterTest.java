package org.reachline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.reachline.cluster.ClusterFile;
import org.reachline.cluster.process.LocalCluster;
import org.reachline.platform.store.Folders;
import org.reachline.platform.transport.Peer;
import org.reachline.testing.ReservedPorts;

/** The operator's commands, on node processes that {@code cluster up} has started. */
@Timeout(900)
@Execution(ExecutionMode.CONCURRENT)
class LocalClusterTest {
    private static final Path PUSHER = Path.of("examples/pusher.tnces").toAbsolutePath();

    @TempDir
    Path folder;

    private final int firstPort = ReservedPorts.take(8);
    private final List<Process> ownNodes = new ArrayList<>();

    @AfterEach
    void stop() throws Exception {
        for (Process node : ownNodes) {
            node.destroyForcibly().waitFor();
        }
        reachline("cluster", "down", "--data", "cluster").expect(0);
    }

    @Test
    void aClusterThatHasGrownBearsTheLossOfItsFirstNodesDisk() throws Exception {
        up(1).expect(0);
        String job = onCluster("check", "--json", PUSHER).results().getFirst().job();
        up(3).expect(0);
        assertThat(members()).hasSize(3);

        stop();
        Folders.deleteIfExists(folder.resolve("cluster/node-1"));
        up(3).expect(0);

        assertThat(onCluster("result", job).expect(1).out()).contains("8 states");
    }

    @Test
    void anEmptyOrOverlongKeyIsRefused() throws Exception {
        up(1).expect(0);

        assertThat(submitThroughTheApi("")).isEqualTo(400);
        assertThat(submitThroughTheApi("k".repeat(100_000))).isEqualTo(400);
        assertThat(submitThroughTheApi("k")).isEqualTo(201);
    }

    @Test
    void aTokenNeverGoesIntoAFileThatEveryoneCanRead() throws Exception {
        up(1).expect(0);
        Path file = folder.resolve("ada.json");
        onCluster("token", "create", "ada", "-o", file).expect(0);

        for (var modes : Map.of("rw-r--r--", "rw-------", "rw--w--w-", "rw-------", "rw-r-----", "rw-r-----")
                .entrySet()) {
            Files.setPosixFilePermissions(file, PosixFilePermissions.fromString(modes.getKey()));
            onCluster("token", "create", "ada", "-o", file).expect(0);

            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                    .isEqualTo(modes.getValue());
        }
    }

    /** Such a node has a node's command line, and hangs up on this release's greeting. */
    @Test
    void upNamesARunningNodeOfAnotherReleaseAndStartsNothing() throws Exception {
        up(1).expect(0);
        stop();
        Path root = folder.resolve("cluster").toRealPath();
        ownNodes.add(new ProcessBuilder("sh", "-c", "read line", "--data", root + "/node-1").start());
        Files.writeString(
                root.resolve("pids/node-1"), String.valueOf(ownNodes.getLast().pid()));
        try (ExecutorService thread = Executors.newSingleThreadExecutor();
                ServerSocket port = new ServerSocket(firstPort, 0, InetAddress.getLoopbackAddress())) {
            var _ = thread.submit(() -> {
                while (true) {
                    try (Socket link = port.accept()) {
                        var _ = link.getInputStream().read(new byte[1024]);
                    }
                }
            });

            assertThat(up(2).expect(3).err()).contains("node-1 runs another release", "cluster down");
        }
        assertThat(root.resolve("pids/node-2")).doesNotExist();
    }

    @Test
    void aCopyOfARunningClustersFolderNeitherPassesForItNorStopsIt() throws Exception {
        up(1).expect(0);
        Files.createDirectories(folder.resolve("copy/pids"));
        for (String file : List.of("cluster.json", "nodes.json", "pids/node-1")) {
            Files.copy(
                    folder.resolve("cluster").resolve(file),
                    folder.resolve("copy").resolve(file));
        }

        assertThat(reachline("cluster", "up", "--data", "copy").expect(3).err())
                .contains("another process has its port");
        reachline("cluster", "down", "--data", "copy").expect(0);

        onCluster("status").expect(0);
    }

    @Test
    void downDuringUpLeavesNoNode() throws Exception {
        try (ExecutorService other = Executors.newSingleThreadExecutor()) {
            Future<CommandRun> up = other.submit(() -> up(1));
            while (!up.isDone() && Files.notExists(folder.resolve("cluster/pids/node-1"))) {
                Thread.sleep(10);
            }
            new LocalCluster(folder.resolve("cluster"), List.of()).down();
            up.get().expect(0);
        }
        assertThat(reachline("cluster", "ps", "--data", "cluster").out()).contains("down");
    }

    @Test
    void onOneCoreUpStartsTheMembersThatTheFileDoesNotList() throws Exception {
        up(3).expect(0);
        stop();
        Path file = folder.resolve("cluster/cluster.json");
        ClusterFile.read(file).withCatalog(members().subList(0, 1)).write(file);

        CommandRun.launch(
                        folder,
                        "env",
                        "REACHLINE_JAVA_OPTIONS=-XX:ActiveProcessorCount=1",
                        Main.launcher(),
                        "cluster",
                        "up",
                        "--data",
                        "cluster")
                .expect(0);

        assertThat(members()).hasSize(3);
    }

    @Test
    void nodesThatCouldNotStartAreNotRemembered() throws Exception {
        up(1).expect(0);
        Files.createSymbolicLink(folder.resolve("cluster/node-3"), Path.of("nowhere"));
        assertThat(up(3).err()).contains("node-3 could not start");

        up(1).expect(0);

        assertThat(reachline("cluster", "ps", "--data", "cluster").out()).doesNotContain("node-2");
        assertThat(ProcessHandle.of(Long.parseLong(Files.readString(folder.resolve("cluster/pids/node-2"))))
                        .flatMap(process -> process.info().commandLine()))
                .isEmpty();
    }

    @Test
    void aBackupFromBeforeTheClusterGrewIsGrownAgain() throws Exception {
        up(1).expect(0);
        stop();
        Path first = folder.resolve("cluster/node-1");
        assertThat(new ProcessBuilder("cp", "-a", first.toString(), folder + "/backup")
                        .start()
                        .waitFor())
                .isZero();
        up(2).expect(0);
        stop();
        Folders.deleteIfExists(first);
        Folders.deleteIfExists(folder.resolve("cluster/node-2"));
        Files.move(
                folder.resolve("backup/catalog"), Files.createDirectory(first).resolve("catalog"));

        CommandRun.clusterUpAfterReboot(folder, 2, firstPort).expect(0);

        assertThat(folder.resolve("cluster/node-2/catalog/1/group")).exists();
    }

    @Test
    void aCopiedDataFolderServesOnlyAfterARecoveryWhichGivesTheConnectionFileAnId() throws Exception {
        up(1).expect(0);
        String job = onCluster("check", "--json", PUSHER).results().getFirst().job();
        stop();
        Files.move(folder.resolve("cluster/node-1"), folder.resolve("original"));
        CommandRun.launch(folder, "cp", "-a", "original", "cluster/node-1").expect(0);

        assertThat(up(1).expect(3).err()).contains("may lack its last jobs", "catalog recover");
        reachline("catalog", "recover", "--cluster", folder.resolve("cluster/cluster.json"))
                .expect(0);
        up(1).expect(0);

        assertThat(ClusterFile.read(folder.resolve("cluster/cluster.json")).catalogId())
                .isNotEmpty();
        assertThat(onCluster("result", job).expect(1).out()).contains("8 states");
    }

    @Test
    void aBackupStartsWithAConnectionFileThatNamesOnlyLaterMembers() throws Exception {
        up(1).expect(0);
        String job = onCluster("check", "--json", PUSHER).results().getFirst().job();
        stop();
        Path first = folder.resolve("cluster/node-1");
        assertThat(new ProcessBuilder("cp", "-a", first.toString(), folder + "/backup")
                        .start()
                        .waitFor())
                .isZero();
        up(2).expect(0);
        stop();
        Folders.deleteIfExists(first);
        Folders.deleteIfExists(folder.resolve("cluster/node-2"));
        Files.move(
                folder.resolve("backup/catalog"), Files.createDirectory(first).resolve("catalog"));
        Path file = folder.resolve("cluster/cluster.json");
        ClusterFile.read(file).withCatalog(members().subList(1, 2)).write(file);

        CommandRun.clusterUpAfterReboot(folder, 2, firstPort).expect(0);

        assertThat(onCluster("result", job).expect(1).out()).contains("8 states");
    }

    @Test
    void aFirstStartThatBrokeOffIsCarriedOn() throws Exception {
        Path obstacle = Files.createDirectories(folder.resolve("cluster")).resolve("node-2");
        Files.createSymbolicLink(obstacle, Path.of("nowhere"));
        assertThat(up(2).exitCode()).isNotZero();
        assertThat(folder.resolve("cluster/node-1/catalog")).exists();
        Files.delete(obstacle);

        up(2).expect(0);

        onCluster("check", PUSHER).expect(1);
    }

    @Test
    void theLayoutHasOnlyTheFieldsOfTheFirstReleaseUnlessARetentionWasChosen() throws Exception {
        up(1).expect(0);

        assertThat(new ObjectMapper()
                        .readTree(folder.resolve("cluster/nodes.json").toFile())
                        .fieldNames())
                .toIterable()
                .containsExactlyInAnyOrder("version", "machine", "firstPort", "nodes", "threads", "memoryBytes");
    }

    @Test
    void theFolderOfARunningNodeIsNotFormed() throws Exception {
        up(4).expect(0);

        CommandRun form = onCluster("cluster", "form", "--data", "cluster/node-4");

        assertThat(form.expect(2).err()).contains("stop that node first");
        assertThat(folder.resolve("cluster/node-4/catalog/1")).doesNotExist();
    }

    @Test
    void aWorkerWhoseNextPortIsTakenSurvivesItsPromotion() throws Exception {
        up(4).expect(0);
        Peer first = members().getFirst();
        Path log = folder.resolve("cluster/logs/node-4.log");
        try (var _ = new ServerSocket(ClusterFile.apiPort(first) + 6, 1, InetAddress.getByName(first.host()))) {
            onCluster("catalog", "add", "node-4").expect(0);
            while (!Files.readString(log).contains("cannot serve HTTP")) {
                Thread.sleep(100);
            }
        }
        up(4).expect(0);

        assertThat(log).content().containsOnlyOnce("listens on");
    }

    /** The restored catalog has a retention of its own, so even the default would be a change. */
    @Test
    void theRunningNodesOfARestoredClusterRefuseAnyRetention() throws Exception {
        Object[] withDefault = {"cluster", "up", "--data", "cluster", "--retention-days", 30};
        up(1).expect(0);
        reachline(withDefault).expect(0);
        stop();
        Files.delete(folder.resolve("cluster/nodes.json"));
        up(1).expect(0);

        assertThat(reachline(withDefault).expect(2).err()).contains("running nodes keep their retention");

        stop();
        reachline(withDefault).expect(0);
        reachline(withDefault).expect(0);
    }

    /** An earlier release left no file by which to tell its own catalog from another cluster's backup. */
    @Test
    void runningNodesInAnEarlierReleasesFolderTakeTheDefaultRetentionOnlyIfTheirCatalogHasIt() throws Exception {
        up(1).expect(0);
        Path layout = folder.resolve("cluster/nodes.json");
        byte[] withoutRetention = Files.readAllBytes(layout);
        Files.delete(folder.resolve("cluster/formed"));
        awaitRetention(30);
        upWithRetention(30).expect(0);
        stop();
        upWithRetention(2).expect(0);
        awaitRetention(2);
        stop();
        Files.write(layout, withoutRetention);
        up(1).expect(0);

        assertThat(upWithRetention(30).expect(2).err()).contains("running nodes keep their retention");

        up(1).expect(0);
        assertThat(layout).hasBinaryContent(withoutRetention);
    }

    @Test
    void theRunningNodesRefuseAnyRetentionAfterARestoreIntoAnotherClustersFolder() throws Exception {
        up(1).expect(0);
        stop();
        Path backup = Files.move(folder.resolve("cluster"), folder.resolve("backup"));
        up(1).expect(0);
        stop();
        for (String part : List.of("cluster.json", "node-1")) {
            Files.move(folder.resolve("cluster").resolve(part), folder.resolve("replaced-" + part));
            Files.move(backup.resolve(part), folder.resolve("cluster").resolve(part));
        }
        up(1).expect(0);

        CommandRun change = reachline("cluster", "up", "--data", "cluster", "--retention-days", 30);

        assertThat(change.expect(2).err()).contains("running nodes keep their retention");
    }

    @Test
    void aClusterWhoseFolderIsLostStartsFromTheConnectionFileAndOneCatalog() throws Exception {
        up(2).expect(0);
        String job = onCluster("check", "--json", PUSHER).results().getFirst().job();
        stop();
        Path lost = Files.move(folder.resolve("cluster"), folder.resolve("lost"));
        Files.createDirectories(folder.resolve("cluster/node-2"));
        Files.move(lost.resolve("cluster.json"), folder.resolve("cluster/cluster.json"));
        assertThat(up(2).expect(2).err()).contains("none of its members has a catalog");
        Files.move(lost.resolve("node-2/catalog"), folder.resolve("cluster/node-2/catalog"));

        up(2).expect(0);

        assertThat(onCluster("result", job).expect(1).out()).contains("8 states");
    }

    @Test
    void aMemberIsKnownByItsNameWhateverItsMachineIsCalled() throws Exception {
        up(1).expect(0);
        Path file = folder.resolve("cluster/cluster.json");
        Peer member = members().getFirst();
        ClusterFile.read(file)
                .withCatalog(List.of(new Peer(member.name(), member.host(), member.port(), member.host())))
                .write(file);

        CommandRun listing = reachline("cluster", "ps", "--json", "--data", "cluster");

        assertThat(new ObjectMapper().readTree(listing.out()).at("/0/catalog").asBoolean())
                .isTrue();
    }

    @Test
    void aReplacementOfTheOnlyListedMemberThatBrokeOffIsFinishedByTheSameCommand() throws Exception {
        up(4).expect(0);
        Path old = folder.resolve("old.json");
        ClusterFile.read(folder.resolve("cluster/cluster.json"))
                .withCatalog(members().subList(0, 1))
                .write(old);
        String[] replace = {"catalog", "replace", "node-1", "node-4", "--cluster", old.toString()};
        assertThat(breakOff(replace)).contains("interrupted");
        kill("node-1");

        reachline((Object[]) replace).expect(0);

        assertThat(ClusterFile.read(old).catalog())
                .extracting(Peer::name)
                .containsExactly("node-2", "node-3", "node-4");
        assertThat(Path.of(old + ".changing")).doesNotExist();
        reachline("status", "--cluster", old).expect(0);
    }

    @Test
    void aRecoveryThatBrokeOffIsFinishedByTheSameCommand() throws Exception {
        up(4).expect(0);
        String job = onCluster("check", "--json", PUSHER).results().getFirst().job();
        Peer first = members().getFirst();
        kill("node-2");
        kill("node-3");
        String[] recover = {
            "catalog",
            "recover",
            "node-4=" + first.host() + ":" + (first.port() + 6),
            "--cluster",
            folder.resolve("cluster/cluster.json").toString()
        };
        while (!breakOff(recover).contains("interrupted")) {
            Thread.sleep(200);
        }

        assertThat(reachline((Object[]) recover).expect(0).out()).contains("recovered already", "node-2, node-3");

        assertThat(members()).extracting(Peer::name).containsExactly("node-1", "node-4");
        assertThat(onCluster("result", job).expect(1).out()).contains("8 states");
    }

    @Test
    void aRecoveryOntoANewNodeAndThenItsReplacementAreEachFinishedByTheSameCommand() throws Exception {
        up(1).expect(0);
        String job = onCluster("check", "--json", PUSHER).results().getFirst().job();
        Peer lost = members().getFirst();
        stop();
        Files.move(
                folder.resolve("cluster/node-1/catalog"),
                Files.createDirectory(folder.resolve("heir")).resolve("catalog"));
        String file = folder.resolve("cluster/cluster.json").toString();
        Process heir = startNode("heir", lost.port() + 2);
        String[] recover = {"catalog", "recover", "heir=" + lost.host() + ":" + (lost.port() + 2), "--cluster", file};
        while (!breakOff(recover).contains("interrupted")) {
            Thread.sleep(200);
        }
        assertThat(members()).containsExactly(lost);

        reachline((Object[]) recover).expect(0);
        assertThat(members()).extracting(Peer::name).containsExactly("heir");

        startNode("next", lost.port() + 4);
        while (!onCluster("status").out().contains("next")) {
            Thread.sleep(200);
        }
        String[] replace = {"catalog", "replace", "heir", "next", "--cluster", file};
        assertThat(breakOff(replace)).contains("interrupted");
        heir.destroyForcibly().waitFor();
        assertThat(members()).extracting(Peer::name).containsExactly("heir");

        reachline((Object[]) replace).expect(0);
        assertThat(members()).extracting(Peer::name).containsExactly("next");
        assertThat(onCluster("result", job).expect(1).out()).contains("8 states");
    }

    private Process startNode(String name, int port) throws Exception {
        String options =
                "node --cluster cluster/cluster.json --name %1$s --data %1$s --host %2$s --port %3$d --threads 1 --memory 200m"
                        .formatted(name, members().getFirst().host(), port);
        ownNodes.add(new ProcessBuilder(
                        Stream.concat(Stream.of(Main.launcher().toString()), Stream.of(options.split(" ")))
                                .toList())
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .redirectOutput(folder.resolve(name + ".log").toFile())
                .start());
        return ownNodes.getLast();
    }

    /** Runs a command up to its first line of output, and returns its errors. */
    private static String breakOff(String... command) {
        PrintWriter ending = new PrintWriter(Writer.nullWriter()) {
            @Override
            public void println(String line) {
                throw new IllegalArgumentException("interrupted");
            }
        };
        StringWriter errors = new StringWriter();
        assertThat(Main.run(ending, new PrintWriter(errors, true), command)).isNotZero();
        return errors.toString();
    }

    private void kill(String node) throws Exception {
        long pid =
                Long.parseLong(Files.readString(folder.resolve("cluster/pids").resolve(node)));
        assertThat(ProcessHandle.of(pid).orElseThrow().destroyForcibly()).isTrue();
    }

    private int submitThroughTheApi(String key) throws Exception {
        String secret = ClusterFile.read(folder.resolve("cluster/cluster.json"))
                .credentials()
                .secret();
        String body = """
                {"key": "%s", "sources": {"main": "m", "files": {"m": ""}}}""".formatted(key);
        HttpRequest request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + (firstPort + 1) + "/api/v1/jobs"))
                .headers("Accept", "*/*", "Authorization", "Bearer " + secret)
                .POST(HttpRequest.BodyPublishers.ofString(body))
                .build();
        try (HttpClient client = HttpClient.newHttpClient()) {
            return client.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
        }
    }

    private List<Peer> members() throws Exception {
        return ClusterFile.read(folder.resolve("cluster/cluster.json")).catalog();
    }

    private CommandRun up(int nodes) throws Exception {
        return CommandRun.clusterUp(folder, nodes, firstPort);
    }

    private CommandRun upWithRetention(int days) throws Exception {
        return reachline("cluster", "up", "--data", "cluster", "--retention-days", days);
    }

    /** Returns once the catalog has stored it, which a later job shows. */
    private void awaitRetention(double days) throws Exception {
        while (!Files.readString(folder.resolve("cluster/logs/node-1.log")).contains("kept for " + days + " days")) {
            Thread.sleep(100);
        }
        onCluster("submit", PUSHER).expect(0);
    }

    private CommandRun onCluster(Object... arguments) throws Exception {
        return reachline(Stream.concat(Stream.of(arguments), Stream.of("--cluster", "cluster/cluster.json"))
                .toArray());
    }

    private CommandRun reachline(Object... arguments) throws Exception {
        return CommandRun.reachline(folder, arguments);
    }
}
