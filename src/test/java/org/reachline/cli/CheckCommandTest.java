package org.reachline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.check.Result;
import org.reachline.check.Status;
import org.reachline.testing.Models;
import org.w3c.dom.Element;

class CheckCommandTest {
    private static final String LAMP = """
            module Lamp { place off = 1, lit  transition up : off -> lit  transition down : lit[1, inf] -> off }
            configuration Only { instance lamp : Lamp }
            """;

    @TempDir
    Path folder;

    private Path pusher;
    private Path lamp;

    @BeforeEach
    void writeModels() throws IOException {
        pusher = Files.writeString(folder.resolve("pusher.tnces"), Models.PUSHER);
        lamp = Files.writeString(folder.resolve("lamp.tnces"), LAMP);
    }

    @Test
    void controlAndDirectionCharactersInNamesAreNotPrinted() throws IOException {
        Path net = Files.writeString(
                folder.resolve("net\u001b.pnml"),
                "<pnml><net><place id='a&#x9b;&#x202e;b' initialMarking='1'/></net></pnml>");

        assertThat(check(net).expect(1).out()).contains("a\uFFFD\uFFFDb").doesNotContain("\u001b");
    }

    @Test
    void jsonHasTheDocumentedNames() throws IOException {
        JsonNode result = new ObjectMapper()
                .readTree(check("--json", "--no-reuse", pusher).expect(1).out());

        assertThat(result.fieldNames())
                .toIterable()
                .contains("model", "job", "status", "states", "edges", "deadlock", "configurations", "work");
        assertThat(result.get("status").asText()).isEqualTo("complete");
        assertThat(result.get("states").asInt()).isEqualTo(8);
        assertThat(result.get("edges").asInt()).isEqualTo(9);
        assertThat(result.at("/configurations/1/counterexamples/0/trace/3").toString())
                .isEqualTo("{\"wait\":0,\"switch\":\"derate\"}");
        assertThat(result.get("work").fieldNames())
                .toIterable()
                .contains(
                        "explored_states",
                        "components_built",
                        "components_reused",
                        "configurations_reused",
                        "resumed_states",
                        "bytes_sent",
                        "cpu_seconds",
                        "started_millis",
                        "seconds");
    }

    @Test
    void textTellsTimeTransitionsChangesAndWhatEachModuleWaitsFor() {
        assertThat(check(pusher).expect(1).out())
                .contains(
                        "DEADLOCK in 1 of 2 configurations",
                        "8 states, 9 edges",
                        "Deadlock in Slow, after 7 steps, at time 12")
                .containsPattern("7 +12 +ctl.wear +-ctl.holding \\+ctl.worn")
                .containsPattern("cyl: .*ctl.release");
    }

    @Test
    void aSecondCheckSaysThatItReusedTheFirst() {
        check(lamp).expect(0);

        assertThat(check(lamp).expect(0).out()).containsPattern("Only +2 +2 +ok +reused");
    }

    @Test
    void aLongCounterexampleKeepsItsStartAndItsEnd() throws IOException {
        Path countdown = Files.writeString(folder.resolve("countdown.tnces"), """
                module Clock { place left = 100  transition tick : left[1, inf] -> }
                configuration Only { instance clock : Clock  invariant some_left : clock.left >= 1 }
                """);

        assertThat(check(countdown).expect(1).out())
                .contains("60 steps left out", "false with clock.left = 0")
                .containsPattern("10 +10 +clock.tick")
                .containsPattern("100 +100 +clock.tick")
                .doesNotContainPattern("50 +50 +clock.tick");
    }

    @Test
    void badModelsHoldUpNoOtherAndTheHighestCodeCounts() throws IOException {
        Path broken = Files.writeString(folder.resolve("broken.tnces"), "module {");
        Path unbounded = Files.writeString(folder.resolve("unbounded.tnces"), """
                module Tap { place sink  transition drip : -> sink }
                configuration Only { instance tap : Tap }
                """);

        assertThat(check("--json", broken, lamp, folder.resolve("absent.tnces"))
                        .expect(2)
                        .results())
                .extracting(Result::status)
                .containsExactly(Status.INVALID, Status.COMPLETE, Status.INVALID);
        assertThat(check("--json", "--max-states", "1e4", unbounded, broken, pusher)
                        .expect(3)
                        .results())
                .extracting(Result::status)
                .containsExactly(Status.FAILED, Status.INVALID, Status.COMPLETE);
    }

    @Test
    void failFastGivesACounterexampleAndNoCounts() {
        CommandRun run = check("--json", "--fail-fast", pusher).expect(1);

        assertThat(run.results()).singleElement().isInstanceOf(Result.Stopped.class);
        assertThat(run.out()).doesNotContain("\"states\"");
    }

    @Test
    void junitHasACaseForEachConfigurationAndPropertyAndKeepsNamesAsText() throws Exception {
        Path odd = folder.resolve("<a&\"b\u0007>.tnces");
        Path junit = folder.resolve("reports/junit.xml");

        check("--junit", junit, pusher, lamp, odd).expect(2);

        Element suites = DocumentBuilderFactory.newDefaultInstance()
                .newDocumentBuilder()
                .parse(junit.toFile())
                .getDocumentElement();
        assertThat(Stream.of("tests", "failures", "errors").map(suites::getAttribute))
                .containsExactly("14", "1", "1");
        assertThat(suites.getElementsByTagName("failure").item(0).getTextContent())
                .contains("switch derate");
        assertThat(((Element) suites.getElementsByTagName("testsuite").item(2)).getAttribute("name"))
                .endsWith("<a&\"b\uFFFD>.tnces");
    }

    @Test
    void everyTraceGetsAFileOfItsOwnThatReplays() throws IOException {
        Path traces = folder.resolve("traces");

        check("--traces", traces, pusher, pusher).expect(1);

        try (Stream<Path> files = Files.list(traces)) {
            assertThat(files)
                    .hasSize(2)
                    .allSatisfy(trace -> CommandRun.of("replay", pusher, trace).expect(0));
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "--threads=0",
                "--memory=lots",
                "--method=guess",
                "--spread=3",
                "--max-states=0",
                "--checkpoint-every=-1",
                "--cluster=absent.json",
                "--colour"
            })
    void badUsageIsNamedAndExitsWithTwo(String option) {
        CommandRun run = check(option, lamp).expect(2);

        assertThat(run.out()).isEmpty();
        assertThat(run.err()).startsWith("reachline: ").doesNotContain("Exception");
    }

    @Test
    void anEmptyClusterOptionSaysThatTheCheckIsLocal() {
        assertThat(check("--cluster", "", lamp).err()).containsOnlyOnce("--cluster is empty");
        assertThat(check(lamp).err()).doesNotContain("--cluster");
    }

    private CommandRun check(Object... arguments) {
        return CommandRun.of(Stream.concat(Stream.of("check", "--data", folder.resolve("data")), Stream.of(arguments))
                .toArray());
    }
}
