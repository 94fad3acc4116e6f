package org.reachline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.check.ConfigurationVerdict;
import org.reachline.check.Finding;
import org.reachline.check.Findings;
import org.reachline.check.PropertyResult;
import org.reachline.check.Result;
import org.reachline.check.job.SwitchWebs;
import org.reachline.decide.Board;
import org.reachline.decide.ModelQuestions;
import org.reachline.decide.Resources;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.Sources;
import org.reachline.proof.Ladder;
import org.reachline.testing.Models;
import org.reachline.testing.ReservedPorts;
import org.reachline.walk.WalkDecider;

class OnlyTest {
    private static final String LINE = """
            module Press(stroke) {
              place up = 1, down
              transition fall : up[2, 4] -> down
              transition rise : down[stroke, inf] -> up
              property cycle : fall leads to rise within 5
            }
            module Lamp {
              place lit = 1, dark
              transition fade : lit[9, inf] -> dark
              invariant shines : lit
            }
            mode Air = Full(STROKE = 3), Low(STROKE = 8)
            constant STROKE = 3
            configuration Line[Air] { instance press[1..2] : Press(STROKE)  instance lamp : Lamp }
            initial Line[Full]
            switch leak : Line[Full] -> Line[Low] keep lamp
            property returns : AG EF press[1].up
            property stays_full : AG in Line[Full]
            """;

