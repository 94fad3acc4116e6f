package org.reachline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a user gets for a built-in property, and from a check that ends without a verdict. */
final class FindingsTest {
    private static final String WORN_MILL = """
            module Mill(t) { place idle = 1, busy
              transition load : idle[5, inf] -> busy  transition done : busy[t, inf] -> idle }
            module Lamp { place lit = 1  transition blink : lit[1, inf] -> lit }
            configuration New { instance mill : Mill(30)  instance lamp : Lamp }
            configuration Worn extends New { instance mill : Mill(45) }
            initial New
            switch wear : New -> Worn when %s
            """;
    private static final String CHEAP_PRESS = """
            module Part { place a = 1, b  transition go : a[1, inf] -> b  transition back : b[1, inf] -> a }
            configuration Base { instance ram : Part  instance curtain : Part
              invariant safe : ram.a or curtain.a or curtain.b  invariant own : curtain.a or curtain.b }
            configuration Cheap extends Base { remove curtain %s }
            initial Base
            switch retrofit : Base -> Cheap
            """;
    private static final String UNBOUNDED_PRESS = """
            module Press { place open = 1, crushed, parts
              transition crush : open[1, 2] -> crushed  transition count : open[1, 2] -> open + parts
              invariant safe : not crushed }
            configuration C { instance p : Press }
            """;

    private static final String GATE = """
            module Gate { place idle = 1, passing, rejecting, ejector_home
              transition good : idle[2, 3] -> passing  transition bad : idle[2, 3] -> rejecting
              transition pass : passing[4, inf] -> idle
              transition reject : rejecting[%d, inf] -> idle when ejector_home }
            module Feeder { place empty = 1, full  transition fill : empty[1, inf] -> full }
            configuration Light { instance gate : Gate }
            configuration High extends Light { }
            configuration Fed extends Light { instance feeder : Feeder }
            configuration Off { }
            initial Light
            %s
            """;

    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(strings = {"--method=auto", "--method=compose", "--no-reuse"})
    void aJamThatCanStillBeSwitchedFailsWithATraceThatReplays(String method) throws IOException {
        String text = GATE.formatted(4, "switch up : Light -> High keep gate  switch down : High -> Light keep gate");
        Path traces = folder.resolve("traces");

        JsonNode result = json(1, text, method, "--traces=" + traces);

        assertThat(result.get("deadlock").asBoolean()).isFalse();
        assertThat(result.at("/properties/0/name").asText()).isEqualTo("no_standstill");
        assertThat(result.at("/properties/0/counterexample/trace/0/fire/0").asText())
                .isEqualTo("gate.bad");
        assertThat(json(1, text, method).get("properties")).isEqualTo(result.get("properties"));
        assertThat(json(1, text, method, "--fail-fast")
                        .at("/counterexample/property")
                        .asText())
                .isEqualTo("no_standstill");
        try (Stream<Path> files = Files.list(traces)) {
            Path trace = files.findAny().orElseThrow();
            assertThat(CommandRun.of("replay", folder.resolve("model.tnces"), trace)
                            .expect(0)
                            .out())
                    .contains("gate: reject waits for a token in gate.ejector_home");
            Files.writeString(trace, Files.readString(trace).replace("gate.bad", "gate.good"));
            assertThat(CommandRun.of("replay", folder.resolve("model.tnces"), trace)
                            .expect(1)
                            .out())
                    .contains("no standstill");
        }
        check(text + "allow no_standstill", method, "--fail-fast").expect(0);
    }

    @ParameterizedTest
    @CsvSource({
        "switch reset : Light -> High  switch back : High -> Light, true",
        "switch feed : Light -> Fed keep gate  switch stop : Fed -> Light keep gate, true",
        "switch stop : Light -> Off, false",
        "switch stop : Light -> Off  switch idle : Off -> Off, false",
        "switch stop : Light -> Off  switch start : Off -> Light, true"
    })
    void aStandstillIsJudgedAcrossTasks(String switches, boolean holds) throws IOException {
        for (String method : List.of("--method=compose", "--no-reuse")) {
            assertThat(json(holds ? 0 : 1, GATE.formatted(4, switches), method)
                            .at("/properties/0/holds")
                            .asBoolean())
                    .isEqualTo(holds);
        }
    }

    @Test
    void aButtonBesideAJamDoesNotHideIt() throws IOException {
        String text = GATE.formatted(60_000, """
                module Button { place up = 1, down
                  anytime transition press : up -> down  anytime transition release : down -> up }
                configuration Manned extends Light { instance button : Button }
                switch arrive : Light -> Manned when gate.idle""");

        assertThat(json(1, text, "--no-reuse").at("/properties/0/configuration").asText())
                .isEqualTo("Manned");
    }

