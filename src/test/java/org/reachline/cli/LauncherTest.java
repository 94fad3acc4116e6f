package org.reachline.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.check.Result;
import org.reachline.check.Status;
import org.reachline.cluster.ClusterFile;
import org.reachline.testing.DuckDb;

/** Uses Reachline as it is installed: the release archive, unpacked outside the checkout and called through a link. */
@Execution(ExecutionMode.CONCURRENT)
class LauncherTest {
    @TempDir
    static Path folder;

    private static Path pusher;

    @BeforeAll
    static void install() throws Exception {
        String archive = CommandRun.launch(folder, Path.of("scripts/release").toAbsolutePath(), folder)
                .expect(0)
                .out()
                .strip();
        Path home = Files.createDirectory(folder.resolve("installed here"));
        CommandRun.launch(folder, "tar", "-xzf", archive, "-C", home, "--strip-components", "1")
                .expect(0);
        Files.createSymbolicLink(folder.resolve("reachline"), home.resolve("reachline"));
        pusher = home.resolve("examples/pusher.tnces");
    }

    @Test
    void aSecondReleaseUnderAStrictUmaskInstallsForEveryUser(@TempDir Path again) throws Exception {
        Files.createFile(again.resolve("reachline-0.6.0+1a2b3c4d.tar.gz"));
        String steps = "umask 027 && \"$0\" . >&2 && tar -tvzf reachline-*.tar.gz";

        CommandRun run = CommandRun.launch(
                again, "bash", "-c", steps, Path.of("scripts/release").toAbsolutePath());

        assertThat(run.expect(0).out().lines())
                .isNotEmpty()
                .allMatch(line -> line.matches("(.r.xr-xr-x|.r.-r--r--) .*"));
        assertThat(again.resolve("earlier/reachline-0.6.0+1a2b3c4d.tar.gz")).exists();
    }

    @Test
    void aHeapOfFixedSizeCostsNoVerdict() throws Exception {
        Path untimed = Files.writeString(folder.resolve("untimed.tnces"), """
                module Order { place todo = 99, done  transition make : todo -> done }
                configuration A { instance a : Order  instance b : Order }
                """);
        List<String> fixed = List.of("env", "REACHLINE_JAVA_OPTIONS=-Xms1g -Xmx1g", "./reachline");

        CommandRun run = launch(fixed, "check", untimed, "--no-reuse", "--threads", 1, "--memory", "256m");

        assertThat(run.expect(1).out()).contains("10,000 states");
    }

    @Test
    void aLogHasNoControlCharacterOfAName() throws Exception {
        CommandRun run =
                reachline("check", pusher, "--threads", 1, "--memory", "64m", "--data", pusher + "/odd\u001b[2J");

        assertThat(run.expect(1).err())
                .containsPattern("Cannot write.*odd.\\[2J")
                .doesNotContain("\u001b");
    }

    @Test
    void aColonInTheInstallationsPathIsNamedAsTheCause() throws Exception {
        String script = "mkdir a:b && cp -L reachline a:b && a:b/reachline --version";

        assertThat(launch(List.of("sh", "-c", script)).expect(3).err()).contains("a:b", "colon");
    }

    @Test
    void aUserWithoutAHomeGetsNoCacheInTheWorkingFolder(@TempDir Path work) throws Exception {
        String script =
                "cd \"$0\"; REACHLINE_JAVA_OPTIONS='-Duser.home=?' \"$OLDPWD/reachline\" check \"$1\" --threads 1 --memory 64m";

        launch(List.of("env", "-u", "HOME", "-u", "XDG_CACHE_HOME", "sh", "-c", script), work, pusher)
                .expect(1);

        assertThat(work).isEmptyDirectory();
    }

    @Test
    void aJvmThatCannotStartGivesNoVerdict() throws Exception {
        for (String command : List.of("check", "node")) {
            CommandRun run = launch(List.of("env", "REACHLINE_JAVA_OPTIONS=-Xmx8gb", "./reachline"), command, pusher);

            assertThat(run.expect(3).err()).contains("Invalid maximum heap size", "Java virtual machine failed");
        }
    }