    @TempDir
    Path folder;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Line[Full]      | Line[Full].lamp.shines
            Full            | Line[Full].lamp.shines
            lamp            | Line[Full].lamp.shines; Line[Low].lamp.shines
            press[2]        | press[2].cycle in Line[Low]
            press           | press[1].cycle in Line[Low]; press[2].cycle in Line[Low]
            cycle           | press[1].cycle in Line[Low]; press[2].cycle in Line[Low]
            shines in Low   | Line[Low].lamp.shines
            stays_full      | stays_full
            """)
    void findsJustWhatTheNameSelects(String name, String findings) throws IOException {
        assertThat(Findings.of(check(LINE, "--json", "--only", name)
                        .expect(1)
                        .results()
                        .getFirst()))
                .extracting(Finding::name)
                .containsExactlyInAnyOrder(findings.split("; "));
    }

    @Test
    void aPassSaysWhatItLeftOutInEveryForm() throws IOException {
        Path junit = folder.resolve("report.xml");
        assertThat(check(LINE, "--only", "press in Full", "--junit", junit)
                        .expect(0)
                        .out())
                .contains(
                        "ok in what --only selects",
                        "Left out: 1 configuration (Line[Low])",
                        "lamp.shines",
                        "stays_full")
                .doesNotContain("no deadlock");
        assertThat(junit).content().contains("not selected by --only", "Only press in Full");

        Result.Judged result = (Result.Judged)
                check(LINE, "--only", "press in Full", "--json").results().getFirst();
        assertThat(result.configurations())
                .extracting(ConfigurationVerdict::name)
                .containsExactly("Line[Full]");
        assertThat(result.properties())
                .extracting(PropertyResult::name)
                .containsExactly("press[1].cycle", "press[2].cycle");
        assertThat(result.leftOut().requirements()).contains("lamp.shines", "deadlock", "no_standstill", "returns");
    }

    @Test
    void namesAddUpAndAnInstanceBringsThePropertiesThatReadIt() throws IOException {
        Result.Judged result = (Result.Judged) check(LINE, "--only", "press[1]", "--only", "stays_full", "--json")
                .results()
                .getFirst();
        assertThat(result.properties())
                .extracting(PropertyResult::name)
                .containsOnly("press[1].cycle", "returns", "stays_full");
    }

    @Test
    void aNameThatSelectsNothingIsRefused() throws IOException {
        assertThat(check(LINE, "--only", "returns", "--only", "retuns")
                        .expect(2)
                        .err())
                .contains("'retuns' names no", "'returns'");
        assertThat(check(Models.PUSHER, "--only", "held_out in Night").expect(2).err())
                .contains("selects no requirement");
    }

    @Test
    void aDeadlockInAConfigurationThatIsLeftOutIsNotInTheResult() throws IOException {
        assertThat(check(Models.PUSHER, "--only", "Fast", "--json").expect(0).out())
                .doesNotContain("\"deadlock\":true");
    }

    @Test
    void aBrokenInvariantThatIsLeftOutStopsNothing() throws IOException {
        check(LINE, "--only", "returns", "--fail-fast").expect(0);
        check(LINE, "--only", "returns", "--fail-fast", "--verdicts-only", "--no-reuse")
                .expect(0);
    }

    @Test
    void proofsStillUseTheInvariantsThatAreLeftOut() {
        Sources factory = Sources.collect(Path.of("examples/factory/main.tnces"))
                .withConstants(Map.of("RECIPES", 1, "NO_CUT", 0));
        Board board = new Board(new ModelQuestions(
                ModelReader.parse(factory.asking(factory.asked().confinedTo(List.of("sorts"))))));
        WalkDecider.FIRST.decide(board, Resources.of(2, 1 << 29));
        new Ladder().decide(board, Resources.of(2, 1 << 29));

        assertThat(board.open()).noneMatch(board.questions()::isRequired);
        assertThat(board.hasFinding()).isFalse();
    }

    @Test
    void aComparisonRefusesIt() throws IOException {
        assertThat(check(LINE, "--only", "lamp", "--against", folder.resolve("line.tnces"), "--new-only")
                        .expect(2)
                        .err())
                .contains("--new-only", "refuses --only");
        check(LINE, "--only", "lamp", "--against", folder.resolve("line.tnces")).expect(2);
    }

    @Test
    void aClusterNeverPassesAPartOffAsTheWhole() throws Exception {
        Path model = Files.writeString(folder.resolve("belt.tnces"), """
                module Belt { place runs = 1, jammed  transition jam : runs[1, inf] -> jammed }
                configuration Day { instance belt : Belt }
                configuration Night { instance belt : Belt  invariant whole : belt.runs or belt.jammed }
                initial Day
                switch dusk : Day -> Night when belt.runs
                """);
        CommandRun.clusterUp(folder, 3, ReservedPorts.take(6)).expect(0);
        try {
            Path cluster = folder.resolve("cluster/cluster.json");
            String job = CommandRun.of("check", model, "--cluster", cluster, "--json", "--only", "whole")
                    .expect(0)
                    .results()
                    .getFirst()
                    .job();
            assertThat(CommandRun.of("status", "--cluster", cluster).expect(0).out())
                    .contains("ok in what --only selects");
            assertThat(CommandRun.of("check", model, "--cluster", cluster)
                            .expect(1)
                            .out())
                    .contains("DEADLOCK");

            Path whole = folder.resolve("whole.dot");
            Path ofJob = folder.resolve("job.dot");
            CommandRun.of("export", model, "--cluster", cluster, "-o", whole).expect(0);
            CommandRun.of("export", "--job", job, "--cluster", cluster, "-o", ofJob)
                    .expect(0);
            assertThat(ofJob).hasSameTextualContentAs(whole);
        } finally {
            CommandRun.reachline(folder, "cluster", "down", "--data", "cluster");
        }
    }

    @Test
    void aDeadlockThatIsLeftOutIsNoFindingAndExcusesNoStandstill() throws IOException {
        String jam = """
                module Belt { place runs = 1, jammed  transition jam : runs[1, inf] -> jammed }
                configuration Run { instance belt : Belt }
                configuration Off { instance belt : Belt  invariant whole : belt.runs or belt.jammed }
                initial Run
                switch stop : Run -> Off when belt.jammed keep all
                """;
        assertThat(check(jam, "--only", "whole").expect(0).out()).contains("its deadlock is left out");
        assertThat(check(jam, "--only", "Run").expect(1).out()).contains("no_standstill FAILS");
        check(jam, "--only", "Run", "--verdicts-only").expect(1);
    }

    @Test
    void eachConfigurationOfARandomModelGetsTheVerdictsOfTheWholeCheck() throws IOException {
        int found = 0;
        for (long seed = 0; seed < 12; seed++) {
            String text = SwitchWebs.text(seed);
            Result.Judged whole =
                    (Result.Judged) check(text, "--json").results().getFirst();
            for (ConfigurationVerdict row : whole.configurations()) {
                List<Finding> expected = Findings.of(whole).stream()
                        .filter(finding -> row.name().equals(finding.configuration()))
                        .toList();
                assertThat(Findings.of(check(text, "--json", "--only", row.name())
                                .results()
                                .getFirst()))
                        .as("seed %s, %s", seed, row.name())
                        .isEqualTo(expected);
                found += expected.size();
            }
        }
        assertThat(found).isPositive();
    }

    private CommandRun check(String model, Object... options) throws IOException {
        Path file = Files.writeString(folder.resolve("line.tnces"), model);
        return CommandRun.check(file, options);
    }
}
