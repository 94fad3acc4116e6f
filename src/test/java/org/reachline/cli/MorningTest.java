package org.reachline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.check.Result;
import org.reachline.check.RevisionComparison;
import org.reachline.cluster.ClusterFile;
import org.reachline.cluster.node.Node;
import org.reachline.cluster.node.NodeConfig;
import org.reachline.cluster.web.ApiServer;
import org.reachline.platform.store.Release;
import org.reachline.platform.transport.Peer;
import org.reachline.testing.ReservedPorts;

/** What engineers ask of a night's results, on this machine and on a cluster of one node. */
@Timeout(300)
class MorningTest {
    private static final String LIBRARY = """
            module Lamp { place off = 1, lit  transition up : off -> lit  transition down : lit[1, inf] -> off }
            module Fuse { place whole = 1 }
            """;
    private static final String OLD = """
            import "../lib.tnces"
            configuration A { instance lamp : Lamp  invariant dark : lamp.off }
            configuration B { instance lamp : Lamp  invariant bright : lamp.lit }
            configuration C { instance lamp : Lamp }
            initial A
            switch toB : A -> B
            switch toC : B -> C
            """;
    private static final String REVISED = OLD.replace("invariant bright : lamp.lit", "")
            .replace("C { instance lamp : Lamp", "C { instance fuse : Fuse");

    @TempDir
    static Path home;

    private static Node node;
    private static ApiServer server;

    @TempDir
    Path folder;

    private Path old;
    private Path revised;

    @BeforeAll
    static void startCluster() throws IOException {
        Peer self = new Peer("only", "127.0.0.1", ReservedPorts.take(2), "here");
        ClusterFile cluster = ClusterFile.create(List.of(self));
        Node.formCatalog(cluster, home.resolve("node"));
        node = Node.start(
                new NodeConfig(cluster, self, self.host(), home.resolve("node"), 2, 256 << 20, Duration.ofDays(1)));
        server = new ApiServer(node.jobs(), cluster.credentials(), new InetSocketAddress(self.host(), 0));
        cluster.withCatalog(List.of(new Peer("only", self.host(), server.port() - 1, "here")))
                .write(home.resolve("cluster.json"));
    }

    @AfterAll
    static void stopCluster() throws IOException {
        server.close();
        node.close();
    }

    @BeforeEach
    void writeModels() throws IOException {
        write("lib.tnces", LIBRARY);
        old = write("base/main.tnces", OLD);
        revised = write("r1/main.tnces", REVISED);
    }

    @ParameterizedTest
    @CsvSource({"--data, --method=auto", "--cluster, --method=auto", "--cluster, --no-reuse", "--cluster, --fail-fast"})
    void aWaitThatASwitchNewlyEndsIsUnsureUntilItIsAccepted(String venue, String option) throws IOException {
        String plant = """
                module Bin { place room = 1, chips  transition fill : room[%d, %1$d] -> chips }
                module Shift { place early = 1, over  transition end : early[6, 6] -> over }
                configuration Night { instance lamp : Lamp }
                configuration Day { instance bin : Bin  instance shift : Shift  property fills : bin.room leads to bin.chips within 7 }
                urgent switch dusk : Day -> Night when shift.over  initial Day
                """ + LIBRARY;
        Path base = write("shifts/old.tnces", plant.formatted(2));
        Path slow = write("shifts/slow.tnces", plant.formatted(30));

        run("check", venue, option, "--new-only", "--against", base, write("shifts/quick.tnces", plant.formatted(3)))
                .expect(0);
        run("check", venue, option, "--new-only", "--against", base, slow).expect(3);
        List<Result> accepted = run(
                        "check", venue, option, "--new-only", "--json", "--accept=fills", "--against", base, slow)
                .expect(0)
                .results();
        assertThat(accepted.getFirst().against().accepted())
                .containsExactly(new RevisionComparison.Acceptance(
                        "fills", List.of("an urgent switch to Night newly ends the wait of property fills in Day")));
    }

    @Test
    void newOnlyPassesNoJobThatWasComparedWithNothing() throws IOException {
        Path model = write(
                "alone/main.tnces",
                "module Lamp { place lit = 1  transition blink : lit[1, 1] -> lit } configuration A { instance lamp : Lamp }");
        Path junit = folder.resolve("alone.xml");
        String job = run("submit", "--cluster", model).expect(0).out().strip();

        run("result", "--cluster", "--wait", job).expect(0);
        assertThat(run("result", "--cluster", "--new-only", "--junit", junit, job)
                        .expect(3)
                        .err())
                .contains("submitted with --against");
        assertThat(junit).content().contains("new findings", "<error");
    }

