package org.reachline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What {@code replay} makes of claims about all paths: it confirms only those that it has checked. */
final class ReplayClaimsTest {
    private static final String MODES = """
            module Job { place asked = 1, done  transition work : asked[1, inf] -> done  transition next : done[1, inf] -> asked }
            configuration A { instance job : Job }
            configuration B { instance job : Job }
            initial A
            switch ab : A -> B keep all
            switch ba : B -> A keep all
            property p : job.asked leads to job.done
            """;
    private static final String BACK_AND_FORTH = """
            {"kind": "property", "property": "p", "configuration": "A", "loop": 0,
             "trace": [{"wait": 0, "switch": "ab"}, {"wait": 0, "switch": "ba"}]}""";

    @TempDir
    Path folder;

    @Test
    void switchingInNoTimeShowsNoFailureIfTheResponseCanCome() throws IOException {
        assertThat(replay(MODES, BACK_AND_FORTH).expect(1).out()).contains("does not show");
    }

    @Test
    void itDoesIfTheLineCanDoNothingElseOrRests() throws IOException {
        replay(MODES.replace("switch ", "urgent switch "), BACK_AND_FORTH).expect(0);
        replay(MODES.replace("transition work", "anytime transition work"), BACK_AND_FORTH)
                .expect(0);
    }

    @Test
    void aClaimAboutTooManyStatesIsNotConfirmed() throws IOException {
        String model = """
                module Toggle { place off = 1, on_  transition up : off -> on_  transition down : on_ -> off }
                configuration A { %s }
                property p : live t0.down
                """.formatted(instances("t", "Toggle", 300));

        assertThat(replay(model, emptyTrace("p")).expect(3).out())
                .contains("Every entry is an edge", "neither confirmed nor refuted")
                .doesNotContain("fails", "holds");
    }

    @Test
    void aJamBesideTooManyStatesIsConfirmedFromTheStructure() throws IOException {
        String model = """
                module Toggle { place off = 1, on_  transition up : off -> on_  transition down : on_ -> off }
                module Station { place waiting = 1, part  transition take : waiting + part -> waiting }
                configuration A { instance station : Station  %s }
                property p : live station.take
                """.formatted(instances("t", "Toggle", 300));

        replay(model, emptyTrace("p")).expect(0);
    }

    @Test
    void aStandstillBeforeAPlannedEndIsNoFailure() throws IOException {
        String model = """
                module Idle { place waiting = 1 }
                configuration A { instance idle : Idle }
                configuration Off { instance idle : Idle }
                initial A
                switch stop : A -> Off
                """;

        replay(model, emptyTrace("no_standstill")).expect(0);
        assertThat(replay(model + "allow deadlock in Off", emptyTrace("no_standstill"))
                        .expect(1)
                        .out())
                .contains("planned end");
    }

    @ParameterizedTest
    @ValueSource(strings = {"\"kind\": \"deadlock\"", "\"kind\": \"invariant\", \"invariant\": \"gone\""})
    void aFormulaBesideAnotherClaimIsNotCalledSatisfied(String claim) throws IOException {
        String model = "module Idle { place p = 1 }  configuration A { instance i : Idle  invariant gone : not i.p }";
        String trace = "{%s, \"configuration\": \"A\", \"formula\": \"1 > 2\", \"trace\": []}".formatted(claim);

        assertThat(replay(model, trace).expect(0).out())
                .contains("The trace holds")
                .doesNotContain("formula");
    }

    @Test
    void aTimeLockAmongVeryManyConcurrentStepsIsConfirmed() throws IOException {
        String model = """
                firing concurrent
                module Lamp { place dark = 1, lit  transition up : dark -> lit  transition down : lit -> dark }
                module Timer { place a = 1, b  transition ring : a[5, inf] -> b }
                configuration A { instance timer : Timer %s }
                """.formatted(instances("l", "Lamp", 32));

        assertThat(replay(model, emptyTrace("no_time_lock")).expect(0).out()).contains("fires for ever");
    }

    @Test
    void aShortLoopIsNamedBesideOneThatIsTooLongToFollow() throws IOException {
        String model = """
                module Counter { place left = 500000, done, full  transition count : left -> done
                  transition carry : 500000 * done -> full  transition wrap : full -> 500000 * left }
                module Lamp { place dark = 1, lit  transition up : dark -> lit  transition down : lit -> dark }
                module Timer { place a = 1, b  transition ring : a[5, inf] -> b }
                module Valve { place shut = 1 }
                configuration A { instance a : Counter  instance timer : Timer  instance z : Lamp  %s }
                """.formatted(instances("v", "Valve", 500));

        assertThat(replay(model, emptyTrace("no_time_lock")).expect(0).out()).contains("z.up fires for ever");
    }

    @Test
    void aLoopThatIsTooLongToFollowCostsNeitherTheVerdictNorTheTrace() throws IOException {
        Path model = Files.writeString(folder.resolve("long.tnces"), """
                module Counter { place left = 500000, done  transition count : left -> done
                  transition wrap : 500000 * done -> 500000 * left }
                module Timer { place a = 1, b  transition ring : a[5, inf] -> b }
                configuration A { instance counter : Counter  instance timer : Timer }
                """);
        Path traces = folder.resolve("traces");

        assertThat(CommandRun.of(
                                "check",
                                "--cluster=",
                                "--threads=1",
                                "--no-reuse",
                                "--data=" + folder.resolve("data"),
                                "--traces=" + traces,
                                model)
                        .expect(1)
                        .out())
                .contains("no_time_lock FAILS");
        try (Stream<Path> files = Files.list(traces)) {
            assertThat(CommandRun.of("replay", model, files.findAny().orElseThrow())
                            .expect(3)
                            .out())
                    .contains("Every entry is an edge");
        }
    }

    private static String instances(String prefix, String module, int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> "instance %s%d : %s ".formatted(prefix, index, module))
                .collect(Collectors.joining());
    }

    private static String emptyTrace(String property) {
        return "{\"kind\": \"property\", \"property\": \"%s\", \"configuration\": \"A\", \"trace\": []}"
                .formatted(property);
    }

    private CommandRun replay(String model, String trace) throws IOException {
        return CommandRun.of(
                "replay",
                Files.writeString(folder.resolve("model.tnces"), model),
                Files.writeString(folder.resolve("trace.json"), trace));
    }
}