    @ParameterizedTest
    @CsvSource({"., $latin/pusher.tnces", "$latin, pusher.tnces"})
    void aModelWhosePathIsNotUtf8IsNotJustCalledMissing(String from, String model) throws Exception {
        CommandRun run = besideLatinFolder("cd %s; $reachline check %s $small".formatted(from, model));

        assertThat(run.expect(2).err()).contains("not UTF-8");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "$reachline check pusher.tnces $small --junit $latin.xml",
                "$reachline check pusher.tnces --data $latin",
                "cd $latin; $reachline export \"$0\" $small -o graph.aut"
            })
    void anOutputWhosePathIsNotUtf8IsRefusedAndNotWrittenElsewhere(String command) throws Exception {
        CommandRun run = besideLatinFolder("(" + command + "); echo $?; ls -b");

        assertThat(run.out().lines()).containsExactly("2", "caf\\351", "pusher.tnces");
        assertThat(run.err()).contains("not UTF-8");
    }

    @Test
    void aNameMayHoldTheReplacementCharacterItself() throws Exception {
        besideLatinFolder(
                        "name=$'\\xef\\xbf\\xbd.xml'; $reachline check pusher.tnces $small --junit $name; test -f $name")
                .expect(0);
    }

    @Test
    void aCommandThatIsKilledInItsFirstStartLeavesAnErrorForAReport() throws Exception {
        String script = """
                mkdir killed && cd killed && cp -r "../installed here"/{reachline,scripts} . && ln -s "../installed here/lib" .
                echo 'kill -KILL $LAUNCHER' >scripts/start-cache
                echo '<testsuites errors="0"/>' >report.xml && ln report.xml archived.xml
                (export LAUNCHER=$BASHPID REACHLINE_START_CACHE=on; exec ./reachline check "$0" --junit report.xml); exit $?
                """;

        CommandRun.launch(folder, "bash", "-c", script, pusher).expect(137);

        assertThat(folder.resolve("killed/report.xml")).content().contains("errors=\"1\"", "has not reached its end");
        assertThat(folder.resolve("killed/archived.xml")).content().contains("errors=\"0\"");
    }

    @Test
    void makingTheStartCacheDeletesOnlyOldStartCaches() throws Exception {
        String script = """
                mkdir -p tidy/cache/{123,work-abcdef} && cd tidy && cp -r "../installed here/scripts" . && ln -s "../installed here/lib" .
                export JAVA_HOME=$0 && echo 'echo 2' >scripts/count-cores
                old=$("$PWD/scripts/start-cache" make false old)
                test -d "$old" && touch -d '40 days ago' cache/notes.txt cache/* || exit
                rm -r "$("$PWD/scripts/start-cache" make false new)" && ls cache
                """;

        assertThat(CommandRun.launch(folder, "bash", "-c", script, System.getProperty("java.home"))
                        .expect(0)
                        .out()
                        .lines())
                .containsExactly("123", "notes.txt", "work-abcdef");
    }

    @Test
    void aJvmThatCannotStartLeavesNoEarlierJUnitReport() throws Exception {
        Path report = Files.writeString(folder.resolve("green.xml"), "<?xml version='1.0'?><testsuites errors='0'/>");
        Path model = Files.copy(pusher, folder.resolve("mistaken.tnces"));
        List<String> broken = List.of("env", "REACHLINE_JAVA_OPTIONS=-Xbad", "./reachline");

        launch(broken, "check", "--junit=" + report, "--junit", model).expect(3);

        assertThat(report).content().contains("errors=\"1\"").doesNotContain("errors='0'");
        assertThat(model).hasSameTextualContentAs(pusher);
    }

    @ParameterizedTest
    @CsvSource({"--memory 512m, 865", "--memory=0.5GiB, 865", "--memory 536870912, 865", "--memory 8m, 361"})
    void theHeapIsLimitedToTheMemoryAndALittleMore(String option, long mebibytes) throws Exception {
        String script =
                "REACHLINE_JAVA_OPTIONS=-XX:+PrintFlagsFinal ./reachline check \"$0\" $1 2>&1 | grep -w MaxHeapSize";
        String flag =
                CommandRun.launch(folder, "sh", "-c", script, pusher, option).out();

        assertThat(Long.parseLong(flag.replaceAll("\\D", "")) >> 20).isBetween(mebibytes - 8, mebibytes + 8);
    }

    @Test
    void theCollectorStartsNoThreadOnceTheCommandRuns() throws Exception {
        String options = "REACHLINE_JAVA_OPTIONS=-XX:ActiveProcessorCount=4 -Xlog:gc+task=trace:file="
                + folder.resolve("collector.log");
        launch(List.of("env", options, "./reachline"), "check", pusher).expect(1);

        assertThat(Files.readAllLines(folder.resolve("collector.log")).getFirst())
                .endsWith("using 4 out of 4 workers");
    }

    @Test
    void aQueryHasTheHeapOfACheck() throws Exception {
        String script = "REACHLINE_JAVA_OPTIONS=-XX:+PrintFlagsFinal ./reachline query \"$0\" deadlock --memory 8m 2>&1"
                + " | grep -w MaxHeapSize";
        String flag = CommandRun.launch(folder, "sh", "-c", script, pusher).out();

        assertThat(Long.parseLong(flag.replaceAll("\\D", "")) >> 20).isBetween(353L, 369L);
    }

    @Test
    void theCallersShellOptionsChangeNoExitCode() throws Exception {
        String options = "SHELLOPTS=errexit:noglob:pipefail:noclobber";

        launch(List.of("env", options, "./reachline"), "check", pusher).expect(1);
        launch(List.of("env", options, "REACHLINE_JAVA_OPTIONS=-Xbad", "./reachline"), "check", pusher)
                .expect(3);
    }

    @Test
    void theCallersDescriptorsStayTheCallers() throws Exception {
        String script = "./reachline check /dev/fd/10 --junit /dev/fd/9 --threads 1 --memory 64m 9>nine.xml 10<\"$0\"";

        CommandRun.launch(folder, "bash", "-c", script, pusher).expect(1);

        assertThat(folder.resolve("nine.xml")).content().contains("<failure");
    }

    @Test
    void aZoneWestOfGreenwichIsTakenAsTheSystemTakesIt() throws Exception {
        String log = "REACHLINE_JAVA_OPTIONS=-XshowSettings:locale";

        assertThat(launch(List.of("env", "TZ=GMT+5", log, "./reachline"), "--version")
                        .err())
                .contains("GMT-05:00");
    }

    @Test
    void anImportFindsAFileWhoseAccentsAreDecomposedUnlessAnotherHasThemComposed() throws Exception {
        String script = """
                mkdir accents; name=$(printf 'Fo\\314\\210rderer.tnces')
                cp "$0" accents/$name; echo "import \\"$name\\"" >accents/main.tnces
                ./reachline check accents/main.tnces >/dev/null; echo $?
                cp "$0" accents/$(printf 'F\\303\\266rderer.tnces')
                ./reachline check accents/main.tnces; echo $?
                rm -r accents
                """;

        CommandRun run = CommandRun.launch(folder, "sh", "-c", script, pusher);

        assertThat(run.out()).isEqualTo("1\n2\n");
        assertThat(run.err()).contains("ambiguous");
    }

    @ParameterizedTest
    @CsvSource({"TERM, 143", "KILL, 137"})
    void aSignalToTheLauncherEndsTheJvm(String signal, int exitCode) throws Exception {
        // Opening the report waits for the JVM to run, and reading its errors to the end waits for it to end.
        String script = """
                mkfifo report-$1 trace-$1
                ./reachline export "$0" -o report-$1 2>trace-$1 & launcher=$!
                exec 3<trace-$1 4<report-$1
                kill -$1 $launcher; wait $launcher; echo $?
                cat <&3 >/dev/null
                """;
        String places = IntStream.range(0, 16)
                .mapToObj(n -> "place a%d = 1, b%<d  transition t%<d : a%<d -> b%<d".formatted(n))
                .collect(Collectors.joining("\n"));
        Path tooLargeForAPipe = Files.writeString(
                folder.resolve("wide.tnces"), "module M { " + places + " } configuration C { instance m : M }");

        assertThat(CommandRun.launch(folder, "bash", "-c", script, tooLargeForAPipe, signal)
                        .out())
                .isEqualTo(exitCode + "\n");
    }

    @Test
    void outputsThatTheCallerOpenedAreAddedTo() throws Exception {
        String script = """
                { echo first; ./reachline check "$0" --junit /dev/stdout; echo second; } >ci.log
                ./reachline export "$0" -o /dev/fd/3 3>>ci.log
                echo third >>ci.log
                """;

        CommandRun.launch(folder, "sh", "-c", script, pusher).expect(0);

        assertThat(folder.resolve("ci.log"))
                .content()
                .containsSubsequence("first", "DEADLOCK", "</testsuites>\nsecond", "des (0, 9, 8)", "third");
    }

    @Test
    void theCheckoutRunsFromAnyFolder() throws Exception {
        CommandRun help = CommandRun.launch(
                folder, "env", "REACHLINE_START_CACHE=off", Path.of("reachline").toAbsolutePath(), "--help");

        assertThat(help.expect(0).out()).contains("check", "cluster", "generate");
    }

    @Test
    void checksAFileNamedInAnotherScriptFromTheStartCache() throws Exception {
        String script =
                "name=$(printf 'Schieber-\\303\\274.tnces'); cp \"$0\" $name; ./reachline check $name; echo $?; rm $name";

        assertThat(CommandRun.launch(folder, "sh", "-c", script, pusher).out())
                .startsWith("Schieber-ü.tnces: DEADLOCK")
                .endsWith("\n1\n");
        // With this mode, the JVM fails instead of starting without the cache.
        CommandRun.launch(folder, "env", "REACHLINE_JAVA_OPTIONS=-XX:AOTMode=on", "./reachline", "--version")
                .expect(0);
        try (Stream<Path> files = Files.walk(folder.resolve("installed here/cache"))) {
            assertThat(files.map(file -> file.getFileName().toString()))
                    .contains("local.aot", "client.aot", "node.aot");
        }
    }

    @Test
    void aClusterOfProcessesAnswersAndOutlivesItsLeader() throws Exception {
        try {
            reachline("cluster", "up", "--nodes", 3, "--threads", 1, "--data", "cluster")
                    .expect(0);
            assertThat(Files.getPosixFilePermissions(clusterFile()))
                    .isEqualTo(PosixFilePermissions.fromString("rw-------"));
            Path broken =
                    Files.writeString(folder.resolve("broken.tnces"), "configuration Only { instance a : Absent }");
            assertThat(onCluster("check", "--json", "--no-reuse", "--spread", 3, broken, pusher)
                            .expect(2)
                            .results())
                    .extracting(Result::status)
                    .containsExactly(Status.INVALID, Status.COMPLETE);
            List<String> jobs =
                    onCluster("submit", broken, pusher).expect(2).out().lines().toList();
            assertThat(jobs).hasSize(2);
            String job = jobs.getLast();

            String leader = json(onCluster("status", "--json")).get("leader").asText();
            kill(leader);

            assertThat(onCluster("result", "--wait", job).expect(1).out())
                    .contains("8 states, 9 edges", "switch derate");
            assertThat(onCluster("cancel", job).expect(0).out()).contains("had already ended");
            onCluster("result", "unknown").expect(2);
            onCluster("export", "--job", job, "-o", "graph.aut").expect(0);
            assertThat(folder.resolve("graph.aut")).content().startsWith("des (0, 9, 8)");
            reachline("cluster", "up", "--nodes", 3, "--data", "cluster").expect(0);
            assertThat(nodes().findValues("pid")).hasSize(3).allMatch(JsonNode::isNumber);
        } finally {
            reachline("cluster", "down", "--data", "cluster").expect(0);
        }
        assertThat(nodes().findValues("pid")).hasSize(3).allMatch(JsonNode::isNull);
        assertThat(folder.resolve("cluster/logs/node-1.log"))
                .content()
                .doesNotContain(ClusterFile.read(clusterFile()).credentials().secret());
    }

    /** Follows "Backups" in docs/operations.md. */
    @Test
    void aBackupOfOneMemberRestoresTheWholeCluster() throws Exception {
        Object[] up = {"cluster", "up", "--nodes", 3, "--threads", 1, "--data", "restored"};
        List<String> client = List.of("env", "REACHLINE_CLUSTER=restored/cluster.json", "./reachline");
        try {
            reachline(up).expect(0);
            String job = launch(client, "submit", pusher).expect(0).out().strip();
            String result =
                    launch(client, "result", "--wait", "--json", job).expect(1).out();
            reachline("cluster", "down", "--data", "restored").expect(0);
            launch(List.of("cp", "-a"), "restored/node-2/catalog", "backup").expect(0);
            reachline(up).expect(0);
            String lost = launch(client, "submit", pusher).expect(0).out().strip();

            reachline("cluster", "down", "--data", "restored").expect(0);
            launch(List.of("bash", "-c"), "rm -r restored/node-*/* && cp -a backup restored/node-1/catalog")
                    .expect(0);
            reachline(up).expect(0);
            assertThat(launch(client, "result", "--json", job).expect(1).out()).isEqualTo(result);
            assertThat(launch(client, "result", lost).expect(3).err()).contains("no such job", "has gone back");
            launch(client, "check", pusher).expect(1);
        } finally {
            reachline("cluster", "down", "--data", "restored").expect(0);
        }
    }

    @Test
    void aLocalClusterRemembersItsRetention() throws Exception {
        List<String> up = List.of("./reachline", "cluster", "up", "--nodes", "1", "--threads", "1", "--data", "brief");
        List<String> client = List.of("env", "REACHLINE_CLUSTER=brief/cluster.json", "./reachline");
        try {
            launch(up, "--retention-days", 0).expect(2);
            launch(up, "--retention-days", 0.00001).expect(0);
            launch(up, "--retention-days", 90).expect(2);
            reachline("cluster", "down", "--data", "brief").expect(0);
            launch(up).expect(0);
            String job = launch(client, "submit", pusher).expect(0).out().strip();
            assertTimeoutPreemptively(Duration.ofMinutes(2), () -> {
                while (launch(client, "result", job).exitCode() != 2) {
                    Thread.sleep(200);
                }
            });
        } finally {
            reachline("cluster", "down", "--data", "brief").expect(0);
        }
    }

    @Test
    void aNodeNeedsNoTemporaryFolderForItsNativeLibraries() throws Exception {
        List<String> program = List.of("env", "REACHLINE_JAVA_OPTIONS=-Djava.io.tmpdir=/dev/null", "./reachline");
        try {
            launch(program, "cluster", "up", "--nodes", 1, "--threads", 1, "--data", "alone")
                    .expect(0);
            reachline("check", "--cluster", "alone/cluster.json", pusher).expect(1);
        } finally {
            reachline("cluster", "down", "--data", "alone").expect(0);
        }
    }

    @Test
    void aLocaleWithDigitsOfItsOwnChangesNothing() throws Exception {
        List<String> persian =
                List.of("env", "REACHLINE_JAVA_OPTIONS=-Duser.language=fa -Duser.country=IR", "./reachline");

        String model = launch(persian, "generate", "deep", "--levels", 20, "-o", "persian")
                .expect(0)
                .out()
                .strip();

        assertThat(launch(persian, "check", "--json", "--threads=1", model, pusher)
                        .results())
                .extracting(Result::status)
                .containsOnly(Status.COMPLETE);
    }

    @Test
    void aDamagedStartCacheIsNeverUsedAndIsMadeAgain() throws Exception {
        // This JVM only writes the caches that it is asked for, and says which it is given.
        String script = """
                mkdir -p damaged/jdk/bin && cd damaged && cp -r "../installed here"/{reachline,scripts} . && ln -s "../installed here/lib" .
                export REACHLINE_START_CACHE=on && echo 'echo 2' >scripts/count-cores
                echo "echo '$PWD/jdk'" >scripts/find-jdk && touch jdk/release
                cat >jdk/bin/java <<'END'
                #!/usr/bin/env bash
                for word; do
                  [[ $word == -XX:AOTCache=* ]] || continue
                  if [[ $* == *AOTMode=create* ]]; then echo -n sound >"${word#*=}"; else cat "${word#*=}"; fi
                done
                echo .
                END
                chmod +x jdk/bin/java
                ./reachline check; echo -n sounD >cache/*/local.aot; ./reachline check; ./reachline check
                """;

        assertThat(CommandRun.launch(folder, "bash", "-c", script).out().lines())
                .containsExactly("sound.", ".", "sound.");
    }

    @Test
    void theStepsOfAnExportNeedNotFitIntoTheHeap() throws Exception {
        String sensors = IntStream.range(0, 17)
                .mapToObj(n -> "instance " + "sensor".repeat(10) + n + " : Sensor")
                .collect(Collectors.joining("\n"));
        Path model = Files.writeString(
                folder.resolve("sensors.tnces"),
                "firing concurrent  module Sensor { place idle = 1  transition poll : idle -> idle } configuration C { "
                        + sensors + " }");

        launch(
                        List.of("env", "REACHLINE_JAVA_OPTIONS=-Xmx300m", "./reachline"),
                        "export",
                        model,
                        "-o",
                        "sensors.parquet",
                        "--threads=1",
                        "--memory=64m")
                .expect(0);

        assertThat(DuckDb.query(
                        folder.resolve("sensors.parquet"),
                        "select count(*), count(distinct label) from edges join steps using (step)"))
                .containsExactly("131071|131071");
    }

    @Test
    void theFilesOfAllModelsNeedNotFitIntoTheHeapAtOnce() throws Exception {
        Path night = Files.createDirectory(folder.resolve("large night"));
        Path net = Files.writeString(
                night.resolve("0.pnml"),
                "<pnml><net id='n'><place id='p'/>" + "<!-- layout -->".repeat(200_000) + "</net></pnml>");
        for (int revision = 1; revision < 120; revision++) {
            Files.createLink(night.resolve(revision + ".pnml"), net);
        }

        assertThat(launch(
                                List.of(
                                        "env",
                                        "REACHLINE_JAVA_OPTIONS=-Xmx250m -XX:ActiveProcessorCount=2",
                                        "./reachline"),
                                "check",
                                night,
                                "--json",
                                "--threads=1",
                                "--memory=64m")
                        .results())
                .hasSize(120)
                .extracting(Result::status)
                .containsOnly(Status.COMPLETE);
    }

    @Test
    void askingForHelpLeavesAReport() throws Exception {
        Path report = Files.writeString(folder.resolve("helped.xml"), "<testsuites errors='0'/>");

        reachline("check", "--junit", report, "--help").expect(0);

        assertThat(report).hasContent("<testsuites errors='0'/>");
    }

    private static void kill(String name) throws Exception {
        JsonNode node = nodes().valueStream()
                .filter(one -> one.get("name").asText().equals(name))
                .findFirst()
                .orElseThrow();
        assertThat(ProcessHandle.of(node.get("pid").asLong()).orElseThrow().destroyForcibly())
                .isTrue();
    }

    private static JsonNode nodes() throws Exception {
        return json(reachline("cluster", "ps", "--data", "cluster", "--json"));
    }

    /** Runs a script in a new folder. That and its folder {@code $latin} both hold the pusher. */
    private static CommandRun besideLatinFolder(String script) throws Exception {
        String setUp = """
                reachline=$PWD/reachline latin=$'caf\\xe9'
                cd "$(mktemp -d -p "$PWD")" && mkdir $latin && cp "$0" . && cp "$0" $latin || exit 9
                small="--threads 1 --memory 64m --data $PWD/data"
                """;
        return launch(List.of("bash", "-c", setUp + script), pusher);
    }

    private static JsonNode json(CommandRun run) throws IOException {
        return new ObjectMapper().readTree(run.expect(0).out());
    }

    private static Path clusterFile() {
        return folder.resolve("cluster/cluster.json");
    }

    private static CommandRun onCluster(Object... arguments) throws Exception {
        return launch(List.of("env", "REACHLINE_CLUSTER=" + clusterFile(), "./reachline"), arguments);
    }

    private static CommandRun reachline(Object... arguments) throws Exception {
        return launch(List.of("./reachline"), arguments);
    }

    private static CommandRun launch(List<String> program, Object... arguments) throws Exception {
        return CommandRun.launch(
                folder, Stream.concat(program.stream(), Stream.of(arguments)).toArray());
    }
}