    @ParameterizedTest
    @CsvSource({"--data, --method=auto", "--cluster, --method=auto", "--cluster, --no-reuse"})
    void findingsAreNewKnownOrUnchecked(String venue, String method) {
        List<Result> results = run("check", venue, method, "--json", "--against", old, revised, old)
                .expect(1)
                .results();

        RevisionComparison against = results.getFirst().against();
        assertThat(against.modules()).containsExactly("B", "C");
        assertThat(against.fresh()).containsExactly("deadlock in C");
        assertThat(against.known()).containsExactly("A.dark");
        assertThat(against.fixed()).isEmpty();
        assertThat(against.unchecked()).containsExactly("B.bright");
        assertThat(results.getLast().against())
                .isEqualTo(new RevisionComparison(
                        List.of(),
                        List.of(),
                        List.of(),
                        List.of("A.dark", "B.bright"),
                        List.of(),
                        List.of(),
                        List.of(),
                        List.of(),
                        List.of(),
                        List.of(),
                        List.of(),
                        List.of(),
                        List.of(),
                        null));
    }

    @Test
    void theReportsLeadWithWhatIsNew() throws IOException {
        Path junit = folder.resolve("junit.xml");

        String text = run("check", "--data", "--junit", junit, "--against", old, revised)
                .expect(1)
                .out();

        assertThat(text)
                .startsWith(revised + ": NEW: deadlock in C\n  Edited:\n")
                .contains(
                        "C: added instance fuse : Fuse",
                        "to be fixed: B.bright",
                        "known: VIOLATES dark",
                        "Deadlock in C")
                .doesNotContain("Invariant dark violated");
        assertThat(Files.readString(junit))
                .containsSubsequence(
                        "name=\"new findings\"", "message=\"NEW: deadlock in C\"", "name=\"A\"", "known: ");
    }

    @Test
    void aCheckThatStopsEarlyClaimsNoFix() {
        RevisionComparison against = run("check", "--data", "--json", "--fail-fast", "--against", old, old)
                .expect(1)
                .results()
                .getFirst()
                .against();

        assertThat(against.known()).hasSize(1);
        assertThat(against.fresh()).isEmpty();
        assertThat(against.fixed()).isEmpty();
    }

    @Test
    void aFailedPropertyIsAFinding() throws IOException {
        Path dropping = write(
                "r2/main.tnces",
                OLD
                        + "configuration D { instance a : Lamp  instance b : Lamp  invariant both : a.off or b.off } configuration E extends D { remove b }");

        Result result = run("check", "--data", "--json", "--against", old, dropping)
                .expect(1)
                .results()
                .getFirst();

        assertThat(result.against().fresh()).containsExactly("no_invariant_dropped in E");
    }

    @Test
    void anOldModelWithoutAVerdictIsSaidToBeSo() throws IOException {
        Path endless =
                write("endless.tnces", "module M { place p  transition t : -> p } configuration C { instance m : M }");

        RevisionComparison against = run(
                        "check", "--data", "--json", "--max-states=1000", "--against", endless, revised)
                .expect(1)
                .results()
                .getFirst()
                .against();

        assertThat(against.error()).startsWith("failed: ");
        assertThat(against.fresh()).containsExactly("A.dark", "deadlock in C");
        assertThat(run("check", "--data", "--against", write("bad.tnces", "module {"), revised)
                        .expect(2)
                        .err())
                .contains("bad.tnces:1:8");
    }

    @ParameterizedTest
    @ValueSource(strings = {"modul X {}", "import \"missing.tnces\"", "import \"../broken.tnces\""})
    void aTypingErrorBecomesAnInvalidJob(String mistake) throws IOException {
        write("broken.tnces", "module {");
        Path typo = write("r2/main.tnces", OLD + mistake);
        Path junit = folder.resolve("junit.xml");

        CommandRun submitted = run("submit", "--cluster", typo).expect(2);
        Result result = run(
                        "result",
                        "--cluster",
                        "--wait",
                        "--json",
                        "--junit",
                        junit,
                        submitted.out().strip())
                .expect(2)
                .results()
                .getFirst();

        assertThat(((Result.Unanswered) result).error())
                .containsPattern("\\.tnces:\\d+:\\d+: ")
                .isSubstringOf(submitted.err());
        assertThat(Files.readString(junit)).contains("errors=\"1\"");
        assertThat(run("status", "--cluster", "--status", "invalid", "--since", "1h")
                        .out())
                .contains(result.job());
        assertThat(run("status", "--cluster", "--until", "2001-01-01").out()).doesNotContain(result.job());
    }

