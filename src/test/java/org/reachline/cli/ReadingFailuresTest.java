package org.reachline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReadingFailuresTest {
    /** A part falls off the belt while a fan turns, and later the bin runs dry. */
    private static final String LINE = """
            unit 1ms
            module Fan { place left = 1, right  transition turn : left[10ms, inf] -> right  transition back : right[10ms, inf] -> left }
            module Belt {
              output condition dropped = floor
              place feed = 1, riding, floor, dark = 1, lit
              transition load : feed[95ms, inf] -> riding
              transition flash : dark[150ms, inf] -> lit
              transition miss : riding[300ms, inf] -> floor
              invariant nothing_falls : not floor
            }
            module Bin {
              input condition starved
              place stocked = 1, dry
              transition drain : stocked[500ms, inf] -> dry when starved
              invariant never_dry : not dry
            }
            configuration Day { instance fan : Fan  instance belt : Belt  instance bin : Bin  connect belt.dropped -> bin.starved }
            """;

    @TempDir
    Path folder;

    @Test
    void aLongTraceShowsTheStepsThatLeadToItsFindingAndCountsTheRest() throws IOException {
        assertThat(check(LINE, "--only", "nothing_falls").expect(1).out())
                .containsPattern(
                        "Leading to it, 2 steps of belt:\n.*\n +10 +95ms +belt.load .*\n +\\d+ +395ms +belt.miss ")
                .contains("Folded: 40 steps, of fan (39), belt (1).")
                .doesNotContain("fan.turn", "belt.flash");
    }

    @Test
    void aPropertyOfTheWholeLineIsToldByTheStationsThatItNames() throws IOException {
        assertThat(check(LINE + "property quick : belt.load leads to belt.miss within 200ms", "--only", "quick")
                        .expect(1)
                        .out())
                .contains("Leading to it, 2 steps of belt:");
    }

    @Test
    void aFindingThatComesAfterAnotherIsNamedWithIt() throws IOException {
        assertThat(check(LINE).expect(1).out())
                .contains("Invariant belt.nothing_falls violated in Day, after", "so mend it first: bin.never_dry")
                .doesNotContain("Invariant bin.never_dry violated", "more counterexample");
    }

    @Test
    void aFindingWithACauseOfItsOwnGetsItsOwnTrace() throws IOException {
        String either = LINE.replace(
                        "  invariant nothing_falls",
                        "  transition land : riding[300ms, inf] -> feed  invariant nothing_falls")
                .replace("when starved", "when not starved");
        assertThat(check(either).expect(1).out())
                .contains(
                        "Invariant belt.nothing_falls violated in Day, after",
                        "Invariant bin.never_dry violated in Day, after")
                .doesNotContain("mend it first");
    }

    @Test
    void theModesOfALargeLineShareTheirRowsAndTraces() throws IOException {
        String modes = """
                constant STROKE = 1
                mode Speed = At[k in 1..40](STROKE = k)
                module Press {
                  place up = 1, down
                  transition fall : up[1, inf] -> down
                  transition rise : down[STROKE, inf] -> up
                  property quick : fall leads to rise within 30
                  property runs : live rise
                }
                configuration Line[Speed] { instance press : Press }
                initial Line[At[1]]
                for k in 2..40 { switch to[k] : Line[At[1]] -> Line[At[k]] }
                """;
        assertThat(check(modes).expect(1).out())
                .containsPattern("press.quick in 30 configurations +holds +30\n")
                .containsPattern("press.quick in 10 configurations +FAILS +40\n")
                .containsOnlyOnce("In the last state")
                .contains("It also fails in Line[At[32]]", "These also fail in: Line[At[32]]");
    }

    @Test
    void replayShowsOneInstanceAndDrawsItsPlaces() throws Exception {
        check(LINE, "--only", "nothing_falls", "--traces", folder.resolve("traces"))
                .expect(1);
        Path trace = Iterables.getOnlyElement(MoreFiles.listFiles(folder.resolve("traces")));
        Path chart = folder.resolve("chart.svg");
        Object[] command = {"replay", folder.resolve("line.tnces"), trace, "--instance", "belt", "--chart", chart};
        CommandRun.of(command).expect(0);

        assertThat(CommandRun.of(command).expect(0).out())
                .contains("belt.flash", "Day: belt.floor belt.lit")
                .doesNotContain("fan.", "bin.");
        assertThat(DocumentBuilderFactory.newInstance()
                        .newDocumentBuilder()
                        .parse(chart.toFile())
                        .getDocumentElement()
                        .getTextContent())
                .contains("belt.riding", "95ms to 395ms, from step 10", "100ms")
                .doesNotContain("fan.");
        assertThat(CommandRun.of("replay", folder.resolve("line.tnces"), trace, "--instance", "belts")
                        .expect(2)
                        .err())
                .contains("no instance 'belts'");
        CommandRun.of("replay", folder.resolve("line.tnces"), trace, "--chart", trace)
                .expect(2);
    }

    private CommandRun check(String model, Object... options) throws IOException {
        return CommandRun.check(Files.writeString(folder.resolve("line.tnces"), model), options);
    }
}