    @Test
    void aLongTimerDoesNotHideAStandstill() throws IOException {
        String text = GATE.formatted(60_000, "switch again : Light -> Light when gate.rejecting keep gate");

        assertThat(json(1, text, "--no-reuse").at("/properties/0/holds").asBoolean())
                .isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"--method=compose", "--no-reuse"})
    void keepAllThatLosesAPartFailsWithATraceThatReplays(String method) throws IOException {
        Path traces = folder.resolve("traces");
        Path junit = folder.resolve("junit.xml");
        JsonNode result =
                json(1, WORN_MILL.formatted("mill.busy keep all"), method, "--traces=" + traces, "--junit=" + junit);

        assertThat(result.at("/properties/1/name").asText()).isEqualTo("keep_all_loses_nothing");
        assertThat(result.get("properties").findValuesAsText("holds"))
                .containsExactly("true", "false", "true", "true", "true");
        assertThat(result.at("/properties/1/location/line").asInt()).isEqualTo(7);
        assertThat(result.findValues("violated")).hasSize(2).allMatch(JsonNode::isEmpty);
        assertThat(Files.readString(junit)).contains("name=\"property keep_all_loses_nothing\"", "failures=\"1\"");
        try (Stream<Path> files = Files.list(traces)) {
            assertThat(CommandRun.of(
                                    "replay",
                                    folder.resolve("model.tnces"),
                                    files.findAny().orElseThrow())
                            .expect(0)
                            .out())
                    .contains("switch wear is open, and would restart mill with mill.idle = 0, mill.busy = 1");
        }
    }

    @ParameterizedTest
    @CsvSource({
        "mill.idle keep all, 5",
        "mill.busy keep lamp, 5",
        "mill.busy, 5",
        "mill.busy keep all allow keep_all_loses_nothing, 4"
    })
    void aSwitchThatLosesNothingOrSaysWhatItMeansPasses(String rest, int judged) throws IOException {
        assertThat(json(0, WORN_MILL.formatted(rest)).get("properties")).hasSize(judged);
    }

    @Test
    void anInvariantThatIsDroppedInPassingFailsWhereTheInstanceIsRemoved() throws IOException {
        assertThat(check(CHEAP_PRESS.formatted("")).expect(1).out())
                .contains("PROPERTY no_invariant_dropped FAILS", "model.tnces:4:43", "'remove invariant safe'")
                .doesNotContain("more like this");
        check(CHEAP_PRESS.formatted("remove invariant safe")).expect(0);
        check(CHEAP_PRESS.formatted("invariant safe : ram.a or ram.b")).expect(0);
        check(CHEAP_PRESS.formatted("") + "allow no_invariant_dropped").expect(0);
    }

    @Test
    void allowWaivesOneKindOfWarning() throws IOException {
        String text = WORN_MILL.formatted("mill.busy and mill.idle") + "module Open { input event e }"
                + "configuration Loose { instance o : Open }  allow every_target_entered";
        assertThat(json(0, text).get("warnings").findValuesAsText("kind"))
                .contains("NEVER_ENTERED", "UNCONNECTED_INPUT");
        assertThat(json(0, text + " allow never_entered").get("warnings").findValuesAsText("kind"))
                .containsExactly("UNCONNECTED_INPUT");
    }

    @Test
    void anUnboundedModelStillShowsWhatIsWrongWithIt() throws IOException {
        JsonNode result = json(3, UNBOUNDED_PRESS);

        assertThat(result.get("error").asText()).contains("unbounded");
        assertThat(result.has("states")).isFalse();
        assertThat(result.get("counterexamples").findValuesAsText("kind")).containsExactly("deadlock", "invariant");
        assertThat(result.at("/counterexamples/1/trace").toString()).isEqualTo("[{\"wait\":1,\"fire\":[\"p.crush\"]}]");
        assertThat(check(UNBOUNDED_PRESS).expect(3).err())
                .contains("Deadlock in C, after 1 step", "The same steps show: Invariant p.safe violated in C");
        assertThat(json(1, UNBOUNDED_PRESS, "--fail-fast").get("status").asText())
                .isEqualTo("stopped");
    }

    @ParameterizedTest
    @ValueSource(strings = {"deadlock", "no_standstill"})
    void failingFastStopsAtAViolationBesideWhatIsAllowed(String allowed) throws IOException {
        String text = """
                module Axis { place near = 499, gone  transition out : near -> gone  transition back : gone -> near }
                configuration C { instance a : Axis  instance b : Axis  instance c : Axis  invariant home : not a.gone }
                allow %s in C""".formatted(allowed);

        JsonNode result = json(1, text, "--fail-fast", "--no-reuse");

        assertThat(result.at("/work/explored_states").asLong()).isBetween(1L, 500L * 500 * 500 - 1);
    }

    @Test
    void failingFastPassesAPlannedEnd() throws IOException {
        String text = """
                module Axis { place near = 60, gone, lit = 1  transition out : near -> gone when lit
                  transition back : gone -> near when lit  transition dim : lit -> }
                configuration C { instance a : Axis  instance b : Axis  instance c : Axis }
                allow deadlock in C""";

        assertThat(json(0, text, "--fail-fast", "--no-reuse").get("states").asLong())
                .isEqualTo(122L * 122 * 122);
    }

    private JsonNode json(int exitCode, String text, String... options) throws IOException {
        return new ObjectMapper()
                .readTree(check(text, ObjectArrays.concat("--json", options))
                        .expect(exitCode)
                        .out());
    }

    private CommandRun check(String text, String... options) throws IOException {
        Path model = Files.writeString(folder.resolve("model.tnces"), text);
        Object[] command = {"check", "--cluster=", "--threads=2", "--data=" + folder.resolve("data"), model};
        return CommandRun.of(ObjectArrays.concat(command, options, Object.class));
    }
}
