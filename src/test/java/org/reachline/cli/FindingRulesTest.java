package org.reachline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.check.Finding;
import org.reachline.check.Findings;
import org.reachline.check.Result;

/** What {@code allow} and {@code deny} make of a model's findings, and the configurations that must be entered. */
final class FindingRulesTest {
    private static final String PARTS = """
            module Belt { place a = 1, b  transition x : a[1, inf] -> b  transition y : b[1, inf] -> a }
            module Batch { place todo = 2, done, jammed  transition work : todo[3, 4] -> done  %s }
            module Dark { place off = 1 }
            initial Run
            """;

    private static final String JAM = "transition jam : todo[3, 4] -> jammed";

    @TempDir
    Path folder;

    @Test
    void aConfigurationThatASwitchNeverReachesIsAFinding() throws IOException {
        String text = PARTS.formatted("") + """
                configuration Run { instance belt : Belt }
                configuration Next extends Run { }  configuration Last extends Run { }  configuration Spare { }
                switch on_ : Next -> Last
                switch change : Run -> Next when belt.a and belt.b
                """;

        assertThat(findings(text)).containsExactly("every_target_entered in Next", "every_target_entered in Last");
        assertThat(check(text).expect(1).out())
                .contains("model.tnces:8:8: every_target_entered fails", "switch change never holds in Run");
        assertThat(findings(text + "allow every_target_entered in Next"))
                .containsExactly("every_target_entered in Last");
        check(text + "allow every_target_entered").expect(0);
    }

    @ParameterizedTest
    @ValueSource(strings = {"--method=compose", "--no-reuse", "--fail-fast"})
    void aPlannedEndIsNoFindingAndNorIsTheWaitForIt(String option) throws IOException {
        for (String keep : List.of("", "keep all")) {
            String text = PARTS.formatted("") + """
                    configuration Run { instance batch : Batch }
                    configuration Off { instance %s }
                    switch stop : Run -> Off when batch.done == 2 %s
                    """.formatted(keep.isEmpty() ? "lamp : Dark" : "batch : Batch", keep);
            check(text, option).expect(1);

            Result.Complete result = (Result.Complete) check(text + "allow deadlock in Off", option, "--json")
                    .expect(0)
                    .results()
                    .getFirst();

            assertThat(result.deadlock()).isTrue();
            assertThat(result.configurations().getLast().counterexamples()).hasSize(1);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"--method=compose", "--no-reuse"})
    void aPlannedEndHidesNoJam(String method) throws IOException {
        String text = PARTS.formatted(JAM) + """
                configuration Run { instance batch : Batch }
                configuration Off { instance lamp : Dark }
                allow deadlock in Off
                """;
        String finished = "switch stop : Run -> Off when batch.done == 2 ";
        String retried = "switch retry : Run -> Run when batch.jammed == 2 keep all ";

        assertThat(findings(text + finished, method)).containsExactly("deadlock in Run");
        assertThat(findings(text + finished + retried, method)).contains("no_standstill in Run");
        assertThat(findings(text + "switch stop : Run -> Off " + retried, method))
                .containsExactly("no_standstill in Run");
    }

    /** Its 2^40 markings are far too many to go through. */
    @Test
    void aLargeLineWithModesMayHaveAPlannedEnd() throws IOException {
        String cells = IntStream.range(0, 40)
                .mapToObj("instance c%d : Cell "::formatted)
                .collect(Collectors.joining());
        String done = IntStream.range(0, 40).mapToObj("c%d.done"::formatted).collect(Collectors.joining(" and "));
        String text = """
                module Cell { place todo = 1, done  transition work : todo -> done }
                configuration Run { %s }  configuration Slow extends Run { }  configuration Off { }
                initial Run  allow deadlock in Off
                switch slower : Run -> Slow when c0.todo keep all  switch faster : Slow -> Run when c0.todo keep all
                switch stop : Run -> Off when %s  switch halt : Slow -> Off
                """.formatted(cells, done);

        assertThat(findings(text)).isEmpty();
    }

    @Test
    void aWarningIsDeniedEverywhereOrAllowedInOneConfiguration() throws IOException {
        String text = """
                module Feeder { place running = 1, jammed
                  transition feed : running[3, 4] -> running  anytime transition jam : running -> jammed }
                configuration A { instance feeder : Feeder }  configuration B extends A { }
                initial A  switch to_b : A -> B  switch to_a : B -> A
                """;

        check(text).expect(0);
        assertThat(check(text + "deny switch_only").expect(1).out()).contains("switch_only fails");
        assertThat(findings(text + "deny switch_only  allow switch_only in A")).containsExactly("switch_only in B");
        check(text + "deny never_fires").expect(0);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "allow deadlock | 'allow deadlock in CONFIGURATION'",
                "allow deadlock in Rum | unknown configuration 'Rum'; did you mean 'Run'?",
                "deny no_standstill | unknown kind of warning 'no_standstill'",
                "deny never_fires allow never_fires | both denied and allowed"
            },
            quoteCharacter = '"')
    void aRuleThatMakesNoSenseIsRefused(String rule, String error) throws IOException {
        assertThat(check("configuration Run { } " + rule).expect(2).err()).contains(error);
    }

    @Test
    void theNewWordsStayFreeAsNames() throws IOException {
        check("""
                module deny { place in = 1  transition deadlock : in[1, inf] -> in }
                configuration in { instance deny : deny }  allow deadlock in in  deny never_fires
                """).expect(0);
    }

    private List<String> findings(String text, String... options) throws IOException {
        Result result =
                check(text, ObjectArrays.concat("--json", options)).results().getFirst();
        assertThat(result).isInstanceOf(Result.Complete.class);
        return Findings.of(result).stream().map(Finding::name).toList();
    }

    private CommandRun check(String text, String... options) throws IOException {
        Path model = Files.writeString(folder.resolve("model.tnces"), text);
        Object[] command = {"check", "--cluster=", "--threads=2", "--data=" + folder.resolve("data"), model};
        return CommandRun.of(ObjectArrays.concat(command, options, Object.class));
    }
}