    @Test
    void aFolderGivesItsModelsAndNotItsLibraries() throws IOException {
        write("unused.tnces", LIBRARY);
        write(".git/old.tnces", "rubbish");
        write("r2/modes.tnces", "configuration A { instance lamp : Lamp }");
        Path split = write("r2/main.tnces", "import \"modes.tnces\" import \"../lib.tnces\"");
        Path empty = write("r3/main.tnces", "# nothing yet");

        CommandRun run = run("check", "--data", "--json", folder).expect(2);

        assertThat(run.results())
                .extracting(result -> Path.of(result.model()))
                .containsExactly(old, revised, split, empty);
        assertThat(run.err()).contains("left out 3 library files");
        assertThat(run("check", "--data", "--json", folder.resolve("lib.tnces"), old)
                        .expect(1)
                        .results())
                .hasSize(1);
        run("check", "--data", folder.resolve("lib.tnces")).expect(2);
    }

    @Test
    void filesThatImportEachOtherDoNotHideTheirFault() throws IOException {
        write("cycle/a.tnces", "import \"b.tnces\" configuration A { instance x : Unknown }");
        write("cycle/b.tnces", "import \"a.tnces\"");

        assertThat(run("check", "--data", old, folder.resolve("cycle"))
                        .expect(2)
                        .err())
                .contains("Unknown");
    }

    @ParameterizedTest
    @ValueSource(strings = {"--data", "--cluster"})
    void aTimeLimitEndsACheck(String venue) throws IOException {
        String lamps = IntStream.range(0, 36)
                .mapToObj(lamp -> "instance l" + lamp + " : Lamp ")
                .collect(Collectors.joining());
        Path large = write("large/main.tnces", "import \"../lib.tnces\" configuration C { " + lamps + "}");

        Result result = run("check", venue, "--json", "--no-reuse", "--time-limit", "0.2", large)
                .expect(3)
                .results()
                .getFirst();

        assertThat(((Result.Decided) result).error()).isEqualTo("the time limit of 0.2 s has passed");
    }

    /** The search meets the violation after 2,000 states, which is more than a failed job's own brief search visits. A check that keeps its graph has no walks. */
    @ParameterizedTest
    @ValueSource(strings = {"--data", "--cluster"})
    void aTimeLimitKeepsWhatTheSearchHasMet(String venue) throws IOException {
        List<String> lamps = IntStream.range(0, 60).mapToObj(lamp -> "l" + lamp).toList();
        Path large = write(
                "large/main.tnces",
                "module L { place off = 1, lit  transition light : off -> lit } configuration C { %s invariant few : %s < 4 }"
                        .formatted(
                                lamps.stream()
                                        .map(lamp -> "instance " + lamp + " : L ")
                                        .collect(Collectors.joining()),
                                lamps.stream().map(lamp -> lamp + ".lit").collect(Collectors.joining(" + "))));

        Result result = run("check", venue, "--json", "--no-reuse", "--keep-graph", "--time-limit", "5", large)
                .expect(3)
                .results()
                .getFirst();

        assertThat(((Result.Unanswered) result).counterexamples())
                .singleElement()
                .satisfies(found -> {
                    assertThat(found.invariant()).isEqualTo("few");
                    assertThat(found.trace()).hasSizeGreaterThanOrEqualTo(4);
                });
    }

    @Test
    void aMembersHostNameMayHoldAnUnderscore() throws Exception {
        Path hosts = write("hosts", "127.0.0.1 plant_server\n");
        Path file = folder.resolve("named.json");
        ClusterFile.read(home.resolve("cluster.json"))
                .withCatalog(List.of(new Peer("only", "plant_server", server.port() - 1, "here")))
                .write(file);

        CommandRun status = CommandRun.launch(
                folder,
                Path.of(System.getProperty("java.home"), "bin", "java"),
                "-Djdk.net.hosts.file=" + hosts,
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName(),
                "status",
                "--cluster",
                file);

        assertThat(status.expect(0).out()).contains("leader", Release.version());
    }

    private Path write(String name, String text) throws IOException {
        Path file = folder.resolve(name);
        Files.createDirectories(file.getParent());
        return Files.writeString(file, text);
    }

    private static CommandRun run(String command, String venue, Object... arguments) {
        Path place = home.resolve(venue.equals("--data") ? "data" : "cluster.json");
        return CommandRun.of(Stream.concat(Stream.of(command, venue, place), Stream.of(arguments))
                .toArray());
    }
}
